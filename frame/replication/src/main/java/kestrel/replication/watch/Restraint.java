package kestrel.replication.watch;

/**
 * If one leader after another is found sick, the cause is the load, which follows the lead. So each must then keep the
 * lead four times as long as the last, until one has stayed well for a while.
 */
final class Restraint {
    static final long FIRST_TENURE_NANOS = 3_000_000_000L;
    static final long CALM_NANOS = 5_000_000_000L;
    private static final int MOST_STEPS = 4;

    private int sickLeaders;
    private long lastSickTerm;
    private long lastSickAt;
    private long countedAt;

    /** The leader of this term, whether this member or another, is sick now. */
    void onSickLeader(long term, long nowNanos) {
        if (nowNanos - lastSickAt > CALM_NANOS) {
            sickLeaders = 0;
        }
        // One that went sooner than it was allowed to had a fault of another kind, which shows nothing about the load.
        if (sickLeaders == 0 || (term > lastSickTerm && nowNanos - countedAt >= leastTenureNanos() / 2)) {
            sickLeaders++;
            countedAt = nowNanos;
        }
        lastSickTerm = Math.max(lastSickTerm, term);
        lastSickAt = nowNanos;
    }

    /** Most members are sick now, so the time since the last sick leader is no calm. */
    void onMostSick(long nowNanos) {
        lastSickAt = nowNanos - lastSickAt > CALM_NANOS ? lastSickAt : nowNanos;
    }

    /** How long a sick leader must have led before it hands over. */
    long leastTenureNanos() {
        return sickLeaders <= 1 ? 0 : FIRST_TENURE_NANOS << (2 * Math.min(sickLeaders - 2, MOST_STEPS));
    }
}
