package kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import kestrel.protocol.Request;
import kestrel.protocol.RequestOptions;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.operate.RevokeKey;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What is resent or tried again acts as its first copy would have, or not at all. */
class FixCopiesTest extends FixScene {
    @Test
    void aResentMassCancelCoversTheAccountsThatItsFirstCopyDid() {
        ann.send(buy("before", 1, 1, 10)).expect("150=0");
        // A new order can wait for the session's store to be confirmed, which the cut would prevent.
        run(50);
        loseAnswersTo(() -> {
            ann.send(massCancel("m"));
            // So would it if it came just after the mass cancel's block was sealed, too soon for a block of its own.
            run(1);
            ann.send(buy("after", 2, 1, 10));
        });
        assertThat(labelsOf(2)).containsExactly("after");
        ann.logOn(1, "").sync();
        assertThat(labelsOf(1)).isEmpty();
        assertThat(labelsOf(2)).containsExactly("after");
    }

    @Test
    void anOrderWaitsForTheAnswerToAMassCancelOfItsAccount() {
        ann.send(buy("before", 1, 1, 10)).expect("150=0");
        loseAnswersTo(() -> ann.send(massCancel("m") + "|1=1").send(buy("after", 1, 1, 10)));
        assertThat(labelsOf(1)).isEmpty();
        ann.logOn(1, "").expectOnly("150=4|11=before", "35=r|531=7", "150=0|11=after");

        ann.send(massCancel("n") + "|1=1")
                .send(buy("last", 1, 1, 10))
                .expectOnly("35=r|531=7", "150=4|11=after", "150=0|11=last");
        assertThat(labelsOf(1)).containsExactly("last");
    }

    @Test
    void aCopyIsNotPlacedAfterALaterMassCancelFromAnotherApi() {
        ann.hangUp();
        ann.note(buy("99", 1, 1, 10));
        run(1000);
        fromDesk(new Request().massCancel(1, 77, Request.ALL_PAIRS).with(RequestOptions.NONE.withOnce()));

        ann.logOn(1, "").expectOnly("150=8|11=99|58=not_received");
    }

    @Test
    void norAfterAnotherSessionsMassCancelThatWasSlowToBeResent() {
        ScriptedFirm risk = firm("RISK").logOn(0, "");
        ann.hangUp();
        risk.hangUp();
        ann.note(buy("quote", 1, 1, 10));
        run(500);
        risk.note(massCancel("m") + "|1=1");
        risk.dial(1, "").pauseReading(true);
        run(1500);
        risk.pauseReading(false);
        risk.expect("35=A");
        risk.expectOnly("35=r|531=7");

        ann.logOn(1, "").expectOnly("150=8|11=quote|58=not_received");
    }

    @Test
    void norAfterItsCancelIfItWaitedForAMassCancelOfItsOwnSession() {
        ann.hangUp();
        ann.note(massCancel("m") + "|1=1");
        ann.note(buy("55", 1, 1, 10));
        run(1000);
        fromDesk(new Request().cancel(1, 77, 0, 55).with(RequestOptions.NONE.withOnce()));

        ann.logOn(1, "").expectOnly("35=r|531=7", "150=8|11=55|58=overtaken");
    }

    @Test
    void aCopyThatFollowedItsSessionsMassCancelOrReplaceIsTaken() {
        ann.send(massCancel("m") + "|1=1").expectOnly("35=r|531=7");
        ann.send(buy("a", 1, 10, 10)).send(replace("b", "a", 1, "11")).expectOnly("150=0", "150=5");
        ann.hangUp();
        ann.note(replace("c", "b", 1, "12"));
        ann.note(buy("d", 1, 1, 10));

        ann.logOn(1, "").expectOnly("150=5|11=c", "150=0|11=d");
    }

    @Test
    void aResendThatEndsWithAGapFillOfNothingLeavesItsNumberToTheNextOrder() {
        ann.write(ann.nextOut, "35=4|43=Y|123=Y|36=" + ann.nextOut);
        ann.send(buy("a", 1, 1, 10)).expectOnly("150=0|11=a");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSessionThatBeginsWithAnotherKeysNumbersActsOnNoCopyFromBefore(boolean revoked) {
        ScriptedFirm firm = limited(firm("REKEYED"), 1000).logOn(0, "");
        firm.hangUp();
        if (revoked) {
            ask(client -> client.operate(new RevokeKey("slow")));
            run(500);
        }
        firm.note(buy("refused then", 1, 1, 10));
        firm.credential = ann.credential;
        firm.lastIn = 0;
        firm.dial(0, "").pauseReading(true);
        run(500);
        firm.hangUp();
        firm.note(buy("since", 1, 1, 10));

        assertThat(firm.logOn(1, "").sync())
                .satisfiesExactlyInAnyOrder(
                        each -> assertThat(each).containsEntry(35, "j").containsEntry(379, "refused then"),
                        each -> assertThat(each).containsEntry(150, "0").containsEntry(11, "since"));
    }

    @Test
    void aMassCancelThatHasBegunIsCompleted() {
        ScriptedFirm firm = limited(firm("SLOW"), 5).logOn(0, "");
        for (int account = 10; account < 24; account++) {
            firm.send(buy("a", account, 1, 10)).expect("150=0");
            run(250);
        }
        leaveRoomForOneMassCancel(firm, 5);
        firm.send(massCancel("m"));
        run(50);
        assertThat(labelsOf(22).size() + labelsOf(23).size())
                .as("some parts have been refused")
                .isPositive();
        run(5000);
        List<Map<Integer, String>> told = firm.sync();
        assertThat(told).filteredOn(each -> ScriptedFirm.has(each, "150=4")).hasSize(14);
        assertThat(told)
                .filteredOn(each -> ScriptedFirm.has(each, "35=r|531=7|58="))
                .hasSize(1);
    }

    @Test
    void aPartOfAMassCancelThatWasTriedAgainIsNotRepeatedByItsResend() {
        ScriptedFirm firm = limited(firm("SLOW"), 2).logOn(0, "");
        for (int account = 10; account < 30; account++) {
            firm.send(buy("a", account, 1, 10)).expect("150=0");
            run(600);
        }
        leaveRoomForOneMassCancel(firm, 2);
        firm.send(massCancel("m"));
        run(50);
        // The parts of accounts that have no order left stay within the rate, and so keep the mass cancel open.
        fromDesk(LongStream.range(15, 30)
                .mapToObj(account -> new Request().massCancel(account, 76, Request.ALL_PAIRS))
                .toArray(Request[]::new));
        run(40);
        firm.skipToLast();
        long retried = Long.parseLong(firm.expect("150=4").getOrDefault(1, ""));
        gateway(0).stop(false, Duration.ofMillis(100));
        fromDesk(new Request().limit(retried, 77, 0, Side.BUY, TimeInForce.GTC, 10, 1));

        firm.logOn(1, "").resend(Long.parseLong(firm.expect("35=2").getOrDefault(7, "")));
        run(40_000);

        assertThat(firm.sync())
                .filteredOn(each -> ScriptedFirm.has(each, "35=r|531=7"))
                .hasSize(1);
        assertThat(labelsOf(retried)).hasSize(1);
    }

    /** A mass cancel that takes an order passes the key's rate, unless too many before it have found none. */
    private void leaveRoomForOneMassCancel(ScriptedFirm firm, int requestsPerSecond) {
        for (int i = 0; i < 4 * requestsPerSecond; i++) {
            firm.send(massCancel("in vain " + i).replace("530=7", "530=1|55=B") + "|1=10");
        }
        assertThat(firm.sync()).anyMatch(each -> each.getOrDefault(58, "").startsWith("rate_limited"));
        run(500 / requestsPerSecond);
    }

    @Test
    void aMassCancelIsCompletedWhereAnAccountHasUsedItsId() {
        ann.send(buy("a", 1, 1, 10)).send(buy("m", 2, 1, 10)).expectOnly("150=0", "150=0");
        ann.send(massCancel("m"));
        run(1000);
        assertThat(ann.sync())
                .filteredOn(each -> ScriptedFirm.has(each, "35=r|531=7|58="))
                .hasSize(1);
        assertThat(labelsOf(2)).isEmpty();
    }

    @Test
    void aLogonThatWaitedAtItsGatewayMakesNoCopyYounger() {
        ann.hangUp();
        ann.note(buy("old", 1, 1, 10));
        run(35_000);
        ann.dial(1, "");
        gateway(1).host.pause(Duration.ofSeconds(18));
        ann.expect("35=A");
        ann.expectOnly("35=j|58=stale*");
    }

    @ParameterizedTest
    @ValueSource(ints = {-100, 100})
    void aWrongClockOfTheGatewayDoesNotDateACopy(int seconds) {
        gateway(1).host.jumpWallClock(Duration.ofSeconds(seconds));
        resendOldAndFresh();
    }

    @ParameterizedTest
    @ValueSource(ints = {-100, 100})
    void norDoesOneOfTheClient(int seconds) {
        ann.clockError = Duration.ofSeconds(seconds);
        resendOldAndFresh();
    }

    @Test
    void aSessionStopsTheTimersOfAccountsThatItGivesUp() {
        ScriptedFirm firm = firm("GUARDED").logOn(0, "|9001=1000|9002=1");
        firm.send(buy("old", 1, 1, 10)).expect("150=0");
        firm.logOut();
        run(2000);
        ann.send(buy("keep", 1, 1, 10)).expect("150=0");
        firm.logOn(0, "|141=Y|9001=1000|9002=2").sync();
        firm.logOut();
        run(2000);
        assertThat(labelsOf(1)).containsExactly("keep");
    }

    @Test
    void anOrderThatWasOnItsWayWhenTheTimerFiredIsRefusedAfterAMove() {
        ScriptedFirm firm = firm("GUARDED").logOn(0, "|9001=500");
        firm.send(buy("first", 1, 1, 10)).expect("150=0");
        gateway(0).stop(false, Duration.ZERO);
        firm.note(buy("in flight", 1, 1, 10));
        run(2000);
        firm.logOn(1, "|9001=500").expectOnly("150=4|58=disconnect", "150=8|58=timer_fired retry=Y");
        firm.send(buy("next", 1, 1, 10)).expectOnly("150=0");
    }

    @Test
    void ordersThatAPausedGatewayHadNotReadAreRefusedUntilTheClientHasHeard() {
        ScriptedFirm firm = firm("GUARDED").logOn(0, "|9001=500");
        firm.send(buy("first", 1, 1, 10)).expect("150=0");
        firm.pauseReading(true);
        gateway(0).host.pause(Duration.ofMillis(1500));
        for (int i = 0; i < 20; i++) {
            firm.send(buy("unaware " + i, 1, 1, 10));
            run(100);
        }
        assertThat(labelsOf(1)).isEmpty();

        firm.pauseReading(false);
        firm.sync();
        firm.send(buy("next", 1, 1, 10)).expectOnly("150=0");
    }

    @Test
    void aGatewayThatWakesStartsAFiredTimerAgainOnlyOnceItsClientHasAnswered() {
        ScriptedFirm firm = firm("GUARDED").logOn(0, "|9001=500");
        firm.send(buy("first", 1, 1, 10)).expect("150=0");
        firm.pauseReading(true);
        gateway(0).host.pause(Duration.ofMillis(1500));
        firm.send("35=0");
        run(1200);
        assertThat(labelsOf(1)).isEmpty();
        run(1000);
        fromDesk(new Request().limit(1, 77, 0, Side.BUY, TimeInForce.GTC, 10, 1));
        firm.hangUp();
        run(2000);
        assertThat(labelsOf(1)).hasSize(1);
    }

    @Test
    void aClientThatOutlivesItsTimerIsGuardedAgainThoughItPlacesNothing() {
        ScriptedFirm firm = firm("GUARDED").logOn(0, "|9001=500");
        firm.send(buy("first", 1, 1, 10)).expect("150=0");
        gateway(0).host.pause(Duration.ofMillis(1500));
        run(2000);
        firm.sync();
        fromDesk(new Request().limit(1, 77, 0, Side.BUY, TimeInForce.GTC, 10, 1));
        run(1000);
        assertThat(labelsOf(1)).hasSize(1);
        firm.hangUp();
        run(2000);
        assertThat(labelsOf(1)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "|9001=60000"})
    void aConnectionThatHasBeenTakenOverSetsNoTimer(String terms) {
        ScriptedFirm firm = firm("GUARDED").logOn(0, "|9001=1000");
        firm.send(buy("quote", 1, 1, 10)).expect("150=0");
        run(3000);
        firm.logOn(1, terms);
        run(6000);
        assertThat(labelsOf(1)).containsExactly("quote");
    }

    private void resendOldAndFresh() {
        ann.hangUp();
        Duration error = ann.clockError;
        ann.clockError = error.minusSeconds(60);
        ann.note(buy("old", 1, 1, 10));
        ann.clockError = error.minusSeconds(30);
        ann.note(buy("fresh", 1, 1, 10));
        ann.clockError = error;
        assertThat(ann.logOn(1, "").sync())
                .satisfiesExactlyInAnyOrder(
                        each -> assertThat(each).containsEntry(35, "j").containsEntry(379, "old"),
                        each -> assertThat(each).containsEntry(150, "0").containsEntry(11, "fresh"));
    }
}
