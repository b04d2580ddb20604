package kestrel.node;

import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import kestrel.gateway.Gateway;
import kestrel.log.Folder;
import kestrel.pipeline.Store;
import kestrel.pipeline.health.Condition;
import kestrel.pipeline.health.ProcessStatus;
import kestrel.pipeline.health.Vital;
import kestrel.pipeline.health.Vitals;
import kestrel.pipeline.health.Warming;
import kestrel.pipeline.mesh.Leaders;
import kestrel.pipeline.mesh.Mesh;
import kestrel.pipeline.mesh.MessageType;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.pipeline.spec.Role;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.pipeline.stream.Source;
import kestrel.platform.Agent;
import kestrel.platform.Disk;
import kestrel.platform.MemoryBudget;
import kestrel.platform.Platform;
import kestrel.protocol.Encoder;
import kestrel.protocol.History;
import kestrel.protocol.Rulebook;
import kestrel.protocol.Venue;
import kestrel.replication.Genesis;
import kestrel.replication.OrderMachine;
import kestrel.replication.site.SiteSpec;
import kestrel.replication.watch.ArchiveMark;
import kestrel.replication.watch.MemberReplacement;
import kestrel.state.Memory;
import org.jspecify.annotations.Nullable;

/**
 * One process of a cluster, of any role: it puts together the links to the other processes with a gateway, a funds
 * member or some twins. It reaches the outside only through its platform, so the simulator runs this same class.
 */
public final class Node implements Agent {
    private static final long HAND_OVER_NANOS = 2_000_000_000;

    private final Mesh mesh;
    private final Leaders leaders;
    private final Supersession supersession;
    private final Condition condition;
    private final Agent role;
    private final Consumer<Vitals> reporter;
    private final Supplier<ProcessStatus> status;
    private final Supplier<Collection<Source>> sources;
    private final BooleanSupplier mayLeave;
    private final Runnable sync;
    private final BooleanSupplier owesArchive;
    private @Nullable Runnable onLeft;
    private long leaveByNanos;
    private boolean left;

    /**
     * Starts to listen and to recover.
     *
     * @param history the one that the cluster file names, or {@link History#UNKNOWN}
     * @param disk the process's data folder
     * @param archiveDisk where sealed ledger segments go; processes may share it
     */
    public Node(
            ClusterSpec spec,
            long history,
            SiteSpec site,
            String name,
            Platform platform,
            Disk disk,
            Disk archiveDisk,
            ArchiveMark archiveMark,
            ShardTestHooks quirks) {
        ProcessSpec process = spec.process(name);
        mesh = new Mesh(platform, spec, name);
        mesh.listen();
        leaders = new Leaders(mesh);
        leaders.requireEveryPartition();
        leaders.keepTo(history);
        supersession = new Supersession(mesh, leaders);
        condition = new Condition(mesh, leaders);
        if (process.role() == Role.GATEWAY) {
            Gateway gateway =
                    new Gateway(platform, mesh, leaders, condition, Objects.requireNonNull(process.clientAddress()));
            role = gateway;
            reporter = gateway::report;
            sources = List::of;
            mayLeave = gateway::leave;
            sync = () -> {};
            owesArchive = () -> false;
            status = () -> new ProcessStatus(
                    gateway.isLive() || gateway.standsBy(), false, 0, 0, List.of(), condition.degradation());
        } else {
            DataFolder data = new DataFolder(spec, history, disk);
            GuardedServices services = new GuardedServices(
                    mesh,
                    leaders,
                    data,
                    () -> new Services(mesh, leaders, condition, site, data, archiveDisk, archiveMark, quirks));
            role = services;
            reporter = services::report;
            sources = services::sources;
            mayLeave = services::leave;
            sync = services::sync;
            owesArchive = services::owesArchive;
            status = services::status;
        }
        UnloggedLeases.serve(mesh);
        mesh.onCall(MessageType.VITALS, (_, answer) -> {
            Encoder out = new Encoder();
            vitals().write(out);
            answer.accept(out);
        });
        mesh.onCall(MessageType.STATUS, (_, answer) -> {
            Encoder out = new Encoder();
            status().write(out);
            answer.accept(out);
        });
    }

    /**
     * Prepares the data folder of a new cluster's funds member. Other processes start from empty folders. Every member
     * must be given the same venue and time.
     */
    public static void init(ClusterSpec spec, String name, Disk disk, Venue venue, long wallMicros) {
        int partition = spec.process(name).partition();
        Folder folder = new Folder(disk, Store.logPath(ServiceNames.funds(partition)), spec.id());
        if (partition == ClusterSpec.ORDER) {
            OrderMachine.begin(folder);
        } else {
            Genesis.write(folder, Machines.funds(new Memory(), partition), partition, venue, wallMicros);
        }
        adopt(spec, History.UNKNOWN, disk);
    }

    /** For a data folder that has just been given the files of a cluster's own history. It blocks until that is durable. */
    public static void adopt(ClusterSpec spec, long history, Disk disk) {
        DataFolder data = new DataFolder(spec, history, disk);
        data.adopt(data.readTags());
    }

    /** The logs that this process holds, for the simulator to compare with their other replicas. */
    public Collection<Source> sources() {
        return sources.get();
    }

    /** For a spare whose machine may take the place of a lost funds member's. */
    public void offerMachine(MemberReplacement.Starter starter) {
        MemberReplacement.serve(mesh, leaders, starter);
    }

    /** Has a tool's question about the archive answered. The answer must be given on the loop's thread. */
    public void onArchiveQuestion(MessageType question, Consumer<Consumer<Encoder>> reader) {
        mesh.onCall(question, (_, answer) -> reader.accept(answer));
    }

    /** See {@link Leaders#onActive}. */
    public void onActive(Consumer<Rulebook> listener) {
        leaders.onActive(listener);
    }

    /** See {@link Gateway#onVenue}. Other roles never call the listener. */
    public void onVenue(Consumer<Venue> listener) {
        if (role instanceof Gateway gateway) {
            gateway.onVenue(listener);
        }
    }

    /** See {@link Gateway#onDrain}. Only a gateway has one. */
    public void onDrain(Consumer<Runnable> drainApis) {
        ((Gateway) role).onDrain(drainApis);
    }

    /** See {@link Gateway#confirmVenue}. Other roles never answer. */
    public void confirmVenue(Consumer<Boolean> answer) {
        if (role instanceof Gateway gateway) {
            gateway.confirmVenue(answer);
        }
    }

    /** See {@link Gateway#confirmDoneChanges}. Other roles never answer. */
    public void confirmDoneChanges(Consumer<Boolean> answer) {
        if (role instanceof Gateway gateway) {
            gateway.confirmDoneChanges(answer);
        }
    }

    /** See {@link Gateway#findRoom}. */
    public void findRoom(LongConsumer onRoom) {
        if (role instanceof Gateway gateway) {
            gateway.findRoom(onRoom);
        }
    }

    /** See {@link Gateway#memory}. Only a gateway has one. */
    public MemoryBudget clientMemory() {
        return ((Gateway) role).memory();
    }

    /** See {@link Gateway#holdsLease}. */
    public boolean holdsLease() {
        return role instanceof Gateway gateway && gateway.holdsLease();
    }

    /** See {@link Gateway#isCutFrom}. */
    public boolean isCutFrom(int lane) {
        return role instanceof Gateway gateway && gateway.isCutFrom(lane);
    }

    /**
     * Stops working, and says when every log is synced. A funds leader first hands over, and a gateway drains. Without the sync, a funds log that
     * later lost its end would leave no trace of the trades that clients were told of.
     */
    public void leave(Runnable done) {
        onLeft = done;
        leaveByNanos = mesh.platform().nanos() + (role instanceof Gateway ? Gateway.LEAVING_NANOS : HAND_OVER_NANOS);
    }

    /** Whether the archive may lack the end of its funds log. Only {@link #leave} settles that. */
    public boolean owesArchive() {
        return owesArchive.getAsBoolean();
    }

    public Vitals vitals() {
        Vitals vitals = new Vitals();
        vitals.add(Vital.UPTIME_SECONDS, mesh.platform().nanos() / 1000);
        reporter.accept(vitals);
        condition.report(vitals);
        return vitals;
    }

    public ProcessStatus status() {
        return status.get().with(condition.warming());
    }

    /** Changes only what the process says of itself. Safe from any thread. */
    public void setWarming(Warming now) {
        condition.setWarming(now);
    }

    @Override
    public long step(long nowNanos) {
        supersession.step(nowNanos);
        if (onLeft != null && (mayLeave.getAsBoolean() || nowNanos >= leaveByNanos)) {
            left = true;
            mesh.flush();
            // Its consumers then move at once, and need not find it silent while it syncs and exits.
            mesh.close();
            sync.run();
            onLeft.run();
            onLeft = null;
        }
        if (left) {
            return IDLE;
        }
        long deadline = Math.min(role.step(nowNanos), condition.step(nowNanos));
        return Math.min(deadline, mesh.step(nowNanos));
    }
}
