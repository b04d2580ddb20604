package kestrel.cli;

import java.nio.file.Path;
import kestrel.cluster.ClusterFolder;
import picocli.CommandLine.Option;

/** The {@code --dir} option, for commands to take as a {@code @Mixin}. */
final class DirOption {
    @Option(names = "--dir", required = true, paramLabel = "D", description = "The cluster's folder.")
    Path path = Path.of("");

    ClusterFolder open() {
        return ClusterFolder.open(path);
    }
}
