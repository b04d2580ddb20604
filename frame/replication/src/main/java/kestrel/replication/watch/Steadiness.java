package kestrel.replication.watch;

import java.util.Arrays;

/**
 * How much a member's machine stands still, as when neighbours take its processors. Every stall of the leader holds up all
 * requests, while one of a follower is hidden by the other.
 */
final class Steadiness {
    private static final long SECOND_NANOS = 1_000_000_000;
    private static final int SECONDS = 16;
    /** A pause or two say nothing about the next moment. */
    private static final int WORST_LEFT_OUT = 3;

    private final long[] stalledBySecond = new long[SECONDS];
    private int seconds;
    private long nextSecondAt;
    private long stalledBefore;
    private long stallNanos;

    /** @param stalledNanos see {@link kestrel.platform.Platform#stalledNanos} */
    void observe(long stalledNanos, long nowNanos) {
        if (nowNanos >= nextSecondAt) {
            nextSecondAt = nowNanos + SECOND_NANOS;
            stalledBySecond[seconds] = stalledNanos - stalledBefore;
            seconds = (seconds + 1) % SECONDS;
            stalledBefore = stalledNanos;
            stallNanos = Arrays.stream(stalledBySecond).sorted().toArray()[SECONDS - 1 - WORST_LEFT_OUT];
        }
    }

    /** For how long it has stood still in a bad second, of the kind that came at least four times in the last sixteen. */
    long stallNanos() {
        return stallNanos;
    }
}
