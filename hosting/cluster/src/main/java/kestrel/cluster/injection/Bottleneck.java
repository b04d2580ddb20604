package kestrel.cluster.injection;

/**
 * Models a slow link or disk for an injected fault: a queue that passes so many units a second. Safe from any thread.
 */
final class Bottleneck {
    private long freeAtNanos = Long.MIN_VALUE;

    /** When these units will have passed. With a rate of zero that is now. */
    synchronized long pass(long units, long perSecond, long nowNanos) {
        freeAtNanos = perSecond == 0 ? nowNanos : Math.max(freeAtNanos, nowNanos) + units * 1_000_000_000 / perSecond;
        return freeAtNanos;
    }
}
