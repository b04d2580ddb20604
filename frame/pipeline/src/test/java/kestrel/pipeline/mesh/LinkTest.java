package kestrel.pipeline.mesh;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import kestrel.pipeline.Rig;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.pipeline.spec.Secrets;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.MalformedException;
import kestrel.protocol.Rulebook;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LinkTest {
    private static final int LATEST = Rulebook.LATEST.version();

    private final Rig rig = new Rig(1);
    private final List<String> notes = new ArrayList<>();
    private final List<String> heard = new ArrayList<>();

    @BeforeEach
    void listen() {
        rig.world.traceTo(notes::add);
        startServer();
    }

    @Test
    void deliversInOrderAndNamesTheSender() {
        Link link = dial(Rig.spec());
        rig.await(link::isOpen);
        say(link, "one");
        say(link, "two");
        rig.runMillis(100);

        assertThat(heard).containsExactly("b: one", "b: two");
    }

    @Test
    void refusesAWrongSecret() {
        assertRefused(Rig.spec(1, "guess"), "does not know the cluster's secret");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLinkOutlivesItsSecretOnlyIfBothEndsHaveTheNext(boolean dialerHasIt) {
        Secrets old = Rig.spec().secret().get();
        Secrets[] acceptors = {old};
        Secrets[] dialers = {old};
        rig.world.host("a").kill();
        rig.world
                .host("a")
                .start(platform -> new Mesh(platform, knowing(() -> acceptors[0]), "a"))
                .listen();
        Link link = dial(knowing(() -> dialers[0]));
        rig.await(link::isOpen);
        rig.runMillis(100);

        acceptors[0] = new Secrets("next", old.newest(), old.origin());
        dialers[0] = dialerHasIt ? acceptors[0] : old;
        rig.runMillis(500);
        acceptors[0] = new Secrets("next", null, old.origin());
        rig.runMillis(500);

        assertThat(link.isOpen()).isEqualTo(dialerHasIt);
        assertThat(link.generation()).isEqualTo(1);
    }

    private static ClusterSpec knowing(Supplier<Secrets> secrets) {
        return new ClusterSpec(
                Rig.spec().id(), secrets, Rig.spec().processes(), Rig.spec().tuning());
    }

    @Test
    void refusesAnotherCluster() {
        assertRefused(Rig.spec(2, "secret"), "another cluster");
    }

    @Test
    void aLaterReleaseIsWelcomeUntilItsRulesAreActive() {
        Link link = dial(Rig.spec(), new VersionRange(LATEST, LATEST + 1));

        rig.await(link::isOpen);
        say(link, "hello");
        rig.runMillis(100);
        assertThat(heard).containsExactly("b: hello");
    }

    @Test
    void aProcessThatLacksTheActiveRulesStopsAndSaysWhy() {
        Link link = dial(Rig.spec(), new VersionRange(LATEST + 1, LATEST + 1));

        assertThatThrownBy(() -> rig.runMillis(1000))
                .hasStackTraceContaining("the venue has been upgraded to version " + (LATEST + 1));
        assertThat(link.generation()).isZero();
    }

    @Test
    void aStrangersWordThatRulesAreActiveStopsNothing() {
        dial(Rig.spec(1, "guess"), new VersionRange(LATEST + 1, LATEST + 1));
        rig.runMillis(1000);

        assertThat(notes).anyMatch(note -> note.contains("does not know the cluster's secret"));
    }

    @Test
    void anAcceptorRefusesAProofThatWasMadeForAnotherConnection() {
        Handshake dialer = new Handshake(Rig.spec(), VersionRange.from(Rulebook.LATEST), rig.world.newRandom());
        byte[] hello = dialer.hello("b", "a").toArray();
        Handshake first = new Handshake(Rig.spec(), VersionRange.from(Rulebook.LATEST), rig.world.newRandom());
        Handshake second = new Handshake(Rig.spec(), VersionRange.from(Rulebook.LATEST), rig.world.newRandom());
        byte[] proof = dialer.proof(new Decoder().wrap(first.challenge(Decoder.of(hello), "a")))
                .toArray();
        second.challenge(Decoder.of(hello), "a");

        assertThat(first.accept(Decoder.of(proof))).isEqualTo("b");
        assertThatThrownBy(() -> second.accept(Decoder.of(proof))).isInstanceOf(MalformedException.class);
    }

    @Test
    void failsItsCallsWhenThePeerFallsSilentAndThenDialsAgain() {
        Link link = dial(Rig.spec());
        rig.await(link::isOpen);
        rig.world.host("a").cutPower();
        link.call(MessageType.ECHO, new Encoder(), answer -> heard.add(answer == null ? "failed" : "answered"));
        rig.await(() -> !heard.isEmpty());
        assertThat(heard).containsExactly("failed");

        startServer();
        rig.await(link::isOpen);
        assertThat(link.generation()).isEqualTo(2);
    }

    private void assertRefused(ClusterSpec spec, String cause) {
        Link link = dial(spec);
        for (int attempt = 0; attempt < 50; attempt++) {
            say(link, "hello");
            rig.runMillis(20);
        }

        assertThat(link.generation()).isZero();
        assertThat(heard).isEmpty();
        assertThat(notes).anyMatch(note -> note.contains(cause));
    }

    private void startServer() {
        Mesh mesh = rig.world.host("a").start(platform -> new Mesh(platform, Rig.spec(), "a"));
        mesh.listen();
        mesh.on(MessageType.CLIENT_TRAFFIC, (from, message) -> heard.add(from.peer() + ": " + message.text()));
    }

    private Link dial(ClusterSpec spec) {
        return dial(spec, VersionRange.from(Rulebook.LATEST));
    }

    private Link dial(ClusterSpec spec, VersionRange versions) {
        Mesh mesh = rig.world.host("b").start(platform -> new Mesh(platform, spec, "b"));
        mesh.speak(versions);
        return mesh.link("a");
    }

    private static void say(Link link, String text) {
        link.begin(MessageType.CLIENT_TRAFFIC).text(text);
        link.send();
    }
}
