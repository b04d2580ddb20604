package kestrel.platform;

/** The largest value of the current period and of the one before. */
public final class RecentPeak {
    private final long periodNanos;
    private long periodStart;
    private long current;
    private long previous;

    public RecentPeak(long periodNanos) {
        this.periodNanos = periodNanos;
    }

    public void add(long value, long nowNanos) {
        roll(nowNanos);
        current = Math.max(current, value);
    }

    /** Zero if there has been none. */
    public long get(long nowNanos) {
        roll(nowNanos);
        return Math.max(current, previous);
    }

    private void roll(long nowNanos) {
        if (nowNanos - periodStart >= periodNanos) {
            long periods = (nowNanos - periodStart) / periodNanos;
            previous = periods == 1 ? current : 0;
            current = 0;
            periodStart += periods * periodNanos;
        }
    }
}
