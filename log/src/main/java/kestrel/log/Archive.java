package kestrel.log;

import kestrel.platform.DiskFile;

/**
 * Sealed segments that are kept for good, away from the service's disk. Both twins may share one. Every call blocks,
 * and throws {@code UncheckedIOException} while the archive cannot be reached.
 */
public final class Archive {
    private final Folder folder;
    private final String partialName;

    public Archive(Folder folder, String processName) {
        this.folder = folder;
        this.partialName = processName + ".partial";
    }

    /** As {@link Segments#readAfter}. */
    public boolean readAfter(Cursor cursor, long limit, int wantedBytes, Block into) {
        return new Segments(folder).readAfter(cursor, limit, wantedBytes, into);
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
                    int length = (int) (scratch.end() - scratch.start());
                    file.write(
                            Segments.HEADER_BYTES + scratch.start() - missing.position(),
                            scratch.array(),
                            Block.CHAIN_BYTES,
                            length);
                    file.sync();
                    cursor = scratch.endCursor();
                }
            }
            folder.disk().rename(folder.file(partialName), stored.path(missing.position()));
        }
        // Also when the other twin stored it, whose rename may not be durable yet.
        folder.sync();
        return new Segments(folder).scan(first, end, scratch).position() == end;
    }
}
