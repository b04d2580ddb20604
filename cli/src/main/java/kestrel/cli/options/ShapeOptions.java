package kestrel.cli.options;

import java.util.LinkedHashMap;
import java.util.Map;
import kestrel.cluster.ClusterPlan;
import kestrel.cluster.CommandException;
import kestrel.cluster.Layout;
import kestrel.pipeline.mesh.Relays;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The counts and settings of a new cluster, whichever command makes it. */
public final class ShapeOptions {
    @Option(
            names = "--base-port",
            paramLabel = "N",
            description = "The first of the cluster's ports. Default: a free run.")
    int basePort;

    @Option(names = "--partitions", paramLabel = "K", description = "Funds partitions. Default: 1.")
    public int partitions = 1;

    @Option(names = "--shards", paramLabel = "N", description = "Matching shards. Default: 40.")
    int shards = ClusterPlan.DEFAULT_SHARDS;

    @Option(names = "--matching", paramLabel = "N", description = "Matching processes. Default: the layout's.")
    @Nullable
    Integer matching;

    @Option(names = "--gateways", paramLabel = "N", description = "Gateway processes. Default: 2.")
    int gateways = 2;

    /** {@link kestrel.cluster.ClusterFile} says what this gains, and why it is off. */
    @Option(names = "--spin", description = "Keep a core busy for each process and sending thread, for lower latency.")
    boolean spin;

    @Option(
            names = "--set",
            paramLabel = "NAME=N",
            description = "Changes a setting of docs/storage.md. May be repeated.")
    Map<String, Long> settings = new LinkedHashMap<>();

    @Option(
            names = "--relays",
            paramLabel = "N",
            description = "Further spares, which carry the matching processes' links. Default: none up to 48 of those.")
    @Nullable
    Integer relays;

    ClusterPlan plan(Layout layout) {
        ClusterPlan plan = new ClusterPlan(layout);
        plan.basePort = basePort;
        plan.gateways = gateways;
        plan.spin = spin;
        if (matching != null) {
            plan.matching = matching;
        }
        plan.useRelays(relays == null ? Relays.suiting(plan.matching) : relays);
        try {
            settings.forEach((name, value) -> plan.tuning = plan.tuning.with(name, value));
        } catch (IllegalArgumentException e) {
            throw new CommandException("--set: " + e.getMessage(), e);
        }
        return plan;
    }
}
