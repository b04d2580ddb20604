package kestrel.log;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import kestrel.platform.DiskFile;
import org.jspecify.annotations.Nullable;

/**
 * A pool of pre-written files that become a log's next segments, so that appending and syncing need not allocate disk
 * blocks. Trimmed segments are recycled into it. One thread adds files and another takes them.
 */
final class Spares {
    private static final boolean NO_ZEROS = System.getenv("KP_NOZEROS") != null;
    private static final String SUFFIX = ".spare";
    private static final byte[] ZEROS = new byte[DiskFile.PIECE_BYTES];

    private final Folder folder;
    private final LogOptions options;
    private final Queue<String> ready = new ConcurrentLinkedQueue<>();
    private long nextNumber;
    private String preparing = "";
    private long preparedBytes;

    Spares(Folder folder, LogOptions options) {
        this.folder = folder;
        this.options = options;
        for (long number : folder.numbers(SUFFIX)) {
            if (ready.size() < options.spareSegments()) {
                ready.add(folder.numbered(number, SUFFIX));
            } else {
                folder.disk().discard(folder.numbered(number, SUFFIX));
            }
            nextNumber = number + 1;
        }
    }

    /** They hold nothing, so an operator who is short of disk may have deleted some. */
    @Nullable
    String take() {
        String spare = ready.poll();
        return spare == null || folder.disk().exists(spare) ? spare : take();
    }

    int count() {
        return ready.size();
    }

    boolean needsOne() {
        return !NO_ZEROS && options.prewrites() && ready.isEmpty();
    }

    /** Takes over a segment's file, or deletes it if there are enough. */
    void recycle(Segments segments, long start) {
        boolean wanted = ready.size() < options.spareSegments() && folder.disk().exists(segments.path(start));
        String spare = wanted ? folder.numbered(nextNumber++, SUFFIX) : null;
        segments.remove(start, spare);
        // Otherwise power loss could bring the old name back on the file's new contents, or undo this removal and
        // keep a later one, which would look like a hole.
        folder.sync();
        if (spare != null) {
            ready.add(spare);
        }
    }

    /**
     * Writes more of a new one, keeping ahead of a segment that holds {@code segmentUsed} bytes. Spreading the work
     * like this means that a log's own sync never waits behind much of it.
     */
    void prepare(long segmentUsed) {
        if (preparedBytes == 0 || !folder.disk().exists(preparing)) {
            preparedBytes = 0;
            preparing = folder.numbered(nextNumber++, SUFFIX);
            folder.disk().create(preparing).close();
        }
        // Room for the entry that ends a segment, but little beside the segment, since disk budgets don't count it.
        long slack = Math.min(options.blockBytes(), options.segmentBytes() / 32);
        long size = Segments.HEADER_BYTES + slack + options.segmentBytes();
        long wanted = Math.min(size, segmentUsed * 3 / 2);
        try (DiskFile file = folder.disk().openForAppends(preparing)) {
            do {
                int length = (int) Math.min(ZEROS.length, size - preparedBytes);
                file.write(preparedBytes, ZEROS, 0, length);
                preparedBytes += length;
            } while (preparedBytes < wanted);
            if (preparedBytes == size) {
                file.sync();
            }
        }
        if (preparedBytes == size) {
            preparedBytes = 0;
            ready.add(preparing);
        }
    }
}
