package kestrel.replication;

import kestrel.log.Cursor;
import org.jspecify.annotations.Nullable;

/**
 * Tracks, for one term of a funds leader, how much of its log the order log has committed, and whether the leader's
 * state machine has yet to be told. A venue of one partition has no order log, and there everything counts as ordered.
 */
final class OrderProgress {
    /** Cancels wait too, and the order log may be away. */
    private static final long NEWS_PATIENCE_NANOS = 250_000_000;

    private static final long NOT_AWAITED = Long.MIN_VALUE;

    private final OrderWatch watch;
    /** Null while the lanes read the partition's log themselves. */
    private final @Nullable Cursor handover;

    /** Of the last receipt that the machine has worked with. */
    private long receiptStamp;

    /** Whether a client may be waiting for the next. */
    private boolean isAwaited;

    private long awaitedStamp;
    private long awaitedUntilNanos = NOT_AWAITED;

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

    void describe(Round round) {
        round.receipt = handover == null ? null : watch.receipt();
        round.absence = watch.absence();
    }

    /**
     * For a leader that has timers, and follows a silence so long that the order log may have fired them. Requests wait until it
     * knows, so that it refuses the fenced sessions' orders. Safety does not rest on this: the order log has them end as stale.
     */
    void awaitNewsOfTimers(long firstStamp, long nowNanos) {
        awaitedStamp = firstStamp;
        awaitedUntilNanos = nowNanos + NEWS_PATIENCE_NANOS;
    }

    /** Requests wait until this time, which is usually past. */
    long requestsDueAtNanos() {
        if (awaitedUntilNanos != NOT_AWAITED && watch.hasOrderedOwn(awaitedStamp)) {
            awaitedUntilNanos = NOT_AWAITED;
        }
        return awaitedUntilNanos;
    }

    /** Whether the machine should have a round for a receipt that it lacks. */
    boolean hasNews() {
        return isAwaited && watch.receipt().stamp() != receiptStamp;
    }

    void onSentOff(Round round) {
        receiptStamp = round.works ? watch.receipt().stamp() : receiptStamp;
    }

    void onEnded(Round round) {
        isAwaited = round.works ? round.awaitsFeedback || round.awaitsOrder : isAwaited;
    }
}
