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
    private final RestingOrders resting;
    private final MakerProtection protection;
    private final WorkBudget budget;
    private final ResultWriter results;
    private final TradeExtract forSettlement;
    private final Trade trade = new Trade();
    private final Request later = new Request();

    Uncross(
            PairRegistry pairs,
            Books books,
            RestingOrders resting,
            MakerProtection protection,
            WorkBudget budget,
            ResultWriter results,
            TradeExtract forSettlement) {
        this.pairs = pairs;
        this.books = books;
        this.resting = resting;
        this.protection = protection;
        this.budget = budget;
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
                return protection.reportPulls();
            }
            if (budget.isSpent()) {
                return false;
            }
            budget.spend(WorkBudget.UNCROSS_TRADE);
            boolean bidIsEarlier = books.cameBefore(bid, ask);
            fill(pair, bidIsEarlier ? bid : ask, bidIsEarlier ? ask : bid);
        }
    }

    private void fill(Pair pair, int maker, int taker) {
        Invariant.check(books.account(maker) != books.account(taker), "no account's orders cross each other");
        Side side = books.side(taker);
        long lots = Math.min(books.open(maker), books.open(taker));
        later.limit(
                books.account(taker),
                resting.id(taker),
                pair.id(),
                side,
                Traits.has(books.traits(taker), Traits.POST_ONLY) ? TimeInForce.POST_ONLY : TimeInForce.GTC,
                books.price(taker),
                books.total(taker));
        resting.setMaker(trade, maker);
        trade.takerIsLevel = resting.isLevel(taker);
        trade.lastQuotes.taker = resting.lastQuote(taker);
        trade.tradeSeq = pairs.nextTradeSeq(pair.id());
        trade.quantity = lots;
        trade.makerLimit = books.price(maker);
        trade.makerFee = Pair.fee(pair.paid(side, trade.price, lots), pair.makerFeeBps());
        trade.takerFee = Pair.fee(pair.received(side, trade.price, lots), pair.makerFeeBps());
        trade.makerReleased = saved(pair, maker);
        trade.takerReleased = saved(pair, taker);
        trade.totals.set(
                resting.filledAfter(maker, lots),
                resting.count(trade, maker),
                resting.filledAfter(taker, lots),
                resting.count(trade, taker));
        OrderState takerState = resting.describeAfter(taker, lots);
        OrderState makerState = resting.describeAfter(maker, lots);
        writeStates(takerState, makerState);
        results.cross(later, pairs.lastPairSeq(pair.id()), trade);
        forSettlement.add(later, pairs.lastPairSeq(pair.id()), trade);
        if (resting.fill(maker, lots)) {
            writeStates(null, makerState);
            results.done(Subject.MAKER, side.opposite(), Outcome.FILLED, 0);
        }
        if (resting.fill(taker, lots)) {
            writeStates(takerState, null);
            results.done(Subject.REQUEST, side, Outcome.FILLED, 0);
        }
        // Pulls come in the order in which their fills are reported.
        if (trade.takerIsLevel) {
            protection.onFill(later.account, pair, trade, trade.uncrossMicros, false);
        }
        if (trade.makerIsLevel) {
            protection.onFill(trade.makerAccount, pair, trade, trade.uncrossMicros, false);
        }
    }

    /** Nothing for a seller. */
    private long saved(Pair pair, int order) {
        Side side = books.side(order);
        return pair.paid(side, books.price(order), trade.quantity) - pair.paid(side, trade.price, trade.quantity);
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
