package kestrel.matching;

import static kestrel.protocol.Side.SELL;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import kestrel.protocol.Pair;
import kestrel.protocol.PairState;
import kestrel.protocol.Protection;
import kestrel.protocol.Request;
import kestrel.protocol.RequestOptions;
import org.junit.jupiter.api.Test;

/** A story for each way in which a buy by amount ends. The book starts with 2 lots at 100 and 3 at 105. */
class ByAmountRulesTest {
    private static final Pair PAIR = new Pair(Desk.PAIR, "A-B", 0, 1, 1, 1, 0, 0, 1000, 0);

    private final Desk desk = new Desk(PAIR);

    ByAmountRulesTest() {
        desk.limit(1, SELL, 2, 100);
        desk.limit(1, SELL, 3, 105);
    }

    @Test
    void itIsFilledOnceTheRestPaysForNoLotAtTheNextPrice() {
        assertThat(buyFor(400)).containsExactly("2@100 with #1", "#1 filled", "1@105 with #2", "#9 filled frees 95");
    }

    @Test
    void itIsFilledAlsoIfThatPriceIsBeyondTheBandOrItsMoneyEndsWithTheBook() {
        assertThat(buyFor(515 + 104)).endsWith("#9 filled frees 104");
        desk.limit(1, SELL, 1, 100);
        desk.limit(1, SELL, 1, 200);
        assertThat(buyFor(299)).endsWith("#9 filled frees 199");
    }

    @Test
    void itExpiresIfItBuysNothingOrTheBandOrTheBookStopsIt() {
        assertThat(buyFor(99)).containsExactly("#9 expired by budget frees 99");
        desk.limit(1, SELL, 1, 111);
        assertThat(buyFor(515 + 111)).endsWith("#9 expired by band frees 111");
        assertThat(buyFor(222)).endsWith("#9 expired by empty_book frees 111");
        assertThat(buyFor(1)).containsExactly("#9 expired by empty_book frees 1");
    }

    @Test
    void itIsFilledAtThePairsLargestQuantity() {
        desk.list(PAIR.withProtection(new Protection(0, 0, 3)));

        assertThat(buyFor(1000)).endsWith("1@105 with #2", "#9 filled frees 695");
    }

    @Test
    void itsStateHasNoTotal() {
        desk.with(RequestOptions.NONE.withLabel("a"));

        assertThat(buyFor(150))
                .containsExactly("[a 1/0@0 for 100]", "1@100 with #1", "[a 1/0@0 for 100]", "#9 filled frees 50");
    }

    @Test
    void anAuctionEndsIt() {
        desk.change(PAIR.withState(PairState.AUCTION));

        assertThat(buyFor(400)).containsExactly("#9 auction frees 400");
    }

    private List<String> buyFor(long units) {
        return desk.send(new Request().buyFor(2, 9, Desk.PAIR, units), units);
    }
}
