package kestrel.simulator;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import kestrel.log.Cursor;
import kestrel.log.Folder;
import kestrel.log.Log;
import kestrel.log.LogOptions;
import kestrel.log.Segments;
import kestrel.log.SnapshotHeader;
import kestrel.pipeline.mesh.Mesh;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.pipeline.stream.Upstreams;
import kestrel.platform.Agent;
import kestrel.platform.Platform;
import kestrel.replication.Learner;
import kestrel.replication.consensus.ReplicatedLog;
import kestrel.simworld.Host;
import kestrel.simworld.World;
import org.jspecify.annotations.Nullable;

/**
 * Tests the {@link Learner} under faults: a simulated machine outside the cluster that copies partition 0's log, with
 * no member knowing of it. Its copy must end equal to theirs.
 */
final class Onlooker {
    static final String CATCHES_UP = "starts before every member's log";

    private static final String SERVICE = ServiceNames.funds(0);
    private static final LogOptions OPTIONS = new LogOptions(4096, 4096, 0);

    private final World world;
    private final Cluster cluster;
    private final Host host;
    private @Nullable Life life;

    Onlooker(World world, Cluster cluster) {
        this.world = world;
        this.cluster = cluster;
        host = world.host("onlooker");
        life = host.start(Life::new);
    }

    void losePower(Duration outage) {
        host.cutPower();
        life = null;
        world.after(outage.toNanos(), () -> {
            life = host.start(Life::new);
            long end = life.log.log.end();
            if (members().stream()
                    .allMatch(copy ->
                            copy.status().filter(status -> status.start() > end).isPresent())) {
                world.note(host.name(), CATCHES_UP);
            }
        });
    }

    /** Whether it has all that a member has. Each entry's checksum is chained, so equal ends are equal logs. */
    boolean hasAll() {
        if (life == null) {
            return false;
        }
        Cursor end = life.log.commitCursor();
        return members().stream()
                .flatMap(member -> member.machine().sources().stream())
                .map(source -> source.store().log())
                .filter(Objects::nonNull)
                .anyMatch(log -> end.equals(new Cursor(log.end(), log.endChain())));
    }

    private List<ServiceReplica> members() {
        return cluster.copies().stream()
                .filter(copy -> copy.service().equals(SERVICE))
                .toList();
    }

    private final class Life implements Agent {
        final Mesh mesh;
        final Upstreams upstreams;
        final ReplicatedLog log;
        final Learner learner;

        Life(Platform platform) {
            ClusterSpec spec = cluster.blueprint.spec();
            mesh = new Mesh(platform, spec, "(onlooker)");
            upstreams = new Upstreams(mesh);
            Segments files = new Segments(new Folder(host.disk(), SERVICE, spec.id()));
            Log opened =
                    Log.open(files, Cursor.START, OPTIONS, platform.newWorker("writer"), platform.newWorker("upkeep"));
            log = new ReplicatedLog(opened, SnapshotHeader.empty(0), _ -> {});
            learner = new Learner(upstreams, SERVICE, spec.members(0), log);
        }

        @Override
        public long step(long nowNanos) {
            if (learner.isDiverged() && !cluster.isBeyondRepair()) {
                throw new Failure("a learner has copied an entry that did not commit");
            }
            learner.copy(log.log.end(), _ -> false);
            return Math.min(upstreams.step(nowNanos), mesh.step(nowNanos));
        }
    }
}
