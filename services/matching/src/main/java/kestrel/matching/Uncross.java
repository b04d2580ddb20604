package kestrel.matching;

import static kestrel.state.RecordTable.NONE;

import kestrel.protocol.OrderState;
import kestrel.protocol.Outcome;
import kestrel.protocol.Pair;
import kestrel.protocol.Request;
import kestrel.protocol.ResultWriter;
import kestrel.protocol.Side;
import kestrel.protocol.Subject;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.Trade;
import kestrel.protocol.TradeExtract;
import kestrel.state.Invariant;
import kestrel.state.PairRegistry;
import org.jspecify.annotations.Nullable;

/** Makes the trades of an uncross: the best bid with the best ask, for as long as both reach its price. */
final class Uncross {
    private final PairRegistry pairs;
    private final Books books;
    private final RestingOrder earlierOrder;
    private final RestingOrder laterOrder;
    private final MakerProtection protection;
    private final PlaceNames publicIds;
    private final WorkBudget budget;
    private final ResultWriter results;
    private final TradeExtract forSettlement;
    private final Trade trade = new Trade();
    private final Request later = new Request();
    private final UpcomingOrders bids;
    private final UpcomingOrders asks;

    Uncross(
            PairRegistry pairs,
            Books books,
            RestingOrder resting,
            MakerProtection protection,
            PlaceNames publicIds,
            WorkBudget budget,
            ResultWriter results,
            TradeExtract forSettlement) {
        this.pairs = pairs;
        this.books = books;
        earlierOrder = resting.another();
        laterOrder = resting.another();
        this.protection = protection;
        this.publicIds = publicIds;
        this.budget = budget;
        bids = new UpcomingOrders(books, UpcomingOrders.Use.UNCROSS);
        asks = new UpcomingOrders(books, UpcomingOrders.Use.UNCROSS);
        this.results = results;
        this.forSettlement = forSettlement;
        trade.inUncross = true;
    }

    /** Returns false if the entry is full before the book is uncrossed, and the makers' protection has acted. */
    boolean trade(Pair pair, long price, long startMicros) {
        trade.price = price;
        trade.uncrossMicros = startMicros;
        while (true) {
            int bid = books.front(pair.id(), Side.BUY, price);
            int ask = books.front(pair.id(), Side.SELL, price);
            if (bid == NONE || ask == NONE) {
                bids.clear();
                asks.clear();
                return protection.reportPulls();
            }
            if (budget.isSpent()) {
                return false;
            }
            budget.spendOnUncrossTrade();
            bids.onMeeting(bid, Long.MAX_VALUE, Levels.rank(Side.BUY, price));
            asks.onMeeting(ask, Long.MAX_VALUE, Levels.rank(Side.SELL, price));
            boolean bidIsEarlier = books.cameBefore(bid, ask);
            fill(pair, earlierOrder.read(bidIsEarlier ? bid : ask), laterOrder.read(bidIsEarlier ? ask : bid));
        }
    }

    private void fill(Pair pair, RestingOrder maker, RestingOrder taker) {
        Invariant.check(!maker.isOf(taker.account, taker.firm()), "no account's or firm's orders cross each other");
        Side side = taker.side();
        long lots = Math.min(maker.open, taker.open);
        later.limit(
                taker.account,
                taker.id(),
                pair.id(),
                side,
                taker.has(Traits.POST_ONLY) ? TimeInForce.POST_ONLY : TimeInForce.GTC,
                taker.price,
                taker.total);
        maker.make(trade);
        trade.takerIsLevel = taker.isLevel();
        trade.lastQuotes.taker = taker.lastQuote();
        trade.tradeSeq = pairs.nextTradeSeq(pair.id());
        trade.quantity = lots;
        trade.makerLimit = maker.price;
        trade.takerRates = taker.rates();
        trade.charge(pair, pair.paid(side, trade.price, lots), pair.received(side, trade.price, lots));
        trade.makerReleased = maker.releasedBy(pair, trade);
        trade.takerReleased = taker.releasedBy(pair, trade);
        RestingOrder larger = maker.open > lots ? maker : taker;
        boolean showsNextPart =
                larger.usesUpItsPart(lots) && staysAfterLastTrade(larger, maker.open > lots ? taker : maker);
        trade.nextPartId = showsNextPart ? publicIds.countOut(pair, pairs.lastPairSeq(pair.id())) : 0;
        trade.nextPartIsTakers = showsNextPart && taker.open > lots;
        long makerValue = maker.count(trade, trade.uncrossMicros);
        long takerValue = taker.count(trade, trade.uncrossMicros);
        trade.totals.set(maker.filledAfter(lots), makerValue, taker.filledAfter(lots), takerValue);
        OrderState takerState = taker.describeAfter(lots);
        OrderState makerState = maker.describeAfter(lots);
        writeStates(takerState, makerState);
        results.cross(later, pairs.lastPairSeq(pair.id()), trade);
        forSettlement.addLastCrossOf(results);
        if (maker.fill(lots)) {
            writeStates(null, makerState);
            results.done(Subject.MAKER, side.opposite(), Outcome.FILLED, 0);
        }
        if (taker.fill(lots)) {
            writeStates(takerState, null);
            results.done(Subject.REQUEST, side, Outcome.FILLED, 0);
        }
        if (showsNextPart) {
            larger.showNextPart();
            publicIds.set(larger.slot, trade.nextPartId);
        }
        // Pulls come in the order in which their fills are reported.
        if (trade.takerIsLevel) {
            protection.onFill(later.account, pair, trade, trade.uncrossMicros, false);
        }
        if (trade.makerIsLevel) {
            protection.onFill(trade.makerAccount, pair, trade, trade.uncrossMicros, false);
        }
    }

    /** An iceberg keeps its place until the uncross ends. One that has no room left for its value then ends there instead. */
    private boolean staysAfterLastTrade(RestingOrder iceberg, RestingOrder filled) {
        int next = books.behind(filled.slot);
        long value = OrderState.addValue(iceberg.filledValue(), trade.price, trade.quantity);
        return (next == NONE || PriceLimits.isBeyond(iceberg.side(), books.price(next), trade.price))
                && OrderState.lotsBeforeOverflow(value, iceberg.price) > 0;
    }

    private void writeStates(@Nullable OrderState taker, @Nullable OrderState maker) {
        if (taker != null) {
            results.orderState(taker);
        }
        if (maker != null) {
            results.makerState(maker);
        }
    }
}
