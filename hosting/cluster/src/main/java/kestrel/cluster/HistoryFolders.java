package kestrel.cluster;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import kestrel.log.HistoryTags;
import kestrel.log.Segments;
import kestrel.protocol.History;
import kestrel.runtime.FolderDisk;

/**
 * Names and finds the archive folder of each history within an archive's storage. A restored venue uses its logs'
 * positions again, so it needs a folder of its own: beside the old history's files it could store nothing, or would
 * take them for damage.
 */
public final class HistoryFolders {
    private static final String PREFIX = "history-";
    private static final String NAME = PREFIX + "[0-9]{1,18}";
    private static final String OF_FIRST = "visits|ledger|funds-[0-9]+";

    private HistoryFolders() {}

    /** @param history as a cluster file has it */
    static Path of(Path storage, long history) {
        return history == History.UNKNOWN ? storage : storage.resolve(PREFIX + history);
    }

    static Path storageOf(Path archive) {
        return String.valueOf(archive.getFileName()).matches(NAME) ? archive.resolveSibling("") : archive;
    }

    /** The archive that is meant by a folder which may be the whole storage: the backup's own, or else the only one. */
    static Path meant(Path named, long backupsHistory) {
        Path own = of(named, backupsHistory);
        if (hasFundsLog(own)) {
            return own;
        }
        boolean hasOnlyDrills = before(named, Long.MAX_VALUE).stream().allMatch(DrillMark::isIn);
        List<Path> all = in(named, History.UNKNOWN, hasOnlyDrills);
        return all.size() == 1 && !hasFundsLog(named) ? all.getFirst() : named;
    }

    /** The history whose folder this is by its name, or {@link History#UNKNOWN}. */
    public static long historyOf(Path archive) {
        String name = String.valueOf(archive.toAbsolutePath().normalize().getFileName());
        return name.matches(NAME) ? number(name) : History.UNKNOWN;
    }

    /** The tag of a log in an archive. Earlier builds left inherited files with the old history's, so the folder's name comes first. */
    public static int tagOf(String archive, Segments log) {
        long history = historyOf(Path.of(archive));
        return history == History.UNKNOWN ? HistoryTags.ofArchive(log) : HistoryTags.of(history);
    }

    /** The archives on the same storage of venues that were restored later, and not as a drill. */
    public static List<Path> after(Path archive) {
        Path whole = archive.toAbsolutePath().normalize();
        return in(storageOf(whole), historyOf(whole), false);
    }

    /** The archives on a storage of the histories before one. The first history's is the storage itself, if it was used. */
    static List<Path> before(Path storage, long history) {
        return FolderDisk.readOnly(storage).list("").stream()
                .filter(name -> name.matches(NAME) ? number(name) < history : name.matches(OF_FIRST))
                .map(name -> name.matches(NAME) ? storage.resolve(name) : storage)
                .distinct()
                .toList();
    }

    /** Says so if a twin is about to start for the first time, and the ledger that a restore or {@code standby init} left in the archive is not there. */
    static Optional<String> missingLedger(ClusterFolder folder, List<String> processes) {
        boolean isStandby = folder.file().site() > 0;
        boolean needed = (isStandby || folder.file().history() != History.UNKNOWN)
                && new ArchivePlace(folder).bucket().isEmpty()
                && processes.stream()
                        .anyMatch(name -> Files.notExists(folder.outputFile(name)) && folder.ledgerStart(name) > 0);
        if (needed
                && new ArchivePlace(folder).open() instanceof RestoredArchiveDisk restored
                && restored.pendingFolders().contains(ArchivePlace.LEDGER)) {
            return restored.inherited.names(ArchivePlace.LEDGER).isEmpty() && !restored.isGivenUp(ArchivePlace.LEDGER)
                    ? Optional.of(
                            "the older part of the ledger is still in the old archive, which cannot be read here. Mount it at"
                                    + " archive/, or give its place in " + folder.credentialFile(InheritanceFile.NAME)
                                    + ". If it is lost for good, delete the lines under [segments] there")
                    : Optional.empty();
        }
        Path ledger = folder.archiveDir().resolve(ArchivePlace.LEDGER);
        if (needed && isStandby && Files.notExists(ledger)) {
            return Optional.of(
                    "the older part of the ledger is not in " + ledger + ". Copy all that is in archive/ of the"
                            + " folder that standby init made onto this site's archive storage first");
        }
        return needed && Files.notExists(ledger)
                ? Optional.of("the restore left the older part of the ledger in " + ledger + ", which is not there."
                        + " Storage that is mounted at archive/ hides it: copy "
                        + folder.archiveDir().getFileName() + " onto that storage first")
                : Optional.empty();
    }

    /** A host's own storage has only the partitions that it runs. */
    private static boolean hasFundsLog(Path archive) {
        return FolderDisk.readOnly(archive).list("").stream().anyMatch(name -> name.startsWith("funds-"));
    }

    private static List<Path> in(Path storage, long afterHistory, boolean withDrills) {
        return FolderDisk.readOnly(storage).list("").stream()
                .filter(name -> name.matches(NAME) && number(name) > afterHistory)
                .sorted()
                .map(storage::resolve)
                .filter(archive -> withDrills || !DrillMark.isIn(archive))
                .toList();
    }

    private static long number(String name) {
        return Long.parseLong(name.substring(PREFIX.length()));
    }
}
