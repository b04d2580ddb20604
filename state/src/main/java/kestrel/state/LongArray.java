package kestrel.state;

import java.nio.LongBuffer;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * An endless array of longs, zero until written. It grows by chunks, so nothing is ever moved.
 *
 * <p>During a snapshot each page is handed over once: just before its first write, or when the sweep reaches it.
 */
public final class LongArray {
    public static final int PAGE_WORDS = 64;
    private static final int PAGE_SHIFT = 6;
    private static final int CHUNK_SHIFT = 15;
    private static final int CHUNK_WORDS = 1 << CHUNK_SHIFT;
    private static final long[] UNWRITTEN = new long[CHUNK_WORDS];
    private static final long[][] NO_CHUNKS = {};

    private final int id;
    private long[][] chunks = NO_CHUNKS;
    private int chunkCount;

    private final BitSet owedPages = new BitSet();
    private @Nullable PageSink sink;
    private int sweptPages;

    LongArray(int id) {
        this.id = id;
    }

    public long get(long index) {
        int chunk = (int) (index >>> CHUNK_SHIFT);
        return chunk < chunks.length ? chunks[chunk][(int) index & (CHUNK_WORDS - 1)] : 0;
    }

    public void set(long index, long value) {
        writable(index)[(int) index & (CHUNK_WORDS - 1)] = value;
    }

    /** Adds with an overflow check, and returns the sum. */
    public long add(long index, long delta) {
        long[] chunk = writable(index);
        int at = (int) index & (CHUNK_WORDS - 1);
        chunk[at] = Math.addExact(chunk[at], delta);
        return chunk[at];
    }

    long bytes() {
        return (long) chunkCount * CHUNK_WORDS * Long.BYTES;
    }

    void loadPage(int page, LongBuffer words) {
        long index = (long) page << PAGE_SHIFT;
        words.get(writable(index), (int) index & (CHUNK_WORDS - 1), PAGE_WORDS);
    }

    void startCapture(PageSink newSink) {
        int pagesPerChunk = CHUNK_WORDS / PAGE_WORDS;
        for (int chunk = 0; chunk < chunks.length; chunk++) {
            if (isWritten(chunks[chunk])) {
                owedPages.set(chunk * pagesPerChunk, (chunk + 1) * pagesPerChunk);
            }
        }
        sweptPages = 0;
        sink = newSink;
    }

    /** Hands over up to {@code maxPages}, and returns how many of that allowance are left. */
    int sweep(int maxPages) {
        int left = maxPages;
        while (sink != null && left > 0) {
            int page = owedPages.nextSetBit(sweptPages);
            if (page < 0) {
                sink = null;
            } else {
                handOver(page, sink);
                sweptPages = page + 1;
                left--;
            }
        }
        return left;
    }

    void stopCapture() {
        owedPages.clear();
        sink = null;
    }

    private long[] writable(long index) {
        if (sink != null && owedPages.get((int) (index >>> PAGE_SHIFT))) {
            handOver((int) (index >>> PAGE_SHIFT), sink);
        }
        int chunk = (int) (index >>> CHUNK_SHIFT);
        return chunk < chunks.length && isWritten(chunks[chunk]) ? chunks[chunk] : allocate(chunk);
    }

    @SuppressWarnings("ReferenceEquality") // UNWRITTEN is a marker
    private static boolean isWritten(long[] chunk) {
        return chunk != UNWRITTEN;
    }

    private long[] allocate(int chunk) {
        if (chunk >= chunks.length) {
            int known = chunks.length;
            chunks = Arrays.copyOf(chunks, Math.max(chunk + 1, known * 2));
            Arrays.fill(chunks, known, chunks.length, UNWRITTEN);
        }
        chunkCount++;
        chunks[chunk] = new long[CHUNK_WORDS];
        return chunks[chunk];
    }

    private void handOver(int page, PageSink to) {
        owedPages.clear(page);
        long index = (long) page << PAGE_SHIFT;
        long[] chunk = chunks[(int) (index >>> CHUNK_SHIFT)];
        int from = (int) index & (CHUNK_WORDS - 1);
        if (!Arrays.equals(chunk, from, from + PAGE_WORDS, UNWRITTEN, 0, PAGE_WORDS)) {
            to.page(id, page, chunk, from);
        }
    }
}
