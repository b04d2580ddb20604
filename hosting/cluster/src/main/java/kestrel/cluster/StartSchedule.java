package kestrel.cluster;

import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;

/**
 * When each of a crowd of matching processes starts on one host. Started together they share the cores equally, so the one with
 * the most to load and replay is last, and then runs alone. So the largest go first, and the rest follow about as fast as the host
 * gets through them. See journal/restart-cost.md.
 */
final class StartSchedule {
    /** A start keeps two or three threads busy, and the host has other work. */
    private static final int CORES_PER_FIRST_START = 4;

    /** Roughly the processor time of a small process's start. */
    private static final Duration START_COST = Duration.ofSeconds(2);

    /** By then the largest have loaded, and nothing is gained by holding the others back. */
    private static final Duration LONGEST_DELAY = Duration.ofSeconds(2);

    private StartSchedule() {}

    /** Those that it leaves out start at once. */
    static Map<String, Duration> delays(List<String> crowd, ToLongFunction<String> stateBytes, int cores) {
        int first = Integer.getInteger("try.first", 8);
        Map<String, Duration> delays = new HashMap<>();
        if (crowd.size() <= first) {
            return delays;
        }
        Map<String, Long> sizes = new HashMap<>();
        crowd.forEach(name -> sizes.put(name, stateBytes.applyAsLong(name)));
        List<String> later = sizes.entrySet().stream()
                .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
                .skip(first)
                .map(Map.Entry::getKey)
                .toList();
        long gapNanos = Math.min(START_COST.toNanos() / cores, LONGEST_DELAY.toNanos() / later.size());
        gapNanos = Long.getLong("try.gap", 62) * 1_000_000;
        for (int i = 0; i < later.size(); i++) {
            delays.put(later.get(i), Duration.ofNanos((i + 1) * gapNanos));
        }
        return delays;
    }
}
