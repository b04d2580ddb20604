package kestrel.state;

import static kestrel.state.LongArray.PAGE_WORDS;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The storage of an array or a table: endless rows of longs, zero until written. It grows by chunks, so growth never stalls. A
 * row lies within one chunk, so code that uses several of its fields can resolve it once, by {@link #readAny} or {@link #edit}.
 *
 * <p>Chunks are large, since each read also loads its chunk's length, and few of those stay in the processor's cache. Most arrays
 * are small, so the first chunk starts short, and doubles until it is whole.
 *
 * <p>During a snapshot a row is saved just before its first write. See {@link FrozenArray}.
 */
abstract sealed class Rows permits LongArray, RecordTable {
    static final long ALL_BITS = -1;
    static final int MAX_CHUNK_WORDS = 1 << 17;

    /** So many rows of any width are whole pages. */
    private static final int LEAST_ROWS = PAGE_WORDS;

    private static final int LINE_WORDS = 8;
    private static final long[] UNWRITTEN = new long[MAX_CHUNK_WORDS];
    private static final long[] NO_WORDS = {};
    private static final long[][] NO_CHUNKS = {};

    final int id;
    final int width;
    private final int rowShift;
    private final int rowMask;
    private final int chunkPages;
    private final long savedBits;
    private long[][] chunks = NO_CHUNKS;
    /** The chunks that can be written at once. One that has yet to be made, or that a snapshot needs, is null. */
    private long[] @Nullable [] writable = NO_CHUNKS;

    private long allocatedWords;
    private int coveredRows;

    // The first chunk, to read and to write, or else no words. Most arrays are no longer than that, and so are flat.
    long[] head = NO_WORDS;
    long[] writableHead = NO_WORDS;

    private @Nullable FrozenArray frozen;
    private long[] savedRows = {};

    /** Of each row's first field, a snapshot holds only {@code savedBits}. */
    Rows(int id, int width, long savedBits) {
        Invariant.check(width > 0 && width <= MAX_CHUNK_WORDS / PAGE_WORDS, "a chunk holds whole rows and pages");
        int chunkRows = Integer.highestOneBit(MAX_CHUNK_WORDS / width);
        this.id = id;
        this.width = width;
        this.savedBits = savedBits;
        rowShift = Integer.numberOfTrailingZeros(chunkRows);
        rowMask = chunkRows - 1;
        chunkPages = chunkRows * width / PAGE_WORDS;
    }

    /** The chunk that holds the row, from {@link #start} on. It is only for reading, and only until the next write. */
    final long[] readAny(int row) {
        long[][] known = chunks;
        int chunk = row >>> rowShift;
        return isWithin(chunk, known.length) && start(row) < known[chunk].length ? known[chunk] : UNWRITTEN;
    }

    /**
     * As {@link #readAny}, for a row that has been {@link #cover}ed or written. It has no second path, so the compiler
     * resolves a row only once for several reads.
     */
    long[] readCovered(int row) {
        long[][] known = chunks;
        int chunk = row >>> rowShift;
        if (!isWithin(chunk, known.length)) {
            throw Invariant.broken("a slot is one that its table has given out");
        }
        return known[chunk];
    }

    /** Lets the first rows be read by {@link #readCovered}, which takes no memory for them. */
    void cover(int rows) {
        coveredRows = rows;
        reach((rows - 1) >>> rowShift);
        if (head.length > 0) {
            firstChunk(rows);
        }
    }

    /** As {@link #readAny}, but the row may be written, until a new row is written or the machine returns to its caller. */
    public final long[] edit(int row) {
        var known = writable;
        int chunk = row >>> rowShift;
        long[] words = isWithin(chunk, known.length) ? known[chunk] : null;
        return words != null && start(row) < words.length ? words : prepareToWrite(row);
    }

    final int start(int row) {
        return (row & rowMask) * width;
    }

    /** Loads both ends of each covered row, and the middle of a long one, into the processor's cache. The result means nothing. */
    long touch(int[] rows, int count) {
        long[][] known = chunks;
        int shift = rowShift;
        int mask = rowMask;
        int words = width;
        long loaded = 0;
        for (int i = 0; i < count; i++) {
            long[] chunk = known[rows[i] >>> shift];
            int at = (rows[i] & mask) * words;
            loaded += chunk[at] + chunk[at + words - 1] + (words > LINE_WORDS + 1 ? chunk[at + words / 2] : 0);
        }
        return loaded;
    }

    /** Takes what {@link #edit} and {@link #start} gave for a row. */
    void clear(long[] words, int at) {
        System.arraycopy(UNWRITTEN, 0, words, at, width);
    }

    /** Adds with an overflow check, and returns the sum. */
    static long add(long[] words, int at, long delta) {
        long sum = Math.addExact(words[at], delta);
        words[at] = sum;
        return sum;
    }

    long bytes() {
        return allocatedWords * Long.BYTES;
    }

    int chunkRows() {
        return rowMask + 1;
    }

    int chunkPages() {
        return chunkPages;
    }

    /** For a page of the first chunk, which may move until the load is over. */
    synchronized void loadFirst(int page, long[] words, int offset) {
        long[] chunk = firstChunk(Math.ceilDiv((page + 1) * PAGE_WORDS, width));
        System.arraycopy(words, offset, chunk, page * PAGE_WORDS, PAGE_WORDS);
    }

    /** For any later chunk. Several threads may load at once. The slow part, touching new memory, is outside the lock. */
    long[] chunkToLoad(int chunk) {
        synchronized (this) {
            if (chunk < chunks.length && isWritten(chunks[chunk])) {
                return chunks[chunk];
            }
        }
        long[] fresh = new long[chunkPages * PAGE_WORDS];
        synchronized (this) {
            return install(chunk, fresh);
        }
    }

    FrozenArray freeze(UndoLog undo) {
        int words = (chunks.length > 1 ? chunks.length << rowShift : head.length / width) / Long.SIZE;
        if (savedRows.length < words) {
            savedRows = new long[words];
        }
        Arrays.fill(writable, null);
        writableHead = NO_WORDS;
        frozen = new FrozenArray(this, chunks.clone(), rowShift, savedRows, undo);
        return frozen;
    }

    void thaw(FrozenArray ended) {
        if (ended.equals(frozen)) {
            frozen = null;
        }
    }

    /** Hands over the pages of a copy of a chunk. It reads nothing that changes, so any thread may call it. */
    void handOver(int chunk, long[] copy, int words, PageSink to) {
        for (int at = 0; savedBits != ALL_BITS && at < words; at += width) {
            copy[at] &= savedBits;
        }
        for (int page = 0, at = 0; at < words; page++, at += PAGE_WORDS) {
            if (!Arrays.equals(copy, at, at + PAGE_WORDS, UNWRITTEN, 0, PAGE_WORDS)) {
                to.page(id, chunk * chunkPages + page, copy, at);
            }
        }
    }

    /** In the form that the compiler can also use as the array's own bounds check. */
    static boolean isWithin(int index, int length) {
        return Integer.compareUnsigned(index, length) < 0;
    }

    private long[] prepareToWrite(int row) {
        int chunk = row >>> rowShift;
        boolean isNeeded = frozen != null && frozen.save(row);
        long[] words = chunk == 0 ? firstChunk(row + 1) : allocated(chunk);
        if (!isNeeded) {
            writable[chunk] = words;
            writableHead = chunk == 0 ? words : writableHead;
        }
        if (frozen != null && frozen.isSwept()) {
            frozen = null;
        }
        return words;
    }

    @SuppressWarnings("ReferenceEquality") // UNWRITTEN is a marker
    static boolean isWritten(long[] chunk) {
        return chunk != UNWRITTEN;
    }

    /** Gives it room for these rows and the covered ones. A capture keeps the shorter array, which no longer changes. */
    private long[] firstChunk(int leastRows) {
        int rows = Math.clamp(Math.max(leastRows, coveredRows), LEAST_ROWS, chunkRows());
        if (rows * width > head.length) {
            allocatedWords -= head.length;
            head = Arrays.copyOf(head, 2 * Integer.highestOneBit(rows - 1) * width);
            allocatedWords += head.length;
            reach(0);
            chunks[0] = head;
            writable[0] = null;
            writableHead = NO_WORDS;
        }
        return head;
    }

    private long[] allocated(int chunk) {
        return chunk < chunks.length && isWritten(chunks[chunk])
                ? chunks[chunk]
                : install(chunk, new long[chunkPages * PAGE_WORDS]);
    }

    private void reach(int chunk) {
        if (chunk >= chunks.length) {
            int known = chunks.length;
            chunks = Arrays.copyOf(chunks, Math.max(chunk + 1, known * 2));
            Arrays.fill(chunks, known, chunks.length, UNWRITTEN);
            writable = Arrays.copyOf(writable, chunks.length);
        }
    }

    private long[] install(int chunk, long[] fresh) {
        reach(chunk);
        if (!isWritten(chunks[chunk])) {
            allocatedWords += fresh.length;
            chunks[chunk] = fresh;
        }
        return chunks[chunk];
    }
}
