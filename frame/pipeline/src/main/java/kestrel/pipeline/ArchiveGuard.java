package kestrel.pipeline;

import kestrel.log.Archive;
import kestrel.log.Mark;
import kestrel.log.Segments;
import org.jspecify.annotations.Nullable;

/**
 * Checks, before a replica writes to its archive and trims its log, that the folder is the real archive and has not
 * lost its end. An unmounted or older copy of the storage would otherwise get the only copy of some entries. Only the
 * archive's worker calls this.
 */
final class ArchiveGuard {
    private final Archive archive;
    private final ArchiveVisits visits;
    /** Exists once this replica has used an archive, and says how far it has itself stored one. Null where files expire, and may all go. */
    private final @Nullable Mark mark;

    private final boolean isLedger;
    private boolean marked;

    ArchiveGuard(Archive archive, ArchiveVisits visits, @Nullable Mark mark, boolean isLedger) {
        this.visits = visits;
        this.archive = archive;
        this.mark = mark;
        this.isLedger = isLedger;
    }

    /** Whether entries from a position on may be written. An archive of the funds log may start anywhere. */
    boolean mayWrite(long position) {
        return visits.isThere()
                && (mark == null || archive.exists() || (mark.get().isEmpty() && (position == 0 || !isLedger)));
    }

    /** Whether a segment may leave the log for it: it must have what it had, or all that comes before the segment. */
    boolean mayAdd(long start) {
        if (mark == null) {
            return visits.isThere();
        }
        Segments stored = archive.segments();
        return mayWrite(start)
                && (reaches(stored, mark.get().orElse(0))
                        || (start == 0 ? !stored.starts().isEmpty() : reaches(stored, start)));
    }

    /** Before storing. Returns false if the archive has gone meanwhile. */
    boolean claim() {
        return visits.claim();
    }

    void onRead() {
        if (!marked) {
            var _ = onStored(0);
        }
    }

    /** Returns false if the archive has gone meanwhile. */
    boolean onStored(long end) {
        if (!visits.onUse()) {
            return false;
        }
        if (mark != null) {
            mark.set(Math.max(end, mark.get().orElse(0)));
        }
        marked = true;
        return true;
    }

    private static boolean reaches(Segments stored, long position) {
        return stored.fileEnd(position - 1) >= position;
    }
}
