package kestrel.matching;

import static kestrel.protocol.Side.BUY;
import static kestrel.protocol.Side.SELL;
import static kestrel.protocol.TimeInForce.FOK;
import static kestrel.protocol.TimeInForce.GTC;
import static kestrel.protocol.TimeInForce.IOC;
import static kestrel.protocol.TimeInForce.POST_ONLY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import kestrel.protocol.Pair;
import kestrel.protocol.Request;
import org.junit.jupiter.api.Test;

class TradingRulesTest {
    private static final long ANN = 1;
    private static final long BOB = 2;
    private static final long CAT = 3;

    private final Desk desk = new Desk();

    @Test
    void priceComesBeforeTimeAndTheBuyerGetsBackWhatItSaved() {
        desk.limit(ANN, SELL, 5, 101);
        desk.limit(ANN, SELL, 5, 100);
        desk.limit(BOB, SELL, 5, 100);

        assertThat(desk.limit(CAT, BUY, 12, 102))
                .containsExactly(
                        "5@100 with #2 frees 10",
                        "#2 filled",
                        "5@100 with #3 frees 10",
                        "#3 filled",
                        "2@101 with #1 frees 2",
                        "#4 filled");
    }

    @Test
    void whatDoesNotCrossRests() {
        desk.limit(ANN, BUY, 3, 100);
        desk.limit(ANN, BUY, 3, 98);

        assertThat(desk.limit(BOB, SELL, 10, 99)).containsExactly("3@100 with #1", "#1 filled", "#3 rests 7");
    }

    @Test
    void feesRoundUpInTheAssetReceived() {
        Desk charging = new Desk(new Pair(Desk.PAIR, "A-B", 0, 1, 1000, 7, 10, 25, 1000, 0));
        charging.limit(ANN, SELL, 9, 100);

        // The maker receives 2,100 quote units at 10 bps, and the taker 3,000 base units at 25 bps.
        assertThat(charging.limit(BOB, BUY, 3, 100)).containsExactly("3@100 with #1 fees 3/8", "#2 filled");
    }

    @Test
    void aChangeOfFeesAppliesFromTheNextRequestAndNeverExceedsWhatWasReceived() {
        desk.limit(ANN, SELL, 9, 100);
        desk.list(new Pair(Desk.PAIR, "A-B", 0, 1, 1, 1, 0, 30_000, 1000, 0));

        assertThat(desk.limit(BOB, BUY, 3, 100)).containsExactly("3@100 with #1 fees 0/3", "#2 filled");
    }

    @Test
    void anIocExpiresWhatItCannotFill() {
        desk.limit(ANN, SELL, 2, 100);

        assertThat(desk.limit(BOB, BUY, 5, 100, IOC))
                .containsExactly("2@100 with #1", "#1 filled", "#2 expired frees 300");
    }

    @Test
    void aFokFillsWhollyOrNotAtAll() {
        desk.limit(ANN, SELL, 2, 100);
        desk.limit(ANN, SELL, 2, 101);

        assertThat(desk.limit(BOB, BUY, 3, 100, FOK)).containsExactly("#3 not_fillable frees 300");
        assertThat(desk.limit(BOB, BUY, 3, 101, FOK))
                .containsExactly("2@100 with #1 frees 2", "#1 filled", "1@101 with #2", "#4 filled");
    }

    @Test
    void aFokCountsOnlyWhatLiesBeforeItsOwnOrder() {
        desk.limit(ANN, SELL, 2, 100);
        desk.limit(BOB, SELL, 2, 100);
        desk.limit(ANN, SELL, 9, 100);

        assertThat(desk.limit(BOB, BUY, 3, 100, FOK)).containsExactly("#4 not_fillable frees 300");
        assertThat(desk.limit(BOB, BUY, 2, 100, FOK)).containsExactly("2@100 with #1", "#1 filled", "#5 filled");
    }

    @Test
    void aPostOnlyOrderNeverTakes() {
        desk.limit(ANN, SELL, 2, 100);

        assertThat(desk.limit(BOB, BUY, 1, 100, POST_ONLY)).containsExactly("#2 would_cross frees 100");
        assertThat(desk.limit(ANN, BUY, 1, 100, POST_ONLY)).containsExactly("#3 would_cross frees 100");
        assertThat(desk.limit(BOB, BUY, 1, 99, POST_ONLY)).containsExactly("#4 rests 1");
    }

    @Test
    void anOrderStopsAtItsOwnAccountAndTheRestingOrderStays() {
        desk.limit(ANN, SELL, 1, 100);
        desk.limit(BOB, SELL, 1, 100);

        assertThat(desk.limit(BOB, BUY, 4, 100))
                .containsExactly("1@100 with #1", "#1 filled", "#3 self_trade frees 300");
        assertThat(desk.limit(CAT, BUY, 1, 100)).contains("1@100 with #2");
    }

    @Test
    void aMarketOrderStaysWithinTheBandOfTheFirstPriceItMeets() {
        desk.limit(ANN, BUY, 1, 105);
        desk.limit(ANN, BUY, 1, 95);
        desk.limit(ANN, BUY, 1, 94);

        assertThat(desk.market(BOB, SELL, 3, 3))
                .containsExactly(
                        "1@105 with #1", "#1 filled", "1@95 with #2", "#2 filled", "#4 expired by band frees 1");
    }

    @Test
    void aMarketOrderExpiresOnAnEmptyBook() {
        assertThat(desk.market(BOB, BUY, 3, 500)).containsExactly("#1 expired by empty_book frees 500");
    }

    @Test
    void aMarketBuyStopsAtTheLastWholeLotThatItsLockPaysFor() {
        desk.limit(ANN, SELL, 9, 100);

        assertThat(desk.market(BOB, BUY, 5, 399)).containsExactly("3@100 with #1", "#2 expired by budget frees 99");
        assertThat(desk.market(BOB, BUY, 2, 1000)).containsExactly("2@100 with #1", "#3 filled frees 800");
    }

    @Test
    void aMarketBuyReachesItsOwnOrderOnlyIfItCouldPayForIt() {
        desk.limit(ANN, SELL, 9, 100);

        assertThat(desk.market(ANN, BUY, 5, 99)).containsExactly("#2 expired by budget frees 99");
        assertThat(desk.market(ANN, BUY, 5, 100)).containsExactly("#3 self_trade frees 100");
    }

    @Test
    void theLargestPricesAndBandsDoNotOverflow() {
        Desk wide = new Desk(new Pair(Desk.PAIR, "A-B", 0, 1, 1, 1, 0, 0, Integer.MAX_VALUE, 0));
        wide.limit(ANN, SELL, 1, Long.MAX_VALUE / 2);
        wide.limit(ANN, SELL, 1, Long.MAX_VALUE / 2 + 1);
        wide.limit(CAT, BUY, 1, 1);

        assertThat(wide.market(BOB, BUY, 2, Long.MAX_VALUE)).endsWith("#4 filled");
        assertThat(wide.replace(CAT, 3, BUY, Long.MAX_VALUE, Long.MAX_VALUE, 0)).containsExactly("#5 short_lock");
    }

    @Test
    void aCancelFreesWhatIsStillOpen() {
        desk.limit(ANN, BUY, 5, 100);
        desk.limit(BOB, SELL, 2, 100);

        assertThat(desk.cancel(ANN, 1)).containsExactly("#1 cancelled frees 300", "#3 applied");
        assertThat(desk.cancel(ANN, 1)).containsExactly("#4 too_late");
    }

    @Test
    void aTargetOfAnotherAccountOrPairIsTooLate() {
        desk.list(new Pair(8, "C-B", 2, 1, 1, 1, 0, 0, 1000, 0));
        desk.limit(ANN, BUY, 5, 100);

        assertThat(desk.cancel(BOB, 1)).containsExactly("#2 too_late");
        assertThat(desk.replace(BOB, 1, BUY, 6, 100, 100)).containsExactly("#3 too_late frees 100");
        assertThat(desk.send(new Request().cancel(ANN, 9, 8, 1), 0)).containsExactly("#9 too_late");
    }

    @Test
    void aReplaceKeepsItsPlaceOnlyAtTheSamePriceWithNoMoreQuantity() {
        desk.limit(ANN, BUY, 5, 100);
        desk.limit(BOB, BUY, 5, 100);

        assertThat(desk.replace(ANN, 1, BUY, 3, 100, 0)).containsExactly("#1 rests 3 frees 200", "#3 applied");
        assertThat(desk.limit(CAT, SELL, 1, 100)).contains("1@100 with #1");
        assertThat(desk.replace(ANN, 1, BUY, 4, 100, 100)).containsExactly("#1 rests 3", "#5 applied");
        assertThat(desk.limit(CAT, SELL, 1, 100)).contains("1@100 with #2");
    }

    @Test
    void aReplaceToNoMoreThanHasFilledCancelsTheOrder() {
        desk.limit(ANN, BUY, 5, 100);
        desk.limit(BOB, SELL, 3, 100);

        assertThat(desk.replace(ANN, 1, BUY, 3, 200, 100)).containsExactly("#1 cancelled frees 300", "#3 applied");
    }

    @Test
    void aReplaceThatCrossesIsMatchedAsIfNew() {
        desk.limit(ANN, BUY, 5, 100);
        desk.limit(BOB, SELL, 2, 105);

        assertThat(desk.replace(ANN, 1, BUY, 5, 110, 50))
                .containsExactly("2@105 with #2 frees 10", "#2 filled", "#1 rests 3", "#3 applied");
    }

    @Test
    void aReplaceIntoItsOwnAccountEndsTheOrder() {
        desk.limit(ANN, BUY, 5, 100);
        desk.limit(ANN, SELL, 2, 105);

        assertThat(desk.replace(ANN, 1, BUY, 5, 110, 50)).containsExactly("#1 self_trade frees 550", "#3 applied");
    }

    @Test
    void aFailedReplaceFreesItsOwnLockAndLeavesTheOrderAsItWas() {
        desk.limit(ANN, BUY, 5, 100, POST_ONLY);
        desk.limit(BOB, BUY, 5, 100);
        desk.limit(CAT, SELL, 5, 105);

        assertThat(desk.replace(ANN, 1, BUY, 5, 105, 25)).containsExactly("#4 would_cross frees 25");
        assertThat(desk.replace(ANN, 1, BUY, 5, 104, 19)).containsExactly("#5 short_lock frees 19");
        assertThat(desk.limit(CAT, SELL, 5, 100)).containsExactly("5@100 with #1", "#1 filled", "#6 filled");
    }

    @Test
    void inputThatFundsCouldNotHaveAcceptedStopsTheShard() {
        desk.limit(ANN, BUY, 5, 100);

        assertThatIllegalStateException()
                .isThrownBy(() -> desk.send(new Request().limit(ANN, 1, Desk.PAIR, BUY, GTC, 9, 1), 9))
                .withMessageContaining("different ids");
        assertThatIllegalStateException()
                .isThrownBy(() -> desk.send(new Request().limit(ANN, 2, Desk.PAIR, BUY, GTC, 9, 1), 8))
                .withMessageContaining("lock pays");
        assertThatIllegalStateException()
                .isThrownBy(() -> desk.send(new Request().cancel(ANN, 3, 99, 1), 0))
                .withMessageContaining("before it is listed");
        assertThatIllegalStateException()
                .isThrownBy(() -> desk.list(new Pair(Desk.PAIR, "A-B", 0, 1, 2, 1, 0, 0, 1000, 0)))
                .withMessageContaining("grid");
    }
}
