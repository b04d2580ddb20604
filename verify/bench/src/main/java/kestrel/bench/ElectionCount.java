package kestrel.bench;

import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import kestrel.cluster.Cluster;

/** The elections and hand-overs in all of a cluster's replicated logs since one moment. */
final class ElectionCount {
    private static final Duration PATIENCE = Duration.ofMillis(250);

    private final Target target;
    private final Cluster site;
    private final Map<String, Long> before;

    ElectionCount(Target target) {
        this.target = target;
        site = target.cluster();
        before = site.elections(PATIENCE);
    }

    /** Empty if the count is not known, as when the venue has moved to another site, or a log's members do not answer. */
    Optional<Long> soFar() {
        Map<String, Long> now = site.equals(target.cluster()) ? site.elections(PATIENCE) : Map.of();
        if (before.isEmpty() || !now.keySet().equals(before.keySet())) {
            return Optional.empty();
        }
        return Optional.of(now.entrySet().stream()
                .mapToLong(log -> log.getValue() - before.getOrDefault(log.getKey(), 0L))
                .sum());
    }
}
