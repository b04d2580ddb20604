package kestrel.matching;

import static kestrel.protocol.Side.BUY;
import static kestrel.protocol.Side.SELL;
import static org.assertj.core.api.Assertions.assertThat;

import kestrel.protocol.Breaker;
import kestrel.protocol.Pair;
import kestrel.protocol.PairState;
import kestrel.protocol.Protection;
import kestrel.protocol.TimeInForce;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A story for each rule of the breaker. It allows 10% within 60 ms, and pauses for 30 ms. The last trade was at 100. */
class BreakerRulesTest {
    private static final Pair PAIR = new Pair(Desk.PAIR, "A-B", 0, 1, 1, 1, 0, 0, 1000, 0)
            .withProtection(Protection.NONE.with(new Breaker(1000, 60, 30)));

    private final Desk desk = new Desk(PAIR).at(1000);

    @BeforeEach
    void tradeAt100() {
        desk.limit(1, BUY, 1, 100);
        desk.limit(2, SELL, 1, 100);
    }

    @Test
    void aMarketSellDoesNotFillAtOneCent() {
        desk.limit(1, BUY, 1, 1);
        assertThat(desk.market(2, SELL, 1, 1)).containsExactly("#4 breaker frees 1", "breaker takes 5 until 31000");
    }

    @Test
    void smallSellsCannotWalkThePriceDown() {
        for (long price : new long[] {95, 90, 89}) {
            desk.limit(1, BUY, 1, price);
        }
        assertThat(desk.market(2, SELL, 1, 1)).startsWith("1@95 with #3");
        assertThat(desk.market(2, SELL, 1, 1)).startsWith("1@90 with #4");
        assertThat(desk.market(2, SELL, 1, 1)).startsWith("#8 breaker frees 1");
    }

    @Test
    void aTradeCountsOnlyWithinTheWindow() {
        desk.limit(1, BUY, 1, 91);
        desk.limit(1, BUY, 2, 85);
        desk.at(30_000).market(2, SELL, 1, 1);
        assertThat(desk.at(60_999).limit(2, SELL, 1, 85, TimeInForce.FOK)).containsExactly("#6 not_fillable frees 1");
        assertThat(desk.at(61_000).limit(2, SELL, 1, 85, TimeInForce.FOK)).startsWith("1@85 with #4");
    }

    @Test
    void anOrdersRestJoinsTheAuctionWhichEndsByLoggedTime() {
        desk.limit(1, SELL, 1, 110);
        desk.limit(1, SELL, 1, 130);
        assertThat(desk.limit(2, BUY, 2, 140))
                .containsExactly("1@110 with #3 frees 30", "#3 filled", "#5 rests 1", "breaker takes 6 until 31000");
        assertThat(desk.at(30_999).prompt(false, 0)).isEmpty();

        assertThat(desk.at(31_000).limit(1, SELL, 1, 140))
                .containsExactly(
                        "uncross takes 7: 1@130", "1@130 with #4 frees 10", "#4 filled", "#5 filled", "#6 rests 1");
        // The trades at 100 and 110 are within 60 ms, but the uncross began the window afresh.
        assertThat(desk.limit(2, BUY, 1, 140)).startsWith("1@140 with #6");
    }

    @Test
    void aSweepIsHeldToItsOwnFirstTrade() {
        desk.limit(1, SELL, 1, 91);
        desk.limit(1, SELL, 1, 109);
        assertThat(desk.limit(2, BUY, 2, 109, TimeInForce.FOK)).containsExactly("#5 not_fillable frees 218");
        assertThat(desk.limit(2, BUY, 2, 109, TimeInForce.IOC))
                .containsExactly(
                        "1@91 with #3 frees 18", "#3 filled", "#6 breaker frees 109", "breaker takes 7 until 31000");
    }

    @Test
    void withAnEmptyWindowTheLaterOfTheLastTradeAndAnOperatorsPriceCounts() {
        desk.limit(1, SELL, 2, 200);
        assertThat(desk.at(100_000).limit(2, BUY, 1, 200, TimeInForce.FOK))
                .containsExactly("#4 not_fillable frees 200");
        desk.prompt(false, 190);
        assertThat(desk.limit(2, BUY, 1, 200, TimeInForce.FOK)).startsWith("1@200 with #3");
    }

    @Test
    void aPauseOutlastsAHaltOfTheVenue() {
        haltDuringAPause();
        desk.at(20_000).list(PAIR);
        assertThat(desk.prompt(false, 0)).containsExactly("breaker takes 7 until 31000");
        assertThat(desk.at(30_999).prompt(false, 0)).isEmpty();
        assertThat(desk.at(31_000).prompt(false, 0)).startsWith("uncross takes 8: 1@50");
    }

    @Test
    void aPauseRunsOutDuringAHalt() {
        haltDuringAPause();
        desk.at(31_000).list(PAIR);
        assertThat(desk.prompt(false, 0)).startsWith("uncross takes 7: 1@50");
    }

    @Test
    void openingTheHaltedPairItselfEndsItsPause() {
        haltDuringAPause();
        assertThat(desk.change(PAIR)).startsWith("uncross takes 7: 1@50");
    }

    @Test
    void aPauseThatIsEndedDuringAHaltIsOverAfterIt() {
        haltDuringAPause();
        assertThat(desk.prompt(true, 0)).isEmpty();
        desk.list(PAIR);
        assertThat(desk.prompt(false, 0)).startsWith("uncross takes 7: 1@50");
    }

    private void haltDuringAPause() {
        desk.limit(1, BUY, 1, 50);
        desk.limit(2, SELL, 1, 50);
        desk.list(PAIR.withState(PairState.HALTED));
        assertThat(desk.prompt(false, 0)).containsExactly("suspended takes 6");
    }

    @Test
    void newFeesLeaveAPauseAloneButAnOperatorCanEndOrProlongIt() {
        desk.limit(1, BUY, 1, 50);
        desk.limit(2, SELL, 1, 50);
        desk.list(PAIR.withFees(0, 1));
        assertThat(desk.prompt(false, 0)).isEmpty();
        assertThat(desk.change(PAIR.withState(PairState.AUCTION))).containsExactly("auction takes 6");
        assertThat(desk.at(50_000).prompt(false, 0)).isEmpty();
        assertThat(desk.change(PAIR)).startsWith("uncross takes 7: 1@50");

        desk.limit(1, BUY, 1, 20);
        desk.limit(2, SELL, 1, 20);
        assertThat(desk.change(PAIR)).startsWith("uncross takes 11: 1@20");
    }
}
