package kestrel.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import kestrel.client.Event;
import kestrel.pipeline.health.Vital;
import kestrel.pipeline.health.Vitals;
import kestrel.protocol.client.Accounts;
import org.junit.jupiter.api.Test;

class DrainTest {
    private final Rig rig = new Rig();

    private void stopFirstGateway() {
        rig.gatewayHost(0).post(rig.gateways[0]::leave);
        rig.run(1);
    }

    private long readiness() {
        Vitals vitals = new Vitals();
        rig.gateways[0].report(vitals);
        return vitals.sum(Vital.READY);
    }

    @Test
    void clientsMoveWhileEveryRequestIsAnsweredAtItsUsualSpeed() {
        Rig.User busy = rig.connect(Rig.options().accounts(Accounts.range(1, 1)));
        Rig.User idle = rig.connect(Rig.options().accounts(Accounts.range(2, 2)));
        stopFirstGateway();
        for (int id = 1; id <= 20; id++) {
            busy.send(Rig.buy(1, id, 0));
            rig.run(10);
            assertThat(busy.of(Event.RESTING)).hasSize(id);
        }

        assertThat(rig.gateways[0].leave()).isTrue();
        assertThat(rig.gateways[1].connections()).isEqualTo(2);
        assertThat(idle.client.describe()).contains("gateway-1");
        assertThat(rig.venue.accepted).hasSize(20);
    }

    @Test
    void readinessFailsFirstAndBinaryClientsStayUntilTheOtherApisAreDrained() {
        List<Runnable> drained = new ArrayList<>();
        rig.gateways[0].onDrain(drained::add);
        Rig.User user = rig.connect(Rig.options());
        assertThat(readiness()).isOne();

        stopFirstGateway();
        rig.run(500);
        assertThat(readiness()).isZero();
        assertThat(user.client.describe()).isEqualTo("connected to gateway-0:1");
        assertThat(rig.gateways[0].leave()).isFalse();

        drained.getFirst().run();
        rig.await(rig.gateways[0]::leave);
        assertThat(user.client.describe()).contains("gateway-1");
    }

    @Test
    void aClientWithNowhereToGoGetsItsAnswersBeforeItIsClosed() {
        Rig.User user = rig.connect(Rig.optionsFor(0));
        stopFirstGateway();
        rig.run(900);
        rig.backends[0].repliesHeld = true;
        user.send(Rig.buy(FakeVenue.POOR_ACCOUNT, 1, 0));
        rig.run(300);
        assertThat(rig.gateways[0].leave()).isFalse();

        rig.backends[0].repliesHeld = false;
        rig.await(rig.gateways[0]::leave);
        rig.run(100);
        assertThat(user.story()).containsExactly("1 rejected insufficient_funds");
        assertThat(user.client.describe()).contains("the gateway is stopping");
    }
}
