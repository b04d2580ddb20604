package kestrel.replication.consensus;

/**
 * How long a member waits for a silent leader. One that speaks again just after it was given up on was late and not dead,
 * as on a crowded host, where each election only adds work. So the wait then doubles, and it halves again with time.
 */
final class ElectionTimeout {
    static final long SOON_NANOS = 1_000_000_000;
    static final long HALF_LIFE_NANOS = 2_000_000_000;
    private static final int MOST_DOUBLINGS = 2;

    private final long usualNanos;
    private long forgivesUntil = Long.MIN_VALUE;
    private long doubledAt;
    private int doublings;

    ElectionTimeout(long usualNanos) {
        this.usualNanos = usualNanos;
    }

    void onGivenUp(long nowNanos) {
        forgivesUntil = nowNanos + SOON_NANOS;
    }

    /** The leader that was last given up on has been heard from. */
    void onHeardAgain(long nowNanos) {
        if (nowNanos < forgivesUntil) {
            forgivesUntil = Long.MIN_VALUE;
            doublings = Math.min(doublingsAt(nowNanos) + 1, MOST_DOUBLINGS);
            doubledAt = nowNanos;
        }
    }

    long nanos(long nowNanos) {
        return usualNanos << doublingsAt(nowNanos);
    }

    private int doublingsAt(long nowNanos) {
        return doublings == 0 ? 0 : (int) Math.max(0, doublings - (nowNanos - doubledAt) / HALF_LIFE_NANOS);
    }
}
