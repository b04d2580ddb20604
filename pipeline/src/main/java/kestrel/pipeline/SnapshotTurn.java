package kestrel.pipeline;

/**
 * The other way to snapshot: a twin says that it is busy, waits for its consumers to move to the other twin, and stands
 * still until its state is written. Twins begin in alternate slots of the wall clock, so they do not stop together.
 */
final class SnapshotTurn {
    private static final long SLOT_MICROS = 2_000_000;
    /** Longer than consumers take to review their choice of copy. */
    private static final long NOTICE_NANOS = 600_000_000;

    private static final long NEVER = -1;

    private final Host host;
    private long announcedAt = NEVER;
    private long stoppedAt = NEVER;

    SnapshotTurn(Host host) {
        this.host = host;
    }

    /** Call it while a snapshot is due. Once it returns true the service stands still. */
    boolean mayBegin(int twin) {
        long nowNanos = host.platform().nanos();
        if (announcedAt == NEVER) {
            long micros = host.platform().wallMicros();
            boolean mine = micros / SLOT_MICROS % 2 == twin % 2 && micros % SLOT_MICROS < SLOT_MICROS / 4;
            announcedAt = mine ? nowNanos : NEVER;
        } else if (nowNanos - announcedAt >= NOTICE_NANOS) {
            stoppedAt = nowNanos;
        }
        return stoppedAt != NEVER;
    }

    boolean isAnnounced() {
        return announcedAt != NEVER;
    }

    boolean isStopped() {
        if (stoppedAt != NEVER && !host.snapshotWriter.isCopying()) {
            host.stalledForSnapshot(stoppedAt);
            stoppedAt = NEVER;
            announcedAt = NEVER;
        }
        return stoppedAt != NEVER;
    }
}
