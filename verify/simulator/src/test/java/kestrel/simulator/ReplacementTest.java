package kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import kestrel.log.Segments;
import kestrel.pipeline.Store;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.pipeline.spec.Setting;
import kestrel.protocol.Allowance;
import kestrel.protocol.Venue;
import kestrel.simworld.SimDisk;
import kestrel.simworld.World;
import org.junit.jupiter.api.Test;

/** An idle cluster in which one settlement twin stays away. */
class ReplacementTest {
    private static final String SERVICE = ServiceNames.SETTLEMENT;
    private static final Duration LONGER_THAN_REPLACING = Duration.ofSeconds(6);

    private final World world = new World(1);
    private final Cluster cluster;
    private final Machine absent;
    private final Machine survivor;

    ReplacementTest() {
        RandomGenerator random = world.newRandom();
        cluster = new Cluster(world, Blueprint.draw(Scenario.draw(random, 0), Allowance.UNLIMITED, random));
        absent = cluster.holders(SERVICE).getFirst();
        survivor = cluster.holders(SERVICE).getLast();
        await(() -> isVerified(absent) && isVerified(survivor) && new ServiceReplica(SERVICE, survivor).logEnd() > 0);
        world.runFor(Duration.ofSeconds(3));
    }

    @Test
    void itIsNotReplacedWhileTheOtherHasDamageThatOnlyItCanRepair() {
        absent.stop(false, LONGER_THAN_REPLACING);
        SimDisk disk = survivor.host.disk();
        disk.flipBit(disk.files(Store.logPath(SERVICE)).getFirst(), Segments.HEADER_BYTES + 2, 0);
        // Nor can it take the entry from the copy of its tail, or make it again.
        disk.delete("marks/" + SERVICE + "/tail");
        cluster.holders(ServiceNames.TRANSFERS).forEach(lane -> lane.stop(false, LONGER_THAN_REPLACING));
        survivor.sources().forEach(source -> source.store().suspectDamage());

        world.runFor(LONGER_THAN_REPLACING);

        assertThat(cluster.holders(SERVICE)).isEqualTo(List.of(absent, survivor));
        await(() -> isVerified(survivor));
    }

    @Test
    void onceReplacedItKeepsItsFilesUntilBothSuccessorsSayThatTheyAreWhole() {
        absent.stop(false, LONGER_THAN_REPLACING);
        await(() -> !cluster.holders(SERVICE).contains(absent));
        world.network().cutBothWays(absent.host, survivor.host);

        world.runFor(LONGER_THAN_REPLACING.multipliedBy(2));
        assertThat(absent.host.disk().files(Store.logPath(SERVICE))).isNotEmpty();

        world.network().healAll();
        await(() -> absent.host.disk().files(Store.logPath(SERVICE)).isEmpty());
    }

    @Test
    void oneThatHasLostTheFilesBesideItsLogDoesNotDoubtItsHistory() {
        absent.stop(false, Duration.ofMillis(20));
        SimDisk disk = absent.host.disk();
        disk.files("").stream().filter(path -> !path.contains("/")).forEach(disk::delete);
        await(() -> disk.exists("admitted"));

        assertThat(disk.files(Store.marksPath(SERVICE))).noneMatch(path -> path.endsWith(".doubt"));
    }

    @Test
    void oneThatKeepsDyingIsReplacedThoughItIsNeverAwayForLong() {
        Duration patience = Duration.ofNanos(cluster.blueprint.spec().tuning().nanos(Setting.REPLACE_TWIN_MS));
        for (int lives = 0; lives < 10; lives++) {
            absent.stop(false, patience.dividedBy(2));
            world.runFor(patience.dividedBy(2).plus(patience.dividedBy(5)));
        }

        assertThat(cluster.holders(SERVICE)).doesNotContain(absent);
    }

    /** A restore by an earlier release could leave a venue so. */
    @Test
    void aServiceThatWasGivenOneTwinGetsASecond() {
        Venue venue = cluster.blueprint.venue();
        List<List<String>> twins = new ArrayList<>(venue.placement().twins());
        twins.set(twins.size() - 1, twins.getLast().subList(0, 1));
        World other = new World(1);

        Cluster lone = new Cluster(
                other,
                new Blueprint(
                        cluster.blueprint.spec(),
                        venue.withPlacement(venue.placement().withTwins(twins))));

        assertThat(other.runUntil(
                        () -> lone.holders(SERVICE).stream()
                                        .filter(ReplacementTest::isVerified)
                                        .count()
                                == 2,
                        Duration.ofSeconds(20)))
                .isTrue();
    }

    private static boolean isVerified(Machine machine) {
        return machine.sources().stream()
                .anyMatch(source -> source.store().service().equals(SERVICE)
                        && source.store().isVerified());
    }

    private void await(BooleanSupplier reached) {
        assertThat(world.runUntil(reached, Duration.ofSeconds(20))).isTrue();
    }
}
