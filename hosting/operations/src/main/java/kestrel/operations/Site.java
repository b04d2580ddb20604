package kestrel.operations;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import kestrel.audit.ClusterSurvey;
import kestrel.audit.ProgressTimeout;
import kestrel.audit.RemoteCluster;
import kestrel.client.BlockingClient;
import kestrel.client.ClientOptions;
import kestrel.cluster.Cluster;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.CommandException;
import kestrel.cluster.FolderEdits;
import kestrel.cluster.Progress;
import kestrel.log.Folder;
import kestrel.pipeline.health.ProcessStatus;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.protocol.Venue;
import kestrel.protocol.client.Accounts;
import kestrel.protocol.operate.Declined;
import kestrel.protocol.operate.Operation;
import kestrel.protocol.operate.Remark;
import kestrel.runtime.FolderDisk;

/** A running cluster as an operator has it: its folder, its processes, and the operator's key. Every call blocks. */
public final class Site implements AutoCloseable {
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(20);
    private static final Duration LONGEST_TRY = Duration.ofMinutes(1);

    final Cluster cluster;
    final ClusterFolder folder;
    final RemoteCluster remote;
    private final Duration timeout;

    /** {@code timeout} bounds each wait for the cluster. Closing the site leaves {@code cluster} open. */
    public Site(Cluster cluster, Duration timeout) {
        this.cluster = cluster;
        this.timeout = timeout;
        folder = cluster.folder();
        remote = new RemoteCluster(folder.spec());
    }

    @Override
    public void close() {
        remote.close();
    }

    Duration timeout() {
        return timeout;
    }

    Venue operate(Operation operation) {
        return withClient(client -> client.operate(operation));
    }

    /** For an action that has another way if it times out, and so need not wait much longer than the site does. */
    void operateInTime(Operation operation) {
        Duration limit =
                Duration.ofNanos(Math.clamp(timeout.toNanos(), CONNECT_TIMEOUT.toNanos(), LONGEST_TRY.toNanos()));
        var _ = withClient(options(folder).callTimeout(limit), client -> client.operate(operation));
    }

    /** Lists what was done among the operators' actions. A server can do some things without the key that this takes. */
    void remark(String text) {
        if (folder.hasOperator() && !isStandby()) {
            operate(new Remark(text));
        }
    }

    public boolean isStandby() {
        return folder.file().site() > 0 && survey().isOfStandby();
    }

    /** For an action that needs other changes first. */
    static void requireFit(Operation operation, Venue venue) {
        try {
            operation.requireActive(venue.rulebook());
            var _ = operation.applyTo(venue);
        } catch (Declined e) {
            throw new CommandException(String.valueOf(e.getMessage()), e);
        }
    }

    /** Each use connects afresh, since the gateways may have been restarted in between. */
    <T> T withClient(Function<BlockingClient, T> use) {
        return withClient(folder, use);
    }

    static <T> T withClient(ClusterFolder folder, Function<BlockingClient, T> use) {
        return withClient(options(folder), use);
    }

    private static ClientOptions options(ClusterFolder folder) {
        return folder.clientOptions(folder.operator(), 0).accounts(Accounts.none());
    }

    private static <T> T withClient(ClientOptions options, Function<BlockingClient, T> use) {
        try (BlockingClient client = BlockingClient.connect(options, CONNECT_TIMEOUT, _ -> {})) {
            T result = use.apply(client);
            client.endSession();
            return result;
        }
    }

    /** Has every process that answers trim nothing until the site is closed. */
    ClusterSurvey holdLogs() {
        ClusterSurvey survey = survey();
        return remote.inspect(inspector -> {
            survey.processes().keySet().forEach(inspector::hold);
            return survey;
        });
    }

    /** Has every funds partition commit a later stamp. */
    void demand(long stamp) {
        remote.inspect(inspector -> {
            inspector.demand(stamp);
            return stamp;
        });
    }

    ClusterSurvey survey() {
        return remote.survey();
    }

    /** The cluster file's processes, as the funds log has changed them. */
    List<ProcessSpec> processes() {
        return FolderEdits.current(folder, survey().wiring().venue().placement());
    }

    /** As the funds log has it, since this host's cluster file may be older. */
    public ProcessSpec process(String name) {
        return processes().stream()
                .filter(process -> process.name().equals(name))
                .findFirst()
                .orElseGet(() -> folder.member(name));
    }

    /** Where a command notes what a rerun on this host must finish. It is the one part that is not copied to other hosts. */
    Folder notes() {
        return new Folder(
                new FolderDisk(folder.path().resolve("data")), "", folder.file().id());
    }

    /** Waits until there is no obstacle, and fails with the last one if the time runs out. */
    void await(String goal, Supplier<Optional<String>> obstacle) {
        await(goal, timeout, obstacle);
    }

    static void await(String goal, Duration timeout, Supplier<Optional<String>> obstacle) {
        Progress progress = new Progress("waiting for " + goal, 0);
        ProgressTimeout patience = new ProgressTimeout(timeout);
        for (Optional<String> found = obstacle.get(); found.isPresent(); found = obstacle.get()) {
            progress.update(found.get());
            if (!patience.waitMore("")) {
                throw new CommandException(
                        "waited " + timeout.toSeconds() + " s in vain for " + goal + ": " + found.get());
            }
        }
    }

    static Optional<String> unless(boolean holds, String obstacle) {
        return holds ? Optional.empty() : Optional.of(obstacle);
    }

    static Optional<String> leader(ClusterSurvey survey, int partition) {
        return survey.wiring().spec().members(partition).stream()
                .filter(member ->
                        status(survey, member).filter(ProcessStatus::leader).isPresent())
                .findFirst();
    }

    static Optional<ProcessStatus> status(ClusterSurvey survey, String process) {
        return Optional.ofNullable(survey.processes().get(process));
    }
}
