package kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import kestrel.client.Client;
import kestrel.client.ClientOptions;
import kestrel.client.Report;
import kestrel.pipeline.health.Degradation;
import kestrel.pipeline.health.Vital;
import kestrel.pipeline.spec.Role;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.pipeline.spec.Setting;
import kestrel.platform.RarePath;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.client.Accounts;
import kestrel.protocol.funds.Balance;
import kestrel.simworld.Host;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A trading cluster with the usual timeouts, whose machines become degraded and stay so. Times are simulated. */
@Tag("slow")
class DegradationTest {
    private static final Duration CURE = Duration.ofSeconds(2);

    @ParameterizedTest
    @CsvSource({
        "CUT_FROM_GATEWAYS, GATEWAY_LINK",
        "CUT_FROM_MATCHING, SHARD_LINK",
        "SLOW_LINK, FUNDS_LINK",
        "NARROW_LINK, FUNDS_LINK",
        "SLOW_DISK, SLOW_DISK",
        "BUSY_PROCESSORS, BUSY_PROCESSORS",
        "FULL_DISK, FULL_DISK"
    })
    void aDegradedLeaderHandsOverOnceAndSaysWhy(DegradationKind kind, Degradation cause) {
        Floor floor = new Floor(1);
        Machine leader = floor.leader();
        Runnable cure = floor.inflict(kind, leader);

        floor.within(CURE, () -> floor.members().stream().anyMatch(other -> other.leads() && !other.equals(leader)));
        assertThat(leader.degradation()).isEqualTo(cause);
        floor.pass(1);
        floor.requireGoodService();
        floor.pass(3);
        assertThat(floor.handOvers()).isEqualTo(1);
        assertThat(floor.degraded()).containsExactly(leader);

        cure.run();
        floor.within(Duration.ofSeconds(20), () -> floor.degraded().isEmpty());
        assertThat(floor.handOvers()).isEqualTo(1);
    }

    @ParameterizedTest
    @EnumSource(names = {"FUNDS", "MATCHING", "SETTLEMENT", "SPARE"})
    void oneFullDiskRefusesNothing(Role role) {
        Floor floor = new Floor(1);
        Machine victim = floor.firstOf(role);
        floor.inflict(DegradationKind.FULL_DISK, victim);
        floor.pass(2);

        assertThat(victim.degradation()).isEqualTo(Degradation.FULL_DISK);
        floor.requireGoodService();
        assertThat(floor.evidence.faultRefusals()).isZero();
    }

    @Test
    void ordersAreRefusedWhileNoTwinOfAShardHasRoom() {
        Floor floor = new Floor(1);
        List<Runnable> cures = floor.cluster.holders(ServiceNames.shard(0)).stream()
                .map(twin -> floor.inflict(DegradationKind.FULL_DISK, twin))
                .toList();
        floor.requireOrdersRefused();

        cures.getFirst().run();
        floor.pass(1);
        floor.requireGoodService();
    }

    @Test
    void aLeaderThatIsTheLastToReachAReturningMachineKeepsTheLead() {
        Floor floor = new Floor(2);
        Machine leader = floor.cluster.holders(ServiceNames.funds(0)).stream()
                .filter(Machine::leads)
                .findFirst()
                .orElseThrow();
        Machine away = floor.cluster.holders(ServiceNames.funds(1)).stream()
                .filter(member -> !member.leads())
                .findFirst()
                .orElseThrow();
        away.stop(true, Duration.ofSeconds(4));
        floor.world.network().cutBothWays(leader.host, away.host);
        floor.pass(5);
        floor.world.network().healAll();
        floor.pass(3);

        assertThat(floor.handOvers()).isZero();
    }

    @Test
    void aLeaderThatALoneTwinIsSlowToAnswerKeepsTheLead() {
        Floor floor = new Floor(1);
        Machine leader = floor.leader();
        List<Machine> twins = floor.cluster.holders(ServiceNames.shard(0));
        floor.cluster.cutOff(List.of(twins.getFirst()));
        floor.world.runFor(Duration.ofMillis(300));

        for (int left = 20; left > 0; left--) {
            floor.world.network().stall(twins.getLast().host, leader.host, Duration.ofMillis(90));
            floor.world.runFor(Duration.ofMillis(95));
        }

        assertThat(floor.handOvers()).isZero();
        assertThat(leader.degradation()).isNull();
    }

    @Test
    void aDiskThatItsOwnLogsHaveFilledHoldsOrdersBack() {
        Floor floor = new Floor(1);
        Machine twin = floor.firstOf(Role.MATCHING);
        twin.host.disk().capacity(twin.host.disk().usedBytes() + (512 << 10));

        floor.requireOrdersRefused();
        assertThat(twin.degradation()).isNull();
    }

    @ParameterizedTest
    @EnumSource(names = {"SLOW_LINK", "SLOW_DISK", "FULL_DISK"})
    void twinsLeaveAProcessThatStaysDegraded(DegradationKind kind) {
        Floor floor = new Floor(1);
        Machine victim = floor.firstOf(Role.MATCHING);
        floor.inflict(kind, victim);
        floor.within(
                Floor.REPLACING.multipliedBy(2),
                () -> floor.cluster.copies().stream()
                        .noneMatch(copy -> copy.machine().equals(victim)));

        assertThat(floor.handOvers()).isZero();
        assertThat(floor.evidence.faultRefusals()).isZero();
    }

    /** The order log's leader serves no gateway, so a cut there must cost nothing more. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void leadersThatAreCutCrosswiseFromTheGatewaysHandOver(boolean orderLogToo) {
        Floor floor = new Floor(2);
        List<Machine> gateways =
                floor.cluster.machines.stream().filter(Machine::isGateway).toList();
        List<Machine> leaders = floor.cluster.machines.stream()
                .filter(machine -> machine.leads() && !machine.process.keepsOrderLog())
                .toList();
        for (int i = 0; i < leaders.size(); i++) {
            floor.world.network().cutBothWays(leaders.get(i).host, gateways.get(i).host);
        }
        floor.cluster.holders(ServiceNames.ORDER).stream()
                .filter(member -> orderLogToo && member.leads())
                .forEach(leader -> floor.world.network().cutBothWays(leader.host, gateways.getFirst().host));

        floor.pass(4);

        assertThat(leaders).hasSize(2).allMatch(old -> !old.leads() && old.degradation() == Degradation.GATEWAY_LINK);
        assertThat(gateways).hasSize(2).allMatch(gateway -> gateway.vital(Vital.READY) == 1);
        floor.requireGoodService();
    }

    @Test
    void clientsLeaveASlowGatewayAndReturn() {
        Floor floor = new Floor(1);
        Machine gateway = floor.firstOf(Role.GATEWAY);
        long connections = gateway.vital(Vital.GATEWAY_CONNECTIONS);
        assertThat(connections).isPositive();

        Runnable cure = floor.inflict(DegradationKind.SLOW_LINK, gateway);
        floor.within(CURE, () -> gateway.vital(Vital.GATEWAY_CONNECTIONS) == 0);
        assertThat(gateway.vital(Vital.READY)).isZero();
        floor.requireGoodService();

        cure.run();
        floor.pass(15);
        assertThat(gateway.vital(Vital.GATEWAY_CONNECTIONS)).isEqualTo(connections);
        assertThat(floor.handOvers()).isZero();
    }

    @Test
    void aMemberThatWasMarkedOutIsLiveOnlyOnceItCanStandInForAnother() {
        Floor floor = new Floor(1);
        Machine follower = floor.firstOf(Role.FUNDS);
        follower.stop(false, Duration.ofSeconds(5));
        floor.pass(5);
        assertThat(floor.world.rarePaths()).containsKey(RarePath.MEMBER_MARKED_OUT);
        floor.within(Duration.ofSeconds(20), follower::isLive);
        floor.leader().destroy();
        floor.pass(CURE.toSeconds());

        floor.requireGoodService();
    }

    @Test
    void aFollowerThatOnlyTheLeaderCannotReachCanStillElectTheNext() {
        Floor floor = new Floor(1);
        Machine leader = floor.leader();
        floor.world.network().cutBothWays(leader.host, floor.firstOf(Role.FUNDS).host);
        floor.pass(5);
        leader.destroy();
        floor.pass(CURE.toSeconds());

        floor.requireGoodService();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aMemberIsMarkedInThoughOneOfTheOthersHasANarrowLink(boolean leads) {
        Floor floor = new Floor(1);
        floor.firstOf(Role.FUNDS).stop(false, Duration.ofSeconds(8));
        floor.pass(5);
        Machine victim = floor.runningMember(leads);
        floor.inflict(DegradationKind.NARROW_LINK, victim);
        floor.pass(3);

        floor.within(CURE, () -> floor.world.rarePaths().containsKey(RarePath.MEMBER_MARKED_IN));
        floor.pass(CURE.toSeconds());
        assertThat(floor.leader()).isNotEqualTo(victim);
        floor.requireGoodService();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void twoMembersTradeAsFastAsTheNarrowLinkOfOneAllows(boolean leads) {
        Floor floor = new Floor(1);
        floor.firstOf(Role.FUNDS).destroy();
        floor.pass(5);
        Machine victim = floor.runningMember(leads);
        floor.inflict(DegradationKind.NARROW_LINK, victim);
        floor.pass(5);

        Machine leader = floor.leader();
        assertThat(leader).isNotEqualTo(victim);
        for (int second = 0; second < 10; second++) {
            long finished = floor.evidence.finishedRequests();
            floor.pass(1);
            assertThat(floor.evidence.finishedRequests()).isGreaterThan(finished);
            assertThat(leader.leads()).isTrue();
        }
    }

    @Test
    void aFaultOfAllMembersAlikeMovesNothing() {
        Floor floor = new Floor(1);
        floor.members().forEach(member -> floor.inflict(DegradationKind.SLOW_LINK, member));
        floor.pass(10);

        assertThat(floor.handOvers()).isZero();
        assertThat(floor.degraded()).isEmpty();
    }

    @Test
    void ofThreeMembersTheOneThatIsWellLeads() {
        Floor floor = new Floor(1);
        Machine leader = floor.leader();
        List<Machine> followers =
                floor.members().stream().filter(member -> !member.leads()).toList();
        floor.inflict(DegradationKind.CUT_FROM_GATEWAYS, followers.getFirst());
        floor.inflict(DegradationKind.FULL_DISK, leader);
        floor.pass(10);

        assertThat(floor.leader()).isEqualTo(followers.getLast());
        assertThat(floor.handOvers()).isEqualTo(1);
    }

    @Test
    void aLeaderStaysWhileItsRequestsQueueAtAnOverloadedGateway() {
        Floor floor = new Floor(1);
        Machine leader = floor.leader();
        List<Machine> gateways =
                floor.cluster.machines.stream().filter(Machine::isGateway).toList();
        gateways.getFirst().stop(false, Duration.ofMinutes(1));
        Host survivor = gateways.getLast().host;
        for (int turn = 0; turn < 60; turn++) {
            // It is behind on the link that carries the traffic, and gets to the end of that only in every fourth turn.
            if (turn >= 4 && turn % 4 != 0) {
                floor.world.network().cut(leader.host, survivor);
            } else {
                floor.world.network().healAll();
            }
            survivor.pause(Duration.ofMillis(99));
            floor.world.runFor(Duration.ofMillis(100));
        }

        assertThat(floor.handOvers()).isZero();
    }

    @Test
    void aFlappingLeaderIsReplacedOnce() {
        Floor floor = new Floor(1);
        Machine victim = floor.leader();
        for (int flap = 0; flap < 20; flap++) {
            Runnable cure = floor.inflict(DegradationKind.SLOW_LINK, victim);
            floor.world.runFor(Duration.ofMillis(300));
            cure.run();
            floor.world.runFor(Duration.ofMillis(300));
        }

        assertThat(victim.leads()).isFalse();
        assertThat(floor.handOvers()).isEqualTo(1);
    }

    @Test
    void aLoadThatSlowsWhoeverLeadsMovesTheLeadEverMoreRarely() {
        Floor floor = new Floor(1);
        for (int tenth = 0; tenth < 400; tenth++) {
            for (Machine member : floor.members()) {
                floor.world.network().impair(member.host, Duration.ofMillis(member.leads() ? 40 : 0), 0);
            }
            floor.world.runFor(Duration.ofMillis(100));
        }

        // At once, after 3 s and after 12 s more.
        assertThat(floor.handOvers()).isEqualTo(3);
    }

    @ParameterizedTest
    @CsvSource({"2, true, 1", "2, false, 0", "1, true, 0"})
    void aSlowerProcessorCostsTheLeadOnlyIfTheLeaderCannotKeepUp(int slowerTimes, boolean behind, long handOvers) {
        Floor floor = new Floor(1);
        Machine first = floor.leader();
        first.host.setWorkTime(Host.USUAL_WORK_TIME.multipliedBy(slowerTimes));
        // The long turns follow the lead.
        for (int turn = 0; turn < 30; turn++) {
            for (Machine member : floor.members()) {
                if (behind && member.leads()) {
                    member.host.pause(Duration.ofMillis(64));
                }
            }
            floor.world.runFor(Duration.ofMillis(65));
        }

        assertThat(floor.handOvers()).isEqualTo(handOvers);
        assertThat(first.degradation()).isEqualTo(handOvers == 0 ? null : Degradation.SLOW_PROCESSOR);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void whileOnePartitionHasNoLeaderTheOthersTradeOn(int down) {
        Floor floor = new Floor(2);
        Duration outage = Duration.ofSeconds(8);
        floor.cluster.holders(ServiceNames.funds(down)).subList(0, 2).forEach(member -> member.stop(true, outage));
        // By then a lease from before the outage has ended.
        floor.pass(3);
        long orders = floor.evidence.acceptedOrders();
        floor.pass(1);
        assertThat(floor.evidence.acceptedOrders()).isGreaterThan(orders);
        assertThat(floor.firstOf(Role.GATEWAY).vital(Vital.READY)).isOne();

        Map<Long, Report> answers = new HashMap<>();
        Host host = floor.world.host("newcomer");
        ClientOptions options = floor.cluster.blueprint.clientOptions(0).accounts(Accounts.none());
        Client client = host.start(platform -> new Client(platform, options, it -> answers.put(it.tag, it.copy())));
        floor.within(Duration.ofSeconds(1), client::isReady);
        long served = floor.unusedAccountOf(1 - down);
        client.offer(new Request().limit(served, 1, 0, Side.BUY, TimeInForce.GTC, 1, 1), 1);
        client.offer(new Request().cancel(served, 2, 0, 1), 2);
        client.offer(new Request().cancel(floor.unusedAccountOf(down), 3, 0, 1), 3);
        CompletableFuture<List<Balance>> balances = client.balances(served);
        host.post(() -> {});
        floor.within(Duration.ofMillis(100), () -> answers.size() == 3 && balances.isDone());
        assertThat(answers.values())
                .extracting(answer -> answer.event + " " + answer.reason)
                .containsExactly("REJECTED UNKNOWN_ACCOUNT", "ACCEPTED null", "REFUSED SHARD_RECOVERING");
        assertThat(balances).isCompleted();

        for (int read = 0; read < 2000; read++) {
            var _ = client.balances(floor.unusedAccountOf(down));
        }
        CompletableFuture<List<Balance>> behindThose = client.balances(served);
        host.post(() -> {});
        floor.within(Duration.ofSeconds(1), behindThose::isDone);
        assertThat(behindThose).isCompleted();

        floor.pass(outage.toSeconds());
        floor.requireGoodService();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void theFollowerWithTheFasterProcessorTakesOver(int slower) {
        Floor floor = new Floor(1);
        List<Machine> followers =
                floor.members().stream().filter(member -> !member.leads()).toList();
        followers.get(slower).host.setWorkTime(Host.USUAL_WORK_TIME.multipliedBy(2));
        floor.pass(1);
        floor.inflict(DegradationKind.SLOW_LINK, floor.leader());
        floor.pass(CURE.toSeconds());

        assertThat(floor.leader()).isEqualTo(followers.get(1 - slower));
    }

    @Test
    void aDeathThatOtherPartitionsNoticeAtDifferentTimesMakesNoneOfThemDegraded() {
        Floor floor = new Floor(2);
        Machine dead = floor.cluster.holders(ServiceNames.funds(1)).getLast();
        // The leader finds its connection closed, and its followers find only silence.
        floor.members().stream()
                .filter(member -> !member.leads())
                .forEach(follower -> floor.world.network().cut(dead.host, follower.host));
        dead.stop(false, Duration.ofSeconds(20));
        floor.pass(5);

        assertThat(floor.world.rarePaths()).doesNotContainKey(RarePath.FOUND_DEGRADED);
    }

    @Test
    void aLeaderThatIsCutFromAnotherPartitionHandsOver() {
        Floor floor = new Floor(2);
        Machine leader = floor.leader();
        floor.cluster
                .holders(ServiceNames.funds(1))
                .forEach(other -> floor.world.network().cutBothWays(leader.host, other.host));

        floor.within(CURE, () -> floor.members().stream().anyMatch(other -> other.leads() && !other.equals(leader)));
        floor.pass(1);
        floor.requireGoodService();
    }

    @Test
    void whileMostMembersAreDegradedTheLeadMovesEverMoreRarely() {
        Floor floor = new Floor(1);
        // Each leader is well for longer than would otherwise count as calm, and then the worst of the three.
        for (int second = 0; second < 40; second++) {
            for (Machine member : floor.members()) {
                member.host.starve(member.leads() == (second % 8 == 0) ? 0.5 : 0);
            }
            floor.pass(1);
        }

        assertThat(floor.handOvers()).isEqualTo(3);
    }

    @Test
    void amongManyMachinesHiccupsOfTheNetworkMoveNoTwin() {
        Floor floor = new Floor(1, 80, Floor.TUNING.with(Setting.RELAYS, 8).with(Setting.REPLACE_TWIN_MS, 500));
        floor.world.network().pace(Duration.ofMillis(2));
        floor.world.network().stalls(0.02, Duration.ofMillis(50));
        floor.pass(6);

        assertThat(floor.world.rarePaths()).doesNotContainKey(RarePath.TWIN_REPLACED);
    }
}
