package kestrel.state;

import java.lang.ref.WeakReference;
import java.util.Objects;
import org.agrona.UnsafeApi;
import org.agrona.collections.LongArrayList;

/** The chunks of one {@link Memory}. They go back to the {@link ChunkPool} once the collector has found this unreachable. */
final class Chunks {
    static final int MAX_BYTES = 1 << 18;

    /** What a chunk reads as until it is written. */
    static final long ZEROS = zeroed(UnsafeApi.allocateMemory(MAX_BYTES), MAX_BYTES);

    private static final long FIRST_ELEMENT = UnsafeApi.arrayBaseOffset(long[].class);

    /** Outlives its owner. */
    static final class Lease extends WeakReference<Chunks> {
        /** Each chunk's address, and then its size. */
        final LongArrayList chunks = new LongArrayList();

        Lease(Chunks owner) {
            super(owner);
        }
    }

    private final Lease lease = new Lease(this);
    private volatile long bytes;

    /** Returns the address of so many zeros, at the start of a cache line. Any thread may call it. */
    long take(int size, boolean isFirstOfArray) {
        synchronized (this) {
            bytes += size;
        }
        return zeroed(ChunkPool.take(lease, size, isFirstOfArray), size);
    }

    long bytes() {
        return bytes;
    }

    static void copyOut(long address, long[] to, int words) {
        UnsafeApi.copyMemory(null, address, to, offsetIn(to, 0, words), (long) words * Long.BYTES);
    }

    static void copyIn(long[] from, int first, long address, int words) {
        UnsafeApi.copyMemory(from, offsetIn(from, first, words), null, address, (long) words * Long.BYTES);
    }

    private static long offsetIn(long[] array, int first, int words) {
        return FIRST_ELEMENT + (long) Objects.checkFromIndexSize(first, words, array.length) * Long.BYTES;
    }

    private static long zeroed(long address, int size) {
        UnsafeApi.setMemory(address, size, (byte) 0);
        return address;
    }
}
