package kestrel.state;

import static kestrel.state.RecordTable.NONE;

/**
 * Pulls the parts of one table that coming work needs into the processor's cache, and changes nothing.
 *
 * <p>In real work each cache miss waits for the one before. Here a group's keys and slots are first gathered, and then
 * loaded in loops so short, and so free of branches, that dozens of misses overlap. All of it is a hint: a key need not
 * exist, a slot need not be in use, and what does not fit is dropped.
 */
public final class Lookahead {
    /** How many steps of work to gather before fetching for them. */
    public static final int GROUP = 128;

    private static final int CAPACITY = 4 * GROUP;

    private final RecordTable table;
    private final long[] homes = new long[CAPACITY];
    private final int[] slots = new int[2 * CAPACITY];
    private int keyCount;
    private int slotCount;
    private int firstOfKeys;

    /** Keeps the compiler from dropping the loads. */
    long sum;

    public Lookahead(RecordTable table) {
        this.table = table;
    }

    /** Returns the key's number, for {@link #likelySlot}. */
    public int addKey(long keyA, long keyB) {
        if (keyCount < CAPACITY) {
            homes[keyCount++] = table.homeOf(keyA, keyB);
        }
        return keyCount - 1;
    }

    /** A guess for {@link RecordTable#find(long, long, int)}, from {@link #fetchRecords} until the next group is gathered. */
    public int likelySlot(int key) {
        return slots[firstOfKeys + key];
    }

    public void addSlot(int slot) {
        if (slotCount < CAPACITY) {
            slots[slotCount++] = Integer.compareUnsigned(slot, table.slotLimit()) < 0 ? slot : NONE;
        }
    }

    /** All that an insert needs, or a search that will find nothing. */
    public void fetchBuckets() {
        touchBuckets(keyCount);
    }

    /** Follows {@link #fetchBuckets}. Adds each key's likely slot, or NONE, and loads the records of all slots. */
    public void fetchRecords() {
        for (int i = 0; i < keyCount; i++) {
            slots[slotCount + i] = table.likelySlot(homes[i]);
        }
        firstOfKeys = slotCount;
        slotCount += keyCount;
        keyCount = 0;
        sum += table.touch(slots, slotCount);
    }

    /** Follows {@link #fetchRecords}. Loads, from an array that has a row for each slot, those of this group. */
    public void fetchRowsIn(LongArray bySlot) {
        long loaded = 0;
        for (int i = 0; i < slotCount; i++) {
            loaded += bySlot.read(slots[i])[bySlot.offset(slots[i])];
        }
        sum += loaded;
    }

    /** Follows {@link #fetchRecords}. Loads what removing the first {@code count} slots' records would change. */
    public void fetchForRemoval(int count) {
        for (int i = 0; i < count; i++) {
            homes[i] = table.bucketHolding(slots[i]);
        }
        touchBuckets(count);
    }

    public int slotCount() {
        return slotCount;
    }

    /** May be {@link RecordTable#NONE}, or a slot that is not in use, whose fields read as zero. */
    public int slot(int index) {
        return index < slotCount ? slots[index] : NONE;
    }

    public void clear() {
        keyCount = 0;
        slotCount = 0;
    }

    private void touchBuckets(int count) {
        sum += table.touchBuckets(homes, count);
    }
}
