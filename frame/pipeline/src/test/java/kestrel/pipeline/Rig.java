package kestrel.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import kestrel.pipeline.mesh.Mesh;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.pipeline.spec.Role;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.pipeline.spec.Setting;
import kestrel.pipeline.spec.Tuning;
import kestrel.pipeline.stream.Upstreams;
import kestrel.platform.Address;
import kestrel.platform.Agent;
import kestrel.platform.Disk;
import kestrel.simworld.World;
import org.jspecify.annotations.Nullable;

/** A simulated world with room for three processes that hold logs, and for tools that consume them. */
public final class Rig {
    public static final List<String> NAMES = List.of("a", "b", "c");
    static final Tuning TINY = Tuning.DEFAULT
            .with(Setting.SEGMENT_BYTES, 512)
            .with(Setting.CACHE_BYTES, 512)
            .with(Setting.SNAPSHOT_REPLAY_BYTES, 1)
            .with(Setting.SNAPSHOT_INTERVAL_MS, 100);

    public final World world;

    private ClusterSpec tuned = spec();

    public Rig(long seed) {
        this(seed, TINY);
    }

    Rig(long seed, Tuning tuning) {
        world = new World(seed);
        tune(tuning);
    }

    /** For the processes that start from now on. */
    void tune(Tuning tuning) {
        tuned = new ClusterSpec(spec().id(), spec().secret(), spec().processes(), tuning);
    }

    public static ClusterSpec spec(long id, String secret) {
        List<ProcessSpec> processes = NAMES.stream()
                .map(name -> new ProcessSpec(name, Role.FUNDS, new Address(name, 1), 0, null))
                .toList();
        return new ClusterSpec(id, secret, processes, TINY);
    }

    public static ClusterSpec spec() {
        return spec(1, "secret");
    }

    /** Starts a process that holds a copy of a log of stamps, and lets it open its files. */
    public StampLog stampLog(String process, String service) {
        return stampLog(process, service, null);
    }

    /** The same, for a ledger with an archive. */
    StampLog twin(String process, Disk archive) {
        return stampLog(process, ServiceNames.SETTLEMENT, archive);
    }

    /** The same, for a funds log. */
    StampLog member(String process, Disk archive) {
        return stampLog(process, StampLog.FUNDS, archive);
    }

    StampLog stampLog(String process, String service, @Nullable Disk archive) {
        StampLog stampLog = world.host(process)
                .start(platform -> new StampLog(
                        new Mesh(platform, tuned, process), world.host(process).disk(), service, archive));
        await(() -> stampLog.store().log() != null || stampLog.store().needsSnapshot());
        return stampLog;
    }

    /** Starts a tool that follows logs and runs {@code consumer} each turn. */
    public Upstreams tool(Runnable consumer) {
        record Tool(Mesh mesh, Upstreams upstreams, Runnable consumer) implements Agent {
            @Override
            public long step(long nowNanos) {
                consumer.run();
                return Stream.of(upstreams, mesh)
                        .mapToLong(agent -> agent.step(nowNanos))
                        .reduce(IDLE, Math::min);
            }
        }
        return world.host("tool")
                .start(platform -> {
                    Mesh mesh = new Mesh(platform, spec(), "tool");
                    return new Tool(mesh, new Upstreams(mesh), consumer);
                })
                .upstreams();
    }

    public void await(BooleanSupplier condition) {
        assertThat(world.runUntil(condition, Duration.ofSeconds(20))).isTrue();
    }

    public void runMillis(long millis) {
        world.runFor(Duration.ofMillis(millis));
    }
}
