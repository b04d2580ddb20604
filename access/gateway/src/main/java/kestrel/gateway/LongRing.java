package kestrel.gateway;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayDeque;

/** A queue of longs that are read by their ever-rising index. It grows a page at a time, and reuses the pages that it has dropped. */
final class LongRing {
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private final int pageShift;
    private final int pageMask;
    private final ArrayDeque<long[]> spares = new ArrayDeque<>();
    private long[][] pages = new long[2][];
    private long[] lastPage = {};
    private long first;
    private long end;

    LongRing(int pageLongs) {
        pageShift = Integer.numberOfTrailingZeros(pageLongs);
        pageMask = pageLongs - 1;
    }

    long first() {
        return first;
    }

    long end() {
        return end;
    }

    long get(long index) {
        return pages[(int) (index >> pageShift) & (pages.length - 1)][(int) index & pageMask];
    }

    void setBits(long index, long bits) {
        pages[(int) (index >> pageShift) & (pages.length - 1)][(int) index & pageMask] |= bits;
    }

    void add(long value) {
        if ((end & pageMask) == 0) {
            addPage();
        }
        lastPage[(int) end++ & pageMask] = value;
    }

    /** The last long is padded. */
    void addBytes(byte[] bytes, int offset, int length) {
        int whole = length & -Long.BYTES;
        for (int at = 0; at < whole; ) {
            int place = (int) end & pageMask;
            if (place == 0) {
                addPage();
            }
            int count = Math.min((whole - at) / Long.BYTES, pageMask + 1 - place);
            long[] page = lastPage;
            for (int i = 0; i < count; i++) {
                page[place + i] = (long) LONGS.get(bytes, offset + at + i * Long.BYTES);
            }
            end += count;
            at += count * Long.BYTES;
        }
        if (whole < length) {
            long rest = 0;
            for (int at = length - 1; at >= whole; at--) {
                rest = rest << Byte.SIZE | Byte.toUnsignedLong(bytes[offset + at]);
            }
            add(rest);
        }
    }

    /** {@code to} needs room for the padding too. */
    void copyBytes(long index, int length, byte[] to) {
        for (int at = 0; at < length; at += Long.BYTES) {
            LONGS.set(to, at, get(index + at / Long.BYTES));
        }
    }

    void dropBefore(long index) {
        for (long page = first >> pageShift; page < index >> pageShift; page++) {
            spares.push(pages[(int) page & (pages.length - 1)]);
        }
        first = Math.max(first, index);
    }

    private void addPage() {
        long added = end >> pageShift;
        if (added - (first >> pageShift) == pages.length) {
            long[][] old = pages;
            pages = new long[2 * old.length][];
            for (long page = first >> pageShift; page < added; page++) {
                pages[(int) page & (pages.length - 1)] = old[(int) page & (old.length - 1)];
            }
        }
        lastPage = spares.isEmpty() ? new long[pageMask + 1] : spares.pop();
        pages[(int) added & (pages.length - 1)] = lastPage;
    }
}
