package kestrel.audit;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.CommandException;
import kestrel.log.Cursor;
import kestrel.log.Folder;
import kestrel.log.Restored;
import kestrel.log.SnapshotFile;
import kestrel.pipeline.health.Damage;
import kestrel.pipeline.health.Inspector;
import kestrel.pipeline.health.ProcessStatus;
import kestrel.pipeline.mesh.MessageType;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.pipeline.spec.Role;
import kestrel.pipeline.spec.Wiring;
import kestrel.pipeline.stream.StreamSpec;
import kestrel.pipeline.stream.Upstream;
import kestrel.platform.Agent;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Venue;
import kestrel.runtime.EventLoop;
import kestrel.runtime.FolderDisk;
import kestrel.runtime.LoopThread;
import kestrel.state.Memory;
import kestrel.state.StateMachine;
import org.jspecify.annotations.Nullable;

/** A running cluster, reached over the network through an {@link Inspector} on a thread of its own. */
public final class RemoteCluster implements Evidence, AutoCloseable {
    static final Duration CONNECT_TIME = Duration.ofSeconds(3);
    private static final long POLL_NANOS = 100_000_000;

    private final ClusterSpec spec;
    /** Of the snapshots that have been fetched and not loaded. */
    private final Set<Path> scratchFolders = ConcurrentHashMap.newKeySet();

    private final LoopThread loop;
    // Only the loop's thread uses these two.
    private final Inspector inspector;
    private final List<RemoteEntries> hungry = new ArrayList<>();

    /** Returns once every process has been reached, or has had its time to answer. */
    public RemoteCluster(ClusterSpec spec) {
        this.spec = spec;

        CompletableFuture<Inspector> made = new CompletableFuture<>();
        loop = LoopThread.start("audit", EventLoop.Options.defaults().withNotes(_ -> {}), platform -> {
            Inspector peer = new Inspector(platform, spec);
            made.complete(peer);
            return nowNanos -> step(peer, nowNanos);
        });
        inspector = made.join();
        reach(RemoteCluster::holdsLogs);
    }

    /** Returns once each of these processes has been reached, or has had its time to answer. */
    public void reach(Predicate<ProcessSpec> wanted) {
        ProgressTimeout patience = new ProgressTimeout(CONNECT_TIME);
        List<String> unreached;
        do {
            unreached = loop.call(() -> processes(wanted).stream()
                    .filter(name -> !inspector.isConnected(name))
                    .toList());
        } while (!unreached.isEmpty() && patience.waitMore(unreached));
    }

    @Override
    public ClusterSurvey survey() {
        Map<String, CompletableFuture<Optional<ProcessStatus>>> answers = new HashMap<>();
        for (String process : loop.call(() -> processes(RemoteCluster::holdsLogs))) {
            answers.put(process, ask(answer -> inspector.status(process, s -> answer.accept(Optional.ofNullable(s)))));
        }
        Map<String, ProcessStatus> statuses = new HashMap<>();
        answers.forEach((process, answer) -> loop.await(answer).ifPresent(status -> statuses.put(process, status)));
        if (statuses.isEmpty()) {
            String refusal = loop.call(() -> refusal(inspector));
            throw new CommandException(
                    refusal.isEmpty() ? "no process of the cluster answers; start it with kestrel up" : refusal);
        }
        return new ClusterSurvey(new Wiring(spec, awaitVenue()), statuses);
    }

    @Override
    public ClusterSurvey currentSurvey() {
        return currentSurvey(_ -> true, ClusterSurvey::committedStamp);
    }

    /** The same for some of the {@link Wiring#groups}, while the others are away. */
    public ClusterSurvey currentSurvey(List<Integer> groups) {
        return currentSurvey(groups::contains, survey -> survey.committedStamp(groups));
    }

    private ClusterSurvey currentSurvey(IntPredicate needed, ToLongFunction<ClusterSurvey> committed) {
        // Fails at once if nothing runs.
        var _ = survey();
        long told = ToldStamp.await(loop, inspector, needed);
        ProgressTimeout patience = new ProgressTimeout(ProgressTimeout.RECOVERY);
        do {
            loop.post(() -> inspector.demand(told));
            ClusterSurvey survey = survey();
            if (committed.applyAsLong(survey) >= told) {
                return survey;
            }
        } while (patience.waitMore(""));
        throw new CommandException("a funds partition has no leader, or does not commit; see kestrel status");
    }

    WitnessWait newWitnessWait() {
        return new WitnessWait(loop, inspector);
    }

    StandbyWait newStandbyWait() {
        return new StandbyWait(loop, inspector);
    }

    void awaitUncrosses(long toStamp) {
        // Fails at once if nothing runs.
        var _ = survey();
        Uncrosses.await(loop, inspector, toStamp);
    }

    @Override
    public Damage verify(ClusterSurvey.Copy copy) {
        Damage damage = loop.await(
                ask(answer -> inspector.verify(copy.process(), copy.status().service(), answer)));
        if (damage.files().equals(Damage.UNREACHABLE)) {
            throw new Overtaken(copy.process() + " stopped answering");
        }
        return damage;
    }

    @Override
    public <M extends StateMachine> Supplier<Restored<M>> fetch(
            ClusterSurvey.Copy copy, long snapshot, Function<Memory, M> factory) {
        Path scratch = newScratchFolder();
        scratchFolders.add(scratch);
        Folder folder = new Folder(new FolderDisk(scratch), "", spec.id());
        String service = copy.status().service();
        fetch(copy, snapshot, folder, service);
        return () -> {
            try {
                return SnapshotFile.load(folder, service, factory);
            } finally {
                scratchFolders.remove(scratch);
                ClusterFolder.deleteTree(scratch);
            }
        };
    }

    @Override
    public Entries read(List<ClusterSurvey.Copy> copies, int lane, Cursor from, long throughStamp) {
        String service = copies.getFirst().status().service();
        List<String> holders = copies.stream().map(ClusterSurvey.Copy::process).toList();
        Upstream stream =
                loop.call(() -> inspector.open(new StreamSpec(service, lane, 0, StreamSpec.TIP_NANOS), holders, from));
        return new RemoteEntries(loop, stream, copies, throughStamp, hungry::add);
    }

    @Override
    public void close() {
        try {
            loop.close();
        } finally {
            scratchFolders.forEach(ClusterFolder::deleteTree);
        }
    }

    /** Makes a call. The result is empty if the process cannot be reached, or if {@code reader} finds nothing. */
    public <T> Optional<T> call(
            String process, MessageType type, Encoder question, Function<Decoder, @Nullable T> reader) {
        return loop.await(ask(answer -> inspector.call(
                process,
                type,
                question,
                reply -> answer.accept(Optional.ofNullable(reply).map(reader)))));
    }

    /** Uses the inspector on its own thread. */
    public <T> T inspect(Function<Inspector, T> use) {
        return loop.call(() -> use.apply(inspector));
    }

    /** Copies a snapshot to a file, and checks it. */
    public void fetch(ClusterSurvey.Copy copy, long snapshot, Folder folder, String path) {
        CompletableFuture<Boolean> fetched = ask(answer ->
                inspector.fetchSnapshot(copy.process(), copy.status().service(), snapshot, folder, path, answer));
        if (!loop.await(fetched)) {
            throw new Overtaken("snapshot " + snapshot + " of " + copy.name() + " is no longer served");
        }
    }

    /** Why a process would not open a link, or an empty text. On the loop's thread. */
    static String refusal(Inspector inspector) {
        return inspector.lastRefusal() == null ? "" : "cannot talk to " + inspector.lastRefusal();
    }

    private static boolean holdsLogs(ProcessSpec process) {
        return process.role() != Role.GATEWAY;
    }

    /** With any that the funds log has added. On the loop's thread. */
    private List<String> processes(Predicate<ProcessSpec> wanted) {
        return inspector.spec().processes().stream()
                .filter(wanted)
                .map(ProcessSpec::name)
                .toList();
    }

    private long step(Inspector peer, long nowNanos) {
        hungry.removeIf(RemoteEntries::tryFill);
        return Math.min(peer.step(nowNanos), hungry.isEmpty() ? Agent.IDLE : nowNanos + POLL_NANOS);
    }

    private Venue awaitVenue() {
        ProgressTimeout patience = new ProgressTimeout(ProgressTimeout.RECOVERY);
        do {
            Optional<Venue> venue = loop.call(() -> Optional.ofNullable(inspector.venue()));
            if (venue.isPresent()) {
                return venue.get();
            }
        } while (patience.waitMore(""));
        throw new CommandException("no funds process is live; see kestrel status");
    }

    private <T> CompletableFuture<T> ask(Consumer<Consumer<T>> question) {
        CompletableFuture<T> answer = new CompletableFuture<>();
        loop.post(() -> question.accept(answer::complete));
        return answer;
    }

    public static Path newScratchFolder() {
        try {
            return Files.createTempDirectory("kestrel-audit");
        } catch (IOException e) {
            throw CommandException.cannot("create", "a temporary folder", e);
        }
    }
}
