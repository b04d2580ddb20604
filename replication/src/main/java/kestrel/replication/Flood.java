package kestrel.replication;

/**
 * Tells a leader when to refuse requests because more arrive than it can decide. A burst, the resends after a failover,
 * and a client that keeps its whole window full are all queued instead: only a long queue that does not go away counts.
 */
final class Flood {
    /** More than a client's default window holds. */
    static final long LONG_QUEUE_BYTES = 1536 * 1024;

    /** A few milliseconds of work. A flood's queue is kept this short. */
    static final long SHORT_QUEUE_BYTES = 64 * 1024;

    static final long STANDING_NANOS = 500_000_000;

    private long longSinceNanos = Long.MAX_VALUE;
    private long floodUntilNanos = Long.MIN_VALUE;
    private long excessBytes;

    void observe(long queuedBytes, long nowNanos) {
        longSinceNanos = queuedBytes > LONG_QUEUE_BYTES ? Math.min(longSinceNanos, nowNanos) : Long.MAX_VALUE;
        boolean flooded = nowNanos < floodUntilNanos || nowNanos - STANDING_NANOS >= longSinceNanos;
        excessBytes = flooded ? queuedBytes - SHORT_QUEUE_BYTES : 0;
        if (excessBytes > 0) {
            floodUntilNanos = nowNanos + STANDING_NANOS;
        }
    }

    boolean refusesOrders() {
        return excessBytes > 0;
    }

    /** Refusing orders has not been enough, so only cancels of open orders are still taken. */
    boolean refusesNearlyAll() {
        return excessBytes > 3 * SHORT_QUEUE_BYTES;
    }
}
