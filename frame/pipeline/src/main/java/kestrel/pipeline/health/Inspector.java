package kestrel.pipeline.health;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import kestrel.log.Cursor;
import kestrel.log.Folder;
import kestrel.log.Snapshots;
import kestrel.pipeline.Inventory;
import kestrel.pipeline.Rebuilds;
import kestrel.pipeline.SnapshotFetch;
import kestrel.pipeline.mesh.Leaders;
import kestrel.pipeline.mesh.Mesh;
import kestrel.pipeline.mesh.MessageType;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.pipeline.spec.Role;
import kestrel.pipeline.stream.StreamSpec;
import kestrel.pipeline.stream.Upstream;
import kestrel.pipeline.stream.Upstreams;
import kestrel.platform.Agent;
import kestrel.platform.Platform;
import kestrel.platform.Worker;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Placement;
import kestrel.protocol.Venue;
import org.jspecify.annotations.Nullable;

/**
 * A tool's way into a running cluster, as a peer that knows the cluster's secret. Drive it as an agent, and call it
 * only on that thread. Links open some turns after they are first used, and until then questions get no answer.
 */
public final class Inspector implements Agent {
    private final Mesh mesh;
    private final Upstreams upstreams;
    private final Leaders leaders;
    private final Map<String, Snapshots> offered = new HashMap<>();
    private @Nullable Worker worker;

    public Inspector(Platform platform, ClusterSpec spec) {
        mesh = new Mesh(platform, spec, "(tool)");
        upstreams = new Upstreams(mesh);
        leaders = new Leaders(mesh);
    }

    /** Null until a funds member has told it. */
    public @Nullable Venue venue() {
        return leaders.venue();
    }

    /** Dials the process if need be, and says whether the link is open yet. */
    public boolean isConnected(String process) {
        return mesh.link(process).isOpen();
    }

    /** The answer is null if the process cannot be reached. */
    public void status(String process, Consumer<@Nullable ProcessStatus> answer) {
        mesh.link(process)
                .call(
                        MessageType.STATUS,
                        new Encoder(),
                        reply -> answer.accept(reply == null ? null : ProcessStatus.read(reply)));
    }

    /** Makes any call. The answer is null if the process cannot be reached, and is valid only while it is being taken. */
    public void call(String process, MessageType type, Encoder question, Consumer<@Nullable Decoder> answer) {
        mesh.link(process).call(type, question, answer);
    }

    /** Keeps a process from trimming its logs for as long as the link, which must be open, stays so. */
    public void hold(String process) {
        mesh.link(process).begin(MessageType.HOLD);
        mesh.link(process).send();
    }

    /** Sends a message that has no answer, if the link is open. */
    public void tell(String process, MessageType type, Encoder message) {
        if (isConnected(process)) {
            mesh.link(process).begin(type).raw(message);
            mesh.link(process).send();
        }
    }

    /** Offers a twin at a dead end the newest of these snapshots, and what its lost twins answered for. See {@link Rebuilds}. */
    public void offer(String process, String service, Snapshots files, @Nullable Inventory owed) {
        if (offered.isEmpty()) {
            Rebuilds.serveSnapshots(mesh, offered::get);
        }
        offered.put(service, files);
        Encoder offer = new Encoder().text(service);
        tell(process, MessageType.OFFER_SNAPSHOT, owed == null ? offer : owed.write(offer));
    }

    /** Takes the processes of a cluster file that has been read again, if it has a new funds partition. */
    public void refile(List<ProcessSpec> processes) {
        if (processes.stream()
                .anyMatch(process -> process.role() == Role.FUNDS
                        && spec().find(process.name()).isEmpty())) {
            Venue venue = venue();
            mesh.refile(processes, venue == null ? new Placement(List.of()) : venue.placement());
        }
    }

    /** See {@link Mesh#lastRefusal}. */
    public @Nullable String lastRefusal() {
        return mesh.lastRefusal();
    }

    /** See {@link Leaders#demand}. */
    public void demand(long stamp) {
        leaders.demand(stamp);
    }

    /** The cluster file's processes, with those that the funds log has added or moved. */
    public ClusterSpec spec() {
        return mesh.spec();
    }

    /** The answer is null if the process cannot be reached. */
    public void vitals(String process, Consumer<@Nullable Vitals> answer) {
        mesh.link(process)
                .call(
                        MessageType.VITALS,
                        new Encoder(),
                        reply -> answer.accept(reply == null ? null : Vitals.read(reply)));
    }

    /** Has a process check a service's snapshots and whole log. The answer describes the damage, and is empty if none. */
    public void verify(String process, String service, Consumer<Damage> answer) {
        mesh.link(process)
                .call(
                        MessageType.VERIFY,
                        new Encoder().text(service),
                        reply -> answer.accept(
                                reply == null
                                        ? new Damage(Damage.UNREACHABLE, "")
                                        : new Damage(reply.text(), reply.text())));
    }

    /** Follows a log. The ledger can be read from {@link Cursor#START}, archive included. See {@link Wiring}. */
    public Upstream open(StreamSpec stream, List<String> copies, @Nullable Cursor from) {
        return upstreams.open(stream, copies, from);
    }

    /** Copies a snapshot that the process's status lists to a local file, for {@link SnapshotFile#load}. */
    public void fetchSnapshot(
            String process, String service, long number, Folder folder, String path, Consumer<Boolean> done) {
        if (worker == null) {
            worker = mesh.platform().newWorker("fetch");
        }
        new SnapshotFetch(mesh.link(process), service, worker, folder, path, _ -> true, done).start(number);
    }

    /** Call it after taking entries from streams, so that more are asked for. */
    @Override
    public long step(long nowNanos) {
        return Math.min(upstreams.step(nowNanos), mesh.step(nowNanos));
    }

    public void close() {
        mesh.close();
    }
}
