package kestrel.pipeline;

/**
 * Decides when one service snapshots: by the replay that a restart would owe, which bounds recovery; by the upstream
 * log that it pins; and by time. Each round's thresholds are drawn anew, so that copies do not all snapshot together.
 */
final class SnapshotSchedule {
    private static final long SHORT_OF_DISK_NANOS = 500_000_000;

    private final Host host;
    private long replayBase;
    private long pinnedBase;
    private long takenAt;
    private double scale = 1;

    SnapshotSchedule(Host host) {
        this.host = host;
    }

    void restart(long nowNanos, Store.Progress progress) {
        replayBase = progress.replayBytes();
        pinnedBase = progress.pinnedBytes();
        takenAt = nowNanos;
        scale = 0.6 + 0.4 * host.platform().random().nextDouble();
    }

    /** The share of its limit that the replay or the pinned log has reached, whichever is larger. */
    double owed(Store.Progress progress) {
        Tuning tuning = host.tuning();
        // Tiny limits are for tests, which want snapshots whatever the state's size.
        long state = tuning.overrides().containsKey(Setting.SNAPSHOT_REPLAY_BYTES) ? 0 : progress.stateBytes();
        double replay = Math.max(tuning.get(Setting.SNAPSHOT_REPLAY_BYTES), state / 3);
        // Upstream keeps two rounds of log, which must not fill its budget even when nothing lags.
        long affordable = tuning.get(Setting.DISK_BUDGET_BYTES) / 8;
        double pinned = Math.min(Math.max(tuning.get(Setting.SNAPSHOT_PINNED_BYTES), state), affordable);
        return Math.max((progress.replayBytes() - replayBase) / replay, (progress.pinnedBytes() - pinnedBase) / pinned)
                / scale;
    }

    boolean isOverdue(long nowNanos) {
        long interval = host.tuning().nanos(Setting.SNAPSHOT_INTERVAL_MS);
        return nowNanos - takenAt
                >= scale * (host.isShortOfDisk() ? Math.min(interval, SHORT_OF_DISK_NANOS) : interval);
    }
}
