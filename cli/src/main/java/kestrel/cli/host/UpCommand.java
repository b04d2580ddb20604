package kestrel.cli.host;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import kestrel.cli.operate.UpgradeWitness;
import kestrel.cli.options.Arguments;
import kestrel.cli.options.DirOption;
import kestrel.cli.options.PlanOptions;
import kestrel.cli.warm.WarmUp;
import kestrel.cluster.Cluster;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.ClusterPlan;
import kestrel.cluster.CommandException;
import kestrel.cluster.Progress;
import kestrel.operations.Standby;
import kestrel.operations.StandbyMoves;
import kestrel.protocol.Listing;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "up", description = "Starts a cluster on this machine, creating a test cluster if the folder has none.")
public final class UpCommand implements Runnable {
    private static final Set<String> FOR_ANY_CLUSTER = Set.of("--dir", "--timeout", "--witness");

    @Mixin
    DirOption dir = new DirOption();

    @Mixin
    PlanOptions options = new PlanOptions();

    @Option(names = "--timeout", paramLabel = "S", description = "How long to wait for the processes. Default: 180.")
    double timeoutSeconds = 180;

    @Option(
            names = "--witness",
            paramLabel = "W",
            description =
                    "For the start that upgrades a venue of several partitions from 0.6.0: where its withdrawals are to be recorded. Default, on this machine alone: D-witness.")
    @Nullable
    Path witness;

    @Spec
    @Nullable
    CommandSpec command;

    @Override
    public void run() {
        Duration timeout = Arguments.seconds("--timeout", timeoutSeconds);
        ClusterFolder folder = ClusterFolder.exists(dir.path) ? open() : create();
        Optional<String> newWitness = UpgradeWitness.prepare(folder, witness);
        try (Cluster cluster = new Cluster(folder)) {
            if (folder.file().site() > 0) {
                StandbyMoves.announce(cluster, timeout);
            }
            WarmUp.up(cluster, timeout);
            if (folder.file().site() > 0) {
                new Standby(cluster, timeout).settle().sentences().forEach(Progress::say);
            }
        }
        newWitness.ifPresent(place -> UpgradeWitness.name(folder, place));
        System.out.println("the cluster in " + folder.path() + " is live; its gateways are at " + folder.gateways());
    }

    private ClusterFolder open() {
        if (Objects.requireNonNull(command).commandLine().getParseResult().matchedOptions().stream()
                .anyMatch(option -> !FOR_ANY_CLUSTER.contains(option.longestName()))) {
            Progress.say(dir.path + " already holds a cluster, which keeps its layout, listing and settings");
        }
        return dir.open();
    }

    private ClusterFolder create() {
        if (witness != null) {
            throw new CommandException("up makes a test cluster, which needs no witness; use kestrel init --witness W");
        }
        ClusterPlan plan = options.plan();
        Listing listing = options.listing(plan);
        plan.checkPortsAreFree(listing.partitions());
        return ClusterFolder.create(dir.path, plan, listing);
    }
}
