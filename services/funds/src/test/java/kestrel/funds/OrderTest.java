package kestrel.funds;

import static kestrel.funds.FakeVenue.BTC;
import static kestrel.funds.FakeVenue.BTC_USD;
import static kestrel.funds.FakeVenue.ETH;
import static kestrel.funds.FakeVenue.ETH_USD;
import static kestrel.funds.FakeVenue.SHARDS;
import static kestrel.funds.FakeVenue.USD;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import kestrel.protocol.Listing;
import kestrel.protocol.Pair;
import kestrel.protocol.Reason;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.funds.Balance;
import kestrel.protocol.funds.Call;
import org.junit.jupiter.api.Test;

class OrderTest extends Story {
    OrderTest() {
        super(Limits.DEFAULT);
    }

    @Test
    void proceedsBackANewOrderBeforeTheyAreSettled() {
        venue.settlementStopped = true;
        assertThat(answers(sell(1, ETH_USD, 50, 10), buy(1, ETH_USD, 60, 10)))
                .containsExactly("locked 100", "locked 600");
        assertThat(venue.balance(ANN, USD)).isEqualTo(new Balance(ANN, USD, 500, 0, -500));
        assertThat(venue.balance(ANN, ETH)).isEqualTo(new Balance(ANN, ETH, 99, 0, 99));
        assertThat(venue.balance(0, ETH)).isEqualTo(new Balance(0, ETH, 1, 0, 1));
        assertThat(answers(new Request().limit(BOB, 2, BTC_USD, Side.BUY, TimeInForce.GTC, 499, 1)))
                .containsExactly("locked 499");
    }

    @Test
    void aSweepPaysTheFeeOfEachTradeThoughFundsMergesThoseAtOnePrice() {
        answers(sell(1, ETH_USD, 50, 1), sell(2, ETH_USD, 50, 1), sell(3, ETH_USD, 50, 1), sell(4, ETH_USD, 55, 1));

        answers(buy(1, ETH_USD, 60, 5));

        assertThat(venue.balance(ANN, USD)).isEqualTo(new Balance(ANN, USD, 1000 - 205 - 60, 60, 0));
        assertThat(venue.balance(ANN, ETH)).as("four fees, each rounded up").isEqualTo(new Balance(ANN, ETH, 36, 0, 0));
    }

    @Test
    void moneyFreedByAPipelinedCancelCanBeSpentElsewhere() {
        assertThat(answers(buy(1, BTC_USD, 100, 10), cancel(2, BTC_USD, 1), buy(3, ETH_USD, 100, 10)))
                .containsExactly("locked 1000", "locked 0", "locked 1000");
        assertThat(answers(buy(4, BTC_USD, 1, 1))).containsExactly("insufficient_funds");
    }

    @Test
    void anIdIsFreeOnlyOnceItsOrderHasEnded() {
        assertThat(answers(buy(1, BTC_USD, 1, 1), buy(1, ETH_USD, 1, 1), cancel(1, BTC_USD, 1)))
                .containsExactly("locked 1", "duplicate_id", "duplicate_id");
        assertThat(answers(cancel(2, BTC_USD, 1), buy(1, ETH_USD, 2, 1))).containsExactly("locked 0", "locked 2");
    }

    @Test
    void laterOrdersWaitBehindAShortOneButAnotherSessionsCancelWaitsOnlyForItsTarget() {
        FakeClient other = FakeClient.attached(venue, 0, FakeVenue.OPERATOR, 5);
        answers(buy(1, BTC_USD, 90, 10), buy(2, ETH_USD, 1, 1));
        client.send(cancel(3, BTC_USD, 1));
        long shortOne = client.send(buy(4, ETH_USD, 50, 10));
        long behind = client.send(buy(5, ETH_USD, 1, 1));
        long cancelOfOpen = other.send(cancel(7, ETH_USD, 2));
        long cancelOfWaiting = other.send(cancel(6, ETH_USD, 5));
        long otherAccount = client.send(sell(1, ETH_USD, 500, 1));
        venue.turn(0);
        assertThat(client.unanswered.keySet()).containsExactly(shortOne, behind);
        assertThat(other.unanswered.keySet()).containsExactly(cancelOfWaiting);
        assertThat(other.answer(cancelOfOpen)).isEqualTo("locked 0");
        assertThat(client.answer(otherAccount)).isEqualTo("locked 10");
        venue.run();
        assertThat(venue.balance(ANN, USD).locked()).isEqualTo(500);
    }

    @Test
    void anOrderIsNotPaidWithWhatItsSessionsLaterCancelFrees() {
        answers(buy(1, BTC_USD, 100, 10));
        assertThat(answers(buy(2, ETH_USD, 100, 1), cancel(3, BTC_USD, 1)))
                .containsExactly("insufficient_funds", "locked 0");
    }

    @Test
    void whatWaitsForADeadShardIsRefusedAtOnceIfACancelIsBehindIt() {
        answers(buy(1, BTC_USD, 100, 9), buy(2, ETH_USD, 100, 1));
        group.deadShards.set(0);
        assertThat(answers(
                        cancel(3, BTC_USD, 1),
                        buy(4, ETH_USD, 1, 1),
                        new Request().market(ANN, 5, ETH_USD, Side.BUY, 1, 0),
                        cancel(6, ETH_USD, 2)))
                .containsExactly("locked 0", "results_pending", "results_pending", "locked 0");
    }

    @Test
    void aMarketBuyWithoutMaxSpendTakesAllAndIsNotOvertakenInASessionThatKeepsOrder() {
        client.call(new Call.Attach(client.session, ++client.epoch, true, true));
        Request all = new Request().market(ANN, 3, BTC_USD, Side.BUY, 5, 0);
        assertThat(answers(
                        sell(1, BTC_USD, 100, 5),
                        buy(1, ETH_USD, 10, 10),
                        cancel(2, ETH_USD, 1),
                        all,
                        sell(2, BTC_USD, 95, 5)))
                .element(3)
                .isEqualTo("locked 1000");
        assertThat(venue.balance(ANN, USD).available()).isEqualTo(500);
    }

    @Test
    void aMarketBuyWithoutMaxSpendHoldsItsOwnAccountAndNoOther() {
        answers(buy(1, ETH_USD, 10, 10));
        client.send(buy(2, ETH_USD, 10, 10));
        long all = client.send(new Request().market(ANN, 3, BTC_USD, Side.BUY, 5, 0));
        long ownCancel = client.send(cancel(4, ETH_USD, 1));
        long ownOrder = client.send(buy(5, ETH_USD, 1, 1));
        client.send(sell(1, BTC_USD, 100, 5));
        venue.turn(0);

        assertThat(client.unanswered.keySet()).containsExactly(all, ownCancel, ownOrder);
        venue.run();
        assertThat(client.answer(all)).isEqualTo("locked 800");
        assertThat(client.answer(ownOrder)).isEqualTo("locked 1");
    }

    @Test
    void aReplaceLocksOnlyTheDifferenceFromTheLastAcceptedTerms() {
        assertThat(answers(
                        buy(1, BTC_USD, 50, 10),
                        replace(2, BTC_USD, 1, 80, 10),
                        replace(3, BTC_USD, 1, 100, 10),
                        replace(4, BTC_USD, 1, 10, 10),
                        replace(5, BTC_USD, 99, 500, 10),
                        replace(6, ETH_USD, 1, 500, 10)))
                .containsExactly("locked 500", "locked 300", "locked 200", "locked 0", "locked 0", "locked 0");
        answers(sell(1, BTC_USD, 10, 4));
        assertThat(answers(replace(7, BTC_USD, 1, 20, 10))).containsExactly("locked 60");
    }

    @Test
    void aFailedReplaceLeavesTheOldTermsToCountFrom() {
        answers(sell(1, BTC_USD, 80, 1), new Request().limit(ANN, 1, BTC_USD, Side.BUY, TimeInForce.POST_ONLY, 50, 10));
        assertThat(answers(replace(2, BTC_USD, 1, 80, 10))).containsExactly("locked 300");
        assertThat(answers(replace(3, BTC_USD, 1, 70, 10))).containsExactly("locked 200");
        assertThat(venue.balance(ANN, USD).locked()).isEqualTo(700);
    }

    @Test
    void aLateReplaceReturnsItsLockBeforeTheBarrierClears() {
        answers(buy(1, BTC_USD, 50, 10));
        client.send(cancel(2, BTC_USD, 1));
        venue.turn(0);
        client.send(replace(3, BTC_USD, 1, 100, 10));
        long spender = client.send(buy(4, ETH_USD, 100, 10));
        venue.turn(0);
        venue.match(0);
        venue.feedResults(0, 0, 1);
        venue.turn(0);
        assertThat(client.answer(spender)).isEqualTo(FakeClient.WAITING);
        venue.run();
        assertThat(client.answer(spender)).isEqualTo("locked 1000");
    }

    @Test
    void aDeadShardRefusesOrdersTakesCancelsAndBlocksOnlyItsOwnAccounts() {
        answers(buy(1, BTC_USD, 100, 10));
        group.deadShards.set(0);
        Request blocked = buy(5, ETH_USD, 1, 1);
        assertThat(answers(
                        buy(2, BTC_USD, 1, 1),
                        replace(3, BTC_USD, 1, 1, 1),
                        cancel(4, BTC_USD, 1),
                        blocked,
                        sell(1, ETH_USD, 1, 101)))
                .containsExactly(
                        "shard_recovering", "shard_recovering", "locked 0", FakeClient.WAITING, "insufficient_funds");
        venue.outlastWaits();
        assertThat(client.answer(blocked.number)).isEqualTo("results_pending");
    }

    @Test
    void aWaitOnADeadShardDoesNotHoldTheSession() {
        client.call(new Call.Attach(client.session, ++client.epoch, true, true));
        answers(buy(1, BTC_USD, 1, 1));
        group.deadShards.set(0);
        assertThat(answers(cancel(2, BTC_USD, 1), buy(1, ETH_USD, 1, 1), sell(1, ETH_USD, 5, 1)))
                .containsExactly("locked 0", FakeClient.WAITING, "locked 10");
    }

    @Test
    void underPressureEachOpenOrderGetsOneCancel() {
        answers(buy(1, BTC_USD, 1, 1));
        group.pressure = Reason.DISK_FULL;
        assertThat(answers(buy(2, BTC_USD, 1, 1), cancel(3, BTC_USD, 1), cancel(4, BTC_USD, 1), cancel(5, BTC_USD, 9)))
                .containsExactly("disk_full", "locked 0", "disk_full", "disk_full");
    }

    @Test
    void badRequestsAreRejectedWithTheirReason() {
        Request restingMarket = new Request().market(ANN, 1, BTC_USD, Side.BUY, 1, 1);
        restingMarket.tif = TimeInForce.GTC;
        assertThat(answers(
                        buy(0, BTC_USD, 1, 1),
                        cancel(1, BTC_USD, -1),
                        buy(1, 3, 1, 1),
                        buy(1, -1, 1, 1),
                        buy(1, BTC_USD, 0, 1),
                        replace(2, BTC_USD, 1, 1, -1),
                        restingMarket,
                        new Request().market(ANN, 1, BTC_USD, Side.BUY, 1, -1),
                        sell(1, BTC_USD, Long.MAX_VALUE, 2),
                        buy(1, ETH_USD, 1, Long.MAX_VALUE / 2),
                        new Request().market(0, 1, BTC_USD, Side.SELL, 1, 0),
                        new Request().market(9, 1, BTC_USD, Side.SELL, 1, 0)))
                .containsExactly(
                        "bad_id",
                        "bad_id",
                        "unknown_pair",
                        "unknown_pair",
                        "bad_price",
                        "bad_quantity",
                        "bad_tif",
                        "bad_amount",
                        "overflow",
                        "overflow",
                        "unknown_account",
                        "unknown_account");
    }

    @Test
    void aPairListedLaterTrades() {
        List<Pair> pairs = new ArrayList<>(venue.listing.pairs());
        pairs.add(new Pair(3, "BTC-USD-2", BTC, USD, 1, 1, 0, 0, 1000, 1));
        group.leadership.configure(FakeVenue.venue(2, new Listing(1, SHARDS, venue.listing.assets(), pairs)));
        answers(sell(1, 3, 10, 2), buy(1, 3, 10, 2));
        assertThat(venue.settlement.total(ANN, BTC)).isEqualTo(2);
    }
}
