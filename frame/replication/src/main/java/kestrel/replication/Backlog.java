package kestrel.replication;

/**
 * Paces work that no request waits for: a follower's applying, and a leader's feedback. It shares a thread with the
 * requests, so it goes in small pieces that a burst can overtake, and in large ones only once it has fallen behind.
 */
final class Backlog {
    static final int SMALL_BYTES = 1024;
    private static final int REQUEST_BYTES = 4 * 1024;
    static final int LARGE_BYTES = 32 * 1024;
    private static final int FAR_BYTES = 192 * 1024;
    private static final long FEEDBACK_PATIENCE_MICROS = 3000;
    /** Longer than the results of one giant request take. */
    private static final long FEEDBACK_LOST_MICROS = 300_000;

    private Backlog() {}

    /**
     * How much of a leader's queue to decide in one turn. In a burst, short turns let the followers and shards start on
     * the first requests while the rest are being decided. A long queue needs larger batches to get shorter.
     *
     * @param owedBytes from {@link #owedToRequests}
     */
    static long requestBytes(long queuedBytes, long owedBytes) {
        return Math.max(owedBytes, Math.clamp(queuedBytes / 3, REQUEST_BYTES, LARGE_BYTES));
    }

    /**
     * An entry of feedback cannot be divided, and a sweep's takes as long as thousands of requests. So as many bytes of
     * requests may follow it, unless feedback has fallen so far behind that the requests must be what outruns it.
     */
    static long owedToRequests(long feedbackBytes, long ageMicros) {
        return ageMicros < FEEDBACK_LOST_MICROS ? feedbackBytes : 0;
    }

    /** How much feedback a round takes. The share grows with its age, or requests would outrun it under a flood. */
    static long feedbackBytes(long ageMicros, boolean atLeisure) {
        long waits = ageMicros / FEEDBACK_PATIENCE_MICROS;
        long most = ageMicros < FEEDBACK_LOST_MICROS ? LARGE_BYTES + waits * SMALL_BYTES : FAR_BYTES;
        long overdue = Math.min(most, REQUEST_BYTES * waits * waits);
        return Math.max(overdue, atLeisure ? 2 * SMALL_BYTES : 0);
    }

    /**
     * Pieces grow with the backlog. A follower that feeds many processes has few turns, and with pieces of one small size
     * would never catch up.
     */
    static int applyBytes(long behindBytes) {
        return behindBytes > FAR_BYTES
                ? Math.clamp(behindBytes / 8, LARGE_BYTES, FAR_BYTES)
                : Math.clamp(behindBytes / 32, SMALL_BYTES, LARGE_BYTES);
    }
}
