package kestrel.replication.consensus;

/**
 * Measures a leader's commit latency by timing one entry at a time, from its append to its commit. An entry that is
 * still waiting counts for as long as it has waited.
 */
final class CommitLag {
    private long timedEnd;
    private long timedSince;
    private long lastNanos;
    private long nanos;

    /** @param voteNanos how long the leader's winning vote took to come. The first commit is no quicker */
    CommitLag(long voteNanos) {
        lastNanos = voteNanos;
    }

    /** Of the latest entry that was timed to its commit. */
    long lastNanos() {
        return lastNanos;
    }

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
