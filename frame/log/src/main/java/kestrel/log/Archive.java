package kestrel.log;

import kestrel.platform.DiskFile;

/**
 * Sealed segments that are kept for good, away from the service's disk. Both twins may share one. Every call blocks,
 * and throws {@code UncheckedIOException} while the archive cannot be reached.
 */
public final class Archive {
    private static final int PROBE_BYTES = 4096;

    private final Folder folder;
    private final String partialName;
    private final String patchName;

    public Archive(Folder folder, String processName) {
        this.folder = folder;
        this.partialName = processName + ".partial";
        this.patchName = processName + ".patch";
    }

    /** As {@link Segments#readAfter}. */
    public boolean readAfter(Cursor cursor, long limit, int wantedBytes, Block into) {
        return new Segments(folder).readAfter(cursor, limit, wantedBytes, into);
    }

    /** Whether its folder is there. A bucket has no folders, and fails while it is away. */
    public boolean exists() {
        return !folder.disk().canChangeFiles() || folder.disk().exists(folder.path());
    }

    /** The files as they are now. */
    public Segments segments() {
        return new Segments(folder);
    }

    /** The same, from a full listing, which in a bucket is slow. Nothing counts as missing until this lacks it too. */
    public Segments relisted() {
        folder.disk().forgetListing(folder.path());
        return segments();
    }

    /** Where the file that should hold a position ends, judged by its size, or zero if there is none. */
    public long fileEnd(long position) {
        return segments().fileEnd(position);
    }

    /** Adds entries from another copy to a new file that starts at {@code first}. It counts only after {@link #keep}. */
    public void patch(Cursor first, Block entries) {
        boolean begins = entries.start() == first.position();
        String path = folder.file(patchName);
        try (DiskFile file = begins ? createAfresh(path) : folder.disk().open(path)) {
            if (begins) {
                segments().writeHeader(file, first);
            }
            append(file, first.position(), entries);
        }
    }

    /** From {@code first} on, the patch takes the place of a file in which those entries cannot be read. */
    public void keep(Cursor first) {
        publish(folder.file(patchName), first);
        folder.sync();
    }

    /** Copies the segment that starts at {@code start}. Returns true once it has been read back whole. */
    public boolean store(Segments from, long start, long end, Block scratch) {
        Cursor first = from.startCursor(start);
        return first != null && store(from, first, end, scratch);
    }

    boolean store(Segments from, Cursor first, long end, Block scratch) {
        Segments stored = new Segments(folder);
        Cursor missing = stored.scan(first, end, scratch);
        if (missing.position() < end) {
            Cursor cursor = missing;
            try (DiskFile file = createAfresh(folder.file(partialName))) {
                stored.writeHeader(file, missing);
                while (cursor.position() < end) {
                    if (!from.readAfter(cursor, end, scratch.capacity(), scratch)) {
                        return false;
                    }
                    append(file, missing.position(), scratch);
                    cursor = scratch.endCursor();
                }
            }
            if (!publish(folder.file(partialName), missing)) {
                return store(from, first, end, scratch);
            }
        }
        // Also when the other twin stored it, whose rename may not be durable yet.
        folder.sync();
        return new Segments(folder).scan(first, end, scratch).position() == end;
    }

    /** A file left under this name may also be linked into the archive, so it must not be emptied. */
    private DiskFile createAfresh(String path) {
        folder.disk().delete(path);
        return folder.disk().create(path);
    }

    /**
     * Returns false, and drops the file, if the twin has meanwhile stored one that starts there. That one may be longer,
     * and the twin may already have trimmed its log by it.
     */
    private boolean publish(String path, Cursor first) {
        String name = segments().path(first.position());
        if (folder.disk().renameIfAbsent(path, name)) {
            return true;
        }
        if (readAfter(first, Long.MAX_VALUE, PROBE_BYTES, new Block(PROBE_BYTES))) {
            folder.disk().delete(path);
            return false;
        }
        folder.disk().rename(path, name);
        return true;
    }

    private static void append(DiskFile file, long fileStart, Block entries) {
        write(file, fileStart, entries);
        file.sync();
    }

    static void write(DiskFile file, long fileStart, Block entries) {
        int length = (int) (entries.end() - entries.start());
        file.write(Segments.HEADER_BYTES + entries.start() - fileStart, entries.array(), Block.CHAIN_BYTES, length);
    }
}
