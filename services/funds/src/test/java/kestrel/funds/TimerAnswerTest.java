package kestrel.funds;

import static kestrel.funds.FakeVenue.BTC_USD;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import kestrel.funds.calls.DisconnectTimers;
import kestrel.protocol.Key;
import kestrel.protocol.Reason;
import kestrel.protocol.funds.AccountCall;
import kestrel.protocol.funds.AccountReply;
import kestrel.protocol.funds.Call.Transfers.Row;
import kestrel.protocol.funds.Reply;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a timer's call says of the timer, when it is resent, answered late, or meets a firing. */
class TimerAnswerTest extends Story {
    private static final Reply RUNNING = new AccountReply.TimerSet(1, true);
    private static final Reply NOT_RUNNING = new AccountReply.TimerSet(1, false);
    private static final Reply STALE = new Reply.Failed(1, Reason.STALE);

    TimerAnswerTest() {
        super(Limits.DEFAULT);
    }

    @Test
    void aCopyOfACallGetsTheFirstOnesAnswerFromAnyLeader() {
        assertThat(set(5000, 11)).isEqualTo(NOT_RUNNING);
        failOver();
        assertThat(set(5000, 11)).isEqualTo(NOT_RUNNING);
        assertThat(set(5000, 12)).isEqualTo(RUNNING);
        assertThat(set(0, 13)).isEqualTo(RUNNING);
        failOver();
        assertThat(set(0, 13)).isEqualTo(RUNNING);
        assertThat(set(0, 14)).isEqualTo(NOT_RUNNING);
    }

    @Test
    void aCallThatComesBeforeAFiringCanHaveBeenToldIsToldOfItToo() {
        set(200, 11);
        passMillis(1000);
        group.commitsStopAt = group.stampFloor();
        assertThat(set(5000, 12)).isEqualTo(NOT_RUNNING);
        assertThat(set(5000, 13)).isEqualTo(NOT_RUNNING);
        group.commitsStopAt = Long.MAX_VALUE;
        assertThat(set(5000, 14)).isEqualTo(RUNNING);
        failOver();
        assertThat(List.of(set(5000, 12), set(5000, 13))).as("their copies").containsOnly(NOT_RUNNING);
    }

    @Test
    void aRememberedAnswerCancelsNothingAndIsForgottenInTime() {
        answers(buy(1, BTC_USD, 1, 1));
        set(5000, 11);
        set(0, 12);
        failOver();
        passMillis(121_000);

        assertThat(openIds()).containsExactly(1L);
        assertThat(set(0, 12)).isEqualTo(NOT_RUNNING);
    }

    @Test
    void aTimerDoesNotRunWhileItsRenewalCannotBeAnswered() {
        answers(buy(1, BTC_USD, 1, 1));
        set(200, 11);
        group.commitsStopAt = group.stampFloor();
        set(200, 12);
        passMillis(1000);
        group.commitsStopAt = Long.MAX_VALUE;
        passMillis(200);

        assertThat(openIds()).containsExactly(1L);
        passMillis(100);
        assertThat(openIds()).isEmpty();
    }

    @Test
    void aFiringThatHasBegunIsFinishedWhateverTheCallsAndTheLeader() {
        transfer("more", new Row(ANN, FakeVenue.USD, 1_000_000));
        for (long id = 1; id <= Removals.MAX_AT_ONCE + 1; id++) {
            client.send(buy(id, BTC_USD, 1, 1));
        }
        set(100, 11);
        venue.advanceMillis(100);
        for (long before = group.bodyBytes; group.bodyBytes == before; ) {
            venue.turn(0);
        }
        failOver();

        assertThat(set(60_000, 12)).isEqualTo(new Reply.Failed(1, Reason.RESULTS_PENDING));
        passMillis(1000);
        assertThat(set(60_000, 12)).isEqualTo(NOT_RUNNING);
        assertThat(openIds()).isEmpty();
    }

    @Test
    void aCallThatHasWaitedUndoesNeitherALaterOneNorAFiring() {
        answers(buy(1, BTC_USD, 1, 1));
        passMillis(1000);
        assertThat(set(0, 12)).isEqualTo(NOT_RUNNING);
        assertThat(setLate(200, 11)).isEqualTo(STALE);
        failOver();
        assertThat(setLate(200, 11)).isEqualTo(STALE);
        passMillis(1000);
        assertThat(openIds()).containsExactly(1L);

        assertThat(setLate(200, 13)).as("nothing has happened since").isEqualTo(NOT_RUNNING);
        set(200, 14);
        assertThat(setLate(200, 15)).as("a renewal undoes nothing").isEqualTo(RUNNING);
        set(700, 16);
        passMillis(900);
        assertThat(setLate(700, 17)).isEqualTo(STALE);
        assertThat(set(700, 18)).isEqualTo(NOT_RUNNING);
    }

    @Test
    void ofTwoCallsThatHaveWaitedTogetherTheSecondUndoesNothing() {
        set(5000, 11);
        passMillis(1000);
        assertThat(setLate(0, 13)).isEqualTo(RUNNING);
        assertThat(setLate(5000, 12)).isEqualTo(STALE);
    }

    @Test
    void aLateCopyOfAStopLeavesALaterTimerRunning() {
        answers(buy(1, BTC_USD, 1, 1));
        set(200, 11);
        set(0, 12);
        set(200, 13);
        assertThat(set(0, 12)).isEqualTo(STALE);
        passMillis(1000);
        assertThat(openIds()).isEmpty();
    }

    @Test
    void aLateCopyOfAStartOrRenewalLeavesAStoppedTimerStopped() {
        answers(buy(1, BTC_USD, 1, 1));
        set(200, 11);
        set(200, 12);
        set(0, 13);
        assertThat(List.of(set(200, 11), set(200, 12))).containsExactly(STALE, STALE);
        passMillis(1000);
        assertThat(openIds()).containsExactly(1L);

        passMillis(120_000);
        set(200, 11);
        passMillis(1000);
        assertThat(openIds()).as("the token is free again").isEmpty();
    }

    @Test
    void aLateCopyThatChangesNothingGetsItsFirstAnswer() {
        set(200, 11);
        set(0, 12);
        set(200, 13);
        assertThat(set(200, 11)).isEqualTo(NOT_RUNNING);
    }

    @Test
    void copiesDoNotProlongTheFirstAnswer() {
        set(100_000, 11);
        passMillis(70_000);
        assertThat(set(100_000, 11)).isEqualTo(NOT_RUNNING);
        passMillis(70_000);
        assertThat(set(100_000, 11)).isEqualTo(RUNNING);
    }

    @Test
    void aCopyThatFollowsAFiringIsToldOfItAndStartsTheTimer() {
        set(200, 11);
        set(200, 12);
        passMillis(1000);
        assertThat(set(200, 12)).isEqualTo(NOT_RUNNING);
        answers(buy(1, BTC_USD, 1, 1));
        passMillis(1000);
        assertThat(openIds()).isEmpty();
    }

    @Test
    void aCallThatOnlyRenewsStartsNoTimer() {
        AccountCall.CancelAfter renewal = new AccountCall.CancelAfter(1, ANN, 0, 200, 0, 0, true, 0);
        set(200, 11);
        assertThat(client.ask(renewal)).isEqualTo(RUNNING);
        passMillis(1000);
        answers(buy(1, BTC_USD, 1, 1));
        assertThat(client.ask(renewal)).isEqualTo(NOT_RUNNING);
        passMillis(1000);
        assertThat(openIds()).containsExactly(1L);
    }

    @ParameterizedTest
    @ValueSource(longs = {11, 0})
    void aStartWhoseAnswerCannotBeKeptIsRefused(long token) {
        for (long name = 1; name <= 2 * DisconnectTimers.MAX_TIMERS_OF_KEY; name++) {
            client.call(new AccountCall.CancelAfter(2, ANN, name, 5000, 0, token));
            client.call(new AccountCall.CancelAfter(2, ANN, name, 0, 0, 12));
        }
        venue.run();

        assertThat(set(5000, token)).isEqualTo(new Reply.Failed(1, Reason.AT_CAPACITY));
        passMillis(121_000);
        assertThat(List.of(set(5000, 13), set(5000, 13))).containsOnly(NOT_RUNNING);
    }

    @Test
    void manyKeysTogetherLeaveATimerAndItsAnswerToOneThatHasNone() {
        for (int key = 0; key < 64; key++) {
            FakeClient greedy = new FakeClient(venue, 0, new Key("key" + key, "", Key.Access.TRADE, ANN, ANN), 1);
            for (long name = 0; name < DisconnectTimers.MAX_TIMERS_OF_KEY; name++) {
                greedy.call(new AccountCall.CancelAfter(2, ANN, name, 60_000, 0, 11));
            }
            venue.run();
        }

        assertThat(List.of(set(5000, 13), set(5000, 13))).containsOnly(NOT_RUNNING);
    }

    private Reply setLate(long millis, long token) {
        return client.ask(new AccountCall.CancelAfter(1, ANN, 0, millis, 0, token).withAge(500_000));
    }

    private Reply set(long millis, long token) {
        return client.ask(new AccountCall.CancelAfter(1, ANN, 0, millis, 0, token));
    }
}
