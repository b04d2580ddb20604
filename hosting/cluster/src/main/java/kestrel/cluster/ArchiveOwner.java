package kestrel.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NotDirectoryException;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import kestrel.log.Folder;
import kestrel.pipeline.ArchiveVisits;
import kestrel.platform.Disk;
import kestrel.runtime.FolderDisk;

/**
 * Keeps the live site and its standby from sharing one archive, by a mark in the archive's {@code owner/} that says
 * which site writes to it. The two sites have the same process names and log positions, and after a forced promotion
 * different entries there, so each would take the other's files for damage. The mark is the name of an empty file.
 * Calls block, and throw {@link UncheckedIOException} while the archive cannot be reached.
 */
public final class ArchiveOwner {
    static final String FOLDER = "owner";
    private static final String PREFIX = "site-";

    private final ClusterFolder cluster;
    private final Disk archive;
    private final String name;

    /** A bucket cannot turn into another, as a mount point can. */
    private volatile boolean isSettled;

    ArchiveOwner(ClusterFolder cluster, Disk archive) {
        this.cluster = cluster;
        this.archive = archive;
        // The number alone would not do, since a standby that is made again has the same.
        name = PREFIX + cluster.file().site() + "-" + cluster.siteTag();
    }

    boolean isMarked() {
        return marks().contains(name);
    }

    /** Why this site must not use the archive. */
    Optional<String> objection() {
        return isSettled ? Optional.empty() : objection(marks());
    }

    void require() {
        objection().ifPresent(ArchiveOwner::refuse);
    }

    /** Before each write. Of two sites that mark it at once, at least one sees the other. */
    void claim() {
        if (isSettled) {
            return;
        }
        List<String> marks = marks();
        objection(marks).ifPresent(ArchiveOwner::refuse);
        if (marks.isEmpty()) {
            String mark = FOLDER + "/" + name;
            String draft = archive.canChangeFiles() ? mark : FOLDER + "/" + UUID.randomUUID();
            archive.create(draft).close();
            if (!draft.equals(mark)) {
                archive.rename(draft, mark);
            }
            archive.syncFolder(FOLDER);
            require();
        }
        isSettled = !archive.canChangeFiles();
    }

    private Optional<String> objection(List<String> marks) {
        String remedy = "; give each site storage of its own. Only if all that it holds is this site's, delete ";
        // A process of this site marks it before it visits, so the marks are read again after the visits.
        if (marks.isEmpty() && hasStrangersVisits() && !isMarked()) {
            return Optional.of("another site has used the archive" + remedy + "its visits/");
        }
        return marks.stream()
                .filter(mark -> !mark.equals(name))
                .findFirst()
                .map(other ->
                        "the archive belongs to another site or cluster" + remedy + FOLDER + "/" + other + " in it");
    }

    /** Earlier builds left no mark. A standby's own archive of that time has the visits that one of its processes remembers. */
    private boolean hasStrangersVisits() {
        if (cluster.file().site() == 0 || !archive.canChangeFiles()) {
            return false;
        }
        Folder top = new Folder(archive, "", cluster.file().id());
        return ArchiveVisits.visitors(top).stream().anyMatch(process -> hasClaimOf(process, top))
                && cluster.names().stream()
                        .noneMatch(process -> ArchiveVisits.isClaimedBy(
                                process,
                                new Folder(new FolderDisk(cluster.dataDir(process)), "", top.clusterId()),
                                top));
    }

    private static boolean hasClaimOf(String process, Folder archive) {
        try {
            return ArchiveVisits.hasClaimOf(process, archive);
        } catch (UncheckedIOException e) {
            // Somebody has left a file among the processes' folders.
            if (e.getCause() instanceof NotDirectoryException) {
                return false;
            }
            throw e;
        }
    }

    private List<String> marks() {
        return marksIn(archive);
    }

    /** Whether an archive is marked as that of a site with another number. */
    public static boolean isOfAnotherSite(Disk archive, int site) {
        return marksIn(archive).stream().anyMatch(mark -> !mark.startsWith(PREFIX + site + "-"));
    }

    static List<String> marksIn(Disk archive) {
        archive.forgetListing(FOLDER);
        return archive.list(FOLDER).stream()
                .filter(mark -> mark.matches(PREFIX + "\\d+-\\p{XDigit}{8}"))
                .toList();
    }

    private static void refuse(String objection) {
        throw new UncheckedIOException(objection, new IOException(objection));
    }
}
