package kestrel.log;

import kestrel.platform.DiskFile;

/** Changes a log's files below its end. Only the log's upkeep worker calls this. */
final class SegmentRepair {
    private SegmentRepair() {}

    /**
     * Writes a damaged header again without another copy's help, if the segment's entries lead to the next segment's
     * header, which proves them.
     */
    static void mendHeader(Segments segments, LogOptions options, long start) {
        Long next = segments.starts().higher(start);
        if (next == null
                || !segments.starts().contains(start)
                || !segments.folder().disk().exists(segments.path(start))
                || segments.startCursor(start) != null) {
            return;
        }
        Block block = new Block(0);
        try (DiskFile file = segments.folder().disk().open(segments.path(start))) {
            if (!block.load(file, Segments.HEADER_BYTES, start, options.blockBytes(), next - start)
                    || block.isEmpty()) {
                return;
            }
            Cursor first = new Cursor(start, block.chainAt(start));
            if (segments.scan(block.endCursor(), next, block).equals(segments.startCursor(next))) {
                segments.writeHeader(file, first);
                file.sync();
            }
        }
    }

    static void overwrite(Segments segments, LogOptions options, Block block, long limit) {
        long position = block.start();
        Long start = segments.starts().floor(position);
        if (start == null || position >= limit) {
            return;
        }
        Cursor cursor = new Cursor(position, block.chainAt(position));
        Long next = segments.starts().higher(position);
        boolean fillsLongHole = next != null && options.startsSegment(start, position);
        if (fillsLongHole || !segments.folder().disk().exists(segments.path(start))) {
            segments.beginDurably(cursor);
            start = position;
        }
        long end = Math.min(block.end(), next == null ? limit : Math.min(limit, next));
        try (DiskFile file = segments.folder().disk().open(segments.path(start))) {
            if (position == start) {
                segments.writeHeader(file, cursor);
            }
            long offset = Segments.HEADER_BYTES + position - start - Block.CHAIN_BYTES;
            file.write(offset, block.array(), 0, (int) (end - position) + Block.CHAIN_BYTES);
            file.sync();
        }
    }
}
