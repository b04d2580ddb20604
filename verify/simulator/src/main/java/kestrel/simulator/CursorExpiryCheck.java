package kestrel.simulator;

import java.time.Duration;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.pipeline.spec.Setting;
import kestrel.protocol.client.ReportCursor;
import kestrel.simworld.World;

/**
 * Checks that the simulated venue tells a client that its cursor has expired only when the logs were really allowed to
 * be trimmed past it. The checker hears nothing from that client afterwards, so a false expiry would hide bugs.
 */
final class CursorExpiryCheck {
    /** The cluster's rounds see an entry a little after it was written. */
    private static final Duration SEEN_LATE = Duration.ofMillis(50);

    private final World world;
    private final Scenario scenario;
    private final Cluster cluster;

    CursorExpiryCheck(World world, Scenario scenario, Cluster cluster) {
        this.world = world;
        this.scenario = scenario;
        this.cluster = cluster;
    }

    void requireOver(String client, ReportCursor cursor, String expiry) {
        boolean mayBeShortOfDisk =
                scenario.faults().contains(Fault.FULL_DISK) && scenario.tuning().get(Setting.DISK_RESERVE_BYTES) > 0;
        if (cluster.isBeyondRepair()
                || mayBeShortOfDisk
                || scenario.tuning().overrides().containsKey(Setting.DISK_BUDGET_BYTES)) {
            return;
        }
        long graceNanos = (long) (scenario.time(Setting.RESUME_GRACE_MS).toNanos() / Storm.FASTEST_CLOCK);
        long oldNanos = world.nanos() - graceNanos + SEEN_LATE.toNanos();
        for (int shard = 0; shard < cursor.shards(); shard++) {
            if (cluster.logs.seenAtNanos(ServiceNames.shard(shard), cursor.position(shard)) <= oldNanos) {
                return;
            }
        }
        throw new Failure(client + "'s cursor expired within the grace period: " + expiry);
    }
}
