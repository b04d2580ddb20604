package kestrel.cluster;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import kestrel.pipeline.mesh.Relays;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.pipeline.spec.Role;
import kestrel.protocol.Placement;

/** Chooses where a new or restored cluster's twins run. */
public final class Placer {
    private static final int ROOM_FOR_FIRST_ALONE = 8;

    /** The most processes that are left over when the others are coupled. */
    private static final int RING = 3;

    private Placer() {}

    /**
     * Lanes go round the matching processes, and each twin lies a stride further on. The stride changes with each
     * round, so that two processes share as few lanes as they can, and it is long, so that the first shards, which hold
     * the first pairs listed, share no process. But a few machines with many lanes each hold them in {@link #couples}.
     */
    public static Placement place(List<ProcessSpec> members, int lanes) {
        List<ProcessSpec> matching = withRole(members, Role.MATCHING);
        List<List<String>> twins = new ArrayList<>();
        // With several partitions the first shard, which has the first pair listed, is likely to set the highest rate.
        if (withRole(members, Role.FUNDS).size() > ClusterSpec.MEMBERS
                && matching.size() >= ROOM_FOR_FIRST_ALONE
                && matching.size() < 2 * lanes) {
            List<ProcessSpec> alone = List.of(matching.getFirst(), twin(matching, 0, 0));
            twins.add(alone.stream().map(ProcessSpec::name).toList());
            matching = matching.stream()
                    .filter(process -> !alone.contains(process))
                    .toList();
        }
        int count = matching.size();
        int others = lanes - twins.size();
        List<List<String>> couples = count > RING && 2 * count <= others ? couples(matching) : List.of();
        for (int lane = 0; lane < others; lane++) {
            if (!couples.isEmpty()) {
                twins.add(couples.get(lane % count));
                continue;
            }
            int first = count >= 2 * others ? 2 * lane : lane % count;
            int skipped = count >= 2 * others ? 0 : lane / count + (count - 1) / 3;
            twins.add(List.of(
                    matching.get(first).name(), twin(matching, first, skipped).name()));
        }
        twins.add(withRole(members, Role.SETTLEMENT).stream()
                .map(ProcessSpec::name)
                .toList());
        return new Placement(twins);
    }

    /**
     * For a restored cluster, which lacks the processes that were added after its backup: their twins go to others, as far from
     * the other twin as they can.
     */
    public static Placement fitTo(ClusterSpec spec, Placement placement) {
        List<List<String>> twins = new ArrayList<>(placement.twins());
        twins.replaceAll(holders ->
                holders.stream().filter(name -> spec.find(name).isPresent()).toList());
        for (int service = 0; service < twins.size(); service++) {
            while (twins.get(service).size() < Placement.TWINS) {
                String chosen = anotherHolder(spec, placement.withTwins(twins), service);
                twins.set(
                        service,
                        Stream.concat(twins.get(service).stream(), Stream.of(chosen))
                                .toList());
            }
        }
        return placement.withTwins(twins);
    }

    private static String anotherHolder(ClusterSpec spec, Placement placement, int service) {
        List<String> holders = placement.twins().get(service);
        List<String> relays = Relays.of(spec);
        Role unfit = service == placement.settlementIndex() ? Role.MATCHING : Role.SETTLEMENT;
        return spec.processes().stream()
                .filter(process -> process.enrolment().runsTwins() && !holders.contains(process.name()))
                .min(Comparator.<ProcessSpec>comparingInt(
                                process -> holders.isEmpty() ? 0 : process.closeness(spec.process(holders.getFirst())))
                        .thenComparing(process -> process.role() == unfit)
                        .thenComparing(process -> relays.contains(process.name()))
                        .thenComparing(process -> placement.isReserved(process.name()))
                        .thenComparingInt(process -> placement.load(process.name())))
                .orElseThrow(
                        () -> new CommandException("the backup has too few processes to give each service two twins"))
                .name();
    }

    static List<String> weakSpots(ClusterSpec spec, int lanes) {
        List<List<String>> groups = new ArrayList<>();
        spec.groups().stream().map(spec::members).forEach(groups::add);
        groups.addAll(place(spec.processes(), lanes).twins());
        Set<String> spots = new LinkedHashSet<>();
        for (List<String> group : groups) {
            List<ProcessSpec> copies =
                    group.stream().sorted().map(spec::process).toList();
            for (int i = 0; i < copies.size(); i++) {
                ProcessSpec one = copies.get(i);
                for (ProcessSpec other : copies.subList(i + 1, copies.size())) {
                    if (one.closeness(other) > 0) {
                        String place = one.closeness(other) > 1 ? one.address().host() : one.zone();
                        spots.add("losing " + place + " stops both " + one.name() + " and " + other.name());
                    }
                }
            }
        }
        return List.copyOf(spots);
    }

    /**
     * Each process with the partner that holds all its lanes too, so that a consumer needs links to only half of the processes,
     * and the next consumer to the other half. Of an odd number, three form a ring. Empty if partners would share a zone.
     */
    private static List<List<String>> couples(List<ProcessSpec> matching) {
        List<ProcessSpec> left = new ArrayList<>(matching);
        Comparator<ProcessSpec> fullestZoneFirst = Comparator.comparingLong(process ->
                -left.stream().filter(other -> process.closeness(other) > 0).count());
        List<List<ProcessSpec>> rings = new ArrayList<>();
        while (left.size() > RING) {
            ProcessSpec one = Collections.min(left, fullestZoneFirst);
            left.remove(one);
            ProcessSpec other = Collections.min(
                    left, Comparator.comparingInt(one::closeness).thenComparing(fullestZoneFirst));
            left.remove(other);
            rings.add(List.of(one, other));
        }
        rings.add(left);
        List<List<ProcessSpec>> couples = IntStream.range(0, RING)
                .boxed()
                .flatMap(i -> rings.stream()
                        .filter(ring -> i < ring.size())
                        .map(ring -> List.of(ring.get(i), ring.get((i + 1) % ring.size()))))
                .toList();
        return couples.stream().anyMatch(two -> two.getFirst().closeness(two.getLast()) > 0)
                ? List.of()
                : couples.stream()
                        .map(two -> two.stream().map(ProcessSpec::name).toList())
                        .toList();
    }

    /** The first process from the stride on that is in another zone, or failing that on another host. */
    private static ProcessSpec twin(List<ProcessSpec> matching, int first, int skipped) {
        int others = matching.size() - 1;
        List<ProcessSpec> candidates = IntStream.range(0, others)
                .mapToObj(i -> matching.get((first + 1 + (skipped + i) % others) % matching.size()))
                .toList();
        return Collections.min(candidates, Comparator.comparingInt(matching.get(first)::closeness));
    }

    private static List<ProcessSpec> withRole(List<ProcessSpec> members, Role role) {
        return members.stream().filter(member -> member.role() == role).toList();
    }
}
