package kestrel.matching;

import static kestrel.protocol.Side.BUY;
import static kestrel.protocol.Side.SELL;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import kestrel.protocol.Breaker;
import kestrel.protocol.Pair;
import kestrel.protocol.Protection;
import kestrel.protocol.Request;
import kestrel.protocol.RequestOptions;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;
import org.junit.jupiter.api.Test;

/** A story for each rule of an oco. Account 9 has them, with ids from 101. The last trade is at 100, and took the ids 1 and 2. */
class OcoRulesTest {
    private static final Pair PAIR = new Pair(Desk.PAIR, "A-B", 0, 1, 1, 1, 0, 0, 1000, 0);

    private final Desk desk = new Desk(PAIR).at(1000);
    private long lastId = 100;

    OcoRulesTest() {
        tradeAt(100);
    }

    @Test
    void whatTheFirstWayLeavesEntersAgainAsAMarketOrder() {
        assertThat(place(order(SELL, 5, 105).orStopMarket(98, 0))).containsExactly("#101 rests 5");
        desk.limit(1, BUY, 2, 105);
        desk.limit(1, BUY, 10, 97);

        assertThat(tradeAt(98)).endsWith("#101 enters as 8", "3@97 with #4", "#101 filled");
        assertThat(desk.limit(1, BUY, 1, 105)).containsExactly("#7 rests 1");
    }

    @Test
    void aFillOfTheFirstWayEndsTheSecond() {
        place(order(SELL, 2, 105).orStopLimit(98, 97));

        assertThat(desk.limit(1, BUY, 2, 105)).containsExactly("2@105 with #101", "#101 filled", "#3 filled");
        assertThat(tradeAt(98)).noneMatch(event -> event.contains("#101"));
    }

    @Test
    void aBuyLocksItsDearerWayAndGetsBackWhatEachFillSaves() {
        Request buy = order(BUY, 4, 95).orStopLimit(102, 103);
        assertThat(buy.lockOn(PAIR)).isEqualTo(412);
        place(buy);

        assertThat(desk.limit(1, SELL, 1, 95)).containsExactly("1@95 with #101 and saves it 8", "#3 filled");
        assertThat(tradeAt(102)).endsWith("#101 enters as 7", "#101 rests 3");
        assertThat(desk.cancel(9, 101)).startsWith("#101 cancelled frees 309");
    }

    @Test
    void maxSpendCoversTheEarlierFillsToo() {
        place(order(BUY, 4, 95).orStopMarket(102, 400));
        desk.limit(1, SELL, 1, 95);
        desk.limit(1, SELL, 9, 103);

        assertThat(tradeAt(102)).endsWith("2@103 with #4", "#101 expired by budget frees 99");
    }

    @Test
    void aMarketBuyDoesNotSpendWhatWasLockedForTheFirstWay() {
        place(order(BUY, 4, 95).orStopMarket(102, 250));
        desk.limit(1, SELL, 9, 103);

        assertThat(tradeAt(102)).endsWith("2@103 with #3", "#101 expired by budget frees 174");
    }

    @Test
    void oneThatTheLastTradeHasReachedEndsAtOnce() {
        assertThat(place(order(SELL, 2, 105).orStopMarket(100, 0))).containsExactly("#101 would_trigger frees 2");
    }

    @Test
    void aSweepThatTriggersItMayFillItFirst() {
        place(order(BUY, 2, 95).orStopLimit(101, 101));
        desk.limit(1, BUY, 1, 101);

        assertThat(desk.limit(2, SELL, 2, 95))
                .endsWith("1@95 with #101 and saves it 6", "#4 filled", "#101 enters as 6", "#101 rests 1");
    }

    @Test
    void aReplaceOfOnlyTheStopKeepsThePlaceOnTheBook() {
        place(order(SELL, 1, 105).orStopMarket(98, 0));
        desk.limit(1, SELL, 1, 105);

        assertThat(desk.send(replace(SELL, 1, 105).withStop(99), 0)).containsExactly("#101 rests 1", "#102 applied");
        assertThat(desk.limit(2, BUY, 1, 105)).startsWith("1@105 with #101");
    }

    @Test
    void aReplaceThatFailsLeavesBothWaysAsTheyWere() {
        place(order(BUY, 2, 95).orStopLimit(102, 103));

        assertThat(desk.send(replace(BUY, 2, 0).withStop(104), 0)).containsExactly("#102 wrong_type");
        assertThat(desk.send(replace(BUY, 2, 102), 0)).containsExactly("#103 bad_price");
        assertThat(desk.send(replace(BUY, 2, 95).withStopLimit(105), 3)).containsExactly("#104 short_lock frees 3");
        assertThat(desk.send(replace(BUY, 2, 95).withStop(100), 0)).containsExactly("#105 would_trigger");
        assertThat(tradeAt(102)).endsWith("#101 rests 2");
        assertThat(desk.send(replace(BUY, 2, 95).withStop(110), 0)).containsExactly("#106 wrong_type");
    }

    @Test
    void aReplaceThatWasMeantForTheTakeProfitDoesNotMoveTheStopLoss() {
        place(order(SELL, 5, 105).orStopLimit(98, 97));
        tradeAt(98);

        assertThat(desk.send(replace(SELL, 4, 105), 0)).containsExactly("#102 wrong_type");
        assertThat(desk.send(replace(SELL, 5, 99), 0)).containsExactly("#103 wrong_type");
        assertThat(desk.limit(1, BUY, 9, 97)).startsWith("5@97 with #101");
    }

    @Test
    void onceTriggeredItTakesItsOwnPriceAndThoseThatNoOcoCouldHave() {
        place(order(BUY, 5, 95).orStopLimit(102, 101));
        tradeAt(102);

        assertThat(desk.send(replace(BUY, 4, 101), 0)).endsWith("#102 applied");
        assertThat(desk.send(replace(BUY, 4, 102), 4)).endsWith("#103 applied");
        assertThat(desk.send(replace(BUY, 4, 95), 0)).containsExactly("#104 wrong_type");
    }

    @Test
    void itExpiresBeforeAndAfterItIsTriggered() {
        desk.with(RequestOptions.NONE.withExpiry(2000));
        place(order(SELL, 1, 105).orStopLimit(98, 110));
        desk.with(RequestOptions.NONE.withExpiry(2000));
        place(order(SELL, 2, 105).orStopMarket(90, 0));
        tradeAt(98);

        assertThat(desk.at(2000).limit(1, BUY, 9, 110))
                .contains("#101 expired frees 1", "#102 expired frees 2")
                .endsWith("#5 rests 9");
        assertThat(desk.limit(2, SELL, 9, 110)).endsWith("#6 filled");
    }

    @Test
    void itStaysOnTheBookWhileTheBreakerHoldsItsTurnBack() {
        Pair guarded = PAIR.withProtection(Protection.NONE.with(new Breaker(500, 60, 30)));
        desk.list(guarded);
        place(order(SELL, 2, 105).orStopLimit(98, 96));
        desk.limit(1, BUY, 1, 98);
        desk.limit(1, BUY, 5, 90);

        assertThat(desk.limit(2, SELL, 2, 90, TimeInForce.IOC))
                .contains("#5 breaker frees 1")
                .noneMatch(event -> event.contains("#101"));
        desk.limit(3, BUY, 1, 105);
        assertThat(desk.prompt(true, 0)).containsSubsequence("1@105 with #101", "#101 enters as 10", "#101 rests 1");
    }

    private List<String> tradeAt(long price) {
        desk.limit(7, BUY, 1, price);
        return desk.limit(8, SELL, 1, price);
    }

    private Request order(Side side, long lots, long price) {
        return new Request().limit(9, ++lastId, Desk.PAIR, side, TimeInForce.GTC, price, lots);
    }

    private Request replace(Side side, long lots, long price) {
        Request replace = new Request().replace(9, ++lastId, Desk.PAIR, 101, price, lots);
        replace.side = side;
        return replace;
    }

    private List<String> place(Request oco) {
        return desk.send(oco, oco.lockOn(PAIR));
    }
}
