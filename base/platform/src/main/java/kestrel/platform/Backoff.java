package kestrel.platform;

import java.util.random.RandomGenerator;

/**
 * Pauses between tries. They double, so that a lasting obstacle costs ever less, and are partly random, so that a crowd which met it
 * together does not come back together.
 */
public record Backoff(long firstNanos, long longestNanos) {
    /** From half of the pause that is due to all of it. */
    public long pauseNanos(int earlierPauses, RandomGenerator random) {
        int doublings = Math.min(earlierPauses, Long.numberOfLeadingZeros(firstNanos) - 1);
        long whole = Math.min(longestNanos, firstNanos << doublings);
        return whole / 2 + random.nextLong(whole / 2 + 1);
    }
}
