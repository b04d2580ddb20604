package kestrel.log;

import java.util.Arrays;
import kestrel.log.legacy.UnpackedPages;
import kestrel.protocol.Bytes;
import kestrel.protocol.Decoder;
import kestrel.protocol.MalformedException;
import kestrel.state.LongArray;
import kestrel.state.Memory;

/**
 * The pages of one record of a snapshot, before compression. Each word is held as its difference from the same field of the
 * row before. Ids and links mostly rise in even steps, so the differences are small, and only their low bytes are kept. That
 * leaves the compressor a sixth of the work.
 *
 * <pre>
 * count of pages (4 bytes)
 * for each of 256 pages: its array and its number (4 bytes each)
 * for each of their words: how many bytes it takes (4 bits)
 * the zigzag differences, in that many bytes each
 * </pre>
 */
final class PageGroup {
    /** Leads a record. Those of releases 0.1.0 and 0.2.0 are a bare zstd frame, which never starts so. */
    static final byte FORMAT = 2;

    private static final int PAGES = 256;
    private static final int WORDS = LongArray.PAGE_WORDS;
    private static final int NAMES_AT = Integer.BYTES;
    private static final int LENGTHS_AT = NAMES_AT + PAGES * Long.BYTES;
    private static final int WORDS_AT = LENGTHS_AT + PAGES * WORDS / 2;

    /** Words are written and read whole, so the last needs room after it. */
    static final int MAX_BYTES = WORDS_AT + (PAGES * WORDS + 1) * Long.BYTES;

    final byte[] bytes = new byte[MAX_BYTES];
    private final long[] page = new long[WORDS];
    private int pages;
    private int size = WORDS_AT;

    boolean isFull() {
        return pages == PAGES;
    }

    int size() {
        return size;
    }

    void clear() {
        Arrays.fill(bytes, 0, WORDS_AT, (byte) 0);
        pages = 0;
        size = WORDS_AT;
    }

    void add(int array, int number, int width, long[] from, int offset) {
        Bytes.putLong(bytes, NAMES_AT + pages * Long.BYTES, Integer.toUnsignedLong(array) | (long) number << 32);
        int at = size;
        int lengths = 0;
        for (int word = 0; word < WORDS; word++) {
            long difference = from[offset + word] - (word < width ? 0 : from[offset + word - width]);
            long zigzag = difference << 1 ^ difference >> 63;
            int length = (Long.SIZE + 7 - Long.numberOfLeadingZeros(zigzag)) >> 3;
            Bytes.putLong(bytes, at, zigzag);
            at += length;
            // Each byte is written twice, and is whole the second time.
            lengths = lengths >> 4 | length << 4;
            bytes[LENGTHS_AT + ((pages * WORDS + word) >> 1)] = (byte) lengths;
        }
        size = at;
        Bytes.putInt(bytes, 0, ++pages);
    }

    /** Loads the group that is in the first {@code length} of {@link #bytes}. */
    void load(int length, Memory memory, Memory.Loader loader) {
        int count = Bytes.getInt(bytes, 0);
        require(count >= 0 && count <= PAGES);
        int at = WORDS_AT;
        for (int index = 0; index < count; index++) {
            for (int word = 0; word < WORDS; word++) {
                int lengths = bytes[LENGTHS_AT + ((index * WORDS + word) >> 1)];
                int bits = Math.min(Long.BYTES, (lengths >> ((word & 1) * 4)) & 0xF) * Byte.SIZE;
                // In two steps, since a shift by all 64 bits would shift by none.
                page[word] = Decoder.unzigzag(Bytes.getLong(bytes, at) & ~(-1L << (bits / 2) << (bits / 2)));
                at += bits / Byte.SIZE;
            }
            loadPage(Bytes.getLong(bytes, NAMES_AT + index * Long.BYTES), memory, loader);
        }
        require(at == length);
    }

    /** As {@link #load}, for a record that does not start with {@link #FORMAT}. */
    void loadUnpacked(int length, Memory memory, Memory.Loader loader) {
        UnpackedPages.read(bytes, length, page, name -> loadPage(name, memory, loader));
    }

    private void loadPage(long name, Memory memory, Memory.Loader loader) {
        int width = memory.width((int) name);
        for (int word = width; word < WORDS; word++) {
            page[word] += page[word - width];
        }
        loader.loadPage((int) name, (int) (name >> 32), page, 0);
    }

    private static void require(boolean holds) {
        if (!holds) {
            throw new MalformedException("a group of its pages does not add up");
        }
    }
}
