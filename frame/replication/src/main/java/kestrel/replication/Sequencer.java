package kestrel.replication;

import java.util.ArrayDeque;
import java.util.Objects;
import java.util.function.LongConsumer;
import kestrel.log.Cursor;
import kestrel.pipeline.health.DiskUse;
import kestrel.pipeline.health.StageMarks;
import kestrel.pipeline.mesh.Leaders;
import kestrel.pipeline.mesh.Link;
import kestrel.pipeline.spec.Setting;
import kestrel.pipeline.spec.Wiring;
import kestrel.platform.Agent;
import kestrel.platform.OffloadThread;
import kestrel.platform.OffloadThread.Task;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Reason;
import kestrel.protocol.Stamp;
import kestrel.protocol.Venue;
import kestrel.replication.consensus.Group;
import kestrel.replication.consensus.Leader;
import kestrel.replication.consensus.ReplicatedLog;
import kestrel.replication.payout.WitnessCourier;
import kestrel.replication.watch.ClusterHealth;
import kestrel.state.FeedbackReducer;
import kestrel.state.Invariant;
import org.jspecify.annotations.Nullable;

/**
 * A leader's side of its machine. It queues requests and feedback, gives them to the {@link Decider} in {@link Round}s, says
 * which rounds end a batch, and appends those batches to the log.
 *
 * <p>Invariants:
 *
 * <ul>
 *   <li>Only this appends to the log, and each batch follows the entry that the state had reached.
 *   <li>Requests wait while what could be undone exceeds its bound, and are refused if they cannot wait.
 *   <li>No consumer has more of the log than a leader that still commits.
 *   <li>Once it is closed, every change that the machine has made is in the log.
 * </ul>
 */
final class Sequencer implements LogAuthor {
    private static final int FULL_BATCH_BYTES = 128 * 1024;
    /** In a burst, the followers start on a batch of this many bytes of requests while the next is being decided. */
    private static final int EARLY_BATCH_BYTES = 6 * 1024;

    /** Feedback alone waits this long for requests to share a batch with. */
    private static final long FEEDBACK_WAIT_NANOS = 2_000_000;

    private static final long MAX_UNCOMMITTED_BYTES = 32 << 20;
    private static final long WORK_NANOS = 20_000_000;
    /** So that the machine has its next round while this thread deals with the last. */
    private static final int ROUNDS_AHEAD = 2;

    private static final int LARGE_ROUND_BYTES = 2048;

    /** The most portions that a serving of {@link LogQuota} decides. Each is of one connection, which is then charged. */
    private static final int SERVING_PORTIONS = 512;

    private static final int PORTION_BYTES = 4096;

    private final Group group;
    private final Leader leader;
    private final ReplicatedLog log;
    private final AppliedState state;
    private final OffloadThread offloadThread;
    private final ClusterHealth census;
    private final WitnessCourier courier;
    private final Leaders leaders;
    private final VenueClock clock;
    private final Replies replies = new Replies();
    private final Inbox inbox;
    private final LongConsumer holdKey = replies::holdKey;
    private final LongConsumer holdConnection = replies::holdConnection;
    private final Encoder entry = new Encoder(4096);
    private final Decoder payload = new Decoder();
    private final Decider decider;
    private final Feedback feedback;
    private final OrderWatch orderWatch;
    /** Null while the lanes read this log themselves. */
    private final @Nullable Cursor handover;

    private final BatchPacer thrift;
    private final VenueEcho echo;
    private final LogQuota rations = new LogQuota();
    private final long gapNanos;
    private final long maxUndoBytes;

    private final ArrayDeque<Round> running = new ArrayDeque<>();
    private final ArrayDeque<Round> unused = new ArrayDeque<>();

    private Round filling = new Round();
    private Wiring wiring;
    private Venue decidedVenue;
    private long undoBytes;
    private long workAt;
    private long rounds;
    private boolean isRationed;

    // What waited under rations takes some rounds to decide once they have ended.
    private long rationsLingerUntil;
    private boolean holdsTimers;

    // The open batch, which is the one after the last seal that was sent off.
    private boolean awaited = true;
    private int requestBytes;
    private int requestCost;
    private int decidedBytes;

    /** Of the last seal that was sent off. The log has caught up with it once no seal is running. */
    private long lastStamp;

    private long sealedAt;
    /** The next stamp must exceed this one, of another partition. */
    private long floor;

    /** Of the last receipt that the machine has worked with, and whether a client may be waiting for the next. */
    private long receiptStamp;

    private boolean awaitsReceipt;

    private long lossProvedAfter = Long.MAX_VALUE;

    Sequencer(
            Group group,
            Mandate mandate,
            ClusterHealth census,
            WitnessCourier courier,
            OrderWatch orderWatch,
            Leaders leaders,
            VenueClock clock,
            FeedbackPlan feedbackPlan) {
        this.group = group;
        leader = mandate.leader();
        log = mandate.log();
        state = mandate.state();
        this.census = census;
        this.courier = courier;
        this.leaders = leaders;
        this.clock = clock;
        offloadThread = group.offloadThread;
        this.orderWatch = orderWatch;
        orderWatch.askAfresh();
        handover = state.handover();
        decidedVenue = Objects.requireNonNull(state.venue());
        wiring = new Wiring(group.host.mesh().spec(), decidedVenue);
        thrift = new BatchPacer(log.log.end(), group.host.platform().nanos());
        echo = new VenueEcho(group.partition, leaders);
        gapNanos = group.host.tuning().nanos(Setting.BATCH_GAP_US);
        maxUndoBytes = group.host.tuning().get(Setting.UNDO_BYTES);
        inbox = new Inbox(group.host.tuning().get(Setting.CANCEL_BACKLOG_BYTES));
        lastStamp = log.lastStamp();
        feedback = new Feedback(group, wiring, feedbackPlan, state, lastStamp);
        decider = new Decider(
                group.partition,
                state,
                group.spareThread,
                census.heapCensus(),
                courier.needsWitness(),
                group.host::countDenial,
                group.host.tuning().get(Setting.DISK_BUDGET_BYTES),
                describe(new Round()));
    }

    @Override
    public boolean isFlooded() {
        return inbox.isFlooded();
    }

    /** See {@link FeedbackReducer#isPastSplit}. */
    boolean isPastSplit() {
        return feedback.isPastSplit();
    }

    Venue venue() {
        return decidedVenue;
    }

    void onMessage(Link from, Decoder message) {
        int origin = replies.origin(from);
        Encoder early = inbox.add(origin, message);
        if (early != null) {
            filling.early(origin, early);
        }
        // While this runs nothing is read, which holds the gateways back.
        while (inbox.bytes() > Inbox.MAX_BYTES) {
            finishAllRounds();
            takeRequests();
            sendOff(true, group.host.platform().nanos());
        }
    }

    void onLinkClosed(Link link) {
        Integer origin = replies.forget(link);
        if (origin != null) {
            filling.originClosed(origin);
        }
    }

    /** Has a batch with a later stamp committed, even if it is empty. */
    void passStamp(long stamp) {
        floor = Math.max(floor, stamp);
    }

    /** A consumer beyond this log proves a loss, once a later commit shows that this member still leads. */
    void onConsumerAt(long position) {
        if (position > log.log.end()) {
            lossProvedAfter = Math.min(lossProvedAfter, log.log.end());
            awaited = true;
        }
    }

    /** For a venue's only partition, ahead of its fork and in the same batch. This leadership must end with it. */
    void handOver() {
        decider.handOver(1, state.handOver());
    }

    /** Does nothing if the machine has meanwhile reached that version by itself. */
    void configure(Venue venue) {
        finishAllRounds();
        if (group.partition > 0) {
            filling.rely(PartitionDependencies.FIRST, leaders.venueStamp());
        } else if (decidedVenue.placement().pendingSplit() != null) {
            // A split goes by what the other partitions have just reported.
            filling.rely(PartitionDependencies.ALL, Stamp.next(Math.max(floor, lastStamp), clock.micros(), 0));
        }
        decider.configure(venue, describe(filling));
        awaited = true;
        sealNow();
        followVenue();
    }

    /** The urgent part of a turn: answers what has committed, and appends and seals what has been decided. */
    void step(long nowNanos, long copiedByStandby) {
        Invariant.check(
                log.commit() <= lossProvedAfter,
                "a consumer has more of the funds log than its leader; acknowledged requests have been lost");
        finishRounds();
        if (offloadThread.hasThread() && !inbox.isEmpty()) {
            // The machine then works while this thread sends. Feedback alone can wait until it has.
            feedMachine(nowNanos);
        }
        if (nowNanos >= sealAt() && running.isEmpty()) {
            sendOff(false, nowNanos);
        }
        long lastingEnd = lastingEnd(copiedByStandby);
        replies.release(log.commit(), lastingEnd);
        courier.step(log.commit(), lastingEnd, nowNanos);
        if (handover != null) {
            orderWatch.ask(group.term(), handover, log.commit());
        }
        echo.step(Objects.requireNonNull(state.venue()).version(), log.log.end(), log.commit());
    }

    /** How much of this log would outlast a promotion or a restore. Both end where the order log does, if there is one. */
    private long lastingEnd(long copiedByStandby) {
        long copied = decidedVenue.sites().isBound() ? copiedByStandby : log.commit();
        return handover == null ? copied : Math.min(copied, orderWatch.orderedEnd());
    }

    /** The rest of a turn. */
    long work(long nowNanos) {
        // A short log is not what fills the disk, and rations would keep sessions from letting go of their session
        // stores.
        isRationed = group.host.roomForRefusals() != DiskUse.AMPLE
                && log.log.end() - log.log.start() >= group.host.diskBytes() / 4;
        rationsLingerUntil = isRationed ? nowNanos + LogQuota.LONGEST_GAP_NANOS : rationsLingerUntil;
        holdsTimers = nowNanos < rationsLingerUntil;
        inbox.setRationed(isRationed);
        long holdsDue = inbox.tend(nowNanos, holdKey, holdConnection);
        long end = log.log.end();
        thrift.observe(end, group.host.platform().polls(), nowNanos);
        finishRounds();
        if (isRationed && nowNanos >= rations.dueAtNanos()) {
            serveRations(nowNanos);
        }
        feedMachine(nowNanos);
        followVenue();
        feedback.tend(nowNanos, log.commitStamp());
        if (log.log.end() != end) {
            return nowNanos;
        }
        if (isMachineFed()) {
            return Agent.IDLE;
        }
        if (awaitsCommits()) {
            return running.isEmpty() ? sealAt() : Agent.IDLE;
        }
        long requestsDue =
                isRationed ? Math.min(holdsDue, rations.dueAtNanos()) : inbox.isEmpty() ? Agent.IDLE : nowNanos;
        long due = Math.min(requestsDue, Math.min(running.isEmpty() ? workAt : Agent.IDLE, sealAt()));
        return Math.max(due, nextRoundAt());
    }

    @Override
    public void sealNow() {
        finishAllRounds();
        if (wantedSealAt() != Agent.IDLE) {
            sendOff(false, group.host.platform().nanos());
            finishAllRounds();
        }
    }

    @Override
    public void close() {
        sealNow();
        Invariant.check(
                running.isEmpty() && decidedBytes == 0 && lastStamp == log.lastStamp(),
                "every change that the machine has made is in the log");
        feedback.close();
        courier.onLeadLost();
    }

    private void feedMachine(long nowNanos) {
        if (courier.hasReport() || (awaitsReceipt && orderWatch.receipt().stamp() != receiptStamp)) {
            workAt = Math.min(workAt, nowNanos);
        }
        if (isMachineFed() || awaitsCommits() || nowNanos < nextRoundAt()) {
            return;
        }
        if (!isRationed) {
            takeRequests();
        }
        boolean atLeisure = inbox.isEmpty() && running.isEmpty();
        boolean isLong = !inbox.isFlooded() && feedback.hasLongEntry(log.commitStamp());
        if (isLong && awaited && !isRationed && leader.batchSpacingNanos() == 0) {
            sendOff(true, true, nowNanos);
        }
        boolean more = feedback.take(filling, log.commitStamp(), inbox.isFlooded(), atLeisure);
        awaited |= feedback.keepsShardWaiting();
        filling.isLong = isLong && filling.inputs.size() >= LARGE_ROUND_BYTES;
        if (handover != null) {
            passStamp(feedback.waitingStamp());
        }
        if (!filling.inputs.isEmpty() || (running.isEmpty() ? nowNanos >= workAt : nowNanos >= sealAt())) {
            workAt = nowNanos + WORK_NANOS;
            sendOff(true, nowNanos);
        }
        workAt = more ? nowNanos : workAt;
    }

    private boolean awaitsCommits() {
        if (undoBytes > maxUndoBytes && running.isEmpty()) {
            undoBytes = state.forgetUndoUpTo(log.commitStamp());
        }
        return undoBytes > maxUndoBytes;
    }

    /** Nothing is queued behind long feedback until requests can use their share, or later ones would wait for two such rounds. */
    private boolean isMachineFed() {
        return running.size() >= ROUNDS_AHEAD
                || (!running.isEmpty()
                        && running.getLast().isLong
                        && inbox.cost() < Math.min(feedback.owedBytes(), 2L * Backlog.LARGE_BYTES));
    }

    private void takeRequests() {
        long wanted = Backlog.requestBytes(inbox.cost(), feedback.owedBytes());
        long costLeft = Math.max(0, inbox.cost() - wanted);
        long bytesLeft = inbox.bytes() - Math.max(wanted, FULL_BATCH_BYTES);
        while (inbox.cost() > costLeft && inbox.bytes() > bytesLeft) {
            fill(inbox.take());
        }
    }

    private void fill(Decoder message) {
        if (replies.isOpen(inbox.origin())) {
            filling.message(inbox.origin(), message);
            requestBytes += message.remaining();
            requestCost += inbox.takenCost();
            awaited = true;
        }
    }

    /** Decides each connection's requests apart, to see what they cost, and seals them together. */
    private void serveRations(long nowNanos) {
        rations.serve(nowNanos, group.host.roomForRefusals());
        while (inbox.hasAnyAhead()) {
            fill(inbox.take());
        }
        runAlone(nowNanos);
        long[] keys = inbox.keys();
        for (long key : keys) {
            long left = Math.max(1, SERVING_PORTIONS / keys.length);
            for (long connection : inbox.connectionsOf(key)) {
                for (; left > 0 && mayGoOn(key, connection); left--) {
                    servePortion(key, connection, nowNanos);
                    inbox.passTurn(key, connection);
                }
                if (!mayGoOn(key, connection)) {
                    // Engines that reconnect would otherwise fill their key's share of the queue.
                    inbox.dropIfAbandoned(key, connection);
                }
            }
        }
        rations.endServing();
        sealNow();
    }

    private void servePortion(long key, long connection, long nowNanos) {
        long downTo = inbox.bytes() - PORTION_BYTES;
        while (mayGoOn(key, connection) && inbox.bytes() > downTo) {
            fill(inbox.takeOf(key, connection));
        }
        long version = decidedVenue.version();
        int cost = runAlone(nowNanos);
        // An operator's action logs the whole venue, and may be what ends the shortage.
        rations.charge(key, connection, decidedVenue.version() == version ? cost : 0);
    }

    private boolean mayGoOn(long key, long connection) {
        return inbox.has(key, connection) && rations.allows(key, connection, inbox.claimOf(key, connection));
    }

    private void noteRationed(Round round) {
        for (long key : inbox.keys()) {
            for (long connection : inbox.connectionsOf(key)) {
                round.rationedConnections.add(connection);
                if (mayGoOn(key, connection)) {
                    round.rationedKeys.add(key);
                }
            }
        }
    }

    private int runAlone(long nowNanos) {
        Round round = filling;
        sendOff(true, nowNanos);
        finishAllRounds();
        return round.fruitlessBytes;
    }

    /** Work that is left over does not wait. */
    private long nextRoundAt() {
        long gap = thrift.roundGapNanos(requestCost + inbox.cost());
        return gap == 0 ? 0 : Math.min(sealedAt + gap, workAt);
    }

    /** While rations hold, a batch waits for the next serving. */
    private long sealAt() {
        boolean waits = isRationed && decidedBytes < FULL_BATCH_BYTES && !leader.needsEntry();
        return waits ? Agent.IDLE : wantedSealAt();
    }

    private long wantedSealAt() {
        if (Math.max(requestBytes, decidedBytes) >= FULL_BATCH_BYTES) {
            return 0;
        }
        long spacingNanos = Math.max(leader.batchSpacingNanos(), leader.cadenceNanos());
        long earliest = sealedAt + Math.max(spacingNanos, thrift.sealGapNanos(requestCost));
        boolean sealing = lastStamp > log.lastStamp();
        if (awaited || floor > lastStamp || (!sealing && leader.needsEntry())) {
            // A batch sealed during a sync would only wait for the next one, and cost everyone a packet more.
            boolean diskIsFree = !sealing && (log.log.durable() == log.log.end() || log.commit() == log.log.end());
            boolean early = diskIsFree || requestCost >= EARLY_BATCH_BYTES;
            return early ? earliest : Math.max(earliest, sealedAt + gapNanos);
        }
        return decidedBytes == 0 && !feedback.hasUnlogged() ? Agent.IDLE : earliest + FEEDBACK_WAIT_NANOS;
    }

    /** A round that does not work only seals. One that does, seals if that is due. */
    private void sendOff(boolean works, long nowNanos) {
        sendOff(works, !works || nowNanos >= sealAt(), nowNanos);
    }

    private void sendOff(boolean works, boolean seals, long nowNanos) {
        Round round = describe(filling);
        filling = unused.isEmpty() ? new Round() : unused.pop();
        Task kind = round.inputs.size() >= LARGE_ROUND_BYTES ? Task.LARGE : works ? Task.SMALL : Task.TRIVIAL;
        round.works = works;
        round.witnessReport = works ? courier.takeReport() : null;
        receiptStamp = works ? orderWatch.receipt().stamp() : receiptStamp;
        round.nowNanos = nowNanos;
        round.stamp = Round.NO_SEAL;
        if (seals) {
            lastStamp = Stamp.next(round.stampFloor, round.micros, group.partition);
            round.stamp = lastStamp;
            group.host.stageMarks.onBatch(StageMarks.Point.SEALED, lastStamp);
            feedback.log(round);
            sealedAt = nowNanos;
            awaited = false;
            requestBytes = 0;
            requestCost = 0;
            decidedBytes = 0;
        }
        running.add(round);
        if (round.task == null) {
            round.task = () -> decider.run(round);
        }
        round.ticket = offloadThread.run(kind, round.task);
        finishRounds();
    }

    private Round describe(Round round) {
        round.micros = clock.micros();
        round.doubtMicros = clock.doubtMicros();
        round.stampFloor = Math.max(floor, lastStamp);
        round.committedStamp = log.commitStamp();
        round.receipt = handover == null ? null : orderWatch.receipt();
        round.hurried = Backlog.isHurried(inbox.cost(), ++rounds);
        round.heaps = census.heaps();
        round.takenVersions = leaders.takenVersions();
        census.copyLive(round.liveShards);
        round.lacksOrderLog = census.isMatchingStalled();
        replies.findCongested(round.congestedOrigins);
        round.rationedKeys.clear();
        round.rationedConnections.clear();
        if (holdsTimers) {
            noteRationed(round);
        }
        long saved = Math.min(log.commit(), log.log.durable());
        round.pressure = census.isShortOfDisk()
                ? Reason.DISK_FULL
                : log.log.end() - saved > MAX_UNCOMMITTED_BYTES || undoBytes > maxUndoBytes ? Reason.OVERLOADED : null;
        return round;
    }

    private void finishAllRounds() {
        offloadThread.drain();
        finishRounds();
    }

    private void finishRounds() {
        while (!running.isEmpty() && offloadThread.hasEnded(running.getFirst().ticket)) {
            Round round = running.removeFirst();
            decidedVenue = Objects.requireNonNull(round.venue);
            undoBytes = round.undoBytes;
            if (round.stamp != Round.NO_SEAL) {
                append(round);
            }
            if (round.witnessErrand != null) {
                courier.send(round.witnessErrand, round.witnessErrand.append() == null ? 0 : log.log.end());
            }
            // Otherwise a seal is on its way for what this round left open.
            if (lastStamp == log.lastStamp()) {
                awaited |= round.openIsAwaited;
                decidedBytes = round.openBytes;
            }
            awaitsReceipt = round.works ? round.awaitsFeedback : awaitsReceipt;
            if (round.awaitsFeedback) {
                feedback.hurry(log.commitStamp());
            }
            workAt = round.leftWork ? 0 : workAt;
            round.inputs.clear();
            round.isLong = false;
            unused.push(round);
        }
    }

    private void append(Round sealed) {
        Invariant.check(state.position() == log.log.end(), "a batch follows the entry that the state had reached");
        long epoch = leader.epoch();
        BatchWriter.writeHeader(epoch, log.log.end() - log.commit(), entry.clear());
        group.host.stageMarks.onBatch(StageMarks.Point.DECIDED, sealed.stamp);
        log.append(sealed.stamp, payload.wrap(entry.raw(sealed.batch)));
        state.reach(log.log.end(), log.log.endChain(), sealed.stamp, epoch, sealed.venue);
        replies.hold(sealed.replies, log.log.end());
        courier.onSealed(log.log.end(), sealed.recordedCount);
    }

    /** Seals a change of venue at once, because it is announced when its batch has committed. */
    private void followVenue() {
        while (decidedVenue.version() != wiring.venue().version()) {
            wiring = new Wiring(wiring.spec(), decidedVenue);
            feedback.rewire(wiring);
            sealNow();
        }
    }
}
