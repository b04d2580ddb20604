package kestrel.simulator;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import kestrel.pipeline.Store;

/**
 * The simulator's fault budget: it allows the disk of only one replica of a service to be damaged or lost at a time,
 * until that replica has caught up. That is what the design promises to survive, so any loss within it is a bug.
 */
final class Redundancy {
    private final Cluster cluster;
    private final Set<ServiceReplica> known;

    /** Copies that are bad or new, with the position that each must reach. */
    private final Map<ServiceReplica, Long> weak = new LinkedHashMap<>();

    private final Set<ServiceReplica> bad = new HashSet<>();

    Redundancy(Cluster cluster) {
        this.cluster = cluster;
        known = new HashSet<>(cluster.copies());
    }

    boolean canSpare(Machine machine) {
        review();
        return copiesOn(machine).stream()
                        .noneMatch(own -> weak.keySet().stream()
                                .anyMatch(other -> other.service().equals(own.service()) && !other.equals(own)))
                && bad.stream().noneMatch(other -> isLastResort(machine, other));
    }

    /** A retired twin's files are the good copy while one placed twin is bad and the other is not yet sound. */
    private boolean isLastResort(Machine machine, ServiceReplica badCopy) {
        String service = badCopy.service();
        return !badCopy.machine().equals(machine)
                && !machine.host.disk().list(Store.logPath(service)).isEmpty()
                && cluster.holders(service).stream()
                        .allMatch(holder -> weak.containsKey(new ServiceReplica(service, holder)));
    }

    void spoiled(Machine machine) {
        // Damage can lie in entries that have yet to commit, so the copy must verify as far as it has written.
        copiesOn(machine).forEach(copy -> weak.put(copy, Math.max(copy.logEnd(), cluster.logs.end(copy.service()))));
        bad.addAll(copiesOn(machine));
    }

    /** Holds every copy to the standard of a repaired one. */
    void suspectAll() {
        cluster.copies().forEach(this::weaken);
    }

    List<ServiceReplica> weakCopies() {
        review();
        return List.copyOf(weak.keySet());
    }

    private void review() {
        List<ServiceReplica> copies = cluster.copies();
        copies.stream().filter(copy -> !known.contains(copy)).forEach(this::weaken);
        known.clear();
        known.addAll(copies);
        long clusterId = cluster.blueprint.spec().id();
        weak.entrySet()
                .removeIf(entry ->
                        !known.contains(entry.getKey()) || entry.getKey().isSound(entry.getValue(), clusterId));
        bad.retainAll(weak.keySet());
    }

    private List<ServiceReplica> copiesOn(Machine machine) {
        return cluster.copies().stream()
                .filter(copy -> copy.machine().equals(machine))
                .toList();
    }

    private void weaken(ServiceReplica copy) {
        weak.put(copy, cluster.logs.end(copy.service()));
    }
}
