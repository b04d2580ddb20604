package kestrel.runtime;

import org.jspecify.annotations.Nullable;

/** Tells the slow syncs of a funds log's writer from those that are usual for its device. */
final class SyncTimes {
    private static final int SLOW_FACTOR = 4;

    /** The usual time settles where a quarter of the syncs are quicker. It takes some thousand syncs to follow a slow spell. */
    private static final double RISE = 1.001;

    private static final double FALL = 0.997;

    private static final ThreadLocal<@Nullable SyncTimes> OWN = new ThreadLocal<>();

    private static final int REST = Probe.env("KP_REST", 1);
    private double usualNanos;

    /** For a thread whose syncs clients wait for. */
    static void watchThisThread() {
        OWN.set(new SyncTimes());
    }

    static @Nullable SyncTimes ofThisThread() {
        return OWN.get();
    }

    /** Takes the time of a sync and of the writes before it. Returns how long background work should now stay away. */
    long restAfter(long tookNanos) {
        usualNanos = usualNanos == 0 ? tookNanos : usualNanos * (tookNanos < usualNanos ? FALL : RISE);
        return tookNanos > SLOW_FACTOR * usualNanos ? tookNanos * REST : 0;
    }
}
