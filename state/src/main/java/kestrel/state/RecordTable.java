package kestrel.state;

import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;

/**
 * Records of a fixed number of long fields, found by a key of two longs. A record keeps its slot until it is removed,
 * so records can refer to each other by slot. The same calls in the same order give the same slots.
 *
 * <p>It grows by linear hashing: an insert splits at most one bucket, so growth never stalls.
 */
public final class RecordTable {
    /** No record has this slot. */
    public static final int NONE = 0;

    // A record is: link (in-use bit, 31 bits of hash, 32 bits of next slot), two key words, then the fields.
    private static final int KEY_A = 1;
    private static final int KEY_B = 2;
    private static final int FIELDS = 3;
    private static final long IN_USE = Long.MIN_VALUE;
    private static final long NEXT_MASK = 0xFFFF_FFFFL;
    private static final int FIRST_BUCKETS = 64;

    private final LongArray records;
    private final LongArray buckets;
    private final long width;
    private int size;
    private int slotLimit = 1;
    private int firstFree;
    private int bucketCount = FIRST_BUCKETS;

    RecordTable(LongArray records, LongArray buckets, int fields) {
        this.records = records;
        this.buckets = buckets;
        this.width = (long) FIELDS + fields;
    }

    public int size() {
        return size;
    }

    /** Every record's slot is from 1 to just below this. */
    public int slotLimit() {
        return slotLimit;
    }

    public boolean inUse(int slot) {
        return records.get(slot * width) < 0;
    }

    public int find(long keyA, long keyB) {
        int slot = (int) buckets.get(bucketOf(hash(keyA, keyB)));
        while (slot != NONE) {
            long at = slot * width;
            if (records.get(at + KEY_A) == keyA && records.get(at + KEY_B) == keyB) {
                return slot;
            }
            slot = (int) records.get(at);
        }
        return NONE;
    }

    public int findOrInsert(long keyA, long keyB) {
        int slot = find(keyA, keyB);
        return slot != NONE ? slot : insert(keyA, keyB);
    }

    /** Adds a record whose fields are zero. The key must not be in the table. */
    public int insert(long keyA, long keyB) {
        if (size * 2L >= bucketCount) {
            splitBucket();
            splitBucket();
        }
        int slot = firstFree;
        if (slot == NONE) {
            slot = slotLimit;
            slotLimit = Math.incrementExact(slotLimit);
        } else {
            firstFree = (int) records.get(slot * width);
        }
        int hash = hash(keyA, keyB);
        int bucket = bucketOf(hash);
        long at = slot * width;
        records.set(at, IN_USE | (long) hash << 32 | buckets.get(bucket));
        records.set(at + KEY_A, keyA);
        records.set(at + KEY_B, keyB);
        buckets.set(bucket, slot);
        size++;
        return slot;
    }

    public void remove(int slot) {
        long at = slot * width;
        long link = records.get(at);
        Invariant.check(link < 0, "a removed record was in use");
        int bucket = bucketOf(hashOf(link));
        int before = (int) buckets.get(bucket);
        if (before == slot) {
            buckets.set(bucket, link & NEXT_MASK);
        } else {
            while ((int) records.get(before * width) != slot) {
                before = (int) records.get(before * width);
            }
            setNext(before, (int) link);
        }
        for (int word = 1; word < width; word++) {
            records.set(at + word, 0);
        }
        records.set(at, firstFree);
        firstFree = slot;
        size--;
    }

    public long keyA(int slot) {
        return records.get(slot * width + KEY_A);
    }

    public long keyB(int slot) {
        return records.get(slot * width + KEY_B);
    }

    public long get(int slot, int field) {
        return records.get(slot * width + FIELDS + field);
    }

    public void set(int slot, int field, long value) {
        records.set(slot * width + FIELDS + field, value);
    }

    /** Adds with an overflow check, and returns the sum. */
    public long add(int slot, int field, long delta) {
        return records.add(slot * width + FIELDS + field, delta);
    }

    void save(Encoder out) {
        out.varint(size).varint(slotLimit).varint(firstFree).varint(bucketCount);
    }

    void load(Decoder in) {
        size = in.count();
        slotLimit = in.count();
        firstFree = in.count();
        bucketCount = in.count();
    }

    private void splitBucket() {
        int highBit = Integer.highestOneBit(bucketCount);
        int low = bucketCount - highBit;
        int staying = NONE;
        int moving = NONE;
        int slot = (int) buckets.get(low);
        while (slot != NONE) {
            long link = records.get(slot * width);
            if ((hashOf(link) & highBit) == 0) {
                setNext(slot, staying);
                staying = slot;
            } else {
                setNext(slot, moving);
                moving = slot;
            }
            slot = (int) link;
        }
        buckets.set(low, staying);
        buckets.set(bucketCount++, moving);
    }

    private void setNext(int slot, int next) {
        records.set(slot * width, (records.get(slot * width) & ~NEXT_MASK) | next);
    }

    private int bucketOf(int hash) {
        int highBit = Integer.highestOneBit(bucketCount);
        int bucket = hash & (highBit * 2 - 1);
        return bucket < bucketCount ? bucket : bucket - highBit;
    }

    private static int hashOf(long link) {
        return (int) (link >>> 32) & Integer.MAX_VALUE;
    }

    private static int hash(long keyA, long keyB) {
        long mixed = keyA * 0x9E37_79B9_7F4A_7C15L;
        mixed = (mixed ^ (mixed >>> 32) ^ keyB) * 0xD6E8_FEB8_6659_FD93L;
        mixed = (mixed ^ (mixed >>> 32)) * 0xD6E8_FEB8_6659_FD93L;
        return (int) (mixed >>> 33);
    }
}
