package kestrel.peers;

import java.nio.file.Path;
import java.util.Map;
import kestrel.bench.workload.Population;
import kestrel.bench.workload.Workload;
import kestrel.cli.input.ListingFiles;
import tools.jackson.databind.json.JsonMapper;

/**
 * One run of one system at one rate. A peer's processes get it as their first argument.
 *
 * @param disk where the system keeps what it syncs
 * @param memory where it keeps files that are only shared memory
 * @param settings replacements for a peer's {@link Tuning}
 */
public record Trial(
        long rate,
        Workload workload,
        long seed,
        int warmUpSeconds,
        int seconds,
        long accounts,
        boolean spin,
        boolean killLeader,
        int basePort,
        Path disk,
        Path memory,
        Map<String, String> settings) {

    public static Trial parse(String json) {
        return JsonMapper.shared().readValue(json, Trial.class);
    }

    public String json() {
        return JsonMapper.shared().writeValueAsString(this);
    }

    /** The accounts and pairs of {@code kestrel bench}. */
    public Population population() {
        int pairs = ListingFiles.STANDARD_PAIRS;
        return new Population(ListingFiles.standard(pairs, 1, 1), accounts, pairs);
    }
}
