package kestrel.runtime;

import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** An open file's way to its {@link SharedDevice}, which is looked up only once some thread has a use for it. */
final class FileDevice {
    interface Trip {
        int make() throws IOException;
    }

    private final Path path;
    private volatile @Nullable SharedDevice device;

    FileDevice(Path path) {
        this.path = path;
    }

    /** Whether this thread must give way to a funds log with a call of this size. */
    boolean isContended(long bytes) {
        return DeviceTurns.ofThisThread(bytes) != null && shared().hasBusyLog(System.nanoTime());
    }

    /** On a background thread, it waits for its turn first. */
    int inTurn(long bytes, Trip trip) throws IOException {
        DeviceTurns turns = DeviceTurns.ofThisThread(bytes);
        if (turns == null) {
            return trip.make();
        }
        long t = System.nanoTime();
        turns.enter(shared());
        if (System.nanoTime() - t > 100_000) { Probe.record('y', path, t, 0); }
        try {
            return trip.make();
        } finally {
            turns.leave(System.nanoTime());
        }
    }

    void onSynced(long writtenSinceNanos) {
        SyncTimes times = SyncTimes.ofThisThread();
        if (times != null) {
            long nowNanos = System.nanoTime();
            shared().onLogSynced(nowNanos, times.restAfter(nowNanos - writtenSinceNanos));
        }
    }

    private SharedDevice shared() {
        SharedDevice known = device;
        if (known == null) {
            known = SharedDevice.holding(path);
            device = known;
        }
        return known;
    }
}
