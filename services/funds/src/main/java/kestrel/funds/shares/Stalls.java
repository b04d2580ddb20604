package kestrel.funds.shares;

/**
 * Keeps a failover from causing {@code rate_limited} refusals. It notices a time in which no leader was deciding. What
 * clients sent meanwhile arrives at once, so each key may exceed its rate by that time's worth while the backlog
 * drains.
 */
final class Stalls {
    /** A leader that is well has a turn far more often. */
    private static final long LEAST_MICROS = 100_000;

    /** A longer gap counts for nothing, since a new leader cannot tell it from a venue that was quiet, or is new. */
    private static final long MOST_MICROS = 30_000_000;

    private static final long DRAIN_MICROS = 2_000_000;
    private static final double MICROS_PER_SECOND = 1e6;

    private long lastMicros;

    // Of the latest stall. Shorter ones that follow before its backlog has drained add to it.
    private long number;
    private long lengthMicros;
    private long drainedAtMicros;

    /** Takes the time of the log's last batch. */
    Stalls(long lastBatchMicros) {
        lastMicros = lastBatchMicros;
    }

    /** For each turn and each message. */
    void observe(long nowMicros) {
        long gap = nowMicros - lastMicros;
        boolean isStall = gap > LEAST_MICROS && gap <= MOST_MICROS;
        if (isStall && lastMicros < drainedAtMicros && gap < lengthMicros) {
            lengthMicros += gap;
            drainedAtMicros += gap;
        } else if (isStall) {
            number++;
            lengthMicros = gap;
            drainedAtMicros = nowMicros + gap + DRAIN_MICROS;
        }
        lastMicros = nowMicros;
    }

    long number() {
        return number;
    }

    /** How long the latest stall was, or zero once its backlog has had time to drain. */
    double seconds() {
        return lastMicros < drainedAtMicros ? lengthMicros / MICROS_PER_SECOND : 0;
    }
}
