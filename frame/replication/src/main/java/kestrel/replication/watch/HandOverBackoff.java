package kestrel.replication.watch;

import java.util.EnumMap;
import java.util.Map;
import kestrel.pipeline.health.Degradation;
import org.jspecify.annotations.Nullable;

/**
 * If one leader after another is found degraded, the cause is the load, which follows the lead. So each must then keep the
 * lead four times as long as the last, until one has stayed well for a while. The first leader to show another kind of fault is no
 * part of that pattern, and may hand over at once.
 */
final class HandOverBackoff {
    static final long FIRST_TENURE_NANOS = 3_000_000_000L;
    static final long CALM_NANOS = 5_000_000_000L;
    private static final int MOST_STEPS = 4;

    /** For each kind of fault that this run of degraded leaders has shown, the first term that did. */
    private final Map<Degradation, Long> firstTerms = new EnumMap<>(Degradation.class);

    private int degradedLeaders;
    private long lastDegradedTerm;
    private long lastDegradedAt;
    private long countedAt;

    /**
     * The leader of this term, whether this member or another, is degraded now.
     *
     * @param cause null if it has not said, as release 0.6.0 does not. It may then be any
     */
    void onDegradedLeader(long term, @Nullable Degradation cause, long nowNanos) {
        if (nowNanos - lastDegradedAt > CALM_NANOS) {
            degradedLeaders = 0;
            firstTerms.clear();
        }
        for (Degradation kind : Degradation.values()) {
            if (cause == null || cause == kind) {
                firstTerms.putIfAbsent(kind, term);
            }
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

    /** How long the degraded leader of this term must have led before it hands over. */
    long leastTenureNanos(long term, @Nullable Degradation cause) {
        return cause != null && firstTerms.getOrDefault(cause, term) == term ? 0 : leastTenureNanos();
    }

    private long leastTenureNanos() {
        return degradedLeaders <= 1 ? 0 : FIRST_TENURE_NANOS << (2 * Math.min(degradedLeaders - 2, MOST_STEPS));
    }
}
