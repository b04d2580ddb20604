package kestrel.funds;

import static kestrel.funds.FakeVenue.BTC_USD;
import static kestrel.funds.FakeVenue.ETH_USD;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import kestrel.protocol.Allowance;
import kestrel.protocol.Fields;
import kestrel.protocol.Key;
import kestrel.protocol.Ladder;
import kestrel.protocol.LaneRecord;
import kestrel.protocol.OrderField;
import kestrel.protocol.Quotes;
import kestrel.protocol.Request;
import kestrel.protocol.RequestOptions;
import kestrel.protocol.ResultReader;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.Words;
import kestrel.protocol.funds.Fate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class QuoteTest extends Story {
    QuoteTest() {
        super(Limits.DEFAULT);
    }

    @Test
    void onlyTheIncreaseIsLockedEvenWhileEarlierQuotesAreInFlight() {
        assertThat(answers(bid(1, 10, 60), bid(2, 10, 100), bid(3, 10, 20), bid(4, 9, 10)))
                .containsExactly("locked 600", "locked 400", "locked 0", "locked 0");
        assertThat(openIds()).containsExactly(4L);
    }

    @Test
    void aQuoteWaitsForTheMoneyThatAnEarlierOneFrees() {
        assertThat(answers(bid(1, 10, 100), bid(2, 10, 10), bid(3, 10, 100)))
                .containsExactly("locked 1000", "locked 0", "locked 900");
        assertThat(openIds()).containsExactly(3L);
    }

    @Test
    void aQuoteThatFailsInLineLeavesNoCancelWaitingForADeadShard() {
        answers(buy(1, BTC_USD, 1, 1));
        client.send(bid(2, 10, 1000));
        client.send(buy(3, ETH_USD, 1, 1));
        client.send(buy(4, BTC_USD, 2000, 1));
        for (int turn = 0; turn < 3; turn++) {
            venue.turn(0);
        }
        group.deadShards.set(1);

        assertThat(answers(cancel(5, BTC_USD, 1))).containsExactly("locked 0");
        group.deadShards.clear();
    }

    @Test
    void aQuoteThatFailsPullsTheOldPricesAndNamesItsCause() {
        Ladder.Builder tooMany = Ladder.builder();
        for (int price = 1; price < 100; price++) {
            tooMany.bid(price, 1);
        }
        List<Request> failing = List.of(
                bid(2, 10, 101),
                bid(4, 0, 1),
                bid(6, 1, 0),
                bid(8, Long.MAX_VALUE, 2),
                quote(10, Ladder.builder().bid(Long.MAX_VALUE, 1).bid(1, 1)),
                quote(12, Ladder.builder().bid(5, 1).ask(5, 1)),
                quote(14, tooMany),
                bid(16, 1, 1).with(RequestOptions.NONE.withExpiry(5)),
                bid(18, 1, 1).with(RequestOptions.NONE.withValidUntil(1)));
        passMillis(100);
        List<String> causes = new ArrayList<>();
        for (Request quote : failing) {
            assertThat(answers(bid(quote.clientOrderId - 1, 10, 1), quote)).containsExactly("locked 10", "locked 0");
            assertThat(openIds()).isEmpty();
            causes.add(outcomes().getLast());
        }
        assertThat(causes)
                .containsExactly(
                        "insufficient_funds",
                        "bad_price",
                        "bad_quantity",
                        "overflow",
                        "overflow",
                        "bad_price",
                        "too_many_levels",
                        "bad_time",
                        "stale");
    }

    @Test
    void aQuoteBeyondTheRatePullsEvenWhenCancelsAreBeyondItToo() {
        FakeClient limited = FakeClient.attached(
                venue, 0, new Key("limited", "", Key.Access.TRADE, ANN, BOB, new Allowance(1, 0), false), 5);
        List.of(bid(1, 10, 1), cancel(2, BTC_USD, 99), cancel(3, BTC_USD, 99), bid(4, 11, 1), bid(5, 12, 1))
                .forEach(limited::send);
        venue.run();

        assertThat(outcomes()).containsExactly("applied", "rate_limited");
        assertThat(limited.answer(5)).isEqualTo("rate_limited");
        assertThat(openIds()).isEmpty();
    }

    @Test
    void anOlderQuoteReplacesNeitherANewerOneNorItsPullAfterAFailover() {
        answers(bid(5, 10, 1), bid(4, 11, 1), quote(3, Ladder.builder()));
        assertThat(openIds()).containsExactly(5L);
        answers(quote(9, Ladder.builder()));
        failOver();
        answers(bid(8, 10, 1));

        assertThat(outcomes()).containsExactly("applied", "too_late", "too_late", "applied", "too_late");
        assertThat(openIds()).isEmpty();
    }

    @Test
    void aMassCancelPullsTheLadderAndTheQuoteBehindItLocksAfresh() {
        answers(bid(1, 10, 10));

        assertThat(answers(new Request().massCancel(ANN, 2, Request.ALL_PAIRS), bid(3, 10, 10)))
                .endsWith("locked 100");
        assertThat(openIds()).containsExactly(3L);
        answers(new Request().massCancel(ANN, 4, BTC_USD));
        assertThat(openIds()).isEmpty();
    }

    @Test
    void aLadderThatWasQuotedRightBehindItsRemovalCanBeRemovedAgain() {
        answers(bid(1, 10, 10), new Request().massCancel(ANN, 2, BTC_USD), bid(3, 10, 10));
        answers(new Request().massCancel(ANN, 4, BTC_USD), bid(5, 10, 10));
        answers(new Request().limit(ANN, 6, BTC_USD, Side.BUY, TimeInForce.GTC, 1, 1));
        client.ask(startTimer(ANN, 0, 500, 0));
        passMillis(1000);

        assertThat(openIds()).isEmpty();
    }

    @Test
    void aTimerPullsTheLadder() {
        client.ask(startTimer(ANN, 0, 500, 0));
        answers(bid(1, 10, 10));
        assertThat(openIds()).containsExactly(1L);

        passMillis(1000);
        assertThat(openIds()).isEmpty();
    }

    @Test
    void afterATripQuotesInFlightDoNothingAndLaterOnesAreRejectedUntilTheNextProtect() {
        answers(protect(1), bid(2, 10, 10), sell(1, BTC_USD, 10, 3), bid(3, 10, 20));
        failOver();

        assertThat(outcomes()).endsWith("protection_tripped");
        assertThat(answers(bid(4, 10, 1), protect(5), bid(6, 10, 1)))
                .containsExactly("protection_tripped", "locked 0", "locked 10");
    }

    @Test
    void aProtectThatIsInFlightEndsATripThatFundsHearsOfLater() {
        answers(protect(1), bid(2, 10, 10), sell(1, BTC_USD, 10, 3), protect(3));

        assertThat(answers(bid(4, 10, 1))).containsExactly("locked 10");
        assertThat(openIds()).containsExactly(4L);
    }

    @Test
    void aLimitByValueIsExactWithinAShardAndReachesTheOthers() {
        quoteTwoShardsUnderALimitOf(30);

        answers(new Request().market(BOB, 1, BTC_USD, Side.SELL, 20, 0));

        assertThat(venue.settlement.total(ANN, FakeVenue.BTC)).isEqualTo(5);
        assertThat(openIds()).isEmpty();
        assertThat(answers(protect(4), bid(5, 10, 1), limitByValue(6, 30), bid(7, 1, 1)))
                .containsExactly("locked 0", "protection_tripped", "locked 0", "locked 1");
        assertThat(openIds()).contains(7L);
    }

    @Test
    void fillsOnSeveralShardsAddUpAcrossAFailover() {
        quoteTwoShardsUnderALimitOf(30);
        answers(sell(1, BTC_USD, 10, 2));
        failOver();
        assertThat(openIds()).hasSize(3);

        answers(sell(2, ETH_USD, 10, 1));
        assertThat(openIds()).isEmpty();
    }

    @Test
    void fillsFromBeforeALimitWasSetAgainDoNotTripIt() {
        quoteTwoShardsUnderALimitOf(30);

        answers(sell(1, BTC_USD, 10, 3), limitByValue(4, 30));

        assertThat(openIds()).containsExactly(3L);
        assertThat(answers(bid(5, 10, 1))).containsExactly("locked 10");
    }

    @Test
    void aRepeatIsToldFromAnotherLadderUnderItsIdEvenIfItFailed() {
        RequestOptions once = RequestOptions.NONE.withOnce();
        answers(bid(1, 10, 500).with(once));

        assertThat(answers(bid(1, 10, 500).with(once), bid(1, 10, 5).with(once)))
                .containsExactly("repeated", "duplicate_id");
    }

    @Test
    void oneIdQuotesAndPullsSeveralPairsEachOnce() {
        RequestOptions once = RequestOptions.NONE.withOnce();
        Ladder levels = Ladder.builder().bid(10, 2).build();
        assertThat(answers(
                        bid(1, 10, 1).with(once),
                        new Request().quote(ANN, 1, ETH_USD, levels).with(once)))
                .containsExactly("locked 10", "locked 20");
        passMillis(100);
        assertThat(answers(
                        new Request().quote(ANN, 1, ETH_USD, levels).with(once),
                        quote(2, Ladder.builder()).with(once),
                        new Request().quote(ANN, 2, ETH_USD, Ladder.EMPTY).with(once)))
                .containsExactly("repeated", "locked 0", "locked 0");
        assertThat(openIds()).isEmpty();
    }

    @Test
    void aPullMayHaveTheIdOfAnOpenOrder() {
        RequestOptions once = RequestOptions.NONE.withOnce();
        answers(buy(2, BTC_USD, 1, 1), buy(4, BTC_USD, 1, 1).with(once));
        for (long id : List.of(2L, 4L)) {
            assertThat(answers(bid(id - 1, 10, 1), quote(id, Ladder.builder()).with(once)))
                    .containsExactly("locked 10", "locked 0");
            assertThat(openIds()).containsExactlyInAnyOrder(2L, 4L);
        }
        answers(cancel(5, BTC_USD, 2), cancel(6, BTC_USD, 4));
        assertThat(openIds()).isEmpty();
    }

    @Test
    void aForgottenQuoteThatSharedItsIdIsTooOldAndMakesNoLaterOneSo() {
        RequestOptions once = RequestOptions.NONE.withOnce();
        answers(buy(1, BTC_USD, 1, 1).with(once), bid(1, 10, 1).with(once));
        passMillis(100);
        passMillis((Fate.MAX_WINDOW_SECONDS + 5) * 1000);
        Request forgotten = bid(1, 10, 1).with(once);
        Request neverCame = bid(2, 10, 1).with(once);
        forgotten.resent = true;
        neverCame.resent = true;

        assertThat(answers(forgotten, neverCame)).containsExactly("too_old", "not_received");
    }

    @Test
    void aRetryWhoseFirstNeverCameDoesNotActEvenIfItIsAPull() {
        Request quote = bid(2, 11, 1).with(RequestOptions.NONE.withOnce());
        Request pull = quote(3, Ladder.builder()).with(RequestOptions.NONE.withOnce());
        quote.resent = true;
        pull.resent = true;

        assertThat(answers(bid(1, 10, 1), quote, pull)).containsExactly("locked 10", "not_received", "not_received");
        assertThat(openIds()).containsExactly(1L);
    }

    @Test
    void whatNoLibraryWouldSendIsRejected() {
        Request garbled = bid(1, 1, 1)
                .with(RequestOptions.NONE.withFields(Fields.NONE.with(OrderField.LADDER, new byte[] {9, 1})));
        Request full = bid(1, 1, 1)
                .with(RequestOptions.NONE.withFields(
                        Fields.NONE.with(OrderField.LADDER, new byte[Fields.MAX_BYTES - 3])));

        assertThat(answers(
                        garbled,
                        full,
                        Quotes.outdate(bid(2, 1, 1)),
                        bid(3, 1, 1).with(OrderField.LOCKED_BASE, 5),
                        buy(4, BTC_USD, 1, 1).with(OrderField.QUOTE_NUMBER, 1)))
                .containsOnly("unsupported");
        assertThat(answers(new Request().protect(ANN, 5, BTC_USD, 1, 0), new Request().protect(ANN, 6, BTC_USD, -1, 1)))
                .containsExactly("bad_time", "bad_quantity");
    }

    /** The window is a second, and the faster shard has a third fill long after the other two. */
    @ParameterizedTest
    @CsvSource({"500, true", "1500, false"})
    void aLateShardsFillCountsInItsOwnWindow(long millisApart, boolean trips) {
        answers(
                new Request().protectByValue(ANN, 1, BTC_USD, 15, 1000),
                bid(2, 10, 5),
                new Request().quote(ANN, 3, ETH_USD, Ladder.builder().bid(10, 5).build()));
        client.send(sell(4, ETH_USD, 10, 1));
        venue.turn(0);
        group.deadShards.set(1);
        passMillis(millisApart);
        answers(sell(5, BTC_USD, 10, 1));
        passMillis(3000);
        answers(sell(6, BTC_USD, 1, 1));
        assertThat(openIds()).hasSize(2);

        group.deadShards.clear();
        venue.run();

        assertThat(openIds()).hasSize(trips ? 0 : 2);
    }

    @ParameterizedTest
    @CsvSource({"false", "true"})
    void aQuoteStandsBehindAProtectThatEndsATripOfWhichFundsHasYetToHear(boolean byValue) {
        answers(byValue ? limitByValue(1, 30) : protect(1), bid(2, 10, 20));

        assertThat(answers(
                        sell(3, BTC_USD, 10, 3),
                        byValue ? limitByValue(4, 30) : protect(4),
                        bid(5, 10, 20),
                        bid(6, 10, 20)))
                .endsWith("locked 200", "locked 0");
        assertThat(openIds()).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({"false", "true"})
    void aQuoteBehindAProtectLocksOnlyItsIncrease(boolean byValue) {
        answers(bid(1, 10, 20));

        assertThat(answers(sell(2, BTC_USD, 50, 1), byValue ? limitByValue(3, 30) : protect(3), bid(4, 10, 21)))
                .endsWith("locked 10");
    }

    @ParameterizedTest
    @CsvSource({"false", "true"})
    void itWaitsForNoShardThatCanHaveTradedNothing(boolean byValue) {
        answers(bid(1, 10, 20));

        client.send(byValue ? limitByValue(2, 30) : protect(2));
        long quote = client.send(bid(3, 10, 20));
        venue.turn(0);

        assertThat(client.answer(quote)).isEqualTo("locked 0");
    }

    @Test
    void aRunOfProtectedQuotesDoesNotTakeARoundTripEach() {
        answers(bid(1, 10, 20));
        long last = 0;
        for (long id = 2; id < 200; id += 2) {
            client.send(protect(id));
            last = client.send(bid(id + 1, 10, 20));
        }

        for (int turn = 0; turn < 20; turn++) {
            venue.advanceMillis(5);
            venue.turn(0);
            venue.match(0);
            venue.feedResults(0, 0, Integer.MAX_VALUE);
        }

        assertThat(client.answer(last)).isEqualTo("locked 0");
    }

    @Test
    void aLateQuoteThatATripLeavesShortIsMadeGoodByTheNext() {
        answers(protect(1), bid(2, 10, 20));
        client.send(buy(3, BTC_USD, 1, 1));
        client.send(protect(4));
        client.send(bid(5, 10, 20));
        client.send(protect(7));
        long late = client.send(bid(8, 10, 20));
        venue.turn(0);
        venue.advanceMillis(25);
        venue.match(0);
        client.send(sell(6, BTC_USD, 10, 3));
        venue.turn(0);
        venue.feedResults(0, 0, Integer.MAX_VALUE);
        venue.turn(0);
        answers(cancel(9, BTC_USD, 3));

        assertThat(client.answer(late)).isEqualTo("locked 0");
        assertThat(openIds()).isEmpty();
        assertThat(answers(bid(10, 10, 20))).containsExactly("locked 200");
        assertThat(openIds()).containsExactly(10L);
    }

    @Test
    void aProtectedQuoteDoesNotWaitForAnotherShard() {
        Ladder levels = Ladder.builder().bid(10, 20).build();
        answers(new Request().quote(ANN, 1, ETH_USD, levels), buy(2, BTC_USD, 1, 1));
        group.deadShards.set(0);
        answers(cancel(3, BTC_USD, 2));

        assertThat(answers(
                        buy(4, ETH_USD, 1, 1),
                        new Request().protect(ANN, 5, ETH_USD, 3, 1000),
                        new Request().quote(ANN, 6, ETH_USD, levels),
                        cancel(7, ETH_USD, 4)))
                .containsExactly("locked 1", "locked 0", "locked 0", "locked 0");
        group.deadShards.clear();
    }

    @Test
    void aFixQuoteHasAReceiptOnEachPairAndLeavesItsIdToALaterOrder() {
        RequestOptions once = RequestOptions.NONE.withOnce();
        Request other =
                new Request().quote(ANN, 1, ETH_USD, Ladder.builder().bid(10, 2).build());
        assertThat(answers(
                        bid(1, 10, 1).with(once).with(OrderField.ID_APART, 1),
                        new Request().copyFrom(other).with(once).with(OrderField.ID_APART, 1),
                        buy(1, BTC_USD, 1, 1).with(once)))
                .containsExactly("locked 10", "locked 20", "locked 1");
        failOver();

        assertThat(answers(bid(1, 10, 1).with(once), other.with(once))).containsOnly("repeated");
    }

    private void quoteTwoShardsUnderALimitOf(long units) {
        answers(
                limitByValue(1, units),
                quote(2, Ladder.builder().bid(10, 5).bid(9, 5)),
                new Request().quote(ANN, 3, ETH_USD, Ladder.builder().bid(10, 5).build()));
    }

    private static Request limitByValue(long id, long units) {
        return new Request().protectByValue(ANN, id, BTC_USD, units, 60_000);
    }

    private static Request protect(long id) {
        return new Request().protect(ANN, id, BTC_USD, 3, 1000);
    }

    private static Request bid(long id, long price, long lots) {
        return quote(id, Ladder.builder().bid(price, lots));
    }

    private static Request quote(long id, Ladder.Builder levels) {
        return new Request().quote(ANN, id, BTC_USD, levels.build());
    }

    /** Of the quotes so far. */
    private List<String> outcomes() {
        List<String> found = new ArrayList<>();
        for (FakeVenue.Entry entry : venue.shardLogs.getFirst()) {
            for (ResultReader results = new ResultReader().wrap(entry.read()); results.hasNext(); ) {
                if (results.next() == LaneRecord.DONE && results.request.isOfLadder()) {
                    found.add(Words.of(results.outcome));
                }
            }
        }
        return found;
    }
}
