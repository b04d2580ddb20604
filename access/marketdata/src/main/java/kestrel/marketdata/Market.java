package kestrel.marketdata;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import kestrel.matching.BookPage;
import kestrel.matching.PriceLevels;
import kestrel.protocol.PairState;
import kestrel.protocol.Side;
import kestrel.protocol.Trade;
import kestrel.protocol.client.Notice;
import kestrel.protocol.market.Auction;
import kestrel.protocol.market.AuctionNews;
import kestrel.protocol.market.Depth;
import kestrel.protocol.market.Item;
import kestrel.protocol.market.Level;
import kestrel.protocol.market.PairNews;
import kestrel.protocol.market.Print;
import kestrel.protocol.market.Update;
import kestrel.state.RecordTable;
import org.jspecify.annotations.Nullable;

/** One pair as the public sees it, and its subscribers. Updates are put together only while it has some. */
final class Market {
    static final int RECENT_TRADES = 256;
    /** Of each side in one message, which the thread that sends it writes at once. */
    static final int LEVELS_PER_PIECE = 10_000;

    final Set<Feed> feeds = new LinkedHashSet<>();
    final OrderView orders;
    final AuctionView auction;
    final int pair;
    private final PriceLevels levels;
    private final NavigableSet<Long> touchedBids = new TreeSet<>();
    private final NavigableSet<Long> touchedAsks = new TreeSet<>();
    private final List<Print> prints = new ArrayList<>();
    private final Print[] recent = new Print[RECENT_TRADES];
    private long tradesSeen;
    private long seq;
    private long publishedSeq;
    private boolean unpublished;
    private @Nullable Level bestBid;
    private @Nullable Level bestAsk;
    private @Nullable Top top;

    /** What the subscribers last had of it. */
    private Auction told = Auction.NONE;

    /** What a depth says beside the book. */
    record Heading(long timeMicros, long history, PairState state, long nowNanos) {}

    private record Top(PairState state, Queues.Shared depth, Feed.@Nullable Rest rest) {}

    /** Null while subscribers differ, since a depth had a state of which no news had come. */
    private @Nullable PairState toldState = PairState.OPEN;

    Market(int pair, PriceLevels levels, OrderView.Scanner resting) {
        orders = new OrderView(pair, resting);
        this.pair = pair;
        this.levels = levels;
        auction = new AuctionView(pair, levels);
    }

    long seq() {
        return seq;
    }

    void offer(Item item) {
        Queues.Shared shared = new Queues.Shared(item);
        feeds.forEach(feed -> feed.offer(shared));
    }

    /** The state is the one that a depth would have now. If the change ends a pause, its uncross follows as news of its own. */
    void tell(Notice.PairChanged notice) {
        // A feed is told of a relisting as it moves to the new listing, and only then.
        boolean isListing = notice.change() == Notice.Change.LISTED || notice.change() == Notice.Change.RELISTED;
        if (notice.pair().state() == PairState.RELISTED
                || (isListing && notice.pair().hasPredecessor())) {
            return;
        }
        PairState shown = auction.phase().shown(notice.pair().state());
        toldState = shown;
        offer(new PairNews(
                seq,
                new Notice.PairChanged(
                        notice.timeMicros(), notice.change(), notice.pair().withState(shown))));
    }

    /** For when no news of pairs can come. */
    void tellState(Heading heading) {
        if (told.phase().shown(heading.state) != toldState) {
            tell(told, heading);
        }
    }

    private void tell(Auction now, Heading heading) {
        told = now;
        PairState shown = now.phase().shown(heading.state);
        toldState = shown;
        top = null;
        if (heading.state != PairState.RELISTED) {
            offer(new AuctionNews(pair, seq, heading.timeMicros, shown, now));
        }
    }

    void startAt(BookPage.Sequence last) {
        seq = last.pairSeq();
        publishedSeq = seq;
        auction.startAt(last.phase(), last.pauseEndMicros(), last.referencePrice());
    }

    /** Returns whether this is the pair's first request since it was last published. */
    boolean onRequest(long pairSeq) {
        boolean first = !unpublished;
        unpublished = true;
        seq = pairSeq;
        return first;
    }

    void change(Side side, long price, long shownLots, long hiddenLots, int orders) {
        levels.add(pair, side, price, shownLots, hiddenLots, orders);
        // An update that named a level where only hidden lots have changed would give the iceberg away.
        if (!feeds.isEmpty() && (shownLots != 0 || hiddenLots == 0)) {
            (side == Side.BUY ? touchedBids : touchedAsks).add(price);
        }
    }

    void onTrade(Trade trade, Side takerSide, long timeMicros) {
        Print print = new Print(trade.tradeSeq, timeMicros, trade.price, trade.quantity, takerSide);
        recent[(int) (tradesSeen++ % RECENT_TRADES)] = print;
        auction.onTrade(trade.price);
        if (!feeds.isEmpty()) {
            prints.add(print);
        }
    }

    void publish(long timeMicros) {
        long previous = publishedSeq;
        unpublished = false;
        publishedSeq = seq;
        top = null;
        auction.onBookChanged();
        if (feeds.isEmpty()) {
            return;
        }
        boolean bestChanged = refreshBest();
        Update update = new Update(
                pair,
                previous,
                seq,
                timeMicros,
                takeTouched(Side.BUY, touchedBids.descendingSet()),
                takeTouched(Side.SELL, touchedAsks),
                List.copyOf(prints),
                bestBid,
                bestAsk,
                bestChanged);
        prints.clear();
        offer(update);
        orders.publish(seq, timeMicros);
    }

    void stop(Feed feed) {
        feeds.remove(feed);
        orders.stop(feed);
    }

    boolean mayHaveAuctionNews() {
        return !feeds.isEmpty() && (auction.phase().collects() || told.phase().collects());
    }

    /** Returns false if the indication is behind the book, and must be looked at again. */
    boolean tellAuction(Heading heading) {
        Auction now = auction.now(heading.nowNanos);
        if (!now.equals(told)) {
            tell(now, heading);
        }
        return !auction.isBehind();
    }

    /** Starts or restarts a feed, or gives it more of a deep book. Subscribers that arrive together share one depth. */
    void start(Feed feed, Heading heading) {
        // So that all subscribers have had the same.
        tellAuction(heading);
        PairState shown = told.phase().shown(heading.state);
        toldState = feeds.isEmpty() || toldState == shown ? shown : null;
        Feed.Rest rest = feeds.add(feed) ? null : feed.rest();
        if (rest != null && rest.orderSlot() != RecordTable.NONE) {
            orders.give(feed, rest.orderSlot(), seq, heading.timeMicros);
            return;
        }
        refreshBest();
        if (rest == null) {
            if (top == null || top.state != heading.state) {
                Depth depth = depth(LEVELS_PER_PIECE, heading);
                top = new Top(heading.state, new Queues.Shared(depth), restAfter(depth.bids(), depth.asks()));
            }
            feed.offerLevels(top.depth, top.rest);
            return;
        }
        // The levels are as they are now, and updates keep all that the feed has had so, whatever has come between.
        List<Level> bids = ladderAfter(Side.BUY, rest.afterBid());
        List<Level> asks = ladderAfter(Side.SELL, rest.afterAsk());
        feed.offerLevels(
                new Queues.Shared(
                        new Update(pair, seq, seq, heading.timeMicros, bids, asks, List.of(), bestBid, bestAsk, false)),
                restAfter(bids, asks));
    }

    private static Feed.@Nullable Rest restAfter(List<Level> bids, List<Level> asks) {
        boolean whole = Math.max(bids.size(), asks.size()) < LEVELS_PER_PIECE;
        return whole ? null : new Feed.Rest(lastPriceIfCut(bids), lastPriceIfCut(asks), RecordTable.NONE);
    }

    private static long lastPriceIfCut(List<Level> side) {
        return side.size() < LEVELS_PER_PIECE ? 0 : side.getLast().price();
    }

    private List<Level> ladderAfter(Side side, long price) {
        return price == 0 ? List.of() : ladder(levels.after(pair, side, price), LEVELS_PER_PIECE);
    }

    Depth depth(int count, Heading heading) {
        return new Depth(
                pair,
                seq,
                heading.timeMicros,
                ladder(levels.best(pair, Side.BUY), count),
                ladder(levels.best(pair, Side.SELL), count),
                heading.history,
                auction.phase().shown(heading.state),
                auction.now(heading.nowNanos));
    }

    List<Print> recentTrades() {
        List<Print> trades = new ArrayList<>();
        for (long i = Math.max(0, tradesSeen - RECENT_TRADES); i < tradesSeen; i++) {
            trades.add(recent[(int) (i % RECENT_TRADES)]);
        }
        return List.copyOf(trades);
    }

    private boolean refreshBest() {
        Level bid = best(Side.BUY);
        Level ask = best(Side.SELL);
        boolean changed = !Objects.equals(bid, bestBid) || !Objects.equals(ask, bestAsk);
        bestBid = bid;
        bestAsk = ask;
        return changed;
    }

    private @Nullable Level best(Side side) {
        int level = levels.best(pair, side);
        return level == RecordTable.NONE ? null : describe(level);
    }

    private List<Level> ladder(int first, int count) {
        List<Level> ladder = new ArrayList<>();
        for (int level = first; level != RecordTable.NONE && ladder.size() < count; level = levels.after(level)) {
            ladder.add(describe(level));
        }
        return List.copyOf(ladder);
    }

    private List<Level> takeTouched(Side side, Set<Long> prices) {
        Level[] touched = new Level[prices.size()];
        int count = 0;
        for (long price : prices) {
            int level = levels.find(pair, side, price);
            touched[count++] = level == RecordTable.NONE ? new Level(price, 0, 0) : describe(level);
        }
        prices.clear();
        return List.of(touched);
    }

    private Level describe(int level) {
        return new Level(levels.price(level), levels.lots(level), levels.orders(level));
    }
}
