package kestrel.client;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import kestrel.protocol.PairState;
import kestrel.protocol.market.Auction;
import kestrel.protocol.market.AuctionNews;
import kestrel.protocol.market.Depth;
import kestrel.protocol.market.Item;
import kestrel.protocol.market.Level;
import kestrel.protocol.market.PairNews;
import kestrel.protocol.market.Update;
import org.jspecify.annotations.Nullable;

/** One pair's book by price level, kept from the items of a {@link MarketFeed}. For one thread. */
public final class LocalBook {
    private final int pair;
    private final NavigableMap<Long, Level> bids = new TreeMap<>(Comparator.reverseOrder());
    private final NavigableMap<Long, Level> asks = new TreeMap<>();
    private long seq = -1;
    private @Nullable PairState state;
    private Auction auction = Auction.NONE;

    public LocalBook(int pair) {
        this.pair = pair;
    }

    /**
     * Takes any item, and passes over those of other pairs.
     *
     * @throws IllegalStateException if an item before this one was left out
     */
    public void apply(Item item) {
        if (item.pair() != pair) {
            return;
        }
        if (item instanceof Depth depth) {
            bids.clear();
            asks.clear();
            change(depth.bids(), depth.asks(), depth.seq());
            state = depth.state();
            auction = depth.auction();
        } else if (item instanceof AuctionNews news) {
            state = news.state();
            auction = news.auction();
        } else if (item instanceof PairNews news) {
            state = news.notice().pair().state();
        } else if (item instanceof Update update) {
            if (update.previousSeq() != seq) {
                throw new IllegalStateException(
                        "an update follows on from " + update.previousSeq() + ", but the book is at " + seq);
            }
            change(update.bids(), update.asks(), update.seq());
        }
    }

    /** The {@link Report#pairSeq} of the last request that the book reflects, or -1 before the first depth. */
    public long seq() {
        return seq;
    }

    /** What the pair takes, or null before the first depth. */
    public @Nullable PairState state() {
        return state;
    }

    /** While the book collects orders it may be crossed, and this says at what price it would trade. */
    public Auction auction() {
        return auction;
    }

    /** Null if nobody bids. */
    public @Nullable Level bestBid() {
        return best(bids);
    }

    /** Null if nobody offers. */
    public @Nullable Level bestAsk() {
        return best(asks);
    }

    /** A copy, highest price first. */
    public List<Level> bids() {
        return List.copyOf(bids.values());
    }

    /** A copy, lowest price first. */
    public List<Level> asks() {
        return List.copyOf(asks.values());
    }

    private void change(List<Level> newBids, List<Level> newAsks, long newSeq) {
        newBids.forEach(level -> set(bids, level));
        newAsks.forEach(level -> set(asks, level));
        seq = newSeq;
    }

    private static void set(Map<Long, Level> side, Level level) {
        if (level.quantity() == 0) {
            side.remove(level.price());
        } else {
            side.put(level.price(), level);
        }
    }

    private static @Nullable Level best(NavigableMap<Long, Level> side) {
        return side.isEmpty() ? null : side.firstEntry().getValue();
    }
}
