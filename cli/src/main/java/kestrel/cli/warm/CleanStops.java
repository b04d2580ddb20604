package kestrel.cli.warm;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import kestrel.cluster.ClusterFolder;

/**
 * Marks with a file that a process was stopped in good order. Its next start is then a planned one, which may wait for
 * a warm-up, whereas nothing may slow a recovery. Only speed depends on it, so nothing is synced.
 */
public final class CleanStops {
    private CleanStops() {}

    public static void started(ClusterFolder folder, String name) {
        try {
            Files.write(file(folder, name), new byte[0]);
        } catch (IOException _) {
            // A full disk must not keep the process from starting.
        }
    }

    public static void stopped(ClusterFolder folder, String name) {
        var _ = file(folder, name).toFile().delete();
    }

    /** Whether the process is new, or was asked to stop and did. */
    static boolean isAtRest(ClusterFolder folder, String name) {
        return !Files.exists(file(folder, name));
    }

    private static Path file(ClusterFolder folder, String name) {
        return folder.outputFile(name).resolveSibling(name + ".started");
    }
}
