package kestrel.matching;

import static kestrel.protocol.Side.BUY;
import static kestrel.protocol.Side.SELL;
import static org.assertj.core.api.Assertions.assertThat;

import kestrel.protocol.Ladder;
import kestrel.protocol.Pair;
import kestrel.protocol.PairState;
import kestrel.protocol.Quotes;
import kestrel.protocol.Reason;
import kestrel.protocol.Removal;
import kestrel.protocol.Request;
import kestrel.protocol.RequestOptions;
import kestrel.protocol.SelfTrade;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.ValueLimit;
import org.junit.jupiter.api.Test;

class QuoteRulesTest {
    private static final long MAKER = 1;
    private static final long OTHER = 2;
    private static final long TAKER = 3;
    private static final Pair TERMS = new Pair(Desk.PAIR, "A-B", 0, 1, 1, 1, 0, 0, 1000, 0);

    private final Desk desk = new Desk(TERMS);

    @Test
    void anotherPartitionsTripHoldsOnlyForTheSettingThatItCounted() {
        Desk shard = new Desk();
        ValueLimit limit = ValueLimit.set(1, 1, 500, 1000);
        shard.take(slice -> slice.valueLimit(limit, 0));
        shard.take(slice -> slice.valueLimit(limit, 0));
        shard.quote(1, Ladder.builder().bid(10, 1), 10, 0);

        assertThat(shard.take(slice -> slice.tripForOwner(1, 1, 1))).isEmpty();
        assertThat(shard.take(slice -> slice.tripForOwner(1, 1, 2)))
                .singleElement()
                .asString()
                .startsWith("value_trip");
    }

    @Test
    void aLevelKeepsItsPlaceAndNameAtTheSamePriceWithNoMoreQuantity() {
        desk.quote(MAKER, Ladder.builder().bid(99, 5).bid(98, 5).ask(101, 5), 985, 5);
        desk.limit(OTHER, BUY, 1, 99);
        desk.limit(OTHER, BUY, 1, 98);

        assertThat(desk.quote(MAKER, Ladder.builder().bid(99, 2).bid(98, 6), 0, 0))
                .containsExactly(
                        "quote 4 frees 199/5 ends [#1 buy 5@98 cancelled, #1 sell 5@101 cancelled] leaves [#1 buy 2@99, #4 buy 6@98]",
                        "#4 applied");
        assertThat(desk.limit(TAKER, SELL, 5, 98))
                .containsSubsequence("2@99 with #1", "1@99 with #2", "1@98 with #3", "1@98 with #4");
    }

    @Test
    void oldLevelsGoBeforeAnyIsAddedAndOneThatWouldCrossIsLeftOut() {
        desk.quote(MAKER, Ladder.builder().ask(100, 1), 0, 1);
        desk.limit(OTHER, SELL, 1, 102);

        assertThat(desk.quote(MAKER, Ladder.builder().bid(102, 1).bid(101, 1), 203, 0))
                .containsExactly(
                        "quote 3 frees 102/1 ends [#1 sell 1@100 cancelled, #3 buy 1@102 would_cross] leaves [#3 buy 1@101]",
                        "#3 applied");
    }

    @Test
    void theOutermostAreCutDownIfAFillInFlightLeavesTheLockShort() {
        desk.quote(MAKER, Ladder.builder().ask(100, 3).ask(101, 3).ask(102, 1), 0, 7);
        desk.limit(TAKER, BUY, 2, 100);

        assertThat(desk.quote(MAKER, Ladder.builder().ask(100, 3).ask(101, 3).ask(102, 1), 0, 0)
                        .getFirst())
                .endsWith("#1 sell 1@102 short_lock] leaves [#3 sell 3@100, #1 sell 2@101 cut]");
    }

    @Test
    void aCheaperBidGetsWhatTheDearerOneCouldNotUse() {
        assertThat(desk.quote(MAKER, Ladder.builder().bid(100, 3).bid(90, 1).bid(40, 5), 285, 0)
                        .getFirst())
                .isEqualTo(
                        "quote 1 frees 5/0 ends [#1 buy 1@90 short_lock] leaves [#1 buy 2@100 cut, #1 buy 2@40 cut]");
    }

    @Test
    void aQuoteThatHasFailedPullsAndAnOutdatedOneDoesNot() {
        desk.quote(MAKER, Ladder.builder().ask(100, 3), 0, 3);

        assertThat(desk.send(Quotes.outdate(new Request().quote(MAKER, 8, Desk.PAIR, Ladder.EMPTY)), 0))
                .containsExactly("#8 too_late");
        assertThat(desk.send(
                        Quotes.fail(
                                new Request()
                                        .quote(
                                                MAKER,
                                                9,
                                                Desk.PAIR,
                                                Ladder.builder().ask(100, 3).build()),
                                Reason.OFF_TICK),
                        0))
                .containsExactly("request 3 frees 0/3 ends [#1 sell 3@100 cancelled] leaves []", "#9 off_tick");
    }

    @Test
    void aRemovalTakesTheWholeLadderUnderOneNumberAndNoneIfItHasGone() {
        desk.quote(MAKER, Ladder.builder().bid(9, 1).ask(100, 3), 9, 3);
        Request removal = new Request().remove(MAKER, Desk.PAIR, Quotes.ladderId(Desk.PAIR), Removal.DISCONNECT);

        assertThat(desk.send(removal, 0))
                .containsExactly(
                        "disconnect takes 2",
                        "request 2 frees 9/3 ends [#1 buy 1@9 cancelled, #1 sell 3@100 cancelled] leaves []");
        assertThat(desk.send(removal, 0)).containsExactly("disconnect takes 0");
    }

    @Test
    void anOwnOrderEndsOnlyTheLevelsThatItMeets() {
        desk.quote(MAKER, Ladder.builder().ask(100, 3).ask(101, 3), 0, 6);

        assertThat(desk.with(RequestOptions.NONE.withSelfTrade(SelfTrade.CANCEL_MAKER))
                        .limit(MAKER, BUY, 1, 100))
                .containsExactly(
                        "request 2 frees 0/3 ends [#1 sell 3@100 self_trade] leaves [#1 sell 3@101]", "#2 rests 1");
    }

    @Test
    void theProtectionPullsTheLadderAmidASweepAndQuotesDoNothingUntilItIsSetAgain() {
        protectedLadder();
        desk.limit(OTHER, SELL, 1, 105);

        assertThat(desk.limit(TAKER, BUY, 9, 105, TimeInForce.IOC))
                .containsSubsequence(
                        "2@100 with #2 frees 10",
                        "2@101 with #2 frees 8",
                        "1@105 with #3",
                        "#4 expired frees 420",
                        "trip 5 frees 0/2 ends [#2 sell 2@102 cancelled] leaves []");
        assertThat(desk.quote(MAKER, Ladder.builder().ask(100, 1), 0, 1))
                .containsExactly("quote 6 frees 0/1 ends [] leaves []", "#5 protection_tripped");
        desk.protect(MAKER, 3, 10);
        assertThat(desk.quote(MAKER, Ladder.builder().ask(100, 1), 0, 1)).endsWith("#7 applied");
    }

    @Test
    void aFokFinishesFirst() {
        protectedLadder();

        assertThat(desk.limit(TAKER, BUY, 5, 102, TimeInForce.FOK))
                .endsWith("#3 filled", "trip 4 frees 0/1 ends [#2 sell 1@102 cancelled] leaves []");
    }

    @Test
    void aFillCountsForJustItsWindow() {
        protectedLadder();
        desk.at(1_000).limit(TAKER, BUY, 1, 102);
        desk.at(5_000).limit(TAKER, BUY, 1, 102);

        assertThat(desk.at(11_000).limit(TAKER, BUY, 1, 102)).noneMatch(event -> event.startsWith("trip"));
        assertThat(desk.at(14_999).limit(TAKER, BUY, 1, 102).getLast()).startsWith("trip");
    }

    @Test
    void anAuctionTakesLevelsThatCrossAndTheProtectionActsAfterItsUncross() {
        desk.change(TERMS.withState(PairState.AUCTION));
        desk.limit(TAKER, BUY, 5, 102);
        protectedLadder();

        assertThat(desk.change(TERMS))
                .startsWith("uncross takes 5: 5@102")
                .endsWith("trip 6 frees 0/1 ends [#3 sell 1@102 cancelled] leaves []");
    }

    @Test
    void anOrderThatHasExpiredKeepsNoLevelOutAndTradesWithNoSweepThatAPullLetsThrough() {
        protectedLadder();
        // More than an entry ends unasked, twice over, and all due before the two that matter.
        for (int i = 0; i < WorkBudget.TRADES_PER_ENTRY; i++) {
            desk.with(RequestOptions.NONE.withExpiry(50)).limit(OTHER, SELL, 1, 900);
        }
        desk.with(RequestOptions.NONE.withExpiry(60)).limit(OTHER, SELL, 1, 103);
        desk.with(RequestOptions.NONE.withExpiry(60)).limit(OTHER, BUY, 1, 90);

        assertThat(desk.at(70).limit(TAKER, BUY, 6, 103, TimeInForce.IOC)).noneMatch(event -> event.contains("@103"));
        assertThat(desk.quote(TAKER, Ladder.builder().ask(90, 1), 0, 1))
                .noneMatch(event -> event.contains("would_cross"));
    }

    private void protectedLadder() {
        desk.protect(MAKER, 3, 10);
        desk.quote(MAKER, Ladder.builder().ask(100, 2).ask(101, 2).ask(102, 2), 0, 6);
    }
}
