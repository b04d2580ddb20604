package kestrel.cli.warm;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.CommandException;

/**
 * Tells a starting process which process of the throwaway cluster it should run during a warm-up. {@code up} leaves it
 * in a file, which is read once.
 */
record WarmUpRole(long driverPid, String name, Path throwaway) {
    private static final String VERSION = "1";

    void offerTo(ClusterFolder folder, String process) {
        Path file = file(folder, process);
        try {
            Files.createDirectories(file.getParent());
            Files.writeString(file, String.join("\n", VERSION, "" + driverPid, name, throwaway.toString()));
        } catch (IOException e) {
            throw CommandException.cannot("write", file, e);
        }
    }

    /** Empty unless a part was offered whose driver still runs. */
    static Optional<WarmUpRole> take(ClusterFolder folder, String process) {
        Path file = file(folder, process);
        try {
            String[] lines = Files.readString(file).split("\n", 4);
            Files.delete(file);
            return lines.length == 4 && lines[0].equals(VERSION)
                    ? Optional.of(new WarmUpRole(Long.parseLong(lines[1]), lines[2], Path.of(lines[3])))
                            .filter(part -> part.driver().isPresent() && Files.isDirectory(part.throwaway))
                    : Optional.empty();
        } catch (IOException | IllegalArgumentException _) {
            return Optional.empty();
        }
    }

    Optional<ProcessHandle> driver() {
        return ProcessHandle.of(driverPid);
    }

    private static Path file(ClusterFolder folder, String process) {
        return folder.outputFile(process).resolveSibling(process + ".warm-up");
    }
}
