package kestrel.state;

import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicIntegerArray;

/**
 * One {@link Rows} as it was when a {@link Capture} began. The machine's thread saves a row before it first changes
 * it. The sweeping thread copies a chunk with no lock, and then puts the saved rows back into its copy. If the copy caught
 * any part of a change, the fences make sure that it also finds the row that was saved before that change.
 */
final class FrozenArray {
    final Rows array;

    private final long[][] chunks;
    private final UndoLog undo;
    /** For each chunk, the place of its newest entry in the undo log. */
    private final AtomicIntegerArray newest;
    /** A bit for each row, which only the machine's thread uses. A chunk's bits are stale until it has an entry. */
    private final long[] saved;

    private final int rowShift;
    private volatile int sweptChunks;

    FrozenArray(Rows array, long[][] chunks, int rowShift, long[] saved, UndoLog undo) {
        this.array = array;
        this.chunks = chunks;
        this.rowShift = rowShift;
        this.saved = saved;
        this.undo = undo;
        newest = new AtomicIntegerArray(chunks.length);
    }

    int chunkCount() {
        return chunks.length;
    }

    int words(int chunk) {
        return chunks[chunk].length;
    }

    boolean isSwept() {
        return sweptChunks == chunks.length;
    }

    /** For the machine's thread, before it changes a row. Returns false if the row's chunk no longer needs that. */
    boolean save(int row) {
        int chunk = row >>> rowShift;
        if (chunk >= chunks.length || chunk < sweptChunks || !Rows.isWritten(chunks[chunk])) {
            return false;
        }
        if (array.start(row) >= chunks[chunk].length) {
            return true;
        }
        int previous = newest.getPlain(chunk);
        if (previous == UndoLog.END) {
            int firstRow = chunk << rowShift;
            Arrays.fill(saved, firstRow / Long.SIZE, (firstRow + chunks[chunk].length / array.width) / Long.SIZE, 0);
        }
        if ((saved[row / Long.SIZE] & 1L << row) == 0) {
            saved[row / Long.SIZE] |= 1L << row;
            newest.setRelease(chunk, undo.add(chunks[chunk], array.start(row), array.width, previous));
            VarHandle.storeStoreFence();
        }
        return true;
    }

    /** For the sweeping thread, once for each chunk, in order. Returns false if the chunk had never been written. */
    boolean copy(int chunk, long[] into) {
        boolean written = Rows.isWritten(chunks[chunk]);
        if (written) {
            System.arraycopy(chunks[chunk], 0, into, 0, chunks[chunk].length);
            VarHandle.acquireFence();
            undo.undo(newest.getAcquire(chunk), into, array.width);
        }
        sweptChunks = chunk + 1;
        return written;
    }
}
