package kestrel.replication.watch;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import kestrel.pipeline.mesh.Relays;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.pipeline.spec.Role;
import kestrel.pipeline.spec.Setting;
import kestrel.pipeline.spec.Wiring;
import kestrel.protocol.Enrolment;
import kestrel.protocol.Placement;
import kestrel.protocol.Venue;
import org.jspecify.annotations.Nullable;

/**
 * Moves the twins of a process that stays away or degraded, so that one machine cannot pin the logs until disks fill, and ends
 * the moves that operators begin.
 */
public final class TwinReplacement {

    private TwinReplacement() {}

    /** The venue with such twins moved far from their survivors, to the least loaded processes, or null if none needs to move. */
    public static @Nullable Venue plan(ClusterSpec spec, Venue venue, ClusterHealth health, long nowNanos) {
        long patience = spec.tuning().nanos(Setting.REPLACE_TWIN_MS);
        // Each new placement goes to every process. That is a load, which makes others look degraded, so moves are
        // gathered.
        boolean mayMove = health.unmovedNanos(nowNanos) > patience / 4;
        List<List<String>> twins = new ArrayList<>(venue.placement().twins());
        for (int service = 0; service < twins.size(); service++) {
            if (twins.get(service).size() > Placement.TWINS) {
                twins.set(
                        service,
                        afterMove(
                                health,
                                service,
                                venue.placement().withTwins(twins),
                                name -> health.absentNanos(name, nowNanos) > patience));
                continue;
            }
            if (twins.get(service).size() == 1) {
                // A restore by a release up to 0.4.0 could leave settlement so.
                twins.set(service, moved(spec, health, venue.placement().withTwins(twins), service, 1, _ -> true));
                continue;
            }
            for (int copy = 0; mayMove && copy < twins.get(service).size(); copy++) {
                List<String> holders = twins.get(service);
                // The new twin copies a whole one. Without one, the absent twin's disk is needed.
                if (health.absentNanos(holders.get(copy), nowNanos) > patience
                        && canSpareAbsent(health, venue.placement(), service)) {
                    twins.set(
                            service, moved(spec, health, venue.placement().withTwins(twins), service, copy, _ -> true));
                } else if (health.degradedNanos(holders.get(copy), nowNanos) > patience + Suspicion.FIRST_HOLD_NANOS
                        && isSound(health, service, holders.get(1 - copy))
                        && spec.hasAll(holders)) {
                    // A twin that still works is not given up for one that would fail together with the other.
                    ProcessSpec other = spec.process(holders.get(1 - copy));
                    int closeness = other.closeness(spec.process(holders.get(copy)));
                    Predicate<ProcessSpec> isGain =
                            to -> !health.isDegraded(to.name()) && other.closeness(to) <= closeness;
                    twins.set(service, moved(spec, health, venue.placement().withTwins(twins), service, copy, isGain));
                }
            }
        }
        return twins.equals(venue.placement().twins()) ? null : placed(spec, venue, twins);
    }

    /** Enrols each process that is put to use, since the next leader's cluster file may lack it. */
    static Venue placed(ClusterSpec spec, Venue venue, List<List<String>> twins) {
        Placement before = venue.placement();
        Stream<Enrolment> newlyUsed = twins.stream()
                .flatMap(List::stream)
                .distinct()
                .filter(name -> !before.names(name))
                .map(name -> spec.process(name).enrolment().ifMissing());
        return venue.withPlacement(before.withTwins(twins)
                        .withEnrolled(Stream.concat(before.enrolled().stream(), newlyUsed)
                                .toList()))
                .nextVersion();
    }

    /** Each service whose twins differ, with its new ones. */
    public static String describe(Wiring before, Placement after) {
        return IntStream.rangeClosed(0, after.settlementIndex())
                .filter(service -> !before.twins(service).equals(after.twins().get(service)))
                .mapToObj(service ->
                        before.service(service) + " on " + after.twins().get(service))
                .collect(Collectors.joining(", "));
    }

    /** Of three copies, the leaver goes once the others are whole, or else one that stays away. */
    private static List<String> afterMove(
            ClusterHealth health, int service, Placement placement, Predicate<String> isLost) {
        List<String> holders = placement.twins().get(service);
        List<String> rest = new ArrayList<>(holders);
        if (holders.stream().skip(1).allMatch(holder -> health.isVerified(service, holder))) {
            rest.removeFirst();
        } else if (canSpareAbsent(health, placement, service)) {
            holders.stream().filter(isLost).findFirst().ifPresent(rest::remove);
        }
        return List.copyOf(rest);
    }

    private static boolean isSound(ClusterHealth health, int service, String process) {
        return health.isVerified(service, process) && !health.isDegraded(process);
    }

    /**
     * An absent twin's pins stop the venue in the end, and an archive can take hours to read or be damaged for good. So once
     * a disk is short, a whole log is enough. The twin is still asked for its archive if it returns.
     */
    private static boolean canSpareAbsent(ClusterHealth health, Placement placement, int service) {
        boolean pressed = service == placement.settlementIndex() && health.isShortOfDisk();
        return placement.twins().get(service).stream()
                .anyMatch(holder -> health.isVerified(service, holder) || (pressed && health.lacksOnlyArchive(holder)));
    }

    private static List<String> moved(
            ClusterSpec spec,
            ClusterHealth health,
            Placement placement,
            int service,
            int copy,
            Predicate<ProcessSpec> wanted) {
        List<List<String>> twins = placement.twins();
        List<String> holders = twins.get(service);
        List<String> relays = Relays.of(spec);
        String survivor = holders.get(1 - copy);
        // A release up to 0.4.0 could give a twin to a process that had been removed.
        Optional<ProcessSpec> other = spec.find(survivor);
        ToIntFunction<ProcessSpec> closeness =
                process -> other.map(process::closeness).orElse(0);
        Map<String, Integer> loads = new HashMap<>();
        List<String> changed = new ArrayList<>(holders);
        // Asking whether one has the memory goes through all the others, on the leader's loop. So the best are asked first.
        spec.processes().stream()
                .filter(process -> process.role() != Role.FUNDS && process.role() != Role.GATEWAY)
                .filter(process -> health.isPresent(process.name()) && !holders.contains(process.name()))
                .filter(wanted.and(process -> !health.isDiskFull(process.name())))
                .sorted(Comparator.comparingInt(closeness)
                        .thenComparing(process -> health.isDegraded(process.name()))
                        .thenComparing(process -> relays.contains(process.name()))
                        .thenComparing(process -> placement.isReserved(process.name()))
                        .thenComparingInt(process -> loads.computeIfAbsent(process.name(), placement::load)))
                .filter(process -> health.clusterMemory()
                        .shortfall(twins, service, process.name())
                        .isEmpty())
                .findFirst()
                .ifPresent(process -> {
                    changed.retainAll(List.of(survivor));
                    changed.add(copy, process.name());
                });
        return List.copyOf(changed);
    }
}
