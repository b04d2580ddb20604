package kestrel.pipeline;

/**
 * The common 50 ms tick of the chores that no request waits for: health reports, pins, trimming and the start of
 * snapshots.
 */
public final class MaintenanceSchedule {
    public static final long TICK_NANOS = 50_000_000;

    private MaintenanceSchedule() {}

    /** Aligned, so that a process with many services wakes once for them all. */
    public static long nextTick(long nowNanos) {
        return (nowNanos / TICK_NANOS + 1) * TICK_NANOS;
    }
}
