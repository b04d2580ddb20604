package kestrel.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.IntStream;
import kestrel.client.Client;
import org.junit.jupiter.api.Test;

/** How the clients of one thread leave a gateway that has been killed. */
class EndedGatewayTest {
    private static final int SIZE = 1000;

    private final Rig rig = new Rig();
    private final Crowd crowd = new Crowd(rig, SIZE, _ -> Rig.options());

    EndedGatewayTest() {
        rig.run(1000);
    }

    /** A killed process's sockets close one after another. Here half of the closes are held up. */
    private void killSlowly() {
        rig.world.network().stall(rig.gatewayHost(0), 0.5, Duration.ofSeconds(3));
        rig.gatewayHost(0).kill();
    }

    @Test
    void aThreadsClientsDoNotEachWaitForTheirOwnSocketToClose() {
        IntStream.rangeClosed(1, SIZE).forEach(account -> crowd.buy(account, 1));
        killSlowly();
        rig.run(100);

        assertThat(crowd.answered).hasSize(SIZE);
    }

    @Test
    void aClientThatBeginsToWaitPassesThoseThatAreQueuedToLogOn() {
        rig.gatewayHost(1).pause(Duration.ofMillis(60));
        rig.gatewayHost(0).kill();
        rig.run(40);
        IntStream.rangeClosed(1, 50).forEach(account -> crowd.buy(account, 1));
        rig.await(() -> crowd.clients.subList(0, 50).stream()
                        .mapToLong(Client::reconnects)
                        .sum()
                >= 40);

        assertThat(crowd.moves()).isLessThan(SIZE * 6 / 10);
    }

    @Test
    void onceItIsBackItsClientsStayWithIt() {
        killSlowly();
        rig.run(4000);
        rig.startGateway(0);
        rig.run(20_000);
        IntStream.rangeClosed(1, SIZE).forEach(account -> crowd.buy(account, 1));
        rig.run(100);

        assertThat(crowd.answered).hasSize(SIZE);
        assertThat(crowd.moves()).isEqualTo(2L * SIZE);
    }
}
