package kestrel.log;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import kestrel.platform.DiskFile;
import org.jspecify.annotations.Nullable;

/** Puts a log's new entries on disk, for the log's write worker. */
final class SegmentWriter {
    /**
     * Entries to write.
     *
     * @param segment the start of the segment that they belong to
     */
    @SuppressWarnings("ArrayRecordComponent") // a view of a block's bytes, never compared
    record Piece(Cursor segment, long position, byte[] bytes, int offset, int length) {
        @SuppressWarnings("ReferenceEquality") // the very same block
        boolean isContinuedBy(Piece next) {
            return next.bytes == bytes
                    && next.offset == offset + length
                    && next.segment.position() == segment.position();
        }

        boolean isFollowedBy(Piece next) {
            return next.position == position + length && next.segment.position() == segment.position();
        }

        Piece extendedBy(int more) {
            return new Piece(segment, position, bytes, offset, length + more);
        }
    }

    private final Segments segments;
    private final Spares spares;
    private @Nullable DiskFile file;
    private long fileStart;
    private boolean fileIsNew;

    SegmentWriter(Segments segments, Spares spares) {
        this.segments = segments;
        this.spares = spares;
    }

    /**
     * Each write waits its turn at the device. So all the pieces that a sync waits for are gathered, or a log that is behind would
     * get no more for each turn than background work does. Other writes are background work themselves.
     */
    synchronized void write(List<Piece> pieces, boolean thenSync) {
        for (int next = 0; next < pieces.size(); ) {
            Piece first = pieces.get(next);
            List<ByteBuffer> parts = new ArrayList<>(2);
            long room = thenSync ? Long.MAX_VALUE : DiskFile.PIECE_BYTES;
            do {
                Piece piece = pieces.get(next++);
                parts.add(ByteBuffer.wrap(piece.bytes(), piece.offset(), piece.length()));
                room -= piece.length();
            } while (next < pieces.size() && pieces.get(next).length() <= room && pieces.get(next - 1).isFollowedBy(pieces.get(next)));
            long offset =
                    Segments.HEADER_BYTES + first.position() - first.segment().position();
            fileFor(first.segment()).writeGathered(offset, parts);
        }
        if (thenSync) {
            sync();
        }
    }

    /** Syncs first, so that nothing written is left in doubt. */
    synchronized void close() {
        if (file != null) {
            sync();
            file.close();
            file = null;
        }
    }

    /**
     * Runs a change to the file that is being appended to. Appends write their last block again from memory, so none may run
     * meanwhile, and the next must read that block afresh.
     */
    synchronized long between(LongSupplier change) {
        close();
        return change.getAsLong();
    }

    private DiskFile fileFor(Cursor segment) {
        if (file == null || fileStart != segment.position()) {
            close();
            fileStart = segment.position();
            fileIsNew = !segments.starts().contains(fileStart);
            if (fileIsNew) {
                try (DiskFile begun = segments.begin(segment, spares.take())) {
                    begun.sync();
                }
            }
            file = segments.folder().disk().openForAppends(segments.path(fileStart));
        }
        return file;
    }

    private void sync() {
        if (file != null) {
            file.sync();
            if (fileIsNew) {
                segments.folder().sync();
                fileIsNew = false;
            }
        }
    }
}
