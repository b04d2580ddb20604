package kestrel.client;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import kestrel.protocol.PairState;
import kestrel.protocol.market.Auction;
import kestrel.protocol.market.Depth;
import kestrel.protocol.market.Item;
import kestrel.protocol.market.OrderNews;
import kestrel.protocol.market.PairNews;

/**
 * The ids under which a {@link MarketFeed} has brought its pairs. It subscribes by name, so a gateway says nothing of an id that a
 * relisting ended while the feed was away. This class then ends that id's book itself.
 */
final class FollowedPairs {
    private final long count;
    private final boolean withOrders;

    /** The last {@link Item#seq} of each id that has not been seen to end. */
    private final Map<Integer, Long> live = new HashMap<>();

    /** Those whose depth has come from the present gateway. */
    private final Set<Integer> started = new HashSet<>();

    private boolean hasCompared;

    FollowedPairs(long count, boolean withOrders) {
        this.count = count;
        this.withOrders = withOrders;
    }

    /** Whether every book is current. A gateway that has yet to hear of a relisting does not bring the new id. */
    boolean areStarted() {
        return started.size() == count && live.size() == count;
    }

    void onGatewayLost() {
        started.clear();
        hasCompared = false;
    }

    /** Returns the items that must follow this one. */
    List<Item> onItem(Item item) {
        if (item instanceof Depth depth) {
            started.add(depth.pair());
            live.put(depth.pair(), depth.seq());
            return started.size() == count && !hasCompared ? endMissing(depth) : List.of();
        }
        if (item instanceof PairNews news && news.notice().pair().state() == PairState.RELISTED) {
            started.remove(news.pair());
            live.remove(news.pair());
        } else {
            live.replace(item.pair(), item.seq());
        }
        return List.of();
    }

    /** Ids rise with each listing. So a gateway that brings a higher id knows the missing one, and has passed over it. */
    private List<Item> endMissing(Depth last) {
        hasCompared = true;
        int highest = Collections.max(started);
        List<Item> ends = new ArrayList<>();
        for (int pair : List.copyOf(live.keySet())) {
            if (pair < highest && !started.contains(pair)) {
                long seq = Objects.requireNonNull(live.remove(pair));
                long micros = last.timeMicros();
                ends.add(new Depth(
                        pair, seq, micros, List.of(), List.of(), last.history(), PairState.RELISTED, Auction.NONE));
                if (withOrders) {
                    ends.add(new OrderNews(pair, seq, micros, List.of(), true));
                }
            }
        }
        return ends;
    }
}
