package kestrel.cli.trial;

import java.nio.file.Path;
import java.util.function.Consumer;
import kestrel.bench.Target;
import kestrel.cluster.Cluster;
import kestrel.cluster.ClusterFolder;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Lets generated traffic go on through a planned switch to the standby. */
final class StandbyOption {
    @Option(
            names = "--standby",
            paramLabel = "D",
            description = "The folder of the cluster's standby. If that is promoted, the run goes on there.")
    @Nullable
    Path dir;

    void withTarget(ClusterFolder folder, Consumer<Target> use) {
        try (Cluster cluster = new Cluster(folder);
                Cluster second = dir == null ? null : new Cluster(ClusterFolder.open(dir))) {
            Target target = new Target(cluster);
            if (second != null) {
                target.expectPromotionOf(second);
            }
            use.accept(target);
        }
    }
}
