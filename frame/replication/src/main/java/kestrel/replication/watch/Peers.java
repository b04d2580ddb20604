package kestrel.replication.watch;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.pipeline.spec.Role;
import kestrel.protocol.Venue;

/**
 * The groups of processes that the {@link FailureDetector} compares with each other, as seen from one member. A process
 * counts as degraded only if it is much slower than one that does the same job.
 *
 * @param followers the other members of its partition
 * @param foreigners the members of the other partitions
 * @param alike for each process that the member judges when it leads, those to compare it with
 */
record Peers(
        Venue venue,
        List<String> followers,
        List<String> gateways,
        List<String> foreigners,
        Map<String, Set<String>> alike) {

    static Peers of(ClusterSpec spec, Venue venue, String self) {
        List<String> members = spec.members(spec.process(self).partition());
        List<String> followers =
                members.stream().filter(name -> !name.equals(self)).toList();
        List<String> gateways = named(spec, Role.GATEWAY);
        Map<String, Set<String>> alike = new LinkedHashMap<>();
        pairUp(followers, alike);
        pairUp(gateways, alike);
        venue.placement().twins().forEach(twins -> pairUp(twins, alike));
        for (ProcessSpec process : spec.processes()) {
            if (process.role() != Role.FUNDS) {
                // One that runs nothing is compared with what it may have to take over.
                alike.putIfAbsent(
                        process.name(), new LinkedHashSet<>(venue.placement().settlement()));
            }
        }
        List<String> foreigners = named(spec, Role.FUNDS).stream()
                .filter(name -> !members.contains(name))
                .sorted()
                .toList();
        return new Peers(venue, followers, gateways, foreigners, alike);
    }

    private static List<String> named(ClusterSpec spec, Role role) {
        return spec.processes().stream()
                .filter(process -> process.role() == role)
                .map(ProcessSpec::name)
                .toList();
    }

    private static void pairUp(List<String> processes, Map<String, Set<String>> alike) {
        for (String process : processes) {
            Set<String> others = alike.computeIfAbsent(process, _ -> new LinkedHashSet<>());
            others.addAll(processes);
            others.remove(process);
        }
    }
}
