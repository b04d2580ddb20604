package kestrel.operations;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import kestrel.audit.Survey;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.CommandException;
import kestrel.cluster.Progress;
import kestrel.cluster.ThisMachine;
import kestrel.log.Folder;
import kestrel.log.Segments;
import kestrel.pipeline.Store;
import kestrel.pipeline.health.ProcessStatus;
import kestrel.pipeline.mesh.MessageType;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.pipeline.spec.Role;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.platform.Disk;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.runtime.FolderDisk;

/** Planned changes of leader, and restarts of one process at a time. */
public final class Restarts {
    /** Peers dial a process again within 100 ms of its start, and must have done so before the next one stops. */
    private static final Duration REDIAL = Duration.ofMillis(300);

    private Restarts() {}

    /**
     * Has another member lead a partition, and returns its name.
     *
     * @param successor empty for either follower
     */
    public static String handOver(Site site, int partition, String successor) {
        if (partition < 0 || partition >= site.folder.spec().partitions()) {
            throw new CommandException("there is no funds partition " + partition);
        }
        if (!successor.isEmpty() && !site.folder.spec().members(partition).contains(successor)) {
            throw new CommandException(successor + " is not a member of funds partition " + partition);
        }
        site.await(
                "a leader",
                () -> Site.unless(
                        Site.leader(site.survey(), partition).isPresent(),
                        "funds partition " + partition + " has none"));
        String old = Site.leader(site.survey(), partition).orElse("");
        if (!old.equals(successor)) {
            site.await("the hand-over", () -> tryHandOver(site, partition, old, successor));
        }
        String leader = Site.leader(site.survey(), partition).orElse(successor);
        if (!old.equals(successor)) {
            site.remark("hand over the lead from " + old + " to " + leader);
        }
        return leader;
    }

    /** Restarts processes of this machine in turn, with the release that runs this command. Funds leaders go last. */
    public static void roll(Site site, List<String> names) {
        List<ProcessSpec> chosen = new ArrayList<>(
                names.isEmpty()
                        ? site.folder.members().stream()
                                .filter(ThisMachine::hosts)
                                .toList()
                        : names.stream().distinct().map(site.folder::member).toList());
        if (chosen.isEmpty()) {
            throw new CommandException("none of the cluster's processes has an address of this machine");
        }
        chosen.forEach(process -> requireRestartable(site.folder, process));
        Survey survey = site.survey();
        chosen.sort(Comparator.comparing((ProcessSpec process) ->
                        site.cluster.processes().pid(process.name()).isPresent())
                .thenComparing(process -> process.role() == Role.FUNDS)
                .thenComparing(process -> Site.status(survey, process.name())
                        .filter(ProcessStatus::leader)
                        .isPresent()));
        for (ProcessSpec process : chosen) {
            List<String> one = List.of(process.name());
            Readiness.awaitRestart(site, process.name());
            site.cluster.processes().stop(one);
            site.cluster.start(one, site.timeout());
            LockSupport.parkNanos(REDIAL.toNanos());
            Progress.say("restarted " + process.name());
        }
        site.remark("restart " + (chosen.size() == 1 ? chosen.getFirst().name() : chosen.size() + " processes"));
    }

    private static Optional<String> tryHandOver(Site site, int partition, String old, String successor) {
        Survey survey = site.survey();
        String leader = Site.leader(survey, partition).orElse("");
        if (leader.isEmpty()) {
            return Optional.of("the partition has no leader");
        }
        if (successor.isEmpty() ? !leader.equals(old) : leader.equals(successor)) {
            return Optional.empty();
        }
        if (!successor.isEmpty()
                && Site.status(survey, successor).filter(ProcessStatus::live).isEmpty()) {
            return Optional.of(successor + " is not live");
        }
        String problem = site.remote
                .call(leader, MessageType.HAND_OVER, new Encoder().text(successor), Decoder::text)
                .orElse(leader + " does not answer");
        return Optional.of(problem.isEmpty() ? "it has begun" : problem);
    }

    /** A release that cannot read a process's files must say so before it stops the one that can. */
    private static void requireRestartable(ClusterFolder folder, ProcessSpec process) {
        if (!ThisMachine.hosts(process)) {
            throw new CommandException(
                    process.name() + " runs on " + process.address().host() + "; restart it there");
        }
        Disk disk = new FolderDisk(folder.dataDir(process.name()));
        for (String service :
                disk.list("log").stream().filter(ServiceNames::isService).toList()) {
            Segments segments = new Segments(
                    new Folder(disk, Store.logPath(service), folder.file().id()));
            segments.starts().forEach(segments::startCursor);
        }
    }
}
