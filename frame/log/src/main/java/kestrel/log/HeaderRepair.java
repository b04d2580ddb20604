package kestrel.log;

import java.util.List;
import java.util.Objects;
import kestrel.platform.DiskFile;
import org.jspecify.annotations.Nullable;

/** Writes a segment's damaged header again without another replica's help. Only the log's workers call this. */
final class HeaderRepair {
    private final Segments segments;
    private final int blockBytes;
    private final Cursor stored;
    private final Block block = new Block(0);

    /** {@code stored} is where the files are known to end. */
    HeaderRepair(Segments segments, LogOptions options, Cursor stored) {
        this.segments = segments;
        this.blockBytes = options.blockBytes();
        this.stored = stored;
    }

    /** {@code known} is the segment's first cursor, if earlier entries or the header itself have given that. */
    void repair(long start, @Nullable Cursor known) {
        if (!segments.starts().contains(start) || !exists(start) || start >= stored.position()) {
            return;
        }
        try (DiskFile file = open(start)) {
            List<Cursor> claims = Segments.claimedStarts(file, start);
            Cursor first = known != null ? known : segments.readHeader(file, start);
            if (first == null) {
                // A recycled file's old entries follow on from its old header too, so a claim needs more proof.
                first = claims.stream()
                        .distinct()
                        .filter(this::leadsToProof)
                        .findFirst()
                        .orElse(null);
            }
            boolean intact = segments.readHeader(file, start) != null
                    && claims.stream().distinct().count() == 1;
            if (first != null && !intact && loadFirstEntries(file, first)) {
                segments.writeHeader(file, first);
                file.sync();
            }
        }
    }

    /** For the segment that starts where the files end. On the log's writer, which may be about to add to it. */
    void repairEmpty() {
        long start = stored.position();
        if (segments.starts().contains(start) && exists(start)) {
            try (DiskFile file = open(start)) {
                if (!stored.equals(segments.readHeader(file, start))) {
                    segments.writeHeader(file, stored);
                    file.sync();
                }
            }
        }
    }

    /** Whether the entries lead, across any more damaged headers, to an intact one or to the end of the files. */
    private boolean leadsToProof(Cursor first) {
        Cursor at = first;
        while (exists(at.position())) {
            long end = endOf(at.position());
            try (DiskFile file = open(at.position())) {
                if (!loadFirstEntries(file, at)) {
                    return false;
                }
            }
            at = segments.scan(block.endCursor(), end, block);
            Cursor proof = end == stored.position() ? stored : segments.startCursor(end);
            if (proof != null || at.position() != end) {
                return at.equals(proof);
            }
        }
        return false;
    }

    private boolean loadFirstEntries(DiskFile file, Cursor first) {
        block.loadAfter(file, Segments.HEADER_BYTES, first, blockBytes, endOf(first.position()) - first.position());
        return !block.isEmpty();
    }

    private long endOf(long start) {
        return Math.min(
                stored.position(), Objects.requireNonNullElse(segments.starts().higher(start), Long.MAX_VALUE));
    }

    private boolean exists(long start) {
        return segments.folder().disk().exists(segments.path(start));
    }

    private DiskFile open(long start) {
        return segments.folder().disk().open(segments.path(start));
    }
}
