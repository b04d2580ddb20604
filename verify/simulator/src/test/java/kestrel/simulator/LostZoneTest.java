package kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import kestrel.client.Client;
import kestrel.pipeline.spec.Role;
import kestrel.pipeline.spec.Setting;
import kestrel.pipeline.spec.Tuning;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;
import kestrel.simworld.Host;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A zone with every leader, a gateway and a twin of each shard is cut off. Simulated work takes no time, so only waits show. */
@Tag("slow")
class LostZoneTest extends FixScene {
    /** The least threshold, and then a vote, a resend and two commits. */
    private static final Duration LONGEST_WAIT = Duration.ofMillis(45);

    private final Host traderHost = world.host("trader");
    private final Client trader =
            traderHost.start(platform -> new Client(platform, cluster.blueprint.clientOptions(1), _ -> {}));
    private long lastId;

    LostZoneTest() {
        super(
                TUNING.with(Setting.FAILURE_TIMEOUT_MS, Tuning.DEFAULT.get(Setting.FAILURE_TIMEOUT_MS)),
                Long.MAX_VALUE,
                2);
    }

    @Test
    void theElectionsRunSideBySideAndNothingElseWaitsForTheZone() {
        run(4000);
        for (int left = 50; left > 0; left--) {
            tradeInBothPartitions();
        }
        List<Machine> zone =
                new ArrayList<>(cluster.machines.stream().filter(Machine::leads).toList());
        assertThat(zone).hasSize(3);
        zone.add(gateway(0));
        cluster.blueprint.venue().placement().twins().subList(0, 2).forEach(twins -> machines(Role.MATCHING).stream()
                .filter(machine -> machine.name().equals(twins.getFirst()))
                .forEach(zone::add));

        cluster.machines.stream()
                .filter(machine -> !zone.contains(machine))
                .forEach(other -> zone.forEach(lost -> world.network().cutBothWays(lost.host, other.host)));

        for (int left = 20; left > 0; left--) {
            assertThat(tradeInBothPartitions()).isLessThan(LONGEST_WAIT);
        }
    }

    /** Returns how long the results took. */
    private Duration tradeInBothPartitions() {
        long since = world.nanos();
        traderHost.post(() -> {
            for (int account = 4; account <= 5; account++) {
                Request order = new Request().limit(account, ++lastId, account % 2, Side.BUY, TimeInForce.GTC, 1, 1);
                assertThat(trader.offer(order, 0)).isTrue();
            }
        });
        run(1);
        await(() -> trader.outstanding() == 0);
        return Duration.ofNanos(world.nanos() - since);
    }
}
