package kestrel.audit;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/** Waits as long as something keeps moving, and for a fixed time after it stops. */
public final class ProgressTimeout {
    /** Longer than any service may take to recover. */
    public static final Duration RECOVERY = Duration.ofSeconds(30);

    private static final long PAUSE_NANOS = 20_000_000;

    private final long limitNanos;
    private Object lastProgress = "";
    private long movedAt = System.nanoTime();

    public ProgressTimeout(Duration limit) {
        limitNanos = limit.toNanos();
    }

    /** Whether {@code progress} has stayed equal for the whole limit. */
    boolean isOver(Object progress) {
        long now = System.nanoTime();
        if (!progress.equals(lastProgress)) {
            lastProgress = progress;
            movedAt = now;
        }
        return now - movedAt > limitNanos;
    }

    /** Pauses briefly and returns true, unless patience is over. */
    public boolean waitMore(Object progress) {
        if (isOver(progress)) {
            return false;
        }
        LockSupport.parkNanos(PAUSE_NANOS);
        return true;
    }
}
