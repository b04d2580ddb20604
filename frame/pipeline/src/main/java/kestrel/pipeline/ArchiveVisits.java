package kestrel.pipeline;

import java.io.UncheckedIOException;
import java.util.List;
import java.util.OptionalLong;
import kestrel.log.Folder;
import kestrel.log.Mark;
import kestrel.log.Segments;

/**
 * Tells a process's archive from what only looks like it. Storage that is not mounted leaves an empty folder, or an older copy.
 * So the process counts its visits, first in the archive and then in its data folder, and an archive with a lower count is not
 * the one. Only the operator can tell that storage is lost for good, and says so by deleting the mark.
 *
 * <p>The count stays at zero until the process relies on the archive, or sees that storage is mounted there. Every call blocks, and throws {@link
 * UncheckedIOException} while the archive cannot be reached.
 */
public final class ArchiveVisits {
    /** That of every mark of an archive, so that one pattern names them all. */
    static final String MARK = ".archived";

    public static final String AWAY = "it lacks what it had; ";
    public static final String REMEDY = "mount its storage, or if that is lost for good, delete marks/*/*" + MARK
            + " in this process's data folder and see that the archive has its folder";

    private static final String SUFFIX = ".visit";

    private final Folder log;
    private final Folder visits;
    private final Mark home;

    /** @param log the archive's folder for the log that this process may come to keep there */
    ArchiveVisits(Folder data, Folder log, String process) {
        this.log = log;
        visits = new Folder(log.disk(), "visits/" + process, log.clusterId());
        home = new Mark(data.in(Store.marksPath("archive")), MARK);
    }

    /** At each start, so that a process which has yet to use its archive knows it, and a copy made before falls behind. */
    synchronized void onStart() {
        try {
            var _ = count(home.get().orElse(0) > 0 || log.disk().isMounted());
        } catch (UncheckedIOException _) {
            // Whoever needs the archive says so.
        }
    }

    /** A bucket is nobody's mount point, and fails while it is away. */
    public synchronized boolean isThere() {
        return !log.disk().canChangeFiles() || isThere(visits.numbers(SUFFIX));
    }

    /** For what has been stored or read, before the log is trimmed by it. Returns false if the archive is not there. */
    public synchronized boolean onUse() {
        return count(true);
    }

    /** A first start may have seen the mount point. Storage that is mounted later, or has the log, can then take its place. */
    private boolean isThere(List<Long> counted) {
        OptionalLong known = home.get();
        return known.isEmpty()
                || (!counted.isEmpty() && counted.getLast() >= known.getAsLong())
                || (known.getAsLong() == 0
                        && (log.disk().isMounted()
                                || !new Segments(log).starts().isEmpty()));
    }

    private boolean count(boolean used) {
        if (!log.disk().canChangeFiles()) {
            return true;
        }
        List<Long> counted = visits.numbers(SUFFIX);
        if (!isThere(counted)) {
            return false;
        }
        long next = counted.isEmpty() ? 0 : counted.getLast();
        next += used ? 1 : 0;
        if (counted.isEmpty()) {
            visits.disk().create(visits.numbered(next, SUFFIX)).close();
        } else if (used) {
            // A rename fails if the storage has gone since the listing.
            visits.disk().rename(visits.numbered(counted.getLast(), SUFFIX), visits.numbered(next, SUFFIX));
        }
        visits.sync();
        home.set(used ? next : 0);
        return true;
    }
}
