package kestrel.funds;

import static kestrel.funds.FakeVenue.BTC;
import static kestrel.funds.FakeVenue.BTC_USD;
import static kestrel.funds.FakeVenue.USD;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import kestrel.protocol.Reason;
import kestrel.protocol.Request;
import kestrel.protocol.Rulebook;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.funds.Balance;
import kestrel.protocol.funds.Call;
import kestrel.protocol.funds.Call.Transfers.Row;
import kestrel.protocol.funds.Reply;
import kestrel.protocol.operate.ReverseTrade;
import org.junit.jupiter.api.Test;

/** What the ledger lacks is shown as unsettled, and cannot be withdrawn. */
class UnsettledTest extends Story {
    private long lastId;

    UnsettledTest() {
        super(Limits.DEFAULT);
    }

    @Test
    void proceedsStayUnsettledAlthoughAsMuchWasSpent() {
        venue.settlementStopped = true;
        trade(ANN, BOB, 600);
        trade(BOB, ANN, 600);
        failOver();

        assertThat(withdraws(ANN, 401)).isFalse();
        assertThat(withdraws(ANN, 400)).isTrue();
        venue.settlementStopped = false;
        assertThat(withdraws(ANN, 600)).isTrue();
    }

    @Test
    void transfersAreUnsettledUntilTheLedgerHasThem() {
        venue.settlementStopped = true;
        transfer("in", new Row(ANN, USD, 50), new Row(BOB, BTC, -7));

        assertThat(venue.balance(ANN, USD)).isEqualTo(new Balance(ANN, USD, 1050, 0, 50));
        assertThat(venue.balance(BOB, BTC)).isEqualTo(new Balance(BOB, BTC, 993, 0, -7));
        assertThat(withdraws(ANN, 1000)).isTrue();
        assertThat(withdraws(ANN, 1)).isFalse();
    }

    @Test
    void soIsAReversal() {
        trade(ANN, BOB, 600);
        venue.settlementStopped = true;
        client.ask(new Call.Operate(
                1,
                1,
                new ReverseTrade(
                        BTC_USD,
                        1,
                        new ReverseTrade.Leg(BTC, BOB, ANN, 1, 0),
                        new ReverseTrade.Leg(USD, ANN, BOB, 600, 0),
                        new ReverseTrade.Match(1, 2, Side.BUY, 600, 1, 2, 1))));

        assertThat(venue.balance(ANN, USD)).isEqualTo(new Balance(ANN, USD, 1000, 0, 600));
        assertThat(withdraws(ANN, 401)).isFalse();
    }

    @Test
    void eachWithdrawalOfAChunkHasItsOwnTimeToWaitForTheDepositBeforeIt() {
        List<Row> rows = new ArrayList<>();
        for (int i = 0; i < 10; i++) {
            rows.addAll(List.of(new Row(BOB, USD, 5), new Row(BOB, USD, -5)));
        }
        venue.settlementStopped = true;
        client.replies.clear();
        client.call(new Call.Transfers(1, "through", "hash", 0, rows));
        for (int i = 0; i < 10; i++) {
            passMillis(500);
            venue.settle();
        }
        venue.run();

        assertThat(client.replies).containsExactly(new Reply.Transferred(1, 20, 0, List.of()));
    }

    @Test
    void aWaitThatRanOutDoesNotFailALaterWithdrawalWhileTheLedgerTakesTransfers() {
        venue.settlementStopped = true;
        trade(ANN, BOB, 600);
        client.replies.clear();
        List<Row> rows = List.of(new Row(BOB, USD, -600), new Row(3, USD, 5), new Row(3, USD, -5));
        client.call(new Call.Transfers(1, "through", "hash", 0, rows));
        passMillis(2500);
        venue.settlementStopped = false;
        venue.run();

        assertThat(((Reply.Transferred) client.replies.getFirst()).failures())
                .containsExactly(new Reply.Transferred.Failure(0, Reason.INSUFFICIENT_FUNDS));
    }

    @Test
    void whatAnEarlierReleaseLeftOnItsWayIsSettledUnderItsOwnRules() {
        group.goBackTo(Rulebook.V0_4);
        venue.settlementStopped = true;
        transfer("before", new Row(BOB, USD, 30));
        trade(ANN, BOB, 600);
        failOver();
        transfer("after", new Row(BOB, USD, 7));
        trade(ANN, BOB, 100);
        failOver();

        assertThat(venue.balance(BOB, USD)).isEqualTo(new Balance(BOB, USD, 737, 0, 707));
        assertThat(withdraws(BOB, 31)).isFalse();
        assertThat(withdraws(BOB, 30)).isTrue();
        assertThat(withdraws(BOB, 1))
                .as("a withdrawal frees no earlier proceeds")
                .isFalse();
        venue.settlementStopped = false;
        assertThat(withdraws(BOB, 707)).isTrue();
    }

    private void trade(long buyer, long seller, long price) {
        answers(
                new Request().limit(seller, ++lastId, BTC_USD, Side.SELL, TimeInForce.GTC, price, 1),
                new Request().limit(buyer, ++lastId, BTC_USD, Side.BUY, TimeInForce.GTC, price, 1));
    }

    private boolean withdraws(long account, long units) {
        client.replies.clear();
        client.call(new Call.Transfers(1, "out-" + ++lastId, "hash", 0, List.of(new Row(account, USD, -units))));
        venue.run();
        venue.outlastWaits();
        return ((Reply.Transferred) client.replies.getFirst()).failures().isEmpty();
    }
}
