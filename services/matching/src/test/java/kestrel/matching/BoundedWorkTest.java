package kestrel.matching;

import static kestrel.protocol.Side.BUY;
import static kestrel.protocol.Side.SELL;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.LaneRecord;
import kestrel.protocol.OrderField;
import kestrel.protocol.Outcome;
import kestrel.protocol.Pair;
import kestrel.protocol.PairState;
import kestrel.protocol.Request;
import kestrel.protocol.RequestOptions;
import kestrel.protocol.ResultReader;
import kestrel.protocol.Rulebook;
import kestrel.protocol.SelfTrade;
import kestrel.protocol.Side;
import kestrel.protocol.SliceWriter;
import kestrel.protocol.Stamp;
import kestrel.protocol.Subject;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.TradeExtract;
import kestrel.state.Memory;
import kestrel.state.MemoryImage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class BoundedWorkTest {
    private static final Pair PAIR = new Pair(0, "A-B", 0, 1, 1, 1, 0, 0, 1000, 0);
    private static final long MAKER = 1;
    private static final long TAKER = 2;
    private static final RequestOptions CANCEL_MAKER = RequestOptions.NONE.withSelfTrade(SelfTrade.CANCEL_MAKER);

    private static final long EXPIRY_MICROS = 1_000_000;
    private static final RequestOptions EXPIRING = RequestOptions.NONE.withExpiry(EXPIRY_MICROS);

    private Memory memory = new Memory();
    private MatchingMachine shard = new MatchingMachine(memory);
    private long micros;
    private long lastId;
    private boolean restartsBetweenEntries;
    private long microsBetweenEntries;
    private final List<Boolean> marks = new ArrayList<>();
    private final List<String> limitsMet = new ArrayList<>();

    // Of the last slice, and the entries that it took.
    private final List<Outcome> outcomes = new ArrayList<>();
    private final List<Long> prices = new ArrayList<>();
    private int trades;
    private int expired;
    private int mostEventsInEntry;

    @Test
    void aSweepEndsAtTheCapAndNoEntryHoldsMuchOfIt() {
        start();
        rest(WorkBudget.MAX_TRADES + 5, _ -> bid(10));

        send(sell(TimeInForce.GTC, WorkBudget.MAX_TRADES + 3), sell(TimeInForce.IOC, 2));

        assertThat(outcomes).containsExactly(Outcome.WORK_LIMIT, Outcome.FILLED);
        assertThat(trades).isEqualTo(WorkBudget.MAX_TRADES + 2);
        assertThat(limitsMet).containsExactly("TRADES");
        assertThat(mostEventsInEntry).isLessThan(12_000);
    }

    @Test
    void aSweepThatGoesOnFromASnapshotStillTriggersStopsByItsFirstPrice() {
        start();
        send(order(MAKER, BUY, TimeInForce.GTC, 5, 1).withStop(11));
        rest(10_000, i -> bid(i == 0 ? 11 : 10));
        restartsBetweenEntries = true;

        send(sell(TimeInForce.IOC, 10_000));
        send(sell(TimeInForce.IOC, 1));

        assertThat(outcomes).containsExactly(Outcome.FILLED);
    }

    @Test
    void aFokTradesUpToTheCapOrNothing() {
        start();
        rest(WorkBudget.MAX_TRADES + 1, _ -> bid(10));

        send(sell(TimeInForce.FOK, WorkBudget.MAX_TRADES + 1), sell(TimeInForce.FOK, WorkBudget.MAX_TRADES));

        assertThat(outcomes).containsExactly(Outcome.WORK_LIMIT, Outcome.FILLED);
        assertThat(trades).isEqualTo(WorkBudget.MAX_TRADES);
        assertThat(limitsMet).containsExactly("TRADES");
    }

    @Test
    void ownOrdersArePassedOverOnlyUpToTheirCap() {
        start();
        rest(WorkBudget.MAX_OWN_ORDERS + 1, i -> order(TAKER, BUY, TimeInForce.GTC, 10 + i, 1));
        send(bid(5));

        send(sell(TimeInForce.FOK, 1).with(CANCEL_MAKER));
        assertThat(outcomes).containsExactly(Outcome.WORK_LIMIT);
        assertThat(shard.openOrders()).isEqualTo(WorkBudget.MAX_OWN_ORDERS + 2);

        send(
                sell(TimeInForce.IOC, 1).with(CANCEL_MAKER),
                sell(TimeInForce.FOK, 1).with(CANCEL_MAKER));
        assertThat(outcomes).containsExactly(Outcome.WORK_LIMIT, Outcome.FILLED);
        assertThat(limitsMet).containsExactly("OWN_ORDERS", "OWN_ORDERS");
    }

    @Test
    void aReplaceThatIsCutShortGoesOnFromASnapshot() {
        start();
        rest(10_000, _ -> bid(10));
        Request ask = order(TAKER, SELL, TimeInForce.GTC, 20, 10_001).with(RequestOptions.NONE.withLabel("ask"));
        send(ask);
        Request replace = new Request().replace(TAKER, ++lastId, 0, ask.clientOrderId, 10, 10_001);
        replace.side = SELL;
        restartsBetweenEntries = true;

        send(replace, bid(10));

        assertThat(outcomes).containsExactly(Outcome.APPLIED, Outcome.FILLED);
        assertThat(trades).isEqualTo(10_001);
        assertThat(shard.openOrders()).isZero();
    }

    @Test
    void whenManyOrdersExpireARequestWaitsOnlyForThoseInItsWay() {
        start();
        rest(30_000, i -> bid(i < 10_000 ? 12 : 10).with(RequestOptions.NONE.withExpiry(1_000_000)));
        send(bid(11));
        micros = 1_000_000;

        send(order(TAKER, SELL, TimeInForce.GTC, 13, 1));
        assertThat(expired).isLessThan(2000);

        send(order(TAKER, SELL, TimeInForce.FOK, 11, 2), order(TAKER, SELL, TimeInForce.IOC, 11, 2));
        assertThat(outcomes).containsExactly(Outcome.NOT_FILLABLE, Outcome.EXPIRED);
        assertThat(trades).isEqualTo(1);
        assertThat(shard.openOrders()).isGreaterThan(10_000);
        assertThat(mostEventsInEntry).isLessThan(12_000);
    }

    /** After one live order at 9, each wants two more lots. Under the rules of 0.7 the first two met the orders that had expired, and must replay so. */
    @ParameterizedTest
    @CsvSource({
        "amount,V0_7,10",
        "oco,V0_7,10",
        "amount,V0_8,11",
        "oco,V0_8,11",
        "market,V0_8,11",
        "replace,V0_8,11",
        "stop,V0_8,11"
    })
    void whenManyOrdersExpireEveryKindOfTakerPassesThem(String kind, Rulebook rules, long price) {
        start(rules);
        Request resting = order(TAKER, BUY, TimeInForce.GTC, 5, 2);
        send(kind.equals("oco") ? resting.orStopLimit(50, 5) : resting);
        rest(10_000, _ -> order(MAKER, SELL, TimeInForce.GTC, 10, 1).with(EXPIRING));
        send(order(MAKER, SELL, TimeInForce.GTC, 11, 2), order(MAKER, SELL, TimeInForce.GTC, 9, 1));
        send(kind.equals("stop") ? order(TAKER, BUY, TimeInForce.IOC, 11, 2).withStop(9) : bid(1));
        Request taker = switch (kind) {
            case "amount" -> new Request().buyFor(TAKER, ++lastId, 0, 31);
            case "market" -> new Request().market(TAKER, ++lastId, 0, BUY, 3, 31);
            case "stop" -> order(TAKER, BUY, TimeInForce.IOC, 9, 1);
            default -> new Request().replace(TAKER, ++lastId, 0, resting.clientOrderId, 11, 3);
        };
        taker.locked = 31;
        apply(slice -> slice.pair(new Pair(0, "A-B", 0, 1, 1, 1, 0, 0, 5000, 0)));
        micros = EXPIRY_MICROS;

        send(kind.equals("oco") ? taker.withStop(50) : taker);

        assertThat(prices).containsOnly(9L, price);
    }

    @Test
    void aFokStopThatCanExpireTradesOnlyInOnePiece() {
        start();
        int piece = WorkBudget.TRADES_PER_ENTRY;
        rest(2 * piece, _ -> bid(10));
        send(
                sell(TimeInForce.FOK, piece + 1L).with(EXPIRING).withStop(10),
                sell(TimeInForce.FOK, piece).with(EXPIRING).withStop(10));

        send(sell(TimeInForce.IOC, 1));

        assertThat(outcomes).containsExactly(Outcome.FILLED, Outcome.WORK_LIMIT, Outcome.FILLED);
        assertThat(limitsMet).containsExactly("MAKER_EXPIRY");
    }

    @Test
    void aStopThatHasExpiredAmongManyOrdersIsNotTriggered() {
        start();
        rest(10_000, _ -> bid(5).with(RequestOptions.NONE.withExpiry(EXPIRY_MICROS - 1)));
        send(bid(10), sell(TimeInForce.IOC, 1).with(EXPIRING).withStop(10));
        micros = EXPIRY_MICROS;

        send(sell(TimeInForce.IOC, 1));

        assertThat(outcomes).as("the stop ends by a removal").containsExactly(Outcome.FILLED);
    }

    @Test
    void entriesFromBeforeTheCurrentRulesReplayWithoutBounds() {
        apply(slice -> slice.pair(PAIR));
        rest(WorkBudget.MAX_TRADES + 1, _ -> bid(10));

        send(sell(TimeInForce.IOC, WorkBudget.MAX_TRADES + 1));

        assertThat(outcomes).containsExactly(Outcome.FILLED);
        assertThat(mostEventsInEntry).isGreaterThan(WorkBudget.MAX_TRADES);
    }

    @ParameterizedTest
    @EnumSource(names = {"GTC", "IOC"})
    void aSweepEndsAtAMakerThatHasExpiredSinceItsFirstPiece(TimeInForce tif) {
        start();
        rest(10_000, i -> i < 5000 ? bid(10) : bid(10).with(EXPIRING));
        microsBetweenEntries = EXPIRY_MICROS;

        send(sell(tif, 10_000), sell(TimeInForce.IOC, 1));

        assertThat(outcomes).containsExactly(Outcome.WORK_LIMIT, Outcome.EXPIRED);
        assertThat(limitsMet).containsExactly("MAKER_EXPIRY");
        assertThat(trades).isEqualTo(5000);
        assertThat(shard.openOrders()).isZero();
    }

    @Test
    void aSweepGoesOnPastMakersWhoseTimeHasNotCome() {
        start();
        rest(10_000, _ -> bid(10).with(EXPIRING));

        send(sell(TimeInForce.GTC, 10_000).with(EXPIRING));

        assertThat(outcomes).containsExactly(Outcome.FILLED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aTakerExpiresBetweenItsPieces(boolean byReplace) {
        start();
        rest(10_000, _ -> bid(10));
        Request ask =
                order(TAKER, SELL, TimeInForce.GTC, byReplace ? 20 : 10, 10_000).with(EXPIRING);
        Request replace = new Request().replace(TAKER, ++lastId, 0, ask.clientOrderId, 10, 10_000);
        replace.side = SELL;
        microsBetweenEntries = EXPIRY_MICROS;
        restartsBetweenEntries = true;

        send(byReplace ? new Request[] {ask, replace} : new Request[] {ask});

        assertThat(outcomes).containsExactly(byReplace ? Outcome.APPLIED : Outcome.EXPIRED);
        assertThat(trades).isEqualTo(WorkBudget.TRADES_PER_ENTRY);
        send(sell(TimeInForce.IOC, 1));
        assertThat(outcomes).containsExactly(Outcome.FILLED);
        assertThat(shard.order(TAKER, ask.clientOrderId)).isNull();
    }

    @Test
    void aFokMeetsMakersThatCanExpireOnlyInItsFirstPiece() {
        start();
        int piece = WorkBudget.TRADES_PER_ENTRY;
        rest(2 * piece + 1, i -> i < piece || i == 2L * piece ? bid(10).with(EXPIRING) : bid(10));

        send(sell(TimeInForce.FOK, 2L * piece + 1), sell(TimeInForce.FOK, 2L * piece));

        assertThat(outcomes).containsExactly(Outcome.WORK_LIMIT, Outcome.FILLED);
        assertThat(trades).isEqualTo(2 * piece);
    }

    @Test
    void onlyEntriesThatGoOnWithEarlierInputAreMarkedLate() {
        start();
        rest(5000, _ -> bid(10));
        marks.clear();

        send(sell(TimeInForce.IOC, 5000));
        send(bid(10));

        assertThat(marks).containsExactly(false, true, false);
    }

    @Test
    void aSweepUnderTheRulesOf040ReplaysAsItWasUntilTheNewRulesArrive() {
        Encoder rules = new Encoder();
        new SliceWriter(rules).beginRules(Rulebook.LATEST);
        rules.rewind(1);
        shard.apply(0, Stamp.at(++micros), new Decoder().wrap(rules.varint(Rulebook.V0_4.version())), new Encoder());
        apply(slice -> slice.pair(PAIR));
        rest(10_000, _ -> bid(10).with(EXPIRING));
        marks.clear();

        apply(slice -> slice.request(sell(TimeInForce.IOC, 10_000)));
        micros += EXPIRY_MICROS;
        apply(SliceWriter::resume);
        assertThat(trades).isEqualTo(2 * WorkBudget.TRADES_PER_ENTRY);
        apply(writer -> writer.beginRules(Rulebook.LATEST));

        assertThat(trades).isEqualTo(2 * WorkBudget.TRADES_PER_ENTRY);
        assertThat(outcomes).containsExactly(Outcome.WORK_LIMIT);
        assertThat(marks).containsExactly(false, false, true);
    }

    /** The ladder's orders are indexed, priced and traded in pieces. */
    @Test
    void anUncrossIsOneStepWithNoCapAndNoEntryHoldsMuchOfIt() {
        int orders = WorkBudget.MAX_TRADES + 10;
        start();
        rest(orders, i -> bid(10 + i).with(EXPIRING));
        apply(slice -> slice.pair(PAIR.withState(PairState.AUCTION)));
        marks.clear();
        send(sell(TimeInForce.GTC, orders));
        assertThat(marks).as("entries that it took to join").hasSizeGreaterThan(5);

        apply(slice -> slice.pair(PAIR));
        microsBetweenEntries = EXPIRY_MICROS;
        send(new Request().cancel(MAKER, ++lastId, 0, 1));

        assertThat(trades).isEqualTo(orders);
        assertThat(expired).as("expiry is judged at the start").isZero();
        assertThat(outcomes).containsExactly(Outcome.FILLED, Outcome.TOO_LATE);
        assertThat(mostEventsInEntry).isLessThan(4000);
    }

    @Test
    void anUncrossBeginsOnlyOnceEveryOrderThatIsDueHasExpired() {
        start();
        apply(slice -> slice.pair(PAIR.withState(PairState.AUCTION)));
        rest(30_000, _ -> bid(10).with(EXPIRING));
        send(sell(TimeInForce.GTC, 5));
        apply(slice -> slice.pair(PAIR));
        micros += EXPIRY_MICROS;
        restartsBetweenEntries = true;
        send(new Request().cancel(MAKER, ++lastId, 0, 1));
        assertThat(expired).isEqualTo(30_000);
        assertThat(trades).isZero();
        assertThat(mostEventsInEntry).isLessThan(12_000);
    }

    /** Its owner could otherwise not tell in which piece it expired, and so whether it had ended the firm's other order. */
    @Test
    void noPieceOfAnOrderOnlyEndsOrdersOfItsFirmsOtherAccounts() {
        memory = new Memory();
        shard = new MatchingMachine(memory, 1);
        start();
        send(bid(12), order(3, BUY, TimeInForce.GTC, 11, 1).with(OrderField.FIRM, 1), bid(10), bid(9));
        micros = EXPIRY_MICROS - 10;
        microsBetweenEntries = 5;

        send(sell(TimeInForce.GTC, 5)
                .with(CANCEL_MAKER.withExpiry(EXPIRY_MICROS))
                .with(OrderField.FIRM, 1));

        assertThat(outcomes).containsExactly(Outcome.EXPIRED);
        assertThat(trades).isEqualTo(2);
    }

    private void start() {
        start(Rulebook.LATEST);
    }

    private void start(Rulebook rules) {
        apply(slice -> {
            slice.beginRules(rules);
            slice.pair(PAIR);
        });
    }

    private Request bid(long price) {
        return order(MAKER, BUY, TimeInForce.GTC, price, 1);
    }

    private Request sell(TimeInForce tif, long lots) {
        return order(TAKER, SELL, tif, 1, lots);
    }

    private Request order(long account, Side side, TimeInForce tif, long price, long lots) {
        Request order = new Request().limit(account, ++lastId, 0, side, tif, price, lots);
        order.locked = PAIR.paid(side, price, lots);
        return order;
    }

    private void rest(int count, LongFunction<Request> orders) {
        Request[] all = new Request[count];
        for (int i = 0; i < count; i++) {
            all[i] = orders.apply(i);
        }
        send(all);
    }

    private void send(Request... requests) {
        outcomes.clear();
        prices.clear();
        trades = 0;
        expired = 0;
        mostEventsInEntry = 0;
        boolean more = apply(slice -> List.of(requests).forEach(slice::request));
        for (int entries = 1; more; entries++) {
            assertThat(entries).as("entries of a slice that has not ended").isLessThan(10_000);
            if (restartsBetweenEntries) {
                MemoryImage image = new MemoryImage(memory, shard);
                memory = new Memory();
                shard = new MatchingMachine(memory);
                image.restore(memory, shard);
            }
            micros += microsBetweenEntries;
            more = apply(SliceWriter::resume);
        }
    }

    private boolean apply(Consumer<SliceWriter> records) {
        Encoder slice = new Encoder();
        records.accept(new SliceWriter(slice));
        Encoder entry = new Encoder();
        shard.apply(0, Stamp.at(++micros), new Decoder().wrap(slice), entry);
        assertThat(shard.lastTrades().bytes().toArray())
                .isEqualTo(
                        new TradeExtract().of(new Decoder().wrap(entry)).bytes().toArray());
        ResultReader results = new ResultReader().wrap(new Decoder().wrap(entry));
        marks.add(results.isLate());
        int events = 0;
        for (; results.hasNext(); events++) {
            LaneRecord kind = results.next();
            if (kind == LaneRecord.TRADE) {
                trades++;
                prices.add(results.trade.price);
            }
            expired += kind == LaneRecord.REQUEST && results.request.isMadeByShard() ? 1 : 0;
            if (kind == LaneRecord.DONE && results.subject == Subject.REQUEST) {
                outcomes.add(results.outcome);
                if (results.outcome == Outcome.WORK_LIMIT) {
                    limitsMet.add(String.valueOf(results.detail));
                }
            }
        }
        mostEventsInEntry = Math.max(mostEventsInEntry, events);
        return results.leavesWork();
    }
}
