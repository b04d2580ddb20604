package kestrel.replication.watch;

import java.util.function.Consumer;
import java.util.function.Supplier;
import kestrel.platform.Platform;

/**
 * Polls an archive for the notices by which {@link SupersededGuard} fences a member. A member that has just started, or
 * was paused, may have missed one. So it is not up to date until a new poll has ended, or has found the archive
 * unreachable.
 */
final class ArchivePoller<T> {
    private static final long LOOK_GAP_NANOS = 2_000_000_000L;
    /** A look that has taken this long may hang, so the next begins beside it. */
    private static final long STALL_NANOS = 1_000_000_000L;

    private static final long PAUSE_NANOS = 2_000_000_000L;

    /** It allows a look as long as the gap before it. */
    static final long SEES_WITHIN_NANOS = 2 * LOOK_GAP_NANOS + PAUSE_NANOS;

    // The archive is away once it has been silent for this long while the process ran, or has failed this often in a
    // row.
    private static final long SILENCE_NANOS = 10_000_000_000L;
    private static final int FAILURES = 3;
    private static final long RETRY_NANOS = 50_000_000;

    record Look<T>(boolean answered, T found) {}

    private final Platform platform;
    private final StorageProbeWorkers lookouts;
    private final Supplier<Look<T>> look;
    private final Consumer<T> onFound;

    private boolean mayHaveMissed;
    private long pauses;
    private long looks;
    private long lookAt;
    private long silentNanos;
    private int failures;
    private long steppedAt;
    private long steppedAtMicros;

    /** {@code look} runs on other threads, perhaps several at once. */
    ArchivePoller(Platform platform, boolean mayHaveMissed, Supplier<Look<T>> look, Consumer<T> onFound) {
        this.platform = platform;
        this.mayHaveMissed = mayHaveMissed;
        this.look = look;
        this.onFound = onFound;
        lookouts = new StorageProbeWorkers(platform, "fence");
        steppedAt = platform.nanos();
        steppedAtMicros = platform.wallMicros();
    }

    /** Call it several times a second. */
    boolean isUpToDate(long nowNanos) {
        noticePause(nowNanos);
        if (lookouts.hasRoom() && nowNanos >= lookAt) {
            lookAt = nowNanos + STALL_NANOS;
            long number = ++looks;
            long pausesBefore = pauses;
            lookouts.submit(look, done -> onLook(done, pauses == pausesBefore, number == looks));
        }
        mayHaveMissed &= silentNanos < SILENCE_NANOS;
        return !mayHaveMissed;
    }

    void lookSoon() {
        lookAt = platform.nanos();
    }

    /** The monotonic clock may stand still while a machine is suspended, and the wall clock then leaps. */
    private void noticePause(long nowNanos) {
        long micros = platform.wallMicros();
        if (Math.max(nowNanos - steppedAt, (micros - steppedAtMicros) * 1000) > PAUSE_NANOS) {
            mayHaveMissed = true;
            pauses++;
            failures = 0;
            lookAt = nowNanos;
        } else {
            silentNanos += lookouts.isIdle() ? 0 : nowNanos - steppedAt;
        }
        steppedAt = nowNanos;
        steppedAtMicros = micros;
    }

    private void onLook(Look<T> done, boolean beganAfterLastPause, boolean isLatest) {
        onFound.accept(done.found);
        silentNanos = done.answered ? 0 : silentNanos;
        if (beganAfterLastPause) {
            failures = done.answered ? 0 : Math.min(FAILURES, failures + 1);
            mayHaveMissed &= !done.answered && failures < FAILURES;
            if (isLatest) {
                lookAt = platform.nanos() + (mayHaveMissed ? RETRY_NANOS : LOOK_GAP_NANOS);
            }
        }
    }
}
