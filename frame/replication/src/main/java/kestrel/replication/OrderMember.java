package kestrel.replication;

import java.util.List;
import kestrel.log.Folder;
import kestrel.log.Log;
import kestrel.log.LogOptions;
import kestrel.log.Restored;
import kestrel.pipeline.Host;
import kestrel.pipeline.Store;
import kestrel.pipeline.mesh.Leaders;
import kestrel.pipeline.mesh.MessageType;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.pipeline.spec.Setting;
import kestrel.pipeline.spec.Wiring;
import kestrel.pipeline.stream.Source;
import kestrel.platform.Agent;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Stamp;
import kestrel.protocol.Venue;
import kestrel.replication.consensus.Consensus;
import kestrel.replication.consensus.Group;
import kestrel.replication.consensus.Leader;
import kestrel.replication.consensus.Membership;
import kestrel.replication.consensus.ReplicatedLog;
import kestrel.state.FeedbackReducer;
import kestrel.state.LeaderContext;
import kestrel.state.Leadership;
import kestrel.state.Memory;
import kestrel.state.ReplicatedMachine;
import org.jspecify.annotations.Nullable;

/** A prototype of one member of the order log. It has no archive, no watch for sick machines and no hand-over. */
public final class OrderMember implements Source, Store.Owner<ReplicatedMachine> {
    private static final long APPLY_GAP_NANOS = 4_000_000;
    private static final int APPLY_BYTES = 1 << 20;

    private final Group group;
    private final Leaders leaders;
    private final Store<ReplicatedMachine> store;
    private final Consensus consensus;
    private final RecentDirectories directories = new RecentDirectories();
    private @Nullable ReplicatedLog log;
    private @Nullable AppliedState state;
    private @Nullable Orderer orderer;
    private long applyAt;

    public OrderMember(Host host, Leaders leaders) {
        this.leaders = leaders;
        group = new Group(host, ClusterSpec.ORDER);
        LogOptions options = new LogOptions(
                (int) host.tuning().get(Setting.FUNDS_SEGMENT_BYTES),
                (int) host.tuning().get(Setting.FUNDS_CACHE_BYTES),
                4);
        store = new Store<>(host, ServiceNames.funds(ClusterSpec.ORDER), options, 0, null, this);
        consensus = new Consensus(group, store, this::stopOrdering, () -> state != null && leaders.venue() != null);
        host.add(store.service(), this);
        host.mesh()
                .onCall(
                        MessageType.ASK_LAST_STAMP,
                        (_, answer) -> answer.accept(
                                new Encoder().i64(log != null && consensus.isCurrent() ? log.lastSlicesStamp() : 0)));
    }

    public static void begin(Folder logFolder, long wallMicros) {
        Log.create(logFolder, Stamp.next(0, wallMicros, 0), new BatchWriter(0).finish(Membership.ALL.epoch(1), 0));
    }

    public boolean leads() {
        return orderer != null;
    }

    /** The part of a turn that requests wait for. */
    public long replicate(long nowNanos) {
        long deadline = consensus.step(nowNanos);
        Leader leader = consensus.leader();
        Venue venue = leaders.venue();
        if (leader != null && log != null) {
            if (orderer == null && venue != null && state != null && state.position() == log.log.end()) {
                orderer = new Orderer(
                        group, leader, log, state, new Wiring(group.host.mesh().spec(), venue));
            }
            if (orderer != null && orderer.step(nowNanos)) {
                deadline = nowNanos;
            }
            deadline = Math.min(deadline, leader.replicate(nowNanos));
            log.log.flush();
        }
        return deadline;
    }

    public long work(long nowNanos) {
        long deadline = Agent.IDLE;
        if (orderer == null && log != null && state != null) {
            long limit = consensus.leader() != null ? log.log.end() : log.commit();
            if (state.hasRoom() && state.givenUpTo() < limit) {
                if (nowNanos >= applyAt) {
                    applyAt = nowNanos + APPLY_GAP_NANOS;
                    state.apply(log.log, limit, APPLY_BYTES);
                }
                deadline = applyAt;
            }
        }
        return Math.min(deadline, store.step(nowNanos));
    }

    private void stopOrdering() {
        if (orderer != null) {
            orderer.close();
            orderer = null;
        }
    }

    @Override
    public Store<ReplicatedMachine> store() {
        return store;
    }

    @Override
    public long visible() {
        return log == null ? 0 : log.commit();
    }

    @Override
    public long watermark() {
        return log == null ? 0 : log.commitStamp();
    }

    @Override
    public boolean isLive() {
        return consensus.isCurrent();
    }

    @Override
    public boolean isBusy() {
        return consensus.leader() != null;
    }

    @Override
    public boolean narrow(long stamp, Decoder payload, int lane) {
        return directories.narrow(stamp, payload, lane);
    }

    @Override
    public ReplicatedMachine newMachine(Memory memory) {
        return new Stateless();
    }

    @Override
    public int inputCount() {
        return 0;
    }

    @Override
    public boolean holdsChoices() {
        return true;
    }

    @Override
    public void onLogLost() {
        consensus.onLogLost();
    }

    @Override
    public void onOpened(Log opened, Restored<ReplicatedMachine> restored) {
        log = new ReplicatedLog(opened, restored.header(), position -> {
            if (state != null && state.givenUpTo() > position) {
                dropState();
                store.reloadState(loaded -> state = new AppliedState(loaded, group.partner));
            }
        });
        consensus.open(log);
        state = new AppliedState(restored, group.partner);
    }

    @Override
    public void onClosing() {
        consensus.close();
        log = null;
        dropState();
    }

    private void dropState() {
        group.partner.drain();
        state = null;
    }

    @Override
    public boolean isAtRest() {
        return group.partner.isIdle();
    }

    @Override
    public @Nullable Restored<ReplicatedMachine> state() {
        return state == null ? null : state.capture();
    }

    @Override
    public Store.Progress progress() {
        return new Store.Progress(state == null ? 0 : state.position(), 0, 0);
    }

    @Override
    public long finalPosition() {
        return visible();
    }

    @Override
    public List<String> peers() {
        return group.peers.stream().map(peer -> peer.link().peer()).toList();
    }

    @Override
    public @Nullable List<String> consumers() {
        Venue venue = leaders.venue();
        return venue == null ? null : new Wiring(group.host.mesh().spec(), venue).fundsConsumers(ClusterSpec.ORDER);
    }

    /** All that the order log knows is its cursors, which the frame keeps. */
    private static final class Stateless implements ReplicatedMachine {
        @Override
        public void apply(long stamp, Batch batch) {}

        @Override
        public Leadership lead(LeaderContext context) {
            throw new UnsupportedOperationException();
        }

        @Override
        public FeedbackReducer newReducer() {
            throw new UnsupportedOperationException();
        }

        @Override
        public @Nullable Venue venue() {
            return null;
        }

        @Override
        public void save(Encoder out) {}

        @Override
        public void load(Decoder in) {}
    }
}
