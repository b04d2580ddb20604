package kestrel.state;

import static kestrel.state.RecordTable.NONE;
import static org.agrona.UnsafeApi.compareAndSetLong;
import static org.agrona.UnsafeApi.copyMemory;
import static org.agrona.UnsafeApi.getAndSetInt;
import static org.agrona.UnsafeApi.getInt;
import static org.agrona.UnsafeApi.getLong;
import static org.agrona.UnsafeApi.getLongVolatile;
import static org.agrona.UnsafeApi.putInt;
import static org.agrona.UnsafeApi.putLong;

import java.util.Arrays;

/**
 * The buckets of a {@link RecordTable}. Each names up to five records by slot, with ten bits of each one's hash as a
 * <em>tag</em>, so a search seldom reads any record but the one that it wants. Further records form a chain.
 * A bucket lies within one cache line, and the static methods take its address.
 *
 * <pre>
 * word 0       five tags from the low bit, zero where the entry is free; then 14 bits that filter the chain
 * words 1 to 3 six slots: the five entries, and the head of the chain
 * </pre>
 */
final class Buckets {
    static final int BYTES = 32;
    /** The entry that is the head of the chain. */
    static final int CHAIN = 5;

    private static final int TAG_BITS = 10;
    private static final long TAG_MASK = (1 << TAG_BITS) - 1;
    private static final int FILTER_SHIFT = CHAIN * TAG_BITS;
    private static final long ALL_TAGS = (1L << FILTER_SHIFT) - 1;
    private static final long LOW_BITS = ALL_TAGS / TAG_MASK;
    private static final long HIGH_BITS = LOW_BITS << (TAG_BITS - 1);

    private static final int CHUNK_SHIFT = 13;
    private static final int CHUNK_BUCKETS = 1 << CHUNK_SHIFT;

    private final Chunks source;

    /** No snapshot holds them. The first chunk starts small, and grows eightfold until it is whole. */
    long[] chunks = {Chunks.ZEROS};

    private int capacity;

    Buckets(Chunks source) {
        this.source = source;
    }

    /** Makes room for this many buckets. */
    void allocate(int count) {
        if (count > capacity && capacity < CHUNK_BUCKETS) {
            int grown = Math.min(CHUNK_BUCKETS, Math.max(Integer.highestOneBit(count - 1) * 2, capacity * 8));
            long first = source.take(grown * BYTES, true);
            copyMemory(chunks[0], first, (long) capacity * BYTES);
            chunks[0] = first;
            capacity = grown;
        }
        for (; count > capacity; capacity += CHUNK_BUCKETS) {
            int chunk = capacity >>> CHUNK_SHIFT;
            chunks = chunk < chunks.length ? chunks : Arrays.copyOf(chunks, chunk * 2);
            chunks[chunk] = source.take(CHUNK_BUCKETS * BYTES, false);
        }
    }

    long address(int bucket) {
        return address(chunks, bucket);
    }

    static long address(long[] chunks, int bucket) {
        return chunks[bucket >>> CHUNK_SHIFT] + (long) (bucket & (CHUNK_BUCKETS - 1)) * BYTES;
    }

    /** Of a bucket's first word: the entries that have the hash's tag, as bits for {@link #firstEntry}. A few of the later ones may not. */
    static long matches(long tags, long hash) {
        return zeroTags(tags ^ (tag(hash) * LOW_BITS));
    }

    /** {@link #CHAIN} if there is none. */
    static int firstEntry(long matches) {
        // Divides by TAG_BITS.
        return (Long.numberOfTrailingZeros(matches | 1L << FILTER_SHIFT) * 26) >>> 8;
    }

    static boolean chainMayHold(long tags, long hash) {
        return tags >>> FILTER_SHIFT != 0 && (tags & filterBit(hash)) != 0;
    }

    static boolean mayHold(long bucket, long hash) {
        long tags = getLong(bucket);
        return matches(tags, hash) != 0 || chainMayHold(tags, hash);
    }

    static int slot(long bucket, int entry) {
        return getInt(placeOf(bucket, entry));
    }

    /** The record that a search would read first, or often NONE. */
    static int likelySlot(long bucket, long hash) {
        return slot(bucket, firstEntry(matches(getLong(bucket), hash)));
    }

    /** Takes the first free entry, or else the head of the chain, for {@link #fill}. */
    static int take(long bucket, long hash) {
        long tags = getLong(bucket);
        int entry = firstEntry(zeroTags(tags));
        putLong(bucket, tags | mark(entry, hash));
        return entry;
    }

    /** Returns the slot that the entry held. */
    static int fill(long bucket, int entry, int slot) {
        int held = slot(bucket, entry);
        putInt(placeOf(bucket, entry), slot);
        return held;
    }

    // These two do the same while other threads do.

    static int claim(long bucket, long hash) {
        while (true) {
            long tags = getLongVolatile(null, bucket);
            int entry = firstEntry(zeroTags(tags));
            if (compareAndSetLong(null, bucket, tags, tags | mark(entry, hash))) {
                return entry;
            }
        }
    }

    static int fillClaimed(long bucket, int entry, int slot) {
        return getAndSetInt(null, placeOf(bucket, entry), slot);
    }

    /** Frees an entry, or gives the chain its next record as its head. */
    static void drop(long bucket, int entry, int next) {
        if (next == NONE) {
            putLong(bucket, getLong(bucket) & (entry == CHAIN ? ALL_TAGS : ~(TAG_MASK << (entry * TAG_BITS))));
        }
        putInt(placeOf(bucket, entry), next);
    }

    static void clear(long bucket) {
        for (int at = 0; at < BYTES; at += Long.BYTES) {
            putLong(bucket + at, 0);
        }
    }

    private static long placeOf(long bucket, int entry) {
        return bucket + Long.BYTES + (long) entry * Integer.BYTES;
    }

    private static long mark(int entry, long hash) {
        return entry == CHAIN ? filterBit(hash) : tag(hash) << (entry * TAG_BITS);
    }

    private static long zeroTags(long tags) {
        return (tags - LOW_BITS) & ~tags & HIGH_BITS;
    }

    // The bucket comes from the low half of a hash, so these use the high half.

    private static long tag(long hash) {
        return 1 + (((hash >>> 48) * TAG_MASK) >>> 16);
    }

    private static long filterBit(long hash) {
        return 1L << FILTER_SHIFT << (((hash >>> 32 & 0xFFFF) * (Long.SIZE - FILTER_SHIFT)) >>> 16);
    }
}
