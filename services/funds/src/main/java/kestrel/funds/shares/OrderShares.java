package kestrel.funds.shares;

import static kestrel.state.RecordTable.NONE;

import kestrel.funds.orders.Orders;
import kestrel.protocol.Rulebook;
import kestrel.state.BookPlaces;
import kestrel.state.LongArray;
import kestrel.state.Memory;
import kestrel.state.RecordTable;

/**
 * Keeps one key from filling the venue: counts the open orders, order notes, quoters and shard memory that each key has
 * been charged for, and says whether the {@link ShareRule} allows it another.
 */
public final class OrderShares {
    private static final int ORDERS = 0;
    private static final int NOTES = 1;

    private final RecordTable keys;
    /** For each order's slot, that of the key to which it is charged. */
    private final LongArray owners;

    /** By key and shard, the places that are charged. No snapshot holds them, so a load must {@link #recount}. */
    private final RecordTable onShards;

    /** By key, how many quoters it has been charged for. Those stay for good. */
    private final RecordTable quoters;

    private final ShareRule rule;
    private final Orders orders;

    public OrderShares(Memory memory, Orders orders, ShareRule rule) {
        this.rule = rule;
        this.orders = orders;
        onShards = memory.newDerivedTable(NOTES + 1);
        keys = memory.addedIn(Rulebook.V0_3).newTable(NOTES + 1);
        owners = memory.addedIn(Rulebook.V0_3).newArray();
        quoters = memory.addedIn(Rulebook.V0_6).newTable(1);
    }

    public boolean allowsOrder(long keyTag, int size, int limit) {
        return !ShareRule.isCounted(size, limit) || rule.allowsCharged(held(keyTag, ORDERS), size, limit);
    }

    public boolean allowsNote(long keyTag, int size, int limit) {
        return !ShareRule.isCounted(size, limit) || rule.allowsCharged(held(keyTag, NOTES), size, limit);
    }

    public boolean allowsQuoter(long keyTag, int size, int limit) {
        return !ShareRule.isCounted(size, limit)
                || rule.allowsCharged(quoters.get(quoters.find(keyTag, 0), 0), size, limit);
    }

    public void chargeQuoter(long keyTag) {
        quoters.add(quoters.findOrInsert(keyTag, 0), 0, 1);
    }

    /** Of the matching process with these shards, where orders and notes share one room. */
    boolean allowsBytes(long keyTag, int[] shards, long bytes, long limit) {
        if (!ShareRule.isCounted(bytes, limit)) {
            return true;
        }
        int key = keys.find(keyTag, 0);
        long held = 0;
        for (int shard : shards) {
            held += BookRoom.bytes(heldOn(shard, key, ORDERS), heldOn(shard, key, NOTES));
        }
        return rule.allowsCharged(held, bytes, limit);
    }

    boolean allowsOrderOn(int shard, long keyTag, long size, long limit) {
        return !ShareRule.isCounted(size, limit)
                || rule.allowsCharged(heldOn(shard, keys.find(keyTag, 0), ORDERS), size, limit);
    }

    boolean allowsNoteOn(int shard, long keyTag, long size, long limit) {
        return !ShareRule.isCounted(size, limit)
                || rule.allowsCharged(heldOn(shard, keys.find(keyTag, 0), NOTES), size, limit);
    }

    /** @param free what the shard can still take */
    boolean hasWholeShareOn(int shard, long keyTag, BookPlaces free) {
        int key = keys.find(keyTag, 0);
        return ShareRule.isWholeShare(heldOn(shard, key, ORDERS), free.orders())
                || ShareRule.isWholeShare(heldOn(shard, key, NOTES), free.notes());
    }

    public void charge(int order, long keyTag, int shard, boolean noted) {
        int key = keys.findOrInsert(keyTag, 0);
        keys.add(key, ORDERS, orders.places(order));
        keys.add(key, NOTES, noted ? 1 : 0);
        owners.set(order, key);
        addPlaces(key, shard, noted, orders.places(order));
    }

    public void recount(int order, int shard, boolean noted) {
        int key = ownerOf(order);
        if (key != NONE) {
            addPlaces(key, shard, noted, orders.places(order));
        }
    }

    public boolean chargesAny() {
        return keys.size() > 0;
    }

    public void onEnded(int order, int shard, boolean noted) {
        int key = ownerOf(order);
        if (key != NONE) {
            addPlaces(key, shard, noted, -orders.places(order));
            owners.set(order, NONE);
            keys.add(key, NOTES, noted ? -1 : 0);
            if (keys.add(key, ORDERS, -orders.places(order)) == 0) {
                keys.remove(key);
            }
        }
    }

    private int ownerOf(int order) {
        return chargesAny() ? (int) owners.get(order) : NONE;
    }

    private void addPlaces(int key, int shard, boolean noted, int places) {
        int slot = onShards.findOrInsert(key, shard);
        onShards.add(slot, NOTES, noted ? places : 0);
        if (onShards.add(slot, ORDERS, places) == 0) {
            onShards.remove(slot);
        }
    }

    private long heldOn(int shard, int key, int field) {
        return onShards.get(onShards.find(key, shard), field);
    }

    private long held(long keyTag, int field) {
        return keys.get(keys.find(keyTag, 0), field);
    }
}
