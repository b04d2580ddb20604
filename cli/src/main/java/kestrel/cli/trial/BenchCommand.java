package kestrel.cli.trial;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.Set;
import kestrel.bench.Bench;
import kestrel.bench.Settings;
import kestrel.bench.Summary;
import kestrel.bench.Target;
import kestrel.bench.api.ApiKind;
import kestrel.bench.fleet.Fleet;
import kestrel.cli.options.Arguments;
import kestrel.cli.options.RunOptions;
import kestrel.cli.warm.driver.SenderWarmUp;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.CommandException;
import kestrel.cluster.Layout;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "bench", description = "Sends generated traffic open loop, checks every answer, and reports.")
public final class BenchCommand implements Runnable {
    private static final int MAX_GENERATORS = 100;
    private static final int MAX_CHECKERS = 16;
    /** Enough for the senders' own code to be compiled. */
    private static final Duration LONG_WARM_UP = Duration.ofSeconds(5);

    private static final Set<String> FOR_OWN_CLUSTER = Set.of(
            "--layout",
            "--partitions",
            "--shards",
            "--matching",
            "--gateways",
            "--relays",
            "--base-port",
            "--set",
            "--breaker",
            "--keep");

    @Option(
            names = "--dir",
            paramLabel = "D",
            description = "A running test cluster, on any hosts, that nobody else is using. Its open orders are"
                    + " cancelled first. Default: start a cluster, and delete it afterwards.")
    @Nullable
    Path dir;

    @Option(names = "--seconds", paramLabel = "S", description = "How long to measure. Default: 60.")
    double seconds = 60;

    @Option(names = "--resting-orders", paramLabel = "N", description = "A deep book on the busiest pair. Default: 0.")
    long restingOrders;

    /**
     * Checks more promises. It is off since its reads add to the load that is timed, by an amount that was not
     * measured. Use it when faults are staged from outside (journal/outside-check.md).
     */
    @Option(
            names = "--chaos-checks",
            description = "Also read balances after fills on another gateway, and end by cancelling everything.")
    boolean chaosChecks;

    /**
     * Shows where the latency goes. It is off since each process then notes one batch in eight, at a cost that was not
     * measured. Use it to explain a figure (journal/funds-threads.md).
     */
    @Option(names = "--stages", description = "Also report the time that requests spend in each stage.")
    boolean stages;

    @Option(names = "--kill-gateway", description = "Kill the first gateway halfway through, and leave it down.")
    boolean killGateway;

    @Option(
            names = "--generators",
            paramLabel = "N",
            description = "Send from N other machines, which each run generate. Needs --dir and --listen.")
    int generators;

    @Option(
            names = "--checkers",
            paramLabel = "N",
            description = "With --generators: check on N other machines, which each run check-answers. Default: here.")
    int checkers;

    @Mixin
    StandbyOption standby = new StandbyOption();

    @Option(names = "--listen", paramLabel = "HOST:PORT", description = "Where the generators and checkers join.")
    @Nullable
    String listen;

    @Option(
            names = "--write-files",
            paramLabel = "FOLDER",
            description =
                    "Send nothing, and write the traffic for a new test cluster as deposits.csv, resting.csv and orders.csv.")
    @Nullable
    Path filesFolder;

    @Mixin
    RunOptions options = new RunOptions();

    @Spec
    @Nullable
    CommandSpec command;

    @Override
    public void run() {
        Duration time = Arguments.seconds("--seconds", seconds);
        Settings settings = options.settings();
        settings.deepOrders = restingOrders;
        settings.stages = stages;
        settings.killGateway = killGateway;
        settings.readAfterFills = chaosChecks;
        settings.cancelEverything = chaosChecks;
        if (generators != 0 || listen != null) {
            if (generators < 1 || generators > MAX_GENERATORS || listen == null || dir == null) {
                throw new CommandException(
                        "--generators, from 1 to " + MAX_GENERATORS + ", goes with --listen and --dir");
            }
            settings.fleet = new Fleet.Plan(
                    Arguments.address("--listen", listen), generators, checkers, settings.checkerThreads);
        }
        if (checkers != 0 && (checkers < 0 || checkers > MAX_CHECKERS || generators == 0)) {
            throw new CommandException("--checkers, from 1 to " + MAX_CHECKERS + ", goes with --generators");
        }
        if (standby.dir != null && dir == null) {
            throw new CommandException("--standby goes with --dir");
        }
        settings.validate();
        if (filesFolder != null) {
            if (dir != null) {
                throw new CommandException("--write-files uses no cluster, so it cannot go with --dir");
            }
            if (settings.workload.hasSideShow()) {
                throw new CommandException("--write-files cannot go with --workload " + settings.workload
                        + ", whose steps wait for each other");
            }
            new TrafficFiles(options.listing(), settings).write(filesFolder, time);
            return;
        }
        if (dir == null) {
            options.report(options.onOwnCluster(options.plan(Layout.SMALL), target -> bench(target, settings, time)));
            return;
        }
        for (var option :
                Objects.requireNonNull(command).commandLine().getParseResult().matchedOptions()) {
            if (FOR_OWN_CLUSTER.contains(option.longestName())) {
                throw new CommandException(option.longestName() + " is for a new cluster, so it cannot go with --dir");
            }
        }
        standby.withTarget(ClusterFolder.open(dir), target -> options.report(bench(target, settings, time)));
    }

    private static Summary bench(Target target, Settings settings, Duration time) {
        if (settings.warmUp.compareTo(LONG_WARM_UP) < 0 && settings.api == ApiKind.BINARY && settings.fleet == null) {
            settings.beforeTraffic = () -> SenderWarmUp.ofBench(target.folder(), settings);
        }
        return Bench.run(target, settings, time);
    }
}
