package kestrel.replication;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import kestrel.log.Cursor;
import kestrel.platform.SpareThread;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Reason;
import kestrel.protocol.SliceWriter;
import kestrel.protocol.Venue;
import kestrel.protocol.client.ReportCursor;
import kestrel.protocol.operate.Stopgap;
import kestrel.protocol.payout.WitnessRequest;
import kestrel.replication.watch.ClusterMemory;
import kestrel.state.FiredTimer;
import kestrel.state.Heaps;
import kestrel.state.LeaderContext;
import kestrel.state.Leadership;
import kestrel.state.ReplicatedMachine;
import kestrel.state.UndoLog;
import org.jspecify.annotations.Nullable;

/**
 * Runs {@link Round}s on a leader's machine, and holds its open batch. It may run beside the process's thread, so all that it knows of the process is in
 * the {@link Round} at hand.
 */
final class RoundRunner implements LeaderContext {
    private static final Round.Input[] INPUTS = Round.Input.values();

    private final ReplicatedMachine machine;
    private final UndoLog undoLog;
    private final FeedbackCursors cursors;
    private final ClusterMemory clusterMemory;
    private final boolean needsWitness;
    private final Consumer<Reason> denials;
    private final long diskBudgetBytes;

    private final BatchWriter batch;
    private final Encoder replies = new Encoder();
    private final ReportCursor results;
    private final Decoder inputs = new Decoder();
    private final Decoder bytes = new Decoder();
    private final Leadership leadership;
    private Round round;
    private final int partition;
    /** The slice after these is for the order log itself. */
    private final int lanes;

    private long receiptStamp;
    private @Nullable WitnessRequest witnessErrand;
    /** The latest answer to an absence, by this leader or an earlier one, has been ordered once a batch with this stamp has. */
    private long backStamp;

    private boolean sealRequested = true;

    /** {@code first} only says how things stand. */
    RoundRunner(
            int partition,
            AppliedState state,
            SpareThread spareThread,
            ClusterMemory clusterMemory,
            boolean needsWitness,
            Consumer<Reason> denials,
            long diskBudgetBytes,
            Round first) {
        this.partition = partition;
        machine = state.machine;
        cursors = state.feedback;
        undoLog = state.memory.undoLog();
        undoLog.start(state.stamp());
        this.clusterMemory = clusterMemory;
        this.needsWitness = needsWitness;
        this.denials = denials;
        this.diskBudgetBytes = diskBudgetBytes;

        round = first;
        backStamp = first.stampFloor + 1;
        var listing = Objects.requireNonNull(machine.venue()).listing();
        lanes = listing.lanes();
        batch = new BatchWriter(lanes + 1);
        if (first.receipt != null) {
            AbsentPartitionTimers.clear(partition, forOrderLog());
        }
        results = new ReportCursor(listing.shards());
        for (int shard = 0; shard < listing.shards(); shard++) {
            var taken = state.feedback.cursor(shard);
            results.advance(shard, taken.position(), taken.chain());
        }
        machine.useSpareThread(spareThread::offer, spareThread::await);
        leadership = machine.lead(this);
    }

    void run(Round next) {
        round = next;
        undoLog.forgetUpTo(round.committedStamp);
        round.awaitsFeedback = false;
        round.awaitsOrder = false;
        int fruitlessBefore = batch.body.size() - batch.sliceBytes();
        if (round.works && batch.body.isEmpty() && batch.sliceBytes() == 0) {
            leadership.onEmptyBatch();
        }
        if (round.witnessReport != null) {
            leadership.onWitness(round.witnessReport);
        }
        long heardStamp = round.receipt == null ? receiptStamp : round.receipt.stamp();
        boolean isNews = heardStamp != receiptStamp;
        if (isNews) {
            receiptStamp = heardStamp;
            // Ahead of the requests, which its fences may stop.
            answerAbsence(round.absence);
        }
        inputs.wrap(round.inputs);
        while (inputs.hasRemaining()) {
            take(inputs.code(INPUTS));
        }
        if (isNews) {
            leadership.onOrdered();
        }
        round.leftWork = round.works && leadership.work(round.nowNanos);
        round.isTakingOver = leadership.isTakingOver();
        round.fruitlessBytes = round.works ? batch.body.size() - batch.sliceBytes() - fruitlessBefore : 0;
        if (round.stamp != Round.NO_SEAL) {
            seal();
        }
        // An append goes with the batch that it rests on.
        boolean errandLeaves =
                witnessErrand != null && (witnessErrand.append() == null || round.stamp != Round.NO_SEAL);
        round.witnessErrand = errandLeaves ? witnessErrand : null;
        witnessErrand = errandLeaves ? null : witnessErrand;
        round.venue = machine.venue();
        round.undoBytes = undoLog.bytes();
        int awaitedBytes = batch.sliceBytes() + replies.size();
        round.openIsAwaited = awaitedBytes > 0 || sealRequested;
        round.openBytes = awaitedBytes + batch.body.size();
    }

    /** {@code now} only says how things stand. */
    void configure(Venue venue, Round now) {
        round = now;
        leadership.configure(venue);
    }

    void stopAsIn(Venue later, Round now) {
        round = now;
        leadership.stopAsIn(later);
    }

    /** See {@link BatchWriter#handOver}. */
    void handOver(int mergedPartitions, Cursor start) {
        batch.handOver(lanes, mergedPartitions, start);
    }

    @Override
    public Encoder body() {
        return batch.body;
    }

    @Override
    public Encoder slice(int lane) {
        return batch.slice(lane);
    }

    @Override
    public void reply(int origin, Encoder message) {
        Replies.write(origin, false, message, replies);
    }

    @Override
    public void replyLasting(int origin, Encoder message) {
        Replies.write(origin, true, message, replies);
    }

    @Override
    public void requestSeal() {
        sealRequested = true;
    }

    /** Only while no round runs. */
    boolean isTakingOver() {
        return leadership.isTakingOver();
    }

    @Override
    public void awaitFeedback() {
        round.awaitsFeedback = true;
    }

    @Override
    public void awaitOrder() {
        round.awaitsOrder = true;
    }

    @Override
    public long micros() {
        return round.micros;
    }

    @Override
    public long doubtMicros() {
        return round.doubtMicros;
    }

    @Override
    public long stampFloor() {
        return round.stampFloor;
    }

    @Override
    public long committedStamp() {
        return round.committedStamp;
    }

    @Override
    public long laneStamp(long batchStamp) {
        OrderReceipt receipt = round.receipt;
        if (receipt == null) {
            return batchStamp;
        }
        return receipt.hasOrdered(partition, batchStamp) ? receipt.stamp() : NOT_ORDERED;
    }

    @Override
    public boolean knowsOrderLogUpTo(long batchStamp) {
        return laneStamp(batchStamp) != NOT_ORDERED && round.absence.equals(Absence.NONE);
    }

    @Override
    public void guard(int owner, int timer, long account, long timeoutMillis) {
        if (round.receipt != null) {
            AbsentPartitionTimers.guard(owner, timer, account, timeoutMillis, forOrderLog());
        }
    }

    @Override
    public boolean isFirstPartitionAway() {
        return round.receipt != null && round.receipt.awayMillisOf(0) > 0;
    }

    @Override
    public void propose(Stopgap stopgap) {
        OrderedStopgaps.propose(partition, stopgap, forOrderLog());
    }

    @Override
    public ReportCursor resultsCursor() {
        return results.copy();
    }

    @Override
    public void onDenied(Reason reason) {
        denials.accept(reason);
    }

    @Override
    public boolean isShardLive(int shard) {
        return round.liveShards.get(shard);
    }

    @Override
    public boolean standsIn() {
        List<Long> away = round.receipt == null ? List.of() : round.receipt.awayMillis();
        return away.indexOf(0L) == partition && away.stream().anyMatch(millis -> millis > 0);
    }

    @Override
    public boolean lacksOrderLog() {
        return round.lacksOrderLog;
    }

    @Override
    public Optional<String> heapShortfall(List<List<String>> twins, int service, String process) {
        return clusterMemory.shortfall(twins, service, process);
    }

    @Override
    public Heaps heaps() {
        return round.heaps;
    }

    @Override
    public boolean hasTaken(int partition, long venueVersion) {
        return round.takenVersions.getOrDefault(partition, -1L) >= venueVersion;
    }

    @Override
    public boolean needsWitness() {
        return needsWitness;
    }

    @Override
    public void askWitness(WitnessRequest errand) {
        witnessErrand = errand;
        sealRequested |= errand.append() != null;
    }

    @Override
    public long diskBudgetBytes() {
        return diskBudgetBytes;
    }

    @Override
    public @Nullable Reason pressure() {
        return round.pressure;
    }

    @Override
    public boolean isHeldByQuota(long keyTag, int origin, long connection) {
        return round.waiting.keys().contains(keyTag)
                || round.waiting.connections().contains(FairQueue.idOf(origin, connection));
    }

    @Override
    public boolean isCongested(int origin) {
        return round.hurried || round.congestedOrigins.get(origin) || replies.size() > Replies.CONGESTED_BYTES;
    }

    private void answerAbsence(Absence absence) {
        if (absence.equals(Absence.NONE) || laneStamp(backStamp) == NOT_ORDERED) {
            return;
        }
        if (absence.fired() == null) {
            leadership.onAbsence(absence.millis());
        } else {
            for (FiredTimer timer : absence.fired()) {
                leadership.onFiredInAbsence(timer);
                AbsentPartitionTimers.heard(partition, timer, forOrderLog());
            }
        }
        for (Stopgap stopgap : absence.stopgaps()) {
            leadership.onStopgap(stopgap);
            OrderedStopgaps.heard(partition, stopgap.number(), forOrderLog());
        }
        if (!absence.mayOmitStopgaps()) {
            AbsentPartitionTimers.back(partition, absence.millis(), forOrderLog());
        }
        backStamp = round.stampFloor + 1;
    }

    private Encoder forOrderLog() {
        return SliceWriter.forOrderLog(batch.slice(lanes));
    }

    private void take(Round.Input input) {
        switch (input) {
            case MESSAGE -> leadership.onMessage(inputs.count(), inputs.blob(bytes));
            case EARLY -> leadership.onEarly(inputs.count(), inputs.blob(bytes));
            case ORIGIN_CLOSED -> leadership.onOriginClosed(inputs.count());
            case EFFECTS -> leadership.onFeedback(inputs.blob(bytes));
            case SHARD_PROGRESS -> {
                int shard = inputs.count();
                long watermark = inputs.i64();
                results.advance(shard, inputs.i64(), inputs.i32());
                leadership.onShardProgress(shard, watermark);
            }
            case CURSOR -> logCursor(inputs.count(), inputs.varint(), inputs.i32());
            case DEPENDENCY -> batch.cursor(inputs.count(), inputs.varint(), 0);
        }
    }

    private void logCursor(int source, long advance, int chain) {
        batch.cursor(source, advance, chain);
        cursors.advance(source, advance, chain);
    }

    private void seal() {
        leadership.seal(round.stamp);
        undoLog.endEntry(round.stamp);
        cursors.endEntry(round.stamp, machine.venue());
        round.recordedCount = leadership.recordedCount();
        batch.moveTo(round.batch.clear());
        round.replies.clear().raw(replies);
        replies.clear();
        sealRequested = false;
    }
}
