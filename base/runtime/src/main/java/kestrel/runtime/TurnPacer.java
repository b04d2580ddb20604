package kestrel.runtime;

import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Spaces the wake-ups of a thread that serves a gateway's clients, where the gateway paces its link to the leader. On such machines a
 * wake-up, a system call and a packet each cost more than a request does. What comes while the thread rests wakes nobody, and is then
 * read, passed on and answered together. A thread that was idle wakes at once. See journal/web-cost.md.
 */
final class TurnPacer {
    /** While threads wait for cores, the gap grows to so many times that of a link. */
    static final double MOST_STRETCH = 3;

    static final long LOOK_NANOS = 50_000_000;

    // The gap grows if over a quarter of the looks find the machine crowded.
    private static final double STRETCH_IF_CROWDED = 0.3;
    private static final double STRETCH_OTHERWISE = -0.1;

    private final LongSupplier linkGapNanos;
    private final BooleanSupplier isCrowded;
    private double stretch = 1;
    private long lookNanos = Long.MIN_VALUE;
    private long wokeNanos = Long.MIN_VALUE / 2;

    /** @param linkGapNanos zero where links are not paced */
    TurnPacer(LongSupplier linkGapNanos, BooleanSupplier isCrowded) {
        this.linkGapNanos = linkGapNanos;
        this.isCrowded = isCrowded;
    }

    /** How long a thread that has run out of work rests, before it listens for more. */
    long restNanos(long nowNanos) {
        long gapNanos = linkGapNanos.getAsLong();
        if (gapNanos > 0 && nowNanos >= lookNanos) {
            lookNanos = nowNanos + LOOK_NANOS;
            double change = isCrowded.getAsBoolean() ? STRETCH_IF_CROWDED : STRETCH_OTHERWISE;
            stretch = Math.clamp(stretch + change, 1, MOST_STRETCH);
        }
        return Math.max(0, wokeNanos + (long) (gapNanos * stretch) - nowNanos);
    }

    void onWoken(long nowNanos) {
        wokeNanos = nowNanos;
    }
}
