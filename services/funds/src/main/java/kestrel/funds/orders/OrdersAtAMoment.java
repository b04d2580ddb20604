package kestrel.funds.orders;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import kestrel.funds.FundsState;
import kestrel.protocol.funds.OpenOrder;
import org.agrona.collections.Int2ObjectHashMap;

/** An account's resting orders as they were at one moment, to be read over many turns. An order is copied before it changes. */
public final class OrdersAtAMoment {
    final long account;

    private final FundsState state;
    /** Orders that were on their way are among these, and their slots may since have gone to others. A ladder's is padded with NONE to its most rows. */
    private final int[] slots;

    private final long[] answered;
    private final Int2ObjectHashMap<List<OpenOrder>> changed = new Int2ObjectHashMap<>();

    OrdersAtAMoment(FundsState state, long account, int[] slots) {
        this.state = state;
        this.account = account;
        this.slots = slots;
        answered = new long[state.listing().shards()];
        Arrays.setAll(answered, state.lanes::answered);
    }

    public int mostRows() {
        return slots.length;
    }

    public int parts(int rowsPerPart) {
        return Math.max(1, Math.ceilDiv(slots.length, rowsPerPart));
    }

    /** It may have fewer rows. */
    public List<OpenOrder> part(int index, int rowsPerPart) {
        List<OpenOrder> rows = new ArrayList<>();
        for (int i = index * rowsPerPart; i < Math.min(slots.length, (index + 1) * rowsPerPart); i++) {
            List<OpenOrder> saved = changed.get(slots[i]);
            if (saved != null) {
                rows.addAll(saved);
            } else if (wasResting(slots[i])) {
                state.list(slots[i], rows::add);
            }
        }
        return rows;
    }

    void onChanging(int order) {
        if (wasResting(order) && !changed.containsKey(order)) {
            List<OpenOrder> rows = new ArrayList<>(1);
            state.list(order, rows::add);
            changed.put(order, rows);
        }
    }

    private boolean wasResting(int order) {
        return state.orders.inUse(order)
                && state.orders.ticket(order)
                        <= answered[state.pair(state.orders.pair(order)).shard()];
    }
}
