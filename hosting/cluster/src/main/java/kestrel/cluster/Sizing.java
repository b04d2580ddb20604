package kestrel.cluster;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.pipeline.spec.Role;
import kestrel.pipeline.spec.Setting;
import kestrel.pipeline.spec.Tuning;

/**
 * Lays out a cluster that keeps a rate without any one of its zones.
 *
 * @param rate requests a second
 */
public record Sizing(long rate, int coresPerHost) {
    /** What a funds partition, a gateway and a matching process each carry on a slow machine (docs/machines.md). */
    private static final long RATE_PER_PROCESS = 500_000;

    /** With gateways of its own in two zones, a partition's results need reach no others (docs/partitions.md). */
    private static final int GATEWAYS_PER_PARTITION = 2;

    /** The highest that a cluster has been seen to hold. */
    private static final long MAX_RATE = 5_000_000;

    /** Above this rate, a consumer that is a moment late would read the shards' logs from disk. */
    private static final long RATE_OF_THE_USUAL_CACHE = 1_000_000;

    /** For each of the default number of shards, as in the runs of journal/where-the-time-goes.md. */
    private static final long LARGE_CACHE_BYTES = 32 << 20;

    public static final int CORES_PER_PROCESS = 4;

    public Sizing {
        if (rate < 1 || rate > MAX_RATE) {
            throw new CommandException("the rate must be from 1 to " + MAX_RATE);
        }
        if (coresPerHost < CORES_PER_PROCESS) {
            throw new CommandException("a layout for a rate needs hosts of at least " + CORES_PER_PROCESS + " cores");
        }
    }

    public int partitions() {
        return (int) Math.ceilDiv(rate, RATE_PER_PROCESS);
    }

    /** Raises the plan's counts as far as needed. Fails if its hosts cannot hold the result. */
    public void fit(ClusterPlan plan, int partitions) {
        int zones = (int) plan.hosts.stream().map(plan::zone).distinct().count();
        if (zones < ClusterSpec.MEMBERS) {
            throw new CommandException("to keep a rate without any one zone, give hosts in at least three zones");
        }
        int withReserve = Math.ceilDiv(partitions() * zones, zones - 1);
        plan.gateways = Math.max(plan.gateways, GATEWAYS_PER_PARTITION * partitions());
        plan.matching = Math.max(plan.matching, withReserve);
        List<ProcessSpec> members = plan.members(partitions);
        int perHost = coresPerHost / CORES_PER_PROCESS;
        if (largestGroup(members, member -> member.address().host()) > perHost || !outlivesAnyZone(members)) {
            throw new CommandException(rate + " requests a second take " + members.size() + " processes of "
                    + CORES_PER_PROCESS + " cores each; give "
                    + Math.ceilDiv(Math.ceilDiv(members.size(), zones), perHost) + " hosts of " + coresPerHost
                    + " cores in each of the " + zones + " zones, or say with --host-cores that they are larger");
        }
    }

    /** Adds the settings that the rate needs, and keeps any that were given. More shards share the same memory. */
    public Tuning tune(Tuning given, int shards) {
        long cacheBytes = LARGE_CACHE_BYTES * ClusterPlan.DEFAULT_SHARDS / Math.max(shards, ClusterPlan.DEFAULT_SHARDS);
        if (rate <= RATE_OF_THE_USUAL_CACHE || given.overrides().containsKey(Setting.CACHE_BYTES)) {
            return given;
        }
        return given.with(Setting.CACHE_BYTES, Math.max(cacheBytes, given.get(Setting.CACHE_BYTES)));
    }

    private boolean outlivesAnyZone(List<ProcessSpec> members) {
        return members.stream().collect(groupingBy(ProcessSpec::role)).entrySet().stream()
                .allMatch(entry -> outlivesAnyZone(entry.getKey(), entry.getValue()));
    }

    private boolean outlivesAnyZone(Role role, List<ProcessSpec> group) {
        if (role == Role.GATEWAY || role == Role.MATCHING) {
            return group.size() - largestGroup(group, ProcessSpec::zone) >= partitions();
        }
        return role == Role.SPARE || largestGroup(group, replica -> replica.partition() + "/" + replica.zone()) == 1;
    }

    private static long largestGroup(List<ProcessSpec> members, Function<ProcessSpec, String> key) {
        return Collections.max(
                members.stream().collect(groupingBy(key, counting())).values());
    }
}
