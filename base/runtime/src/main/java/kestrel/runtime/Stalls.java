package kestrel.runtime;

import java.util.ArrayDeque;

/**
 * The recent pauses of a whole process, as when the host took its processors, and the share of the last half second
 * that they add up to. It is one measure of how starved the process is.
 */
final class Stalls {
    static final long WINDOW_NANOS = 500_000_000;

    private record Stall(long nanos, long endedAt) {}

    private final ArrayDeque<Stall> recent = new ArrayDeque<>();

    void add(long nanos, long nowNanos) {
        recent.add(new Stall(nanos, nowNanos));
    }

    /** Of the last half second. The longest is left out, since one stop says nothing about the next moment. */
    double share(long nowNanos) {
        recent.removeIf(stall -> nowNanos - stall.endedAt > WINDOW_NANOS);
        long totalNanos = 0;
        long longestNanos = 0;
        for (Stall stall : recent) {
            totalNanos += stall.nanos;
            longestNanos = Math.max(longestNanos, stall.nanos);
        }
        return Math.min(1, (double) (totalNanos - longestNanos) / WINDOW_NANOS);
    }
}
