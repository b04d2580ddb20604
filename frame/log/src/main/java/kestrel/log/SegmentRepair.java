package kestrel.log;

import java.util.Objects;
import kestrel.platform.DiskFile;

/** Changes a log's files below its end. Only the log's upkeep worker calls this. */
final class SegmentRepair {
    private static final String SPLITTING = "splitting.partial";

    private SegmentRepair() {}

    /** Returns how far it wrote. */
    static long overwrite(Segments segments, LogOptions options, Block block, long limit) {
        long position = block.start();
        Long start = segments.starts().floor(position);
        if (start == null || position >= limit) {
            return position;
        }
        Cursor cursor = new Cursor(position, block.chainAt(position));
        Long next = segments.starts().higher(position);
        boolean fillsLongHole = next != null && options.startsSegment(start, position);
        if (fillsLongHole || !segments.folder().disk().exists(segments.path(start))) {
            segments.beginDurably(cursor);
            start = position;
        }
        long end = Math.min(block.end(), next == null ? limit : Math.min(limit, next));
        write(segments, start, block, end);
        return end;
    }

    /** Writes a block's entries up to {@code end}, and the chain before them, into the segment at {@code start}. */
    static void write(Segments segments, long start, Block block, long end) {
        long position = block.start();
        try (DiskFile file = segments.folder().disk().open(segments.path(start))) {
            if (position == start) {
                segments.writeHeader(file, new Cursor(position, block.chainAt(position)));
            }
            long offset = Segments.HEADER_BYTES + position - start - Block.CHAIN_BYTES;
            file.write(offset, block.array(), 0, (int) (end - position) + Block.CHAIN_BYTES);
            file.sync();
        }
    }

    /** Makes a segment start at a cursor inside another, with all that the other's file holds from there on. */
    static void split(Segments segments, Cursor at) {
        Folder folder = segments.folder();
        long start = Objects.requireNonNull(segments.starts().floor(at.position()));
        long next = Objects.requireNonNull(segments.starts().higher(at.position()));
        long length = Math.min(next, segments.fileEnd(at.position())) - at.position();
        if (length <= 0) {
            segments.beginDurably(at);
            return;
        }
        byte[] piece = new byte[DiskFile.PIECE_BYTES];
        try (DiskFile from = folder.disk().open(segments.path(start));
                DiskFile to = folder.disk().create(folder.file(SPLITTING))) {
            segments.writeHeader(to, at);
            for (long done = 0; done < length; done += piece.length) {
                long offset = Segments.HEADER_BYTES + done;
                int count = from.read(
                        offset + at.position() - start, piece, 0, (int) Math.min(piece.length, length - done));
                to.write(offset, piece, 0, count);
            }
            to.sync();
        }
        try (DiskFile begun = segments.begin(at, folder.file(SPLITTING))) {
            begun.sync();
        }
        folder.sync();
    }
}
