package kestrel.cluster;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/** Gives processes their hosts, so that those which stand in for each other do not fail together. */
final class HostChooser {
    private final List<String> hosts;
    private final UnaryOperator<String> zoneOf;
    private final Map<String, Integer> loads = new HashMap<>();
    private final Map<String, Integer> zoneLoads = new HashMap<>();

    HostChooser(List<String> hosts, UnaryOperator<String> zoneOf) {
        this.hosts = hosts;
        this.zoneOf = zoneOf;
    }

    /** Counts a process that was placed by name, before any is chosen. */
    void reserve(String host) {
        loads.merge(host, 1, Integer::sum);
        zoneLoads.merge(zoneOf.apply(host), 1, Integer::sum);
    }

    /**
     * Hosts for a group, by name.
     *
     * @param fixed the hosts of those that were placed by name
     * @param copies whether they are copies of one log, for which zones matter more than an even load
     */
    Map<String, String> choose(List<String> names, Map<String, String> fixed, boolean copies) {
        Map<String, String> chosen = new HashMap<>();
        Map<String, Integer> onHost = new HashMap<>();
        Map<String, Integer> inZone = new HashMap<>();
        Comparator<String> byZone = Comparator.comparing(host -> inZone.getOrDefault(zoneOf.apply(host), 0));
        Comparator<String> byLoad = Comparator.comparing(host -> loads.getOrDefault(host, 0));
        Comparator<String> order = Comparator.<String, Integer>comparing(host -> onHost.getOrDefault(host, 0))
                .thenComparing(copies ? byZone.thenComparing(byLoad) : byLoad.thenComparing(byZone))
                .thenComparing(host -> zoneLoads.getOrDefault(zoneOf.apply(host), 0));
        List<String> fixedFirst = new ArrayList<>(names);
        fixedFirst.sort(Comparator.comparing(name -> !fixed.containsKey(name)));
        for (String name : fixedFirst) {
            String host = fixed.get(name);
            if (host == null) {
                host = hosts.stream().min(order).orElseThrow();
                reserve(host);
            }
            chosen.put(name, host);
            onHost.merge(host, 1, Integer::sum);
            inZone.merge(zoneOf.apply(host), 1, Integer::sum);
        }
        return chosen;
    }
}
