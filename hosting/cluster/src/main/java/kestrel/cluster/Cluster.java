package kestrel.cluster;

import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import kestrel.cluster.legacy.OneStopUpgrade;
import kestrel.pipeline.health.Inspector;
import kestrel.pipeline.health.ProcessStatus;
import kestrel.pipeline.health.ServiceStatus;
import kestrel.pipeline.health.Vital;
import kestrel.pipeline.health.Vitals;
import kestrel.pipeline.mesh.MessageType;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.pipeline.spec.Role;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Venue;
import kestrel.replication.site.SiteRequest;
import kestrel.replication.site.SiteStatus;
import kestrel.runtime.EventLoop;
import kestrel.runtime.LoopThread;
import org.jspecify.annotations.Nullable;

/**
 * A handle on a cluster: the state of all its processes, and control of those on this machine. Safe from any thread.
 * Closing the handle leaves the cluster running.
 */
public final class Cluster implements AutoCloseable {
    private static final Duration STATUS_PATIENCE = Duration.ofSeconds(1);
    private static final Duration LISTENERS_PATIENCE = Duration.ofSeconds(15);
    private static final Duration POLL_PATIENCE = Duration.ofMillis(250);
    private static final long POLL_GAP_NANOS = 20_000_000;
    private static final int MAX_NAMES_SHOWN = 6;

    private final ClusterFolder folder;
    private final LocalProcesses processes;
    private final LoopThread loop;
    private final StatusProbe probe;

    public Cluster(ClusterFolder folder) {
        this.folder = folder;
        processes = new LocalProcesses(folder);
        CompletableFuture<StatusProbe> made = new CompletableFuture<>();
        loop = LoopThread.start("status", EventLoop.Options.defaults().withNotes(_ -> {}), platform -> {
            made.complete(new StatusProbe(platform, new Inspector(platform, folder.spec())));
            return made.join();
        });
        probe = made.join();
    }

    public ClusterFolder folder() {
        return folder;
    }

    /** For starting, killing and pausing single processes. */
    public LocalProcesses processes() {
        return processes;
    }

    /** Starts this machine's processes that are not running, and returns once all of them are live. */
    public void up(Duration timeout) {
        up(timeout, Cluster::isLive);
    }

    /** As {@link #up(Duration)}, with another end to the wait. */
    public void up(Duration timeout, Predicate<ProcessState> isReady) {
        List<String> names =
                ThisMachine.members(folder).stream().map(ProcessSpec::name).toList();
        if (names.isEmpty()) {
            throw new CommandException("none of the cluster's processes has an address of this machine");
        }
        VolatileStorage.check(folder, names.stream().map(folder::member).toList())
                .ifPresent(Progress::say);
        VolatileStorage.unlessItHangs(() ->
                        new ArchivePlace(folder).foreignFolder().or(() -> HistoryFolders.missingLedger(folder, names)))
                .ifPresent(problem -> {
                    throw new CommandException(problem);
                });
        start(names, timeout, isReady);
    }

    /** Starts those that are not running, and returns once all of them are live. Fails at once if one of them ends. */
    public void start(Collection<String> names, Duration timeout) {
        start(names, timeout, Cluster::isLive);
    }

    private static boolean isLive(ProcessState state) {
        return state.health() == ProcessState.Health.LIVE;
    }

    /** As {@link #start(Collection, Duration)}, with another end to the wait. */
    public void start(Collection<String> names, Duration timeout, Predicate<ProcessState> isReady) {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        OneStopUpgrade.begin(folder);
        names.forEach(processes::forgetExit);
        Progress progress = new Progress("waiting for", 0);
        while (true) {
            // Each time round, since a process that was being killed looks alive for a moment.
            for (String name : names) {
                processes.exitCause(name).ifPresent(cause -> {
                    throw new CommandException(name + " stopped: " + cause);
                });
            }
            processes.start(names);
            List<ProcessState> states = status(names, POLL_PATIENCE);
            requireWayOut(states);
            List<String> behind = states.stream()
                    .filter(isReady.negate())
                    .map(ProcessState::name)
                    .toList();
            List<String> holes =
                    states.stream().flatMap(state -> state.holes().stream()).toList();
            if (behind.isEmpty()) {
                holes.forEach(Progress::say);
                return;
            }
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new CommandException("not live after %d s: %s; %ssee %s"
                        .formatted(
                                timeout.toSeconds(),
                                some(behind),
                                Stream.concat(states.stream().flatMap(Cluster::obstacles), holes.stream())
                                        .findFirst()
                                        .map(cause -> cause + "; ")
                                        .orElse(""),
                                folder.outputFile(behind.getFirst())));
            }
            progress.update(some(behind));
            LockSupport.parkNanos(POLL_GAP_NANOS);
        }
    }

    public void down() {
        processes.stop(folder.names());
    }

    /** Of the processes as the funds log has them. Fails if they run and will not talk, as those of another release. */
    public List<ProcessState> status() {
        StatusProbe.Answers answers = insist(folder.members());
        if (answers.refusal() != null) {
            throw new CommandException("cannot talk to " + answers.refusal());
        }
        Venue venue = answers.venue();
        List<ProcessSpec> current = venue == null ? folder.members() : FolderEdits.current(folder, venue.placement());
        List<ProcessSpec> unfiled = current.stream()
                .filter(process -> !folder.members().contains(process))
                .toList();
        return states(current, unfiled.isEmpty() ? answers : answers.and(insist(unfiled)));
    }

    /** Of one that the cluster file may lack, or have elsewhere. */
    public ProcessState status(ProcessSpec process) {
        return state(process, insist(List.of(process)));
    }

    /** Unlike one that is paused, or on another machine, whose firewall could refuse for it. */
    public boolean seemsDown(ProcessSpec process) {
        return ThisMachine.hosts(process) && processes.pid(process.name()).isEmpty() && Listeners.refuses(process);
    }

    /** For a decision that rests on a process being down. */
    public List<ProcessState> status(Collection<String> names) {
        return states(filed(names), insist(filed(names)));
    }

    /** Only its answer shows that another machine's process runs, and on a busy host TLS alone can take seconds. */
    private StatusProbe.Answers insist(List<ProcessSpec> wanted) {
        StatusProbe.Answers first = ask(wanted, STATUS_PATIENCE.multipliedBy(ThisMachine.crowding(folder.file())));
        boolean toolIsSlow = first.statuses().isEmpty();
        return Listeners.askAgain(
                first,
                wanted.stream()
                        .filter(member -> !isOwn(member)
                                || (toolIsSlow && processes.pid(member.name()).isPresent()))
                        .toList(),
                slow -> ask(
                        wanted.stream()
                                .filter(process -> slow.contains(process.name()))
                                .toList(),
                        LISTENERS_PATIENCE));
    }

    /** Returns as soon as all have answered, and at the latest after {@code patience}. */
    public List<ProcessState> status(Collection<String> names, Duration patience) {
        return states(filed(names), ask(filed(names), patience));
    }

    private List<ProcessSpec> filed(Collection<String> names) {
        return names.stream().map(folder::member).toList();
    }

    private List<ProcessState> states(List<ProcessSpec> wanted, StatusProbe.Answers answers) {
        return wanted.stream().map(process -> state(process, answers)).toList();
    }

    /** As far as these processes tell: by name, the pairs in an auction, each with the end of its breaker's pause or zero. */
    public Map<String, Long> auctions(Collection<String> names) {
        return loop.await(loop.call(() -> probe.auctions(folder.members(), names, STATUS_PATIENCE.toNanos())));
    }

    /** Of those processes that answer promptly. */
    public List<Vitals> vitals(Collection<String> names) {
        return loop.await(loop.call(() -> probe.vitals(folder.members(), names, STATUS_PATIENCE.toNanos())));
    }

    /** Empty if no funds member answers. */
    public Optional<SitesView> sites() {
        List<SiteStatus> said = callMembers(MessageType.ASK_SITES, new Encoder(0), SiteStatus::read, STATUS_PATIENCE);
        return said.isEmpty() ? Optional.empty() : Optional.of(new SitesView(said));
    }

    /** Asks every funds member, and returns the answers of those that gave one. */
    public List<String> changeSites(SiteRequest request) {
        return callMembers(MessageType.CHANGE_SITES, request.write(), Decoder::text, LISTENERS_PATIENCE);
    }

    /** Those of the processes for which a funds member has another address. */
    public List<ProcessSpec> dialledElsewhere(List<ProcessSpec> wanted) {
        Set<String> members = wanted.isEmpty() ? Set.of() : reachedMembers();
        return wanted.stream()
                .filter(process -> call(
                                members,
                                MessageType.ASK_ADDRESS,
                                new Encoder().text(process.name()),
                                Decoder::text,
                                LISTENERS_PATIENCE)
                        .stream()
                        .anyMatch(known -> !known.isEmpty()
                                && !known.equals(process.address().toString())))
                .toList();
    }

    /** By replicated log, how many elections it has had. One whose members do not say in time is left out. */
    public Map<String, Long> elections(Duration patience) {
        Set<String> members =
                ask(folder.members(Role.FUNDS), patience).statuses().keySet();
        return call(members, MessageType.VITALS, new Encoder(), Vitals::read, patience).stream()
                .flatMap(vitals -> vitals.all(Vital.FUNDS_ELECTIONS_TOTAL).stream())
                .collect(Collectors.toMap(Vitals.Reading::label, Vitals.Reading::value, Math::max));
    }

    private <T> List<T> callMembers(
            MessageType type, Encoder question, Function<Decoder, T> reader, Duration patience) {
        return call(reachedMembers(), type, question, reader, patience);
    }

    private <T> List<T> call(
            Set<String> names, MessageType type, Encoder question, Function<Decoder, T> reader, Duration patience) {
        return loop.await(loop.call(() -> probe.call(names, type, question, reader, patience)));
    }

    private Set<String> reachedMembers() {
        return insist(folder.members(Role.FUNDS).stream()
                        .filter(member -> member.partition() == 0)
                        .toList())
                .statuses()
                .keySet();
    }

    private StatusProbe.Answers ask(List<ProcessSpec> wanted, Duration patience) {
        List<String> asked = worthAsking(wanted);
        return loop.await(loop.call(() -> probe.ask(folder.members(), asked, patience.toNanos())));
    }

    /** A process of this machine that holds no lock is down. */
    private List<String> worthAsking(List<ProcessSpec> wanted) {
        return wanted.stream()
                .filter(process -> processes.pid(process.name()).isPresent() || !isOwn(process))
                .map(ProcessSpec::name)
                .toList();
    }

    /** Whether it would run from this folder. */
    private boolean isOwn(ProcessSpec process) {
        return ThisMachine.hosts(process) && folder.members().contains(process);
    }

    @Override
    public void close() {
        loop.close();
    }

    private ProcessState state(ProcessSpec member, StatusProbe.Answers answers) {
        OptionalLong pid = processes.pid(member.name());
        boolean answerIsSuccessors = answers.asked()
                .find(member.name())
                .filter(asked -> !asked.address().equals(member.address()))
                .isPresent();
        ProcessStatus status = (pid.isEmpty() || answerIsSuccessors) && isOwn(member)
                ? null
                : answers.statuses().get(member.name());
        boolean tellsShards =
                status != null && (status.live() || !status.shards().isEmpty());
        return new ProcessState(
                member,
                pid,
                status != null && tellsShards ? status.shards() : placedOn(member, answers.venue()),
                status);
    }

    /** With no funds process to ask, the best that is known is where the shards began. */
    private List<Integer> placedOn(ProcessSpec member, @Nullable Venue venue) {
        int shards = folder.file().shards();
        List<List<String>> twins =
                (venue == null ? Placer.place(folder.members(), shards + 1) : venue.placement()).twins();
        return IntStream.range(0, shards)
                .filter(shard -> twins.get(shard).contains(member.name()))
                .boxed()
                .toList();
    }

    private static Stream<String> obstacles(ProcessState state) {
        return Stream.concat(
                state.deadEnds().stream().map(service -> state.name() + ": " + service.deadEnd()),
                state.waits().stream());
    }

    /** One copy at a dead end may yet be helped by another. */
    private static void requireWayOut(List<ProcessState> states) {
        Map<String, String> stuck = new HashMap<>();
        for (ProcessState state : states) {
            for (ServiceStatus service : state.deadEnds()) {
                String other = stuck.put(service.service(), state.name());
                if (other != null) {
                    throw new CommandException("on " + state.name() + ", as on " + other + ", " + service.deadEnd());
                }
            }
        }
    }

    private static String some(List<String> names) {
        String shown = names.stream().limit(MAX_NAMES_SHOWN).collect(Collectors.joining(", "));
        return names.size() > MAX_NAMES_SHOWN ? shown + " and " + (names.size() - MAX_NAMES_SHOWN) + " more" : shown;
    }
}
