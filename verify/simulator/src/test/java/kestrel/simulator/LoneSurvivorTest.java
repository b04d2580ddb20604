package kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import kestrel.pipeline.spec.Role;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;
import org.junit.jupiter.api.Test;

/** The leader and one follower lose their disks. */
class LoneSurvivorTest extends FixScene {
    private static final Duration BLINK = Duration.ofMillis(20);

    private final Machine survivor = machines(Role.FUNDS).stream()
            .filter(member -> !member.leads())
            .findFirst()
            .orElseThrow();
    private final List<Machine> lost = machines(Role.FUNDS).stream()
            .filter(member -> !member.equals(survivor))
            .toList();

    @Test
    void theVenueGoesOnWithItsOrdersEvenIfTheSurvivorRestarts() {
        ScriptedFirm firm = firm("FIRM").logOn(0, "|9002=2");
        firm.send(buy("kept", 2, 1, 10)).expectOnly("150=0");
        run(1000);
        survivor.stop(false, BLINK);
        loseDisks();

        await(cluster::isLive);
        assertThat(labelsOf(2)).hasSize(1);
    }

    @Test
    void itStaysDownIfOnlyAGatewayHasHeardOfAnOrderThatTheSurvivorLacks() {
        acknowledgeWithoutSurvivor();
        loseDisks();

        assertThat(deadEnd()).contains("gateway-", "has heard of entries that " + survivor + " lacks");
    }

    @Test
    void itStaysDownIfThatGatewayHasRestartedSince() {
        acknowledgeWithoutSurvivor();
        loseDisks();
        machines(Role.GATEWAY).forEach(gateway -> gateway.stop(false, BLINK));

        assertThat(deadEnd()).contains("gateway-", "has started since");
    }

    private void acknowledgeWithoutSurvivor() {
        cluster.machines.stream()
                .filter(other -> !other.isGateway() && !lost.contains(other))
                .forEach(other -> lost.forEach(member -> world.network().cut(member.host, other.host)));
        fromDesk(new Request().limit(2, 22, 0, Side.BUY, TimeInForce.GTC, 10, 1));
    }

    private void loseDisks() {
        for (Machine member : lost) {
            member.stop(true, Duration.ofSeconds(10));
            member.host.disk().wipe();
        }
        // Until the old connections have timed out, what a cut holds back could still arrive.
        run(9000);
        world.network().healAll();
    }

    private String deadEnd() {
        run(10_000);
        assertThat(cluster.machines).noneMatch(Machine::leads);
        return new Copy(ServiceNames.funds(0), lost.getFirst())
                .status()
                .orElseThrow()
                .deadEnd();
    }
}
