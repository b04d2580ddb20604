package kestrel.pipeline.spec;

/** The names by which logs are known, in messages and as folders. */
public final class ServiceNames {
    public static final String SETTLEMENT = "settlement";
    public static final String TRANSFERS = "transfers";
    public static final String ORDER = "funds-order";

    private ServiceNames() {}

    public static String funds(int partition) {
        return partition == ClusterSpec.ORDER ? ORDER : "funds-" + partition;
    }

    public static boolean isFunds(String service) {
        return service.startsWith("funds-");
    }

    public static boolean isShard(String service) {
        return service.startsWith("shard-");
    }

    public static String shard(int shard) {
        return "shard-" + shard;
    }

    /** The service at an index of a {@link Placement}: the shards, the transfer lane, then settlement. */
    public static String derived(int index, int shards) {
        return index < shards ? shard(index) : index == shards ? TRANSFERS : SETTLEMENT;
    }

    /** Tells a service's folder from whatever else lies beside it. */
    public static boolean isService(String name) {
        return name.matches("(funds|shard)-[0-9]+")
                || name.equals(ORDER)
                || name.equals(TRANSFERS)
                || name.equals(SETTLEMENT);
    }

    /** One twin, as a consumer that holds back the trimming of its upstream. */
    public static String twin(String service, String process) {
        return service + "@" + process;
    }

    /** Whether two consumers are twins of one service. */
    public static boolean areTwins(String consumer, String other) {
        int prefix = consumer.indexOf('@') + 1;
        return prefix > 0 && consumer.regionMatches(0, other, 0, prefix);
    }
}
