package kestrel.log;

import java.util.Collections;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import kestrel.platform.DiskFile;
import org.jspecify.annotations.Nullable;

/** One log in several archives. It is read from whichever has entries that follow on, so damage in one does no harm. Every call blocks. */
public final class SegmentCopies {
    /** A log's sync can wait behind each piece. */
    private static final int PIECE_BYTES = 256 * 1024;

    private final List<Segments> copies;
    private final NavigableSet<Long> starts = new TreeSet<>();

    public SegmentCopies(List<Segments> copies) {
        this.copies = copies;
        copies.forEach(copy -> starts.addAll(copy.starts()));
    }

    public NavigableSet<Long> starts() {
        return Collections.unmodifiableNavigableSet(starts);
    }

    /** As {@link Segments#startCursor}. */
    public @Nullable Cursor startCursor(long start) {
        return copies.stream()
                .filter(copy -> copy.starts().contains(start))
                .flatMap(copy -> Stream.ofNullable(copy.startCursor(start)))
                .findFirst()
                .orElse(null);
    }

    /** As {@link Segments#readAfter}. */
    public boolean readAfter(Cursor cursor, long limit, Block into) {
        return copies.stream().anyMatch(copy -> copy.readAfter(cursor, limit, PIECE_BYTES, into));
    }

    /** Durably writes a segment for another folder, as far as any copy has it, and returns that position. */
    public long write(long start, long end, Folder to, DiskFile file) {
        Cursor at = startCursor(start);
        if (at == null) {
            return start;
        }
        Segments.writeHeader(to, file, at);
        for (Block block = new Block(0); readAfter(at, end, block); at = block.endCursor()) {
            file.write(Segments.HEADER_BYTES + at.position() - start, block.array(), Block.CHAIN_BYTES, (int)
                    (block.end() - at.position()));
            file.sync();
        }
        return at.position();
    }
}
