package kestrel.bucket;

import java.util.function.LongSupplier;
import kestrel.platform.DiskFile;
import org.jspecify.annotations.Nullable;

/**
 * Reads objects through one window, which outlasts the closing of a file since logs open theirs for each block. A round
 * trip costs as much as megabytes do, so the window grows while reads are in order. An index's scattered reads stay small.
 */
final class ReadAhead {
    private static final int LEAST_BYTES = 64 * 1024;
    private static final int MOST_BYTES = 4 << 20;
    private static final int GROWTH = 4;
    /** An object may be replaced by a repair, or damaged, so what was read is not trusted for long. */
    private static final long FRESH_NANOS = 5_000_000_000L;

    private final Bucket bucket;
    private byte[] window = new byte[LEAST_BYTES];
    /** The object of which the window holds a part. */
    private @Nullable Stored held;

    private long start;
    private int length;

    ReadAhead(Bucket bucket) {
        this.bucket = bucket;
    }

    DiskFile open(String path, LongSupplier size) {
        boolean fresh = held != null && held.path.equals(path) && System.nanoTime() - held.foundNanos < FRESH_NANOS;
        return held != null && fresh ? held : new Stored(path, size.getAsLong());
    }

    void forget() {
        held = null;
    }

    /** Makes the window hold a range of at most {@link #MOST_BYTES}. */
    private void cover(Stored object, long from, int bytes) {
        boolean inOrder = object.equals(held) && from >= start && from <= start + length;
        if (inOrder && from + bytes <= start + length) {
            return;
        }
        int wanted = Math.clamp(inOrder ? (long) GROWTH * length : 0, Math.max(LEAST_BYTES, bytes), MOST_BYTES);
        held = null;
        start = from;
        length = (int) Math.min(wanted, object.size - from);
        if (length > window.length) {
            window = new byte[Math.min(MOST_BYTES, GROWTH * Integer.highestOneBit(length))];
        }
        bucket.read(object.path, start, window, length);
        held = object;
    }

    private final class Stored implements DiskFile {
        final String path;
        final long size;
        final long foundNanos = System.nanoTime();

        Stored(String path, long size) {
            this.path = path;
            this.size = size;
        }

        @Override
        public long size() {
            return size;
        }

        @Override
        public int read(long position, byte[] into, int offset, int wanted) {
            int total = Math.clamp(size - position, 0, wanted);
            for (int done = 0; done < total; ) {
                int count = Math.min(MOST_BYTES, total - done);
                cover(this, position + done, count);
                System.arraycopy(window, (int) (position + done - start), into, offset + done, count);
                done += count;
            }
            return total;
        }

        @Override
        public void write(long position, byte[] bytes, int offset, int count) {
            throw new UnsupportedOperationException(path + " is stored, and cannot be changed");
        }

        @Override
        public void sync() {}

        @Override
        public void close() {}
    }
}
