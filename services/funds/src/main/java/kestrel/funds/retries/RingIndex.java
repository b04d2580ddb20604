package kestrel.funds.retries;

import static kestrel.state.LongArray.field;

import java.util.function.LongPredicate;
import kestrel.state.Invariant;
import kestrel.state.LongArray;
import kestrel.state.Lookahead;
import kestrel.state.Memory;

/**
 * Finds places in the {@link ReceiptRing} by hash, nearly always in one cache line. Nothing is taken out: an entry lapses once the
 * ring's start has passed its place, and is then overwritten. No snapshot holds it.
 *
 * <pre>
 * words 0 to 6  entries: the hash (high half), and the low half of the place
 * word 7        one more than the latest place that found this bucket full, and went on to the next
 * </pre>
 *
 * <p>Buckets lie in segments, and a search wraps round within its own. The index grows by linear hashing, one segment at a time, so growth
 * never stalls the thread and makes no garbage.
 */
final class RingIndex {
    static final long NOWHERE = -1;

    /** With four entries to a bucket. There are two and a half just after it has doubled, and five just before. */
    static final int BYTES_PER_ENTRY = 16;

    private static final int ENTRIES = 7;
    private static final int OVERFLOW = ENTRIES;
    private static final int SEGMENT_BITS = 8;
    private static final int SEGMENT_BUCKETS = 1 << SEGMENT_BITS;
    private static final int FULL_ENOUGH = 4;
    private static final long LOW_HALF = 0xFFFF_FFFFL;

    private final LongArray buckets;
    /** How many segments have been split. */
    private final LongArray splits;

    private final long[] expected = new long[4 * Lookahead.GROUP];
    private final long[] fetched = new long[expected.length];
    private final long[] displaced = new long[SEGMENT_BUCKETS * ENTRIES];
    private int expectedCount;
    private int segments = 1;
    private int highBit = 1;

    // The places that have not lapsed.
    private long start;
    private long length;

    /** Keeps the compiler from dropping the loads. */
    long touched;

    RingIndex(Memory memory) {
        buckets = memory.newDerivedArray(OVERFLOW + 1);
        splits = memory.newDerivedArray(1);
        memory.afterUndo(this::countSegments);
    }

    /** The ring has these places, and at most so many receipts until the next call. */
    void follow(long firstPlace, long endPlace, long receipts) {
        start = firstPlace;
        length = endPlace - firstPlace;
        while (receipts > ((long) FULL_ENOUGH * highBit + segments - highBit) * SEGMENT_BUCKETS) {
            splitSegment();
        }
    }

    /** The same after an undo, which must write nothing. */
    void goBackTo(long firstPlace, long endPlace) {
        start = firstPlace;
        length = endPlace - firstPlace;
    }

    /** The hash must not be zero. */
    void add(int hash, long place) {
        int bucket = bucketOf(hash);
        for (int left = SEGMENT_BUCKETS; left > 0; left--, bucket = next(bucket)) {
            long row = buckets.read(bucket);
            for (int i = 0; i < ENTRIES; i++) {
                long entry = field(row, i);
                if (entry == 0 || offsetOf(entry) >= length) {
                    buckets.set(bucket, i, entry(hash, place));
                    return;
                }
            }
            buckets.set(bucket, OVERFLOW, Math.max(field(row, OVERFLOW), place + 1));
        }
        throw Invariant.broken("the index of receipts has room");
    }

    static long entry(int hash, long place) {
        return (long) hash << Integer.SIZE | (place & LOW_HALF);
    }

    /** The place in an {@link #entry}, or {@link #NOWHERE} if that has lapsed or is of another hash. */
    long placeIn(long entry, int hash) {
        return (int) (entry >> Integer.SIZE) == hash && hasLapsed(entry) == 0 ? start + offsetOf(entry) : NOWHERE;
    }

    /** False only if {@link #find} would find nothing. Nearly every id is new, so this is all that most searches take. */
    boolean mayHold(int hash) {
        long row = buckets.read(bucketOf(hash));
        return field(row, OVERFLOW) > start
                || hashAt(row, 0) == hash
                || hashAt(row, 1) == hash
                || hashAt(row, 2) == hash
                || hashAt(row, 3) == hash
                || hashAt(row, 4) == hash
                || hashAt(row, 5) == hash
                || hashAt(row, ENTRIES - 1) == hash;
    }

    private static int hashAt(long row, int entry) {
        return (int) (field(row, entry) >> Integer.SIZE);
    }

    /** Tries the places that have the hash, and returns the first that passes. */
    long find(int hash, LongPredicate isWanted) {
        int bucket = bucketOf(hash);
        for (int left = SEGMENT_BUCKETS; left > 0; left--, bucket = next(bucket)) {
            long row = buckets.read(bucket);
            for (int i = 0; i < ENTRIES; i++) {
                long entry = field(row, i);
                if (hashAt(row, i) == hash && hasLapsed(entry) == 0 && isWanted.test(start + offsetOf(entry))) {
                    return start + offsetOf(entry);
                }
            }
            if (field(row, OVERFLOW) <= start) {
                break;
            }
        }
        return NOWHERE;
    }

    void expect(int hash) {
        if (expectedCount < expected.length) {
            expected[expectedCount++] = bucketOf(hash);
        }
    }

    /** Pulls the expected buckets into the processor's cache, so that the misses overlap. */
    void fetch() {
        System.arraycopy(expected, 0, fetched, 0, expectedCount);
        touched += buckets.fetch(fetched, expectedCount);
        // Up to a fifth are full, and lead to the next.
        int full = 0;
        for (int i = 0; i < expectedCount; i++) {
            fetched[full] = next((int) expected[i]);
            full += 1 - hasLapsed(field(buckets.read((int) expected[i]), ENTRIES - 1));
        }
        touched += buckets.fetch(fetched, full);
        expectedCount = 0;
    }

    /** Nearly every entry keeps its bucket's number within the segment. Those that had overflowed are added again, and then seldom do. */
    private void splitSegment() {
        int from = (segments - highBit) << SEGMENT_BITS;
        int to = segments << SEGMENT_BITS;
        long movingBit = (long) highBit << (SEGMENT_BITS + Integer.SIZE);
        int displacedCount = 0;
        for (int i = 0; i < SEGMENT_BUCKETS; i++) {
            long kept = buckets.edit(from + i);
            long moved = buckets.edit(to + i);
            for (int word = 0; word < ENTRIES; word++) {
                long live = field(kept, word) & (hasLapsed(field(kept, word)) - 1L);
                long atHome = live & -isZero(((live >>> Integer.SIZE) ^ i) & (SEGMENT_BUCKETS - 1));
                long staying = atHome & -isZero(atHome & movingBit);
                displaced[displacedCount] = live;
                displacedCount += 1 - isZero(live ^ atHome);
                LongArray.setField(kept, word, staying);
                LongArray.setField(moved, word, atHome ^ staying);
            }
            LongArray.setField(kept, OVERFLOW, 0);
        }
        splits.add(0, 1);
        countSegments();
        for (int i = 0; i < displacedCount; i++) {
            add((int) (displaced[i] >> Integer.SIZE), start + offsetOf(displaced[i]));
        }
    }

    private void countSegments() {
        segments = 1 + (int) splits.get(0);
        highBit = Integer.highestOneBit(segments);
    }

    private int bucketOf(int hash) {
        int bucket = hash & ((highBit << (SEGMENT_BITS + 1)) - 1);
        // Without a branch, which could not be predicted: a segment that does not exist yet is still in its lower twin.
        return bucket - ((highBit << SEGMENT_BITS) & ((segments << SEGMENT_BITS) - 1 - bucket) >> 31);
    }

    private static int next(int bucket) {
        return (bucket & -SEGMENT_BUCKETS) | ((bucket + 1) & (SEGMENT_BUCKETS - 1));
    }

    private long offsetOf(long entry) {
        return (entry - start) & LOW_HALF;
    }

    /** One or zero, as for the next. An empty entry counts as lapsed. */
    private int hasLapsed(long entry) {
        return (int) ((length - 1 - offsetOf(entry)) >>> (Long.SIZE - 1)) | isZero(entry);
    }

    private static int isZero(long value) {
        return (int) (~(value | -value) >>> (Long.SIZE - 1));
    }
}
