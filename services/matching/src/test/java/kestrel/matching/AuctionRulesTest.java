package kestrel.matching;

import static kestrel.protocol.Side.BUY;
import static kestrel.protocol.Side.SELL;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import kestrel.protocol.Pair;
import kestrel.protocol.PairState;
import kestrel.protocol.Protection;
import kestrel.protocol.RequestOptions;
import kestrel.protocol.SelfTrade;
import kestrel.protocol.TimeInForce;
import org.junit.jupiter.api.Test;

/** A story for each rule of auctions. */
class AuctionRulesTest {
    private static final Pair PAIR = new Pair(Desk.PAIR, "A-B", 0, 1, 1, 1, 0, 0, 1000, 0);

    private final Desk desk = new Desk(PAIR);

    @Test
    void aOneCentOfferDoesNotSetAListingsFirstPrice() {
        assertThat(move(PairState.AUCTION)).containsExactly("auction takes 1");
        desk.limit(1, SELL, 1, 1);
        desk.limit(2, BUY, 10, 102);
        assertThat(desk.limit(3, SELL, 12, 100, TimeInForce.POST_ONLY)).containsExactly("#3 rests 12");
        assertThat(desk.prompt(false, 100)).containsExactly("reference takes 5: 0@100");

        assertThat(move(PairState.OPEN))
                .containsExactly(
                        "uncross takes 6: 10@100",
                        "1@100 with #1 frees 2",
                        "#1 filled",
                        "9@100 with #2 and saves it 18",
                        "#2 filled");
        assertThat(desk.limit(2, BUY, 3, 100)).containsExactly("3@100 with #3", "#3 filled", "#4 filled");
    }

    @Test
    void ordersThatCannotRestEnd() {
        move(PairState.AUCTION);
        desk.limit(1, SELL, 5, 10);
        assertThat(desk.limit(2, BUY, 1, 10, TimeInForce.IOC)).containsExactly("#2 auction frees 10");
        assertThat(desk.limit(2, BUY, 1, 10, TimeInForce.FOK)).containsExactly("#3 auction frees 10");
        assertThat(desk.market(2, BUY, 1, 50)).containsExactly("#4 auction frees 50");
    }

    @Test
    void bothSidesPayTheMakersFeeAndNoCollarApplies() {
        Pair terms =
                new Pair(Desk.PAIR, "A-B", 0, 1, 1000, 10, 10, 500, 1000, 0).withProtection(new Protection(100, 0, 0));
        Desk guarded = new Desk(terms);
        guarded.limit(1, SELL, 1, 100);
        guarded.limit(2, BUY, 1, 100);
        guarded.change(terms.withState(PairState.AUCTION));
        guarded.limit(1, SELL, 1, 200);
        guarded.limit(2, BUY, 1, 200);

        assertThat(guarded.change(terms.withState(PairState.POST_ONLY))).contains("1@200 with #3 fees 2/1");
        assertThat(guarded.limit(2, BUY, 1, 202, TimeInForce.POST_ONLY)).containsExactly("#5 rests 1");
    }

    @Test
    void aHaltPutsTheUncrossOff() {
        move(PairState.AUCTION);
        desk.limit(1, SELL, 1, 10);
        desk.limit(2, BUY, 1, 13);
        assertThat(move(PairState.HALTED)).containsExactly("suspended takes 4");
        assertThat(move(PairState.CANCEL_ONLY)).isEmpty();
        assertThat(move(PairState.OPEN)).startsWith("uncross takes 5: 1@11");
    }

    @Test
    void aHaltOutsideAnAuctionTakesNoNumber() {
        assertThat(move(PairState.HALTED)).isEmpty();
        assertThat(move(PairState.OPEN)).isEmpty();
        assertThat(move(PairState.AUCTION)).containsExactly("auction takes 1");
    }

    @Test
    void anOrderMeetsItsOwnAccountsAsItJoinsHoweverDeepTheyLie() {
        desk.limit(2, SELL, 50, 10);
        desk.limit(1, SELL, 1, 12);
        desk.limit(1, SELL, 1, 11);
        desk.limit(1, SELL, 1, 13);
        move(PairState.AUCTION);

        assertThat(desk.limit(1, BUY, 1, 10)).containsExactly("#5 rests 1");
        assertThat(desk.limit(1, BUY, 1, 11)).containsExactly("#6 self_trade frees 11");
        assertThat(desk.with(RequestOptions.NONE.withSelfTrade(SelfTrade.CANCEL_MAKER))
                        .limit(1, BUY, 1, 12))
                .containsExactly("#3 self_trade frees 1", "#2 self_trade frees 1", "#7 rests 1");
        assertThat(desk.with(RequestOptions.NONE.withSelfTrade(SelfTrade.CANCEL_BOTH))
                        .limit(1, SELL, 1, 9))
                .containsExactly("#7 self_trade frees 12", "#8 self_trade frees 1");
    }

    @Test
    void anOrderThatHasExpiredHasNoPartInThePrice() {
        move(PairState.AUCTION);
        desk.limit(1, SELL, 1, 10);
        desk.with(RequestOptions.NONE.withExpiry(500)).limit(2, BUY, 1, 30);
        desk.limit(3, BUY, 1, 12);
        desk.at(500);
        assertThat(move(PairState.OPEN)).startsWith("expiry takes 5", "#2 expired frees 30", "uncross takes 6: 1@11");
    }

    @Test
    void trackedOrdersKeepTheirOwnLimits() {
        move(PairState.AUCTION);
        desk.with(RequestOptions.NONE.withLabel("bid")).limit(1, BUY, 3, 14);
        desk.with(RequestOptions.NONE.withLabel("ask")).limit(2, SELL, 1, 10);
        assertThat(move(PairState.OPEN))
                .containsExactly(
                        "uncross takes 4: 1@12",
                        "[ask 1/1@10 for 12]",
                        "[bid 1/3@14 for 12]",
                        "1@12 with #1 and saves it 2",
                        "[ask 1/1@10 for 12]",
                        "#2 filled");
    }

    private List<String> move(PairState state) {
        return desk.change(PAIR.withState(state));
    }
}
