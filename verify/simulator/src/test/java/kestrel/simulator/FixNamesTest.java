package kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Map;
import java.util.stream.IntStream;
import kestrel.pipeline.spec.Role;
import kestrel.protocol.Request;
import kestrel.protocol.RequestOptions;
import kestrel.protocol.Side;
import kestrel.protocol.TextIds;
import kestrel.protocol.TimeInForce;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A ClOrdID means one order for as long as it can be used. */
class FixNamesTest extends FixScene {
    @ParameterizedTest
    @ValueSource(strings = {"10.5", "100000000"})
    void aCancelThatNamesAReplaceWhichWasTurnedDownEndsTheOrder(String price) {
        ann.send(buy("a", 1, 10, 10)).expect("150=0");
        ann.send(replace("b", "a", 1, price)).expect("35=9|11=b");
        ann.logOn(1, "").send(cancel("c", "b", 1)).expectOnly("150=4|11=c|41=a");
    }

    @Test
    void theNameOfAnOpenOrderIsNotGivenToAnother() {
        ann.send(buy("1", 1, 10, 10)).send(buy("5", 1, 10, 10)).expectOnly("150=0", "150=0");
        // Funds keeps no receipt of this, as of a replace that it has forgotten.
        fromDesk(new Request().replace(1, 2, 0, 1, 11, 10).with(RequestOptions.NONE.withLabel("2")));
        ann.expectOnly("150=5|11=2");

        ann.send(replace("2", "5", 1, "12")).expectOnly("35=9|58=duplicate_id*");
        ann.send(buy("2", 1, 1, 10)).expectOnly("150=8|58=duplicate_id");
        ann.send(cancel("c", "2", 1)).expectOnly("150=4|37=1");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDropCopyKeepsTheNameThatAReplaceGaveAnOrderWithNoLabel(boolean isTracked) {
        ScriptedFirm copy = dropCopy().logOn(0, "|9002=1");
        Request order = new Request().limit(1, 7, 0, Side.BUY, TimeInForce.GTC, 9, 10);
        fromDesk(
                isTracked ? order.withOnce() : order,
                new Request().replace(1, 8, 0, 7, 10, 10).withLabel("second"));
        copy.expectOnly("150=0|11=7", "150=5|11=second|41=7");

        copy.logOn(1, "|9002=1");
        fromDesk(new Request().replace(1, 9, 0, 7, 11, 10));
        bobSells(1, 11);
        fromDesk(new Request().cancel(1, 10, 0, 7));
        fromDesk(new Request().limit(1, 7, 0, Side.BUY, TimeInForce.GTC, 9, 10).withLabel(isTracked ? "other" : ""));
        assertThat(copy.settle())
                .extracting(report -> report.get(150) + " " + report.get(11))
                .startsWith("5 second", "F second", "4 second")
                .doesNotContain("0 second");
    }

    @Test
    void aResentReplaceLeavesNoNameBehind() {
        ann.send(buy("1", 1, 10, 10)).expect("150=0");
        loseAnswersTo(() -> ann.send(replace("2", "1", 1, "11")).send(cancel("3", "2", 1)));
        ann.logOn(1, "").expectOnly("150=5", "150=4");

        // An id that funds takes again, since the order has ended and this one is not marked once.
        fromDesk(new Request().limit(1, 1, 0, Side.BUY, TimeInForce.GTC, 5, 1));
        ann.send(buy("1", 1, 1, 1)).expectOnly("150=8");
        ann.send(cancel("4", "2", 1)).expectOnly("35=9");
        assertThat(labelsOf(1)).hasSize(1);
    }

    @Test
    void anOrderGoesByTheLabelThatAnotherApiGaveIt() {
        ann.send(buy("1", 1, 10, 10)).expect("150=0");
        fromDesk(new Request().replace(1, 2, 0, 1, 11, 10).with(RequestOptions.NONE.withLabel("desk")));
        ann.expectOnly("150=5|11=desk|41=1");
        ann.logOn(1, "").send(cancel("c", "desk", 1)).expectOnly("150=4|37=1|41=desk");
    }

    @Test
    void anOrderKeepsItsNameIfAnotherApiGivesItThatOfAnotherOrder() {
        ann.send(buy("1", 1, 10, 10)).send(buy("other", 1, 10, 5)).expectOnly("150=0", "150=0");
        fromDesk(new Request().replace(1, 2, 0, 1, 11, 10).with(RequestOptions.NONE.withLabel("other")));
        bobSells(1, 11);
        ann.expectOnly("150=5|11=1|37=1", "150=F|11=1");
        ann.send("35=AF|584=all|585=7|1=1").expectOnly("11=1|44=11", "11=other|44=5");
    }

    @Test
    void aCopyThatNamesAnEarlierReplaceGetsNoSecondAnswer() {
        ann.send(buy("a", 1, 10, 10)).send(replace("b", "a", 1, "11")).expectOnly("150=0", "150=5");
        run(3000);
        loseAnswersTo(() -> ann.send(replace("c", "b", 1, "12")).send(cancel("d", "c", 1)));
        ann.logOn(1, "").expectOnly("150=5|11=c", "150=4|11=d");
    }

    @Test
    void aCopyUnderAnotherSessionsClOrdIdIsADuplicate() {
        ScriptedFirm other = firm("OTHER").logOn(0, "|9002=1");
        other.send(buy("theirs", 1, 1, 10))
                .send(cancel("c", "theirs", 1))
                .send(massCancel("m"))
                .sync();
        ann.send(onB(buy("a", 1, 1, 10))).expect("150=0");
        ann.hangUp();
        ann.note(onB(cancel("c", "a", 1))).note(massCancel("m").replace("530=7", "530=1|55=B"));
        ann.logOn(1, "").expectOnly("35=9|58=duplicate_id*", "35=r|531=0|58=duplicate_id");
    }

    @Test
    void aCancelRejectSaysWhatTheOrderIsAlsoAfterAMove() {
        ann.send(buy("a", 1, 10, 10)).send(replace("b", "a", 1, "0")).expectOnly("35=9|39=A", "150=0");
        bobSells(10, 10);
        ann.expectOnly("150=F|39=2");
        ann.logOn(1, "").sync();
        machines(Role.MATCHING).forEach(twin -> twin.host.pause(Duration.ofMillis(1800)));
        ann.send(cancel("c", "a", 1)).send(cancel("d", "nothing", 1));
        run(10);
        ann.hangUp();
        run(1100);
        ann.logOn(0, "").expectOnly("35=9|39=2|102=0|41=a", "35=9|39=8|102=1|41=nothing");
    }

    @Test
    void aReplaceMayRepeatItsOrdersExpiryButNotChangeIt() {
        String expiry = "|59=6|126=" + ann.time(Duration.ofHours(1));
        ann.send(buy("a", 1, 10, 10) + expiry)
                .send(replace("b", "a", 1, "11") + expiry)
                .expectOnly("150=0", "150=5");
        ann.logOn(1, "").send(replace("c", "b", 1, "12") + expiry).expectOnly("150=5");
        ann.send(replace("d", "c", 1, "13") + "|59=6|126=" + ann.time(Duration.ofSeconds(1)))
                .expectOnly("35=9|58=bad_time*");
    }

    @Test
    void soMayThatOfAnotherSession() {
        String expiry = "|59=6|126=" + ann.time(Duration.ofHours(1));
        ann.send(buy("a", 1, 10, 10) + expiry).expectOnly("150=0");

        ScriptedFirm other = firm("BACKUP").logOn(1, "");
        other.send(replace("x", "a", 1, "12") + "|59=6|126=" + ann.time(Duration.ofSeconds(1)))
                .expectOnly("35=9|58=bad_time*");
        other.send(replace("b", "a", 1, "11") + expiry).expectOnly("150=5");
    }

    @Test
    void anOrderThatWaitsInFundsIsPendingNewOnceItIsAccepted() {
        bob.send(buy("offer", BOB, 5, 10).replace("|54=1", "|54=2")).expect("150=0");
        delayResultsAndHoldReports();
        ann.send(buy("a", 1, 1, 5))
                .send(buy("m", 1, 1, 10).replace("|40=2", "|40=1").replace("|44=10", ""));
        ann.send("35=H|11=m|1=1").expect("150=I|39=A");
    }

    @Test
    void anOrderThatWaitsInFundsAndIsRejectedIsNeverPendingNew() {
        machines(Role.MATCHING).forEach(twin -> twin.host.pause(Duration.ofMillis(100)));
        ann.send(buy("a", 1, 1, 5)).send(buy("dear", 1, 1000, 1000)).send("35=H|11=dear|1=1");
        run(500);
        assertThat(ann.sync())
                .filteredOn(each -> ScriptedFirm.has(each, "150=I"))
                .singleElement()
                .matches(status -> ScriptedFirm.has(status, "39=8|58=insufficient_funds"));
    }

    @Test
    void aPendingOrdersStatusHasItsOwnSidePairAndQuantity() {
        bob.send(buy("offer", BOB, 5, 10).replace("|54=1", "|54=2")).expect("150=0");
        delayResultsAndHoldReports();
        ann.send(buy("a", 1, 1, 5))
                .send(buy("m", 1, 1, 10).replace("|40=2", "|40=1").replace("|44=10", ""))
                .send(onB(buy("s", 1, 7, 10)).replace("|54=1", "|54=2"));
        ann.send("35=H|11=s|1=1").expect("150=I|39=A|54=2|55=B|151=7");
    }

    @Test
    void aStatusNeverTakesAFillBack() {
        ann.send(buy("big", 1, 200, 10)).expect("150=0");
        for (int i = 0; i < 200; i++) {
            bob.send(buy("hit" + i, BOB, 1, 10).replace("|54=1", "|54=2"));
            ann.send("35=H|11=big|1=1");
            world.runFor(Duration.ofNanos(200_000));
        }
        run(100);
        assertThat(ann.sync()).hasSize(400).satisfies(reports -> {
            long filled = 0;
            for (Map<Integer, String> report : reports) {
                long told = Long.parseLong(report.getOrDefault(14, ""));
                assertThat(told).isGreaterThanOrEqualTo(filled);
                filled = ScriptedFirm.has(report, "150=F") ? told : filled;
            }
        });
    }

    @Test
    void aClOrdIdThatSharesItsHashWithAnothersDoesNotNameThatOrder() {
        String one = "ORD-9024f72a73d94";
        String other = "ORD-e426138201430";
        ann.send(buy(one, 1, 10, 10)).expect("150=0");
        ann.send(buy(other, 1, 3, 9)).expectOnly("150=8|39=8");
        ann.send(cancel("c", other, 1)).expectOnly("35=9|39=8");
        ann.send(replace("b", one, 1, "11")).expectOnly("150=5");
        ann.logOn(1, "").send(cancel("d", other, 1)).expectOnly("35=9|39=8");
        ann.send(cancel("e", one, 1)).expectOnly("150=4");
    }

    @Test
    void norDoesItInAnotherSessionWhateverTheOrderIsCalledNow() {
        String one = "ORD-9024f72a73d94";
        String other = "ORD-e426138201430";
        ann.send(buy(one, 1, 10, 10)).send(replace("b", one, 1, "11")).expectOnly("150=0", "150=5");
        machines(Role.FUNDS).forEach(member -> member.stop(false, Duration.ofMillis(100)));
        run(2000);
        await(cluster::isLive);
        ScriptedFirm second = firm("SECOND").logOn(1, "");

        second.send(cancel("c", other, 1)).expectOnly("35=9|39=8|102=1|58=bad_id*");
        second.send(replace("d", other, 1, "12")).expectOnly("35=9|58=bad_id*");
        second.send(cancel("e", one, 1)).expectOnly("150=4|44=11");
    }

    /** Earlier releases gave an order its text as a label, and no second hash. */
    @Test
    void norAnOrderWithoutASecondHashWhileItHasItsFirstLabel() {
        String one = "ORD-9024f72a73d94";
        long id = TextIds.narrow(TextIds.hash(one));
        fromDesk(new Request()
                .limit(1, id, 0, Side.BUY, TimeInForce.GTC, 10, 10)
                .with(RequestOptions.NONE.withOnce().withLabel(one)));

        ann.send(cancel("c", "ORD-e426138201430", 1)).expectOnly("35=9|58=bad_id*");
        ann.send(replace("d", one, 1, "11")).expectOnly("150=5");
        ann.send(cancel("e", one, 1)).expectOnly("150=4|44=11");
    }

    @Test
    void aDuplicateHasTheStateOfTheOrderThatHasItsClOrdId() {
        ann.send(buy("a", 1, 10, 10)).expect("150=0");
        bobSells(4, 10);
        ann.send(buy("a", 1, 3, 9)).expectOnly("150=F", "150=8|103=6|39=1|14=4|151=6|17=R*");
        bobSells(6, 10);
        ann.send(buy("a", 1, 3, 9)).expectOnly("150=F", "150=8|39=2|14=10");
    }

    @Test
    void aCancelRejectSaysWhatAnOrderFromElsewhereIs() {
        ScriptedFirm other = firm("OTHER").logOn(1, "");
        other.send(buy("filled", 1, 1, 12)).send(buy("begun", 1, 10, 11)).send(buy("resting", 1, 10, 10));
        other.send(buy("gone", 1, 1, 9)).send(cancel("c", "gone", 1)).sync();
        bobSells(1, 12);
        bobSells(4, 11);

        Map.of("filled", "2|102=99", "begun", "1|102=99", "resting", "0|102=99", "gone", "4|102=99", "none", "8|102=1")
                .forEach((target, status) -> ann.send(replace("for " + target, target, 1, "10.5"))
                        .expectOnly("35=9|58=off_tick*|39=" + status));
    }

    @Test
    void aChangeIsRefusedWithoutAStatusIfNobodyCanTellIt() {
        fromDesk(new Request().limit(1, 7, 1, Side.BUY, TimeInForce.GTC, 10, 10));
        cluster.holders("shard-1").forEach(twin -> twin.stop(false, Duration.ofHours(1)));
        ann.send(onB(cancel("waits", "nothing", 1)));
        run(3000);

        ann.send(onB(replace("r", "7", 1, "11"))).expect("35=j|372=G|379=r|58=shard_recovering retry=Y");
    }

    @Test
    void aCancelThatComesTooLateSaysHowItsOrderEndedHoweverManyEndedSince() {
        IntStream.range(0, 3000).forEach(each -> ann.send(buy("order " + each, 1, 1, 10)));
        ann.sync();
        fromDesk(new Request().limit(2, 1, 0, Side.SELL, TimeInForce.IOC, 10, 3000));
        ann.sync();

        IntStream.range(0, 3000).forEach(each -> ann.send(cancel("cancel " + each, "order " + each, 1)));
        assertThat(ann.sync()).hasSize(3000).allMatch(reject -> ScriptedFirm.has(reject, "35=9|39=2|102=0"));
    }

    @Test
    void anOrderThatFirstArrivesAsACopyIsADuplicateIfItsClOrdIdIsTaken() {
        firm("OTHER").logOn(0, "").send(buy("taken", 1, 1, 10)).expect("150=0");
        ann.send(buy("own", 1, 1, 10)).expect("150=0");
        ann.hangUp();
        ann.note(buy("taken", 1, 1, 10));
        ann.logOn(1, "").expectOnly("150=8|11=taken|58=duplicate_id");
    }

    @Test
    void aCancelThatFirstArrivesAsACopyKeepsItsTargetsNameThroughAMove() {
        machines(Role.MATCHING).forEach(twin -> twin.host.pause(Duration.ofMillis(1800)));
        ann.hangUp();
        ann.note(cancel("c", "my-order", 1));
        ann.logOn(1, "").expect("35=2");
        ann.resend(2);
        run(50);
        ann.logOn(0, "").expectOnly("35=9|41=my-order");
    }

    @Test
    void aMassCancelThatFirstArrivesAsACopyIsADuplicateIfItsClOrdIdIsTaken() {
        ann.send(buy("a", 1, 1, 10)).send(massCancel("KILL")).sync();
        ann.send(buy("b", 1, 1, 10)).expectOnly("150=0");
        ann.hangUp();
        ann.note(massCancel("KILL"));
        ann.logOn(1, "").expectOnly("35=r|531=0|58=duplicate_id");
    }

    @Test
    void aReplaceCannotAskForAnotherSideOrAnInstructionThatTheVenueLacks() {
        ann.send(buy("a", 1, 10, 10)).send(replace("b", "a", 1, "11") + "|54=2").expectOnly("35=3|371=54", "150=0");
        ann.send(replace("c", "a", 1, "11") + "|18=G").expectOnly("35=3|371=18");
        ann.logOn(1, "").send(replace("d", "a", 1, "11") + "|18=6").expectOnly("35=3|371=18");
        ann.send(buy("p", 1, 10, 10) + "|18=6").expectOnly("150=0");
        ann.send(replace("q", "p", 1, "11") + "|18=6").expectOnly("150=5");
    }

    @Test
    void aReplaceOfAnotherSessionsOrderIsHeldToItsSideAndToPostOnly() {
        bob.send(buy("offer", BOB, 5, 20).replace("|54=1", "|54=2")).expect("150=0");
        ann.send(buy("a", 1, 10, 10)).expect("150=0");
        ScriptedFirm other = firm("OTHER").logOn(1, "");

        other.send(replace("b", "a", 1, "20") + "|54=2").expectOnly("35=9|39=0|58=bad_id*");
        other.send(replace("c", "a", 1, "20") + "|18=6").expectOnly("35=9|39=0|58=would_cross*");
        other.send(replace("d", "a", 1, "19") + "|54=1|18=6").expectOnly("150=5|14=0");
        other.send(replace("e", "a", 1, "20")).expectOnly("150=5", "150=F|32=5");
    }

    @Test
    void aCancelOfARefusedOrderKeepsItsTargetsNameThroughAMove() {
        cluster.holders("shard-0").forEach(twin -> twin.stop(false, Duration.ofSeconds(6)));
        run(2000);
        ann.send(buy("my-order", 1, 1, 10)).send(cancel("c", "my-order", 1)).expect("150=8");
        run(100);
        ann.logOn(1, "");
        await(cluster::isLive);
        ann.expectOnly("35=9|41=my-order");
    }

    @Test
    void aTargetsNameThatNoOrderCanHaveIsUnknown() {
        String name = "x".repeat(500);

        ann.send(cancel("c", name, 1)).expectOnly("35=9|39=8|102=1|58=bad_id*|41=" + name);
    }

    @Test
    void aCancelKeepsItsTargetsNameWhateverElseUsesItsClOrdId() {
        machines(Role.MATCHING).forEach(twin -> twin.host.pause(Duration.ofMillis(100)));
        ann.send(cancel("c", "one", 1)).send(cancel("c", "two", 2)).send(cancel("c", "three", 1));

        run(500);
        assertThat(ann.sync()).extracting(each -> each.get(41)).containsExactlyInAnyOrder("one", "two", "three");
    }

    @Test
    void theStatusOfAnEndedOrderIsNotThatOfAPlainOneWhichHasTakenItsId() {
        ann.send(buy("5", 1, 1, 10)).expect("150=0");
        bobSells(1, 10);
        ann.expectOnly("150=F|39=2");
        fromDesk(new Request().limit(1, 5, 1, Side.BUY, TimeInForce.GTC, 10, 70));

        ann.send("35=H|11=5|1=1").expectOnly("150=I|39=2|55=A");
        firm("OTHER")
                .logOn(1, "")
                .send(buy("5", 1, 1, 10).replaceFirst("\\|", "|97=Y|"))
                .expectOnly("150=I|39=2|55=A");
    }

    /** An order that needs results waits in funds for a while, and no report follows its acceptance. */
    private void delayResultsAndHoldReports() {
        for (Machine twin : machines(Role.MATCHING)) {
            twin.host.pause(Duration.ofMillis(100));
            machines(Role.GATEWAY).forEach(gateway -> world.network().cut(twin.host, gateway.host));
        }
    }
}
