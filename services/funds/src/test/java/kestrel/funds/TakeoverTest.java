package kestrel.funds;

import static kestrel.funds.FakeVenue.BTC_USD;
import static kestrel.funds.FakeVenue.USD;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import kestrel.protocol.Reason;
import kestrel.protocol.funds.AccountCall;
import kestrel.protocol.funds.AccountCall.Timer.Step;
import kestrel.protocol.funds.AccountReply;
import kestrel.protocol.funds.AccountReply.TimerState.State;
import kestrel.protocol.funds.Call;
import kestrel.protocol.funds.Call.Transfers.Row;
import kestrel.protocol.funds.Reply;
import org.junit.jupiter.api.Test;

/** Once another connection has taken a session over, nothing from the earlier one takes effect. */
class TakeoverTest extends Story {
    private static final Reply NOT_READY = new Reply.Failed(1, Reason.NOT_READY);

    TakeoverTest() {
        super(Limits.DEFAULT);
    }

    @Test
    void theEarlierConnectionIsToldAtOnce() {
        takeOver();

        assertThat(client.replies)
                .singleElement()
                .extracting("epoch", "status")
                .containsExactly(client.epoch, Reply.Attached.Status.STALE_EPOCH);
    }

    @Test
    void itNeitherRenewsNorStopsTheTimer() {
        answers(buy(1, BTC_USD, 1, 1));
        client.ask(timer(200));
        takeOver();
        passMillis(100);

        assertThat(client.ask(call(Step.RENEW, client.session))).isEqualTo(NOT_READY);
        assertThat(client.ask(call(Step.STOP, client.session))).isEqualTo(NOT_READY);
        passMillis(150);
        assertThat(openIds()).isEmpty();
    }

    @Test
    void norDoesItSetOneAtALaterLeader() {
        takeOver();
        group.failOver();

        assertThat(client.ask(timer(200))).isEqualTo(NOT_READY);
    }

    @Test
    void itsWithdrawalThatWasWaitingMovesNothing() {
        venue.settlementStopped = true;
        answers(buy(1, BTC_USD, 100, 10), sell(1, BTC_USD, 100, 4));
        client.call(withdrawal());
        venue.run();
        FakeClient later = takeOver();
        venue.settlementStopped = false;
        venue.outlastWaits();

        assertThat(client.replies).contains(NOT_READY);
        assertThat(group.machine().netDeposits(USD)).isEqualTo(1000);
        assertThat(later.ask(withdrawal())).isEqualTo(new Reply.Transferred(1, 1, 0, List.of()));
    }

    @Test
    void aRestoreStopsItsTimer() {
        client.ask(timer(200));
        assertThat(group.leadership.clearBooks()).isFalse();
        group.leadership.endSessions();
        venue.run();
        group.failOver();

        FakeClient later = takeOver();
        later.send(buy(1, BTC_USD, 1, 1));
        passMillis(1000);
        assertThat(later.ask(call(Step.RENEW, 0))).isEqualTo(new AccountReply.TimerState(1, false, 1, State.NONE, 0));
        assertThat(((Reply.Orders) later.ask(new Call.ListOrders(1, 0))).rows()).hasSize(1);
    }

    private Call timer(long millis) {
        return startTimer(ANN, 0, millis, client.session);
    }

    private static Call call(Step step, long session) {
        return new AccountCall.Timer(step, 1, ANN, 0, 1, 0, session);
    }

    private Call withdrawal() {
        return new Call.SessionTransfers(
                client.session, new Call.Transfers(1, "out", "h", 0, List.of(new Row(BOB, USD, -1))));
    }

    private FakeClient takeOver() {
        FakeClient later = new FakeClient(venue, 0, FakeVenue.OPERATOR, client.session);
        later.epoch = client.epoch + 100;
        later.ask(new Call.Attach(later.session, later.epoch, false));
        return later;
    }
}
