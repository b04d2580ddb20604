package kestrel.replication;

import kestrel.log.Cursor;
import org.jspecify.annotations.Nullable;

/**
 * Tracks, for one term of a funds leader, how much of its log the order log has committed, and whether the leader's
 * state machine has yet to be told. A venue of one partition has no order log, and there everything counts as ordered.
 */
final class OrderProgress {
    private final OrderWatch watch;
    /** Null while the lanes read the partition's log themselves. */
    private final @Nullable Cursor handover;

    /** Of the last receipt that the machine has worked with. */
    private long receiptStamp;

    /** Whether a client may be waiting for the next. */
    private boolean isAwaited;

    OrderProgress(OrderWatch watch, @Nullable Cursor handover) {
        this.watch = watch;
        this.handover = handover;
        watch.askAfresh();
    }

    boolean hasOrderLog() {
        return handover != null;
    }

    void step(long term, long commit) {
        if (handover != null) {
            watch.ask(term, handover, commit);
        }
    }

    /** How much of the log up to this position has been ordered too. */
    long orderedUpTo(long position) {
        return handover == null ? position : Math.min(position, watch.orderedEnd());
    }

    @Nullable
    OrderReceipt receipt() {
        return handover == null ? null : watch.receipt();
    }

    /** Whether the machine should have a round for a receipt that it lacks. */
    boolean hasNews() {
        return isAwaited && watch.receipt().stamp() != receiptStamp;
    }

    void onSentOff(Round round) {
        receiptStamp = round.works ? watch.receipt().stamp() : receiptStamp;
    }

    void onEnded(Round round) {
        isAwaited = round.works ? round.awaitsFeedback : isAwaited;
    }
}
