package kestrel.pipeline;

import java.io.UncheckedIOException;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import kestrel.log.Folder;
import kestrel.log.Mark;
import kestrel.log.Segments;

/**
 * Detects an archive that is not mounted, or is an older copy, so that no log is trimmed on the strength of the wrong
 * folder. The process keeps a counter of its visits, first in the archive and then in its data folder, and an archive
 * with a lower count is not the real one. Only the operator can tell that storage is lost for good, and says so by
 * deleting the mark.
 *
 * <p>A count above zero is a claim. It is made before anything is stored, and checked after, so all that a log is trimmed by is in
 * the one claimed folder. Storage is claimed as soon as it is seen mounted, and from then on its mount point cannot be. Every call
 * blocks, and throws {@link UncheckedIOException} while the archive cannot be reached.
 */
public final class ArchiveVisits {
    /** That of every mark of an archive, so that one pattern names them all. */
    static final String MARK = ".archived";

    public static final String AWAY = "it lacks what it had; ";
    public static final String REMEDY =
            "mount its storage. If storage was mounted over it, stop, unmount that, and copy the folder onto it."
                    + " If it is lost for good, delete marks/*/*" + MARK
                    + " in this process's data folder and see that the archive has its folder";

    private static final String FOLDER = "visits";
    private static final String SUFFIX = ".visit";

    private final Folder log;
    private final Folder visits;
    /** No count is lower, so one that begins afresh is above those in copies from before this start. */
    private final long startMicros;

    private final Mark home;
    /** Exists once storage has been seen mounted, even if that could not be written to. */
    private final Mark mountSeen;

    private volatile boolean hasClaimed;

    /** @param log the archive's folder for the log that this process may come to keep there */
    ArchiveVisits(Folder data, Folder log, String process, long startMicros) {
        this.startMicros = startMicros;
        this.log = log;
        visits = folderOf(process, log);
        home = new Mark(data.in(Store.marksPath("archive")), MARK);
        mountSeen = new Mark(data.in(Store.marksPath("storage")), MARK);
    }

    static Folder folderOf(String process, Folder archive) {
        return new Folder(archive.disk(), FOLDER + "/" + process, archive.clusterId());
    }

    /** On a host that lacks the process's data folder, an older copy passes too. Only an {@link ArchiveSign} tells there. */
    public static boolean isUsedBy(String process, Folder data, Folder log) {
        ArchiveVisits seen = new ArchiveVisits(data, log, process, 0);
        long known = seen.home.get().orElse(0);
        return !log.disk().canChangeFiles()
                || seen.visits.numbers(SUFFIX).stream().anyMatch(count -> count >= known);
    }

    /** The processes that have visited the archive with this top folder, and whatever else lies beside their folders. */
    public static List<String> visitors(Folder archive) {
        return archive.disk().list(archive.file(FOLDER));
    }

    /** Whether the archive holds a claim in that process's name. */
    public static boolean hasClaimOf(String process, Folder archive) {
        return archive.in(FOLDER).in(process).numbers(SUFFIX).stream().anyMatch(count -> count > 0);
    }

    /** Whether a process has claimed an archive, and this is the one. */
    public static boolean isClaimedBy(String process, Folder data, Folder archive) {
        return new ArchiveVisits(data, archive, process, 0).isClaimed() && isUsedBy(process, data, archive);
    }

    /** At each start, so that a copy made before falls behind. */
    synchronized void onStart() {
        attempt(() -> count(isClaimed() || seesMount()));
    }

    /** From time to time, since storage can come and go long before the first segment is sealed. */
    synchronized void watch() {
        attempt(() -> !isClaimed() && (seesMount() ? count(true) : home.get().isEmpty() && count(false)));
    }

    /** A bucket is nobody's mount point, and fails while it is away. */
    public synchronized boolean isThere() {
        return !log.disk().canChangeFiles() || isThere(visits.numbers(SUFFIX));
    }

    /** Before anything is stored. Returns false if the archive is not there. */
    public synchronized boolean claim() {
        return isClaimed() ? isThere() : count(true);
    }

    /** For what has been stored or read, before the log is trimmed by it. Returns false if the archive is not there. */
    public synchronized boolean onUse() {
        return count(true);
    }

    /** It does not block. */
    boolean isBucket() {
        return !log.disk().canChangeFiles();
    }

    /** Leaves an {@link ArchiveSign} and returns its number, or zero if the archive is not there. It claims nothing. */
    synchronized long sign(long nowMicros) {
        if (!isThere()) {
            return 0;
        }
        List<Long> earlier = visits.numbers(ArchiveSign.SUFFIX);
        long number = Math.max(nowMicros, earlier.isEmpty() ? 1 : earlier.getLast() + 1);
        new Mark(visits, ArchiveSign.SUFFIX).set(number);
        return number;
    }

    private static void attempt(BooleanSupplier visit) {
        try {
            var _ = visit.getAsBoolean();
        } catch (UncheckedIOException _) {
            // Whoever needs the archive says so.
        }
    }

    /** Whether this process has seen its claim hold. It does not block. */
    boolean hasClaimed() {
        return hasClaimed;
    }

    private boolean isClaimed() {
        return home.get().orElse(0) > 0;
    }

    private boolean seesMount() {
        boolean mounted = log.disk().isMounted();
        if (mounted && mountSeen.get().isEmpty()) {
            mountSeen.set(0);
        }
        return mounted;
    }

    /** A first start may have seen the mount point. Storage that is mounted later, or has the log, can then take its place. */
    private boolean isThere(List<Long> counted) {
        OptionalLong known = home.get();
        if (known.orElse(0) > 0) {
            return !counted.isEmpty() && counted.getLast() >= known.getAsLong();
        }
        return seesMount()
                || (mountSeen.get().isEmpty()
                        && (known.isEmpty()
                                || !counted.isEmpty()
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
        next = used ? Math.max(next + 1, startMicros) : next;
        if (counted.isEmpty()) {
            visits.disk().create(visits.numbered(next, SUFFIX)).close();
        } else if (used) {
            // A rename fails if the storage has gone since the listing.
            visits.disk().rename(visits.numbered(counted.getLast(), SUFFIX), visits.numbered(next, SUFFIX));
        }
        visits.sync();
        // A file can also be created in the mount point of storage that has gone since.
        if (counted.isEmpty() && !isThere(visits.numbers(SUFFIX))) {
            return false;
        }
        home.set(used ? next : 0);
        hasClaimed = used || hasClaimed;
        return true;
    }
}
