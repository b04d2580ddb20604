package kestrel.bucket;

import java.io.FileNotFoundException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.OptionalLong;
import java.util.TreeSet;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import kestrel.platform.Disk;
import kestrel.platform.DiskFile;

/**
 * A bucket, as a disk for files that are written once. A new file is on a local disk until it is renamed, which stores
 * it for good. Stored files can be read and replaced, but not changed or deleted. Safe from any thread; a file belongs to
 * the thread that opened it.
 */
public final class BucketDisk implements Disk {
    private static final long LEAST_RELIST_NANOS = 10_000_000_000L;
    private static final int REST_PER_RELIST = 50;

    private static final int READS_AT_ONCE = 32;

    /** For all of a process's buckets. They start as they are first needed, and stay, since each has buffers of its own. */
    private static final ExecutorService READERS = Executors.newFixedThreadPool(
            READS_AT_ONCE,
            Thread.ofPlatform().name("bucket-reader-", 0).daemon().factory());

    static {
        // The JDK keeps only five idle connections to a server, and each new one costs a handshake.
        System.getProperties().putIfAbsent("http.maxConnections", String.valueOf(2 * READS_AT_ONCE));
    }

    /** New files sort last, so between full listings only the end of a folder is asked for. */
    private record Listing(NavigableSet<String> names, long relistAtNanos) {}

    /** What one thread has. An upload or a long scan on another neither holds it up nor evicts what it read. */
    private record Lane(Bucket bucket, ReadAhead reads, Map<String, Listing> listings) {}

    private final BucketSpec spec;
    private final Disk staging;
    private final ThreadLocal<Lane> lanes;

    /** Loads no library and sends nothing until it is used. */
    public BucketDisk(BucketSpec spec, Disk staging) {
        this.spec = spec;
        this.staging = staging;
        lanes = ThreadLocal.withInitial(() -> {
            Bucket bucket = new Bucket(spec);
            return new Lane(bucket, new ReadAhead(bucket), new HashMap<>());
        });
    }

    public BucketSpec spec() {
        return spec;
    }

    @Override
    public DiskFile open(String path) {
        if (staging.exists(path)) {
            return staging.open(path);
        }
        return lanes.get()
                .reads
                .open(
                        path,
                        () -> find(path)
                                .orElseThrow(() -> new UncheckedIOException(
                                        "cannot open " + spec + "/" + path + ": no such object",
                                        new FileNotFoundException(path))));
    }

    @Override
    public DiskFile create(String path) {
        return staging.create(path);
    }

    @Override
    public boolean exists(String path) {
        return staging.exists(path) || find(path).isPresent();
    }

    /** Only stored files. One that another process stores among older ones may be missing for a while. */
    @Override
    public List<String> list(String folder) {
        Listing listing = lanes.get().listings.get(folder);
        long startNanos = System.nanoTime();
        if (listing == null || listing.names.isEmpty() || startNanos - listing.relistAtNanos > 0) {
            NavigableSet<String> names = new TreeSet<>(bucket().list(folder, ""));
            long restNanos = Math.max(LEAST_RELIST_NANOS, REST_PER_RELIST * (System.nanoTime() - startNanos));
            listing = new Listing(names, startNanos + restNanos);
            lanes.get().listings.put(folder, listing);
        } else {
            listing.names.addAll(bucket().list(folder, listing.names.last()));
        }
        return topNames(listing.names);
    }

    @Override
    public List<String> listFoldersAfresh(String folder) {
        return topNames(new TreeSet<>(bucket().listShallow(folder)));
    }

    private static List<String> topNames(NavigableSet<String> paths) {
        return paths.stream()
                .map(name -> name.contains("/") ? name.substring(0, name.indexOf('/')) : name)
                .distinct()
                .toList();
    }

    /** Of a folder's stored files, by name. Opening each would cost a request. */
    public Map<String, Long> sizes(String folder) {
        Map<String, Long> sizes = new HashMap<>();
        bucket().sizes(folder).forEach(file -> sizes.put(file.getKey(), file.getValue()));
        return sizes;
    }

    @Override
    public void forgetListing(String folder) {
        lanes.get().listings.remove(folder);
    }

    @Override
    public void rename(String from, String to) {
        store(from, to, false);
    }

    @Override
    public boolean renameIfAbsent(String from, String to) {
        return store(from, to, true);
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
    public boolean canChangeFiles() {
        return false;
    }

    @Override
    public int readsAtOnce() {
        return READS_AT_ONCE;
    }

    @Override
    public void tryAtOnce(List<Runnable> tasks) {
        try {
            READERS.invokeAll(tasks.stream().map(Executors::callable).toList());
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    @Override
    public long freeBytes() {
        return staging.freeBytes();
    }

    @Override
    public long capacityBytes() {
        return staging.capacityBytes();
    }

    /** Stores a file of another disk, unless the bucket has one of that name. The server decides, in one step. */
    public boolean putIfAbsent(String path, DiskFile file) {
        return put(path, file, true);
    }

    /** A file that could not be stored is deleted. Its writer makes a new one to try again, and they would fill the local disk. */
    private boolean store(String from, String to, boolean onlyIfAbsent) {
        try (DiskFile file = staging.open(from)) {
            // Asking first saves an upload, when the other twin has been quicker.
            if ((onlyIfAbsent && find(to).isPresent()) || !put(to, file, onlyIfAbsent)) {
                return false;
            }
        } catch (UncheckedIOException e) {
            staging.delete(from);
            throw e;
        }
        staging.delete(from);
        return true;
    }

    private boolean put(String path, DiskFile file, boolean onlyIfAbsent) {
        // What is read back must come from the server.
        lanes.get().reads.forget();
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
        Listing listing = lanes.get().listings.get(path.substring(0, Math.max(0, slash)));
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
        return lanes.get().bucket;
    }
}
