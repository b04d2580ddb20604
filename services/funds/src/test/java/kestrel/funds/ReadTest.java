package kestrel.funds;

import static kestrel.funds.FakeVenue.BTC;
import static kestrel.funds.FakeVenue.BTC_USD;
import static kestrel.funds.FakeVenue.USD;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import kestrel.protocol.Allowance;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Key;
import kestrel.protocol.Listing;
import kestrel.protocol.OrderState;
import kestrel.protocol.Reason;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.Trade;
import kestrel.protocol.funds.Balance;
import kestrel.protocol.funds.Call;
import kestrel.protocol.funds.Call.Transfers.Row;
import kestrel.protocol.funds.OpenOrder;
import kestrel.protocol.funds.Reply;
import kestrel.protocol.ledger.LedgerTrade;
import kestrel.protocol.ledger.LedgerWriter;
import org.junit.jupiter.api.Test;

class ReadTest extends Story {
    ReadTest() {
        super(Limits.DEFAULT);
    }

    @Test
    void aReadWaitsForAFillThatOnlyTheShardKnowsEvenAfterAFailover() {
        answers(buy(1, BTC_USD, 100, 10));
        client.send(sell(1, BTC_USD, 100, 4));
        venue.turn(0);
        venue.match(0);
        group.failOver();
        client.call(new Call.ReadBalances(5, ANN));
        venue.turn(0);
        assertThat(client.replies).isEmpty();
        venue.feedResults(0, 0, 1);
        venue.turn(0);
        assertThat(client.replies)
                .containsExactly(new Reply.Balances(
                        5, 0, List.of(new Balance(ANN, USD, 0, 600, -400), new Balance(ANN, BTC, 4, 0, 4))));
    }

    @Test
    void aReadDoesNotWaitForRequestsThatCameAfterItsBatch() {
        client.send(buy(1, BTC_USD, 1, 1));
        client.call(new Call.ReadBalances(5, ANN));
        venue.turn(0);
        venue.match(0);
        client.send(buy(2, BTC_USD, 1, 1));
        venue.feedResults(0, 0, 1);
        venue.turn(0);
        assertThat(client.replies).singleElement().isInstanceOf(Reply.Balances.class);
    }

    @Test
    void aDeadShardFailsOnlyTheReadsThatDependOnIt() {
        answers(buy(1, BTC_USD, 1, 1));
        group.deadShards.set(0);
        answers(cancel(2, BTC_USD, 1));
        assertThat(client.ask(new Call.ReadBalances(5, BOB))).isInstanceOf(Reply.Balances.class);
        client.call(new Call.ReadBalances(6, ANN));
        client.call(new Call.ReadBalances(7, Listing.FEE_ACCOUNT));
        venue.outlastWaits();
        assertThat(client.replies)
                .containsExactly(
                        new Reply.Failed(6, Reason.RESULTS_PENDING), new Reply.Failed(7, Reason.RESULTS_PENDING));
    }

    @Test
    void pagesListEveryBalanceOnce() {
        int rows = Call.Transfers.MAX_ROWS;
        for (long first = 0; first < 5L * rows; first += rows) {
            List<Row> chunk = LongStream.range(first, first + rows)
                    .mapToObj(row -> new Row(10 + row / 3, (int) (row % 3), row + 1))
                    .toList();
            client.ask(new Call.Transfers(1, "many", "h", first, chunk));
        }
        Reply.Balances page = (Reply.Balances) client.ask(new Call.ListBalances(1, 0));
        assertThat(page.nextCursor()).isNotZero();
        List<Balance> listed = new ArrayList<>(page.rows());
        while (page.nextCursor() != 0) {
            page = (Reply.Balances) client.ask(new Call.ListBalances(2, page.nextCursor()));
            listed.addAll(page.rows());
        }
        assertThat(listed).hasSize(5 * rows + 6).isEqualTo(venue.balances());
    }

    /** A key pays a call for each page. */
    @Test
    void aKeysPagesDoNotGrowWithOtherKeysOrdersAndBalances() {
        int rows = Call.Transfers.MAX_ROWS;
        for (long first = 0; first < 5L * rows; first += rows) {
            List<Row> chunk = LongStream.range(first, first + rows)
                    .mapToObj(row -> new Row(10 + row, USD, 1))
                    .toList();
            client.ask(new Call.Transfers(1, "many", "h", first, chunk));
            answers(buy(first + 1, BTC_USD, 1, 1));
            chunk.forEach(row ->
                    client.send(new Request().limit(row.account(), 1, BTC_USD, Side.BUY, TimeInForce.GTC, 1, 1)));
            venue.run();
        }
        assertThat(group.machine().state().orders.size()).isEqualTo(5 * rows + 5);
        Key key = new Key("few", "", Key.Access.READ, ANN, ANN, Allowance.UNLIMITED, false);
        FakeClient reader = new FakeClient(venue, 0, key, 1);

        Reply.Orders orders = (Reply.Orders) reader.ask(new Call.ListOrders(1, 0));
        assertThat(orders.rows()).hasSize(5);
        assertThat(orders.nextCursor()).isZero();
        Reply.Balances balances = (Reply.Balances) reader.ask(new Call.ListBalances(2, 0));
        assertThat(balances.rows()).isNotEmpty().allMatch(row -> row.account() == ANN);
        assertThat(balances.nextCursor()).isZero();
    }

    @Test
    void theListOfOrdersHasWhatIsStillOpen() {
        answers(buy(1, BTC_USD, 10, 10), replace(2, BTC_USD, 1, 20, 8));
        client.send(sell(1, BTC_USD, 20, 3));
        Reply.Orders page = (Reply.Orders) client.ask(new Call.ListOrders(5, 0));
        assertThat(page)
                .isEqualTo(new Reply.Orders(
                        5,
                        0,
                        List.of(new OpenOrder(ANN, 1, BTC_USD, Side.BUY, new OrderState("", 20, 8, 3, 60), 0, 1)),
                        page.trueAt()));
    }

    @Test
    void progressSaysWhetherSettlementHasCaughtUp() {
        venue.settlementStopped = true;
        answers(buy(1, BTC_USD, 10, 1), sell(1, BTC_USD, 10, 1));
        List<Long> stamps = List.of(venue.shardLogs.getFirst().getLast().stamp(), 0L);
        long asked = venue.groups.getFirst().stampFloor();
        client.call(new Call.ReadProgress(5));
        venue.outlastWaits();
        assertThat(client.replies).containsExactly(new Reply.Progress(5, stamps, false, asked));
        venue.settlementStopped = false;
        assertThat(client.ask(new Call.ReadProgress(6)))
                .extracting("appliedStamps", "settled")
                .containsExactly(stamps, true);
    }

    @Test
    void aLedgerThatDisagreesByOneUnitStopsFunds() {
        venue.settlementStopped = true;
        Request taker = sell(1, BTC_USD, 10, 1);
        answers(buy(1, BTC_USD, 10, 1), taker);
        Trade wrong = new Trade();
        wrong.makerAccount = ANN;
        wrong.price = 11;
        wrong.quantity = 1;
        Encoder entry = new Encoder();
        new LedgerWriter()
                .wrap(entry, 0)
                .trade(new LedgerTrade().set(venue.listing.pairs().getFirst(), taker, 2, wrong));
        long stamp = group.machine().appliedStamp(0);
        assertThatThrownBy(() -> group.feed(reducer -> reducer.ledger(stamp, new Decoder().wrap(entry))))
                .hasMessageContaining("the same amounts");
        group.failOver();
        assertThatThrownBy(() -> group.feed(reducer -> reducer.ledger(stamp + 1, new Decoder().wrap(entry))))
                .hasMessageContaining("after the results that it settles");
        group.failOver();
    }
}
