package kestrel.pipeline.mesh;

import java.util.List;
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
        return names(spec, Role.SPARE).limit(spec.tuning().get(Setting.RELAYS)).toList();
    }

    /** As many as make both the relays and their groups few. None while one process can write to all the others. */
    public static int suiting(int matchingProcesses) {
        return matchingProcesses <= 48 ? 0 : (int) Math.ceil(Math.sqrt(matchingProcesses));
    }

    /** The usual relay between two processes and its stand-in, or none if they connect directly, as tools do. */
    static List<String> between(ClusterSpec spec, String one, String other) {
        List<String> relays = of(spec);
        if (relays.isEmpty() || spec.find(one).isEmpty() || spec.find(other).isEmpty()) {
            return List.of();
        }
        Role role = spec.process(one).role();
        Role otherRole = spec.process(other).role();
        if ((role == Role.MATCHING) == (otherRole == Role.MATCHING) || role == Role.SPARE || otherRole == Role.SPARE) {
            return List.of();
        }
        // Twins are neighbours in the list, so they share neither relay.
        int index = names(spec, Role.MATCHING).toList().indexOf(role == Role.MATCHING ? one : other);
        return List.of(relays.get(index % relays.size()), relays.get((index + relays.size() / 2) % relays.size()));
    }

    private static Stream<String> names(ClusterSpec spec, Role role) {
        return spec.processes().stream()
                .filter(process -> process.role() == role)
                .map(ProcessSpec::name);
    }
}
