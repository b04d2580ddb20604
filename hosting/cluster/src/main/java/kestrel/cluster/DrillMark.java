package kestrel.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import kestrel.protocol.History;
import kestrel.protocol.Rulebook;
import kestrel.runtime.FolderDisk;

/**
 * The marker files which say that a restored venue is only a rehearsal ({@code restore --drill}), so that it is never
 * taken for the real venue's successor. One is in its folder, and one in its archive, which may lie on the real venue's
 * storage.
 */
public final class DrillMark {
    private static final String IN_ARCHIVE = "drill";

    /** A folder that release 0.6.0 made in each restored venue that was no drill. */
    static final String PREDECESSORS = "predecessors";

    private DrillMark() {}

    /** For a new folder, before it gets its cluster file. */
    public static void set(ClusterFolder folder) {
        try {
            DurableFiles.write(fileIn(folder), "", DurableFiles.PRIVATE);
        } catch (IOException e) {
            throw CommandException.cannot("write", fileIn(folder), e);
        }
        DurableFiles.syncTree(folder.path().resolve(ClusterFolder.CREDENTIALS));
        keepInArchive(folder);
    }

    /** Earlier releases marked no drill, but a restored folder that has no notes of its predecessors has ended none. */
    static boolean mayBeDrill(ClusterFolder folder) {
        return isSet(folder)
                || (folder.file().history() != History.UNKNOWN
                        && Files.notExists(
                                folder.path().resolve(ClusterFolder.CREDENTIALS).resolve(PREDECESSORS))
                        && folder.file().version() < FolderVersion.of(Rulebook.V0_7));
    }

    public static boolean isSet(ClusterFolder folder) {
        return Files.exists(fileIn(folder));
    }

    /** A standby's file names no history, so the mark that it inherits is not its own, or is that of an earlier standby. */
    static void handOn(ClusterFolder live, ClusterFolder standby) throws IOException {
        Files.deleteIfExists(fileIn(standby));
        if (mayBeDrill(live)) {
            set(standby);
        }
    }

    /** Storage that is mounted later hides what the restore wrote. */
    public static void keepInArchive(ClusterFolder folder) {
        Path archive = folder.archiveDir();
        if (isSet(folder) && !isIn(archive)) {
            FolderDisk disk = new FolderDisk(archive);
            disk.create(IN_ARCHIVE).close();
            disk.syncFolder("");
        }
    }

    static boolean isIn(Path archive) {
        return Files.exists(archive.resolve(IN_ARCHIVE));
    }

    /** It names the history, since a restored folder that is copied over an old one keeps that one's files. */
    static Path fileIn(ClusterFolder folder) {
        return folder.path()
                .resolve(ClusterFolder.CREDENTIALS)
                .resolve("drill-" + folder.file().history());
    }
}
