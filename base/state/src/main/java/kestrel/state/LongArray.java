package kestrel.state;

/** An endless array of rows of longs, zero until written. See {@link Rows} for how it grows and is captured. */
public final class LongArray extends Rows {
    public static final int PAGE_WORDS = 64;

    LongArray(int id, int width) {
        super(id, width, ALL_BITS);
    }

    /** The chunk that holds the row, from {@link #offset} on. It is only for reading, and only until the next write. */
    public long[] read(int row) {
        return readAny(row);
    }

    public int offset(int row) {
        return start(row);
    }

    public long get(int row, int field) {
        long[] words = head;
        long at = flatIndex(row, field);
        return at < words.length ? words[(int) at] : readAny(row)[start(row) + field];
    }

    public void set(int row, int field, long value) {
        long[] words = writableHead;
        long at = flatIndex(row, field);
        if (at < words.length) {
            words[(int) at] = value;
        } else {
            edit(row)[start(row) + field] = value;
        }
    }

    /** Adds with an overflow check, and returns the sum. */
    public long add(int row, int field, long delta) {
        long[] words = writableHead;
        long at = flatIndex(row, field);
        return at < words.length ? add(words, (int) at, delta) : add(edit(row), start(row) + field, delta);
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

    private long flatIndex(int row, int field) {
        return Integer.toUnsignedLong(row) * width + field;
    }
}
