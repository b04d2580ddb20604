package kestrel.marketdata;

import static kestrel.state.RecordTable.NONE;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import kestrel.matching.BookPage;
import kestrel.matching.PriceLevels;
import kestrel.protocol.Decoder;
import kestrel.protocol.LadderChange;
import kestrel.protocol.LaneRecord;
import kestrel.protocol.LevelList;
import kestrel.protocol.OrderState;
import kestrel.protocol.Request;
import kestrel.protocol.ResultReader;
import kestrel.protocol.Side;
import kestrel.protocol.Stamp;
import kestrel.protocol.Subject;
import kestrel.protocol.Trade;
import kestrel.protocol.market.PublicOrder;
import kestrel.state.Invariant;
import kestrel.state.Memory;
import kestrel.state.RecordTable;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * A copy of one shard's books. It holds every order, because the log names a cancelled order but not its price.
 *
 * <p>It is filled while the shard trades: from the log, and from pages that are each merged at the log position where
 * they were read. An order that rests after the copy began is in the log, and one that only fills keeps its slot and so
 * is in some page. Until the last page, events for orders that are not here yet are passed over.
 */
final class Mirror {
    private static final int PAIR = 0;
    /** The price, negated for a bid. */
    private static final int RANK = 1;

    private static final int SHOWN = 2;
    private static final int PUBLIC_ID = 3;

    // Of an iceberg.
    private static final int HIDDEN = 0;
    private static final int DISPLAY = 1;

    private static final int ORDERS_PER_MEASURE = 1024;

    private final Memory memory = new Memory();
    private final RecordTable orders;
    /** The accounts and pairs that have quoted. A level's key among the orders is the negated slot here, and its rank. */
    private final RecordTable quoters;

    /** By their slots among the orders. */
    private final RecordTable icebergs;

    private final PriceLevels levels;
    private final Int2ObjectHashMap<Market> markets = new Int2ObjectHashMap<>();
    private final List<Market> changed = new ArrayList<>();
    /** Those whose subscribers may be due news of an auction. */
    final Set<Market> inAuction = new LinkedHashSet<>();

    private final ResultReader result = new ResultReader();
    private boolean whole;
    private long timeMicros;
    private long bytes;
    private int ordersUntilMeasure;

    Mirror(long salt) {
        orders = memory.newTable(PUBLIC_ID + 1);
        quoters = memory.newTable(0);
        icebergs = memory.newTable(DISPLAY + 1);
        levels = new PriceLevels(memory);
        memory.salt(salt);
    }

    boolean isWhole() {
        return whole;
    }

    /** Of its tables, which never shrink, as of a few orders ago. */
    long bytes() {
        if (ordersUntilMeasure <= 0) {
            ordersUntilMeasure = ORDERS_PER_MEASURE;
            bytes = memory.bytes();
        }
        return bytes;
    }

    long timeMicros() {
        return timeMicros;
    }

    Market market(int pair) {
        Market market = markets.get(pair);
        if (market == null) {
            market = new Market(pair, levels, (slot, found) -> scan(pair, slot, found));
            markets.put(pair, market);
        }
        return market;
    }

    /** The page's stamp gives the time only if the log had no entry left to give it. */
    void merge(BookPage page, long stamp) {
        timeMicros = timeMicros == 0 ? Stamp.micros(stamp) : timeMicros;
        for (BookPage.Order order : page.orders()) {
            long rank = rank(order.side(), order.price());
            long owner = order.isLevel() ? quoter(order.account(), order.pair()) : order.account();
            long id = order.isLevel() ? rank : order.id();
            resize(
                    place(owner, id, order.pair(), rank, order.publicId(), order.displayLots()),
                    order.open(),
                    order.shown(),
                    0);
        }
        page.sequences().forEach(last -> market(last.pair()).startAt(last));
        whole = page.isLast();
    }

    void apply(long stamp, Decoder entry) {
        timeMicros = Stamp.micros(stamp);
        if (result.wrap(entry).isContinued()) {
            onRequest();
        }
        while (result.hasNext()) {
            LaneRecord kind = result.next();
            if (kind == LaneRecord.REQUEST && result.pairSeq != 0) {
                onRequest();
                if (result.request.isOco() && result.request.isTriggered()) {
                    remove(orders.find(result.request.account, result.request.clientOrderId));
                }
            } else if (kind == LaneRecord.TRADE) {
                onTrade(stamp);
            } else if (kind == LaneRecord.PHASE) {
                Market market = onStep(result.phase().pair(), result.phase().pairSeq());
                market.auction.onChange(result.phase());
            } else if (kind == LaneRecord.RESTING && !result.waits()) {
                onResting();
            } else if (kind == LaneRecord.DONE && result.endsOrder()) {
                remove(
                        !result.endsLevel()
                                ? orders.find(result.account, result.clientOrderId)
                                : result.subject == Subject.MAKER ? maker() : taker());
            } else if (kind == LaneRecord.LADDER) {
                onLadder(result.ladder);
            }
        }
        for (int i = 0; i < changed.size(); i++) {
            changed.get(i).publish(timeMicros);
            if (changed.get(i).mayHaveAuctionNews()) {
                inAuction.add(changed.get(i));
            }
        }
        changed.clear();
    }

    private void onRequest() {
        onStep(result.request.pair, result.pairSeq);
    }

    private Market onStep(int pair, long pairSeq) {
        Market market = market(pair);
        if (market.onRequest(pairSeq)) {
            changed.add(market);
        }
        return market;
    }

    private void onTrade(long stamp) {
        market(result.request.pair).onTrade(result.trade, result.request.side, result.trade.timeMicros(stamp));
        fill(maker(), result.trade.nextPartIdOf(true));
        if (result.trade.inUncross) {
            onRequest();
            fill(taker(), result.trade.nextPartIdOf(false));
        }
    }

    private int maker() {
        Trade trade = result.trade;
        return trade.makerIsLevel
                ? orders.find(
                        quoter(trade.makerAccount, result.request.pair),
                        rank(result.request.side.opposite(), trade.makerPrice()))
                : orders.find(trade.makerAccount, trade.makerOrder);
    }

    /** Of a trade of an uncross. */
    private int taker() {
        Request later = result.request;
        return result.trade.takerIsLevel
                ? orders.find(quoter(later.account, later.pair), rank(later.side, later.price))
                : orders.find(later.account, later.clientOrderId);
    }

    private void onLadder(LadderChange change) {
        onStep(change.pair, change.pairSeq);
        long quoter = quoter(change.account, change.pair);
        for (LevelList level = change.ended.rewind(); level.next(); ) {
            remove(orders.find(quoter, rank(level.side, level.price)));
        }
        for (LevelList level = change.standing.rewind(); level.next(); ) {
            restLevel(quoter, change.pair, level.side, level.price, level.open(), level.publicId(change.pairSeq));
        }
    }

    private void restLevel(long quoter, int pair, Side side, long price, long open, long publicId) {
        if (orders.get(orders.find(quoter, rank(side, price)), SHOWN) != open) {
            resize(place(quoter, rank(side, price), pair, rank(side, price), publicId, 0), open, open, 0);
        }
    }

    private long quoter(long account, int pair) {
        return -quoters.findOrInsert(account, pair);
    }

    private static long rank(Side side, long price) {
        return side == Side.BUY ? -price : price;
    }

    /** @param nextPartId see {@link Trade#nextPartId} */
    private void fill(int order, long nextPartId) {
        if (order == NONE) {
            Invariant.check(!whole, "a trade's resting order is on the book");
            return;
        }
        long left = open(order) - result.trade.quantity;
        Invariant.check(left >= 0, "a resting order has what it trades");
        resize(order, left, Math.max(0, orders.get(order, SHOWN) - result.trade.quantity), result.trade.tradeSeq);
        if (nextPartId != 0) {
            orders.set(order, PUBLIC_ID, nextPartId);
            resize(order, left, Math.min(left, icebergs.get(icebergOf(order), DISPLAY)), 0);
        }
    }

    private void onResting() {
        OrderState state = result.states.requester;
        long displayLots = state == null ? 0 : state.conditions().displayLots();
        int order = place(
                result.account,
                result.clientOrderId,
                result.request.pair,
                rank(result.side, result.request.price),
                result.publicId,
                displayLots);
        // An iceberg that keeps its place shows no more than it did.
        long most = displayLots == 0
                ? result.quantity
                : orders.get(order, SHOWN) == 0 ? displayLots : orders.get(order, SHOWN);
        resize(order, result.quantity, Math.min(result.quantity, most), 0);
    }

    /** Returns the order as it was if it has kept its place, and otherwise a new one with no lots. */
    private int place(long account, long id, int pair, long rank, long publicId, long displayLots) {
        int known = orders.find(account, id);
        if (known != NONE && publicId != 0 && orders.get(known, PUBLIC_ID) == publicId) {
            return known;
        }
        remove(known);
        ordersUntilMeasure--;
        int order = orders.insert(account, id);
        orders.set(order, PAIR, pair);
        orders.set(order, RANK, rank);
        orders.set(order, PUBLIC_ID, publicId);
        if (displayLots != 0) {
            icebergs.set(icebergs.insert(order, 0), DISPLAY, displayLots);
        }
        return order;
    }

    private void remove(int order) {
        if (order != NONE) {
            resize(order, 0, 0, 0);
            if (icebergOf(order) != NONE) {
                icebergs.remove(icebergOf(order));
            }
            orders.remove(order);
        }
    }

    /** An order that shows nothing is gone, for the public, and is told so only once. */
    private void resize(int order, long open, long shown, long tradeSeq) {
        long wasShown = orders.get(order, SHOWN);
        long wasHidden = open(order) - wasShown;
        if (shown == wasShown && open - shown == wasHidden && shown == 0) {
            return;
        }
        orders.set(order, SHOWN, shown);
        if (open - shown != wasHidden) {
            icebergs.set(icebergOf(order), HIDDEN, open - shown);
        }
        long rank = orders.get(order, RANK);
        market((int) orders.get(order, PAIR))
                .change(
                        rank < 0 ? Side.BUY : Side.SELL,
                        Math.abs(rank),
                        shown - wasShown,
                        open - shown - wasHidden,
                        Long.signum(shown) - Long.signum(wasShown));
        // News of an iceberg that has only lost hidden lots would give it away.
        if (shown != wasShown || open - shown == wasHidden) {
            tell(order, tradeSeq);
        }
    }

    private long open(int order) {
        return orders.get(order, SHOWN) + icebergs.get(icebergOf(order), HIDDEN);
    }

    private int icebergOf(int order) {
        return icebergs.size() == 0 ? NONE : icebergs.find(order, 0);
    }

    private void tell(int order, long tradeSeq) {
        OrderView view = market((int) orders.get(order, PAIR)).orders;
        if (view.isWanted()) {
            view.onChanged(describe(order, tradeSeq));
        }
    }

    int scan(int pair, int firstSlot, List<PublicOrder> found) {
        int end = (int) Math.min((long) firstSlot + OrderView.SLOTS_PER_PIECE, orders.slotLimit());
        int order = firstSlot;
        for (; order < end && found.size() < OrderView.ORDERS_PER_PIECE; order++) {
            if (orders.inUse(order) && orders.get(order, PAIR) == pair && orders.get(order, SHOWN) != 0) {
                found.add(describe(order, 0));
            }
        }
        return order < orders.slotLimit() ? order : NONE;
    }

    private PublicOrder describe(int order, long tradeSeq) {
        long rank = orders.get(order, RANK);
        return new PublicOrder(
                orders.get(order, PUBLIC_ID),
                rank < 0 ? Side.BUY : Side.SELL,
                Math.abs(rank),
                orders.get(order, SHOWN),
                tradeSeq);
    }
}
