package kestrel.pipeline;

import java.util.Objects;
import kestrel.log.Cursor;
import kestrel.log.Folder;
import kestrel.log.Mark;
import kestrel.log.Segments;

/**
 * How far this replica has read its archive back, kept through restarts. The first pass after a start, which searches wait for, begins
 * near there, so it takes no longer as the venue ages. No other copy is let go on its word: see {@link ArchiveScrubber#owesFullPass}.
 * Only the archive's worker calls this.
 */
record VerifiedPoint(Mark mark, long segmentBytes) {
    /** A start reads these again, since a crash of the storage is likeliest to have cost the latest. */
    private static final int SEGMENTS_READ_AGAIN = 64;

    VerifiedPoint(Folder marks, long segmentBytes) {
        this(new Mark(marks, ".verified" + ArchiveVisits.MARK), segmentBytes);
    }

    /** What to keep of a position. It moves in large steps, since each costs a sync. */
    long coarse(long verified) {
        long step = SEGMENTS_READ_AGAIN * segmentBytes;
        return Math.max(0, verified / step - 1) * step;
    }

    /** Passes over the files before the point, as far as the listing shows that none is missing. */
    Cursor skip(Cursor first, Segments files) {
        long reached = first.position();
        if (!files.starts().contains(reached)) {
            return first;
        }
        for (long start :
                files.starts().subSet(reached, Math.max(reached, mark.get().orElse(0)))) {
            if (start / segmentBytes > reached / segmentBytes + 1 && files.fileEnd(reached) < start) {
                break;
            }
            reached = start;
        }
        return reached == first.position() ? first : Objects.requireNonNullElse(files.startCursor(reached), first);
    }
}
