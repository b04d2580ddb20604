package kestrel.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import org.junit.jupiter.api.Test;

/** Where a saturated gateway may send clients. */
class RoomTest {
    private final Rig rig = new Rig();

    RoomTest() {
        connect(0, 4);
        rig.run(6000);
    }

    @Test
    void aGatewayThatHasComeBackSaysSinceWhen() {
        rig.gatewayHost(1).kill();
        rig.run(5000);
        rig.startGateway(1);
        rig.run(1750);
        assertThat(room()).as("while its tail is short").isEmpty();
        rig.run(5000);
        assertThat(room()).singleElement().matches(serving -> serving.toMillis() / 500 == 13);
    }

    @Test
    void oneWithNearlyAsManyClientsHasNoRoom() {
        connect(1, 2);
        assertThat(room()).hasSize(1);
        connect(1, 1);
        assertThat(room()).isEmpty();
    }

    @Test
    void oneThatIsSlowOrLacksAShardHasNoRoom() {
        rig.backends[1].lostShards.add(1);
        assertThat(room()).isEmpty();
        rig.backends[1].lostShards.clear();
        rig.gateways[1].degradeWhile(() -> true);
        rig.run(10);
        assertThat(room()).isEmpty();
    }

    @Test
    void oneOfTheLastReleaseNamesItsLogsAndHasNoRoom() {
        Encoder answer = new Encoder();
        answer.list(List.of(0, 1), (log, to) -> to.varint(log));
        Standing old = Standing.read(new Decoder().wrap(answer));

        assertThat(old.reached().stream()).containsExactly(0, 1);
        assertThat(old.hasRoomBeside(new Standing(old.reached(), 0, 100_000))).isFalse();
    }

    private void connect(int gateway, int clients) {
        IntStream.range(0, clients).forEach(_ -> rig.connect(Rig.optionsFor(gateway)));
    }

    private List<Duration> room() {
        List<Duration> found = new ArrayList<>();
        rig.gatewayHost(0).post(() -> rig.gateways[0].findRoom(nanos -> found.add(Duration.ofNanos(nanos))));
        rig.world.runFor(Duration.ofNanos(1000));
        return found;
    }
}
