package kestrel.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import kestrel.log.Folder;
import kestrel.log.RecordFile;
import kestrel.pipeline.Host;
import kestrel.pipeline.mesh.Leaders;
import kestrel.pipeline.mesh.Link;
import kestrel.pipeline.mesh.Mesh;
import kestrel.pipeline.mesh.MessageType;
import kestrel.pipeline.mesh.Relocation;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.platform.Address;
import kestrel.protocol.Encoder;
import kestrel.protocol.Listing;
import kestrel.protocol.Placement;
import kestrel.protocol.Venue;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Member {@code a} is told that {@code c} now runs on the machine {@code d}, and then loses power. */
class RelocationTest {
    private static final Venue VENUE =
            new Venue(1, new Listing(1, 1, List.of(), List.of()), List.of(), new Placement(List.of()));
    private static final ProcessSpec SUCCESSOR = Trio.SPEC.process("c").movedTo(new Address("d", 1), "d");
    private static final ClusterSpec MOVED =
            Trio.SPEC.with(VENUE.placement().withEnrolled(List.of(SUCCESSOR.enrolment())));

    private record Survivor(Mesh mesh, Leaders leaders, Relocations relocations) {}

    private final Trio trio = new Trio();
    private final List<String> heard = new ArrayList<>();
    private Survivor survivor = startSurvivor();

    @BeforeEach
    void relocate() {
        assertThat(takes(SUCCESSOR)).isTrue();

        trio.host("a").cutPower();
        survivor = startSurvivor();
    }

    /** The other survivor may have passed it on to a leader before the tool gets here. */
    @Test
    void oneThatHasBeenLoggedMeanwhileCountsAsTakenAndNoOtherDoes() {
        survivor.leaders.offer(1, Objects.requireNonNull(survivor.relocations.plan(VENUE)));

        assertThat(takes(SUCCESSOR)).isTrue();
        assertThat(takes(SUCCESSOR.movedTo(new Address("e", 1), "e"))).isFalse();
    }

    private boolean takes(ProcessSpec successor) {
        Link tool = dial("tool", Trio.SPEC, "(tool)");
        Encoder question = new Encoder();
        Relocation.of(successor.enrolment(), 1, VENUE).write(question);
        List<Boolean> answers = new ArrayList<>();
        tool.call(MessageType.RELOCATE, question, answer -> answers.add(answer != null && answer.flag()));
        trio.await(() -> !answers.isEmpty());
        trio.host("tool").kill();
        return answers.getFirst();
    }

    @Test
    void onlyTheSuccessorIsDialledAndHeard() {
        assertOnlyTheSuccessorCounts();
    }

    private void assertOnlyTheSuccessorCounts() {
        var _ = dial("c", Trio.SPEC, "c");
        assertThat(heard).doesNotContain("c");
        assertThat(survivor.mesh.link("c").isOpen()).isFalse();

        var _ = dial("d", MOVED, "c");

        assertThat(heard).contains("d").doesNotContain("c");
        assertThat(survivor.mesh.link("c").isOpen()).isTrue();
    }

    @Test
    void onceItHasBeenLoggedItEndsAndTheAddressIsKept() {
        Venue logged = Objects.requireNonNull(survivor.relocations.plan(VENUE));
        assertThat(survivor.relocations.plan(logged)).isNull();

        survivor.leaders.offer(1, logged);

        assertThat(survivor.leaders.relocations()).isEmpty();
        assertThat(survivor.mesh.spec()).isEqualTo(MOVED);

        trio.host("a").cutPower();
        survivor = startSurvivor();
        assertOnlyTheSuccessorCounts();
    }

    @Test
    void theFileOfAnEarlierReleaseHolds() {
        trio.host("a").cutPower();
        RecordFile.replace(
                new Folder(trio.host("a").disk(), "", Trio.SPEC.id()),
                "relocations",
                new Encoder().list(List.of(Relocation.of(SUCCESSOR.enrolment(), 1, VENUE)), Relocation::write));
        survivor = startSurvivor();

        assertOnlyTheSuccessorCounts();
    }

    private Survivor startSurvivor() {
        List<Survivor> started = new ArrayList<>();
        trio.host("a").start(platform -> {
            Mesh mesh = new Mesh(platform, Trio.SPEC, "a");
            mesh.listen();
            mesh.on(MessageType.CLIENT_TRAFFIC, (_, message) -> heard.add(message.text()));
            Leaders leaders = new Leaders(mesh);
            started.add(new Survivor(
                    mesh, leaders, new Relocations(new Host(mesh, trio.host("a").disk()), leaders)));
            return mesh;
        });
        return started.getFirst();
    }

    /** The process names its machine whenever it thinks that its link is open. */
    private Link dial(String machine, ClusterSpec spec, String name) {
        Mesh mesh = trio.host(machine).start(platform -> new Mesh(platform, spec, name));
        spec.find(name).ifPresent(_ -> mesh.listen());
        mesh.onLinkChange(link -> {
            link.begin(MessageType.CLIENT_TRAFFIC).text(machine);
            link.send();
        });
        Link link = mesh.link("a");
        trio.runSeconds(5);
        return link;
    }
}
