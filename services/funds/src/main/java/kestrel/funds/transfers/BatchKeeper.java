package kestrel.funds.transfers;

import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.function.IntPredicate;
import kestrel.funds.FundsState;
import kestrel.funds.changes.Recorder;
import kestrel.funds.results.Barriers;
import kestrel.protocol.operate.Operated;
import kestrel.protocol.operate.RetireBatch;
import kestrel.protocol.operate.RetireBatch.Digest;
import kestrel.state.LeaderContext;
import kestrel.state.RetiredBatches;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Makes room for new batches of transfers by retiring old ones to the ledger, and recalls one that is sent again. So an id
 * holds for good, in bounded memory.
 */
final class BatchKeeper {
    private static final int MAX_SEARCHES = 32;
    private static final int MAX_INQUIRIES = 4096;
    /** More than one chunk can add. */
    private static final int SLOTS_AT_ONCE = 128;

    /** An answer stays true until it is used, since only using it lets the batch be held, and so retired, again. */
    private static final class Inquiry {
        /** The last funds batch that may hold the retirement. */
        final long retiredBy;

        boolean searching;
        long throughStamp;

        RetiredBatches.@Nullable Retirements answer;

        Inquiry(long retiredBy) {
            this.retiredBy = retiredBy;
        }
    }

    private final FundsState state;
    private final LeaderContext context;
    private final Recorder recorder;
    private final Barriers barriers;
    private final RetiredBatches ledger;
    private final LinkedHashMap<Digest, Inquiry> inquiries = new LinkedHashMap<>();
    /** Batches that stay for good, and their records, which are not counted. No release since 0.5.0 adds to them. */
    private final IntHashSet staying = new IntHashSet();

    private int stayingRecords;
    private int searches;
    private long lastRetiredIn = -1;
    /** A new batch takes the slot that was last freed, so going round the slots meets the oldest first. */
    private int hand;

    BatchKeeper(FundsState state, LeaderContext context, Recorder recorder, Barriers barriers, RetiredBatches ledger) {
        this.state = state;
        this.context = context;
        this.recorder = recorder;
        this.barriers = barriers;
        this.ledger = ledger;
    }

    /** Frees slots, but for those that are wanted. */
    void makeRoom(int limit, IntPredicate wanted) {
        for (int left = SLOTS_AT_ONCE; left > 0 && state.batches.records() - stayingRecords >= limit; left--) {
            hand = hand + 1 < state.batches.slotLimit() ? hand + 1 : 1;
            RetireBatch retirement = wanted.test(hand) || staying.contains(hand)
                    ? null
                    : state.batches.retirement(
                            hand, state.partition, state.listing().partitions());
            if (retirement != null && !staysInstead(retirement)) {
                log(retirement);
                lastRetiredIn = barriers.openBatch();
            }
        }
    }

    /** For an id that is not held. Returns true once it is held again or known to be new; the caller asks again until then. */
    boolean recall(Digest id) {
        if (!state.batches.mayBeRetired(id)) {
            return true;
        }
        Inquiry inquiry = inquiries.computeIfAbsent(id, _ -> new Inquiry(lastRetiredIn));
        if (inquiry.answer == null) {
            search(id, inquiry);
            if (inquiries.size() > MAX_INQUIRIES) {
                inquiries.pollFirstEntry();
            }
            return false;
        }
        inquiries.remove(id);
        latestOwn(inquiry.answer).ifPresent(retirement -> log(retirement.recall()));
        return true;
    }

    private Optional<RetireBatch> latestOwn(RetiredBatches.Retirements all) {
        return all.found().reversed().stream()
                .filter(retirement -> retirement.isOf(state.partition, state.listing()))
                .findFirst();
    }

    /** An earlier release took the other half's rows for failures after a split, and such a batch may be unfinished. */
    private boolean staysInstead(RetireBatch retirement) {
        int groups = retirement.nextRow() == TransferBatches.FORGOTTEN
                        && !state.listing().splits().isEmpty()
                ? state.batches.groupsOfPassedRows(hand)
                : 0;
        stayingRecords += groups;
        return groups > 0 && staying.add(hand);
    }

    private void search(Digest id, Inquiry inquiry) {
        if (inquiry.searching || searches >= MAX_SEARCHES) {
            return;
        }
        context.requestSeal();
        // The ledger must have got past the retirement, and an open batch's stamp may be any way above the floor.
        if (inquiry.retiredBy == barriers.openBatch()) {
            return;
        }
        if (inquiry.throughStamp == 0) {
            inquiry.throughStamp = context.stampFloor() + 1;
        }
        long laneStamp = context.laneStamp(inquiry.throughStamp);
        if (laneStamp == LeaderContext.NOT_ORDERED) {
            return;
        }
        inquiry.searching = true;
        searches++;
        ledger.find(id, laneStamp, answer -> {
            searches--;
            inquiry.searching = false;
            // This partition's retirement may lie in a gap, whatever other partitions retired after that.
            boolean isInDoubt =
                    answer != null && answer.followGap() && latestOwn(answer).isEmpty();
            inquiry.answer = isInDoubt ? null : answer;
        });
    }

    private void log(RetireBatch move) {
        recorder.operate(new Operated("", 0, move));
    }
}
