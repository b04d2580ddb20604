package kestrel.matching;

import static kestrel.protocol.Side.BUY;
import static kestrel.protocol.Side.SELL;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import kestrel.protocol.Ladder;
import kestrel.protocol.Pair;
import kestrel.protocol.PairState;
import kestrel.protocol.TimeInForce;
import org.junit.jupiter.api.Test;

/** The value of an order's fills holds up to 9.2 of these prices. Ann's first order has sold 5 lots, and has one left. */
class OverflowRulesTest {
    private static final long PRICE = 1_000_000_000_000_000_000L;
    private static final long ANN = 1;
    private static final long BOB = 2;

    private static final Pair PAIR = new Pair(Desk.PAIR, "A-B", 0, 1, 1, 1, 0, 0, 1000, 0);

    private final Desk desk = new Desk(PAIR);

    OverflowRulesTest() {
        desk.limit(ANN, SELL, 6, PRICE);
        desk.limit(BOB, BUY, 5, PRICE);
    }

    @Test
    void aMakerTradesWhatFitsAndEndsWhileTheTakerGoesOn() {
        desk.replace(ANN, 1, SELL, 12, PRICE, 6);
        desk.limit(3, SELL, 1, PRICE);

        assertThat(desk.limit(BOB, BUY, 5, PRICE))
                .containsExactly(
                        "4@" + PRICE + " with #1",
                        "#1 overflow frees 3",
                        "1@" + PRICE + " with #4",
                        "#4 filled",
                        "#5 filled");
    }

    @Test
    void aFokCountsOnlyWhatFits() {
        desk.replace(ANN, 1, SELL, 12, PRICE, 6);

        assertThat(desk.limit(BOB, BUY, 5, PRICE, TimeInForce.FOK))
                .containsExactly("#4 not_fillable frees " + 5 * PRICE);
    }

    @Test
    void soDoesATakerTradeWhatFitsAndEnd() {
        desk.replace(ANN, 1, SELL, 6, PRICE + 1, 0);
        desk.limit(BOB, BUY, 6, PRICE);

        assertThat(desk.replace(ANN, 1, SELL, 12, PRICE, 6))
                .containsExactly("4@" + PRICE + " with #4", "#1 overflow frees 3", "#5 applied");
    }

    @Test
    void anOrderWithNoRoomForOneLotAtItsPriceDoesNotRest() {
        assertThat(desk.replace(ANN, 1, SELL, 6, 5 * PRICE, 0)).containsExactly("#1 overflow frees 1", "#3 applied");
    }

    @Test
    void anUncrossFirstEndsAnOrderThatItWouldOverflowAndFindsItsPriceWithoutIt() {
        collect();
        desk.replace(ANN, 1, SELL, 12, 1, 6);
        desk.limit(3, SELL, 1, PRICE - 1);
        desk.limit(BOB, BUY, 7, PRICE);

        assertThat(uncross())
                .containsExactly(
                        "overflow takes 7",
                        "#1 overflow frees 7",
                        "uncross takes 8: 1@" + PRICE,
                        "1@" + PRICE + " with #4",
                        "#4 filled");
    }

    @Test
    void anOrderWhoseShareFitsTradesAndEndsIfItHasNoRoomForMore() {
        collect();
        desk.replace(ANN, 1, SELL, 12, PRICE / 2, 6);
        desk.limit(BOB, BUY, 4, PRICE);
        desk.limit(3, BUY, 3, PRICE / 4);

        assertThat(uncross())
                .containsExactly(
                        "uncross takes 7: 4@" + PRICE,
                        "4@" + PRICE + " with #1",
                        "#4 filled",
                        "overflow takes 8",
                        "#1 overflow frees 3");
    }

    @Test
    void aLevelThatWouldOverflowEndsWithItsLadder() {
        desk.cancel(ANN, 1);
        collect();
        desk.quote(3, Ladder.builder().ask(1, 20).ask(2 * PRICE, 1), 0, 21);
        desk.limit(BOB, BUY, 9, PRICE);
        assertThat(uncross()).contains("9@" + PRICE + " with #4");
        collect();
        desk.limit(BOB, BUY, 1, PRICE);

        assertThat(uncross())
                .containsExactly(
                        "overflow takes 10",
                        "request 10 frees 0/12 ends [#4 sell 11@1 overflow, #4 sell 1@" + 2 * PRICE
                                + " overflow] leaves []",
                        "uncross takes 11");
    }

    private void collect() {
        desk.change(PAIR.withState(PairState.AUCTION));
    }

    private List<String> uncross() {
        return desk.change(PAIR);
    }
}
