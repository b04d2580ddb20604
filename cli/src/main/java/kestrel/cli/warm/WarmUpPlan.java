package kestrel.cli.warm;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import kestrel.cli.input.ListingFiles;
import kestrel.cluster.ClusterPlan;
import kestrel.cluster.Layout;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.pipeline.spec.Role;
import kestrel.pipeline.spec.Setting;
import kestrel.protocol.Listing;
import kestrel.protocol.Words;

/**
 * The shape and the traffic of the throwaway cluster in which a warm-up gets the JIT compiler to optimise the hot code.
 * It is passed to the driver's JVM as arguments.
 *
 * @param rate messages a second of the driver's traffic, or zero if the traffic comes from outside
 * @param hosted the processes that run inside real ones, each as a {@link WarmUpNode}. The driver runs all others
 */
public record WarmUpPlan(boolean tls, int partitions, long rate, Duration limit, List<String> hosted) {
    public static final int ACCOUNTS = 4000;

    private static final int PAIRS = 32;
    /** No multiple of the number of members, so that the breaks go round. */
    private static final int TERMS_PER_BREAK = 4;

    private static final long SEGMENT_BYTES = 1 << 20;
    private static final long SNAPSHOT_INTERVAL_MILLIS = 700;
    /** Cold code on a busy host must not look dead or degraded. */
    private static final long PATIENCE_MILLIS = 5000;

    public static WarmUpPlan parse(List<String> arguments) {
        return new WarmUpPlan(
                Boolean.parseBoolean(arguments.get(0)),
                Integer.parseInt(arguments.get(1)),
                Long.parseLong(arguments.get(2)),
                Duration.parse(arguments.get(3)),
                arguments.subList(4, arguments.size()));
    }

    List<String> arguments() {
        List<String> arguments = new ArrayList<>(List.of("" + tls, "" + partitions, "" + rate, "" + limit));
        arguments.addAll(hosted);
        return arguments;
    }

    public Listing listing() {
        int enough = Math.ceilDiv(count(Role.FUNDS), ClusterSpec.MEMBERS);
        return ListingFiles.standard(PAIRS, Math.max(partitions, enough), 2 * cluster().matching);
    }

    /** Its memory stays with each stand-in's process, so caches are small. */
    public ClusterPlan cluster() {
        ClusterPlan plan = new ClusterPlan(Layout.SMALL);
        plan.matching = Math.max(2, count(Role.MATCHING));
        plan.gateways = Math.max(1, count(Role.GATEWAY));
        plan.spares = 0;
        plan.tls = tls;
        plan.passingPorts = true;
        plan.tuning = plan.tuning
                .with(Setting.FUNDS_SEGMENT_BYTES, 4 * SEGMENT_BYTES)
                .with(Setting.FUNDS_CACHE_BYTES, 2 * SEGMENT_BYTES)
                .with(Setting.SEGMENT_BYTES, SEGMENT_BYTES)
                .with(Setting.CACHE_BYTES, SEGMENT_BYTES / 4)
                .with(Setting.RESUME_GRACE_MS, 0)
                .with(Setting.SNAPSHOT_INTERVAL_MS, SNAPSHOT_INTERVAL_MILLIS)
                .with(Setting.FAILURE_TIMEOUT_MS, PATIENCE_MILLIS)
                .with(Setting.LINK_TIMEOUT_MS, 2 * PATIENCE_MILLIS)
                .with(Setting.MARK_OUT_MS, 2 * PATIENCE_MILLIS)
                .with(Setting.SLOW_MARGIN_MS, PATIENCE_MILLIS);
        return plan;
    }

    /** Members take turns. But one that is its group's only hosted member leads most terms, since it follows in real life anyway. */
    public String leaderIn(int term, List<String> members) {
        List<String> own = members.stream().filter(hosted::contains).toList();
        return own.size() == 1 && term % TERMS_PER_BREAK != 0 ? own.getFirst() : members.get(term % members.size());
    }

    /** The driver has no APIs of its own. */
    public boolean hasApis() {
        return count(Role.GATEWAY) > 0;
    }

    private int count(Role role) {
        return (int)
                hosted.stream().filter(name -> name.startsWith(Words.of(role))).count();
    }
}
