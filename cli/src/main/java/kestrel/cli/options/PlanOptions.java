package kestrel.cli.options;

import java.nio.file.Path;
import kestrel.cli.input.ListingFiles;
import kestrel.cluster.ClusterPlan;
import kestrel.cluster.Layout;
import kestrel.cluster.Sizing;
import kestrel.protocol.Breaker;
import kestrel.protocol.Listing;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that shape a new cluster, for commands to take as a {@code @Mixin}. */
public final class PlanOptions {
    @Option(names = "--layout", paramLabel = "L", description = "small (the default) or venue.")
    Layout layout = Layout.SMALL;

    @Option(
            names = "--pairs",
            paramLabel = "FILE",
            description =
                    "CSV: pair,base,quote,tick_size,lot_size, and optionally fees. Default: 400, such as BTC-USD.")
    @Nullable
    Path pairs;

    @Option(names = "--assets", paramLabel = "FILE", description = "CSV: asset,decimals. Default: 8 decimals each.")
    @Nullable
    Path assets;

    @Mixin
    ShapeOptions shape = new ShapeOptions();

    public ClusterPlan plan() {
        return shape.plan(layout);
    }

    /** Counts that the options give stay, if they are higher. */
    public void size(ClusterPlan plan, Sizing sizing) {
        shape.partitions = Math.max(shape.partitions, sizing.partitions());
        sizing.fit(plan, shape.partitions);
        plan.tuning = sizing.tune(plan.tuning, shape.shards);
    }

    public Listing listing(ClusterPlan plan) {
        Breaker breaker = Breaker.forNewPairs(plan.test);
        return assets == null && pairs == null
                ? ListingFiles.standard(
                        ListingFiles.STANDARD_PAIRS, shape.partitions, ClusterPlan.checkShards(shape.shards), breaker)
                : ListingFiles.read(assets, pairs, shape.partitions, ClusterPlan.checkShards(shape.shards), breaker);
    }
}
