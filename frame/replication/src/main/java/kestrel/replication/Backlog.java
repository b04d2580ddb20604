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
    private static final long FEEDBACK_LOST_MICROS = 200_000;
    /** Longer than those of a wave of them, on all shards. */
    private static final long WAVE_MICROS = 600_000;

    private Backlog() {}

    /**
     * How much of a leader's queue to decide in one turn. In a burst, short turns let the followers and shards start on
     * the first requests while the rest are being decided. A long queue needs larger batches to get shorter.
     *
     * @param owedBytes from {@link #owedToRequests}
     */
    static long requestBytes(long queuedBytes, long owedBytes) {
        return Math.max(owedBytes, kestrel.platform.T.on(3)?Math.clamp(queuedBytes / 8, 1536, LARGE_BYTES):Math.clamp(queuedBytes / 3, REQUEST_BYTES, LARGE_BYTES));
    }

    /**
     * An entry of feedback cannot be divided, and a sweep's takes as long as thousands of requests. So the next round
     * takes requests in proportion.
     */
    static long owedToRequests(long feedbackBytes, long ageMicros, long queuedBytes) {
        return feedbackBytes * LARGE_BYTES / mostFeedbackBytes(ageMicros, queuedBytes);
    }

    /** Whether a round should leave out long replies. One in a few never does, so that they end even under a flood. */
    static boolean isHurried(long queuedBytes, long round) {
        return queuedBytes > REQUEST_BYTES && round % 8 != 0;
    }

    /** How much feedback a round takes. The share grows with its age, or requests would outrun it under a flood. */
    static long feedbackBytes(long ageMicros, long queuedBytes, boolean atLeisure) {
        long waits = ageMicros / FEEDBACK_PATIENCE_MICROS;

        long overdue = Math.min(mostFeedbackBytes(ageMicros, queuedBytes), REQUEST_BYTES * waits * waits);
        return Math.max(overdue, atLeisure ? 2 * SMALL_BYTES : 0);
    }

    /**
     * A wave of trades yields to the requests, which clients wait for. In a flood feedback gets twice a round's requests,
     * which is more than most traffic causes, and still more if that has not kept up.
     */
    private static long mostFeedbackBytes(long ageMicros, long queuedBytes) {
        if (ageMicros < WAVE_MICROS && queuedBytes <= Inbox.FLOOD_BYTES) {
            return LARGE_BYTES / 2;
        }
        return Math.clamp(2L * LARGE_BYTES * ageMicros / FEEDBACK_LOST_MICROS, 2L * LARGE_BYTES, FAR_BYTES);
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
