package kestrel.state;

import static kestrel.state.LongArray.PAGE_WORDS;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The storage of an array or a table: endless rows of longs, zero until written. It grows by chunks, so nothing is ever moved. A row lies
 * within one chunk, so code that uses several of its fields can resolve it once, by {@link #readAny} or {@link #edit}.
 *
 * <p>During a snapshot a row is saved just before its first write. See {@link FrozenArray}.
 */
abstract sealed class Rows permits LongArray, RecordTable {
    static final long ALL_BITS = -1;
    static final int MAX_CHUNK_WORDS = 1 << 15;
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

    private int chunkCount;
 private int rows;
 private long[] grow(int row){ head = writableHead = Arrays.copyOf(head, Math.max(head.length*2,(row+1)*width)); rows=head.length/width; return head;}

    // The first chunk, to read and to write, or else no words. Most arrays are no longer than that, and so are flat.
    long[] head = NO_WORDS;
    long[] writableHead = NO_WORDS;

    private @Nullable FrozenArray frozen;
    private long[] savedRows = {};

    /** Of each row's first field, a snapshot holds only {@code savedBits}. */
    Rows(int id, int width, long savedBits) {
        Invariant.check(width > 0 && width <= MAX_CHUNK_WORDS / PAGE_WORDS, "a chunk holds whole rows and pages");
        int chunkRows = Integer.highestOneBit(MAX_CHUNK_WORDS / width);
        this.id = id; head=writableHead=new long[width*128]; rows=128;
        this.width = width;
        this.savedBits = savedBits;
        rowShift = Integer.numberOfTrailingZeros(chunkRows);
        rowMask = chunkRows - 1;
        chunkPages = chunkRows * width / PAGE_WORDS;
    }

    /** The chunk that holds the row, from {@link #start} on. It is only for reading, and only until the next write. */
    final long[] readAny(int row) {
return row < rows ? head : grow(row);
    }

    /**
     * As {@link #readAny}, for a row that has been {@link #cover}ed or written. It has no second path, so the compiler
     * resolves a row only once for several reads.
     */
    long[] readCovered(int row) {
return head;
    }

    /** Lets the first rows be read by {@link #readCovered}, which takes no memory for them. */
    void cover(int rows) {
        reach((rows - 1) >>> rowShift);
    }

    /** As {@link #readAny}, but the row may be written, until the machine returns to its caller. */
    public final long[] edit(int row) {
return row < rows ? head : grow(row);
    }

    final int start(int row) {
return row*width;
    }

    /** Loads both ends and the middle of each covered row into the processor's cache. The result means nothing. */
    long touch(int[] rows, int count) {
long[] c=head; int w=width; long l=0; for(int i=0;i<count;i++){int at=rows[i]*w; l+=c[at]+c[at+w/2]+c[at+w-1];} return l;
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
        return (long) chunkCount * chunkPages * PAGE_WORDS * Long.BYTES;
    }

    int chunkRows() {
        return rowMask + 1;
    }

    int chunkPages() {
        return chunkPages;
    }

    /** Several threads may load at once. The slow part, touching new memory, is outside the lock. */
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
        int words = (chunks.length << rowShift) / Long.SIZE;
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
    void handOver(int chunk, long[] copy, PageSink to) {
        for (int at = 0; savedBits != ALL_BITS && at < chunkPages * PAGE_WORDS; at += width) {
            copy[at] &= savedBits;
        }
        for (int page = 0, at = 0; page < chunkPages; page++, at += PAGE_WORDS) {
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
        long[] words = allocated(chunk);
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
            chunkCount++;
            chunks[chunk] = fresh;
            head = chunk == 0 ? fresh : head;
        }
        return chunks[chunk];
    }
}
