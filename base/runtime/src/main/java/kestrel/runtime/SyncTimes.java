package kestrel.runtime;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Tells the slow syncs of a funds log's writer from those that are usual for its device. */
final class SyncTimes {
    private static final int SLOW_FACTOR = 4;
    private static final int REST_FACTOR = 3;

    /** The usual time settles where a quarter of the syncs are quicker. It takes some thousand syncs to follow a slow spell. */
    private static final double RISE = 1.001;

    private static final double FALL = 0.997;

    private static final ThreadLocal<@Nullable SyncTimes> OWN = new ThreadLocal<>();

    private double usualNanos;

    /** For a thread whose syncs clients wait for. */
    static void watchThisThread() {
        OWN.set(new SyncTimes());
        // The first look-up maps the table, which no sync should wait for.
        var _ = SharedDevice.holding(Path.of(""));
    }

    static @Nullable SyncTimes ofThisThread() {
        return OWN.get();
    }

    /** Takes the time of a sync and of the writes before it. Returns how long background work should now stay away. */
    long restAfter(long tookNanos) {
        usualNanos = usualNanos == 0 ? tookNanos : usualNanos * (tookNanos < usualNanos ? FALL : RISE);
        return tookNanos > SLOW_FACTOR * usualNanos ? REST_FACTOR * tookNanos : 0;
    }
}
