package kestrel.funds.shares;

/**
 * Notices when no leader has been deciding. What clients sent meanwhile arrives at once, so each key may go beyond its rate by what
 * that time was worth, while the backlog drains.
 */
final class Stalls {
    /** A leader that is well has a turn far more often. */
    private static final long LEAST_MICROS = 100_000;

    /** A new leader cannot tell an outage from a venue that was quiet. */
    private static final long MOST_MICROS = 30_000_000;

    private static final long DRAIN_MICROS = 2_000_000;
    private static final double MICROS_PER_SECOND = 1e6;

    private long lastMicros;

    // Of the latest stall. Those that follow before a backlog has drained count as one.
    private long number;
    private long lengthMicros;
    private long drainedAtMicros;

    /** Takes the time of the log's last batch, or zero. */
    Stalls(long lastBatchMicros) {
        lastMicros = lastBatchMicros;
    }

    /** For each turn and each message. */
    void observe(long nowMicros) {
        long gap = lastMicros == 0 ? 0 : nowMicros - lastMicros;
        if (gap > LEAST_MICROS) {
            if (lastMicros >= drainedAtMicros) {
                number++;
                lengthMicros = 0;
            }
            lengthMicros = Math.min(MOST_MICROS, lengthMicros + gap);
            drainedAtMicros = nowMicros + lengthMicros + DRAIN_MICROS;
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
