package kestrel.cluster;

import java.util.List;
import java.util.OptionalLong;
import kestrel.pipeline.health.Degradation;
import kestrel.pipeline.health.ProcessStatus;
import kestrel.pipeline.health.ReplicaIntegrity;
import kestrel.pipeline.health.ServiceStatus;
import kestrel.pipeline.health.Warming;
import kestrel.pipeline.spec.ProcessSpec;
import org.jspecify.annotations.Nullable;

/**
 * The state of one process as a command sees it from outside: its process id on this host, if any, and the status that
 * it answered with, if any.
 *
 * @param pid only for a process that runs on this machine
 * @param shards those that it runs or, if it does not answer, those placed on it
 * @param status what it says of itself, if it answers
 */
public record ProcessState(
        ProcessSpec spec,
        OptionalLong pid,
        List<Integer> shards,
        @Nullable ProcessStatus status) {
    public enum Health {
        LIVE,
        /** Running, but starting, catching up, repairing a log, warming up at a planned start, or not answering. */
        RECOVERING,
        DOWN
    }

    public String name() {
        return spec.name();
    }

    public Health health() {
        if (status == null) {
            return pid.isPresent() ? Health.RECOVERING : Health.DOWN;
        }
        return isLive(status) ? Health.LIVE : Health.RECOVERING;
    }

    public static boolean isLive(ProcessStatus status) {
        boolean repairing =
                status.services().stream().anyMatch(service -> service.integrity() == ReplicaIntegrity.LOG_HOLE);
        return status.live() && !repairing && status.warming() != Warming.BEFORE_LIVE;
    }

    /** Whether it has caught up, although it may not be warm yet. */
    public boolean isServing() {
        return status != null && status.live();
    }

    public boolean isWarming() {
        return status != null && status.warming() != Warming.NO;
    }

    /** Null while it is well, or does not answer. */
    public @Nullable Degradation degradation() {
        return status == null ? null : status.degradation();
    }

    /** The services here that cannot catch up by themselves. */
    public List<ServiceStatus> deadEnds() {
        return status == null
                ? List.of()
                : status.services().stream()
                        .filter(service -> !service.deadEnd().isEmpty())
                        .toList();
    }

    /** A sentence for each service here that says what holds it up. */
    public List<String> waits() {
        return status == null
                ? List.of()
                : status.services().stream()
                        .filter(service -> !service.waitsFor().isEmpty())
                        .map(service -> name() + ": " + service.waitsFor())
                        .toList();
    }

    /** A sentence for each service here whose log or archive is known to have a hole. */
    public List<String> holes() {
        return status == null
                ? List.of()
                : status.services().stream()
                        .filter(service -> service.integrity().isHole())
                        .map(service -> service.service() + " on " + name() + " "
                                + service.integrity().describe(service.service()))
                        .toList();
    }

    /** Whether a copy here that has caught up could not yet do without the others. */
    public boolean isUnproven() {
        return status != null && status.services().stream().anyMatch(service -> service.live() && !service.whole());
    }

    public boolean isLeader() {
        return status != null && status.leader();
    }
}
