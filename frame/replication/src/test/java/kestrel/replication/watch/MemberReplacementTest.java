package kestrel.replication.watch;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import kestrel.pipeline.Host;
import kestrel.pipeline.health.Health;
import kestrel.pipeline.health.MemoryUse;
import kestrel.pipeline.mesh.Leaders;
import kestrel.pipeline.mesh.Link;
import kestrel.pipeline.mesh.Mesh;
import kestrel.pipeline.mesh.MessageType;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.pipeline.spec.Role;
import kestrel.pipeline.spec.Tuning;
import kestrel.platform.Address;
import kestrel.platform.Agent;
import kestrel.protocol.Encoder;
import kestrel.protocol.Enrolment;
import kestrel.protocol.Listing;
import kestrel.protocol.Placement;
import kestrel.protocol.Venue;
import kestrel.replication.Trio;
import kestrel.replication.consensus.Group;
import kestrel.replication.consensus.Membership;
import kestrel.simworld.World;
import org.junit.jupiter.api.Test;

/** Member {@code a} leads, and {@code c} is out and silent. */
class MemberReplacementTest {
    private static final ClusterSpec SPEC = new ClusterSpec(
            1,
            "secret",
            Stream.concat(
                            Trio.SPEC.processes().stream(),
                            Stream.of(new ProcessSpec("spare", Role.SPARE, new Address("spare", 2), 0, null)))
                    .toList(),
            Tuning.DEFAULT);

    private record Healer(
            Mesh mesh, Leaders leaders, ClusterHealth health, MemberReplacement replacement, BooleanSupplier leads)
            implements Agent {
        @Override
        public long step(long nowNanos) {
            health.step(nowNanos);
            replacement.step(new Membership(Membership.Phase.OUT, 2), leads.getAsBoolean(), 0, nowNanos);
            return mesh.step(nowNanos);
        }
    }

    private final World world = new World(1);
    private final List<String> startedAt = new ArrayList<>();
    private boolean leads = true;
    private final Healer leader = world.host("a").start(platform -> {
        Mesh mesh = new Mesh(platform, SPEC, "a");
        mesh.listen();
        Host host = new Host(mesh, world.host("a").disk());
        Leaders leaders = new Leaders(mesh);
        ClusterHealth health = new ClusterHealth(host, leaders);
        return new Healer(
                mesh, leaders, health, new MemberReplacement(new Group(host, 0), leaders, health), () -> this.leads);
    });

    @Test
    void aMachineThatAnOperatorHasNamedGetsTheWholeTimeToStart() {
        startSpare();
        world.runFor(Duration.ofSeconds(50));
        offer(List.of(SPEC.process("c").movedTo(new Address("d", 1), "d").enrolment()));

        world.runFor(Duration.ofSeconds(55));
        assertThat(leader.mesh().spec().process("c").address().host()).isEqualTo("d");
        world.runFor(Duration.ofSeconds(10));
        assertThat(leader.mesh().spec().process("c").address().host()).isEqualTo("spare");
    }

    @Test
    void withNoLeaderAMoveIsFinishedOnceTheOtherSurvivorKnowsOfIt() {
        startSpare();
        offer(List.of());
        assertThat(world.runUntil(() -> !leader.leaders().relocations().isEmpty(), Duration.ofSeconds(70)))
                .isTrue();
        leads = false;
        AtomicReference<String> known = new AtomicReference<>("c:1");
        world.host("b").<Agent>start(platform -> {
            Mesh mesh = new Mesh(platform, SPEC, "b");
            mesh.listen();
            mesh.onCall(MessageType.ASK_ADDRESS, (_, answer) -> answer.accept(new Encoder().text(known.get())));
            return mesh;
        });
        world.runFor(Duration.ofSeconds(5));
        assertThat(startedAt).isEmpty();

        known.set("spare:1");
        world.runFor(Duration.ofSeconds(5));
        assertThat(startedAt).containsOnly("spare");
    }

    @Test
    void withNoLeaderNoMoveIsBegun() {
        leads = false;
        startSpare();
        world.runFor(Duration.ofSeconds(200));
        assertThat(leader.leaders().relocations()).isEmpty();
    }

    private void offer(List<Enrolment> enrolled) {
        Placement placement = new Placement(Collections.nCopies(3, List.of("one", "other"))).withEnrolled(enrolled);
        world.host("a")
                .post(() -> leader.leaders()
                        .offer(1, new Venue(2, new Listing(1, 1, List.of(), List.of()), List.of(), placement)));
    }

    private void startSpare() {
        world.host("spare").<Agent>start(platform -> {
            Mesh mesh = new Mesh(platform, SPEC, "spare");
            mesh.listen();
            mesh.onCall(MessageType.HOST_MEMBER, (question, answer) -> {
                if (question.flag()) {
                    startedAt.add(Enrolment.read(question).host());
                }
                answer.accept(new Encoder().text(""));
            });
            Link link = mesh.link("a");
            mesh.onLinkChange(_ -> {
                Encoder message = link.begin(MessageType.HEALTH);
                new Health(false, List.of(), List.of(), false, null).write(message);
                new MemoryUse(1L << 30, List.of()).write(message);
                link.send();
            });
            return mesh;
        });
    }
}
