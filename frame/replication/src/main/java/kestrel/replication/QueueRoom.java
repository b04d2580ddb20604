package kestrel.replication;

/**
 * How many bytes a leader lets wait: as many as it has lately decided in half a second. A fixed number would be that much
 * work for a fast leader, and a minute's for a slow one.
 */
final class QueueRoom {
    private static final long MOST_BYTES = 16 << 20;

    /** A leader that has stalled must have something to go on with. */
    private static final long LEAST_BYTES = 256 << 10;

    private static final long PERIOD_NANOS = 250_000_000;
    private static final long LONGEST_WAIT_NANOS = 500_000_000;

    private long bytes = MOST_BYTES;
    private long sinceNanos;
    private long takenBytes;
    private boolean hasRunDry = true;

    long bytes() {
        return bytes;
    }

    void onTaken(int weight) {
        takenBytes += weight;
    }

    /** Call it every turn. A period in which the backlog ran out shows only that the leader can do at least so much. */
    void observe(boolean hasBacklog, long nowNanos) {
        hasRunDry |= !hasBacklog;
        long elapsedNanos = nowNanos - sinceNanos;
        if (elapsedNanos >= PERIOD_NANOS) {
            long shown = Math.clamp(takenBytes * LONGEST_WAIT_NANOS / elapsedNanos, LEAST_BYTES, MOST_BYTES);
            // One pause of the process must not hold everybody back.
            bytes = Math.max(shown, hasRunDry ? bytes : bytes / 2);
            sinceNanos = nowNanos;
            takenBytes = 0;
            hasRunDry = !hasBacklog;
        }
    }
}
