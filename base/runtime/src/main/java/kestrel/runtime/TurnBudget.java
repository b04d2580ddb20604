package kestrel.runtime;

/**
 * Bounds how often events may wake a loop, as a network card bounds its interrupts. A loop that is woken less often than
 * once a gap never waits, and neither do the first turns of a burst.
 */
final class TurnBudget {
    static final long GAP_NANOS = Long.parseLong(System.getenv().getOrDefault("XN", "100")) * 1000;
    static final int FREE_TURNS = 32;

    /** When the turns so far would have ended, had they come one a gap. */
    private long spentUntilNanos = Long.MIN_VALUE / 2;

    /** How long the loop should leave its events to gather. */
    long restNanos(long nowNanos) {
        return Math.max(0, spentUntilNanos - nowNanos);
    }

    /** A turn that the agent itself has asked for may come early, and is then not charged in full. */
    void onTurn(long nowNanos) {
        spentUntilNanos = Math.clamp(spentUntilNanos, nowNanos - FREE_TURNS * GAP_NANOS, nowNanos) + GAP_NANOS;
    }
}
