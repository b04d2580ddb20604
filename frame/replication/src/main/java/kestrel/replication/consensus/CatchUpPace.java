package kestrel.replication.consensus;

/**
 * How fast a follower is sent entries that have committed without it, while the other follower keeps up. No request waits for
 * these, but they share the leader's thread and link, and perhaps a disk, with those that requests do wait for. So they go in
 * small pieces, at a fixed rate above the log's own growth. See journal/free-returns.md.
 */
final class CatchUpPace {
    static final int PIECE_BYTES = 64 * 1024;

    /** The follower gains 100 MB a second on the log, which is about a fifth of what a disk writes. */
    private static final long NANOS_PER_BYTE = 10;

    /** A few pieces go without a wait, after a late turn or a burst of new entries. */
    private static final long MOST_CREDIT_NANOS = 4 * PIECE_BYTES * NANOS_PER_BYTE;

    private long dueNanos;
    private long logEnd;

    long dueNanos() {
        return dueNanos;
    }

    void onSent(long bytes, long newLogEnd, long nowNanos) {
        long gainedBytes = bytes - (newLogEnd - logEnd);
        dueNanos = Math.max(dueNanos + gainedBytes * NANOS_PER_BYTE, nowNanos - MOST_CREDIT_NANOS);
        logEnd = newLogEnd;
    }
}
