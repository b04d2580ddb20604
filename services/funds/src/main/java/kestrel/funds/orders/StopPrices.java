package kestrel.funds.orders;

import static kestrel.state.RecordTable.NONE;

import kestrel.state.Memory;
import kestrel.state.RecordTable;

/** The stop prices of the {@link Orders} that wait, as their shards have confirmed them. No other order ever looks here on its way. */
public final class StopPrices {
    private final Orders orders;
    private final RecordTable prices;

    public StopPrices(Memory memory, Orders orders) {
        this.orders = orders;
        prices = memory.newTable(1);
    }

    /** Zero unless the order waits. */
    public long of(int order) {
        return prices.size() == 0 ? 0 : prices.get(find(order), 0);
    }

    /** Zero says that it waits no longer, which must be said before it ends. */
    public void set(int order, long price) {
        if (price != 0) {
            prices.set(prices.findOrInsert(orders.account(order), orders.clientOrderId(order)), 0, price);
        } else if (find(order) != NONE) {
            prices.remove(find(order));
        }
    }

    private int find(int order) {
        return prices.find(orders.account(order), orders.clientOrderId(order));
    }
}
