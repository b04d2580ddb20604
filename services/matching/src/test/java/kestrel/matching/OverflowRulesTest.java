package kestrel.matching;

import static kestrel.protocol.Side.BUY;
import static kestrel.protocol.Side.SELL;
import static org.assertj.core.api.Assertions.assertThat;

import kestrel.protocol.TimeInForce;
import org.junit.jupiter.api.Test;

/** The value of an order's fills holds up to 9.2 of these prices. Ann's first order has sold 5 lots, and has one left. */
class OverflowRulesTest {
    private static final long PRICE = 1_000_000_000_000_000_000L;
    private static final long ANN = 1;
    private static final long BOB = 2;

    private final Desk desk = new Desk();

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
}
