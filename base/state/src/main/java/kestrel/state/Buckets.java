package kestrel.state;

import static kestrel.state.RecordTable.NONE;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The buckets of a {@link RecordTable}. Each names up to five records by slot, with ten bits of each one's hash as a
 * <em>tag</em>, so a search seldom reads any record but the one that it wants. Further records form a chain.
 *
 * <pre>
 * word 0       five tags from the low bit, zero where the entry is free; then 14 bits that filter the chain
 * words 1 to 3 six slots: the five entries, and the head of the chain
 * </pre>
 */
final class Buckets {
    static final int WORDS = 4;
    /** The entry that is the head of the chain. */
    static final int CHAIN = 5;

    private static final int TAG_BITS = 10;
    private static final long TAG_MASK = (1 << TAG_BITS) - 1;
    private static final int FILTER_SHIFT = CHAIN * TAG_BITS;
    private static final long ALL_TAGS = (1L << FILTER_SHIFT) - 1;
    private static final long LOW_BITS = ALL_TAGS / TAG_MASK;
    private static final long HIGH_BITS = LOW_BITS << (TAG_BITS - 1);
    private static final long SLOT_MASK = 0xFFFF_FFFFL;
    private static final VarHandle SHARED = MethodHandles.arrayElementVarHandle(long[].class);

    private static final int CHUNK_SHIFT = 15;
    private static final int CHUNK_BUCKETS = 1 << CHUNK_SHIFT;
    private static final int CHUNKS_SHARED = 2;

    /** No snapshot holds them. The first chunk starts small, and doubles until it is whole. */
    private long[][] chunks = {{}};

    private int capacity;

    long bytes() {
        return (long) capacity * WORDS * Long.BYTES;
    }

    /** Makes room for this many buckets. */
    void allocate(int count) {
        if (count > capacity && capacity < CHUNK_BUCKETS) {
            capacity = Math.min(CHUNK_BUCKETS, Integer.highestOneBit(count - 1) * 2);
            chunks[0] = Arrays.copyOf(chunks[0], capacity * WORDS);
        }
        if (count > capacity) {
            int needed = Math.ceilDiv(count, CHUNK_BUCKETS);
            chunks = needed > chunks.length ? Arrays.copyOf(chunks, needed * 2) : chunks;
            IntStream fresh = IntStream.range(capacity >>> CHUNK_SHIFT, needed);
            // After a load there are many, and touching new memory is slow.
            (count - capacity > CHUNKS_SHARED * CHUNK_BUCKETS ? fresh.parallel() : fresh)
                    .forEach(chunk -> chunks[chunk] = new long[CHUNK_BUCKETS * WORDS]);
            capacity = needed * CHUNK_BUCKETS;
        }
    }

    /** The words that hold the bucket, from {@link #offset} on. */
    long[] read(int bucket) {
        return chunks[bucket >>> CHUNK_SHIFT];
    }

    static int offset(int bucket) {
        return (bucket & (CHUNK_BUCKETS - 1)) * WORDS;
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
        return (tags & filterBit(hash)) != 0;
    }

    int slot(int bucket, int entry) {
        return slot(read(bucket), offset(bucket), entry);
    }

    static int slot(long[] words, int bucketAt, int entry) {
        return (int) (words[bucketAt + 1 + (entry >> 1)] >>> shift(entry));
    }

    /**
     * Takes the first free entry, or else the head of the chain. Returns the entry in the high half, and the slot that it
     * held in the low.
     */
    long put(int bucket, long hash, int slot) {
        long[] words = read(bucket);
        int at = offset(bucket);
        int entry = firstEntry(zeroTags(words[at]));
        words[at] |= mark(entry, hash);
        return (long) entry << Integer.SIZE | swap(words, at, entry, slot);
    }

    /** With {@link #fillClaimed}, does what {@link #put} does, while other threads do the same. */
    int claim(int bucket, long hash) {
        long[] words = read(bucket);
        int at = offset(bucket);
        while (true) {
            long tags = (long) SHARED.getVolatile(words, at);
            int entry = firstEntry(zeroTags(tags));
            if (SHARED.compareAndSet(words, at, tags, tags | mark(entry, hash))) {
                return entry;
            }
        }
    }

    /** Returns the slot that the entry held. */
    int fillClaimed(int bucket, int entry, int slot) {
        long[] words = read(bucket);
        int at = offset(bucket) + 1 + (entry >> 1);
        while (true) {
            long old = (long) SHARED.getVolatile(words, at);
            if (SHARED.compareAndSet(words, at, old, withSlot(old, entry, slot))) {
                return (int) (old >>> shift(entry));
            }
        }
    }

    /** Frees an entry, or gives the chain its next record as its head. */
    void drop(int bucket, int entry, int next) {
        long[] words = read(bucket);
        int at = offset(bucket);
        if (next == NONE) {
            words[at] &= entry == CHAIN ? ALL_TAGS : ~(TAG_MASK << (entry * TAG_BITS));
        }
        swap(words, at, entry, next);
    }

    void clear(int bucket) {
        Arrays.fill(read(bucket), offset(bucket), offset(bucket) + WORDS, 0);
    }

    /** Loads both ends of some buckets, each named by the low half of a long, into the cache. The result means nothing. */
    long touch(long[] wanted, int count) {
        long[][] known = chunks;
        long loaded = 0;
        for (int i = 0; i < count; i++) {
            int bucket = (int) wanted[i];
            long[] words = known[bucket >>> CHUNK_SHIFT];
            loaded += words[offset(bucket)] + words[offset(bucket) + WORDS - 1];
        }
        return loaded;
    }

    private static int swap(long[] words, int bucketAt, int entry, int slot) {
        int at = bucketAt + 1 + (entry >> 1);
        long old = words[at];
        words[at] = withSlot(old, entry, slot);
        return (int) (old >>> shift(entry));
    }

    private static long withSlot(long word, int entry, int slot) {
        return (word & ~(SLOT_MASK << shift(entry))) | (long) slot << shift(entry);
    }

    private static long mark(int entry, long hash) {
        return entry == CHAIN ? filterBit(hash) : tag(hash) << (entry * TAG_BITS);
    }

    private static int shift(int entry) {
        return (entry & 1) * Integer.SIZE;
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
