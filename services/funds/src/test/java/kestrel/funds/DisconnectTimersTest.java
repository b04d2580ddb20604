package kestrel.funds;

import static kestrel.funds.FakeVenue.BTC_USD;
import static kestrel.funds.FakeVenue.ETH_USD;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import kestrel.funds.orders.Removals;
import kestrel.funds.sessions.CancelTimers;
import kestrel.funds.sessions.DisconnectTimers;
import kestrel.protocol.Allowance;
import kestrel.protocol.Key;
import kestrel.protocol.Reason;
import kestrel.protocol.Request;
import kestrel.protocol.funds.AccountCall;
import kestrel.protocol.funds.AccountCall.Timer.Step;
import kestrel.protocol.funds.AccountReply.TimerState;
import kestrel.protocol.funds.AccountReply.TimerState.State;
import kestrel.protocol.funds.Call;
import kestrel.protocol.funds.Call.Transfers.Row;
import kestrel.protocol.funds.Envelope;
import kestrel.protocol.funds.Reply;
import org.junit.jupiter.api.Test;

class DisconnectTimersTest extends Story {
    DisconnectTimersTest() {
        super(Limits.DEFAULT);
    }

    @Test
    void aTimerFiresOnlyOnceItsRenewalsStop() {
        answers(buy(1, BTC_USD, 1, 1), sell(2, BTC_USD, 9, 1));
        assertThat(start(0, 300)).isEqualTo(running(1, 300));
        for (int renewal = 0; renewal < 5; renewal++) {
            passMillis(250);
            assertThat(renew(1)).isEqualTo(running(1, 300));
        }
        passMillis(250);
        client.ask(named(Step.START, 1, 0, 5000));
        assertThat(openIds()).containsExactly(1L, 2L);

        passMillis(50);
        assertThat(openIds()).as("another name renews nothing").containsExactly(2L);
        assertThat(client.ask(named(Step.STOP, 1, 1, 0))).isEqualTo(stopped(2));
        answers(buy(3, BTC_USD, 1, 1));
        passMillis(6000);
        assertThat(openIds()).containsExactlyInAnyOrder(2L, 3L);
    }

    @Test
    void noNameReachesAnotherKeysTimer() {
        answers(buy(1, BTC_USD, 1, 1));
        start(0, 300);
        for (int step = 0; step < 2; step++) {
            for (int key = 0; key < 20; key++) {
                Key other = new Key("other" + key, "", Key.Access.TRADE, ANN, ANN);
                long name = Envelope.keyTagOf(FakeVenue.OPERATOR) ^ Envelope.keyTagOf(other);
                Call call = step == 0 ? named(Step.START, name, 0, 60_000 + key) : named(Step.STOP, name, 1, 0);
                assertThat(new FakeClient(venue, 0, other, 1).ask(call))
                        .isEqualTo(step == 0 ? running(1, 60_000 + key) : stopped(2));
            }
            // The second successor has loaded a snapshot.
            failOver();
            failOver();
        }
        assertThat(renew(1)).isEqualTo(running(1, 300));
        passMillis(400);
        assertThat(openIds()).isEmpty();
    }

    @Test
    void aCopyOfACallGetsTheFirstOnesAnswerFromAnyLeader() {
        assertThat(start(0, 5000)).isEqualTo(running(1, 5000));
        failOver();
        assertThat(start(0, 5000)).isEqualTo(running(1, 5000));
        assertThat(stop(1)).isEqualTo(stopped(2));
        failOver();
        assertThat(stop(1)).isEqualTo(stopped(2));
    }

    @Test
    void noCallFromBeforeAFiringHidesItOrStartsTheTimer() {
        start(0, 200);
        passMillis(1000);
        answers(buy(1, BTC_USD, 1, 1));
        failOver();

        assertThat(List.of(renew(1), renew(1), start(0, 200), start(1, 500), stop(1), renew(2)))
                .containsOnly(over(2, State.FIRED));
        passMillis(2000);
        assertThat(openIds()).containsExactly(1L);
        assertThat(start(2, 200)).isEqualTo(running(3, 200));
    }

    @Test
    void aLateCopyOfAStopOrRenewalLeavesALaterTimerToFire() {
        answers(buy(1, BTC_USD, 1, 1));
        start(0, 200);
        stop(1);
        start(2, 200);
        passMillis(150);
        assertThat(List.of(stop(1), renew(1), start(0, 200)))
                .containsOnly(new TimerState(1, false, 3, State.RUNNING, 200));
        passMillis(100);
        assertThat(openIds()).isEmpty();
    }

    @Test
    void aStartThatAStopHasOvertakenComesTooLate() {
        answers(buy(1, BTC_USD, 1, 1));
        assertThat(stop(0)).isEqualTo(stopped(1));
        assertThat(start(0, 200)).isEqualTo(over(1, State.STOPPED));
        passMillis(1000);
        assertThat(openIds()).containsExactly(1L);
    }

    @Test
    void aTimerThatIsForgottenUsesNoGenerationTwice() {
        start(0, 200);
        stop(1);
        FakeClient other = FakeClient.attached(venue, 0, new Key("other", "", Key.Access.TRADE, ANN, ANN), 1);
        for (long name = 0; name < DisconnectTimers.MAX_ENDED; name++) {
            other.call(named(Step.STOP, name, 0, 0));
        }
        venue.run();
        failOver();

        assertThat(List.of(start(0, 200), renew(1))).containsOnly(over(2, State.NONE));
        assertThat(start(2, 200)).isEqualTo(running(3, 200));
    }

    @Test
    void aFiringFencesEverySessionThatStartedTheTimerWhoeverCallsAfterwards() {
        FakeClient second = FakeClient.attached(venue, 0, FakeVenue.OPERATOR, 78);
        client.ask(startTimer(ANN, 0, 200, client.session));
        assertThat(start(0, 200)).as("a copy without the session").isEqualTo(running(1, 200));
        start(1, 300);
        second.ask(startTimer(ANN, 2, 200, second.session));
        failOver();
        second.reattach();
        passMillis(1000);

        long number = second.send(buy(2, BTC_USD, 1, 1));
        assertThat(answers(buy(1, BTC_USD, 1, 1))).containsExactly("timer_fired");
        assertThat(second.answer(number)).isEqualTo("timer_fired");
    }

    @Test
    void aSessionWhoseStartWasOvertakenByACopyWithNoSessionIsNotToldThatItApplied() {
        start(0, 200);

        assertThat(client.ask(startTimer(ANN, 0, 200, client.session)))
                .isInstanceOfSatisfying(
                        TimerState.class, state -> assertThat(state.applied()).isFalse());
    }

    @Test
    void aSessionThatTheTimerCanNoLongerRememberIsFencedAtOnce() {
        client.ask(startTimer(ANN, 0, 5000, client.session));
        for (int i = 1; i <= CancelTimers.MAX_SESSIONS; i++) {
            assertThat(answers(buy(i, BTC_USD, 1, 1))).containsExactly("locked 1");
            FakeClient.attached(venue, 0, FakeVenue.OPERATOR, 100 + i).ask(startTimer(ANN, i, 5000, 100 + i));
        }

        assertThat(answers(buy(99, BTC_USD, 1, 1))).containsExactly("timer_fired");
    }

    @Test
    void aTimerDoesNotRunWhileItsRenewalCannotBeAnswered() {
        answers(buy(1, BTC_USD, 1, 1));
        start(0, 200);
        group.commitsStopAt = group.stampFloor();
        renew(1);
        passMillis(1000);
        group.commitsStopAt = Long.MAX_VALUE;
        passMillis(200);

        assertThat(openIds()).containsExactly(1L);
        passMillis(100);
        assertThat(openIds()).isEmpty();
    }

    @Test
    void aRenewalCountsWhileItWaitsBehindABacklog() {
        answers(buy(1, BTC_USD, 1, 1));
        start(0, 200);
        client.backlog = new ArrayList<>();
        client.goesAhead = true;
        for (int renewal = 0; renewal < 10; renewal++) {
            client.call(named(Step.RENEW, 0, 1, 0));
            passMillis(100);
        }

        assertThat(openIds()).containsExactly(1L);
        passMillis(200);
        assertThat(openIds()).isEmpty();
    }

    @Test
    void aTimerDoesNotRunWhileItsGatewayHoldsItsRenewerBack() {
        answers(buy(1, BTC_USD, 1, 1), sell(2, BTC_USD, 9, 1));
        start(0, 200);
        FakeClient.attached(venue, 0, FakeVenue.OPERATOR, 78).ask(startTimer(BOB, 0, 200, 0));
        for (int note = 0; note < 10; note++) {
            client.call(new Call.Unread());
            passMillis(100);
        }

        assertThat(openIds()).containsExactly(1L);
        passMillis(200);
        assertThat(openIds()).isEmpty();
    }

    @Test
    void aFiringThatHasBegunIsFinishedWhateverTheCallsAndTheLeader() {
        transfer("more", new Row(ANN, FakeVenue.USD, 1_000_000));
        for (long id = 1; id <= Removals.MAX_AT_ONCE + 1; id++) {
            client.send(buy(id, BTC_USD, 1, 1));
        }
        start(0, 100);
        venue.advanceMillis(100);
        for (long before = group.bodyBytes; group.bodyBytes == before; ) {
            venue.turn(0);
        }
        failOver();

        assertThat(List.of(renew(1), start(1, 60_000))).containsOnly(new Reply.Failed(1, Reason.RESULTS_PENDING));
        passMillis(1000);
        assertThat(renew(1)).isEqualTo(over(2, State.FIRED));
        assertThat(openIds()).isEmpty();
    }

    @Test
    void aSessionIsFencedFromTheFirstRemovalOfALongFiring() {
        transfer("more", new Row(ANN, FakeVenue.USD, 1_000_000));
        FakeClient guarded = FakeClient.attached(venue, 0, FakeVenue.OPERATOR, 78);
        for (long id = 1; id <= Removals.MAX_AT_ONCE + 1; id++) {
            client.send(buy(id, BTC_USD, 1, 1));
        }
        guarded.ask(startTimer(ANN, 0, 100, 78));
        venue.advanceMillis(100);
        for (long before = group.bodyBytes; group.bodyBytes == before; ) {
            venue.turn(0);
        }
        Request inFlight = buy(1_000_000, BTC_USD, 1, 1);
        guarded.send(inFlight);
        venue.run();

        assertThat(guarded.answer(inFlight.number)).isEqualTo("timer_fired");
    }

    @Test
    void aTimerRunsFromItsCallAndNotFromTheLeadersLastTurn() {
        answers(buy(1, BTC_USD, 1, 1));
        venue.advanceMillis(20);
        start(0, 120);
        passMillis(100);
        assertThat(openIds()).containsExactly(1L);
        passMillis(50);
        assertThat(openIds()).isEmpty();
    }

    @Test
    void aNewLeaderGivesATimerItsWholeTimeAndThenFiresIt() {
        answers(buy(1, BTC_USD, 1, 1));
        start(0, 300);
        passMillis(250);
        group.failOver();
        venue.run();

        passMillis(750);
        assertThat(openIds()).containsExactly(1L);
        passMillis(100);
        assertThat(openIds()).isEmpty();
    }

    @Test
    void anOrderThatWaitsAsATimerFiresNeverReachesTheBook() {
        answers(buy(1, BTC_USD, 100, 10));
        start(0, 100);
        group.deadShards.set(0);
        Request waiting = buy(3, ETH_USD, 100, 10);
        answers(cancel(2, BTC_USD, 1), waiting);
        passMillis(150);
        group.deadShards.clear();
        venue.run();

        assertThat(client.answer(waiting.number)).isEqualTo("results_pending");
        assertThat(openIds()).isEmpty();
    }

    @Test
    void theRateHoldsUpNewTimersAndNeitherRenewalsNorAStopNorAFewRestarts() {
        Key key = new Key("slow", "", Key.Access.TRADE, ANN, ANN, new Allowance(2, 0), false);
        FakeClient slow = FakeClient.attached(venue, 0, key, 1);
        slow.ask(named(Step.START, 0, 0, 5000));
        for (long follows = 1; follows <= 30; follows++) {
            assertThat(slow.ask(named(Step.START, 0, follows, 5000))).isEqualTo(running(follows + 1, 5000));
        }

        assertThat(slow.ask(named(Step.START, 1, 0, 5000))).isEqualTo(new Reply.Failed(1, Reason.RATE_LIMITED));
        assertThat(LongStream.range(31, 200).mapToObj(follows -> slow.ask(named(Step.START, 0, follows, 5000))))
                .contains(new Reply.Failed(1, Reason.RATE_LIMITED));
        long latest = ((TimerState) slow.ask(named(Step.RENEW, 0, 0, 0))).generation();
        assertThat(slow.ask(named(Step.RENEW, 0, latest, 0))).isEqualTo(running(latest, 5000));
        assertThat(slow.ask(named(Step.STOP, 0, latest, 0))).isEqualTo(stopped(latest + 1));
    }

    @Test
    void aKeysTimersAreBoundedAndAReaderHasNone() {
        for (int name = 0; name < DisconnectTimers.MAX_TIMERS_OF_KEY; name++) {
            client.call(named(Step.START, name, 0, 1000));
        }
        venue.run();
        failOver();
        assertThat(client.ask(named(Step.START, -1, 0, 1000))).isEqualTo(new Reply.Failed(1, Reason.AT_CAPACITY));
        assertThat(start(1, 2000)).isEqualTo(running(2, 2000));
        assertThat(start(2, 99)).isEqualTo(new Reply.Failed(1, Reason.BAD_TIME));
        FakeClient reader = FakeClient.attached(venue, 0, new Key("reader", "", Key.Access.READ, ANN, ANN), 5);
        assertThat(reader.ask(startTimer(ANN, 0, 100, 0))).isEqualTo(new Reply.Failed(1, Reason.FORBIDDEN));
    }

    @Test
    void manyKeysTogetherLeaveATimerToOneThatHasNone() {
        for (int key = 0; key < 64; key++) {
            FakeClient greedy = new FakeClient(venue, 0, new Key("key" + key, "", Key.Access.TRADE, ANN, ANN), 1);
            for (long name = 0; name < DisconnectTimers.MAX_TIMERS_OF_KEY; name++) {
                greedy.call(named(Step.START, name, 0, 60_000));
            }
            venue.run();
        }

        assertThat(start(0, 5000)).isEqualTo(running(1, 5000));
    }

    private static Reply running(long generation, long millis) {
        return new TimerState(1, true, generation, State.RUNNING, millis);
    }

    private static Reply stopped(long generation) {
        return new TimerState(1, true, generation, State.STOPPED, 0);
    }

    private static Reply over(long generation, State state) {
        return new TimerState(1, false, generation, state, 0);
    }

    private static Call named(Step step, long name, long generation, long millis) {
        return new AccountCall.Timer(step, 1, ANN, name, generation, millis, 0);
    }

    private Reply start(long follows, long millis) {
        return client.ask(named(Step.START, 0, follows, millis));
    }

    private Reply renew(long generation) {
        return client.ask(named(Step.RENEW, 0, generation, 0));
    }

    private Reply stop(long generation) {
        return client.ask(named(Step.STOP, 0, generation, 0));
    }
}
