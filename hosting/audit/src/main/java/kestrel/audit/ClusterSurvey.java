package kestrel.audit;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import kestrel.pipeline.health.ProcessStatus;
import kestrel.pipeline.health.ServiceStatus;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.pipeline.spec.Wiring;
import kestrel.protocol.Listing;
import kestrel.protocol.Sites;

/**
 * A snapshot of every process's status, from which a tool learns which replicas are reachable, how far each has come,
 * and what has committed.
 *
 * @param processes by name, without those that could not be reached
 */
public record ClusterSurvey(Wiring wiring, Map<String, ProcessStatus> processes) {

    /** One process's replica of one service. */
    public record Copy(String process, ServiceStatus status) {
        String name() {
            return status.service() + " on " + process;
        }
    }

    public Listing listing() {
        return wiring.venue().listing();
    }

    /** The processes that should hold each service. */
    public Map<String, List<String>> holders() {
        Map<String, List<String>> holders = new LinkedHashMap<>();
        for (int partition : wiring.groups()) {
            holders.put(ServiceNames.funds(partition), wiring.spec().members(partition));
        }
        for (int index = 0; index <= wiring.venue().placement().settlementIndex(); index++) {
            holders.put(wiring.service(index), wiring.twins(index));
        }
        return holders;
    }

    /** Those that could be reached. */
    public List<Copy> copies(String service) {
        List<Copy> copies = new ArrayList<>();
        for (String process : holders().getOrDefault(service, List.of())) {
            status(process).flatMap(s -> s.service(service)).ifPresent(s -> copies.add(new Copy(process, s)));
        }
        return copies;
    }

    List<Copy> allCopies() {
        return holders().keySet().stream()
                .flatMap(service -> copies(service).stream())
                .toList();
    }

    /** A sentence for each process that does not answer, or lacks a replica that it should hold. */
    List<String> missingCopies() {
        List<String> missing = new ArrayList<>();
        holders().forEach((service, holders) -> {
            for (String holder : holders) {
                if (status(holder).isEmpty()) {
                    missing.add(holder + " does not answer");
                } else if (status(holder)
                        .flatMap(status -> status.service(service))
                        .isEmpty()) {
                    missing.add(holder + " has not started " + service);
                }
            }
        });
        return missing.stream().distinct().toList();
    }

    /** A standby has no leader of its own, and can log nothing. */
    public boolean isOfStandby() {
        return wiring.venue().sites().stage() == Sites.Stage.FOLLOWING;
    }

    /** The latest stamp that every funds partition and any order log has committed, or zero while one has no leader or is forking. */
    public long committedStamp() {
        return committedStamp(wiring.groups());
    }

    /** The same for some of the {@link Wiring#groups}. */
    public long committedStamp(List<Integer> groups) {
        if (wiring.partitions() > listing().partitions()) {
            return 0;
        }
        long stamp = Long.MAX_VALUE;
        for (int partition : groups) {
            List<Copy> members = copies(ServiceNames.funds(partition));
            if (!isOfStandby() && members.stream().noneMatch(this::leads)) {
                return 0;
            }
            long committed = members.stream()
                    .mapToLong(member -> member.status.watermark())
                    .max()
                    .orElse(0);
            stamp = Math.min(stamp, committed);
        }
        return stamp;
    }

    /** Whether it is a partition that the others go on without, since fewer than two of its members answer. */
    public boolean isAway(int group) {
        return wiring.hasOrderLog()
                && group != ClusterSpec.ORDER
                && wiring.spec().members(group).stream()
                                .filter(processes::containsKey)
                                .count()
                        < 2;
    }

    public List<Integer> presentGroups() {
        return wiring.groups().stream().filter(group -> !isAway(group)).toList();
    }

    /** The latest stamp that the lanes' input has committed. With an order log, some partitions have not passed it. */
    long inputStamp() {
        return copies(ServiceNames.funds(wiring.groups().getLast())).stream()
                .mapToLong(copy -> copy.status.watermark())
                .max()
                .orElse(0);
    }

    /** Why some service, or some replica that answers, has not yet reached a stamp with its log whole. */
    Optional<String> laggard(long stamp) {
        for (Map.Entry<String, List<String>> service : holders().entrySet()) {
            List<Copy> copies = copies(service.getKey());
            if (copies.isEmpty()) {
                return Optional.of(service.getKey() + " runs on none of " + service.getValue());
            }
            for (Copy copy : copies) {
                if (!copy.status.live() || copy.status.watermark() < stamp) {
                    return Optional.of(copy.name() + " has not caught up");
                }
                if (!copy.status.integrity().hasLog()) {
                    return Optional.of(copy.name() + " has a log that is damaged or not yet checked");
                }
            }
        }
        return Optional.empty();
    }

    /** Changes while any replica moves towards a stamp. */
    List<Long> progressTowards(long stamp) {
        return allCopies().stream()
                .flatMap(copy -> Stream.of(
                        Math.min(stamp, copy.status.watermark()),
                        copy.status.integrity().hasLog() ? 1L : 0L))
                .toList();
    }

    private boolean leads(Copy copy) {
        return status(copy.process).map(ProcessStatus::leader).orElse(false);
    }

    private Optional<ProcessStatus> status(String process) {
        return Optional.ofNullable(processes.get(process));
    }
}
