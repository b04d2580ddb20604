package kestrel.marketdata;

import static kestrel.state.RecordTable.NONE;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import kestrel.protocol.market.OrderNews;
import kestrel.protocol.market.PublicOrder;

/**
 * One pair's book order by order, for the feeds that want it. Each order is told as it now is, so the changes and the pieces of a new
 * feed's book can come in any mix.
 */
final class OrderView {
    static final int ORDERS_PER_PIECE = 5000;
    /** The shard's other pairs have their orders in the same table. */
    static final int SLOTS_PER_PIECE = 1 << 16;

    interface Scanner {
        /** Adds a piece of the pair's orders. Returns the slot at which to go on, or NONE after the last. */
        int scan(int firstSlot, List<PublicOrder> found);
    }

    private final int pair;
    private final Scanner resting;
    private final Set<Feed> feeds = new LinkedHashSet<>();
    private final List<PublicOrder> changes = new ArrayList<>();

    OrderView(int pair, Scanner resting) {
        this.pair = pair;
        this.resting = resting;
    }

    boolean isWanted() {
        return !feeds.isEmpty();
    }

    void onChanged(PublicOrder order) {
        changes.add(order);
    }

    void publish(long seq, long timeMicros) {
        if (!changes.isEmpty()) {
            Queues.Shared news = new Queues.Shared(new OrderNews(pair, seq, timeMicros, List.copyOf(changes), false));
            changes.clear();
            feeds.forEach(feed -> feed.offer(news));
        }
    }

    /** Gives the feed its next piece, and every change from now on. */
    void give(Feed feed, int firstSlot, long seq, long timeMicros) {
        feeds.add(feed);
        List<PublicOrder> found = new ArrayList<>();
        int next = resting.scan(firstSlot, found);
        feed.offerPiece(
                new Queues.Shared(new OrderNews(pair, seq, timeMicros, List.copyOf(found), next == NONE)),
                next == NONE ? null : new Feed.Rest(0, 0, next));
    }

    void stop(Feed feed) {
        feeds.remove(feed);
    }
}
