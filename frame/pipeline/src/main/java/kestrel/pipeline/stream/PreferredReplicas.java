package kestrel.pipeline.stream;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Chooses which twin of each log a consumer prefers. Streams from one process share packets, so it uses few. */
public final class PreferredReplicas {
    private PreferredReplicas() {}

    /**
     * Each log's twins, the preferred one first. This is a vertex cover, found greedily.
     *
     * @param turn spreads different consumers over different processes
     */
    public static List<List<String>> few(List<List<String>> twins, int turn) {
        List<List<String>> chosen = new ArrayList<>(twins);
        Map<String, Set<Integer>> open = new LinkedHashMap<>();
        for (int log = 0; log < twins.size(); log++) {
            for (String process : Upstreams.preferring(twins.get(log), turn)) {
                open.computeIfAbsent(process, _ -> new LinkedHashSet<>()).add(log);
            }
        }
        // The first log is likely the busiest, so its twins take turns whatever else they hold.
        for (boolean first = true; !open.isEmpty(); first = false) {
            String supplier = first ? open.keySet().iterator().next() : next(open, twins, turn);
            for (Integer log : List.copyOf(open.getOrDefault(supplier, Set.of()))) {
                List<String> holders = twins.get(log);
                chosen.set(log, Upstreams.preferring(holders, holders.indexOf(supplier)));
                for (String holder : holders) {
                    open.computeIfPresent(holder, (_, logs) -> logs.remove(log) && logs.isEmpty() ? null : logs);
                }
            }
        }
        return chosen;
    }

    /** A process with one log left is never a better choice than its twin. Failing that, the one with most. */
    private static String next(Map<String, Set<Integer>> open, List<List<String>> twins, int turn) {
        for (Map.Entry<String, Set<Integer>> entry : open.entrySet()) {
            if (entry.getValue().size() == 1) {
                return busiest(
                        Upstreams.preferring(
                                twins.get(entry.getValue().iterator().next()), turn),
                        open);
            }
        }
        return busiest(List.copyOf(open.keySet()), open);
    }

    private static String busiest(List<String> processes, Map<String, Set<Integer>> open) {
        return Collections.max(
                processes,
                Comparator.comparingInt(
                        name -> open.getOrDefault(name, Set.of()).size()));
    }
}
