package kestrel.operations;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import kestrel.audit.ClusterSurvey;
import kestrel.cluster.Cluster;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.CommandException;
import kestrel.cluster.Progress;
import kestrel.cluster.ThisMachine;
import kestrel.log.Folder;
import kestrel.log.Segments;
import kestrel.pipeline.Store;
import kestrel.pipeline.health.ProcessStatus;
import kestrel.pipeline.mesh.MessageType;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.pipeline.spec.Role;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.platform.Disk;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.runtime.FolderDisk;

/** Planned changes of leader, and rolling restarts. */
public final class Restarts {
    /** Peers dial a process again within 100 ms of its start, and must have done so before the next one stops. */
    private static final Duration REDIAL = Duration.ofMillis(300);

    /** In the order of restarting. */
    private enum Rank {
        DOWN,
        OUTSIDE_FUNDS,
        FOLLOWER,
        LEADER
    }

    private record Turn(Rank rank, String group) {}

    /** Starts processes, and returns once they are live. */
    public interface Starter {
        void start(Cluster cluster, List<String> names, Duration timeout);
    }

    private Restarts() {}

    /**
     * Has another member lead a partition, and returns its name.
     *
     * @param successor empty for either follower
     */
    public static String handOver(Site site, int partition, String successor) {
        ClusterSpec spec = site.survey().wiring().spec();
        if (!spec.groups().contains(partition)) {
            throw new CommandException("there is no funds partition " + partition);
        }
        if (!successor.isEmpty() && !spec.members(partition).contains(successor)) {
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

    /** Restarts processes of this machine, with the release that runs this command. Funds leaders go last. */
    public static void roll(Site site, List<String> names) {
        roll(site, names, Cluster::start);
    }

    /** The same, with another way to start them. */
    public static void roll(Site site, List<String> names, Starter starter) {
        List<ProcessSpec> chosen = names.isEmpty()
                ? site.folder.members().stream().filter(ThisMachine::hosts).toList()
                : names.stream().distinct().map(site.folder::member).toList();
        if (chosen.isEmpty()) {
            throw new CommandException("none of the cluster's processes has an address of this machine");
        }
        chosen.forEach(process -> requireRestartable(site.folder, process));
        inTurns(site, chosen).forEach(turn -> restartTogether(site, turn, starter));
        site.remark("restart " + (chosen.size() == 1 ? chosen.getFirst().name() : chosen.size() + " processes"));
    }

    /**
     * A zone's processes of one rank share a turn. If the whole cluster is on one host, each has its own, since processes that start
     * would take the cores of those that cover for them.
     */
    private static Collection<List<String>> inTurns(Site site, List<ProcessSpec> processes) {
        ClusterSurvey survey = site.survey();
        boolean spread = survey.wiring().spec().isSpread();
        Map<Turn, List<String>> turns =
                new TreeMap<>(Comparator.comparing(Turn::rank).thenComparing(Turn::group));
        for (ProcessSpec process : processes) {
            Turn turn = new Turn(rank(site, survey, process), spread ? process.zone() : process.name());
            turns.computeIfAbsent(turn, _ -> new ArrayList<>()).add(process.name());
        }
        return turns.values();
    }

    private static Rank rank(Site site, ClusterSurvey survey, ProcessSpec process) {
        if (site.cluster.processes().pid(process.name()).isEmpty()) {
            return Rank.DOWN;
        } else if (process.role() != Role.FUNDS) {
            return Rank.OUTSIDE_FUNDS;
        }
        return Site.status(survey, process.name()).filter(ProcessStatus::leader).isPresent()
                ? Rank.LEADER
                : Rank.FOLLOWER;
    }

    /** Their leases keep apart any that cover for each other. */
    private static void restartTogether(Site site, List<String> names, Starter starter) {
        List<String> waiting = new ArrayList<>(names);
        while (!waiting.isEmpty()) {
            List<String> ready = Readiness.awaitRestart(site, waiting);
            site.cluster.processes().stop(ready);
            starter.start(site.cluster, ready, site.timeout());
            LockSupport.parkNanos(REDIAL.toNanos());
            Progress.say("restarted " + String.join(", ", ready));
            waiting.removeAll(ready);
        }
    }

    private static Optional<String> tryHandOver(Site site, int partition, String old, String successor) {
        ClusterSurvey survey = site.survey();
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
