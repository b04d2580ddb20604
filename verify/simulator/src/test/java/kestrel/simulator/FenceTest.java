package kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.random.RandomGenerator;
import kestrel.client.Client;
import kestrel.client.TransferBatch;
import kestrel.log.EndNotices;
import kestrel.protocol.Allowance;
import kestrel.protocol.client.Accounts;
import kestrel.protocol.funds.Call;
import kestrel.replication.watch.SupersededGuard;
import kestrel.simworld.Host;
import kestrel.simworld.SimDisk;
import kestrel.simworld.World;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A cluster whose venue opens elsewhere. Each of its hosts has an archive of its own. */
class FenceTest {
    private static final long LATER_HISTORY = 179_000_000_012_345L;
    private static final Duration OPENING = Duration.ofNanos(SupersededGuard.STOPS_WITHIN_NANOS);
    private static final Duration LONG = Duration.ofSeconds(15);

    private final World world = new World(1);
    private final Cluster cluster;
    private final List<Machine> members;
    private final Host deskHost = world.host("desk");
    private final Client desk;
    private int batches;

    enum Absence {
        NONE,
        POWER_LOSS,
        PAUSE,
        SUSPENSION
    }

    FenceTest() {
        RandomGenerator random = world.newRandom();
        cluster = new Cluster(world, Blueprint.draw(Scenario.draw(random, 0), Allowance.UNLIMITED, random), true);
        members = cluster.machines.stream().filter(Machine::isFunds).toList();
        desk = deskHost.start(platform ->
                new Client(platform, cluster.blueprint.clientOptions(1).accounts(Accounts.none()), _ -> {}));
        assertThat(world.runUntil(cluster::isLive, LONG)).isTrue();
        assertThat(confirmsADeposit()).isTrue();
    }

    @ParameterizedTest
    @EnumSource
    void onceTheVenueHasOpenedElsewhereNothingIsConfirmed(Absence absence) {
        // A look then takes longer than an election and a commit.
        cluster.archives().forEach(archive -> archive.listingTakes(Duration.ofSeconds(1)));
        leaveFor(absence, OPENING);
        cluster.archives().forEach(FenceTest::postNotice);
        world.runFor(OPENING);

        assertThat(confirmsADeposit()).isFalse();
        assertThat(members).noneMatch(Machine::isLive).noneMatch(Machine::leads).allMatch(FenceTest::saysWhy);
    }

    @Test
    void oneMemberThatSeesTheNoticeStopsTheOthers() {
        postNotice(cluster.archiveOf(members.getLast()).orElseThrow());
        world.runFor(OPENING);

        assertThat(members).allMatch(FenceTest::saysWhy);
    }

    @Test
    void looksThatHangHideNoNotice() {
        cluster.archives().forEach(archive -> archive.listingTakes(Duration.ofSeconds(30)));
        world.runFor(Duration.ofSeconds(3));
        cluster.archives().forEach(archive -> archive.listingTakes(Duration.ZERO));
        cluster.archives().forEach(FenceTest::postNotice);
        world.runFor(OPENING);

        assertThat(members).allMatch(FenceTest::saysWhy);
    }

    @Test
    void aRestartWithTheArchiveAwayForgetsNothing() {
        cluster.archives().forEach(FenceTest::postNotice);
        world.runFor(OPENING);
        cluster.archives().forEach(SimDisk::wipe);
        leaveFor(Absence.POWER_LOSS, Duration.ZERO);

        assertThat(confirmsADeposit()).isFalse();
        assertThat(members).allMatch(FenceTest::saysWhy);
    }

    @ParameterizedTest
    @EnumSource
    void anArchiveThatHangsDoesNotStopTrading(Absence absence) {
        cluster.archives().forEach(archive -> archive.listingTakes(Duration.ofHours(1)));
        leaveFor(absence, OPENING);
        world.runFor(OPENING);

        assertThat(confirmsADeposit()).isTrue();
    }

    private void leaveFor(Absence absence, Duration time) {
        for (Machine member : members) {
            switch (absence) {
                case NONE -> {}
                case POWER_LOSS -> member.stop(true, time);
                case PAUSE -> member.host.pause(time);
                case SUSPENSION -> member.host.suspend(time, false);
            }
        }
    }

    private static void postNotice(SimDisk archive) {
        new EndNotices(archive).post(LATER_HISTORY);
    }

    private static boolean saysWhy(Machine member) {
        return member.sources().stream().anyMatch(source -> source.deadEnd().contains("as history " + LATER_HISTORY));
    }

    /** The client gives up after some seconds, so it is asked again. */
    private boolean confirmsADeposit() {
        AtomicBoolean confirmed = new AtomicBoolean();
        for (long second = 0; second < LONG.toSeconds() && !confirmed.get(); second++) {
            TransferBatch batch = new TransferBatch("batch-" + batches++, List.of(new Call.Transfers.Row(1, 0, 1)));
            deskHost.post(() -> {
                var _ = desk.transfer(batch, _ -> {}).thenRun(() -> confirmed.set(true));
            });
            var _ = world.runUntil(confirmed::get, Duration.ofSeconds(1));
        }
        return confirmed.get();
    }
}
