package kestrel.state;

import static kestrel.state.RecordTable.NONE;
import static org.agrona.UnsafeApi.getLong;

import java.util.Arrays;

/**
 * Pulls the parts of one table that coming work needs into the processor's cache, and changes nothing.
 *
 * <p>In real work each cache miss waits for the one before. Here a group's keys and slots are first gathered, and then
 * loaded in loops so short, and so free of branches, that dozens of misses overlap. All of it is a hint: a key need not
 * exist, a slot need not be in use, and what does not fit is dropped. Adding keys and slots reads nothing of the table, so another thread may do that.
 */
public final class Lookahead {
    /** How many steps of work to gather before fetching for them. */
    public static final int GROUP = 128;

    private static final int LINE_BYTES = 64;
    private static final int CAPACITY = 4 * GROUP;

    /** The number of a key that did not fit. */
    private static final int DROPPED = CAPACITY;

    private final RecordTable table;
    private final KeyHash hash;
    private final long[] hashes = new long[CAPACITY];
    private final int[] slots = new int[2 * CAPACITY + 1];
    private final long[] addresses = new long[2 * CAPACITY];
    private final long[] buckets = new long[CAPACITY];
    private final long[] others = new long[CAPACITY];
    private int bucketCount;
    private int keyCount;
    private int slotCount;
    private int firstOfKeys;

    /** Keeps the compiler from dropping the loads. */
    long sum;

    public Lookahead(RecordTable table) {
        this.table = table;
        hash = table.hash;
        // So that no order of calls can read memory that is not ours.
        Arrays.fill(addresses, Chunks.ZEROS);
        Arrays.fill(buckets, Chunks.ZEROS);
    }

    /** Returns the key's number, for {@link #likelySlot}. */
    public int addKey(long keyA, long keyB) {
        if (keyCount == CAPACITY) {
            return DROPPED;
        }
        hashes[keyCount] = hash.of(keyA, keyB);
        return keyCount++;
    }

    /** False if the table surely lacks the key now. It can tell from {@link #fetchBuckets} until the next group is gathered. */
    public boolean mayHold(int key) {
        return key == DROPPED || bucketCount != table.bucketCount() || Buckets.mayHold(buckets[key], hashes[key]);
    }

    /** A guess for {@link RecordTable#find(long, long, int)}, from {@link #fetchRecords} until the next group is gathered. */
    public int likelySlot(int key) {
        return slots[firstOfKeys + key];
    }

    public void addSlot(int slot) {
        if (slotCount < CAPACITY) {
            slots[slotCount++] = slot;
        }
    }

    /** Adds the slots that so many inserts will take. */
    public void addFreeSlots(int count) {
        int fitting = Math.min(count, CAPACITY - slotCount);
        table.nextFreeSlots(fitting, slots, slotCount);
        slotCount += fitting;
    }

    /** Adds the slots that another table's fetched records have in the high half of their first field. */
    public void addSlotsNamedBy(Lookahead fetched) {
        int count = Math.min(fetched.slotCount, CAPACITY - slotCount);
        long[] records = fetched.addresses;
        long rights = fetched.table.readRights;
        for (int i = 0, first = slotCount; i < count; i++) {
            slots[first + i] = (int) (RecordTable.field(records[i] + rights, 0) >>> Integer.SIZE);
        }
        slotCount += count;
    }

    /** All that an insert needs, or a search that will find nothing. */
    public void fetchBuckets() {
        bucketCount = table.bucketCount();
        table.findBuckets(hashes, keyCount, buckets);
        sum += touch(buckets, keyCount, 0);
    }

    /** Follows {@link #fetchBuckets}. Adds each key's likely slot, or NONE, and loads the records of all slots. */
    public void fetchRecords() {
        for (int i = 0; i < keyCount; i++) {
            slots[slotCount + i] = Buckets.likelySlot(buckets[i], hashes[i]);
        }
        firstOfKeys = slotCount;
        slotCount += keyCount;
        keyCount = 0;
        table.findRows(slots, slotCount, addresses);
        // A pass for each cache line. Three loads in one turn took three times as long.
        long last = table.rowBytes - Long.BYTES;
        sum += touch(addresses, slotCount, 0) + touch(addresses, slotCount, last);
        sum += last > LINE_BYTES ? touch(addresses, slotCount, LINE_BYTES) : 0;
        sum += table.fetchCaptureMarks(slots, slotCount);
    }

    /** Follows {@link #fetchRecords}, which loads only three cache lines of a wide record. Loads the others. */
    public void fetchWholeRecords() {
        for (long beyond = 2 * LINE_BYTES; beyond < table.rowBytes; beyond += LINE_BYTES) {
            sum += touch(addresses, slotCount, beyond);
        }
    }

    /** Follows {@link #fetchRecords}. Loads, from an array that has a row for each slot, those of the keys. */
    public void fetchRowsOfKeys(LongArray bySlot) {
        for (int i = firstOfKeys; i < slotCount; i++) {
            others[i - firstOfKeys] = bySlot.readAny(slots[i]);
        }
        sum += touch(others, slotCount - firstOfKeys, 0);
    }

    /** The same for the slots that were added as such. */
    public void fetchRowsOfSlots(LongArray bySlot) {
        for (int i = 0; i < firstOfKeys; i++) {
            others[i] = bySlot.readAny(slots[i]);
        }
        sum += touch(others, firstOfKeys, 0) + touch(others, firstOfKeys, bySlot.rowBytes - Long.BYTES);
    }

    /** Follows {@link #fetchRecords}. Loads what removing the first {@code count} slots' records would change. */
    public void fetchForRemoval(int count) {
        for (int i = 0; i < count; i++) {
            others[i] = table.bucketHolding(addresses[i]);
        }
        sum += touch(others, count, 0);
    }

    public int slotCount() {
        return slotCount;
    }

    /** May be {@link RecordTable#NONE}, or a slot that is not in use, whose fields read as zero. */
    public int slot(int index) {
        return index < slotCount && Rows.isWithin(slots[index], table.slotLimit()) ? slots[index] : NONE;
    }

    public void clear() {
        keyCount = 0;
        slotCount = 0;
    }

    /**
     * Loads into the cache the word that lies so many bytes beyond each address. The result means nothing. As many misses overlap as the
     * processor's window holds turns of this loop, so it does nothing else.
     */
    static long touch(long[] addresses, int count, long beyond) {
        long loaded = 0;
        for (int i = 0; i < count; i++) {
            loaded += getLong(addresses[i] + beyond);
        }
        return loaded;
    }
}
