package kestrel.client;

import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import kestrel.protocol.Side;
import kestrel.protocol.market.Depth;
import kestrel.protocol.market.Item;
import kestrel.protocol.market.OrderNews;
import kestrel.protocol.market.PublicOrder;

/** One pair's book by order, kept from the items of {@link MarketFeed#openWithOrders}. For one thread. */
public final class LocalOrders {
    private static final Comparator<PublicOrder> BY_PRICE = Comparator.comparingLong(PublicOrder::price);

    private final int pair;
    private final NavigableSet<PublicOrder> bids =
            new TreeSet<>(BY_PRICE.reversed().thenComparingLong(PublicOrder::publicId));
    private final NavigableSet<PublicOrder> asks = new TreeSet<>(BY_PRICE.thenComparingLong(PublicOrder::publicId));
    private boolean complete;

    public LocalOrders(int pair) {
        this.pair = pair;
    }

    /** Takes any item, and passes over those of other pairs. */
    public void apply(Item item) {
        if (item.pair() != pair) {
            return;
        }
        if (item instanceof Depth) {
            bids.clear();
            asks.clear();
            complete = false;
        } else if (item instanceof OrderNews news) {
            for (PublicOrder order : news.orders()) {
                of(order.side()).remove(order);
                if (order.quantity() > 0) {
                    of(order.side()).add(order);
                }
            }
            complete |= news.completesBook();
        }
    }

    /** False from each depth until all the orders that were resting then have come. */
    public boolean isComplete() {
        return complete;
    }

    /** A copy, in the order in which they would trade. */
    public List<PublicOrder> orders(Side side) {
        return List.copyOf(of(side));
    }

    private NavigableSet<PublicOrder> of(Side side) {
        return side == Side.BUY ? bids : asks;
    }
}
