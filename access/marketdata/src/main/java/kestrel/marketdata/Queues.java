package kestrel.marketdata;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import kestrel.protocol.market.Depth;
import kestrel.protocol.market.Item;
import kestrel.protocol.market.OrderNews;
import kestrel.protocol.market.Update;

/**
 * Accounts for the memory that the queues of all market data subscribers take together, so that slow readers cannot
 * exhaust the gateway. An item counts once, however many feeds share it. Safe from any thread.
 */
final class Queues {
    private static final int ITEM_BYTES = 256;
    private static final int ROW_BYTES = 56;
    private static final int PLACE_BYTES = 8;

    /** An item, as feeds share it. */
    static final class Shared {
        final Item item;
        private final long bytes;
        private final AtomicInteger holders = new AtomicInteger();

        Shared(Item item) {
            this.item = item;
            long rows = switch (item) {
                case Depth depth -> depth.bids().size() + (long) depth.asks().size();
                case Update update ->
                    update.bids().size()
                            + (long) update.asks().size()
                            + update.trades().size();
                case OrderNews news -> news.orders().size();
                default -> 0;
            };
            bytes = ITEM_BYTES + ROW_BYTES * rows;
        }
    }

    private record Waiting(Feed feed, long sinceRound) {}

    private final AtomicLong bytes = new AtomicLong();
    private final AtomicLong rounds = new AtomicLong();

    void add(Shared shared) {
        bytes.addAndGet(PLACE_BYTES + (shared.holders.getAndIncrement() == 0 ? shared.bytes : 0));
    }

    void remove(Shared shared) {
        bytes.addAndGet(-PLACE_BYTES - (shared.holders.decrementAndGet() == 0 ? shared.bytes : 0));
    }

    /** Counts the calls of {@link #trim}, as a clock. */
    long round() {
        return rounds.get();
    }

    /** Past the limit, drops the queues that have gone unread for longest. It frees more than it must, since it sorts them all. */
    void trim(Collection<Feed> feeds, long limitBytes) {
        rounds.incrementAndGet();
        if (bytes.get() <= limitBytes) {
            return;
        }
        List<Waiting> slowestFirst = feeds.stream()
                .map(feed -> new Waiting(feed, feed.unreadSinceRound()))
                .sorted(Comparator.comparingLong(Waiting::sinceRound))
                .toList();
        for (int i = 0; i < slowestFirst.size() && bytes.get() > limitBytes / 2; i++) {
            slowestFirst.get(i).feed.drop();
        }
    }
}
