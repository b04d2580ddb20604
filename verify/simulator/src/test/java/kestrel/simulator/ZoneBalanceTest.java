package kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.function.BooleanSupplier;
import kestrel.protocol.Allowance;
import kestrel.simworld.World;
import org.junit.jupiter.api.Test;

class ZoneBalanceTest {
    private final World world = new World(1);

    @Test
    void leadersSpreadOverTheZonesAndAgainOnceALostZoneIsBack() {
        Cluster cluster = inThreeZones(5);
        assertThat(within(40, () -> isEven(cluster))).isTrue();

        cluster.machines.stream()
                .filter(machine -> machine.isFunds() && machine.process.zone().equals("0"))
                .forEach(member -> member.stop(true, Duration.ofSeconds(2)));
        assertThat(within(40, () -> isEven(cluster))).isTrue();

        assertThat(within(15, () -> !isEven(cluster))).isFalse();
    }

    @Test
    void aZoneThatWasAwayForLongGetsNoLeadInItsFirstSeconds() {
        Cluster cluster = inThreeZones(2);
        assertThat(within(20, cluster::isLive)).isTrue();
        List<Machine> zone = cluster.machines.stream()
                .filter(machine -> machine.isFunds() && machine.process.zone().equals("0"))
                .toList();
        zone.forEach(member -> member.host.pause(Duration.ofSeconds(25)));
        world.runFor(Duration.ofSeconds(25));
        world.runFor(Duration.ofMillis(10));

        assertThat(within(9, () -> zone.stream().anyMatch(Machine::leads))).isFalse();
        assertThat(within(20, () -> zone.stream().anyMatch(Machine::leads))).isTrue();
    }

    private boolean within(int seconds, BooleanSupplier condition) {
        for (int left = seconds; left > 0 && !condition.getAsBoolean(); left--) {
            world.runFor(Duration.ofSeconds(1));
        }
        return condition.getAsBoolean();
    }

    private static boolean isEven(Cluster cluster) {
        List<String> zones = cluster.machines.stream()
                .filter(machine -> machine.isFunds() && machine.leads())
                .map(leader -> leader.process.zone())
                .toList();
        return zones.size() == cluster.blueprint.spec().groups().size()
                && zones.stream().allMatch(zone -> Collections.frequency(zones, zone) <= 2);
    }

    private Cluster inThreeZones(int partitions) {
        Duration none = Duration.ZERO;
        Scenario scenario =
                new Scenario(partitions, 2, 1, 1, 1, 1, none, none, none, List.of(), false, false, FixScene.TUNING);
        return new Cluster(
                world,
                Blueprint.draw(scenario, Allowance.UNLIMITED, world.newRandom()).inThreeZones());
    }
}
