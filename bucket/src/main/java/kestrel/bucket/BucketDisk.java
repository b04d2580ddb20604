package kestrel.bucket;

import java.io.FileNotFoundException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.OptionalLong;
import java.util.TreeSet;
import kestrel.platform.Disk;
import kestrel.platform.DiskFile;
import org.jspecify.annotations.Nullable;

/**
 * A bucket, as a disk for files that are written once. A new file is on a local disk until it is renamed, which stores
 * it for good. Stored files can be read and replaced, but not changed or deleted. Safe from any thread.
 */
public final class BucketDisk implements Disk {
    /** A round trip costs as much as megabytes do, and logs are read in order. */
    private static final int WINDOW_BYTES = 4 << 20;

    private static final long WINDOW_NANOS = 5_000_000_000L;
    private static final long LEAST_RELIST_NANOS = 10_000_000_000L;
    private static final int REST_PER_RELIST = 50;

    /** New files sort last, so between full listings only the end of a folder is asked for. */
    private record Listing(NavigableSet<String> names, long relistAtNanos) {}

    private final BucketSpec spec;
    private final Disk staging;
    private final Map<String, Listing> listings = new HashMap<>();
    private @Nullable Bucket bucket;
    private @Nullable Stored latest;
    private byte[] window = {};

    /** Loads no library and sends nothing until it is used. */
    public BucketDisk(BucketSpec spec, Disk staging) {
        this.spec = spec;
        this.staging = staging;
    }

    @Override
    public synchronized DiskFile open(String path) {
        if (staging.exists(path)) {
            return staging.open(path);
        }
        if (latest == null || !latest.path.equals(path) || System.nanoTime() - latest.foundNanos > WINDOW_NANOS) {
            long size = find(path)
                    .orElseThrow(() -> new UncheckedIOException(
                            "cannot open " + spec + "/" + path + ": no such object", new FileNotFoundException(path)));
            latest = new Stored(path, size);
        }
        return latest;
    }

    @Override
    public DiskFile create(String path) {
        return staging.create(path);
    }

    @Override
    public synchronized boolean exists(String path) {
        return staging.exists(path) || find(path).isPresent();
    }

    /** Only stored files. One that another process stores among older ones may be missing for a while. */
    @Override
    public synchronized List<String> list(String folder) {
        Listing listing = listings.get(folder);
        long startNanos = System.nanoTime();
        if (listing == null || listing.names.isEmpty() || startNanos - listing.relistAtNanos > 0) {
            NavigableSet<String> names = new TreeSet<>(bucket().list(folder, ""));
            long restNanos = Math.max(LEAST_RELIST_NANOS, REST_PER_RELIST * (System.nanoTime() - startNanos));
            listing = new Listing(names, startNanos + restNanos);
            listings.put(folder, listing);
        } else {
            listing.names.addAll(bucket().list(folder, listing.names.last()));
        }
        return listing.names.stream()
                .map(name -> name.contains("/") ? name.substring(0, name.indexOf('/')) : name)
                .distinct()
                .toList();
    }

    @Override
    public synchronized void rename(String from, String to) {
        store(from, to, false);
    }

    @Override
    public synchronized boolean renameIfAbsent(String from, String to) {
        // Asking first saves an upload, when the other twin has been quicker.
        return find(to).isEmpty() && store(from, to, true);
    }

    /** Only a file that has not been stored. */
    @Override
    public void delete(String path) {
        staging.delete(path);
    }

    /** A stored object is durable once the server has answered. */
    @Override
    public void syncFolder(String folder) {}

    @Override
    public long freeBytes() {
        return staging.freeBytes();
    }

    /** Stores a file of another disk, unless the bucket has one of that name. The server decides, in one step. */
    public synchronized boolean putIfAbsent(String path, DiskFile file) {
        return put(path, file, true);
    }

    private boolean store(String from, String to, boolean onlyIfAbsent) {
        try (DiskFile file = staging.open(from)) {
            if (!put(to, file, onlyIfAbsent)) {
                return false;
            }
        }
        staging.delete(from);
        return true;
    }

    private boolean put(String path, DiskFile file, boolean onlyIfAbsent) {
        // What is read back must come from the server.
        latest = null;
        boolean stored = bucket().put(path, file, onlyIfAbsent);
        learn(path, true);
        return stored;
    }

    private OptionalLong find(String path) {
        OptionalLong size = bucket().size(path);
        learn(path, size.isPresent());
        return size;
    }

    private void learn(String path, boolean present) {
        int slash = path.lastIndexOf('/');
        Listing listing = listings.get(path.substring(0, Math.max(0, slash)));
        if (listing == null) {
            return;
        }
        String name = path.substring(slash + 1);
        if (!present) {
            listing.names.remove(name);
        } else if (listing.names.ceiling(name) != null) {
            // A later name must come from the next listing, or that would skip what others stored before it.
            listing.names.add(name);
        }
    }

    private Bucket bucket() {
        if (bucket == null) {
            bucket = new Bucket(spec);
        }
        return bucket;
    }

    /** An object. The window holds a part of the one that is {@link #latest}. */
    private final class Stored implements DiskFile {
        final String path;
        final long size;
        final long foundNanos = System.nanoTime();
        private long windowStart;
        private long windowEnd;

        Stored(String path, long size) {
            this.path = path;
            this.size = size;
        }

        @Override
        public long size() {
            return size;
        }

        @Override
        public int read(long position, byte[] into, int offset, int length) {
            long end = Math.min(size, position + length);
            synchronized (BucketDisk.this) {
                for (long at = position; at < end; ) {
                    if (!equals(latest) || at < windowStart || at >= windowEnd) {
                        fill(at);
                    }
                    int count = (int) (Math.min(end, windowEnd) - at);
                    System.arraycopy(window, (int) (at - windowStart), into, offset + (int) (at - position), count);
                    at += count;
                }
            }
            return (int) Math.max(0, end - position);
        }

        /** Windows overlap a little, since a log's reader goes back to the start of an entry that it got half of. */
        private void fill(long position) {
            if (window.length == 0) {
                window = new byte[WINDOW_BYTES];
            }
            latest = this;
            windowStart = Math.max(0, position - WINDOW_BYTES / 16);
            windowEnd = windowStart;
            int length = (int) Math.min(WINDOW_BYTES, size - windowStart);
            bucket().read(path, windowStart, window, length);
            windowEnd += length;
        }

        @Override
        public void write(long position, byte[] bytes, int offset, int length) {
            throw new UnsupportedOperationException(path + " is stored, and cannot be changed");
        }

        @Override
        public void sync() {}

        @Override
        public void close() {}
    }
}
