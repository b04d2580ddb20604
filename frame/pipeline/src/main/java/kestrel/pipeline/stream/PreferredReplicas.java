package kestrel.pipeline.stream;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Chooses which twin of each log a consumer prefers. Streams from one process share packets, so it uses few. */
public final class PreferredReplicas {
    /** So many consumers in a row share out couples and rings of three evenly. */
    private static final int TURNS_PER_ROUND = 6;

    private PreferredReplicas() {}

    /**
     * Each log's twins, the preferred one first. This is a vertex cover, found greedily.
     *
     * @param turn spreads different consumers over different processes
     */
    public static List<List<String>> few(List<List<String>> twins, int turn) {
        List<String> taken = new ArrayList<>();
        for (int earlier = turn - turn % TURNS_PER_ROUND; earlier < turn; earlier++) {
            cover(twins, earlier, taken).stream().map(List::getFirst).distinct().forEach(taken::add);
        }
        return cover(twins, turn, taken);
    }

    /** @param taken each process as often as earlier turns have chosen it */
    private static List<List<String>> cover(List<List<String>> twins, int turn, List<String> taken) {
        List<List<String>> chosen = new ArrayList<>(twins);
        Map<String, Set<Integer>> open = new LinkedHashMap<>();
        for (int log = 0; log < twins.size(); log++) {
            for (String process : Upstreams.preferring(twins.get(log), turn)) {
                open.computeIfAbsent(process, _ -> new LinkedHashSet<>()).add(log);
            }
        }
        Map<String, Long> uses = taken.stream().collect(Collectors.groupingBy(name -> name, Collectors.counting()));
        Comparator<String> merit = Comparator.<String>comparingInt(
                        name -> open.getOrDefault(name, Set.of()).size())
                .thenComparingLong(name -> -uses.getOrDefault(name, 0L));
        // The first log is likely the busiest, so its twins take turns whatever else they hold.
        for (boolean first = true; !open.isEmpty(); first = false) {
            String supplier =
                    first ? open.keySet().iterator().next() : Collections.max(candidates(open, twins, turn), merit);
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

    /** A process with one log left is never a better choice than its twin. */
    private static Collection<String> candidates(Map<String, Set<Integer>> open, List<List<String>> twins, int turn) {
        for (Set<Integer> logs : open.values()) {
            if (logs.size() == 1) {
                return Upstreams.preferring(twins.get(logs.iterator().next()), turn);
            }
        }
        return open.keySet();
    }
}
