package kestrel.log;

import kestrel.platform.DiskFile;

/**
 * Sealed segments that are kept for good, away from the service's disk. Both twins may share one. Every call blocks,
 * and throws {@code UncheckedIOException} while the archive cannot be reached.
 */
public final class Archive {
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

    /** The files as they are now. */
    public Segments segments() {
        return new Segments(folder);
    }

    /** Where the file that should hold a position ends, judged by its size, or zero if there is none. */
    public long fileEnd(long position) {
        Segments stored = segments();
        Long start = stored.starts().floor(position);
        if (start == null) {
            return 0;
        }
        try (DiskFile file = folder.disk().open(stored.path(start))) {
            return start + file.size() - Segments.HEADER_BYTES;
        }
    }

    /** Adds entries from another copy to a new file that starts at {@code first}. It counts only after {@link #keep}. */
    public void patch(Cursor first, Block entries) {
        boolean begins = entries.start() == first.position();
        String path = folder.file(patchName);
        try (DiskFile file = begins ? folder.disk().create(path) : folder.disk().open(path)) {
            if (begins) {
                segments().writeHeader(file, first);
            }
            append(file, first, entries);
        }
    }

    /** From {@code first} on, the patch takes the place of whatever file held those entries. */
    public void keep(Cursor first) {
        folder.disk().rename(folder.file(patchName), segments().path(first.position()));
        folder.sync();
    }

    /** Copies the segment that starts at {@code start}. Returns true once it has been read back whole. */
    public boolean store(Segments from, long start, long end, Block scratch) {
        Cursor first = from.startCursor(start);
        if (first == null) {
            return false;
        }
        Segments stored = new Segments(folder);
        Cursor missing = stored.scan(first, end, scratch);
        if (missing.position() < end) {
            Cursor cursor = missing;
            try (DiskFile file = folder.disk().create(folder.file(partialName))) {
                stored.writeHeader(file, missing);
                while (cursor.position() < end) {
                    if (!from.readAfter(cursor, end, scratch.capacity(), scratch)) {
                        return false;
                    }
                    append(file, missing, scratch);
                    cursor = scratch.endCursor();
                }
            }
            folder.disk().rename(folder.file(partialName), stored.path(missing.position()));
        }
        // Also when the other twin stored it, whose rename may not be durable yet.
        folder.sync();
        return new Segments(folder).scan(first, end, scratch).position() == end;
    }

    private static void append(DiskFile file, Cursor first, Block entries) {
        int length = (int) (entries.end() - entries.start());
        file.write(
                Segments.HEADER_BYTES + entries.start() - first.position(), entries.array(), Block.CHAIN_BYTES, length);
        file.sync();
    }
}
