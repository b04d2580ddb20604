package kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.pipeline.spec.Role;
import kestrel.protocol.Request;
import kestrel.protocol.RequestOptions;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.operate.AddPartition;
import kestrel.protocol.operate.Enrol;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** First Logons, moves, resets and resends bring each fill once, and in order. */
class FixResumeTest extends FixScene {
    @Test
    void aResetBringsWhatTheLastConnectionCouldNotSend() {
        bob.send(buy("offer", BOB, 5, 10).replace("|54=1", "|54=2")).expect("150=0");
        ann.send(buy("seen", 1, 1, 5)).expect("150=0");
        machines(Role.MATCHING).forEach(twin -> twin.host.pause(Duration.ofMillis(100)));
        ann.send(buy("lift", 1, 5, 10)).hangUp();
        run(2000);

        ann.logOn(1, "|141=Y").expectOnly("34=2|150=0|11=lift|97=", "34=3|150=F|97=");
        ann.logOut();
        ann.logOn(0, "|141=Y").expectOnly();
    }

    @Test
    void aResetBringsAsPossResendWhatADeadGatewayMayNotHaveSent() {
        ann.send(buy("a", 1, 2, 10)).expect("150=0");
        run(300);
        machines(Role.FUNDS).forEach(member -> world.network().cut(member.host, gateway(0).host));
        bobSells(1, 10);
        gateway(0).stop(false, Duration.ofMillis(100));
        world.network().healAll();

        ann.logOn(1, "|141=Y").expectOnly("34=2|150=F|97=Y");
        ann.send("35=2|7=2|16=2").expect("34=2|43=Y|97=Y");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aResetBringsTheRejectionsThatAClientWhichDidNotReadWasNeverSent(boolean givenUpOn) {
        world.network().window(4096);
        ann.pauseReading(true);
        for (int i = 0; i < 1000; i++) {
            ann.send(buy("bad " + i, 1, 1, 0));
        }
        ann.send(givenUpOn ? "35=5" : "35=0");
        run(givenUpOn ? 12_000 : 500);

        List<Map<Integer, String>> told = ann.logOn(1, "|141=Y").sync();
        assertThat(told).hasSizeBetween(100, 999);
        assertThat(told.getLast()).containsEntry(11, "bad 999");
        assertThat(told).allMatch(each -> each.containsKey(97) != givenUpOn);
    }

    @Test
    void aHoleThatWasResentIsNotBroughtAgainByAReset() {
        machines(Role.MATCHING).forEach(twin -> twin.host.pause(Duration.ofMillis(100)));
        ann.send(buy("a", 1, 5, 10)).hangUp();
        run(2000);
        ann.logOn(1, "").send("35=2|7=2|16=0").expectOnly("150=0|43=Y");
        ann.logOut();
        ann.logOn(0, "|141=Y").expectOnly();
    }

    @ParameterizedTest
    @ValueSource(strings = {"3,2,1", "1-3", "1-3%2=1,2,2"})
    void theSameAccountsMayBeSpelledOtherwise(String accounts) {
        ScriptedFirm firm = firm("SPELLER").logOn(0, "|9002=1,2,3");
        firm.send(buy("a", 1, 2, 10)).expect("150=0");
        firm.logOut();
        bobSells(1, 10);
        firm.logOn(1, "|141=Y|9002=" + accounts).expectOnly("150=F");
        firm.logOut();
        firm.logOn(0, "|9002=1,2,3").logOut();
        firm.dial(0, "|9002=1-3%2=1").expect("35=5|58=a session's accounts*");
    }

    /** QuickFIX (C++) counts every Logout that has the session's CompIDs. */
    @Test
    void aRefusalThatAnEngineCouldCountComesFromOutsideTheSession() {
        ann.logOut();
        ann.dial(0, "|789=99").expect("35=5|34=1|49=KESTREL-REFUSED|58=NextExpected*");
        ann.credential += "mistyped";
        ann.dial(0, "").expect("35=5|34=1|49=KESTREL-REFUSED|58=bad_key*");
        ann.dial(0, "|141=Y").expect("35=5|34=1|49=KESTREL|58=bad_key*");
    }

    @Test
    void aGatewayThatHasNotHeardOfANewPartitionStillReportsTheSessionsOrders() {
        List<ProcessSpec> members = addMembersAndOrderLog();
        machines(Role.FUNDS).forEach(member -> world.network().cutBothWays(member.host, gateway(0).host));
        run(5000);
        ask(client -> client.operate(new AddPartition(
                0, 1, members.stream().map(ProcessSpec::enrolment).toList())));
        await(() -> cluster.wiring().venue().listing().partitions() == 2);
        run(3000);

        ScriptedFirm firm = firm("LATE").logOn(0, "");
        firm.send(buy("a", 1, 1, 10)).expectOnly("150=0|11=a");
        firm.send(buy("b", 2, 1, 10)).expectOnly("150=0|11=b");
    }

    /** Some attach to the parent after its log has forked, and so get other numbers in the new partition. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void sessionsThatLogOnDuringASplitGetTheirOwnReportsAndNoOthers(boolean gatewayDies) {
        List<ProcessSpec> members = addMembersAndOrderLog();
        run(500);
        machines(Role.FUNDS).stream()
                .filter(member -> members.contains(member.process))
                .forEach(member -> world.network().impair(member.host, Duration.ofMillis(20), 0));
        AddPartition split = new AddPartition(
                0, 1, members.stream().map(ProcessSpec::enrolment).toList());
        ask(client -> CompletableFuture.completedFuture(client.operate(split).isDone()));
        List<ScriptedFirm> firms = new ArrayList<>();
        while (cluster.wiring().venue().listing().partitions() == 1) {
            assertThat(firms).hasSizeLessThan(200);
            firms.add(firm("EARLY-" + firms.size()).dial(0, ""));
            run(80);
        }
        run(2000);
        firms.forEach(firm -> firm.expect("35=A"));
        long account = cluster.wiring().venue().listing().partitionOf(1) == 1 ? 1 : 2;
        for (int i = 0; i < 5; i++) {
            firms.add(firm("LATE-" + i).logOn(0, ""));
        }

        machines(Role.MATCHING).forEach(twin -> twin.host.pause(Duration.ofMillis(300)));
        firms.forEach(firm -> firm.send(buy(firm.host.name(), account, 1, 10)));
        run(200);
        if (gatewayDies) {
            gateway(0).stop(false, Duration.ofMillis(100));
            run(200);
            firms.forEach(firm -> firm.logOn(1, ""));
        }
        firms.forEach(firm -> firm.expectOnly("150=0|11=" + firm.host.name()));
    }

    @Test
    void aTradeCancelSaysWhatBecameOfItsOrderAfterAReset() {
        ann.send(buy("bid", 1, 10, 10)).expect("150=0");
        ScriptedFirm taker = firm("TAKER").logOn(0, "");
        taker.send(buy("ask", 2, 4, 10).replace("|54=1", "|54=2")).sync();
        for (ScriptedFirm firm : List.of(ann, taker)) {
            firm.sync();
            firm.logOut();
            firm.logOn(0, "|141=Y").logOut();
            firm.logOn(1, "");
        }
        reverse(1);
        for (ScriptedFirm firm : List.of(ann, taker)) {
            assertThat(firm.sync())
                    .extracting(each -> each.get(1) + " " + each.get(150) + each.get(39))
                    .containsExactlyInAnyOrder("1 H1", "2 H2");
        }
    }

    @Test
    void aTradeCancelDoesNotGuessHowAForgottenOrderEnded() {
        // Funds keeps no receipt of a plain order.
        fromDesk(new Request().limit(1, 7, 0, Side.BUY, TimeInForce.GTC, 10, 4));
        bobSells(1, 10);
        bobSells(3, 10);
        ScriptedFirm copy = dropCopy().logOn(0, "|9002=1");
        reverse(1);
        copy.expectOnly("150=H|39=B|14=1|151=0");
        reverse(2);
        copy.expectOnly("150=H|39=2|14=4|151=0");
    }

    @Test
    void aTradeCancelIsNotAboutALaterOrderWithTheSameId() {
        ScriptedFirm early = dropCopy().logOn(0, "|9002=1");
        fromDesk(new Request().limit(1, 7, 0, Side.BUY, TimeInForce.GTC, 10, 1));
        bobSells(1, 10);
        ScriptedFirm between = new ScriptedFirm(world, "BETWEEN", "KESTREL-COPY").logOn(0, "|9002=1");
        fromDesk(new Request().limit(1, 7, 0, Side.BUY, TimeInForce.GTC, 3, 50));
        ScriptedFirm late = new ScriptedFirm(world, "LATE", "KESTREL-COPY").logOn(0, "|9002=1");
        early.sync();
        between.sync();
        reverse(1);

        List.of(early, between, late).forEach(copy -> copy.expectOnly("150=H|44=10|38=1|14=1|151=0|39=2"));
    }

    @Tag("slow")
    @Test
    void aSessionIsDroppedForRoomOnlyOnceItHasConfirmedItsFillsAndStillHearsOfTheirReversal() {
        ScriptedFirm tidy = firm("TIDY").logOn(0, "|9002=2");
        tidy.send(buy("a", 2, 1, 11)).expect("150=0");
        ann.send(buy("a", 1, 1, 10)).expect("150=0");
        bobSells(1, 11);
        bobSells(1, 10);
        tidy.expect("150=F");
        tidy.logOut();
        ann.hangUp();
        run(2000);
        for (int batch = 0; batch < 42; batch++) {
            int first = batch * 100;
            List<ScriptedFirm> crowd = IntStream.range(first, first + 100)
                    .mapToObj(each ->
                            firm("CROWD-" + each).dial(each % 2, "|9002=3").send("35=5"))
                    .toList();
            crowd.forEach(each -> List.of("35=A", "35=5").forEach(each::expect));
            run(300);
            crowd.forEach(each -> each.host.kill());
        }

        ann.logOn(1, "").send("35=2|7=3|16=3").expect("150=F");
        tidy.dial(1, "|9002=2").expect("35=5|58=session_expired*");
        tidy.logOn(1, "|141=Y|9002=2");
        reverse(1);
        tidy.expectOnly("150=H|39=2|58=reversed own=unknown");
    }

    @ParameterizedTest
    @ValueSource(strings = {"1", "1,10-30"})
    void aNewDropCopyLeavesNoFillOutBetweenOthers(String accounts) {
        for (long id = 1; id <= 4; id++) {
            Request bid = new Request().limit(1, id, 0, Side.BUY, TimeInForce.GTC, 10, 1);
            fromDesk(id == 2 ? bid : bid.with(RequestOptions.NONE.withLabel("quote-" + id)));
        }
        // The listing waits for this order, and so for its shard.
        cluster.holders("shard-1").forEach(twin -> twin.host.pause(Duration.ofMillis(600)));
        fromDesk(new Request().limit(1, 77, 1, Side.BUY, TimeInForce.GTC, 10, 1));
        ScriptedFirm copy = dropCopy().dial(0, "|9002=" + accounts);
        run(100);
        for (long id = 1; id <= 3; id++) {
            fromDesk(new Request().limit(2, id, 0, Side.SELL, TimeInForce.GTC, 10, 1));
        }
        copy.expect("35=A");
        bobSells(1, 10);
        copy.expectOnly("150=F|527=4");
    }

    @ParameterizedTest
    @ValueSource(strings = {"1", "1,10-30"})
    void aDropCopyThatWasListedAheadOfItsGatewayCountsNoFillTwiceAfterAMove(String accounts) {
        fromDesk(new Request().limit(1, 1, 0, Side.BUY, TimeInForce.GTC, 10, 10));
        run(100);
        for (Machine gateway : machines(Role.GATEWAY)) {
            machines(Role.MATCHING).forEach(twin -> world.network().cut(twin.host, gateway.host));
        }
        fromDesk(new Request().limit(2, 1, 0, Side.SELL, TimeInForce.GTC, 10, 4));
        ScriptedFirm copy = dropCopy().logOn(0, "|9002=" + accounts);
        copy.hangUp();
        copy.logOn(1, "|9002=" + accounts);
        world.network().healAll();
        run(3000);
        bobSells(6, 10);
        copy.expectOnly("150=F|32=6|14=10|151=0");
    }

    @Test
    void aDropCopyOfManyAccountsOpensWithinItsKeysRate() {
        for (long account = 1; account <= ACCOUNTS; account++) {
            fromDesk(new Request().limit(account, 1, 0, Side.BUY, TimeInForce.GTC, account, 2));
        }
        ScriptedFirm copy = limited(dropCopy(), 2).logOn(0, "|9002=10-" + ACCOUNTS);
        bobSells(1, ACCOUNTS);
        copy.expectOnly("150=F|14=1|151=1");
    }

    @Tag("slow")
    @Test
    void theLatestReportsOfALargeSessionStayForResendingThroughAMove() {
        for (int batch = 0; batch < 20; batch++) {
            for (int i = 0; i < 1000; i++) {
                ann.send(buy("%024d-%023d".formatted(batch, i), 1, 1, 1));
            }
            ann.sync();
        }
        List<String> before = List.of();
        for (int round = 0; round < 200; round++) {
            if (round % 50 == 49) {
                ann.logOn(round / 50 % 2, "").sync();
            }
            for (int i = 0; i < 100; i++) {
                ann.send(buy("%024d+%023d".formatted(round, i), 2, 1, 1) + "|59=3");
            }
            List<String> made =
                    ann.sync().stream().map(report -> report.get(17)).toList();
            ann.sync();
            ann.send("35=2|7=" + (ann.lastIn - 500) + "|16=0");
            assertThat(ann.sync())
                    .extracting(report -> report.get(17))
                    .containsAll(before)
                    .containsAll(made);
            before = made;
        }
    }

    /** The gateway's place stands still behind a resend, while the session store is restated and the client confirms all before it. */
    @Test
    void aTrimMayPassThePlaceFromWhichTheGatewaySends() {
        world.network().window(4096);
        // A long list moves the restatement a little beyond the second question.
        ann.logOn(0, "|141=Y|9002=1" + ",1".repeat(40));
        String rejected = buy("x".repeat(400), 1, 1, 1);
        for (int questions = 0; questions < 2; ) {
            ann.send(rejected);
            run(5);
            questions += ann.skipToLast().containsKey(112) ? 1 : 0;
        }
        ann.pauseReading(true);
        ann.send("35=2|7=1|16=0");
        for (int i = 0; i < 400; i++) {
            ann.send("35=0|112=confirm-" + ann.lastIn);
            run(2);
        }
        for (int i = 0; i < 3000; i++) {
            ann.send(rejected);
        }
        run(500);
        ann.pauseReading(false);
        assertThat(ann.sync()).filteredOn(report -> !report.containsKey(43)).hasSize(3000);
    }

    @Test
    void aLogoutAndAHangUpConfirmNothing() {
        for (int i = 0; i < 20_000; i++) {
            ann.send(buy("%024d-%023d".formatted(1, i), 1, 1, 1) + "|59=3");
        }
        run(3000);
        ann.send("35=5");
        run(50);
        ann.hangUp();
        run(500);

        ann.logOn(1, "").send("35=2|7=2|16=2");
        assertThat(Stream.generate(ann::next)
                        .filter(each -> each.containsKey(43))
                        .findFirst()
                        .orElseThrow())
                .containsEntry(150, "0");
    }

    @Test
    void aSessionThatTakesAnAccountBackHearsOfItsOrdersThereAgain() {
        ann.send(buy("ends", 2, 1, 11)).send(buy("stays", 2, 5, 10)).sync();
        ann.logOn(0, "|141=Y|9002=1").expectOnly("148=cursor_expired");
        bobSells(1, 11);
        bobSells(1, 10);
        run(3000);
        ann.logOn(1, "|141=Y|9002=1-2").expectOnly("148=cursor_expired");
        bobSells(1, 10);
        ann.expectOnly("150=F|11=stays|14=2");
        ann.send(replace("r", "ends", 2, "10.5")).expectOnly("35=9|39=2");
        ann.send(massCancel("m")).expectOnly("35=r", "150=4|11=stays");
    }

    @Test
    void aResetBringsNoNumberOfAMessageFromBeforeIt() {
        leader().host.pause(Duration.ofMillis(100));
        ann.send("35=D|11=malformed").send("35=R|131=unsupported|146=1|55=A").hangUp();
        run(2000);
        ann.logOn(1, "|141=Y").expectOnly("35=j|45=");
    }

    private List<ProcessSpec> addMembersAndOrderLog() {
        cluster.addOrderMembers().forEach(member -> ask(client -> client.operate(new Enrol(member.enrolment()))));
        return cluster.addMembers();
    }
}
