package kestrel.state;

import static kestrel.state.Chunks.ZEROS;
import static kestrel.state.LongArray.PAGE_WORDS;
import static org.agrona.UnsafeApi.getLong;
import static org.agrona.UnsafeApi.putLong;

import java.lang.ref.Reference;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The storage of an array or a table: endless rows of longs, zero until written. It grows by {@link Chunks}, so nothing is ever
 * moved. Code that uses several fields of a row can find it once, and gets one of the {@link Handles}. Bare addresses stay in this package.
 *
 * <p>During a snapshot a row is saved just before its first write. See {@link FrozenArray}. While an {@link UndoLog} is
 * recording, what any write replaces goes there too.
 */
@SuppressWarnings("ReachabilityFenceUsage") // nothing before a fence can throw
abstract sealed class Rows permits LongArray, RecordTable {
    static final long ALL_BITS = -1;
    static final int MAX_CHUNK_WORDS = Chunks.MAX_BYTES / Long.BYTES;
    private static final long[] EMPTY_PAGE = new long[PAGE_WORDS];

    final int id;
    final int width;
    final long rowBytes;
    // Added to a row's address, these make its handle.
    final long readRights;
    private final long editRights;

    private final int fields;
    private final int rowShift;
    private final int rowMask;
    private final int chunkPages;
    private final long savedBits;
    private final Chunks source;

    /** Each chunk's address, or {@link Chunks#ZEROS} until it is written. */
    private long[] chunks = {};

    private int chunkCount;

    /** The first chunk. Most arrays are no longer than that. */
    long head = ZEROS;

    /** So many of the first rows have their chunks, and no snapshot needs them. */
    int writableRows;

    /** Null unless it is recording. */
    @Nullable
    UndoLog undoLog;

    private @Nullable FrozenArray frozen;
    private long[] savedRows = {};

    /** Of each row's first word, a snapshot holds only {@code savedBits}. */
    Rows(int id, int width, int fields, long savedBits, Chunks source) {
        Invariant.check(width > 0 && width <= MAX_CHUNK_WORDS / PAGE_WORDS, "a chunk holds whole rows and pages");
        int chunkRows = Integer.highestOneBit(MAX_CHUNK_WORDS / width);
        this.id = id;
        this.width = width;
        this.fields = fields;
        this.savedBits = savedBits;
        this.source = source;
        rowBytes = (long) width * Long.BYTES;
        readRights = Handles.rights(fields, 0) + (long) (width - fields) * Long.BYTES;
        editRights = readRights + Handles.rights(0, fields);
        rowShift = Integer.numberOfTrailingZeros(chunkRows);
        rowMask = chunkRows - 1;
        chunkPages = chunkRows * width / PAGE_WORDS;
    }

    /** The address of any row. It is only for reading, and only until the next write. */
    final long readAny(int row) {
        long[] known = chunks;
        int chunk = row >>> rowShift;
        return (isWithin(chunk, known.length) ? known[chunk] : ZEROS) + start(row);
    }

    /**
     * As {@link #readAny}, for a row that has been {@link #cover}ed or written. It has no second path, so the compiler
     * resolves a row only once for several reads.
     */
    final long readCovered(int row) {
        return chunks[row >>> rowShift] + start(row);
    }

    /** As {@link #readCovered}, for many. Any that is not covered becomes row zero. */
    final void findRows(int[] rows, int count, long[] addresses) {
        long[] known = chunks;
        int limit = (int) Math.min(Integer.MAX_VALUE, (long) known.length << rowShift);
        int shift = rowShift;
        int mask = rowMask;
        long bytes = rowBytes;
        for (int i = 0; i < count; i++) {
            int row = rows[i] & (~rows[i] & (rows[i] - limit)) >> 31;
            rows[i] = row;
            addresses[i] = known[row >>> shift] + (row & mask) * bytes;
        }
    }

    /** Lets the first rows be read by {@link #readCovered}, which takes no memory for them. */
    void cover(int rows) {
        reach((rows - 1) >>> rowShift);
    }

    /** In bytes, within the row's chunk. */
    final long start(int row) {
        return (row & rowMask) * rowBytes;
    }

    /** The fence keeps the chunks from being reused meanwhile. */
    final long word(long address) {
        long value = getLong(address);
        Reference.reachabilityFence(this);
        return value;
    }

    final void setWord(long address, long value) {
        UndoLog recording = undoLog;
        if (recording != null) {
            recording.saveWord(address);
        }
        putLong(address, value);
        Reference.reachabilityFence(this);
    }

    /** Returns what was there. */
    final long replaceUnrecorded(long address, long value) {
        long before = getLong(address);
        putLong(address, value);
        Reference.reachabilityFence(this);
        return before;
    }

    final void setWords(long address, long[] values, int count) {
        UndoLog recording = undoLog;
        if (recording != null) {
            recording.saveWords(address, count);
        }
        putWords(address, values, count);
    }

    /** The undo log does not hear of it. */
    final void putWords(long address, long[] values, int count) {
        for (int i = 0; i < count; i++) {
            putLong(address + (long) i * Long.BYTES, values[i]);
        }
        Reference.reachabilityFence(this);
    }

    /** Returns a handle that may write the fields of the row at this address. */
    final long handleToEdit(long row) {
        UndoLog recording = undoLog;
        if (recording != null) {
            recording.saveFields(row + (long) (width - fields) * Long.BYTES, fields);
        }
        return row + editRights;
    }

    /** Adds with an overflow check, and returns the sum. */
    final long addToWord(long address, long delta) {
        long sum = Math.addExact(getLong(address), delta);
        setWord(address, sum);
        return sum;
    }

    long bytes() {
        return (long) chunkCount * chunkWords() * Long.BYTES;
    }

    /** Whether every word is zero, as it is again once all writes have been undone. */
    final boolean isBlank() {
        for (long chunk : chunks) {
            for (int word = 0; chunk != ZEROS && word < chunkWords(); word++) {
                if (word(chunk + (long) word * Long.BYTES) != 0) {
                    return false;
                }
            }
        }
        return true;
    }

    final int chunkRows() {
        return rowMask + 1;
    }

    int chunkPages() {
        return chunkPages;
    }

    private int chunkWords() {
        return chunkPages * PAGE_WORDS;
    }

    /** Several threads may load at once. The slow part, touching new memory, is outside the lock. */
    long chunkToLoad(int chunk) {
        synchronized (this) {
            if (isWritten(chunk)) {
                return chunks[chunk];
            }
        }
        long fresh = newChunk(chunk);
        synchronized (this) {
            return isWritten(chunk) ? chunks[chunk] : install(chunk, fresh);
        }
    }

    FrozenArray freeze(SavedRows before) {
        int words = (chunks.length << rowShift) / Long.SIZE;
        if (savedRows.length < words) {
            savedRows = new long[words];
        }
        writableRows = 0;
        frozen = new FrozenArray(this, chunks.clone(), rowShift, savedRows, before);
        return frozen;
    }

    void thaw(FrozenArray ended) {
        if (ended.equals(frozen)) {
            frozen = null;
        }
    }

    /** While a capture runs, loads what a write to each of these rows must look up first. The result means nothing. */
    final long fetchCaptureMarks(int[] rows, int count) {
        return frozen == null ? 0 : frozen.fetchMarks(rows, count);
    }

    /** Hands over the pages of a copy of a chunk. It reads nothing that changes, so any thread may call it. */
    void handOver(int chunk, long[] copy, PageSink to) {
        for (int at = 0; savedBits != ALL_BITS && at < chunkWords(); at += width) {
            copy[at] &= savedBits;
        }
        for (int page = 0, at = 0; page < chunkPages; page++, at += PAGE_WORDS) {
            if (!Arrays.equals(copy, at, at + PAGE_WORDS, EMPTY_PAGE, 0, PAGE_WORDS)) {
                to.page(id, chunk * chunkPages + page, copy, at);
            }
        }
    }

    /** For the machine's thread. */
    void handOverAll(long[] copy, PageSink to) {
        for (int chunk = 0; chunk < chunks.length; chunk++) {
            if (isWritten(chunk)) {
                Chunks.copyOut(chunks[chunk], copy, chunkWords());
                handOver(chunk, copy, to);
            }
        }
        Reference.reachabilityFence(this);
    }

    /** In the form that the compiler can also use as the array's own bounds check. */
    static boolean isWithin(int index, int length) {
        return Integer.compareUnsigned(index, length) < 0;
    }

    /** In bytes, from the first field. */
    final long offset(int field) {
        if (!isWithin(field, fields)) {
            throw Invariant.broken("a field lies within its row");
        }
        return (long) field * Long.BYTES;
    }

    /** Returns the row's address. If no snapshot needs any row, {@code allocatedRows} become {@link #writableRows}. */
    final long prepareToWrite(int row, int allocatedRows) {
        if (frozen == null || frozen.isSwept()) {
            frozen = null;
            writableRows = allocatedRows;
        } else {
            frozen.save(row);
        }
        int chunk = row >>> rowShift;
        return (isWritten(chunk) ? chunks[chunk] : install(chunk, newChunk(chunk))) + start(row);
    }

    private boolean isWritten(int chunk) {
        return chunk < chunks.length && chunks[chunk] != ZEROS;
    }

    private long newChunk(int chunk) {
        return source.take(chunkWords() * Long.BYTES, chunk == 0);
    }

    private long install(int chunk, long address) {
        reach(chunk);
        chunks[chunk] = address;
        chunkCount++;
        head = chunks[0];
        return address;
    }

    private void reach(int chunk) {
        if (chunk >= chunks.length) {
            int known = chunks.length;
            chunks = Arrays.copyOf(chunks, Math.max(chunk + 1, known * 2));
            Arrays.fill(chunks, known, chunks.length, ZEROS);
        }
    }
}
