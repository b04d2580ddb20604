package kestrel.funds;

import static kestrel.funds.FakeVenue.BTC;
import static kestrel.funds.FakeVenue.BTC_USD;
import static kestrel.funds.FakeVenue.USD;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import kestrel.protocol.Key;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.funds.AccountCall;
import kestrel.protocol.funds.AccountReply;
import kestrel.protocol.funds.Balance;
import kestrel.protocol.funds.Call;
import kestrel.protocol.funds.Call.Transfers.Row;
import kestrel.protocol.funds.OpenOrder;
import kestrel.protocol.funds.Reply;
import org.junit.jupiter.api.Test;

/** What funds does for stops. The shard's rules have tests of their own. */
class StopTest extends Story {
    /** Several pieces of a cascade. */
    private static final int STOPS = 1000;

    StopTest() {
        super(Limits.DEFAULT);
        transfer("more", new Row(ANN, USD, 2 * STOPS), new Row(BOB, BTC, 2 * STOPS));
    }

    @Test
    void aListOfOrdersNeverLacksOneThatRestedBeforeItsCursorAndBeganACascade() {
        answers(sell(1, BTC_USD, 2, 1));
        for (int id = 2; id <= STOPS; id++) {
            client.send(sell(id, BTC_USD, 3, 1).withStop(2));
        }
        answers(buy(1, BTC_USD, 1, 1));
        client.ask(new AccountCall.ReadOrders(1, ANN, Request.ALL_PAIRS));
        List<OpenOrder> listed = new ArrayList<>();
        client.onReply = reply -> listed.addAll(((AccountReply.OrdersPart) reply).rows());

        // The read's barrier lies before the bid, and funds gets the results of both at once.
        client.send(sell(STOPS + 1, BTC_USD, 9, 1));
        client.call(new AccountCall.ReadOrders(2, ANN, Request.ALL_PAIRS));
        venue.turn(0);
        client.send(buy(2, BTC_USD, 2, 5));
        venue.run();

        assertThat(listed).extracting(OpenOrder::clientOrderId).containsExactlyInAnyOrder(1L, 2L);
    }

    @Test
    void aReadWaitsForTheWholeCascadeOfAnEarlierRequest() {
        answers(buy(1, BTC_USD, 1, STOPS + 1));
        for (int id = 1; id <= STOPS; id++) {
            client.send(sell(id, BTC_USD, 1, 1).withStop(1));
        }
        venue.run();
        List<Balance> read = new ArrayList<>();
        client.onReply = reply -> read.addAll(((Reply.Balances) reply).rows());

        client.send(sell(STOPS + 1, BTC_USD, 1, 1));
        client.call(new Call.ReadBalances(1, ANN));
        venue.run();

        assertThat(read).isNotEmpty().allMatch(balance -> balance.locked() == 0);
    }

    @Test
    void aKeysStopsRestOnceTheyHaveUsedItsShareAndAnothersDoNot() {
        int bids = 2000;
        transfer("yet more", new Row(ANN, USD, 10L * bids), new Row(BOB, BTC, 10_000_000), new Row(3, BTC, bids));
        for (int id = 1; id <= bids; id++) {
            client.send(buy(id, BTC_USD, 2, 1));
        }
        answers(buy(bids + 1, BTC_USD, 1, bids), buy(bids + 2, BTC_USD, 3, 1));
        for (int id = 1; id <= STOPS; id++) {
            client.send(fokStop(BOB, id, bids + 1));
        }
        venue.run();
        FakeClient other = FakeClient.attached(venue, 0, new Key("other", "", Key.Access.TRADE, 3, 3), 1);
        other.send(fokStop(3, 1, 300));
        venue.run();

        answers(sell(STOPS + 1, BTC_USD, 3, 1));

        assertThat(openOrdersOf(ANN))
                .as("bids that the other key's stop has left")
                .isEqualTo(bids + 1 - 300);
        assertThat(openOrdersOf(BOB)).isEqualTo(STOPS - 800);
        failOver();
        passMillis(1000);
        assertThat(openOrdersOf(BOB)).isZero();
    }

    private static Request fokStop(long account, long id, long lots) {
        return new Request()
                .limit(account, id, BTC_USD, Side.SELL, TimeInForce.FOK, 2, lots)
                .withStop(3);
    }

    private long openOrdersOf(long account) {
        List<OpenOrder> open = new ArrayList<>();
        group.machine().forEachOpenOrder(open::add);
        return open.stream().filter(order -> order.account() == account).count();
    }

    @Test
    void aStopWithoutAPositivePriceOrABudgetIsRejected() {
        Request unlimited = new Request().market(ANN, 2, BTC_USD, Side.BUY, 1, 0);

        assertThat(answers(buy(1, BTC_USD, 1, 1).withStop(0), unlimited.withStop(5)))
                .containsExactly("bad_price", "bad_amount");
    }

    @Test
    void noClientCanSendAStopAsAlreadyTriggered() {
        assertThat(answers(buy(1, BTC_USD, 1, 1).withStop(5).trigger())).containsExactly("unsupported");
    }

    @Test
    void aStopMarketOrderOutlastsAFailoverAndEndsWithAMassCancel() {
        assertThat(answers(
                        new Request().market(ANN, 1, BTC_USD, Side.BUY, 1, 70).withStop(5)))
                .containsExactly("locked 70");
        failOver();
        assertThat(openIds()).containsExactly(1L);

        answers(new Request().massCancel(ANN, 2, Request.ALL_PAIRS));

        assertThat(openIds()).isEmpty();
    }
}
