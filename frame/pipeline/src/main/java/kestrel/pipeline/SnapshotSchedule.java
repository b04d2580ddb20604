package kestrel.pipeline;

import kestrel.pipeline.spec.Setting;
import kestrel.pipeline.spec.Tuning;

/**
 * Decides when one service snapshots: by the replay that a restart would owe, which bounds recovery; by the upstream
 * log that it pins; and by time. Each round's thresholds are drawn anew, so that replicas do not all snapshot together.
 */
final class SnapshotSchedule {
    private static final long SHORT_OF_DISK_NANOS = 500_000_000;

    /** Under a flood, a service rests this many times as long as its snapshot took, until this many times the usual replay is owed. */
    private static final int REST_FACTOR = 6;

    private static final double MOST_OWED = 8;
    /** A slow snapshot must not stretch the replay owed at ordinary rates. */
    private static final long LONGEST_CYCLE_NANOS = 10_000_000_000L;
    /** A shard's pairs stand still for as long as both twins replay, and a restarted twin replays in cold code. */
    private static final long LONGEST_SHARD_CYCLE_NANOS = 3_000_000_000L;
    /** A snapshot slows a replay by about half, and most replays are over sooner than this. */
    private static final long CATCH_UP_CYCLE_NANOS = 30_000_000_000L;
    /** A lull, as after a large deposit, is a cheap time to snapshot. */
    private static final long QUIET_NANOS = 1_000_000_000;

    private static final double OWED_WHEN_QUIET = 0.25;

    /** The first snapshot since a start. One found on disk may be older than what upstream has kept. */
    private enum First {
        AWAITED,
        DUE,
        WRITING,
        KEPT
    }

    private final Host host;
    private First first = First.KEPT;
    private long replayBase;
    private long pinnedBase;
    private long takenAt;
    private long restUntil;
    private long lastReplayBytes;
    private long changedAt;
    private double scale = 1;
    private boolean ofShard;
    private boolean catchingUp;
    private boolean wanted;

    SnapshotSchedule(Host host) {
        this.host = host;
    }

    /** For a service that has just started, and could not start again without its upstream. */
    void awaitFirst() {
        first = First.AWAITED;
    }

    void useShardLimit() {
        ofShard = true;
    }

    /** From a start until the service has first caught up. */
    void setCatchingUp(boolean value) {
        catchingUp = value;
    }

    /** Makes the next one due now. */
    void want() {
        wanted = true;
    }

    boolean awaitsLive() {
        return first == First.AWAITED;
    }

    void onLive() {
        first = first == First.AWAITED ? First.DUE : first;
    }

    /** Upstream may have trimmed, so a service with no snapshot left is not whole until it has taken another. */
    void onAllLost() {
        first = first == First.AWAITED ? first : First.DUE;
    }

    /** The snapshot begun last is on disk, or was there already. */
    void onKept() {
        first = first == First.WRITING ? First.KEPT : first;
    }

    long takenAt() {
        return takenAt;
    }

    boolean hasFirst() {
        return first == First.KEPT;
    }

    void restart(long nowNanos, Store.Progress progress) {
        first = first == First.DUE ? First.WRITING : first;
        wanted = false;
        replayBase = progress.replayBytes();
        pinnedBase = progress.pinnedBytes();
        takenAt = nowNanos;
        scale = 0.7 + 0.15 * host.platform().random().nextDouble();
    }

    /** The share of its limit that the replay or the pinned log has reached, whichever is larger. */
    double owed(Store.Progress progress) {
        Tuning tuning = host.tuning();
        // Tiny limits are for tests, which want snapshots whatever the state's size.
        long state = tuning.overrides().containsKey(Setting.SNAPSHOT_REPLAY_BYTES) ? 0 : progress.stateBytes();
        // Upstream's log and the service's own keep two rounds each, which must leave room for the snapshots.
        long affordable = tuning.get(Setting.DISK_BUDGET_BYTES) / 8;
        double replay = Math.min(Math.max(tuning.get(Setting.SNAPSHOT_REPLAY_BYTES), state / 8), affordable);
        if (ofShard) {
            replay = Math.min(replay, (double) Math.max(tuning.get(Setting.SHARD_REPLAY_BYTES), state / 32));
        }
        // Settlement gets little of what it passes, but after a restart the shards must search all of that again.
        double pinned = Math.min(Math.max(tuning.get(Setting.SNAPSHOT_PINNED_BYTES), state / 4), affordable);
        return Math.max((progress.replayBytes() - replayBase) / replay, (progress.pinnedBytes() - pinnedBase) / pinned)
                / scale;
    }

    /** A snapshot that began at the last {@link #restart} is complete. */
    void finished(long nowNanos) {
        long longestCycleNanos = ofShard ? LONGEST_SHARD_CYCLE_NANOS : LONGEST_CYCLE_NANOS;
        restUntil = Math.min(nowNanos + REST_FACTOR * (nowNanos - takenAt), takenAt + longestCycleNanos);
    }

    /** The services of a process share one writer, and take it in the order in which their snapshots fell due. */
    boolean takeTurn(long nowNanos, Store.Progress progress) {
        if (!isDue(nowNanos, progress)) {
            leaveQueue();
            return false;
        }
        host.snapshotQueue.add(this);
        return !host.snapshotWriter.isBusy()
                && host.snapshotQueue.getFirst().equals(this)
                && host.snapshotQueue.remove(this);
    }

    void leaveQueue() {
        host.snapshotQueue.remove(this);
    }

    private boolean isDue(long nowNanos, Store.Progress progress) {
        if (first == First.DUE || wanted) {
            return true;
        }
        if (progress.replayBytes() != lastReplayBytes) {
            lastReplayBytes = progress.replayBytes();
            changedAt = nowNanos;
        }
        long interval = host.isStalled() ? Long.MAX_VALUE : host.tuning().nanos(Setting.SNAPSHOT_INTERVAL_MS);
        if (nowNanos - takenAt >= scale * (host.isShortOfDisk() ? Math.min(interval, SHORT_OF_DISK_NANOS) : interval)) {
            return true;
        }
        if (catchingUp && nowNanos - takenAt < CATCH_UP_CYCLE_NANOS) {
            return false;
        }
        double limit = nowNanos < restUntil ? MOST_OWED : nowNanos - changedAt >= QUIET_NANOS ? OWED_WHEN_QUIET : 1;
        return owed(progress) >= limit;
    }
}
