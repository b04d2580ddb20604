package kestrel.funds;

import static kestrel.funds.FakeVenue.BTC;
import static kestrel.funds.FakeVenue.BTC_USD;
import static kestrel.funds.FakeVenue.USD;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import kestrel.protocol.Allowance;
import kestrel.protocol.Key;
import kestrel.protocol.Reason;
import kestrel.protocol.Request;
import kestrel.protocol.RequestOptions;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.funds.AccountCall;
import kestrel.protocol.funds.AccountReply;
import kestrel.protocol.funds.Balance;
import kestrel.protocol.funds.Call;
import kestrel.protocol.funds.Call.Transfers.Row;
import kestrel.protocol.funds.OpenOrder;
import kestrel.protocol.funds.Reply;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Requests and calls that concern more orders than one turn may handle. */
@Tag("slow")
class LongWorkTest extends Story {
    private static final int BIDS = 10_000;
    private static final Key LIMITED = new Key("limited", "", Key.Access.READ, ANN, ANN, new Allowance(1000, 0), false);

    LongWorkTest() {
        super(Limits.DEFAULT);
        transfer("more", new Row(ANN, USD, BIDS), new Row(BOB, BTC, BIDS));
        for (int id = 1; id <= BIDS; id++) {
            client.send(buy(id, BTC_USD, 1, 1));
        }
        venue.run();
    }

    @Test
    void oneKeysLongReadsComeOneAtATimeAndOthersGoBetween() {
        FakeClient reader = FakeClient.attached(venue, 0, LIMITED, 1);
        List<String> order = new ArrayList<>();
        reader.onReply = reply ->
                order.add(reply instanceof Reply.Failed failed ? failed.reason().name() : "part");
        client.onReply = _ -> order.add("balances");
        for (int call = 0; call < 900; call++) {
            reader.call(new AccountCall.ReadOrders(call, ANN, Request.ALL_PAIRS));
        }
        client.call(new Call.ReadBalances(1, BOB));

        venue.run();

        assertThat(order.indexOf("balances")).isBetween(0, 3);
        // The first answer takes the key past its rate, although all the calls had been admitted.
        assertThat(order).filteredOn("part"::equals).hasSize(10);
        assertThat(order).filteredOn("RATE_LIMITED"::equals).hasSize(899);
    }

    @Test
    void aKeyWithNoRateGetsItsOrdersAtAPaceThatAGatewayCanKeep() {
        FakeClient reader = FakeClient.attached(venue, 0, FakeVenue.OPERATOR, 1);
        long[] rows = {0};
        reader.onReply = reply -> rows[0] +=
                reply instanceof AccountReply.OrdersPart part ? part.rows().size() : 0;
        for (int call = 0; call < 100; call++) {
            reader.call(new AccountCall.ReadOrders(call, ANN, Request.ALL_PAIRS));
        }
        venue.run();
        assertThat(rows[0]).isBetween(250_000L, 270_000L);

        passMillis(400);
        assertThat(rows[0]).isBetween(340_000L, 380_000L);
    }

    @Test
    void aListingThatTakesManyTurnsShowsOneMoment() {
        FakeClient reader = FakeClient.attached(venue, 0, FakeVenue.OPERATOR, 1);
        List<OpenOrder> before = new ArrayList<>();
        group.machine().forEachOpenOrder(before::add);
        List<OpenOrder> listed = new ArrayList<>();
        reader.onReply = reply -> listed.addAll(((AccountReply.OrdersPart) reply).rows());
        reader.call(new AccountCall.ReadOrders(1, ANN, Request.ALL_PAIRS));
        group.partsLeft = 1;
        venue.run();

        answers(cancel(20_001, BTC_USD, BIDS), replace(20_002, BTC_USD, BIDS - 1, 2, 3), sell(1, BTC_USD, 2, 1));
        answers(buy(20_003, BTC_USD, 1, 7), buy(20_004, BTC_USD, 1, 7));
        assertThat(listed).hasSizeBetween(1, BIDS - 2);
        group.partsLeft = Long.MAX_VALUE;
        passMillis(50);

        assertThat(listed).isEqualTo(before);
    }

    @Test
    void theReadsOfACallerThatHasGoneAreDropped() {
        FakeClient reader = FakeClient.attached(venue, 0, FakeVenue.OPERATOR, 1);
        reader.replies.clear();
        reader.call(new AccountCall.ReadOrders(1, ANN, Request.ALL_PAIRS));
        reader.call(new Call.ReadBalances(2, ANN));
        reader.call(new Call.Hangup());

        assertThat(client.ask(new Call.ReadBalances(1, BOB))).isInstanceOf(Reply.Balances.class);
        assertThat(reader.replies).isEmpty();
    }

    @Test
    void aKeyThatFillsTheQueueOfReadsLeavesRoomForOthers() {
        FakeClient hog = FakeClient.attached(venue, 0, new Key("hog", "", Key.Access.READ, ANN, ANN), 1);
        for (int call = 0; call < 1 << 16; call++) {
            hog.call(new Call.ReadBalances(call, ANN));
        }

        assertThat(client.ask(new Call.ReadBalances(1, BOB))).isInstanceOf(Reply.Balances.class);
        assertThat(hog.replies).contains(new Reply.Failed((1 << 16) - 1, Reason.OVERLOADED));
    }

    @Test
    void onlyAFewLargeFoksOfOneKeyAreOnTheirWayAtOnce() {
        transfer("plenty", new Row(BOB, BTC, 10_000_000));
        for (int id = 1; id <= 30; id++) {
            client.send(new Request().limit(BOB, id, BTC_USD, Side.SELL, TimeInForce.FOK, 1, 100_000));
        }

        venue.turn(0);
        assertThat(client.unanswered)
                .as("ten of them could look at 100,000 orders")
                .hasSize(20);
        venue.run();
        assertThat(client.unanswered).isEmpty();
    }

    @Test
    void onABookThatEachCouldSearchToItsLimitOneLargeFokIsOnItsWayAtATime() {
        int deep = 100_000;
        transfer("plenty", new Row(ANN, USD, deep), new Row(BOB, BTC, 10_000_000));
        for (int id = BIDS + 1; id <= deep + BIDS; id++) {
            client.send(buy(id, BTC_USD, 1, 1));
            if (id % BIDS == 0) {
                venue.run();
            }
        }
        for (int id = 1; id <= 20; id++) {
            client.send(new Request().limit(BOB, id, BTC_USD, Side.SELL, TimeInForce.FOK, 1, 100_000));
        }

        venue.turn(0);
        assertThat(client.unanswered).hasSize(19);
        venue.run();
        assertThat(client.unanswered).isEmpty();
    }

    @Test
    void aSecondLargeMassCancelWaitsForTheFirstAndASmallOneDoesNot() {
        for (int id = 1; id <= 2000; id++) {
            client.send(sell(id, BTC_USD, 5, 1));
        }
        client.send(sell(2001, FakeVenue.ETH_USD, 5, 1));
        // This also has the leader find both accounts' orders.
        answers(new Request().massCancel(ANN, 20_000, 2), new Request().massCancel(BOB, 20_000, 2));

        client.send(new Request().massCancel(ANN, 20_001, BTC_USD));
        client.send(new Request().massCancel(BOB, 20_001, FakeVenue.ETH_USD));
        long large = client.send(new Request().massCancel(BOB, 20_002, BTC_USD));
        venue.turn(0);

        assertThat(client.unanswered.keySet()).containsExactly(large);
        venue.run();
        assertThat(openIds()).isEmpty();
    }

    @Test
    void expiriesAreSentNoFasterThanTheShardAnswers() {
        RequestOptions expiring = RequestOptions.NONE.withExpiry(1_000_000);
        for (int id = 1; id <= BIDS; id++) {
            client.send(sell(id, BTC_USD, 5, 1).with(expiring));
        }
        venue.run();
        venue.advanceMillis(1000);

        venue.turn(0);
        assertThat(group.machine().requestsInFlight(0)).isBetween(1L, BIDS - 1L);
        venue.run();
        assertThat(openIds()).hasSize(BIDS);
    }

    @Test
    void aCancelThatGoesAheadOfABacklogIsAnsweredOnce() {
        List<Runnable> backlog = new ArrayList<>();
        client.backlog = backlog;
        client.send(sell(1, BTC_USD, 1, 1));
        client.goesAhead = true;
        long early = client.send(cancel(20_001, BTC_USD, 1));
        client.goesAhead = false;
        long behindItsTarget = client.send(new Request().cancel(BOB, 2, BTC_USD, 1));
        venue.run();

        assertThat(client.answer(early)).isEqualTo("locked 0");
        assertThat(client.unanswered.keySet()).hasSize(2).contains(behindItsTarget);
        client.forgetAnswer(early);
        backlog.forEach(Runnable::run);
        venue.run();
        assertThat(client.answer(early)).isEqualTo(FakeClient.WAITING);
        assertThat(openIds()).hasSize(BIDS - 2).doesNotContain(1L, 2L);
    }

    @Test
    void noCancelPassesInASessionThatKeepsOrder() {
        client.call(new Call.Attach(client.session, ++client.epoch, true, true));
        client.backlog = new ArrayList<>();
        client.send(sell(1, BTC_USD, 1, 1));
        client.goesAhead = true;
        client.send(cancel(20_001, BTC_USD, 1));
        venue.run();

        assertThat(client.unanswered).hasSize(2);
    }

    @Test
    void aReadShowsAllOfALaterSweepOrNone() {
        client.replies.clear();
        client.send(sell(1, BTC_USD, 9, 1));
        client.call(new Call.ReadBalances(1, BOB));
        venue.turn(0);
        client.send(sell(2, BTC_USD, 1, BIDS));
        venue.turn(0);
        venue.match(0);
        venue.feedResults(0, 0, 2);

        venue.run();

        Reply.Balances read = (Reply.Balances) client.replies.getFirst();
        assertThat(read.rows()).extracting(Balance::available).contains((long) BIDS);
    }

    @Test
    void ordersThatAFokLooksAtInVainAreChargedToItsKey() {
        answers(buy(20_001, BTC_USD, 2, 1));
        for (int id = 20_002; id < 20_400; id++) {
            client.send(buy(id, BTC_USD, 2, 1));
        }
        Key slow = new Key("slow", "", Key.Access.TRADE, BOB, BOB, new Allowance(5, 0), false);
        FakeClient seller = FakeClient.attached(venue, 0, slow, 1);

        seller.send(new Request().limit(BOB, 1, BTC_USD, Side.SELL, TimeInForce.FOK, 2, 400));
        venue.run();
        long next = seller.send(sell(2, BTC_USD, 9, 1));
        venue.run();

        assertThat(seller.answer(next)).isEqualTo("rate_limited");
    }

    @Test
    void openOrdersAreNotListedInTheMiddleOfTheAccountsSweep() {
        client.replies.clear();
        client.send(sell(1, BTC_USD, 1, BIDS));
        venue.turn(0);
        venue.match(0);
        venue.feedResults(0, 0, 1);

        client.call(new AccountCall.ReadOrders(2, BOB, FakeVenue.ETH_USD));
        venue.turn(0);

        assertThat(client.replies).containsExactly(new Reply.Failed(2, Reason.RESULTS_PENDING));
    }

    @Test
    void aSweepInPiecesOutlastsALeaderAndIsWholeBeforeAReadPasses() {
        client.send(sell(1, BTC_USD, 1, BIDS));
        venue.turn(0);
        venue.match(0);
        venue.feedResults(0, 0, 1);
        venue.turn(0);
        assertThat(venue.balance(BOB, USD).available()).isBetween(1L, BIDS - 1L);
        venue.match(0);
        venue.feedResults(0, 0, 1);
        group.failOver();

        Reply.Balances read = (Reply.Balances) client.ask(new Call.ReadBalances(1, BOB));

        assertThat(read.rows()).extracting(Balance::available).contains((long) BIDS);
    }
}
