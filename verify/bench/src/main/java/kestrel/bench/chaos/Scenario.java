package kestrel.bench.chaos;

import java.time.Duration;
import java.util.Map;
import kestrel.bench.Settings;
import kestrel.bench.Summary;
import kestrel.cluster.ClusterPlan;
import kestrel.cluster.Layout;
import kestrel.pipeline.spec.Setting;

/** A story of faults, played while traffic runs. */
interface Scenario {
    /** The layout unless the user names one. */
    default Layout layout() {
        return Layout.SMALL;
    }

    /** The least number of funds partitions. */
    default int partitions() {
        return 1;
    }

    default boolean needsStandby() {
        return false;
    }

    /** Adapts the traffic to the story, and returns the cluster's settings, which the user's own override. */
    Map<Setting, Long> arrange(Settings settings, Scale scale);

    /** Adapts the cluster's hosts and counts to the story. */
    default void layOut(ClusterPlan plan) {}

    void play(Stage stage, Scale scale);

    /** Adds the figures that follow from the finished run's. */
    default void conclude(Summary summary) {}

    /** The usual limits near full size. At a low rate they would take minutes to reach, so they shrink with it. */
    static Map<Setting, Long> snapshotsWithinSeconds(Settings settings) {
        return settings.rate >= 200_000
                ? Map.of()
                : Map.of(
                        Setting.SNAPSHOT_REPLAY_BYTES, settings.rate * 20,
                        Setting.SNAPSHOT_PINNED_BYTES, settings.rate * 60);
    }

    /** Small segments and frequent snapshots, so that trimming is in play within seconds. */
    static Map<Setting, Long> churning(Settings settings) {
        return Map.of(
                Setting.SNAPSHOT_INTERVAL_MS, Math.max(1000, settings.accounts / 400),
                Setting.FUNDS_SEGMENT_BYTES, Math.clamp(settings.rate * 25, 64L << 10, 64L << 20),
                Setting.SEGMENT_BYTES, Math.clamp(settings.rate * 4, 16L << 10, 16L << 20),
                Setting.RESUME_GRACE_MS, Duration.ofSeconds(15).toMillis());
    }
}
