package kestrel.protocol.payout;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import kestrel.protocol.payout.PayoutRecord.Content;
import kestrel.protocol.payout.PayoutRecord.Paid;
import org.jspecify.annotations.Nullable;

/**
 * What a funds leader asks of the witness: to read on from a cursor, and perhaps to append.
 *
 * @param append null for an errand that only reads
 * @param hasSeenEnd whether the leader has the claim, and has been at the log's end. A record beyond a gap is then sought only nearby
 */
public record WitnessRequest(
        PayoutCursor from,
        @Nullable Content append,
        boolean hasSeenEnd,
        @Nullable Upkeep upkeep) {
    public WitnessRequest(PayoutCursor from, @Nullable Content append) {
        this(from, append, false, null);
    }

    /**
     * What came of an errand.
     *
     * @param records those that follow the cursor, with the appended one if it was written
     * @param isAtEnd whether no record followed those at some moment of the errand
     * @param trouble why it failed, or an empty text. An append may have succeeded all the same
     * @param findings of the errand's upkeep, if it had any
     */
    public record Report(
            List<PayoutRecord> records, boolean isAtEnd, String trouble, Upkeep.@Nullable Findings findings) {
        public Report(List<PayoutRecord> records, boolean isAtEnd) {
            this(records, isAtEnd, "", null);
        }

        public Report with(Upkeep.Findings found) {
            return new Report(records, isAtEnd, trouble, found);
        }

        public static Report failed(String why) {
            return new Report(List.of(), false, why, null);
        }
    }

    /** Whether to append behind a record that the leader has not seen. Otherwise the leader must decide anew. */
    public boolean mayPass(PayoutRecord unseen) {
        if (!(unseen.content() instanceof Paid theirs)) {
            return false;
        }
        if (!(append instanceof Paid ours)) {
            return true;
        }
        // Another partition's payouts may be passed. Any that this partition could have made must be compared first.
        Set<Integer> makers =
                ours.payouts().stream().map(payout -> payout.id().partition()).collect(Collectors.toSet());
        return theirs.history() == ours.history()
                && theirs.payouts().stream()
                        .noneMatch(payout -> makers.contains(payout.id().partition()));
    }
}
