package kestrel.pipeline.mesh;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import kestrel.pipeline.Rig;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.pipeline.spec.Role;
import kestrel.pipeline.spec.Setting;
import kestrel.pipeline.spec.Tuning;
import kestrel.platform.Address;
import kestrel.protocol.Words;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RelayTest {
    private static final int MATCHING = 12;

    private final Rig rig = new Rig(1);
    private final ClusterSpec spec = spec();
    private final List<String> heard = new ArrayList<>();
    private final List<Link> links = new ArrayList<>();

    @BeforeEach
    void start() {
        start("spare-0");
        start("spare-1");
        Mesh funds = start("funds-0");
        for (int i = 0; i < MATCHING; i++) {
            start("matching-" + i);
            links.add(funds.link("matching-" + i));
        }
        awaitLinks();
    }

    @Test
    void reachesEveryMatchingProcessInOrderWhileWritingOnlyToRelays() {
        sayToAll("one");
        sayToAll("two");

        assertThat(heard).hasSize(2 * MATCHING).containsSubsequence("funds-0 one matching-7", "funds-0 two matching-7");
        assertThat(rig.world.host("funds-0").packets().peers()).isEqualTo(2);
    }

    @Test
    void goesRoundASilentRelayAndComesBackToIt() {
        rig.world.host("spare-0").cutPower();
        rig.runMillis(1200);
        sayToAll("round");
        assertThat(heard).hasSize(MATCHING);

        start("spare-0");
        rig.runMillis(15_000);
        int generation = links.getFirst().generation();
        rig.world.host("spare-1").cutPower();
        rig.runMillis(2000);

        assertThat(links.getFirst().isOpen()).isTrue();
        assertThat(links.getFirst().generation()).isEqualTo(generation);
    }

    @Test
    void dialsDirectlyWhileNoRelayAnswersAndComesBackToOne() {
        rig.runMillis(15_000);
        rig.world.host("spare-0").cutPower();
        rig.world.host("spare-1").kill();
        rig.runMillis(1200);
        sayToAll("direct");
        assertThat(heard).hasSize(MATCHING);

        start("spare-0");
        rig.runMillis(15_000);
        int generation = links.getFirst().generation();
        rig.world.host("spare-0").kill();
        rig.runMillis(1200);

        assertThat(links.getFirst().isOpen()).isTrue();
        assertThat(links.getFirst().generation()).isGreaterThan(generation);
    }

    @Test
    void closesOnlyTheLinkOfAProcessThatDies() {
        rig.runMillis(15_000);
        List<Integer> generations = links.stream().map(Link::generation).toList();
        rig.world.host("matching-0").kill();
        rig.runMillis(200);

        assertThat(links.stream().filter(link -> !link.isOpen())).containsExactly(links.getFirst());
        assertThat(links.stream().map(Link::generation)).isEqualTo(generations);
    }

    private void awaitLinks() {
        rig.await(() -> links.stream().allMatch(Link::isOpen));
    }

    private void sayToAll(String text) {
        for (Link link : links) {
            link.begin(MessageType.CLIENT_TRAFFIC).text(text);
            link.send();
        }
        rig.runMillis(200);
    }

    private Mesh start(String name) {
        Mesh mesh = rig.world.host(name).start(platform -> new Mesh(platform, spec, name));
        mesh.listen();
        mesh.on(
                MessageType.CLIENT_TRAFFIC,
                (from, message) -> heard.add(from.peer() + " " + message.text() + " " + name));
        return mesh;
    }

    private static ClusterSpec spec() {
        List<ProcessSpec> processes = new ArrayList<>();
        new TreeMap<>(Map.of(Role.FUNDS, 3, Role.MATCHING, MATCHING, Role.SPARE, 2)).forEach((role, count) -> {
            for (int i = 0; i < count; i++) {
                String name = Words.of(role) + "-" + i;
                processes.add(new ProcessSpec(name, role, new Address(name, 1), 0, null));
            }
        });
        return new ClusterSpec(1, "secret", processes, Tuning.DEFAULT.with(Setting.RELAYS, 2));
    }
}
