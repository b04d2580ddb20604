package kestrel.funds.orders;

import static kestrel.state.RecordTable.NONE;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import kestrel.funds.FundsState;
import kestrel.funds.Waiters;
import kestrel.funds.orders.OrderChains.Chain;
import kestrel.funds.quotes.Ladders;
import kestrel.protocol.Request;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * Finds an account's orders. The table has no index by account, as every order would pay for one. Instead the leader
 * indexes the accounts that are asked about: one sweep of the table serves all that wait, a little each turn, and an
 * index is then kept up to date until it falls out of use.
 */
public final class OrderFinder {
    private static final int SLOTS_PER_TURN = 8192;
    private static final int UNLINKS_PER_TURN = 32_768;
    private static final int MANY_ACCOUNTS = 16_384;
    private static final long TIDY_NANOS = 1_000_000_000;
    private static final long KEEP_NANOS = 300 * TIDY_NANOS;

    private static final class Index {
        /** By the pair's first id, since the orders of its earlier listing stand until their shard has ended them. */
        final Int2ObjectHashMap<Chain> byPair = new Int2ObjectHashMap<>();

        final List<OrdersAtAMoment> readings = new ArrayList<>(0);

        /** Orders from before the index that the sweep has not reached. */
        int missing;

        long usedNanos;
    }

    private final FundsState state;
    private final Waiters waiters;
    private final Long2ObjectHashMap<Index> indexes = new Long2ObjectHashMap<>();
    private final OrderChains chains = new OrderChains();

    private int readings;
    private long missing;
    private int nextSlot;
    private long tidyNanos;

    public OrderFinder(FundsState state, Waiters waiters) {
        this.state = state;
        this.waiters = waiters;
    }

    /** If not, a search is under way, and waiters are woken when it ends. */
    public boolean isReady(long account) {
        Index index = indexes.get(account);
        if (index == null) {
            int count = state.stakes.ordersOf(account, state.listing().shards());
            if (count == 0) {
                return true;
            }
            index = new Index();
            index.missing = count;
            missing += count;
            indexes.put(account, index);
        }
        index.usedNanos = waiters.now();
        return index.missing == 0;
    }

    /** For an account that is ready: how many orders {@link #forEachWhile} could give. */
    public int count(long account, int pair) {
        return chainsOf(account, pair).stream().mapToInt(Chain::size).sum();
    }

    /** Until the action returns false. Includes orders in flight. The action must not add or end any. */
    public void forEachWhile(long account, int pair, IntPredicate action) {
        for (Chain chain : chainsOf(account, pair)) {
            for (int left = chain.size(), order = chain.first(); left > 0; left--, order = chains.next(order)) {
                if (!action.test(order)) {
                    return;
                }
            }
        }
    }

    /** For an account that is ready. It follows the account's orders until {@link #endReading}. */
    public OrdersAtAMoment startReading(long account, int pair) {
        IntArrayList slots = new IntArrayList(count(account, pair), NONE);
        forEachWhile(account, pair, order -> {
            int mostRows = state.orders.isLadder(order) ? Ladders.PLACES : 1;
            for (int row = 0; row < mostRows; row++) {
                slots.addInt(row == 0 ? order : NONE);
            }
            return true;
        });
        OrdersAtAMoment reading = new OrdersAtAMoment(state, account, slots.toIntArray());
        if (!slots.isEmpty()) {
            indexes.get(account).readings.add(reading);
            readings++;
        }
        return reading;
    }

    /** False once the account's orders have gone without ending. */
    public boolean follows(OrdersAtAMoment reading) {
        Index index = indexes.get(reading.account);
        return index != null && index.readings.contains(reading);
    }

    public void endReading(OrdersAtAMoment reading) {
        if (follows(reading)) {
            indexes.get(reading.account).readings.remove(reading);
            readings--;
        }
    }

    /** Before any change to what {@link FundsState#describe} says of the order. */
    public void onChanging(int order) {
        Index index = readings == 0 ? null : indexes.get(state.orders.account(order));
        if (index != null) {
            index.readings.forEach(reading -> reading.onChanging(order));
        }
    }

    /** Takes NONE too. */
    public void onAdded(int order) {
        Index index = indexes.isEmpty() || order == NONE ? null : indexes.get(state.orders.account(order));
        if (index != null) {
            add(index, order);
        }
    }

    public void onEnding(int order) {
        Index index = indexes.isEmpty() ? null : indexes.get(state.orders.account(order));
        if (index == null) {
            return;
        }
        onChanging(order);
        if (!chains.contains(order)) {
            found(index);
            return;
        }
        Chain chain = index.byPair.get(originOf(order));
        chain.remove(order);
        if (chain.size() == 0) {
            index.byPair.remove(originOf(order));
        }
    }

    /** For when orders have gone without ending. */
    public void clear() {
        indexes.clear();
        chains.clear();
        readings = 0;
        missing = 0;
        waiters.wake();
    }

    public boolean isSearching() {
        return missing > 0;
    }

    public void work() {
        for (int left = SLOTS_PER_TURN; left > 0 && missing > 0; left--) {
            nextSlot = nextSlot + 1 < state.orders.slotLimit() ? nextSlot + 1 : 1;
            Index index = state.orders.inUse(nextSlot) ? indexes.get(state.orders.account(nextSlot)) : null;
            if (index != null && index.missing > 0 && add(index, nextSlot)) {
                found(index);
            }
        }
        if (waiters.now() >= tidyNanos) {
            tidyNanos = waiters.now() + TIDY_NANOS;
            dropUnused(waiters.now() - (indexes.size() > MANY_ACCOUNTS ? TIDY_NANOS : KEEP_NANOS));
        }
    }

    /** A large index stays, since it would take long to unlink and to build again. The table has room for few such. */
    private void dropUnused(long usedBeforeNanos) {
        int left = UNLINKS_PER_TURN;
        for (var each = indexes.values().iterator(); each.hasNext() && left > 0; ) {
            Index index = each.next();
            if (index.usedNanos < usedBeforeNanos
                    && index.missing == 0
                    && index.readings.isEmpty()
                    && index.byPair.values().stream().mapToInt(Chain::size).sum() <= UNLINKS_PER_TURN) {
                for (Chain chain : index.byPair.values()) {
                    for (; chain.size() > 0; left--) {
                        chain.remove(chain.first());
                    }
                }
                each.remove();
            }
        }
        tidyNanos = left > 0 ? tidyNanos : waiters.now();
    }

    private List<Chain> chainsOf(long account, int pair) {
        Index index = indexes.get(account);
        if (index == null) {
            return List.of();
        }
        if (pair == Request.ALL_PAIRS) {
            return new ArrayList<>(index.byPair.values());
        }
        Chain orders = index.byPair.get(state.originOf(pair));
        return orders == null ? List.of() : List.of(orders);
    }

    private boolean add(Index index, int order) {
        boolean isNew = !chains.contains(order);
        if (isNew) {
            index.byPair
                    .computeIfAbsent(originOf(order), _ -> chains.new Chain())
                    .add(order);
        }
        return isNew;
    }

    private int originOf(int order) {
        return state.originOf(state.orders.pair(order));
    }

    private void found(Index index) {
        missing--;
        if (--index.missing == 0) {
            waiters.wake();
        }
    }
}
