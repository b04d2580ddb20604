package kestrel.funds;

import static kestrel.funds.FakeVenue.BTC_USD;
import static kestrel.funds.FakeVenue.USD;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import kestrel.funds.changes.Recorder;
import kestrel.funds.orders.OrderFinder;
import kestrel.funds.sessions.Acceptances;
import kestrel.funds.sessions.Sessions;
import kestrel.protocol.Key;
import kestrel.protocol.PairState;
import kestrel.protocol.Reason;
import kestrel.protocol.Request;
import kestrel.protocol.Transfer;
import kestrel.protocol.funds.Call;
import kestrel.protocol.funds.Call.Transfers.Row;
import kestrel.protocol.funds.Reply;
import kestrel.protocol.operate.IssueKey;
import kestrel.protocol.operate.RevokeKey;
import kestrel.protocol.operate.SetFrozen;
import kestrel.protocol.operate.SetPairState;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What waits in funds when its key is revoked. */
class RevocationTest extends Story {
    private static final Key DESK = new Key("desk", Key.hash("secret"), Key.Access.OPERATE, 0, Long.MAX_VALUE);

    private final List<String> violations = new ArrayList<>();
    private final FakeClient desk;

    RevocationTest() {
        super(Limits.DEFAULT);
        client.ask(new Call.Operate(1, 1, new IssueKey(DESK)));
        desk = FakeClient.attached(venue, 0, DESK, 9);
        desk.replies.clear();
    }

    @BeforeEach
    void audit() {
        group.undoesEachBatch = false;
        group.follower().checkRevocations(violations::add);
    }

    @Test
    void anOrderThatWaitsForMoneyAndAllBehindItAreForbidden() {
        desk.send(buy(1, BTC_USD, 10, 100));
        desk.send(cancel(2, BTC_USD, 1));
        List<Long> waiting = List.of(
                desk.send(buy(3, BTC_USD, 10, 100)),
                desk.send(cancel(4, BTC_USD, 3)),
                desk.send(new Request().massCancel(ANN, 5, Request.ALL_PAIRS)),
                desk.send(buy(6, BTC_USD, 1, 1)));
        revoke();
        venue.run();

        assertThat(waiting).map(desk::answer).containsOnly("forbidden");
        assertThat(openIds()).isEmpty();
        assertThat(violations).isEmpty();
    }

    @Test
    void aWaitingWithdrawalFailsAndLeavesItsReferenceForAnotherKey() {
        desk.send(buy(1, BTC_USD, 10, 100));
        desk.send(cancel(2, BTC_USD, 1));
        Call withdrawal = new Call.Transfers(1, "wire", "h", 0, List.of(new Row(ANN, USD, -1000)));
        desk.call(withdrawal);
        desk.call(new Call.Transfers(2, "wire", "h", 1, List.of(new Row(ANN, USD, 5))));
        venue.turn(0);
        revoke();
        venue.run();

        assertThat(desk.replies)
                .containsExactly(new Reply.Failed(1, Reason.FORBIDDEN), new Reply.Failed(2, Reason.FORBIDDEN));
        assertThat(venue.balance(ANN, USD).total()).isEqualTo(1000);
        assertThat(client.ask(withdrawal)).isEqualTo(new Reply.Transferred(1, 1, 0, List.of()));
        assertThat(violations).isEmpty();
    }

    @Test
    void aChunkThatHasMovedMoneyStopsWithoutSayingThatItHadNoEffect() {
        desk.send(buy(1, BTC_USD, 10, 100));
        desk.send(cancel(2, BTC_USD, 1));
        desk.call(new Call.Transfers(1, "file", "h", 0, List.of(new Row(BOB, USD, 5), new Row(ANN, USD, -1000))));
        venue.turn(0);
        revoke();
        venue.run();

        assertThat(desk.replies).containsExactly(new Reply.Failed(1, Reason.NOT_READY));
        assertThat(venue.balance(ANN, USD).total()).isEqualTo(1000);
    }

    @Test
    void aCancelOfAKeysOrdersStops() {
        answers(buy(1, BTC_USD, 1, 1));
        desk.call(new Call.CancelKeyOrders(1, FakeVenue.OPERATOR.id()));
        revoke();
        venue.run();

        assertThat(desk.replies).containsExactly(new Reply.Failed(1, Reason.FORBIDDEN));
        assertThat(openIds()).containsExactly(1L);
    }

    @Test
    void theAuditNamesWhatALeaderAcceptedAllTheSame() {
        FundsState state = group.machine().state();
        Recorder careless = new Recorder(state, group, new OrderFinder(state, new Waiters(0)));
        int batch = careless.startChunk("wire", "h", DESK.id());
        revoke();
        Request order = buy(1, BTC_USD, 1, 1);
        order.session = desk.shortSession;
        order.number = 1;
        order.locked = 1;
        careless.accept(order, state.orderChanges.subjectOf(order));
        Acceptances accepted = new Acceptances();
        accepted.add(order);
        careless.remember(accepted);
        careless.transfer(batch, new Transfer().set(ANN, USD, -1));
        careless.answerMassCancel(Sessions.slotOf(desk.shortSession), 2, 0);
        venue.run();

        assertThat(violations)
                .containsExactly(
                        "request 1 of account 1 was accepted after the revocation of its key, desk",
                        "a transfer of account 1 was accepted after the revocation of its key, desk",
                        "a mass cancel was accepted after the revocation of its key, desk");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theAuditAlsoNamesAnOrderThatWasAcceptedJustAfterAFreezeOrAHalt(boolean freezes) {
        FundsState state = group.machine().state();
        Recorder careless = new Recorder(state, group, new OrderFinder(state, new Waiters(0)));
        client.ask(new Call.Operate(
                2, 2, freezes ? new SetFrozen(ANN, true) : new SetPairState(BTC_USD, PairState.HALTED)));
        Request order = buy(1, BTC_USD, 1, 1);
        order.session = desk.shortSession;
        order.number = 1;
        order.locked = 1;

        careless.accept(order, state.orderChanges.subjectOf(order));
        Acceptances accepted = new Acceptances();
        accepted.add(order);
        careless.remember(accepted);
        venue.run();

        assertThat(violations)
                .containsExactly("request 1 of account 1 was accepted while "
                        + (freezes ? "it was frozen" : "its pair was halted"));
    }

    /** Only the leader runs, so what waits for results goes on waiting. */
    private void revoke() {
        client.call(new Call.Operate(2, 2, new RevokeKey(DESK.id())));
        venue.turn(0);
        assertThat(client.replies).contains(new Reply.Decided(2, 3, ""));
    }
}
