package kestrel.pipeline.mesh;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.pipeline.spec.Role;
import kestrel.pipeline.spec.Setting;

/**
 * Which links go through a relay. Matching processes are many, and each deals with every funds member, gateway and
 * settlement twin. So they are dealt into groups, and the rest reach a whole group in one packet to its relay.
 */
public final class Relays {
    /** By this time after a relay's start, the links that went round it have come back. */
    public static final long RETURN_NANOS = 3 * Route.REVIEW_NANOS;

    private Relays() {}

    /** The first {@link Setting#RELAYS} spares. */
    public static List<String> of(ClusterSpec spec) {
        return relays(spec).map(ProcessSpec::name).toList();
    }

    /** As many as make both the relays and their groups few. None while one process can write to all the others. */
    public static int suiting(int matchingProcesses) {
        return matchingProcesses <= 48 ? 0 : (int) Math.ceil(Math.sqrt(matchingProcesses));
    }

    /** The usual relay between two processes and its stand-in, or none if they connect directly, as tools do. */
    static List<String> between(ClusterSpec spec, String one, String other) {
        List<ProcessSpec> relays = relays(spec).toList();
        if (relays.isEmpty() || spec.find(one).isEmpty() || spec.find(other).isEmpty()) {
            return List.of();
        }
        Role role = spec.process(one).role();
        Role otherRole = spec.process(other).role();
        if ((role == Role.MATCHING) == (otherRole == Role.MATCHING) || role == Role.SPARE || otherRole == Role.SPARE) {
            return List.of();
        }
        ProcessSpec matching = spec.process(role == Role.MATCHING ? one : other);
        // A relay in another zone would be lost with that one, just when this process must stand in for its twin there.
        boolean staysInZone = everyZoneHasTwo(spec, relays);
        Predicate<ProcessSpec> isNear =
                process -> !staysInZone || process.zone().equals(matching.zone());
        List<String> near =
                relays.stream().filter(isNear).map(ProcessSpec::name).toList();
        // Twins are in different zones or neighbours in the list, so they share no usual relay.
        int index = withRole(spec, Role.MATCHING).filter(isNear).toList().indexOf(matching);
        return List.of(near.get(index % near.size()), near.get((index + near.size() / 2) % near.size()));
    }

    private static boolean everyZoneHasTwo(ClusterSpec spec, List<ProcessSpec> relays) {
        Map<String, Long> byZone = relays.stream().collect(groupingBy(ProcessSpec::zone, counting()));
        return withRole(spec, Role.MATCHING).allMatch(process -> byZone.getOrDefault(process.zone(), 0L) >= 2);
    }

    private static Stream<ProcessSpec> relays(ClusterSpec spec) {
        return withRole(spec, Role.SPARE).limit(spec.tuning().get(Setting.RELAYS));
    }

    private static Stream<ProcessSpec> withRole(ClusterSpec spec, Role role) {
        return spec.processes().stream().filter(process -> process.role() == role);
    }
}
