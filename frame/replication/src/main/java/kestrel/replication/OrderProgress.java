package kestrel.replication;

import java.util.List;
import kestrel.log.Cursor;
import org.jspecify.annotations.Nullable;

/**
 * Tracks, for one term of a funds leader, how much of its log the order log has committed, and whether the leader's
 * state machine has yet to be told. A venue of one partition has no order log, and there everything counts as ordered.
 */
final class OrderProgress {
    /** It usually takes a round trip, and cancels wait too. */
    private static final long CATCH_UP_NANOS = 2_000_000_000;

    private final OrderWatch watch;
    /** Null while the lanes read the partition's log themselves. */
    private final @Nullable Cursor handover;

    /** Of the last receipt that the machine has worked with. */
    private long receiptStamp;

    /** Whether a client may be waiting for the next. */
    private boolean isAwaited;

    private boolean isCatchingUp;
    private long awaitedStamp;
    private long giveUpAtNanos;
    private long requestsDueAtNanos = Long.MIN_VALUE;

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
     * For a new leader. Requests wait until it has any version of the venue that it has missed. After a silence, they also wait until it
     * knows of the timers that the order log has fired, and of any stopgap. That log would have their orders end as stale, but it stops
     * no withdrawal.
     *
     * @param firstStamp zero, unless its log has been silent for so long that its partition may have counted as away
     */
    void catchUp(long firstStamp, long nowNanos) {
        awaitedStamp = firstStamp;
        isCatchingUp = handover != null;
        giveUpAtNanos = nowNanos + CATCH_UP_NANOS;
    }

    boolean isAnyPartitionAway() {
        List<Long> awayMillis = watch.receipt().awayMillis();
        for (int partition = 0; partition < awayMillis.size(); partition++) {
            if (awayMillis.get(partition) > 0) {
                return true;
            }
        }
        return false;
    }

    boolean isCatchingUp() {
        return isCatchingUp;
    }

    /** While it catches up. Without the order log no order or transfer is taken, so the wait is put off, and cancels go on. */
    void observe(boolean hasLatestVenue, boolean lacksOrderLog, long nowNanos) {
        boolean hasHeard = awaitedStamp == 0
                || (watch.hasOrderedOwn(awaitedStamp) && !watch.absence().mayOmitStopgaps());
        giveUpAtNanos = lacksOrderLog ? nowNanos + CATCH_UP_NANOS : giveUpAtNanos;
        isCatchingUp = !(hasLatestVenue && hasHeard) && nowNanos < giveUpAtNanos;
        requestsDueAtNanos = isCatchingUp && !lacksOrderLog ? giveUpAtNanos : Long.MIN_VALUE;
    }

    /** Requests wait until this time, which is usually past. */
    long requestsDueAtNanos() {
        return requestsDueAtNanos;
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
