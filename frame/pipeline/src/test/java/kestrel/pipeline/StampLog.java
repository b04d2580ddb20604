package kestrel.pipeline;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import kestrel.log.Archive;
import kestrel.log.Cursor;
import kestrel.log.Folder;
import kestrel.log.Log;
import kestrel.log.LogOptions;
import kestrel.log.Restored;
import kestrel.log.SnapshotHeader;
import kestrel.pipeline.health.ServiceStatus;
import kestrel.pipeline.mesh.Link;
import kestrel.pipeline.mesh.Mesh;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.pipeline.stream.Source;
import kestrel.platform.Agent;
import kestrel.platform.Disk;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.state.Memory;
import kestrel.state.RecordTable;
import kestrel.state.StateMachine;
import org.jspecify.annotations.Nullable;

/** A process with the least service that a {@link Store} can hold: it logs the stamps that a test gives it. */
public final class StampLog implements Agent, Source, StoreOwner<StampLog.Stateless> {
    public static final String CONSUMER = "consumer";

    /** A service of this name opens its log first, as funds does. */
    static final String VOTER = "voter";

    /** A service of this name keeps its log for half a minute longer, as a shard does. */
    static final String GRACED = "graced";

    /** A service of this name has a state that is worth a collection. */
    static final String HEAVY = "heavy";

    /** A service of this name is archived as funds is. */
    static final String FUNDS = "funds-0";

    /** A service of this name keeps megabytes in memory, and serves its consumers only in a turn that has had input. */
    public static final String BUSY = "busy";

    private static final int HEAVY_RECORDS = 150_000;
    private static final int HEAVY_FIELDS = 8;

    static final class Stateless implements StateMachine {
        private int ballastBytes;

        @Override
        public void save(Encoder out) {
            for (int i = 0; i < ballastBytes; i += Long.BYTES) {
                out.i64(0);
            }
        }

        @Override
        public void load(Decoder in) {
            while (in.hasRemaining()) {
                in.i64();
            }
        }
    }

    private final Mesh mesh;
    final Host host;
    private final Store<Stateless> store;
    private final ArrayDeque<Long> unwritten = new ArrayDeque<>();
    private @Nullable Log log;
    private Encoder padding = new Encoder();
    private long lastStamp;
    private long watermark;
    /** Where the log was opened, and then where the state came from, if they came apart. */
    final List<Long> openings = new ArrayList<>();

    boolean lostLog;
    boolean hasPeer = true;
    List<String> retiredPeers = List.of();
    boolean snapshots = true;
    int stateBytes;

    @Nullable
    ArchiveScope scope = ArchiveScope.ALL;

    StampLog(Mesh mesh, Disk disk, String service, @Nullable Disk archiveDisk) {
        this.mesh = mesh;
        mesh.listen();
        Archive archive = null;
        if (archiveDisk == null) {
            host = new Host(mesh, disk);
        } else {
            boolean isLedger = service.equals(ServiceNames.SETTLEMENT);
            Folder archived = new Folder(
                    archiveDisk, isLedger ? "ledger" : service, mesh.spec().id());
            host = new Host(mesh, new Folder(disk, "", mesh.spec().id()), archived);
            host.visitArchive();
            archive = isLedger ? new Archive(archived, mesh.self()) : Archive.ofTail(archived, mesh.self());
        }
        store = new Store<>(
                host,
                service,
                service.equals(BUSY) ? new LogOptions(16 << 20, 64 << 20, 0) : new LogOptions(512, 512, 0),
                service.equals(GRACED) ? 30_000_000_000L : 0,
                archive,
                this);
        host.add(service, this);
    }

    public void record(LongStream stamps) {
        stamps.forEach(unwritten::add);
    }

    /** Ends each later entry's payload. */
    public void pad(Encoder bytes) {
        padding = bytes;
    }

    public void promise(long stamp) {
        watermark = stamp;
    }

    Link link(String process) {
        return mesh.link(process);
    }

    boolean isShortOfDisk(Disk disk) {
        return host.assessDisk(disk).isShort();
    }

    void setShortOfDisk(boolean here, boolean anywhere) {
        host.setShortOfDisk(here, anywhere);
    }

    public boolean isAwaited() {
        return host.isAwaited(this);
    }

    public ServiceStatus status() {
        return store.status(this);
    }

    @Override
    public long step(long nowNanos) {
        boolean serves = !unwritten.isEmpty() || !store.service().equals(BUSY);
        while (log != null && !unwritten.isEmpty()) {
            lastStamp = unwritten.remove();
            log.append(
                    lastStamp, new Decoder().wrap(new Encoder().i64(-lastStamp).raw(padding)));
        }
        if (log != null) {
            log.flush();
        }
        host.measureDisk();
        if (store.archiver != null) {
            host.watchArchive(nowNanos);
        }
        return LongStream.of(
                        store.step(nowNanos),
                        serves ? host.serve(nowNanos) : IDLE,
                        host.snapshot(nowNanos),
                        mesh.step(nowNanos))
                .reduce(IDLE, Math::min);
    }

    @Override
    public Store<Stateless> store() {
        return store;
    }

    @Override
    public long visible() {
        return log == null ? 0 : log.end();
    }

    @Override
    public long watermark() {
        return Math.max(lastStamp, unwritten.isEmpty() ? watermark : 0);
    }

    @Override
    public boolean isLive() {
        return log != null;
    }

    @Override
    public Stateless newMachine(Memory memory) {
        if (store.service().equals(HEAVY)) {
            var _ = memory.newTable(HEAVY_FIELDS);
        }
        return new Stateless();
    }

    @Override
    public int inputCount() {
        return 0;
    }

    @Override
    public void onOpened(Log opened, Restored<Stateless> state) {
        log = opened;
        lastStamp = state.header().stamp();
    }

    @Override
    public boolean opensLogFirst() {
        return store.service().equals(VOTER);
    }

    @Override
    public boolean holdsChoices() {
        return opensLogFirst();
    }

    @Override
    public void onLogLost() {
        lostLog = true;
    }

    @Override
    public void onLogOpened(Log opened, SnapshotHeader from) {
        log = opened;
        openings.add(from.output().position());
    }

    @Override
    public void onLoaded(Restored<Stateless> state) {
        openings.add(state.header().output().position());
    }

    @Override
    public void onClosing() {
        log = null;
    }

    @Override
    public @Nullable Restored<Stateless> state() {
        if (log == null || !snapshots) {
            return null;
        }
        SnapshotHeader header = new SnapshotHeader(new Cursor(log.end(), log.endChain()), lastStamp, List.of(), 0);
        Memory memory = new Memory();
        if (store.service().equals(HEAVY)) {
            RecordTable table = memory.newTable(HEAVY_FIELDS);
            IntStream.rangeClosed(1, HEAVY_RECORDS).forEach(key -> table.insert(key, 0));
        }
        Stateless machine = new Stateless();
        machine.ballastBytes = stateBytes;
        return new Restored<>(machine, memory, header);
    }

    @Override
    public Store.Progress progress() {
        return new Store.Progress(visible(), 0, 0);
    }

    @Override
    public long finalPosition() {
        return Long.MAX_VALUE;
    }

    @Override
    public boolean isRetiredPeer(String peer) {
        return retiredPeers.contains(peer);
    }

    @Override
    public List<String> peers() {
        return hasPeer
                ? Stream.concat(Stream.of(mesh.self().equals("a") ? "b" : "a"), retiredPeers.stream())
                        .toList()
                : List.of();
    }

    @Override
    public @Nullable List<String> consumers() {
        return List.of(CONSUMER);
    }

    @Override
    public @Nullable ArchiveScope archiveScope() {
        return scope;
    }
}
