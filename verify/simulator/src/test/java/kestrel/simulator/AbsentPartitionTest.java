package kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import kestrel.client.Client;
import kestrel.pipeline.spec.Role;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.pipeline.stream.StreamSpec;
import kestrel.protocol.Breaker;
import kestrel.protocol.Ladder;
import kestrel.protocol.Outcome;
import kestrel.protocol.PairState;
import kestrel.protocol.Protection;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.client.Accounts;
import kestrel.protocol.funds.Balance;
import kestrel.protocol.funds.Fate;
import kestrel.protocol.operate.SetFrozen;
import kestrel.protocol.operate.SetPairState;
import kestrel.protocol.operate.SetProtection;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Account 2, in partition 0, bids for two lots. Partition 1, with Bob's account, goes away. */
class AbsentPartitionTest extends FixScene {
    private static final Duration OUTAGE = Duration.ofSeconds(60);
    private static final long OPENING = 1_000_000;

    private int readers;

    AbsentPartitionTest() {
        super(TUNING, Long.MAX_VALUE, 2);
    }

    @BeforeEach
    void bid() {
        ann.send(buy("22", 2, 2, 10)).expectOnly("150=0");
    }

    @Test
    void anAccountWithAnOpenOrderIsRead() {
        bobSells(1, 10);
        stopPartition();

        assertThat(bought(read(client -> client.balances(2)).resultNow())).isEqualTo(1);
        assertThat(read(client -> client.openOrders(2, 0)).resultNow().rows()).hasSize(1);
        assertThat(read(client -> client.fate(2, 22)).resultNow().state()).isEqualTo(Fate.State.OPEN);
    }

    @Test
    void aToolThatReadsALaneHoldsNoReadUp() {
        List<String> members = cluster.blueprint.spec().members(0);
        cluster.watcher.post(() -> cluster.inspector.open(
                new StreamSpec(ServiceNames.funds(0), 0, 0, StreamSpec.TIP_NANOS), members, null));
        run(100);
        stopPartition();

        assertThat(bought(read(client -> client.balances(2)).resultNow())).isZero();
    }

    @Test
    void aListOfOrdersShowsACancelThatWasSentWhileThePartitionWasAway() {
        fromDesk(new Request().limit(4, 44, 0, Side.BUY, TimeInForce.GTC, 9, 1));
        stopPartition();
        ann.send(cancel("c", "22", 2));
        run(100);

        assertThat(read(client -> client.openOrders(2, Request.ALL_PAIRS))
                        .resultNow()
                        .rows())
                .isEmpty();
        assertThat(read(client -> client.openOrders(4, Request.ALL_PAIRS))
                        .resultNow()
                        .rows())
                .hasSize(1);
    }

    @Test
    void whatWaitedForTheOrderLogsLeaderIsMatchedInTheOrderOfItsTime() {
        bob.send(buy("offer", BOB, 1, 20).replace("|54=1", "|54=2")).expectOnly("150=0");
        run(100);
        otherPartition().forEach(member -> world.network().impair(member.host, Duration.ofMillis(4), 0));
        orderLog().stream().filter(Machine::leads).forEach(leader -> leader.host.pause(OUTAGE));
        bob.send(cancel("c", "offer", BOB));
        run(60);
        ann.send(buy("later", 4, 1, 20));

        bob.expectOnly("150=4|11=c");
    }

    @Test
    void whileTheOrderLogIsAwayOnlyAccountsWithOrdersWaitToBeRead() {
        orderLog().forEach(member -> member.stop(true, OUTAGE));
        run(2000);

        assertThat(read(client -> client.openOrders(2, Request.ALL_PAIRS)).exceptionNow())
                .hasMessageContaining("results_pending");
        assertThat(bought(read(client -> client.balances(4)).resultNow())).isZero();
    }

    @Test
    void theOtherAccountsTradeCancelAndRead() {
        stopPartition();
        fromDesk(new Request().limit(4, 44, 0, Side.SELL, TimeInForce.GTC, 10, 1));
        ann.expect("150=F|11=22");
        ann.send(cancel("c", "22", 2)).expect("150=4|11=c");

        assertThat(bought(read(client -> client.balances(2)).resultNow())).isEqualTo(1);
        assertThat(cluster.isLive()).isFalse();
    }

    @Test
    void itsOrderExpiresOnAQuietShard() {
        long expiresAt = world.trueWallMicros() + 4_000_000;
        List<Long> lateMicros = new ArrayList<>();
        world.host("owner")
                .start(platform -> new Client(
                        platform, cluster.blueprint.clientOptions(0).accounts(Accounts.range(BOB, BOB)), report -> {
                            if (report.outcome == Outcome.EXPIRED) {
                                lateMicros.add(report.timeMicros - expiresAt);
                            }
                        }));
        run(200);
        fromDesk(
                new Request().limit(BOB, 44, 1, Side.BUY, TimeInForce.GTC, 9, 1).withExpiry(expiresAt));
        stopPartition();
        run(2100);

        assertThat(lateMicros).singleElement().matches(micros -> micros >= 0 && micros <= 20_000);
    }

    @Test
    void itsMakersLimitByValueHoldsAcrossShards() {
        fromDesk(new Request().protectByValue(BOB, 50, 0, 50, 60_000));
        for (int pair = 0; pair < 2; pair++) {
            fromDesk(new Request()
                    .quote(BOB, 51, pair, Ladder.builder().ask(20, 4).build()));
        }
        ScriptedFirm taker = firm("TAKER").logOn(0, "|9002=4");
        stopPartition();

        taker.send(buy("first", 4, 2, 20)).expectOnly("150=0", "150=F|39=2");
        taker.send(onB(buy("second", 4, 1, 20))).expectOnly("150=0", "150=F|39=2");
        run(100);
        taker.send(buy("third", 4, 1, 20)).expectOnly("150=0");
        taker.send(onB(buy("fourth", 4, 1, 20))).expectOnly("150=0");
    }

    @Test
    void aGuardedOrderTradesUntilItsTimeoutAndNoLonger() {
        ScriptedFirm guarded = firm("GUARDED").logOn(1, "|9002=3|9001=8000");
        guarded.send(buy("g", 3, 2, 20).replace("|54=1", "|54=2")).expectOnly("150=0");
        bob.send(buy("plain", BOB, 1, 21).replace("|54=1", "|54=2")).expectOnly("150=0");
        ScriptedFirm taker = firm("TAKER").logOn(0, "|9002=4");
        otherPartition().forEach(member -> member.stop(true, Duration.ofSeconds(15)));
        run(5000);
        taker.send(buy("early", 4, 1, 21)).expectOnly("150=0", "150=F|11=early|31=20");
        run(4000);
        taker.send(buy("late", 4, 1, 21)).expectOnly("150=0", "150=F|11=late|31=21");
        assertThat(cluster.isLive()).isFalse();

        await(cluster::isLive);
        assertThat(labelsOf(3)).isEmpty();
        assertThat(read(client -> client.balances(3)).resultNow()).allMatch(balance -> balance.locked() == 0);
    }

    @Test
    void anOrderThatWasAcknowledgedAndNotOrderedEndsAsStale() {
        otherPartition()
                .forEach(member -> orderLog().forEach(other -> world.network().cut(member.host, other.host)));
        bob.send(buy("old", BOB, 1, 10).replace("|54=1", "|54=2"));
        run(5000);
        world.network().healAll();

        bob.expect("150=0");
        bob.expect("150=4|11=old|58=stale*");
        await(cluster::isLive);
        run(3000);
        bobSells(2, 10);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void soDoesOneOfTheLastThatWereAcknowledgedThoughNobodyHasTradedSince(boolean orderLogRestarts) {
        otherPartition()
                .forEach(member -> orderLog().forEach(other -> world.network().cut(member.host, other.host)));
        fromDesk(new Request().limit(4, 44, 0, Side.BUY, TimeInForce.GTC, 9, 1));
        run(700);
        bob.send(buy("old", BOB, 1, 10).replace("|54=1", "|54=2"));
        run(5000);
        if (orderLogRestarts) {
            orderLog().forEach(member -> member.stop(false, Duration.ofMillis(100)));
        }
        world.network().healAll();

        bob.expect("150=0");
        bob.expect("150=4|11=old|58=stale*");
    }

    @Test
    void whileTheOrderLogIsAwayOrdersAreRefusedAndThoseInFlightAreNotStale() {
        orderLog().forEach(member -> member.stop(true, Duration.ofSeconds(6)));
        bob.send(buy("first", BOB, 1, 10).replace("|54=1", "|54=2"));
        run(3000);
        ann.send(buy("second", 4, 1, 5)).expect("11=second|58=shard_recovering*");

        bob.expect("150=0");
        bob.expect("150=F|11=first");
    }

    @Test
    void aReadWaitsForAFillThatOnlyOneTwinHasTold() {
        fillThroughOneTwin();
        assertPending(read(client -> client.balances(2)));

        world.network().healAll();
        run(1000);
        assertThat(bought(read(client -> client.balances(2)).resultNow())).isEqualTo(1);
    }

    @Test
    void aTwinThatHasLostWhatItToldDoesNotVouchForItself() {
        Machine teller = fillThroughOneTwin();
        teller.stop(true, Duration.ofMillis(100));
        world.network().heal(teller.host, leader().host);
        run(5000);

        assertThat(teller.host.isRunning()).isTrue();
        assertPending(read(client -> client.balances(2)));
    }

    @Test
    void anOperatorWaitsForTheAbsentPartitionOnlyIfThatMustObey() {
        stopPartition();

        ask(client -> client.operate(new SetPairState(0, PairState.HALTED)));
        ask(client -> client.operate(new SetFrozen(4, true)));

        assertThat(cluster.isLive()).isFalse();
        assertThat(read(client -> client.operate(new SetFrozen(BOB, true)))).isCompletedExceptionally();
    }

    @Test
    void anOrderThatIsAcceptedAsItsPairIsHaltedDoesNotTrade() {
        machines(Role.FUNDS)
                .subList(0, 3)
                .forEach(first ->
                        otherPartition().forEach(other -> world.network().cut(first.host, other.host)));
        orderLog()
                .forEach(member ->
                        otherPartition().forEach(other -> world.network().cut(member.host, other.host)));
        ask(client -> CompletableFuture.completedFuture(
                client.operate(new SetPairState(0, PairState.HALTED)).isDone()));
        run(20);

        bob.send(buy("old", BOB, 1, 10).replace("|54=1", "|54=2")).expect("35=f|55=A|326=2");
        bob.expect("150=0|11=old");
        bob.expect("150=4|11=old|58=stale*");
    }

    @Test
    void aGuardedQuoteTradesUntilItsTimeoutAndNoLonger() {
        firm("MAKER")
                .logOn(1, "|9002=3|9001=8000")
                .send("35=i|117=1|1=3|296=1|302=1|304=1|295=1|299=A|55=A|133=20|135=9")
                .sync();
        ScriptedFirm taker = firm("TAKER").logOn(0, "|9002=4");
        otherPartition().forEach(member -> member.host.pause(OUTAGE));

        run(5000);
        taker.send(buy("early", 4, 1, 20) + "|59=3").expectOnly("150=0", "150=F|11=early|31=20");
        run(4000);
        taker.send(buy("late", 4, 1, 20) + "|59=3").expectOnly("150=0", "150=C|11=late");
    }

    @Test
    void aTimerRunsFromWhenItsPartitionFellSilentThoughNobodyTrades() {
        ScriptedFirm taker = firm("TAKER").logOn(0, "|9002=4");
        ask(client -> client.cancelAfter(3, 1, Duration.ofSeconds(2)));
        fromDesk(new Request().limit(3, 33, 0, Side.SELL, TimeInForce.GTC, 20, 1));
        run(100);
        otherPartition().forEach(member -> member.host.pause(OUTAGE));

        run(2500);

        taker.send(buy("late", 4, 1, 20) + "|59=3").expectOnly("150=0", "150=C|11=late");
    }

    @Test
    void aTimerIsConfirmedOnlyOnceTheOrderLogKnowsOfItAndRunsFromThen() {
        fromDesk(new Request().limit(3, 33, 0, Side.SELL, TimeInForce.GTC, 20, 1));
        run(100);
        orderLog().forEach(member -> member.host.pause(Duration.ofMillis(600)));
        long since = world.nanos();

        ask(client -> client.cancelAfter(3, 1, Duration.ofMillis(300)));

        assertThat(Duration.ofNanos(world.nanos() - since)).isGreaterThanOrEqualTo(Duration.ofMillis(600));
        assertThat(labelsOf(3)).hasSize(1);
        run(500);
        assertThat(labelsOf(3)).isEmpty();
    }

    @Test
    void aBreakersPauseEndsWithoutPartitionZero() {
        ask(client -> client.operate(new SetProtection(0, Protection.NONE.with(new Breaker(1000, 60_000, 2000)))));
        fromDesk(new Request().limit(5, 54, 0, Side.SELL, TimeInForce.GTC, 10, 2));
        fromDesk(new Request().limit(3, 33, 0, Side.BUY, TimeInForce.GTC, 5, 1));
        fromDesk(new Request().limit(5, 55, 0, Side.SELL, TimeInForce.GTC, 5, 1));
        assertThat(labelsOf(3)).hasSize(1);

        machines(Role.FUNDS).subList(0, 3).forEach(member -> member.stop(false, OUTAGE));
        run(4000);

        assertThat(labelsOf(3)).isEmpty();
    }

    @Test
    void aSweepThatTheAbsentPartitionBeganIsFinished() {
        int makers = 3 * cluster.blueprint.tradesPerEntry();
        for (int id = 1; id <= makers; id++) {
            fromDesk(new Request().limit(4, id, 0, Side.BUY, TimeInForce.GTC, 11, 1));
        }
        run(100);
        machines(Role.MATCHING)
                .forEach(twin ->
                        otherPartition().forEach(member -> world.network().cut(twin.host, member.host)));
        fromDesk(new Request().limit(3, 33, 0, Side.SELL, TimeInForce.GTC, 10, makers + 1));
        run(50);
        stopPartition();

        ann.expect("150=F|11=22");
    }

    @Test
    void aYoungVenuesTwinIsRefilledFromItsPeer() {
        otherPartition().forEach(member -> member.stop(false, OUTAGE));
        Machine twin = cluster.holders(ServiceNames.derived(0, 2)).getFirst();
        twin.stop(true, Duration.ofMillis(100));
        twin.host.disk().wipe();
        run(1000);

        await(twin::isLive);
    }

    /** Ann hears of a fill that neither the other twin nor her funds leader has, and then nobody can work it out again. */
    private Machine fillThroughOneTwin() {
        List<String> names = cluster.blueprint.venue().placement().twins().getFirst();
        List<Machine> twins = cluster.machines.stream()
                .filter(machine -> names.contains(machine.process.name()))
                .toList();
        Machine teller = twins.getFirst();
        world.network().cut(teller.host, leader().host);
        orderLog().forEach(member -> world.network().cut(member.host, twins.getLast().host));
        bob.send(buy("hit", BOB, 1, 10).replace("|54=1", "|54=2"));
        ann.expect("150=F|11=22");
        orderLog().forEach(member -> world.network().cut(member.host, teller.host));
        otherPartition().forEach(member -> member.stop(true, OUTAGE));
        return teller;
    }

    private <T> CompletableFuture<T> read(Function<Client, CompletableFuture<T>> question) {
        List<CompletableFuture<T>> asked = new ArrayList<>();
        world.host("reader-" + ++readers).start(platform -> {
            Client reader = new Client(
                    platform,
                    cluster.blueprint.clientOptions(0).accounts(Accounts.none()).refusesStuckReads(),
                    _ -> {});
            asked.add(question.apply(reader));
            return reader;
        });
        await(() -> asked.getFirst().isDone());
        return asked.getFirst();
    }

    private static void assertPending(CompletableFuture<?> read) {
        assertThat(read).isCompletedExceptionally();
        assertThat(read.exceptionNow()).hasMessageStartingWith("results_pending");
    }

    private static long bought(List<Balance> balances) {
        return balances.stream()
                        .filter(row -> row.asset() == 0)
                        .mapToLong(Balance::total)
                        .sum()
                - OPENING;
    }

    private List<Machine> otherPartition() {
        return machines(Role.FUNDS).subList(3, 6);
    }

    private List<Machine> orderLog() {
        return cluster.holders(ServiceNames.ORDER);
    }

    private void stopPartition() {
        otherPartition().stream().skip(1).forEach(member -> member.stop(false, OUTAGE));
        run(2000);
    }
}
