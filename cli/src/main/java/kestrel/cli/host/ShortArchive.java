package kestrel.cli.host;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Predicate;
import kestrel.cluster.ArchivePlace;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.Progress;
import kestrel.log.Folder;
import kestrel.pipeline.UnreadStretch;
import kestrel.runtime.FolderDisk;

/** A file by which a stopping funds member tells {@code down} that it has not archived all. It outlasts a member that hangs. */
final class ShortArchive {
    private ShortArchive() {}

    static void note(ClusterFolder folder, String name, boolean isShort) {
        try {
            if (isShort) {
                Files.write(file(folder, name), new byte[0]);
            } else {
                Files.deleteIfExists(file(folder, name));
            }
        } catch (IOException _) {
            // A full disk must not keep the process from stopping, and its notes have the failure.
        }
    }

    /** Whether a process that has just stopped left its archive short. What it had no time to read back is read now. */
    static Predicate<String> check(ClusterFolder folder) {
        Map<UnreadStretch, Boolean> areShort = new HashMap<>();
        return name -> Files.exists(file(folder, name))
                || UnreadStretch.in(new Folder(
                                FolderDisk.readOnly(folder.dataDir(name)),
                                "",
                                folder.file().id()))
                        .filter(unread -> areShort.computeIfAbsent(unread, _ -> isShort(folder, unread)))
                        .isPresent();
    }

    private static boolean isShort(ClusterFolder folder, UnreadStretch unread) {
        String archive = "the archive of " + unread.service();
        Progress.say("reading " + archive + " from the last backup on");
        try {
            OptionalLong gap = unread.firstGap(new Folder(
                    new ArchivePlace(folder).open(), "", folder.file().id()));
            gap.ifPresent(position -> Progress.say(archive + " is damaged or missing at position " + position));
            return gap.isPresent();
        } catch (UncheckedIOException e) {
            Progress.say(archive + " cannot be read: " + e.getMessage());
            return true;
        }
    }

    private static Path file(ClusterFolder folder, String name) {
        return folder.outputFile(name).resolveSibling(name + ".unarchived");
    }
}
