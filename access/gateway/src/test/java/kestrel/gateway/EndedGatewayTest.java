package kestrel.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A killed process's sockets close one after another. Here half of the closes are held up. */
class EndedGatewayTest {
    private static final int SIZE = 1000;

    private final Rig rig = new Rig();
    private final Crowd crowd = new Crowd(rig, SIZE, _ -> Rig.options());

    EndedGatewayTest() {
        rig.run(1000);
        rig.world.network().stall(rig.gatewayHost(0), 0.5, Duration.ofSeconds(3));
    }

    @Test
    void aThreadsClientsDoNotEachWaitForTheirOwnSocketToClose() {
        IntStream.rangeClosed(1, SIZE).forEach(account -> crowd.buy(account, 1));
        rig.gatewayHost(0).kill();
        rig.run(100);

        assertThat(crowd.answered).hasSize(SIZE);
    }

    @Test
    void onceItIsBackItsClientsStayWithIt() {
        rig.gatewayHost(0).kill();
        rig.run(4000);
        rig.startGateway(0);
        rig.run(20_000);
        IntStream.rangeClosed(1, SIZE).forEach(account -> crowd.buy(account, 1));
        rig.run(100);

        assertThat(crowd.answered).hasSize(SIZE);
        assertThat(crowd.moves()).isEqualTo(2L * SIZE);
    }
}
