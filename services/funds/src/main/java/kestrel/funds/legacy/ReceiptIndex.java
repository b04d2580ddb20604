package kestrel.funds.legacy;

import java.util.Arrays;
import java.util.function.LongPredicate;

/**
 * Finds places in the {@link ReceiptFile} by hash. Only an undo takes anything out: an entry is dead once the file's start has
 * passed its place, and is then overwritten or left behind. It is not part of the replicated state.
 *
 * <p>An entry is 28 bits of the hash and the low 36 of the place. There are many tables, each probed linearly and rebuilt
 * on its own, so that growth never stalls the thread.
 */
final class ReceiptIndex {
    /** A table is rebuilt half full. */
    static final int BYTES_PER_ENTRY = 2 * Long.BYTES;

    private static final int TABLES = 1024;
    private static final int PLACE_BITS = 36;
    private static final int TAG_BITS = Long.SIZE - PLACE_BITS;
    private static final long PLACE_MASK = (1L << PLACE_BITS) - 1;
    private static final long REMOVED_TAG = 2;
    private static final int LEAST_SLOTS = 8;
    private static final long[] EMPTY = new long[1];

    private final long[][] tables = new long[TABLES][];

    /** How many more empty slots each table may fill. */
    private final int[] room = new int[TABLES];

    private long[] survivors = {};
    private long start;
    private long end;

    ReceiptIndex(long expectedEntries) {
        for (int table = 0; table < TABLES; table++) {
            tables[table] = expectedEntries < TABLES ? EMPTY : new long[slotsFor((int) (expectedEntries / TABLES))];
            room[table] = roomIn(tables[table]);
        }
    }

    /** Entries before this place are dead. */
    void startAt(long place) {
        start = place;
        end = Math.max(end, place);
    }

    void add(long hash, long place) {
        int table = tableOf(hash);
        if (room[table] == 0) {
            rebuild(table);
        }
        end = Math.max(end, place + 1);
        room[table] -= put(tables[table], entryOf(hash, place)) ? 1 : 0;
    }

    /** Its slot stays filled, for the searches that pass it, with an entry that is dead and has no hash's tag. */
    void remove(long hash, long place) {
        long[] slots = tables[tableOf(hash)];
        for (int slot = home(slots, tagOf(hash)); slots[slot] != 0; slot = next(slots, slot)) {
            if (slots[slot] == entryOf(hash, place)) {
                slots[slot] = REMOVED_TAG << PLACE_BITS | ((place + PLACE_MASK / 2) & PLACE_MASK);
            }
        }
    }

    /** Tries the places that may have the hash, until one passes. */
    boolean anyMatch(long hash, LongPredicate isWanted) {
        long[] slots = tables[tableOf(hash)];
        long tag = tagOf(hash);
        for (int slot = home(slots, tag); slots[slot] != 0; slot = next(slots, slot)) {
            if (slots[slot] >>> PLACE_BITS == tag && isLive(slots[slot]) && isWanted.test(placeOf(slots[slot]))) {
                return true;
            }
        }
        return false;
    }

    /** Loads what a search or an insert will read into the processor's cache. The result means nothing. */
    long touch(long hash) {
        long[] slots = tables[tableOf(hash)];
        int slot = home(slots, tagOf(hash));
        return slots[slot] + slots[Math.min(slot + Long.BYTES, slots.length - 1)];
    }

    /** Returns whether it took an empty slot, and not a dead one. */
    private boolean put(long[] slots, long entry) {
        int slot = home(slots, entry >>> PLACE_BITS);
        while (slots[slot] != 0 && isLive(slots[slot])) {
            slot = next(slots, slot);
        }
        boolean wasEmpty = slots[slot] == 0;
        slots[slot] = entry;
        return wasEmpty;
    }

    private void rebuild(int table) {
        long[] slots = tables[table];
        survivors = survivors.length < slots.length ? new long[2 * slots.length] : survivors;
        int live = 0;
        for (long entry : slots) {
            survivors[live] = entry;
            live += entry != 0 && isLive(entry) ? 1 : 0;
        }
        // At a steady rate the array stays, and so makes no garbage.
        int wanted = slotsFor(live);
        if (slots.length < wanted - wanted / 8 || slots.length > wanted + wanted / 4) {
            slots = new long[wanted];
            tables[table] = slots;
        } else {
            Arrays.fill(slots, 0);
        }
        for (int i = 0; i < live; i++) {
            put(slots, survivors[i]);
        }
        room[table] = roomIn(slots) - live;
    }

    private boolean isLive(long entry) {
        return placeOf(entry) < end;
    }

    private long placeOf(long entry) {
        return start + ((entry - start) & PLACE_MASK);
    }

    private static long entryOf(long hash, long place) {
        return tagOf(hash) << PLACE_BITS | (place & PLACE_MASK);
    }

    private static int slotsFor(int entries) {
        return 2 * entries + LEAST_SLOTS;
    }

    private static int roomIn(long[] slots) {
        return slots.length / 4 * 3;
    }

    private static int tableOf(long hash) {
        return (int) hash & (TABLES - 1);
    }

    /** Always odd, so that no entry is zero. */
    private static long tagOf(long hash) {
        return hash >>> PLACE_BITS | 1;
    }

    private static int home(long[] slots, long tag) {
        return (int) ((tag * slots.length) >>> TAG_BITS);
    }

    private static int next(long[] slots, int slot) {
        return slot + 1 == slots.length ? 0 : slot + 1;
    }
}
