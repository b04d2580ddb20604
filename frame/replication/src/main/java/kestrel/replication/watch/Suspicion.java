package kestrel.replication.watch;

import kestrel.pipeline.health.Degradation;
import org.jspecify.annotations.Nullable;

/**
 * Hysteresis for the failure detector: turns a series of probes of one process into a verdict of degraded or well. A
 * brief hiccup does not change it, and a process that flaps is held degraded for longer each time.
 */
final class Suspicion {
    static final long DEGRADED_AFTER_NANOS = 400_000_000;
    static final long FIRST_HOLD_NANOS = 2_000_000_000;
    private static final long LONGEST_HOLD_NANOS = 16_000_000_000L;
    private static final int GRAVE_TIMES = 4;

    private long badNanos;
    private long holdNanos;
    private long namedAt;
    private long wellAt = -LONGEST_HOLD_NANOS;
    private @Nullable Degradation verdict;

    /** Takes one look, which stands for {@link Probes#TICK_NANOS}, so that a pause of the judge is no evidence. */
    void observe(@Nullable Degradation seen, long nowNanos) {
        // Good looks count half, so a process that is bad for over a third of the time is found in the end.
        badNanos = Math.clamp(
                badNanos + (seen == null ? -Probes.TICK_NANOS / 2 : Probes.TICK_NANOS), 0, DEGRADED_AFTER_NANOS);
        if (badNanos == DEGRADED_AFTER_NANOS) {
            if (verdict == null) {
                boolean relapse = nowNanos - wellAt < LONGEST_HOLD_NANOS;
                holdNanos = relapse ? Math.min(2 * holdNanos, LONGEST_HOLD_NANOS) : FIRST_HOLD_NANOS;
            }
            // One fault may show in several ways by turns, and each change of cause is a note.
            if (verdict == null || nowNanos - namedAt >= FIRST_HOLD_NANOS) {
                namedAt = seen == verdict ? namedAt : nowNanos;
                verdict = seen;
            }
            wellAt = nowNanos + holdNanos;
        } else if (nowNanos >= wellAt) {
            verdict = null;
        }
    }

    /** A look at a fault so grave that a few are enough. */
    void observeGrave(Degradation seen, long nowNanos) {
        badNanos += (GRAVE_TIMES - 1) * Probes.TICK_NANOS;
        observe(seen, nowNanos);
    }

    /** For a fault that needs no more looks. */
    void convict(Degradation seen, long nowNanos) {
        badNanos = DEGRADED_AFTER_NANOS;
        observe(seen, nowNanos);
    }

    @Nullable
    Degradation verdict() {
        return verdict;
    }

    /** Whether the verdict rests on the latest looks, and is not only being held. */
    boolean isAcute() {
        return badNanos == DEGRADED_AFTER_NANOS;
    }
}
