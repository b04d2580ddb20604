package kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import kestrel.client.Client;
import kestrel.pipeline.spec.Role;
import kestrel.protocol.Action;
import kestrel.protocol.PairState;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.operate.SetPairState;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Even accounts are in partition 0. Partition 1, with the odd ones, goes away for a while. */
class FixAbsentPartitionTest extends FixScene {
    private static final Duration OUTAGE = Duration.ofSeconds(15);

    FixAbsentPartitionTest() {
        super(TUNING, Long.MAX_VALUE, 2);
    }

    @Test
    void aSessionLogsOnAndCancelsForTheOtherAccountsAndLaterForAll() {
        ScriptedFirm firm = storedIn(0, "KESTREL").logOn(0, "|9001=60000");
        firm.send(buy("even", 2, 1, 10)).send(buy("odd", 3, 1, 10)).expectOnly("150=0", "150=0");
        firm.logOut();
        stopPartition();

        firm.logOn(1, "|9001=60000");
        firm.send(cancel("c", "even", 2)).expect("150=4|11=c");
        firm.send(cancel("d", "odd", 3)).expect("35=9|11=d|39=0|58=shard_recovering*");
        await(cluster::isLive);
        run(1000);
        firm.send(cancel("d", "odd", 3)).expectOnly("150=4|11=d");
    }

    @Test
    void aCopyOfAnOrderThatTheAbsentPartitionHasIsNotRefused() {
        ScriptedFirm firm = storedIn(0, "KESTREL").logOn(0, "");
        firm.send(buy("first", 3, 1, 10)).expectOnly("150=0");
        machines(Role.MATCHING).forEach(twin -> twin.host.pause(Duration.ofSeconds(2)));
        machines(Role.FUNDS).stream()
                .skip(3)
                .limit(3)
                .forEach(member -> world.network().cut(member.host, gateway(0).host));
        firm.send(buy("odd", 3, 1, 10));
        run(50);
        gateway(0).stop(false, Duration.ofMillis(100));
        world.network().healAll();
        stopPartition();

        firm.logOn(1, "").expect("35=2");
        firm.resend(firm.nextOut - 2);
        await(cluster::isLive);
        firm.expectOnly("150=0|11=odd");
    }

    @Test
    void norIsACopyOfAMassQuote() {
        ScriptedFirm firm = storedIn(0, "KESTREL").logOn(0, "");
        firm.send(buy("first", 3, 1, 5)).expectOnly("150=0");

        resendInAnOutage(firm, () -> firm.send(quote(7, 3, 10) + "|9004=5|9005=1000"));

        assertThat(answersToQuotes(firm)).containsExactlyInAnyOrder("AI 0 applied", "b 0 ");
    }

    @Test
    void butAnotherMessageWithItsIdIs() {
        ScriptedFirm firm = storedIn(0, "KESTREL").logOn(0, "");
        firm.send(quote(7, 3, 10)).sync();

        resendInAnOutage(firm, () -> firm.note(quote(7, 3, 11)));

        assertThat(answersToQuotes(firm)).containsExactly("AI 5 shard_recovering", "b 5 shard_recovering");
    }

    @Test
    void theCopyOfAPullIsNotGivenTheRejectionOfTheQuoteWithItsId() {
        ScriptedFirm firm = storedIn(0, "KESTREL").logOn(0, "");
        firm.send(quote(1, 3, 10)).send(buy("2", 3, 1, 5)).sync();
        ask(client -> client.operate(new SetPairState(0, PairState.CANCEL_ONLY)));
        run(500);
        firm.send(quote(2, 3, 11)).sync();

        resendInAnOutage(firm, () -> firm.send(pull(2, 3)));

        assertThat(answersToQuotes(firm)).containsExactlyInAnyOrder("AI 1 applied", "b 0 ");
        assertThat(answersToQuotes(firm.send(quote(2, 3, 11)))).contains("b 5 pair_cancel_only");
        assertThat(labelsOf(3)).containsExactly("2");
    }

    @Test
    void anOrderWhoseTimerIsOutOfReachIsRefusedAndTheSessionGoesOn() {
        ScriptedFirm firm = storedIn(0, "KESTREL").logOn(0, "|9001=60000");
        firm.send(buy("even", 2, 1, 10)).expectOnly("150=0");
        stopPartition();

        firm.send(buy("odd", 3, 1, 10)).send(buy("odder", 5, 1, 10)).send(cancel("c", "even", 2));
        firm.expect("11=odd|58=shard_recovering*");
        firm.expect("11=odder|58=shard_recovering*");
        assertThat(cluster.isLive()).isFalse();
        await(cluster::isLive);
        firm.expectOnly("150=4|11=c");
    }

    @Test
    void aDropCopyStartsIfItsAccountsAreElsewhere() {
        ann.send(buy("even", 2, 1, 10)).expectOnly("150=0");
        ScriptedFirm copy = storedIn(0, "KESTREL-COPY");
        stopPartition();

        copy.logOn(0, "|9002=2-40%2=0");
        await(cluster::isLive);
        run(1000);
        firm("SELLER")
                .logOn(0, "")
                .send(buy("hit", BOB, 1, 10).replace("|54=1", "|54=2"))
                .sync();
        copy.expectOnly("150=F|11=even");
    }

    @Test
    void aApisReadThatNeedsTheShardsIsRefusedAndOthersAreAnswered() {
        ann.send(buy("even", 2, 1, 10)).expectOnly("150=0");
        stopPartition();
        machines(Role.MATCHING).forEach(twin -> twin.host.pause(OUTAGE));
        List<CompletableFuture<?>> reads = new ArrayList<>();
        world.host("door").start(platform -> {
            Client api = new Client(platform, cluster.blueprint.clientOptions(0).refusesStuckReads(), _ -> {});
            reads.addAll(List.of(api.balances(2), api.balances(4)));
            return api;
        });
        run(4000);

        assertThat(reads.getLast()).isCompleted();
        assertThat(reads.getFirst().exceptionNow()).hasMessageStartingWith("results_pending");
    }

    @Test
    void aMassCancelActsOnceAlthoughTheSessionIsStoredThere() {
        ScriptedFirm firm = storedApartFromAccountTwo();
        firm.send(buy("even", 2, 1, 10)).expectOnly("150=0");
        stopPartition();
        firm.send(massCancel("777"));
        await(cluster::isLive);
        run(1000);
        assertThat(labelsOf(2)).isEmpty();

        assertThat(ask(client -> client.fate(2, 777)).action()).isEqualTo(Action.MASS_CANCEL);
        fromDesk(new Request().limit(2, 77, 0, Side.BUY, TimeInForce.GTC, 10, 1));
        List<Map<Integer, String>> told =
                new ArrayList<>(firm.logOn(1, "|9002=2").sync());
        run(100);
        told.addAll(firm.sync());
        assertThat(told).anyMatch(report -> ScriptedFirm.has(report, "35=r|531=7"));
        assertThat(labelsOf(2)).hasSize(1);
    }

    @Test
    void cancelsAreStillReadIfTheSessionStoreWasSlowBeforeItWentAway() {
        ScriptedFirm firm = storedIn(1, "KESTREL").logOn(0, "");
        List<Machine> members = machines(Role.FUNDS).subList(3, 6);
        members.forEach(member -> member.host.disk().writeTakes(Duration.ofMillis(600)));
        firm.send(buy("two", 2, 1, 10)).expect("150=0");
        stopPartition();

        for (int i = 0; i < 500; i++) {
            firm.send(buy("late-" + i, 4, 1, 10));
        }
        firm.send(cancel("c", "two", 2));
        run(4000);

        assertThat(labelsOf(2)).isEmpty();
    }

    @Test
    void nothingThatWaitsForTheSessionStoreHoldsUpTheOtherAccountsCancels() {
        ScriptedFirm firm = storedIn(1, "KESTREL").logOn(0, "");
        firm.send(buy("odd", 1, 1, 10))
                .send(buy("two", 2, 1, 10))
                .send(buy("four", 4, 1, 10))
                .sync();
        stopPartition();
        for (int i = 0; i < 10; i++) {
            firm.send("35=1|112=anyone");
            run(10);
        }
        firm.send(buy("late", 2, 1, 10)).send(cancel("c", "two", 2)).send(massCancel("KILL"));
        await(cluster::isLive);
        run(1000);
        assertThat(labelsOf(2)).isEmpty();
        assertThat(labelsOf(4)).isEmpty();

        firm.logOn(1, "").sync();
        run(500);
        firm.sync();
        assertThat(labelsOf(1)).isEmpty();
        assertThat(labelsOf(2)).isEmpty();
    }

    @Test
    void aRejectHasItsTargetsNameThoughTheSessionNeverStoredIt() {
        ScriptedFirm firm = cancelUnknownOrderWhileTheSessionStoreIsAway();
        firm.logOn(1, "").expectOnly("35=9|11=c|41=my-order");
        firm.logOn(0, "").expectOnly();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void andThoughNoCopyComes(boolean resets) {
        ScriptedFirm firm = cancelUnknownOrderWhileTheSessionStoreIsAway();
        long begin = Long.parseLong(firm.logOn(1, "").expect("35=2").getOrDefault(7, ""));
        if (resets) {
            firm.logOn(0, "|141=Y");
        } else {
            firm.write(begin, "35=4|43=Y|123=Y|36=" + firm.nextOut);
        }
        firm.expectOnly("35=9|11=c|41=my-order|58=too_late*");
    }

    @Test
    void aReplaceDoesNotOvertakeACopyOfAMassCancel() {
        ScriptedFirm firm = storedApartFromAccountTwo();
        firm.send(buy("a", 2, 1, 10)).expectOnly("150=0");
        firm.hangUp();
        firm.note(massCancel("KILL")).note(replace("r", "a", 2, "11"));

        firm.logOn(1, "|9002=2").expectOnly("35=r|531=7", "150=4|11=a", "35=9|11=r|58=too_late*");
    }

    @Test
    void aSessionOfOnePartitionsAccountsNeedsNoOther() {
        ScriptedFirm firm = storedIn(1, "KESTREL").logOn(0, "|9002=2,4");
        firm.send(buy("a", 2, 1, 10)).expectOnly("150=0");
        stopPartition();

        firm.send("35=1|112=there").expect("35=0|112=there");
        firm.logOn(1, "|9002=2,4").send(massCancel("KILL")).expect("35=r|531=7");

        assertThat(cluster.isLive()).isFalse();
        await(cluster::isLive);
        firm.expectOnly("150=4|11=a");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aRefusedLogonDoesNotDecideWhereItIsStored(int partitionOfName) {
        ScriptedFirm firm = storedIn(partitionOfName, "KESTREL");
        firm.dial(0, "|9002=3|789=50").expect("35=5|58=NextExpectedMsgSeqNum too high*");

        assertIsThenStoredWithAccountTwo(firm);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void norDoesOneForWhoseAccountsNoGatewayHasRoom(int partitionOfName) {
        firm("CROWD").logOn(0, withModuli(2, 16));
        firm("THRONG").logOn(1, withModuli(2, 16));
        ScriptedFirm firm = storedIn(partitionOfName, "KESTREL");
        firm.dial(0, "|9002=1-40%18=1").expect("35=5|58=too_many_connections*");

        assertIsThenStoredWithAccountTwo(firm);
    }

    @Test
    void itsNameStillFindsItUnderOtherAccounts() {
        ScriptedFirm firm = storedIn(1, "KESTREL").logOn(0, "|9002=2");
        firm.send(buy("a", 2, 1, 10)).expectOnly("150=0");
        firm.standby().dial(1, "|9002=3").expect("35=5|58=a session's accounts change only*");
        firm.logOut();
        bobSells(1, 10);

        firm.logOn(1, "|141=Y").expectOnly("150=F|11=a");
    }

    @Test
    void twoFirstLogonsWithDifferentAccountsMakeOneSession() {
        for (int step = 0; step < 60; step++) {
            ScriptedFirm early = firm("RACER-" + step).dial(0, "|141=Y|9002=2");
            world.runFor(Duration.ofNanos(step * 100_000L));
            ScriptedFirm later = early.standby().dial(1, "|141=Y|9002=3");
            run(200);

            early.logOn(0, "|141=Y|9002=2").sync();
            later.dial(1, "|9002=3").expect("35=5|58=a session's accounts change only*");
        }
    }

    @Test
    void aFirstLogonDoesWithoutItsAccountsPartition() {
        stopPartition();

        storedIn(0, "KESTREL").logOn(0, "|9002=3").send(buy("a", 3, 1, 10)).expect("58=shard_recovering*");
    }

    @Test
    void aSessionThatIsStoredThereIsToldSo() {
        stopPartition();
        storedIn(1, "KESTREL").dial(0, "|9002=2").expect("35=5|58=shard_recovering: the funds partition*");
    }

    /** The first gateway dies before it hears the answer to one message, whose copy then meets the absent partition. */
    private void resendInAnOutage(ScriptedFirm firm, Runnable send) {
        machines(Role.MATCHING).forEach(twin -> twin.host.pause(Duration.ofSeconds(2)));
        machines(Role.FUNDS).stream().skip(3).forEach(member -> world.network().cut(member.host, gateway(0).host));
        send.run();
        run(50);
        gateway(0).stop(false, Duration.ofMillis(100));
        world.network().healAll();
        stopPartition();

        firm.logOn(1, "").expect("35=2");
        firm.resend(firm.nextOut - 2);
        await(cluster::isLive);
        run(1000);
    }

    private ScriptedFirm cancelUnknownOrderWhileTheSessionStoreIsAway() {
        ScriptedFirm firm = storedIn(1, "KESTREL").logOn(0, "");
        firm.send(buy("first", 2, 1, 10)).expectOnly("150=0");
        stopPartition();
        firm.send(cancel("c", "my-order", 2));
        run(100);
        gateway(0).stop(false, Duration.ofMillis(100));
        await(cluster::isLive);
        run(1000);
        return firm;
    }

    private void assertIsThenStoredWithAccountTwo(ScriptedFirm firm) {
        firm.logOn(0, "|141=Y|9002=2").sync();
        stopPartition();

        firm.logOn(1, "|9002=2").send("35=1|112=there").expect("35=0|112=there");
    }

    private ScriptedFirm storedApartFromAccountTwo() {
        return storedIn(1, "KESTREL").logOn(0, "").logOn(0, "|141=Y|9002=2");
    }

    private void stopPartition() {
        machines(Role.FUNDS).stream().skip(4).limit(2).forEach(member -> member.stop(false, OUTAGE));
        run(2000);
    }
}
