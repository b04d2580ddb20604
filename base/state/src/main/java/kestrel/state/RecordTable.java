package kestrel.state;

import static org.agrona.UnsafeApi.getLong;
import static org.agrona.UnsafeApi.putLong;
import static org.agrona.UnsafeApi.setMemory;

import java.lang.ref.Reference;
import kestrel.protocol.Bytes;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.MalformedException;

/**
 * Records of a fixed number of long fields, found by a key of two longs. A record keeps its slot until it is removed,
 * so records can refer to each other by slot. The same calls in the same order give the same slots.
 *
 * <p>It grows by linear hashing: an insert splits at most one bucket, so growth never stalls.
 *
 * <p>The index, which is the buckets and the records' links, looks random and would be most of a compressed snapshot.
 * So it is left out and built anew, and copies of a table may differ in it.
 */
@SuppressWarnings("ReachabilityFenceUsage") // nothing before a fence can throw
public final class RecordTable extends Rows {
    /** No record has this slot. */
    public static final int NONE = 0;

    // A record is its link, two key words, then the fields. From the high bit, a link is: in use (1 bit), bucket (28),
    // entry in that bucket (3), and the next slot if that entry is the chain (32).
    private static final int LINK = 0;
    private static final int KEY_A = LINK + Long.BYTES;
    private static final int KEY_B = KEY_A + Long.BYTES;
    private static final int FIELDS = KEY_B + Long.BYTES;
    private static final long IN_USE = Long.MIN_VALUE;
    private static final int ENTRY_SHIFT = 32;
    private static final int BUCKET_SHIFT = 35;
    private static final int MAX_BUCKETS = 1 << 28;
    private static final long NEXT_MASK = 0xFFFF_FFFFL;
    private static final int FIRST_BUCKETS = 16;
    private static final int SPLITS_FETCHED = FIRST_BUCKETS;
    private static final int RECORDS_PER_BUCKET = 2;
    private static final int SHARE_SLOTS = 1 << 14;

    // What a record in the undo log says has happened. The slot is in the low half.
    private static final long TOOK_FREE_SLOT = 0;
    private static final long TOOK_NEW_SLOT = 1L << Integer.SIZE;
    private static final long REMOVED = 2L << Integer.SIZE;
    private static final long SPLIT = 3L << Integer.SIZE;

    /** Keeps what is counted of a table's records right through an undo, so that those counts cost the undo log nothing. */
    public interface Counter {
        /** The record can be read. The sign is 1 if it has just come back, and -1 if it is about to go. */
        void count(int slot, int sign);
    }

    final KeyHash hash = new KeyHash();

    private final int undoNumber;
    private final Buckets buckets;
    /** A stack. A list through the records would make each insert wait for a load from a cold one. */
    private final LongArray freeSlots;

    private final long[] splitRows = new long[SPLITS_FETCHED * (Buckets.CHAIN + 1)];

    private Counter counter = (_, _) -> {};
    private int size;
    private int slotLimit = 1;
    private int bucketCount = FIRST_BUCKETS;
    private int highBit = FIRST_BUCKETS;
    /** Keeps the compiler from dropping the loads. */
    long fetched;

    RecordTable(int id, int fields, LongArray freeSlots, Chunks source, UndoLog undo) {
        super(id, FIELDS / Long.BYTES + fields, fields, IN_USE, source);
        undoNumber = undo.watch(this);
        buckets = new Buckets(source);
        this.freeSlots = freeSlots;
        cover(slotLimit);
        buckets.allocate(bucketCount);
    }

    /** The most memory that one record takes, with its share of the buckets and of the stack of free slots. */
    public static int bytesPerRecord(int fields) {
        return FIELDS + Buckets.BYTES / RECORDS_PER_BUCKET + (fields + 1) * Long.BYTES;
    }

    public int size() {
        return size;
    }

    public void onUndo(Counter counts) {
        counter = counts;
    }

    /** Every record's slot is from 1 to just below this. */
    public int slotLimit() {
        return slotLimit;
    }

    /** Takes any slot. The other methods need one below {@link #slotLimit}, which reads as zero if it is not in use. */
    public boolean inUse(int slot) {
        return word(readAny(slot) + LINK) < 0;
    }

    public int find(long keyA, long keyB) {
        return search(keyA, keyB, homeOf(keyA, keyB));
    }

    /** As {@link #find(long, long)}, but spares the search if the guess, such as a {@link Lookahead}'s, is right. */
    public int find(long keyA, long keyB, int likelySlot) {
        return hasKey(likelySlot, keyA, keyB) ? likelySlot : find(keyA, keyB);
    }

    /** For a table whose records may share both key words, and are told apart by a field. */
    public int findWith(long keyA, long keyB, int field, long value) {
        long home = homeOf(keyA, keyB);
        long bucket = bucketOf(home);
        long tags = word(bucket);
        for (long matches = Buckets.matches(tags, home); matches != 0; matches &= matches - 1) {
            int slot = Buckets.slot(bucket, Buckets.firstEntry(matches));
            if (hasKey(slot, keyA, keyB) && get(slot, field) == value) {
                return slot;
            }
        }
        int slot = Buckets.slot(bucket, Buckets.CHAIN);
        while (slot != NONE && !(hasKey(slot, keyA, keyB) && get(slot, field) == value)) {
            slot = next(slot);
        }
        return slot;
    }

    public int findOrInsert(long keyA, long keyB) {
        long home = homeOf(keyA, keyB);
        int slot = search(keyA, keyB, home);
        return slot != NONE ? slot : isDueToSplit() ? insert(keyA, keyB) : insertAt(home, keyA, keyB);
    }

    /** Adds a record whose fields are zero. The key must not be in the table, unless only {@link #findWith} searches it. */
    public int insert(long keyA, long keyB) {
        if (isDueToSplit()) {
            splitBucket();
        }
        return insertAt(homeOf(keyA, keyB), keyA, keyB);
    }

    private boolean isDueToSplit() {
        return size >= bucketCount * RECORDS_PER_BUCKET;
    }

    private int insertAt(long home, long keyA, long keyB) {
        size++;
        boolean hasFreeSlot = size < slotLimit;
        int slot = hasFreeSlot ? (int) freeSlots.get(slotLimit - 1 - size) : slotLimit++;
        long link = enter(slot, home);
        long row = addressToEdit(slot);
        UndoLog recording = undoLog;
        if (recording != null) {
            recording.addInsert(undoNumber, (hasFreeSlot ? TOOK_FREE_SLOT : TOOK_NEW_SLOT) | slot, row + FIELDS);
        }
        putLong(row + LINK, link);
        putLong(row + KEY_A, keyA);
        putLong(row + KEY_B, keyB);
        Reference.reachabilityFence(this);
        return slot;
    }

    private int search(long keyA, long keyB, long home) {
        long bucket = bucketOf(home);
        long tags = word(bucket);
        for (long matches = Buckets.matches(tags, home); matches != 0; matches &= matches - 1) {
            int slot = Buckets.slot(bucket, Buckets.firstEntry(matches));
            if (hasKey(slot, keyA, keyB)) {
                return slot;
            }
        }
        return Buckets.chainMayHold(tags, home) ? findInChain(bucket, keyA, keyB) : NONE;
    }

    public void remove(int slot) {
        long row = addressToEdit(slot);
        long stale = freeSlots.swapUnrecorded(slotLimit - 1 - size, slot);
        UndoLog recording = undoLog;
        if (recording != null) {
            recording.addForTable(undoNumber, REMOVED | slot, row + KEY_A, rowBytes - KEY_A, stale);
        }
        erase(slot, row);
        size--;
    }

    /**
     * Takes back an insert, a removal or a split. The index is not put back as it was, only made right again.
     *
     * @param end the address after what a removal has saved: the keys, the fields, and the word of the stack of free slots
     * @return how many bytes those are
     */
    long undo(long subject, long end) {
        int slot = (int) subject;
        long event = subject - slot;
        if (event == REMOVED) {
            long bytes = rowBytes - KEY_A;
            UndoLog.copy(end - Long.BYTES - bytes, addressToEdit(slot) + KEY_A, bytes);
            index(slot);
            size++;
            freeSlots.swapUnrecorded(slotLimit - 1 - size, getLong(end - Long.BYTES));
            counter.count(slot, 1);
            return bytes + Long.BYTES;
        }
        if (event == SPLIT) {
            mergeLastBucket();
        } else {
            counter.count(slot, -1);
            erase(slot, addressToEdit(slot));
            size--;
            slotLimit -= event == TOOK_NEW_SLOT ? 1 : 0;
        }
        return 0;
    }

    /** Takes a record out of the index, and zeroes its row. */
    private void erase(int slot, long row) {
        long link = getLong(row + LINK);
        Invariant.check(link < 0, "a removed record was in use");
        long bucket = bucketIn(link);
        int entry = (int) (link >>> ENTRY_SHIFT) & 7;
        if (entry == Buckets.CHAIN && Buckets.slot(bucket, entry) != slot) {
            unchain(bucket, slot);
        } else {
            Buckets.drop(bucket, entry, (int) link);
        }
        clear(row);
    }

    /** Three words at a time, which may overlap. For most rows a loop would take longer to begin than this takes. */
    private void clear(long row) {
        long last = rowBytes - FIELDS;
        clearThree(row);
        clearThree(row + last);
        if (last > FIELDS) {
            clearThree(row + FIELDS);
            clearThree(row + last - FIELDS);
        }
        if (last > 3 * FIELDS) {
            setMemory(row + 2 * FIELDS, last - 3 * FIELDS, (byte) 0);
        }
    }

    public long keyA(int slot) {
        return word(readCovered(slot) + KEY_A);
    }

    public long keyB(int slot) {
        return word(readCovered(slot) + KEY_B);
    }

    public long get(int slot, int field) {
        return word(readCovered(slot) + FIELDS + offset(field));
    }

    public void set(int slot, int field, long value) {
        setWord(addressToEdit(slot) + FIELDS + offset(field), value);
    }

    /** Adds with an overflow check, and returns the sum. */
    public long add(int slot, int field, long delta) {
        return addToWord(addressToEdit(slot) + FIELDS + offset(field), delta);
    }

    /** A handle for {@link #field}. */
    public long read(int slot) {
        return readCovered(slot) + readRights;
    }

    /** A handle for {@link #setField} too, until the machine returns to its caller. */
    public long edit(int slot) {
        return handleToEdit(addressToEdit(slot));
    }

    /** As {@link #edit}, for a wide row of which only the fields from {@code first} to {@code last} will change. */
    public long editFields(int slot, int first, int last) {
        long row = addressToEdit(slot);
        if (undoLog != null) {
            undoLog.saveWords(row + FIELDS + offset(first), (int) (offset(last) / Long.BYTES) - first + 1);
        }
        return row + readRights + Handles.rights(0, last + 1);
    }

    /** Sets so many fields to the little-endian words that start at this offset. */
    public void setFields(int slot, int first, int count, byte[] words, int offset) {
        long row = addressToEdit(slot) + FIELDS;
        long start = row + offset(first);
        long end = row + offset(first + count - 1) + Long.BYTES;
        if (undoLog != null) {
            undoLog.savePart(row, start, count);
        }
        for (int i = 0, limit = (int) (end - start); i < limit; i += Long.BYTES) {
            putLong(start + i, Bytes.getLong(words, offset + i));
        }
        Reference.reachabilityFence(this);
    }

    public static long field(long handle, int field) {
        return Handles.field(handle, field);
    }

    public static void setField(long handle, int field, long value) {
        Handles.setField(handle, field, value);
    }

    private long addressToEdit(int slot) {
        return isWithin(slot, writableRows) ? readCovered(slot) : prepareToEdit(slot);
    }

    /** Slots are given out in order, so every chunk below the last slot's is there. */
    private long prepareToEdit(int slot) {
        Invariant.check(isWithin(slot, slotLimit), "a slot is one that its table has given out");
        return prepareToWrite(slot, (slot | (chunkRows() - 1)) + 1);
    }

    /** A key's <em>home</em>: the high half of its hash, and below that its bucket. It holds until the next insert. */
    long homeOf(long keyA, long keyB) {
        long hashed = hash.of(keyA, keyB);
        return (hashed & ~NEXT_MASK) | bucketFor(hashed);
    }

    /** While this stays the same, each key keeps its bucket. */
    int bucketCount() {
        return bucketCount;
    }

    void findBuckets(long[] hashes, int count, long[] addresses) {
        long[] chunks = buckets.chunks;
        for (int i = 0; i < count; i++) {
            addresses[i] = Buckets.address(chunks, bucketFor(hashes[i]));
        }
    }

    /** Gives the slots that so many inserts will take, if nothing is removed first. */
    void nextFreeSlots(int count, int[] slots, int first) {
        int free = slotLimit - 1 - size;
        for (int i = 0; i < count; i++) {
            slots[first + i] = i < free ? (int) freeSlots.get(free - 1 - i) : slotLimit + i - free;
        }
    }

    private int bucketFor(long hash) {
        int bucket = (int) hash & (highBit * 2 - 1);
        // Without a branch, which could not be predicted: a bucket that does not exist yet is still in its lower twin.
        return bucket - (highBit & (bucketCount - 1 - bucket) >> 31);
    }

    // These two give a bucket's address.

    long bucketOf(long home) {
        return buckets.address((int) home);
    }

    long bucketHolding(long row) {
        return bucketIn(word(row + LINK));
    }

    void salt(long salt) {
        Invariant.check(size == 0, "a table is salted while it is empty");
        hash.salt(salt);
    }

    void saltLike(RecordTable other) {
        hash.saltLike(other.hash);
    }

    void save(Encoder out) {
        hash.save(out.varint(size).varint(slotLimit).varint(bucketCount));
    }

    void load(Decoder in) {
        size = in.count();
        slotLimit = in.count();
        bucketCount = in.count();
        hash.load(in);
    }

    /** What the records and the index take, as far as the counters tell. */
    long expectedBytes() {
        return slotLimit * rowBytes + (long) bucketCount * Buckets.BYTES;
    }

    /** Makes an empty index for the loaded records, and returns in how many shares they are to be entered. */
    int beginIndex() {
        if (slotLimit < 1 || bucketCount < FIRST_BUCKETS || bucketCount > Math.max(FIRST_BUCKETS, slotLimit)) {
            throw new MalformedException("a table of " + slotLimit + " slots has " + bucketCount + " buckets");
        }
        highBit = Integer.highestOneBit(bucketCount);
        cover(slotLimit);
        // A snapshot leaves out chunks whose slots are all free.
        for (int slot = 1; slot < slotLimit; slot = (slot | (chunkRows() - 1)) + 1) {
            prepareToEdit(slot);
        }
        buckets.allocate(bucketCount);
        return Math.ceilDiv(slotLimit, SHARE_SLOTS);
    }

    /** Follows the last share. */
    void requireIndexed(int indexed) {
        if (indexed != size) {
            throw new MalformedException("a table of " + size + " records holds " + indexed);
        }
    }

    /** Returns how many records it entered. Other threads may enter other shares at the same time. */
    int indexShare(int share) {
        int first = share * SHARE_SLOTS;
        int limit = first + Math.min(SHARE_SLOTS, slotLimit - first);
        int[] slots = new int[Lookahead.GROUP];
        long[] homes = new long[Lookahead.GROUP];
        long[] wanted = new long[Lookahead.GROUP];
        int indexed = 0;
        int group = Math.min(Lookahead.GROUP, chunkRows());
        for (int slot = first; slot < limit; slot += group) {
            indexed += indexGroup(Math.max(slot, 1), Math.min(group, limit - slot) + slot, slots, homes, wanted);
        }
        return indexed;
    }

    /** The buckets are fetched first, so that their cache misses overlap. */
    private int indexGroup(int first, int limit, int[] slots, long[] homes, long[] wanted) {
        int count = 0;
        // A group lies within one chunk. Calls are few, since this code mostly runs before it has been optimised.
        long firstRow = readCovered(first);
        for (int slot = first; slot < limit; slot++) {
            long row = firstRow + (slot - first) * rowBytes;
            if (getLong(row + LINK) < 0) {
                slots[count] = slot;
                homes[count] = homeOf(getLong(row + KEY_A), getLong(row + KEY_B));
                wanted[count] = bucketOf(homes[count]);
                count++;
            }
        }
        long loaded = Lookahead.touch(wanted, count, 0);
        // Stored seldom, since the threads would fight over the field.
        if (loaded == Long.MAX_VALUE) {
            fetched = loaded;
        }
        for (int i = 0; i < count; i++) {
            int entry = Buckets.claim(wanted[i], homes[i]);
            putLong(
                    firstRow + (slots[i] - first) * rowBytes + LINK,
                    link((int) homes[i], entry, Buckets.fillClaimed(wanted[i], entry, slots[i])));
        }
        return count;
    }

    private void index(int slot) {
        putLong(addressToEdit(slot) + LINK, enter(slot, homeOf(keyA(slot), keyB(slot))));
    }

    private static void clearThree(long address) {
        putLong(address, 0);
        putLong(address + Long.BYTES, 0);
        putLong(address + 2 * Long.BYTES, 0);
    }

    private boolean hasKey(int slot, long keyA, long keyB) {
        long row = readCovered(slot);
        return word(row + KEY_A) == keyA && word(row + KEY_B) == keyB && word(row + LINK) < 0;
    }

    private int findInChain(long bucket, long keyA, long keyB) {
        int slot = Buckets.slot(bucket, Buckets.CHAIN);
        while (slot != NONE && !hasKey(slot, keyA, keyB)) {
            slot = next(slot);
        }
        return slot;
    }

    /** Names the slot in its bucket, and returns the link that its record must have. */
    private long enter(int slot, long home) {
        long bucket = bucketOf(home);
        int entry = Buckets.take(bucket, home);
        return link((int) home, entry, Buckets.fill(bucket, entry, slot));
    }

    private static long link(int bucket, int entry, int next) {
        return IN_USE | (long) bucket << BUCKET_SHIFT | (long) entry << ENTRY_SHIFT | next;
    }

    private void unchain(long bucket, int slot) {
        int before = Buckets.slot(bucket, Buckets.CHAIN);
        while (next(before) != slot) {
            before = next(before);
        }
        setNext(before, next(slot));
    }

    private void splitBucket() {
        Invariant.check(bucketCount < MAX_BUCKETS, "a table has room");
        int low = bucketCount - highBit;
        if (low % SPLITS_FETCHED == 0) {
            fetchForSplits(low);
        }
        if (undoLog != null) {
            undoLog.addForTable(undoNumber, SPLIT);
        }
        int waiting = emptyBucket(low);
        buckets.allocate(++bucketCount);
        highBit = Integer.highestOneBit(bucketCount);
        indexAll(waiting);
    }

    /** The count of buckets is in snapshots, so it must go back too. */
    private void mergeLastBucket() {
        int waiting = emptyBucket(--bucketCount);
        highBit = Integer.highestOneBit(bucketCount);
        indexAll(waiting);
    }

    /** Returns the first of its records, which are left in one chain. */
    private int emptyBucket(int number) {
        long bucket = buckets.address(number);
        int waiting = Buckets.slot(bucket, Buckets.CHAIN);
        for (int entry = 0; entry < Buckets.CHAIN; entry++) {
            int slot = Buckets.slot(bucket, entry);
            if (slot != NONE) {
                setNext(slot, waiting);
                waiting = slot;
            }
        }
        Buckets.clear(bucket);
        return waiting;
    }

    private void indexAll(int chain) {
        for (int waiting = chain; waiting != NONE; ) {
            int slot = waiting;
            waiting = next(slot);
            index(slot);
        }
    }

    /** Buckets split in order, so the cache misses of the next few splits can overlap. */
    private void fetchForSplits(int first) {
        int count = 0;
        for (int bucket = first; bucket < first + SPLITS_FETCHED; bucket++) {
            for (int entry = 0; entry <= Buckets.CHAIN; entry++) {
                int slot = Buckets.slot(buckets.address(bucket), entry);
                splitRows[count] = readCovered(slot);
                count += Integer.signum(slot);
            }
        }
        fetched += Lookahead.touch(splitRows, count, LINK) + Lookahead.touch(splitRows, count, KEY_B);
    }

    private int next(int slot) {
        return (int) word(readCovered(slot) + LINK);
    }

    private void setNext(int slot, int next) {
        long row = addressToEdit(slot);
        putLong(row + LINK, (getLong(row + LINK) & ~NEXT_MASK) | next);
    }

    private long bucketIn(long link) {
        return buckets.address((int) (link >>> BUCKET_SHIFT) & (MAX_BUCKETS - 1));
    }
}
