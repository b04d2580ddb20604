package kestrel.client;

/**
 * Whether a client is busy enough to keep a standby connection. The bar rises with its gateway's crowd, so that standbys are never more
 * than a few of a gateway's connections.
 */
final class StandbyNeed {
    private static final long PERIOD_NANOS = 1_000_000_000;
    private static final long LEAST_FRAMES_PER_PERIOD = 10;
    /** Each such time in the gateway's pace, which stands for eight connections, asks for one more frame. */
    private static final long PACE_NANOS_PER_FRAME = 2_000_000;
    /** A standby is given up after so many periods below the bar. */
    private static final int QUIET_PERIODS = 10;

    private long frames;
    private long sinceNanos;
    private int quietPeriods = QUIET_PERIODS;

    StandbyNeed(long nowNanos) {
        sinceNanos = nowNanos;
    }

    /** One of answers or reports. */
    void onFrame() {
        frames++;
    }

    boolean isNeeded(long nowNanos, long paceNanos) {
        long periods = (nowNanos - sinceNanos) / PERIOD_NANOS;
        if (periods > 0) {
            boolean busy = frames / periods >= LEAST_FRAMES_PER_PERIOD + paceNanos / PACE_NANOS_PER_FRAME;
            quietPeriods = busy ? 0 : (int) Math.min(QUIET_PERIODS, quietPeriods + periods);
            frames = 0;
            sinceNanos = nowNanos;
        }
        return quietPeriods < QUIET_PERIODS;
    }
}
