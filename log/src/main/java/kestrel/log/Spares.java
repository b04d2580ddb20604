package kestrel.log;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import kestrel.platform.DiskFile;
import org.jspecify.annotations.Nullable;

/** Pre-written files that wait to become segments. One thread adds them and another takes them. */
final class Spares {
    private static final String SUFFIX = ".spare";
    private static final byte[] ZEROS = new byte[256 * 1024];

    private final Folder folder;
    private final LogOptions options;
    private final Queue<String> ready = new ConcurrentLinkedQueue<>();
    private long nextNumber;

    Spares(Folder folder, LogOptions options) {
        this.folder = folder;
        this.options = options;
        for (long number : folder.numbers(SUFFIX)) {
            ready.add(folder.numbered(number, SUFFIX));
            nextNumber = number + 1;
        }
    }

    @Nullable
    String take() {
        return ready.poll();
    }

    int count() {
        return ready.size();
    }

    boolean needsOne() {
        return options.spareSegments() > 0 && ready.isEmpty();
    }

    /** Takes over a segment's file, or deletes it if there are enough. */
    void recycle(Segments segments, long start) {
        String spare = ready.size() < options.spareSegments() ? folder.numbered(nextNumber++, SUFFIX) : null;
        segments.remove(start, spare);
        // Otherwise power loss could bring the old name back on the file's new contents, or undo this removal and
        // keep a later one, which would look like a hole.
        folder.sync();
        if (spare != null) {
            ready.add(spare);
        }
    }

    /** Writes a new one, syncing piece by piece so that a log's own sync never waits behind much of it. */
    void prepare() {
        String spare = folder.numbered(nextNumber++, SUFFIX);
        // Room for the entry that ends a segment, but little beside the segment, since disk budgets don't count it.
        long slack = Math.min(options.blockBytes(), options.segmentBytes() / 32);
        long size = Segments.HEADER_BYTES + slack + options.segmentBytes();
        try (DiskFile file = folder.disk().create(spare)) {
            for (long offset = 0; offset < size; offset += ZEROS.length) {
                file.write(offset, ZEROS, 0, (int) Math.min(ZEROS.length, size - offset));
                file.sync();
            }
        }
        ready.add(spare);
    }
}
