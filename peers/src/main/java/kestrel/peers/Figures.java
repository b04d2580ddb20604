package kestrel.peers;

import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * What one trial measured. Latencies are those of the result.
 *
 * @param fellBehind whether overdue messages were left unsent, so that the latencies are too kind
 */
record Figures(
        long answeredPerSecond,
        long p50Micros,
        long p99Micros,
        long p999Micros,
        long maxMicros,
        double gapMillis,
        long violations,
        boolean fellBehind) {

    static Figures parse(String json) {
        JsonNode summary = JsonMapper.shared().readTree(json);
        JsonNode result = summary.required("result_us");
        return new Figures(
                summary.required("rate").asLong(),
                result.required("p50").asLong(),
                result.required("p99").asLong(),
                result.required("p999").asLong(),
                result.required("max").asLong(),
                summary.required("longest_gap_ms").asDouble(),
                summary.required("violations").asLong(),
                summary.path("fell_behind").asBoolean(false));
    }

    boolean isSound() {
        return violations == 0 && !fellBehind && answeredPerSecond > 0;
    }
}
