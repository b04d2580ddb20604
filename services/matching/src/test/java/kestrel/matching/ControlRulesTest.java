package kestrel.matching;

import static kestrel.protocol.Side.BUY;
import static kestrel.protocol.Side.SELL;
import static org.assertj.core.api.Assertions.assertThat;

import kestrel.protocol.Removal;
import kestrel.protocol.Request;
import kestrel.protocol.RequestOptions;
import kestrel.protocol.SelfTrade;
import kestrel.protocol.TimeInForce;
import org.junit.jupiter.api.Test;

/** Self-trade choices, expiry, removals and tracked orders. */
class ControlRulesTest {
    private static final long ANN = 1;
    private static final long BOB = 2;
    private static final RequestOptions MAKER = RequestOptions.NONE.withSelfTrade(SelfTrade.CANCEL_MAKER);
    private static final RequestOptions BOTH = RequestOptions.NONE.withSelfTrade(SelfTrade.CANCEL_BOTH);

    private final Desk desk = new Desk();

    @Test
    void cancellingTheMakerLetsTheOrderGoOn() {
        desk.limit(ANN, SELL, 5, 100);
        desk.limit(BOB, SELL, 2, 101);
        desk.limit(ANN, SELL, 4, 101);
        desk.limit(ANN, SELL, 3, 102);

        assertThat(desk.with(MAKER).limit(ANN, BUY, 6, 101))
                .containsExactly(
                        "#1 self_trade frees 5", "2@101 with #2", "#2 filled", "#3 self_trade frees 4", "#5 rests 4");
        assertThat(desk.replace(ANN, 5, BUY, 6, 102, 4))
                .as("a replace keeps the choice")
                .containsExactly("#4 self_trade frees 3", "#5 rests 4", "#6 applied");
    }

    @Test
    void cancellingBothEndsOnlyTheFirstOwnOrder() {
        desk.limit(ANN, SELL, 5, 100);
        desk.limit(ANN, SELL, 5, 100);

        assertThat(desk.with(BOTH).limit(ANN, BUY, 9, 100))
                .containsExactly("#1 self_trade frees 5", "#3 self_trade frees 900");
        assertThat(desk.limit(BOB, BUY, 1, 100)).containsExactly("1@100 with #2", "#4 filled");
    }

    @Test
    void anOrderThatCannotTradeCancelsNoMaker() {
        desk.limit(ANN, SELL, 5, 100);
        desk.limit(BOB, SELL, 2, 100);

        assertThat(desk.with(MAKER).limit(ANN, BUY, 1, 100, TimeInForce.POST_ONLY))
                .containsExactly("#3 would_cross frees 100");
        assertThat(desk.with(BOTH).limit(ANN, BUY, 2, 100, TimeInForce.FOK))
                .containsExactly("#4 not_fillable frees 200");
        assertThat(desk.with(MAKER).limit(ANN, BUY, 3, 100, TimeInForce.FOK))
                .containsExactly("#5 not_fillable frees 300");
        assertThat(desk.with(MAKER).limit(ANN, BUY, 2, 100, TimeInForce.FOK))
                .containsExactly("#1 self_trade frees 5", "2@100 with #2", "#2 filled", "#6 filled");
    }

    @Test
    void nothingTradesAtOrAfterItsExpiryTime() {
        desk.with(RequestOptions.NONE.withExpiry(50)).limit(ANN, SELL, 5, 100);
        desk.replace(ANN, 1, SELL, 5, 99, 0);

        assertThat(desk.at(49).limit(BOB, BUY, 1, 99)).containsExactly("1@99 with #1", "#3 filled");
        assertThat(desk.at(50).limit(BOB, BUY, 1, 99))
                .containsExactly("expiry takes 4", "#1 expired frees 4", "#4 rests 1");
        assertThat(desk.with(RequestOptions.NONE.withExpiry(50)).limit(ANN, SELL, 1, 99))
                .containsExactly("#5 expired by deadline frees 1");
    }

    @Test
    void anEndedOrdersExpiryDoesNotHitTheNextWithItsId() {
        desk.with(RequestOptions.NONE.withExpiry(50)).limit(ANN, SELL, 5, 100);
        desk.cancel(ANN, 1);
        desk.send(new Request().limit(ANN, 1, Desk.PAIR, SELL, TimeInForce.GTC, 100, 5), 5);

        assertThat(desk.at(60).limit(BOB, BUY, 1, 100)).containsExactly("1@100 with #1", "#3 filled");
    }

    @Test
    void aRemovalTakesANumberOnlyIfItFindsItsOrder() {
        desk.limit(ANN, SELL, 5, 100);
        Request removal = new Request().remove(ANN, Desk.PAIR, 1, Removal.DISCONNECT);

        assertThat(desk.send(removal, 0)).containsExactly("disconnect takes 2", "#1 cancelled frees 5");
        assertThat(desk.send(removal, 0)).containsExactly("disconnect takes 0");
    }

    @Test
    void aTrackedOrdersEventsSayHowItStands() {
        assertThat(desk.with(RequestOptions.NONE.withLabel("a")).limit(ANN, SELL, 5, 100))
                .containsExactly("[a 0/5@100 for 0]", "#1 rests 5");
        assertThat(desk.with(RequestOptions.NONE.withOnce()).limit(BOB, BUY, 2, 101))
                .containsExactly(
                        "[ 2/2@101 for 200]",
                        "[a 2/5@100 for 200]",
                        "2@100 with #1 frees 2",
                        "[ 2/2@101 for 200]",
                        "#2 filled");
        assertThat(desk.with(RequestOptions.NONE.withLabel("lost")).replace(ANN, 1, SELL, 9, 100, 0))
                .containsExactly("[a 2/5@100 for 200]", "#3 short_lock");
        assertThat(desk.with(RequestOptions.NONE.withLabel("b")).replace(ANN, 1, SELL, 3, 110, 0))
                .containsExactly("[a 2/3@110 for 200]", "#1 rests 1 frees 2", "[a 2/3@110 for 200]", "#4 applied");
        assertThat(desk.limit(BOB, BUY, 1, 110))
                .containsExactly(
                        "[b 3/3@110 for 310]", "1@110 with #1", "[b 3/3@110 for 310]", "#1 filled", "#5 filled");
    }
}
