package kestrel.cli.trial;

import java.nio.file.Path;
import kestrel.bench.Settings;
import kestrel.bench.chaos.Chaos;
import kestrel.bench.chaos.Scale;
import kestrel.cli.options.Arguments;
import kestrel.cli.options.RunOptions;
import kestrel.cluster.ClusterPlan;
import kestrel.cluster.CommandException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "chaos", description = "Runs bench with faults, and checks the clients' record against every promise.")
public final class ChaosCommand implements Runnable {
    @Parameters(
            arity = "0..1",
            paramLabel = "SCENARIO",
            description = "Such as random, kill, kill-funds-leader, torn-tail, snapshot-stall, replay-storm or"
                    + " settlement-lag. The last three default to the venue layout.")
    @Nullable
    String scenario;

    @Option(names = "--list", description = "Print every scenario's name.")
    boolean list;

    @Option(
            names = "--seconds",
            paramLabel = "S",
            description = "How long random, long-run, labelled-flood and each kind of silent-failures go on. Default: 60.")
    double seconds = 60;

    @Option(names = "--outage", paramLabel = "S", description = "How long a victim stays away. Default: 2.")
    double outageSeconds = 2;

    @Option(
            names = "--resting-orders",
            paramLabel = "N",
            description = "The deep book of snapshot-stall, replay-storm, giant-sweep and the like. Default: 3000000.")
    long restingOrders = 3_000_000;

    @Option(names = "--lag", paramLabel = "N", description = "Requests that settlement-lag lags. Default: 360000000.")
    long lagRequests = 360_000_000;

    @Option(names = "--surge", paramLabel = "N", description = "How many times the rate overload offers. Default: 15.")
    int surge = 15;

    /**
     * Shows on one host what a real link's limit does. It is off since it changes the figures; use it to stand in for
     * small machines. It has no gain to measure (journal/bounded-work.md).
     */
    @Option(
            names = "--link-mbit",
            paramLabel = "N",
            description = "Every process's link carries this many Mbit/s each way. Default: no limit.")
    long linkMbit;

    @Option(
            names = "--to",
            paramLabel = "LAUNCHER",
            defaultValue = "${env:KESTREL_NEXT_RELEASE}",
            description =
                    "The kestrel of the release that rolling-upgrade goes to. Default in a checkout: a made-up one.")
    @Nullable
    Path nextRelease;

    @Mixin
    RunOptions options = new RunOptions();

    @Override
    public void run() {
        if (list) {
            Chaos.names().forEach(System.out::println);
            return;
        }
        if (scenario == null) {
            throw new CommandException("name a scenario; chaos --list names them");
        }
        if (lagRequests < 1) {
            throw new CommandException("--lag must be positive");
        }
        if (surge < 1 || surge > 1000) {
            throw new CommandException("--surge must be from 1 to 1000");
        }
        if (linkMbit < 0 || linkMbit > 1_000_000) {
            throw new CommandException("--link-mbit must be from 0 to 1000000");
        }
        Chaos chaos = Chaos.named(scenario);
        Scale scale = new Scale(
                Arguments.seconds("--seconds", seconds),
                Arguments.seconds("--outage", outageSeconds),
                restingOrders,
                lagRequests,
                surge,
                linkMbit,
                nextRelease);
        Settings settings = options.settings();
        if (options.shape.partitions == 1) {
            options.shape.partitions = chaos.partitions();
        }
        ClusterPlan plan = options.plan(chaos.layout());
        chaos.arrange(settings, scale, plan);
        settings.validate();
        options.report(options.onOwnCluster(plan, target -> chaos.run(target, settings, scale)));
    }
}
