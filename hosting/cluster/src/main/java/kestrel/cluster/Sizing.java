package kestrel.cluster;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.pipeline.spec.Role;
import kestrel.pipeline.spec.Setting;
import kestrel.pipeline.spec.Tuning;

/**
 * Lays out a cluster that keeps a rate without any one of its zones.
 *
 * @param rate requests a second
 * @param textRates the parts of that rate which do not come through the binary protocol
 */
public record Sizing(long rate, Map<TextApi, Long> textRates, int coresPerHost) {
    /** What a gateway and a funds partition carry on a slow machine, if all requests come through one API (docs/machines.md). */
    public enum TextApi {
        WEBSOCKET(150_000, 400_000),
        FIX(100_000, 300_000),
        HTTP(25_000, 400_000);

        private final long perGateway;
        private final long perPartition;

        TextApi(long perGateway, long perPartition) {
            this.perGateway = perGateway;
            this.perPartition = perPartition;
        }
    }

    /** What a funds partition, a gateway and a matching process each carry of binary requests on a slow machine (docs/machines.md). */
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
        if (textRates.values().stream().anyMatch(part -> part < 0 || part > rate) || sum(textRates) > rate) {
            throw new CommandException("the rates of the APIs must be parts of the whole rate");
        }
        if (coresPerHost < CORES_PER_PROCESS) {
            throw new CommandException("a layout for a rate needs hosts of at least " + CORES_PER_PROCESS + " cores");
        }
    }

    public Sizing(long rate, int coresPerHost) {
        this(rate, Map.of(), coresPerHost);
    }

    public int partitions() {
        return needed(api -> api.perPartition);
    }

    /** Raises the plan's counts as far as needed. Fails if its hosts cannot hold the result. */
    public void fit(ClusterPlan plan, int partitions) {
        int zones = (int) plan.hosts.stream().map(plan::zone).distinct().count();
        if (zones < ClusterSpec.MEMBERS) {
            throw new CommandException("to keep a rate without any one zone, give hosts in at least three zones");
        }
        int gatewaysEach = Math.ceilDiv(withReserve(needed(Role.GATEWAY), zones), partitions());
        plan.gateways = Math.max(plan.gateways, Math.max(GATEWAYS_PER_PARTITION, gatewaysEach) * partitions());
        plan.matching = Math.max(plan.matching, withReserve(needed(Role.MATCHING), zones));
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

    /** How many gateways or matching processes must be left. */
    private int needed(Role role) {
        return role == Role.GATEWAY ? needed(api -> api.perGateway) : needed(_ -> RATE_PER_PROCESS);
    }

    private int needed(ToLongFunction<TextApi> ratePerProcess) {
        long asBinary = rate - sum(textRates);
        for (Map.Entry<TextApi, Long> part : textRates.entrySet()) {
            asBinary += part.getValue() * RATE_PER_PROCESS / ratePerProcess.applyAsLong(part.getKey());
        }
        return (int) Math.ceilDiv(asBinary, RATE_PER_PROCESS);
    }

    private static int withReserve(int needed, int zones) {
        return Math.ceilDiv(needed * zones, zones - 1);
    }

    private static long sum(Map<TextApi, Long> rates) {
        return rates.values().stream().mapToLong(Long::longValue).sum();
    }

    private boolean outlivesAnyZone(List<ProcessSpec> members) {
        return members.stream().collect(groupingBy(ProcessSpec::role)).entrySet().stream()
                .allMatch(entry -> outlivesAnyZone(entry.getKey(), entry.getValue()));
    }

    private boolean outlivesAnyZone(Role role, List<ProcessSpec> group) {
        if (role == Role.GATEWAY || role == Role.MATCHING) {
            return group.size() - largestGroup(group, ProcessSpec::zone) >= needed(role);
        }
        return role == Role.SPARE || largestGroup(group, replica -> replica.partition() + "/" + replica.zone()) == 1;
    }

    private static long largestGroup(List<ProcessSpec> members, Function<ProcessSpec, String> key) {
        return Collections.max(
                members.stream().collect(groupingBy(key, counting())).values());
    }
}
