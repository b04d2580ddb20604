package kestrel.state;

import static org.agrona.UnsafeApi.getLong;

import java.util.Arrays;

/**
 * The rows that a machine has changed during a {@link Capture}, as they were before. The machine's thread adds them, and
 * the sweeping thread may read any entry whose place has been published to it. An entry is one word that holds the row's
 * offset in its chunk and the place of that chunk's entry before, and then the row.
 */
final class SavedRows {
    /** No entry is at this place. */
    static final int END = 0;

    private static final int BLOCK_SHIFT = 14;
    private static final int BLOCK_WORDS = 1 << BLOCK_SHIFT;

    /** Kept from one capture to the next, since no routine collection would free them. */
    private volatile long[][] blocks = {};

    private int blockCount;
    private int size = END + 1;

    long bytes() {
        return (long) size * Long.BYTES;
    }

    void clear() {
        size = END + 1;
    }

    /** Returns the new entry's place. */
    int add(long chunk, int offset, int width, int previous) {
        int place = (size & (BLOCK_WORDS - 1)) + width < BLOCK_WORDS ? size : (size | (BLOCK_WORDS - 1)) + 1;
        if (place >>> BLOCK_SHIFT == blockCount) {
            addBlock();
        }
        long[] block = blocks[place >>> BLOCK_SHIFT];
        int at = place & (BLOCK_WORDS - 1);
        block[at] = (long) previous << Integer.SIZE | offset;
        for (int i = 0; i < width; i++) {
            block[at + 1 + i] = getLong(chunk + (long) (offset + i) * Long.BYTES);
        }
        size = Math.addExact(place, 1 + width);
        return place;
    }

    /** Puts back, into a copy of a chunk, the rows of the entry at this place and of all that it leads to. */
    void putBack(int newest, long[] copy, int width) {
        long[][] known = blocks;
        for (int place = newest; place != END; ) {
            long[] block = known[place >>> BLOCK_SHIFT];
            int at = place & (BLOCK_WORDS - 1);
            System.arraycopy(block, at + 1, copy, (int) block[at], width);
            place = (int) (block[at] >>> Integer.SIZE);
        }
    }

    private void addBlock() {
        long[][] known = blockCount < blocks.length ? blocks : Arrays.copyOf(blocks, 2 * blockCount + 1);
        known[blockCount++] = new long[BLOCK_WORDS];
        blocks = known;
    }
}
