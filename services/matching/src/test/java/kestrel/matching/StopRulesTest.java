package kestrel.matching;

import static kestrel.protocol.Side.BUY;
import static kestrel.protocol.Side.SELL;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import kestrel.protocol.Breaker;
import kestrel.protocol.OrderField;
import kestrel.protocol.Pair;
import kestrel.protocol.PairState;
import kestrel.protocol.Protection;
import kestrel.protocol.Removal;
import kestrel.protocol.Request;
import kestrel.protocol.RequestOptions;
import kestrel.protocol.Side;
import kestrel.protocol.SliceWriter;
import kestrel.protocol.TimeInForce;
import org.junit.jupiter.api.Test;

/** A story for each rule of stops. Account 9 has the stops, with ids from 101. */
class StopRulesTest {
    private static final Pair PAIR = new Pair(Desk.PAIR, "A-B", 0, 1, 1, 1, 0, 0, 1000, 0);
    private static final Pair WITH_BREAKER = PAIR.withProtection(Protection.NONE.with(new Breaker(1000, 60, 30)));

    private final Desk desk = new Desk(PAIR).at(1000);
    private long lastId = 100;

    @Test
    void fokStopsThatFailGetOnlyAShareOfTheTime() {
        int asks = 4000;
        int searches = FailedFokBudget.AT_ONCE / asks;
        for (int i = 0; i < asks; i++) {
            desk.limit(1, SELL, 1, 200);
        }
        desk.limit(1, SELL, 5000, 300);
        for (int i = 0; i < searches; i++) {
            assertThat(enterFok(asks + 1)).contains(" not_fillable");
        }

        assertThat(enterFok(asks + 1)).contains(" work_limit by trades");
        assertThat(enterFok(FailedFokBudget.ALWAYS_ALLOWED)).endsWith(" filled");
        assertThat(desk.limit(2, BUY, asks, 200, TimeInForce.FOK).getLast())
                .as("funds paces this one")
                .contains(" not_fillable");
        desk.at(1000 + asks / FailedFokBudget.PER_MICRO);
        assertThat(enterFok(1000)).endsWith(" filled");
    }

    @Test
    void stopsAgainstIcebergsLetLaterRequestsPassAndWaitThroughAHalt() {
        for (int i = 0; i < 250; i++) {
            desk.send(
                    new Request()
                            .limit(1, 1000 + i, Desk.PAIR, SELL, TimeInForce.GTC, 100, 1000)
                            .withDisplay(1),
                    1000);
        }
        for (long lots : new long[] {100_000, 100_000, 2}) {
            Request stop = new Request().limit(9, ++lastId, Desk.PAIR, BUY, TimeInForce.IOC, 100, lots);
            stop.withStop(100).with(OrderField.KEY, 7).locked = 100 * lots;
            desk.take(slice -> slice.request(stop));
        }
        desk.limit(2, BUY, 1, 100);
        List<String> last = List.of();
        // A second passes between the pieces, which earns the key nothing.
        for (long micros = 1_000_000; !last.contains("#102 filled"); micros += 1_000_000) {
            last = desk.at(micros).take(SliceWriter::resume);
        }

        assertThat(entered(last)).isEmpty();
        assertThat(desk.limit(2, BUY, 1, 100)).endsWith("#2 filled");
        assertThat(desk.at(100_000_000).change(PAIR.withState(PairState.HALTED)))
                .isEmpty();
        assertThat(desk.change(PAIR)).endsWith("#103 filled");
    }

    @Test
    void aStopWaitsUnseenUntilATradeReachesIt() {
        assertThat(stopLimit(SELL, 2, 99, 98)).containsExactly("#101 waits 2");
        assertThat(desk.limit(1, BUY, 1, 100)).containsExactly("#1 rests 1");
        assertThat(desk.limit(1, BUY, 2, 99)).containsExactly("#2 rests 2");
        assertThat(desk.limit(2, SELL, 1, 100)).containsExactly("1@100 with #1", "#1 filled", "#3 filled");

        assertThat(desk.limit(2, SELL, 1, 99))
                .containsExactly(
                        "1@99 with #2", "#4 filled", "#101 enters as 6", "1@99 with #2", "#2 filled", "#101 rests 1");
    }

    @Test
    void oneThatTheLastTradeHasReachedEndsAtOnceWhateverTheReference() {
        tradeAt(100);
        desk.prompt(false, 50);

        assertThat(stopLimit(SELL, 1, 100, 90)).containsExactly("#101 would_trigger frees 1");
        assertThat(stopMarket(BUY, 1, 100, 500)).containsExactly("#102 would_trigger frees 500");
        assertThat(stopLimit(SELL, 1, 99, 90)).containsExactly("#103 waits 1");
    }

    @Test
    void aTradeQueuesBuysFromTheLowestThenSellsFromTheHighestAndThenByAge() {
        stopLimit(SELL, 1, 100, 900);
        stopLimit(SELL, 1, 101, 900);
        stopLimit(BUY, 1, 100, 1);
        stopLimit(BUY, 1, 99, 1);
        stopLimit(BUY, 1, 100, 1);
        stopLimit(BUY, 1, 101, 1);
        stopLimit(SELL, 1, 99, 900);

        assertThat(entered(tradeAt(100))).containsExactly("#104", "#103", "#105", "#102", "#101");
    }

    @Test
    void everyPriceOfASweepCountsInItsTurn() {
        tradeAt(100);
        desk.limit(1, SELL, 1, 95);
        desk.limit(1, SELL, 1, 105);
        stopLimit(BUY, 1, 104, 1);
        stopLimit(SELL, 1, 96, 900);

        assertThat(entered(desk.limit(2, BUY, 2, 105))).containsExactly("#102", "#101");
    }

    @Test
    void whatAStopTriggersGoesBehindThoseThatAreQueued() {
        tradeAt(100);
        desk.limit(1, BUY, 1, 95);
        stopMarket(SELL, 1, 99, 0);
        stopMarket(SELL, 1, 95, 0);
        stopMarket(SELL, 1, 98, 0);

        assertThat(entered(tradeAt(98))).containsExactly("#101", "#103", "#102");
    }

    @Test
    void aStopMarketBuyKeepsToItsBudget() {
        desk.limit(1, SELL, 5, 101);
        stopMarket(BUY, 5, 100, 250);

        assertThat(tradeAt(100)).endsWith("2@101 with #1", "#101 expired by budget frees 48");
    }

    @Test
    void thoseStillQueuedWhenTheBreakerTripsEnterAfterTheUncross() {
        desk.list(WITH_BREAKER);
        tradeAt(100);
        desk.limit(1, BUY, 3, 85);
        stopLimit(SELL, 1, 99, 85);
        stopMarket(SELL, 1, 99, 0);
        stopMarket(SELL, 1, 99, 0);
        stopMarket(SELL, 1, 85, 0);

        assertThat(tradeAt(99)).endsWith("#101 enters as 10", "#101 rests 1", "breaker takes 11 until 31000");
        assertThat(desk.cancel(9, 102)).startsWith("#102 cancelled frees 1");
        assertThat(desk.at(31_000).prompt(false, 0))
                .startsWith("uncross takes 13: 1@85")
                .containsSubsequence("#103 enters as 14", "#103 filled", "#104 enters as 15", "#104 filled");
    }

    @Test
    void oneThatAnUncrossTriggersDoesNotTakeInAPostOnlyPair() {
        desk.change(PAIR.withState(PairState.AUCTION));
        desk.limit(1, BUY, 5, 100);
        desk.limit(2, SELL, 1, 100);
        stopLimit(SELL, 1, 100, 100);

        assertThat(desk.change(PAIR.withState(PairState.POST_ONLY))).endsWith("#101 stale frees 1");
    }

    @Test
    void theQueueEntersEvenIfNothingCrosses() {
        desk.list(WITH_BREAKER);
        tradeAt(100);
        desk.limit(1, BUY, 1, 85);
        stopMarket(SELL, 1, 99, 0);
        stopLimit(SELL, 1, 99, 95);

        assertThat(entered(tradeAt(99))).containsExactly("#101");
        assertThat(entered(desk.at(31_000).cancel(1, 3))).containsExactly("#102");
    }

    @Test
    void anAuctionTakesStopsAndItsUncrossTriggersThem() {
        desk.change(PAIR.withState(PairState.AUCTION));
        desk.limit(1, BUY, 2, 100);
        desk.limit(2, SELL, 1, 100);

        assertThat(stopMarket(SELL, 1, 100, 0)).containsExactly("#101 waits 1");
        assertThat(desk.change(PAIR)).endsWith("#101 enters as 6", "1@100 with #1", "#1 filled", "#101 filled");
    }

    @Test
    void itIsCancelledRemovedAndExpiredLikeAnyOrder() {
        stopMarket(BUY, 1, 100, 500);
        stopLimit(BUY, 1, 100, 110);
        desk.with(RequestOptions.NONE.withExpiry(2000));
        stopMarket(SELL, 1, 100, 0);

        assertThat(desk.cancel(8, 101)).containsExactly("#1 too_late");
        assertThat(desk.cancel(9, 101)).containsExactly("#101 cancelled frees 500", "#2 applied");
        assertThat(desk.send(new Request().remove(9, Desk.PAIR, 102, Removal.DISCONNECT), 0))
                .containsExactly("disconnect takes 6", "#102 cancelled frees 110");
        assertThat(desk.at(2000).cancel(9, 103))
                .containsExactly("expiry takes 7", "#103 expired frees 1", "#3 too_late");
        assertThat(entered(tradeAt(100))).isEmpty();
    }

    @Test
    void itKeepsItsExpiryTimeOnTheBook() {
        desk.with(RequestOptions.NONE.withExpiry(2000));
        stopLimit(BUY, 1, 100, 90);
        assertThat(tradeAt(100)).endsWith("#101 rests 1");

        assertThat(desk.at(2000).limit(1, SELL, 1, 90)).contains("#101 expired frees 90", "#3 rests 1");
    }

    @Test
    void aReplaceKeepsItsPlaceOnlyWithTheSamePricesAndNoMore() {
        stopLimit(BUY, 2, 100, 10);
        stopLimit(BUY, 2, 100, 10);
        stopLimit(BUY, 2, 100, 10);

        assertThat(desk.replace(9, 101, BUY, 2, 11, 2)).containsExactly("#101 waits 2", "#1 applied");
        assertThat(desk.replace(9, 102, BUY, 1, 10, 0)).containsExactly("#102 waits 1 frees 10", "#2 applied");
        assertThat(desk.replace(9, 103, BUY, 3, 10, 9)).containsExactly("#3 short_lock frees 9");
        assertThat(entered(tradeAt(100))).containsExactly("#102", "#103", "#101");
    }

    @Test
    void aReplaceMovesTheStopPriceButNeverChangesTheType() {
        tradeAt(100);
        stopMarket(SELL, 1, 90, 0);
        stopLimit(SELL, 1, 99, 200);

        assertThat(moveStop(101, 100, 0)).containsExactly("#103 would_trigger");
        assertThat(moveStop(101, 95, 80)).containsExactly("#104 wrong_type");
        assertThat(moveStop(102, 95, 0)).containsExactly("#105 wrong_type");
        assertThat(moveStop(101, 95, 0)).containsExactly("#101 waits 1", "#106 applied");
        assertThat(entered(tradeAt(95))).containsExactly("#102", "#101");
        assertThat(moveStop(102, 50, 200)).containsExactly("#107 wrong_type");
    }

    private List<String> stopLimit(Side side, long lots, long stopPrice, long price) {
        Request order = new Request().limit(9, ++lastId, Desk.PAIR, side, TimeInForce.GTC, price, lots);
        return desk.send(order.withStop(stopPrice), PAIR.paid(side, price, lots));
    }

    private List<String> stopMarket(Side side, long lots, long stopPrice, long maxSpend) {
        Request order = new Request().market(9, ++lastId, Desk.PAIR, side, lots, maxSpend);
        return desk.send(order.withStop(stopPrice), side == BUY ? maxSpend : lots);
    }

    /** Places a stop that buys at up to 200, triggers it, and returns its last event. */
    private String enterFok(long lots) {
        tradeAt(99);
        Request fok = new Request().limit(9, ++lastId, Desk.PAIR, BUY, TimeInForce.FOK, 200, lots);
        desk.send(fok.withStop(100), PAIR.paid(BUY, 200, lots));
        return tradeAt(100).getLast();
    }

    private List<String> moveStop(long target, long stopPrice, long price) {
        Request replace = new Request().replace(9, ++lastId, Desk.PAIR, target, price, 1);
        replace.side = SELL;
        return desk.send(replace.withStop(stopPrice), 0);
    }

    private List<String> tradeAt(long price) {
        desk.limit(3, BUY, 1, price);
        return desk.limit(4, SELL, 1, price);
    }

    private static List<String> entered(List<String> events) {
        return events.stream()
                .filter(event -> event.contains(" enters "))
                .map(event -> event.substring(0, event.indexOf(' ')))
                .toList();
    }
}
