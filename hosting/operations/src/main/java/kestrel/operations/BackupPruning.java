package kestrel.operations;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import kestrel.cluster.CommandException;
import kestrel.cluster.DurableFiles;
import kestrel.runtime.FolderDisk;

/** Deletes backups from a folder in which other processes may be writing, or deleting, their own. */
final class BackupPruning {
    /** A backup gives up long before it has waited so long. */
    private static final Duration ABANDONED_AFTER = Duration.ofHours(1);

    private BackupPruning() {}

    /** Whoever deletes the manifest deletes the rest. */
    static void drop(Path backup) {
        try {
            if (Files.deleteIfExists(backup.resolve(Manifest.FILE))) {
                DurableFiles.discard(backup);
            }
        } catch (IOException e) {
            throw CommandException.cannot("delete", backup, e);
        }
    }

    /** Deletes the backups in a folder that are not among the finished, and that nothing has been written to for long. */
    static void dropAbandoned(Path folder, List<Path> finished) {
        for (String name : FolderDisk.readOnly(folder).list("")) {
            Path backup = folder.resolve(name);
            try {
                // A backup has just been made or given up in the folder, so its date is the present by the storage's
                // own clock.
                if (BackupShelf.isName(name)
                        && !finished.contains(backup)
                        && isUntouchedSince(backup, folder.toFile().lastModified() - ABANDONED_AFTER.toMillis())) {
                    DurableFiles.discard(backup);
                }
            } catch (IOException | UncheckedIOException | CommandException _) {
                // Another process is at work on it. The next backup looks again.
            }
        }
    }

    private static boolean isUntouchedSince(Path backup, long millis) throws IOException {
        try (Stream<Path> tree = Files.walk(backup)) {
            return tree.allMatch(file -> file.toFile().lastModified() < millis);
        }
    }
}
