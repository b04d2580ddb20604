package kestrel.pipeline.spec;

/** The names by which logs are known, in messages and as folders. */
public final class ServiceNames {
    public static final String SETTLEMENT = "settlement";
    public static final String TRANSFERS = "transfers";

    private ServiceNames() {}

    public static String funds(int partition) {
        return "funds-" + partition;
    }

    /** A partition's log as its leader has it, committed or not. */
    public static String submitted(int partition) {
        return "submitted-" + partition;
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
        return name.matches("(funds|shard)-[0-9]+") || name.equals(TRANSFERS) || name.equals(SETTLEMENT);
    }

    /** One twin, as a consumer that holds back the trimming of its upstream. */
    public static String twin(String service, String process) {
        return service + "@" + process;
    }
}
