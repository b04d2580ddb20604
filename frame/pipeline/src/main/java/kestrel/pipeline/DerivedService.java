package kestrel.pipeline;

import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import kestrel.log.Archive;
import kestrel.log.Cursor;
import kestrel.log.Log;
import kestrel.log.LogOptions;
import kestrel.log.Restored;
import kestrel.log.SnapshotHeader;
import kestrel.pipeline.spec.ConfigurationException;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.pipeline.spec.Setting;
import kestrel.pipeline.spec.Tuning;
import kestrel.pipeline.spec.Wiring;
import kestrel.pipeline.stream.Digests;
import kestrel.pipeline.stream.LaneCursors;
import kestrel.pipeline.stream.Merge;
import kestrel.pipeline.stream.RecentTrades;
import kestrel.pipeline.stream.Source;
import kestrel.pipeline.stream.Upstream;
import kestrel.platform.Agent;
import kestrel.platform.RarePath;
import kestrel.protocol.Decoder;
import kestrel.protocol.Sites;
import kestrel.state.BookUse;
import kestrel.state.DerivedMachine;
import kestrel.state.Invariant;
import kestrel.state.Memory;
import org.jspecify.annotations.Nullable;

/**
 * One twin of a shard, the transfer lane or settlement: it merges its upstream logs, applies them, and appends the
 * output to its own log. After a restart it replays from its snapshot.
 */
public final class DerivedService implements Source, StoreOwner<DerivedMachine> {
    private static final int SPARE_SEGMENTS = 2;

    /** Longer than an election, or than partitions take to come up together. */
    private static final long HANDOVER_PATIENCE_NANOS = 3_000_000_000L;

    private final Host host;
    private final int index;
    private final String name;
    private final int inputCount;
    private final Function<Memory, DerivedMachine> machines;
    private final LogOptions options;
    private final Store<DerivedMachine> store;
    private final Set<String> retiredPeers = new LinkedHashSet<>();
    private final Digests digests = new Digests();
    private final StartFailure deadEnd;
    private Wiring wiring;
    private boolean retired;
    private List<String> consumers;
    private @Nullable Run run;

    public DerivedService(
            Host host, Wiring wiring, int index, Function<Memory, DerivedMachine> machines, @Nullable Archive archive) {
        this.host = host;
        this.wiring = wiring;
        this.index = index;
        this.machines = machines;
        name = wiring.service(index);
        deadEnd = new StartFailure(host.platform(), name);
        inputCount = wiring.firstInputs(index);
        consumers = wiring.consumers(index);
        retired = !wiring.twins(index).contains(host.mesh().self());
        Tuning tuning = host.tuning();
        int segmentBytes = (int) tuning.get(Setting.SEGMENT_BYTES);
        // A process may hold dozens of logs, whose spares together must stay a small part of its budget.
        int spares = (int) Math.min(SPARE_SEGMENTS, tuning.get(Setting.DISK_BUDGET_BYTES) / 256 / segmentBytes);
        options = new LogOptions(segmentBytes, (int) tuning.get(Setting.CACHE_BYTES), spares, false);
        long grace = index < wiring.shards() ? tuning.shardLogNanos() : 0;
        store = new Store<>(host, name, options, grace, archive, this);
        if (index < wiring.shards()) {
            store.schedule.useShardLimit();
        }
        host.add(name, this);
    }

    /** Follows a change of placement. */
    public void rewire(Wiring changed) {
        wiring = changed;
        consumers = wiring.consumers(index);
        retired = !wiring.twins(index).contains(host.mesh().self());
        if (run != null) {
            run.followWiring();
            run.followAsides();
        }
    }

    /** Whether the twin has been placed elsewhere. It runs on while it can, so that the others can repair from it. */
    @Override
    public boolean isRetired() {
        return retired;
    }

    /** Takes a retired twin as one more replica to repair from. Returns true if this twin has no need of it. */
    public boolean onOffer(String process) {
        // It may have what all the others lack.
        retiredPeers.add(process);
        boolean whole = isLive() && store.canSpare(process);
        if (whole) {
            retiredPeers.clear();
        }
        return whole;
    }

    /** The stamp of the batch on which the shard has failed, or zero. */
    public long haltedAt() {
        return run == null || run.halt == null ? 0 : run.halt.stamp;
    }

    /** For a retired twin whose successors are whole. */
    public void delete() {
        host.remove(name);
        store.delete();
    }

    /** Applies about {@code inputBytes} at most, and returns {@code nowNanos} if it got that far. */
    public long step(long nowNanos, long inputBytes) {
        boolean hasMore = apply(inputBytes);
        long deadline = tend(nowNanos);
        return hasMore ? nowNanos : deadline;
    }

    /** The part of a step that clients wait for. Returns whether it could do more at once. {@link #tend} must follow in the same turn. */
    public boolean apply(long inputBytes) {
        long before = appliedBytes();
        WorkBatch piece = nextPiece(inputBytes);
        if (piece == null) {
            return false;
        }
        piece.apply();
        Objects.requireNonNull(run).publish();
        return piece.inputBytes() > 0 || appliedBytes() - before >= inputBytes;
    }

    /** As {@link #step}, but the crew applies the input, and a later turn publishes the output. */
    public long stepWith(OffloadPool crew, long nowNanos, long inputBytes) {
        if (run != null && run.piece.isLent()) {
            return Agent.IDLE;
        }
        // This comes first, since only a machine that has no input waiting can start a snapshot.
        long deadline = tend(nowNanos);
        WorkBatch piece = nextPiece(inputBytes);
        if (piece != null) {
            crew.add(piece);
        }
        return deadline;
    }

    /** See {@link WorkBatch#lastWork}. It has no bound while a crew has the machine. */
    public long lastWork() {
        return run == null ? 0 : run.piece.isLent() ? Integer.MAX_VALUE : run.piece.lastWork();
    }

    /** About this much input for any thread to apply, or null if there is none. {@link #tend} publishes the output. */
    private @Nullable WorkBatch nextPiece(long inputBytes) {
        return run == null || run.piece.isLent() ? null : run.nextPiece(inputBytes);
    }

    /** All of a turn's work but applying. */
    public long tend(long nowNanos) {
        if (store.needsSnapshot() && store.isInDoubt()) {
            deadEnd.onDoubt();
        } else if (store.needsSnapshot()) {
            deadEnd.onTrimmed(name, peers());
        }
        if (run != null) {
            if (run.piece.isLent()) {
                return Agent.IDLE;
            }
            run.tend(nowNanos);
            // A snapshot would have to wait for the rest of the piece.
            if (run.piece.inputBytes() > 0) {
                return nowNanos + MaintenanceSchedule.TICK_NANOS;
            }
        }
        return store.step(nowNanos);
    }

    public long stateBytes() {
        return run == null ? 0 : run.stateBytes();
    }

    /** See {@link DerivedMachine#orderPlaces}. */
    public BookUse orderPlaces() {
        return run == null ? BookUse.NONE : run.orderPlaces();
    }

    /** A running total of the input taken, which starts again with each snapshot loaded. */
    public long appliedBytes() {
        return run == null ? 0 : run.appliedBytes;
    }

    @Override
    public Store<DerivedMachine> store() {
        return store;
    }

    @Override
    public long visible() {
        return run == null ? 0 : run.log.end();
    }

    @Override
    public long watermark() {
        return run == null ? 0 : run.watermark;
    }

    @Override
    public boolean isLive() {
        return run != null && run.live && !retired;
    }

    @Override
    public String deadEnd() {
        return deadEnd.describe();
    }

    @Override
    public boolean takesOffers() {
        return !deadEnd().isEmpty() || (run != null && run.lacksHandover);
    }

    @Override
    public void digest(int knownPartitions, long stamp, Decoder payload) {
        if (index < wiring.shards()
                && knownPartitions == wiring.venue().listing().partitions()) {
            digests.narrow(wiring.venue().listing(), stamp, payload);
        }
    }

    @Override
    public void narrowToTrades(long stamp, Decoder payload) {
        Objects.requireNonNull(run).trades.narrow(stamp, payload);
    }

    @Override
    public long regeneratedBytes() {
        return run == null ? 0 : run.output.regeneratedBytes();
    }

    @Override
    public DerivedMachine newMachine(Memory memory) {
        return machines.apply(memory);
    }

    @Override
    public int inputCount() {
        return inputCount;
    }

    @Override
    public void onOpened(Log log, Restored<DerivedMachine> state) {
        run = new Run(log, state);
        store.schedule.awaitFirst();
    }

    @Override
    public void onClosing() {
        Objects.requireNonNull(run).close();
        run = null;
    }

    @Override
    public @Nullable Restored<DerivedMachine> state() {
        if (run != null) {
            run.finishPiece();
        }
        if (run == null || run.halt != null) {
            return null;
        }
        List<Cursor> cursors = run.inputs.stream().map(Upstream::cursor).toList();
        return new Restored<>(run.machine, run.memory, new SnapshotHeader(run.output.cursor(), run.stamp, cursors, 0));
    }

    @Override
    public Store.Progress progress() {
        Run current = Objects.requireNonNull(run);
        return new Store.Progress(current.appliedBytes, current.feed.passedBytes(), current.stateBytes());
    }

    @Override
    public boolean isReady() {
        return run != null && run.live;
    }

    @Override
    public Regeneration regenerate(Restored<DerivedMachine> state) {
        return new Regeneration(state, openInputs(state), options);
    }

    @Override
    public long finalPosition() {
        return Long.MAX_VALUE;
    }

    @Override
    public boolean isRetiredPeer(String peer) {
        return !wiring.twins(index).contains(peer);
    }

    @Override
    public List<String> peers() {
        return Stream.concat(wiring.twins(index).stream(), retiredPeers.stream())
                .distinct()
                .filter(twin -> !twin.equals(host.mesh().self()))
                .toList();
    }

    @Override
    public boolean isAtStandby() {
        return wiring.venue().sites().stage() == Sites.Stage.FOLLOWING;
    }

    @Override
    public List<String> consumers() {
        return consumers;
    }

    private Inputs openInputs(Restored<DerivedMachine> state) {
        state.machine().setAside(wiring.venue().placement().asideStamps(index));
        return new Inputs(host, index, () -> wiring, inputCount, state.header(), store.isInDoubt());
    }

    /** The service from the loading of one snapshot on. */
    private final class Run {
        final Log log;
        final DerivedMachine machine;
        final Memory memory;
        final Inputs feed;
        final List<Upstream> inputs;
        final Merge merge;
        final WorkBatch piece;
        final DerivedOutput output;
        final RecentTrades trades = new RecentTrades();
        final WorkBatch.Output noteTrades = trades::add;
        final String consumerName = ServiceNames.twin(name, host.mesh().self());
        final BitSet inputsCaughtUp = new BitSet();
        long stamp;
        long watermark;
        long appliedBytes;
        long takenWatermark;
        long knownStateBytes;
        private BookUse knownPlaces = BookUse.NONE;
        boolean live;
        boolean awaited = true;
        long tickAt;
        long appliedAtTick;
        long progressedAt = host.platform().nanos();
        /** Whether it waits for the first entries of a partition that is away. */
        private boolean lacksHandover;
        /** Once set, the machine's state is not to be trusted. */
        @Nullable
        Halt halt;

        boolean reloading;

        Run(Log log, Restored<DerivedMachine> state) {
            this.log = log;
            machine = state.machine();
            memory = state.memory();
            piece = new WorkBatch(machine);
            output =
                    new DerivedOutput(host.platform(), name, log, state.header().output());
            stamp = state.header().stamp();
            feed = openInputs(state);
            inputs = feed.streams;
            merge = feed.merge;
        }

        void followWiring() {
            feed.follow(live, awaited);
        }

        /** A shard that is set aside from where it failed starts again from its snapshot. */
        void followAsides() {
            List<Long> stamps = wiring.venue().placement().asideStamps(index);
            finishPiece();
            machine.setAside(stamps);
            if (halt != null && stamps.contains(halt.stamp) && !reloading) {
                reloading = true;
                store.reloadState(state -> {
                    close();
                    run = new Run(log, state);
                    store.schedule.restart(host.platform().nanos(), progress());
                });
            }
        }

        void close() {
            piece.takeBack();
            feed.close();
            if (halt != null) {
                halt.close();
            }
        }

        @Nullable
        WorkBatch nextPiece(long inputBytes) {
            publish();
            // A replay could copy pages for a snapshot faster than they are written, and so double the memory.
            if (halt != null || !output.hasRoom() || (!live && host.snapshotWriter.isSwamped())) {
                return null;
            }
            if (piece.inputBytes() == 0) {
                takeInput(appliedBytes + inputBytes);
                publish();
            }
            return piece.inputBytes() == 0 ? null : piece;
        }

        void tend(long nowNanos) {
            publish();
            output.writeOut(nowNanos);
            if (awaited != host.isAwaited(DerivedService.this)) {
                awaited = !awaited;
                followWiring();
            }
            if (!live && halt == null && piece.inputBytes() == 0) {
                checkLive();
            }
            if (nowNanos >= tickAt) {
                tickAt = nowNanos + MaintenanceSchedule.TICK_NANOS;
                if (store.isInDoubt()) {
                    tendDoubt();
                } else {
                    tendHandover(nowNanos);
                    tendInputs();
                }
            }
        }

        /** Leaves the machine at rest, with all that was taken from the inputs applied. */
        void finishPiece() {
            piece.takeBack();
            publish();
            while (piece.inputBytes() > 0) {
                piece.apply();
                publish();
            }
        }

        BookUse orderPlaces() {
            knownPlaces = piece.isLent() ? knownPlaces : machine.orderPlaces();
            return knownPlaces;
        }

        long stateBytes() {
            knownStateBytes = piece.isLent() ? knownStateBytes : memory.bytes();
            return knownStateBytes;
        }

        private void takeInput(long limit) {
            while (appliedBytes < limit) {
                long next = merge.nextStamp();
                if (next == Merge.NOT_YET) {
                    break;
                }
                Invariant.check(next > stamp, "stamps rise");
                stamp = next;
                appliedBytes += merge.take(next, piece);
            }
            takenWatermark = merge.watermark();
            for (int i = 0; i < inputs.size() && !live; i++) {
                if (inputs.get(i).isCaughtUp() && !inputs.get(i).isAheadOfCopies()) {
                    inputsCaughtUp.set(i);
                }
            }
        }

        void publish() {
            piece.moveOutputTo(output, noteTrades);
            WorkBatch.Failure failure = piece.failure();
            if (failure == null) {
                watermark = Math.max(watermark, piece.inputBytes() == 0 ? takenWatermark : piece.appliedStamp());
            } else if (halt == null) {
                // An input that has had its results cannot be set aside.
                if (index >= wiring.shards() || output.isRegenerating()) {
                    throw failure.cause();
                }
                store.trust();
                halt = new Halt(host, name, peers(), output.cursor(), failure.stamp(), failure.cause());
                watermark = Math.max(watermark, failure.stamp() - 1);
                live = false;
            }
        }

        private void checkLive() {
            if (inputsCaughtUp.cardinality() == inputs.size() && !output.isRegenerating()) {
                store.trust();
                live = true;
                followWiring();
                store.schedule.onLive();
                if (output.regeneratedBytes() > 0) {
                    host.platform().reached(RarePath.OUTPUT_REGENERATED);
                    host.platform()
                            .note(name + " is live: it replayed " + appliedBytes
                                    + " bytes from upstream and regenerated " + output.regeneratedBytes()
                                    + " bytes of its log, all identical");
                }
            }
        }

        /** Another replica's snapshot would prove nothing of the log, which would be kept beside it. */
        private void tendDoubt() {
            if (inputs.stream().anyMatch(Upstream::isDiverged)) {
                throw new ConfigurationException(
                        "the data folder of " + host.mesh().self()
                                + " belongs to another history, or at least its " + name
                                + " does; move the data folder away and start the process again");
            }
            inputs.forEach(input -> input.pin(consumerName, 0));
            boolean isStuck = inputs.stream().allMatch(Upstream::isCaughtUp)
                    || inputs.stream().anyMatch(input -> input.isTrimmed() || input.isUnreadable());
            if (isStuck && appliedBytes == appliedAtTick) {
                deadEnd.onDoubt();
            } else {
                deadEnd.onProgress();
            }
            appliedAtTick = appliedBytes;
        }

        /** A replay from before the handover to the order log needs every partition, so a lane gets a later snapshot at once. */
        private void tendHandover(long nowNanos) {
            if (!wiring.hasOrderLog() || wiring.isSettlement(index) || halt != null) {
                return;
            }
            progressedAt = appliedBytes == appliedAtTick && host.isStalled() ? progressedAt : nowNanos;
            lacksHandover = !feed.isOrdered() && !retired && nowNanos - progressedAt > HANDOVER_PATIENCE_NANOS;
            if (feed.isOrdered()) {
                store.ensureSnapshot(LaneCursors::isOrdered);
            } else if (lacksHandover) {
                store.replaceWith(header -> !feed.isOrdered() && LaneCursors.isOrdered(header));
            }
        }

        private void tendInputs() {
            if (halt != null && !reloading) {
                halt.requireTwinHaltedToo(host.platform().nanos());
            }
            SnapshotHeader covered = store.covered();
            for (int i = 0; i < inputs.size(); i++) {
                inputs.get(i).requireOneHistory();
                inputs.get(i).pin(consumerName, covered.input(i).position());
            }
            for (int i = 0; i < inputs.size(); i++) {
                // A retired twin keeps its log, since that is all that it is there for.
                if (inputs.get(i).isTrimmed() && !retired) {
                    int stuck = i;
                    live = false;
                    inputsCaughtUp.clear();
                    store.replaceWith(header ->
                            header.input(stuck).position() > inputs.get(stuck).position());
                    deadEnd.onTrimmed(inputs.get(stuck).service(), peers());
                    return;
                }
            }
            if (!live
                    && halt == null
                    && appliedBytes == appliedAtTick
                    && inputs.stream().allMatch(Upstream::isCaughtUp)) {
                deadEnd.onAheadOf(inputs.stream().map(Upstream::service).toList());
            } else {
                deadEnd.onProgress();
            }
            appliedAtTick = appliedBytes;
        }
    }
}
