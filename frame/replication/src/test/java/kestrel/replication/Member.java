package kestrel.replication;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import kestrel.log.Folder;
import kestrel.log.Log;
import kestrel.log.LogOptions;
import kestrel.log.Restored;
import kestrel.log.SnapshotHeader;
import kestrel.pipeline.Host;
import kestrel.pipeline.Store;
import kestrel.pipeline.StoreOwner;
import kestrel.pipeline.mesh.Leaders;
import kestrel.pipeline.mesh.Mesh;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.platform.Agent;
import kestrel.platform.Disk;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Stamp;
import kestrel.replication.consensus.Consensus;
import kestrel.replication.consensus.Group;
import kestrel.replication.consensus.Leader;
import kestrel.replication.consensus.Membership;
import kestrel.replication.consensus.ReplicatedLog;
import kestrel.replication.watch.PinKeeper;
import kestrel.state.Memory;
import kestrel.state.StateMachine;
import org.jspecify.annotations.Nullable;

/** A member's real consensus and files, with no machine above them. */
public final class Member implements Agent, StoreOwner<Member.Stateless> {
    private static final String SERVICE = ServiceNames.funds(0);

    static final class Stateless implements StateMachine {
        @Override
        public void save(Encoder out) {}

        @Override
        public void load(Decoder in) {}
    }

    public final Group group;
    public final PinKeeper pins;
    final Consensus consensus;
    final Leaders leaders;
    final Relocations relocations;
    private final Mesh mesh;
    private final Host host;
    private final VenueClock clock;
    private final BooleanSupplier stampsLeap;
    private final Store<Stateless> store;
    private @Nullable ReplicatedLog log;
    private int entriesWanted;
    private boolean couldServe = true;
    private boolean snapshots;

    /** @param stampsLeap whether it stamps by its own wall clock, and so knows the venue's time only from the log */
    Member(Mesh mesh, Disk disk, BooleanSupplier stampsLeap) {
        this.mesh = mesh;
        this.stampsLeap = stampsLeap;
        mesh.listen();
        host = new Host(mesh, disk);
        group = new Group(host, 0);
        pins = new PinKeeper(group, () -> {});
        leaders = new Leaders(mesh);
        relocations = new Relocations(host, leaders);
        store = new Store<>(host, SERVICE, new LogOptions(512, 512, 1), 0, null, this);
        clock = new VenueClock(
                mesh,
                group.peers.stream().map(Group.Peer::link).toList(),
                () -> log == null ? 0 : Stamp.micros(log.lastStamp()),
                group::skewMicros);
        consensus = new Consensus(
                group,
                store,
                () -> {},
                () -> couldServe && !group.mayStop,
                () -> stampsLeap.getAsBoolean() ? 0 : clock.bestMicros());
    }

    public static void init(ClusterSpec spec, Disk disk, Membership first) {
        Folder folder = new Folder(disk, Store.logPath(SERVICE), spec.id());
        Log.create(folder, 1, new BatchWriter(0).finish(first.epoch(1), 0));
    }

    public ReplicatedLog log() {
        return Objects.requireNonNull(log);
    }

    /** As one whose machine is still being loaded. */
    public void stopServing() {
        couldServe = false;
    }

    /** Takes a snapshot once all of its log has committed. Call it until it returns true. */
    public boolean snapshot() {
        snapshots = true;
        store.ensureSnapshot(_ -> false);
        return !group.host
                .folder(Store.snapshotPath(SERVICE))
                .numbers(".snapshot")
                .isEmpty();
    }

    public boolean hasRecovered() {
        return consensus.quorumView(Map.of()).recovered();
    }

    public @Nullable String deadEnd() {
        return consensus.deadEnd();
    }

    /** Appends an entry in its next turn as leader. */
    public void propose() {
        entriesWanted++;
    }

    @Override
    public long step(long nowNanos) {
        clock.step(nowNanos);
        long deadline = consensus.step(nowNanos);
        Leader leader = consensus.leader();
        if (leader != null) {
            if (couldServe && !group.mayStop && (leader.needsEntry() || entriesWanted > 0)) {
                entriesWanted = Math.max(0, entriesWanted - 1);
                Encoder batch =
                        new BatchWriter(0).finish(leader.epoch(), log().log.end() - log().commit());
                long micros = stampsLeap.getAsBoolean() ? host.platform().wallMicros() : clock.bestMicros();
                log().append(Stamp.next(log().lastStamp(), micros, 0), new Decoder().wrap(batch));
            }
            deadline = Math.min(deadline, leader.replicate(nowNanos));
            log().log.flush();
        }
        return LongStream.of(store.step(nowNanos), host.snapshot(nowNanos), mesh.step(nowNanos))
                .reduce(deadline, Math::min);
    }

    @Override
    public Stateless newMachine(Memory memory) {
        return new Stateless();
    }

    @Override
    public int inputCount() {
        return 0;
    }

    @Override
    public void onOpened(Log opened, Restored<Stateless> state) {
        log = new ReplicatedLog(opened, state.header(), _ -> {});
        consensus.open(log);
    }

    @Override
    public void onLogLost() {
        consensus.onLogLost();
    }

    @Override
    public void onClosing() {
        throw new AssertionError("a log that is never trimmed is never replaced");
    }

    @Override
    public @Nullable Restored<Stateless> state() {
        if (!snapshots || log().commit() < log().log.end()) {
            return null;
        }
        SnapshotHeader header = new SnapshotHeader(
                log().commitCursor(),
                log().commitStamp(),
                List.of(),
                log().tail().epoch());
        return new Restored<>(new Stateless(), new Memory(), header);
    }

    @Override
    public Store.Progress progress() {
        return new Store.Progress(0, 0, 0);
    }

    @Override
    public long finalPosition() {
        return log().commit();
    }

    @Override
    public List<String> peers() {
        return List.of();
    }

    @Override
    public @Nullable List<String> consumers() {
        return null;
    }
}
