package kestrel.replication.watch;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import kestrel.pipeline.Host;
import kestrel.pipeline.health.Degradation;
import kestrel.pipeline.health.Health;
import kestrel.pipeline.health.MemoryUse;
import kestrel.pipeline.mesh.Leaders;
import kestrel.pipeline.mesh.Link;
import kestrel.pipeline.mesh.Mesh;
import kestrel.pipeline.mesh.MessageType;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.pipeline.spec.Role;
import kestrel.pipeline.spec.Setting;
import kestrel.pipeline.spec.Tuning;
import kestrel.platform.Address;
import kestrel.platform.Agent;
import kestrel.protocol.Encoder;
import kestrel.protocol.Listing;
import kestrel.protocol.Placement;
import kestrel.protocol.Venue;
import kestrel.replication.Trio;
import kestrel.simworld.World;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** An earlier release could place a twin on a process that the leader's cluster file lacks. */
class UnknownTwinTest {
    private static final ClusterSpec LEADERS = spec("known", "spare");
    private static final Placement PLACEMENT = new Placement(Collections.nCopies(3, List.of("removed", "known")));
    private static final List<Integer> ALL = List.of(0, 1, 2);

    private record Counting(Mesh mesh, ClusterHealth health) implements Agent {
        @Override
        public long step(long nowNanos) {
            health.step(nowNanos);
            return mesh.step(nowNanos);
        }
    }

    private final World world = new World(1);
    private final Counting leader = world.host("a").start(platform -> {
        Mesh mesh = new Mesh(platform, LEADERS, "a");
        mesh.listen();
        return new Counting(
                mesh, new ClusterHealth(new Host(mesh, world.host("a").disk()), new Leaders(mesh)));
    });

    @Test
    void itsLostTwinIsReplaced() {
        run();

        assertThat(Objects.requireNonNull(plan()).placement().twins()).containsOnly(List.of("removed", "spare"));
    }

    @Test
    void itsDegradedTwinStays() {
        report("known", ALL, Degradation.FULL_DISK);
        run();

        assertThat(plan()).isNull();
    }

    @Test
    void noShardIsIsolatedBesideIt() {
        report("known", ALL, null);
        run();

        assertThat(Isolation.plan(LEADERS, venue(PLACEMENT.withIsolated(List.of(0))), leader.health()))
                .isNull();
    }

    private void run() {
        report("removed", ALL, null);
        report("spare", List.of(), null);
        world.runFor(
                Duration.ofNanos(2 * (Tuning.DEFAULT.nanos(Setting.REPLACE_TWIN_MS) + Suspicion.FIRST_HOLD_NANOS)));
    }

    private @Nullable Venue plan() {
        return TwinReplacement.plan(
                LEADERS,
                venue(PLACEMENT),
                leader.health(),
                leader.mesh().platform().nanos());
    }

    private void report(String process, List<Integer> whole, @Nullable Degradation degradation) {
        world.host(process).<Agent>start(platform -> {
            Mesh mesh = new Mesh(platform, spec(process), process);
            Link link = mesh.link("a");
            mesh.onLinkChange(_ -> {
                Encoder message = link.begin(MessageType.HEALTH);
                new Health(false, whole, whole, false, degradation).write(message);
                new MemoryUse(1L << 30, List.of()).write(message);
                link.send();
            });
            return mesh;
        });
    }

    private static Venue venue(Placement placement) {
        return new Venue(1, new Listing(1, 1, List.of(), List.of()), List.of(), placement);
    }

    private static ClusterSpec spec(String... matching) {
        Stream<ProcessSpec> others =
                Stream.of(matching).map(name -> new ProcessSpec(name, Role.MATCHING, new Address(name, 1), 0, null));
        return new ClusterSpec(
                1,
                "secret",
                Stream.concat(Trio.SPEC.processes().stream(), others).toList(),
                Tuning.DEFAULT);
    }
}
