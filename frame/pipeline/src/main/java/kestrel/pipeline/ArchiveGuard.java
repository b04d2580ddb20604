package kestrel.pipeline;

import kestrel.log.Archive;
import kestrel.log.Mark;
import kestrel.log.Segments;

/**
 * Keeps a copy from writing to what only looks like its archive. Storage that is not mounted looks like an empty folder, and
 * so does storage that is lost. Only the operator can tell, and says that it is lost by deleting the mark. Only the
 * archive's worker calls this.
 */
final class ArchiveGuard {
    private final Archive archive;
    /** Exists once this copy has used an archive, and says how far it has itself stored one. */
    private final Mark mark;

    private final boolean isLedger;
    private boolean marked;

    ArchiveGuard(Archive archive, Mark mark, boolean isLedger) {
        this.archive = archive;
        this.mark = mark;
        this.isLedger = isLedger;
    }

    /** What to do about an archive that this refuses. */
    String remedy() {
        return "mount its storage, or if that is lost for good, delete "
                + mark.folder().file("*" + mark.suffix())
                + " in this process's data folder and see that the archive has its folder";
    }

    /** Whether entries from a position on may be written. An archive of the funds log may start anywhere. */
    boolean mayWrite(long position) {
        return archive.exists() || (mark.get().isEmpty() && (position == 0 || !isLedger));
    }

    /** Whether a segment may leave the log for it: it must have what it had, or all that comes before the segment. */
    boolean mayAdd(long start) {
        Segments stored = archive.segments();
        return mayWrite(start)
                && (reaches(stored, mark.get().orElse(0))
                        || (start == 0 ? !stored.starts().isEmpty() : reaches(stored, start)));
    }

    void onRead() {
        if (!marked) {
            onStored(0);
        }
    }

    void onStored(long end) {
        mark.set(Math.max(end, mark.get().orElse(0)));
        marked = true;
    }

    private static boolean reaches(Segments stored, long position) {
        return stored.fileEnd(position - 1) >= position;
    }
}
