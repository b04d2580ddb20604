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
    private static final int WORD_SHIFT = Integer.numberOfTrailingZeros(Long.SIZE);

    final Rows array;

    private final long[] chunks;
    private final SavedRows before;
    /** For each chunk, the place of its newest entry in {@link #before}. */
    private final AtomicIntegerArray newest;
    /** A bit for each row, which only the machine's thread uses. A chunk's bits are stale until it has an entry. */
    private final long[] saved;

    private final int rowShift;
    private volatile int sweptChunks;

    FrozenArray(Rows array, long[] chunks, int rowShift, long[] saved, SavedRows before) {
        this.array = array;
        this.chunks = chunks;
        this.rowShift = rowShift;
        this.saved = saved;
        this.before = before;
        newest = new AtomicIntegerArray(chunks.length);
    }

    int chunkCount() {
        return chunks.length;
    }

    boolean isSwept() {
        return sweptChunks == chunks.length;
    }

    /** For the machine's thread, before it changes a row. */
    void save(int row) {
        int chunk = row >>> rowShift;
        if (chunk >= chunks.length || chunk < sweptChunks || chunks[chunk] == Chunks.ZEROS) {
            return;
        }
        int previous = newest.getPlain(chunk);
        if (previous == SavedRows.END) {
            Arrays.fill(saved, (chunk << rowShift) / Long.SIZE, ((chunk + 1) << rowShift) / Long.SIZE, 0);
        }
        if ((saved[row >>> WORD_SHIFT] & 1L << row) == 0) {
            saved[row >>> WORD_SHIFT] |= 1L << row;
            newest.setRelease(
                    chunk, before.add(chunks[chunk], (int) array.start(row) / Long.BYTES, array.width, previous));
            VarHandle.storeStoreFence();
        }
    }

    /** Loads into the processor's cache whether these rows have been saved. The result means nothing. */
    long fetchMarks(int[] rows, int count) {
        long loaded = 0;
        for (int i = 0; i < count && saved.length > 0; i++) {
            loaded += saved[Math.min(rows[i] >>> WORD_SHIFT, saved.length - 1)];
        }
        return loaded;
    }

    /** For the sweeping thread, once for each chunk, in order. Returns false if the chunk had never been written. */
    boolean copy(int chunk, long[] into) {
        boolean written = chunks[chunk] != Chunks.ZEROS;
        if (written) {
            Chunks.copyOut(chunks[chunk], into, array.width << rowShift);
            VarHandle.acquireFence();
            before.putBack(newest.getAcquire(chunk), into, array.width);
        }
        sweptChunks = chunk + 1;
        return written;
    }
}
