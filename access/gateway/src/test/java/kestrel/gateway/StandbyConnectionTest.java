package kestrel.gateway;

import static kestrel.gateway.Rig.buy;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import kestrel.client.ClientOptions;
import kestrel.client.Event;
import org.junit.jupiter.api.Test;

class StandbyConnectionTest {
    private final Rig rig = new Rig();
    private long lastId;

    /** Sends an order every 5 ms, and returns the longest that any waited for its result. */
    private Duration trade(Rig.User user, long millis) {
        long longestNanos = 0;
        for (long endNanos = rig.world.nanos() + millis * 1_000_000; rig.world.nanos() < endNanos; rig.run(5)) {
            long sentNanos = rig.world.nanos();
            user.send(buy(1, ++lastId, 0));
            rig.await(() -> user.client.outstanding() == 0);
            longestNanos = Math.max(longestNanos, rig.world.nanos() - sentNanos);
        }
        return Duration.ofNanos(longestNanos);
    }

    private Rig.User busy(ClientOptions options) {
        Rig.User user = rig.connect(options);
        trade(user, 1500);
        return user;
    }

    @Test
    void aBusyClientLeavesASilentGatewaySoonAndLosesNothing() {
        Rig.User user = busy(Rig.options());
        trade(user, 5000);
        rig.gatewayHost(0).pause(Duration.ofSeconds(3));

        assertThat(trade(user, 5000)).isLessThan(Duration.ofMillis(30));
        assertThat(user.client.reconnects()).isOne();
        assertThat(user.of(Event.RESTING)).hasSize((int) lastId);
        assertThat(rig.venue.accepted).hasSize((int) lastId);
        assertThat(rig.gateways[0].connections()).as("its new standby").isOne();
    }

    @Test
    void withoutOneItWaitsForItsSilenceLimit() {
        Rig.User user = busy(Rig.options().withoutStandby());
        assertThat(rig.gateways[1].connections()).isZero();
        rig.gatewayHost(0).pause(Duration.ofSeconds(3));

        assertThat(trade(user, 100)).isBetween(Duration.ofMillis(100), Duration.ofMillis(130));
    }

    @Test
    void aGatewayThatOftenStallsIsGivenTime() {
        Rig.User user = busy(Rig.options());
        for (int stall = 0; stall < 20; stall++) {
            rig.gatewayHost(0).pause(Duration.ofMillis(30));
            trade(user, 1000);
        }
        assertThat(user.client.reconnects()).isZero();
    }

    @Test
    void aSilenceOfBothGatewaysMovesNobody() {
        Rig.User user = busy(Rig.options());
        trade(user, 5000);
        rig.gatewayHost(0).pause(Duration.ofMillis(60));
        rig.gatewayHost(1).pause(Duration.ofMillis(61));
        trade(user, 1000);

        assertThat(user.client.reconnects()).isZero();
        assertThat(rig.gateways[1].connections()).isOne();
    }

    @Test
    void aClientThatHasFallenQuietGivesItsStandbyUp() {
        busy(Rig.options());
        assertThat(rig.gateways[1].connections()).isOne();
        rig.run(12_000);
        assertThat(rig.gateways[1].connections()).isZero();
    }

    @Test
    void aStandbyDoesNotHoldUpItsGatewaysDrain() {
        Rig.User user = busy(Rig.options());
        rig.gatewayHost(1).post(rig.gateways[1]::leave);
        trade(user, 50);

        assertThat(rig.gateways[1].leave()).isTrue();
        assertThat(user.client.reconnects()).isZero();
    }

    @Test
    void itGoesHomeOverItsStandbyOnlyAfterTheUsualWait() {
        Rig.User user = busy(Rig.options());
        rig.gatewayHost(0).pause(Duration.ofSeconds(1));
        trade(user, 4000);
        assertThat(user.client.describe()).contains("gateway-1");

        trade(user, 7000);
        assertThat(user.client.describe()).contains("gateway-0");
        assertThat(user.client.reconnects()).isEqualTo(2);
    }
}
