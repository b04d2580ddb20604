package kestrel.funds.reads;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import kestrel.funds.Caller;
import kestrel.funds.shares.Throttle;
import kestrel.protocol.Reason;
import org.jspecify.annotations.Nullable;

/**
 * Remembers which reads have already counted towards their key's rate limit. Funds may tell a client to retry a read
 * while results are pending, and that retry must not be charged a second time.
 */
final class PaidReads {
    /** One that has been forgotten only counts again. */
    private static final int MAX_KEPT = 1 << 14;

    private record Id(int origin, long connection, long callId) {}

    private final SequencedSet<Id> kept = new LinkedHashSet<>();

    void keep(Caller caller, long callId) {
        kept.addLast(new Id(caller.origin(), caller.connection(), callId));
        if (kept.size() > MAX_KEPT) {
            kept.removeFirst();
        }
    }

    /** See {@link ReadQueues#charge}. A copy beyond the rate for copies is put off once more, since its key has done no wrong. */
    @Nullable
    Reason charge(Caller caller, long callId, Throttle throttle, Throttle.Kind kind, int rows) {
        Id id = new Id(caller.origin(), caller.connection(), callId);
        boolean isPaid = kept.contains(id);
        Throttle.Kind charged = isPaid ? Throttle.Kind.READ_AGAIN : kind;
        if (!throttle.admits(charged)) {
            return isPaid ? Reason.RESULTS_PENDING : Reason.RATE_LIMITED;
        }
        kept.remove(id);
        throttle.chargeRows(charged, rows);
        return null;
    }
}
