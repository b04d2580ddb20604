package kestrel.log;

import java.util.Objects;
import kestrel.platform.Disk;
import kestrel.platform.DiskFile;
import org.jspecify.annotations.Nullable;

/** Writes a run of entries to an {@link Archive}: into one of its files, or as a new file that appears whole. Every call blocks. */
public final class ArchiveWriter {
    /** Each sync of a growing file commits the file system's journal, and each large one holds up the log's own. */
    private static final int GROWING_SYNC_BYTES = 1 << 20;

    private static final int PROBE_BYTES = 4096;
    private static final long NO_LIMIT = Long.MAX_VALUE;

    private final Segments stored;
    private final Disk disk;
    private final String path;
    private final long fileStart;
    private final Cursor first;
    private final int syncBytes;
    /**
     * Where the file ends that a new one replaces. Replacing cannot be made conditional, so replicas that do it at once must all
     * write the same bytes, or the last could undo a longer file that another has trimmed its log by.
     */
    private final long limit;

    private long end;
    private long synced;
    private boolean full;

    private ArchiveWriter(Segments stored, String path, long fileStart, Cursor first, boolean grows, long limit) {
        this.stored = stored;
        this.path = path;
        this.fileStart = fileStart;
        this.first = first;
        this.limit = limit;
        disk = stored.folder().disk();
        syncBytes = grows ? GROWING_SYNC_BYTES : 0;
        end = first.position();
        synced = end;
    }

    static ArchiveWriter inPlace(Segments stored, long fileStart, Cursor first) {
        return new ArchiveWriter(stored, stored.path(fileStart), fileStart, first, true, NO_LIMIT);
    }

    static ArchiveWriter ofNewFile(Segments stored, String path, Cursor first, boolean grows) {
        long start = first.position();
        long limit = stored.starts().contains(start)
                ? Math.min(
                        stored.fileEnd(start),
                        Objects.requireNonNullElse(stored.starts().higher(start), NO_LIMIT))
                : NO_LIMIT;
        // A file left under this name may also be linked into the archive, so it must not be emptied.
        stored.folder().disk().delete(path);
        stored.folder().disk().create(path).close();
        return new ArchiveWriter(stored, path, start, first, grows, limit);
    }

    /** Takes the entries that follow those before, unless it {@link #isFull}. */
    public void add(Block entries) {
        long from = end;
        if (!full) {
            end = entries.end() <= limit ? entries.end() : lastEndWithinLimit(entries);
            full = entries.end() >= limit;
        }
        if (end == from) {
            return;
        }
        try (DiskFile file = disk.open(path)) {
            if (from == fileStart) {
                stored.writeHeader(file, first);
            }
            file.write(
                    Segments.HEADER_BYTES + from - fileStart, entries.array(), Block.CHAIN_BYTES, (int) (end - from));
            if (end - synced >= (kestrel.protocol.Probe.on(0) ? 16L * syncBytes : syncBytes)) {
                file.sync();
                synced = end;
            }
        }
    }

    /** A file has one entry at least. */
    private long lastEndWithinLimit(Block entries) {
        Entry entry = new Entry();
        long at = entries.start();
        while (at < entries.end() && (entry.read(entries, at).end() <= limit || at == fileStart)) {
            at = entry.end();
        }
        return at;
    }

    /** Whether it has all of the file that it replaces. What follows belongs in the next. */
    boolean isFull() {
        return full;
    }

    boolean wouldShorten() {
        return limit != NO_LIMIT && !full;
    }

    /**
     * Makes it durable. Returns false, and drops a new file, if another replica has meanwhile stored one that starts there. That one
     * may be longer, and the other may already have trimmed its log by it.
     */
    public boolean keep() {
        String name = stored.path(fileStart);
        boolean kept = true;
        sync(disk, path);
        if (!path.equals(name) && !disk.renameIfAbsent(path, name)) {
            kept = limit != NO_LIMIT && !stored.readAfter(first, Long.MAX_VALUE, PROBE_BYTES, new Block(0));
            if (kept) {
                disk.rename(path, name);
            } else {
                disk.delete(path);
            }
        }
        stored.folder().sync();
        return kept;
    }

    static void sync(Segments stored, @Nullable Long fileStart) {
        sync(stored.folder().disk(), stored.path(Objects.requireNonNull(fileStart)));
    }

    private static void sync(Disk disk, String path) {
        try (DiskFile file = disk.open(path)) {
            file.sync();
            file.forgetCached();
        }
    }
}
