package kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import kestrel.pipeline.health.Vital;
import kestrel.pipeline.spec.Role;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.pipeline.spec.Setting;
import kestrel.replication.site.SiteRequest.Kind;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A standby whose logs take several times its disk budget. */
@Tag("slow")
class LastingStandbyTest {
    private static final long BUDGET_BYTES = 256 * 1024;

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void itTrimsEveryLogAndFollowsOn(int partitions) {
        play(partitions, sites -> {
            outlastBudget(sites);

            assertThat(Trimming.stuckLogs(sites.standby.machines)).isEmpty();
            switchSites(sites);
        });
    }

    @ParameterizedTest
    @CsvSource({"1,MATCHING", "2,MATCHING", "1,SETTLEMENT", "2,FUNDS"})
    void itFollowsOnWithoutOneProcessWhichCatchesUpWhenItReturns(int partitions, Role role) {
        play(partitions, sites -> {
            Machine absent = withRole(sites, role).getFirst();
            absent.destroy();

            outlastBudget(sites);

            absent.revive();
            sites.await("the process to be live again", absent::isLive);
            switchSites(sites);
        });
    }

    /** It cannot catch up before its logs are trimmed, so trimming must not wait for that. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void itRecoversFromAStartWithAShortDisk(int partitions) {
        play(partitions, sites -> {
            List<Machine> twins = withRole(sites, Role.SETTLEMENT);
            twins.forEach(Machine::destroy);
            while (sites.standby.machines.stream().allMatch(machine -> machine.vital(Vital.DISK_SHORT) == 0)) {
                awaitLogged(sites, BUDGET_BYTES / 16);
            }
            awaitLogged(sites, BUDGET_BYTES / 4);

            twins.forEach(Machine::revive);
            // Or the members would copy the backlog before they have heard of the disk.
            sites.storm.cutSites();
            sites.standby.machines.forEach(machine -> machine.stop(false, Duration.ofMillis(100)));
            sites.runFor(Duration.ofSeconds(1));
            sites.storm.heal();

            awaitDeposit(sites);
            switchSites(sites);
        });
    }

    private static void outlastBudget(TwoSites sites) {
        for (int part = 0; part < 5; part++) {
            awaitLogged(sites, BUDGET_BYTES / 4);
            awaitDeposit(sites);
        }
    }

    private static void awaitLogged(TwoSites sites, long bytes) {
        sites.loyal.extraTrades = 32;
        long due = leastLogged(sites) + bytes;
        sites.await("more orders", () -> leastLogged(sites) >= due);
        sites.loyal.extraTrades = 0;
    }

    private static long leastLogged(TwoSites sites) {
        LogAgreement logs = sites.first.currentLogs();
        return Math.min(logs.end(ServiceNames.shard(0)), logs.end(ServiceNames.funds(0)));
    }

    private static void awaitDeposit(TwoSites sites) {
        long since = sites.world.nanos();
        sites.await("a deposit to be confirmed", () -> SiteClient.isAfter(sites.loyal.deposits, since));
    }

    private static void switchSites(TwoSites sites) {
        sites.insist(sites.standby, Kind.HAND_OVER, sites::isPromoted);
        sites.reckon(false);
    }

    private static List<Machine> withRole(TwoSites sites, Role role) {
        return sites.standby.machines.stream()
                .filter(machine -> machine.process.role() == role)
                .toList();
    }

    private static void play(int partitions, Consumer<TwoSites> story) {
        Result result = TwoSites.forStory(
                1,
                drawn -> drawn == partitions,
                tuning -> tuning.with(Setting.DISK_BUDGET_BYTES, BUDGET_BYTES).with(Setting.RESUME_GRACE_MS, 3000),
                story);
        assertThat(result.failed()).as(result.failure()).isFalse();
    }
}
