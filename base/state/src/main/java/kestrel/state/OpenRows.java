package kestrel.state;

import java.util.Arrays;

/**
 * For an array whose few rows each entry edits many times, such as counters by shard. It keeps each row's handle until the entry ends or a
 * capture begins, so the row is found, and saved for an undo, only once.
 */
public final class OpenRows {
    private static final long CLOSED = 0;

    private final LongArray rows;
    private long[] handles = {};

    OpenRows(LongArray rows) {
        this.rows = rows;
    }

    /** See {@link LongArray#edit}. */
    public long edit(int row) {
        long[] known = handles;
        long handle = Rows.isWithin(row, known.length) ? known[row] : CLOSED;
        return handle != CLOSED ? handle : open(row);
    }

    void close() {
        Arrays.fill(handles, CLOSED);
    }

    private long open(int row) {
        if (row >= handles.length) {
            handles = Arrays.copyOf(handles, row + 1);
        }
        handles[row] = rows.edit(row);
        return handles[row];
    }
}
