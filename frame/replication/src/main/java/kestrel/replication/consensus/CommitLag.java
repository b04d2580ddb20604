package kestrel.replication.consensus;

/** How long a leader's entries take to commit, from timing one after another. */
final class CommitLag {
    private long timedEnd;
    private long timedSince;
    private long lastNanos;
    private long nanos;

    void observe(long end, long commit, long nowNanos) {
        if (timedEnd != 0 && commit >= timedEnd) {
            lastNanos = nowNanos - timedSince;
            timedEnd = 0;
        }
        if (timedEnd == 0 && end > commit) {
            timedEnd = end;
            timedSince = nowNanos;
        }
        nanos = timedEnd == 0 ? 0 : Math.max(lastNanos, nowNanos - timedSince);
    }

    /** Zero while nothing waits to commit. */
    long nanos() {
        return nanos;
    }
}
