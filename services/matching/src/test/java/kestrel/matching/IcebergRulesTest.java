package kestrel.matching;

import static kestrel.protocol.Side.BUY;
import static kestrel.protocol.Side.SELL;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import kestrel.protocol.Pair;
import kestrel.protocol.PairState;
import kestrel.protocol.Request;
import kestrel.protocol.RequestOptions;
import kestrel.protocol.TimeInForce;
import org.junit.jupiter.api.Test;

/** A story for each rule of icebergs. Account 9 offers them at 100, with ids from 101. */
class IcebergRulesTest {
    private static final Pair PAIR = new Pair(Desk.PAIR, "A-B", 0, 1, 1, 1, 0, 0, 1000, 0);

    private final Desk desk = new Desk(PAIR).at(1000);
    private long lastId = 100;

    @Test
    void eachNextPartGoesToTheBackOfItsPrice() {
        offer(5, 2);
        desk.limit(1, SELL, 1, 100);

        assertThat(desk.limit(2, BUY, 1, 100)).containsExactly("1@100 with #101", "#2 filled");
        assertThat(desk.limit(2, BUY, 5, 100))
                .containsExactly(
                        "1@100 with #101 shows 401",
                        "1@100 with #1",
                        "#1 filled",
                        "2@100 with #101 shows 402",
                        "1@100 with #101",
                        "#101 filled",
                        "#3 filled");
    }

    @Test
    void aFokCountsTheHiddenLots() {
        offer(5, 2);

        assertThat(desk.limit(2, BUY, 6, 100, TimeInForce.FOK)).containsExactly("#1 not_fillable frees 600");
        assertThat(desk.limit(2, BUY, 5, 100, TimeInForce.FOK)).endsWith("#101 filled", "#2 filled");
    }

    @Test
    void butNotThoseThatWouldComeBehindAnOrderOfItsOwn() {
        offer(5, 2);
        desk.limit(2, SELL, 1, 100);

        assertThat(desk.limit(2, BUY, 3, 100, TimeInForce.FOK)).containsExactly("#2 not_fillable frees 300");
    }

    @Test
    void eachPartCountsTowardTheCapOnTrades() {
        for (int i = 0; i <= WorkBudget.MAX_TRADES / 1000; i++) {
            offer(1000, 1);
        }

        assertThat(desk.limit(2, BUY, WorkBudget.MAX_TRADES + 1, 100, TimeInForce.FOK))
                .singleElement()
                .asString()
                .startsWith("#1 work_limit by trades");
    }

    @Test
    void aLowerTotalTakesFromTheHiddenLotsFirst() {
        offer(9, 3);
        desk.limit(1, SELL, 1, 100);

        assertThat(desk.replace(9, 101, SELL, 4, 100, 0)).containsExactly("#101 rests 4 frees 5", "#2 applied");
        assertThat(desk.limit(2, BUY, 4, 100)).startsWith("3@100 with #101 shows 401", "1@100 with #1");
    }

    @Test
    void aReplaceKeepsItsDisplayQuantityAndMustStayWithinAThousandParts() {
        offer(9, 3);
        Request other = new Request().replace(9, 200, Desk.PAIR, 101, 100, 9).withDisplay(4);
        other.side = SELL;

        assertThat(desk.send(other, 0)).containsExactly("#200 wrong_type");
        assertThat(desk.replace(9, 101, SELL, 3001, 100, 2992)).containsExactly("#1 bad_quantity frees 2992");
        assertThat(desk.replace(9, 101, SELL, 3000, 100, 2991)).containsExactly("#101 rests 3000", "#2 applied");
    }

    @Test
    void inAnUncrossItTradesWholeAtItsPlaceAndThenGoesBack() {
        desk.change(PAIR.withState(PairState.AUCTION));
        offer(9, 2);
        desk.limit(1, SELL, 5, 100);
        desk.limit(2, BUY, 3, 100);
        desk.limit(3, BUY, 3, 100);

        assertThat(desk.change(PAIR))
                .containsExactly(
                        "uncross takes 6: 6@100",
                        "3@100 with #101",
                        "#2 filled",
                        "3@100 with #101 shows 601",
                        "#3 filled");
        assertThat(desk.limit(2, BUY, 1, 100)).startsWith("1@100 with #1");
    }

    @Test
    void anExpiredOrderBehindItsShownPartNeverTrades() {
        for (int i = 0; i < 2000; i++) {
            desk.with(RequestOptions.NONE.withExpiry(1500)).limit(3, SELL, 1, 200);
        }
        offer(9, 1);
        desk.with(RequestOptions.NONE.withExpiry(2000)).limit(1, SELL, 1, 100);

        assertThat(desk.at(2000).limit(2, BUY, 2, 100))
                .contains("#2001 expired frees 1")
                .noneMatch(event -> event.contains("with #2001"));
    }

    private List<String> offer(long lots, long shown) {
        return desk.send(
                new Request()
                        .limit(9, ++lastId, Desk.PAIR, SELL, TimeInForce.GTC, 100, lots)
                        .withDisplay(shown),
                lots);
    }
}
