package kestrel.state;

/** An endless array of rows of longs, zero until written. See {@link Rows} for how it grows and is captured. */
public final class LongArray extends Rows {
    public static final int PAGE_WORDS = 64;

    LongArray(int id, int width, Chunks source, UndoLog undo) {
        super(id, width, width, ALL_BITS, source);
        var _ = undo.watch(this);
    }

    /** A handle for {@link #field}, until the next write. */
    public long read(int row) {
        return addressToRead(row) + readRights;
    }

    /** A handle for {@link #setField} too, until the machine returns to its caller. */
    public long edit(int row) {
        return handleToEdit(addressToEdit(row));
    }

    public static long field(long handle, int field) {
        return Handles.field(handle, field);
    }

    public static void setField(long handle, int field, long value) {
        Handles.setField(handle, field, value);
    }

    public long get(int row, int field) {
        return word(addressToRead(row) + offset(field));
    }

    public void set(int row, int field, long value) {
        setWord(addressToEdit(row) + offset(field), value);
    }

    /** Sets a run of a row's fields to the first so many values. */
    public void set(int row, int firstField, long[] values, int count) {
        Invariant.check((firstField | count) >= 0 && count <= width - firstField, "the fields lie within their row");
        long start = addressToEdit(row) + (long) firstField * Long.BYTES;
        setWords(start, values, count);
    }

    /** Adds with an overflow check, and returns the sum. */
    public long add(int row, int field, long delta) {
        return addToWord(addressToEdit(row) + offset(field), delta);
    }

    /** For a count of a table's records, which {@link RecordTable#onUndo} keeps right. The undo log does not hear of it. */
    public void addUnrecorded(int row, long delta) {
        long address = addressToEdit(row);
        replaceUnrecorded(address, word(address) + delta);
    }

    /** Returns what the row's first field held, which the caller must put back in an undo. */
    long swapUnrecorded(int row, long value) {
        return replaceUnrecorded(addressToEdit(row), value);
    }

    // These three are for rows of one field.

    public long get(int row) {
        return get(row, 0);
    }

    public void set(int row, long value) {
        set(row, 0, value);
    }

    public long add(int row, long delta) {
        return add(row, 0, delta);
    }

    /** Loads these rows into the processor's cache, and overwrites their numbers. The result means nothing. */
    public long fetch(long[] rows, int count) {
        for (int i = 0; i < count; i++) {
            rows[i] = readAny((int) rows[i]);
        }
        return Lookahead.touch(rows, count, 0);
    }

    /** The same for short runs within wide rows. Each is named by its first word, counted from the array's start. */
    public long fetchRuns(long[] firstWords, int count, int length) {
        int shift = Integer.numberOfTrailingZeros(width);
        Invariant.check(width == 1 << shift && length <= width, "the rows' width is a power of two, and holds a run");
        for (int i = 0; i < count; i++) {
            long field = Math.min(firstWords[i] & (width - 1), width - length);
            firstWords[i] = readAny((int) (firstWords[i] >>> shift)) + field * Long.BYTES;
        }
        return Lookahead.touch(firstWords, count, 0) + Lookahead.touch(firstWords, count, (length - 1L) * Long.BYTES);
    }

    private long addressToRead(int row) {
        return isWithin(row, chunkRows()) ? head + row * rowBytes : readAny(row);
    }

    private long addressToEdit(int row) {
        return isWithin(row, writableRows)
                ? head + row * rowBytes
                : prepareToWrite(row, head == Chunks.ZEROS ? 0 : chunkRows());
    }
}
