package kestrel.cli.options;

import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import kestrel.bench.Settings;
import kestrel.bench.Summary;
import kestrel.bench.Target;
import kestrel.bench.api.ApiKind;
import kestrel.bench.workload.Workload;
import kestrel.cli.input.ListingFiles;
import kestrel.cli.warm.WarmUp;
import kestrel.cluster.ClusterPlan;
import kestrel.cluster.CommandException;
import kestrel.cluster.Layout;
import kestrel.cluster.Progress;
import kestrel.cluster.ScratchCluster;
import kestrel.protocol.Breaker;
import kestrel.protocol.Listing;
import kestrel.protocol.Pair;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** What {@code bench} and {@code chaos} share, as a {@code @Mixin}: the traffic, their own cluster, and the report. */
public final class RunOptions {
    private static final Duration START_TIMEOUT = Duration.ofMinutes(3);
    private static final long SEEDS = 1_000_000_000;

    @Option(names = "--layout", paramLabel = "L", description = "The cluster to start: small or venue.")
    @Nullable
    Layout layout;

    @Option(
            names = "--workload",
            paramLabel = "W",
            description = "default, steady, one-pair, one-account, heavy-trading, many-connections, reads, quiet-pair,"
                    + " sweeps, cancel-waves, last-unit, listing, listing-capped, auction, quotes, crash or panic.")
    String workload = "default";

    @Option(
            names = "--door",
            paramLabel = "D",
            description =
                    "binary (the default), http, websocket, fix, all at once, or mixed: half binary and half websocket.")
    ApiKind api = ApiKind.BINARY;

    @Option(
            names = "--rate",
            paramLabel = "R",
            description = "Mean messages a second. Default: 300000, or less through another API.")
    @Nullable
    Long rate;

    @Option(names = "--seed", paramLabel = "N", description = "Fixes the traffic and the faults. Default: a new one.")
    long seed = new SecureRandom().nextLong(SEEDS);

    @Option(names = "--warmup", paramLabel = "S", description = "Seconds of traffic before measuring. Default: 10.")
    double warmUpSeconds = 10;

    @Option(names = "--accounts", paramLabel = "N", description = "Default: 2000000.")
    long accounts = 2_000_000;

    @Option(names = "--pairs", paramLabel = "N", description = "Default: 400, or all that the cluster lists.")
    int pairs;

    @Option(
            names = "--connections",
            paramLabel = "N",
            description = "Up to 100000. From 100 on they belong to 100 keys. Default: two for each thread.")
    int connections;

    @Option(names = "--threads", paramLabel = "N", description = "Sending threads, up to 10. Default: by the rate.")
    int threads;

    @Option(names = "--checker-threads", paramLabel = "N", description = "Default: by the rate.")
    int checkerThreads;

    /**
     * Checking costs 2.6 µs a request, about as much as the cluster, and keeping the record only a sixth of a core for
     * each million a second. It is off since the record grows with the run. Use it for short runs near the highest rate
     * (journal/rate.md).
     */
    @Option(
            names = "--check-later",
            description =
                    "Keep the record in memory and check it after the traffic, which leaves more cores to the cluster.")
    boolean checkLater;

    /**
     * Keeps a cold start's backlog out of the figures; its gain alone was not measured. It is off since it hides how a
     * cold cluster takes the full rate. Use it near the highest rate (journal/rate.md, journal/outside-check.md).
     */
    @Option(names = "--ramp", description = "Raise the rate in ten steps during the first half of the warm-up.")
    boolean ramp;

    /**
     * Times pairs as a real venue lists them. It is off so that figures compare with those of earlier releases. Use it to
     * see what the breaker costs (journal/judging-auctions.md).
     */
    @Option(names = "--breaker", description = "Give every pair the breaker that a real venue's new pairs have.")
    boolean breaker;

    @Mixin
    public ShapeOptions shape = new ShapeOptions();

    @Option(names = "--keep", description = "Keep the cluster's folder if the run fails.")
    boolean keep;

    @Option(names = "--json", description = "End with the figures as one line of JSON.")
    boolean json;

    public Settings settings() {
        Settings settings = new Settings();
        try {
            settings.workload = Workload.parse(workload);
        } catch (IllegalArgumentException e) {
            throw new CommandException("--workload: " + e.getMessage(), e);
        }
        if (breaker && api != ApiKind.BINARY) {
            throw new CommandException("--breaker is checked only through the binary API");
        }
        settings.api = api;
        settings.rate = rate == null ? api.defaultRate() : rate;
        settings.seed = seed;
        settings.warmUp = Arguments.seconds("--warmup", warmUpSeconds);
        settings.accounts = accounts;
        settings.pairs = pairs;
        settings.connections = connections;
        settings.threads = threads;
        settings.checkerThreads = checkerThreads;
        settings.checkLater = checkLater;
        settings.ramp = ramp;
        settings.spin = shape.spin;
        settings.validate();
        return settings;
    }

    public ClusterPlan plan(Layout otherwise) {
        return shape.plan(layout == null ? otherwise : layout);
    }

    /** What a cluster of their own lists. */
    public Listing listing() {
        Listing listing = ListingFiles.standard(
                pairs > 0 ? pairs : ListingFiles.STANDARD_PAIRS,
                shape.partitions,
                ClusterPlan.checkShards(shape.shards));
        for (Pair pair : breaker ? listing.pairs() : List.<Pair>of()) {
            listing = listing.with(pair.withProtection(pair.protection().with(Breaker.DEFAULT)));
        }
        return listing;
    }

    /** Starts a cluster, and stops and deletes it however the run ends. */
    public Summary onOwnCluster(ClusterPlan plan, Function<Target, Summary> run) {
        Listing listing = listing();
        plan.checkPortsAreFree(shape.partitions);
        try (ScratchCluster scratch = new ScratchCluster(plan, listing)) {
            boolean passed = false;
            try {
                Progress.say("starting " + scratch.cluster().folder().members().size() + " processes in "
                        + scratch.cluster().folder().path());
                WarmUp.up(scratch.cluster(), START_TIMEOUT);
                Summary summary = run.apply(new Target(scratch.cluster()));
                passed = summary.violations == 0;
                return summary;
            } finally {
                if (keep && !passed) {
                    scratch.keepFolder();
                }
            }
        }
    }

    public void report(Summary summary) {
        System.out.print(summary.text());
        if (json) {
            System.out.println(summary.json());
        }
        if (summary.violations > 0) {
            throw new CommandException(summary.violations + " violations; the seed was " + seed);
        }
    }
}
