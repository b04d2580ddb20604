package kestrel.simworld;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import kestrel.platform.Address;
import kestrel.platform.Agent;
import kestrel.platform.Connection;
import kestrel.platform.OffloadThread;
import kestrel.platform.Platform;
import org.junit.jupiter.api.Test;

class WorldTest {
    private static final Address ADDRESS = new Address("server", 1);
    private static final Duration SECOND = Duration.ofSeconds(1);

    private final Conversation talk = new Conversation(1);

    @Test
    void aSeedDecidesTheRun() {
        assertThat(new Conversation(1).world.fingerprint()).isEqualTo(talk.world.fingerprint());
        assertThat(new Conversation(2).world.fingerprint()).isNotEqualTo(talk.world.fingerprint());
    }

    @Test
    void aCutHoldsFramesAndDeliversThemInOrderEvenAfterTheSenderHasClosed() {
        talk.world.network().cut(talk.client, talk.server);
        talk.say(1);
        talk.say(2);
        talk.client.kill();
        talk.world.runFor(SECOND);
        assertThat(talk.serverHeard).containsExactly("open");
        talk.world.network().healAll();
        talk.world.runFor(SECOND);
        assertThat(talk.serverHeard).containsExactly("open", "1", "2", "close");
    }

    @Test
    void aNarrowLinkThatIsCuredPassesAtOnceWhatAClosedEndHadSent() {
        talk.world.network().impair(talk.server, Duration.ofSeconds(100), 1);
        talk.say(1);
        talk.client.kill();
        talk.world.network().impair(talk.server, Duration.ZERO, 0);
        talk.world.runFor(SECOND);
        assertThat(talk.serverHeard).containsExactly("open", "1", "close");
    }

    @Test
    void powerLossIsSilentUntilTheMachineIsBack() {
        talk.server.cutPower();
        talk.say(1);
        assertThat(talk.clientHeard).containsExactly("open");
        talk.server.start(talk::serve);
        talk.world.runFor(SECOND);
        assertThat(talk.clientHeard).containsExactly("open", "close");
        assertThat(talk.serverHeard).containsExactly("open");
    }

    @Test
    void aPausedProcessHearsLate() {
        talk.server.pause(Duration.ofMillis(1500));
        talk.say(7);
        assertThat(talk.serverHeard).containsExactly("open");
        talk.world.runFor(SECOND);
        assertThat(talk.serverHeard).containsExactly("open", "7");
    }

    @Test
    void aProcessCanEndBetweenTwoDiskCallsOfATask() {
        Host host = talk.world.host("writer");
        host.disk().haltAfter(1, false);
        host.start(platform -> {
            platform.newWorker("files")
                    .submit(
                            () -> List.of("a", "b")
                                    .forEach(name -> host.disk().create(name).close()),
                            () -> host.disk().create("done").close());
            return _ -> Agent.IDLE;
        });
        talk.world.runFor(SECOND);
        assertThat(host.isRunning()).isFalse();
        assertThat(host.disk().list("")).containsExactly("a");
    }

    @Test
    void aTaskThatTouchesThePlatformStopsItsProcessWhereverItRuns() {
        for (int i = 0; i < 20; i++) {
            Host host = talk.world.host("stray-" + i);
            List<RuntimeException> causes = new ArrayList<>();
            host.onCrash(causes::add);
            host.tryStart(platform -> {
                Runnable dial = () -> platform.network().connect(ADDRESS, new Recorder(new ArrayList<>()));
                OffloadThread offloadThread = platform.newOffloadThread("machine");
                if (offloadThread.hasThread()) {
                    offloadThread.run(OffloadThread.Task.SMALL, dial);
                } else {
                    platform.newWorker("files").submit(dial, () -> {});
                }
                return _ -> Agent.IDLE;
            });
            talk.world.runFor(SECOND);

            assertThat(causes).singleElement().isInstanceOf(WrongThreadException.class);
        }
    }

    private static final class Conversation {
        final List<String> serverHeard = new ArrayList<>();
        final List<String> clientHeard = new ArrayList<>();
        final List<Connection> calls = new ArrayList<>();
        final World world;
        final Host server;
        final Host client;

        Conversation(long seed) {
            world = new World(seed);
            server = world.host("server");
            client = world.host("client");
            server.start(this::serve);
            client.start(platform -> {
                calls.add(platform.network().connect(ADDRESS, new Recorder(clientHeard)));
                return _ -> Agent.IDLE;
            });
            world.runFor(SECOND);
        }

        Agent serve(Platform platform) {
            platform.network().listen(ADDRESS, () -> new Recorder(serverHeard));
            return _ -> Agent.IDLE;
        }

        void say(int value) {
            client.post(() -> calls.getFirst().send(new byte[] {(byte) value}, 0, 1));
            world.runFor(SECOND);
        }
    }

    private record Recorder(List<String> heard) implements Connection.Listener {
        @Override
        public void onOpen(Connection connection) {
            heard.add("open");
        }

        @Override
        public void onFrame(byte[] bytes, int offset, int length) {
            heard.add(Byte.toString(bytes[offset]));
        }

        @Override
        public void onClose(String cause) {
            heard.add("close");
        }
    }
}
