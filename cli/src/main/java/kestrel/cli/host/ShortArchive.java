package kestrel.cli.host;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import kestrel.cluster.ClusterFolder;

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

    static boolean isNoted(ClusterFolder folder, String name) {
        return Files.exists(file(folder, name));
    }

    private static Path file(ClusterFolder folder, String name) {
        return folder.outputFile(name).resolveSibling(name + ".unarchived");
    }
}
