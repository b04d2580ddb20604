package kestrel.replication.watch;

/**
 * If one leader after another is found degraded, the cause is the load, which follows the lead. So each must then keep the
 * lead four times as long as the last, until one has stayed well for a while.
 */
final class HandOverBackoff {
    static final long FIRST_TENURE_NANOS = 3_000_000_000L;
    static final long CALM_NANOS = 5_000_000_000L;
    private static final int MOST_STEPS = 4;

    private int degradedLeaders;
    private long lastDegradedTerm;
    private long lastDegradedAt;
    private long countedAt;

    /** The leader of this term, whether this member or another, is degraded now. */
    void onDegradedLeader(long term, long nowNanos) {
        if (nowNanos - lastDegradedAt > CALM_NANOS) {
            degradedLeaders = 0;
        }
        // One that went sooner than it was allowed to had a fault of another kind, which shows nothing about the load.
        if (degradedLeaders == 0 || (term > lastDegradedTerm && nowNanos - countedAt >= leastTenureNanos() / 2)) {
            degradedLeaders++;
            countedAt = nowNanos;
        }
        lastDegradedTerm = Math.max(lastDegradedTerm, term);
        lastDegradedAt = nowNanos;
    }

    /** Most members are degraded now, so the time since the last degraded leader is no calm. */
    void onMostDegraded(long nowNanos) {
        lastDegradedAt = nowNanos - lastDegradedAt > CALM_NANOS ? lastDegradedAt : nowNanos;
    }

    /** How long a degraded leader must have led before it hands over. */
    long leastTenureNanos() {
        return degradedLeaders <= 1 ? 0 : FIRST_TENURE_NANOS << (2 * Math.min(degradedLeaders - 2, MOST_STEPS));
    }
}
