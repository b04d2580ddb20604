package kestrel.replication;

import java.util.ArrayDeque;
import java.util.Objects;
import java.util.function.LongConsumer;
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

/**
 * A leader's side of its machine. It queues requests and feedback, gives them to the {@link RoundRunner} in {@link Round}s, ends
 * a batch where the {@link SealPolicy} says, and appends those batches to the log.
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
final class Sequencer implements LogAuthor, QuotaScheduler.Rounds {
    private static final long MAX_UNCOMMITTED_BYTES = 32 << 20;
    private static final long WORK_NANOS = 20_000_000;
    /** So that the machine has its next round while this thread deals with the last. */
    private static final int ROUNDS_AHEAD = 2;

    private static final int LARGE_ROUND_BYTES = 2048;

    /** A turn reads 64 KiB of each link, so one that has brought this much has probably left more. */
    private static final int FULL_READ_BYTES = 48 << 10;

    private static final int MOST_READING_TURNS = 16;

    private final Group group;
    private final Leader leader;
    private final ReplicatedLog log;
    private final AppliedState state;
    private final OffloadThread offloadThread;
    private final ClusterHealth health;
    private final WitnessCourier courier;
    private final Leaders leaders;
    private final VenueClock clock;
    private final Replies replies = new Replies();
    private final Inbox inbox;
    private final KeyShares.Grants holdKey = replies::holdKey;
    private final LongConsumer holdConnection = replies::holdConnection;
    private final Encoder entry = new Encoder(4096);
    private final Decoder payload = new Decoder();
    private final RoundRunner runner;
    private final Feedback feedback;
    private final OrderProgress order;
    private final SealPolicy seals;
    private final QuotaScheduler quotas;
    private final VenueEcho echo;
    private final long maxUndoBytes;

    private final ArrayDeque<Round> running = new ArrayDeque<>();
    private final ArrayDeque<Round> unused = new ArrayDeque<>();

    private Round filling = new Round();
    private Wiring wiring;
    private Venue decidedVenue;
    private long stoppedAsInVersion;
    private long undoBytes;
    private long workAt;
    private long rounds;
    private long readBytes;
    private int readingTurns;
    private long lossProvedAfter = Long.MAX_VALUE;

    Sequencer(
            Group group,
            Mandate mandate,
            ClusterHealth health,
            WitnessCourier courier,
            OrderWatch orderWatch,
            Leaders leaders,
            VenueClock clock,
            FeedbackPlan feedbackPlan) {
        this.group = group;
        leader = mandate.leader();
        log = mandate.log();
        state = mandate.state();
        this.health = health;
        this.courier = courier;
        this.leaders = leaders;
        this.clock = clock;
        offloadThread = group.offloadThread;
        order = new OrderProgress(orderWatch, state.handover());
        decidedVenue = Objects.requireNonNull(state.venue());
        wiring = new Wiring(group.host.mesh().spec(), decidedVenue);
        echo = new VenueEcho(group.partition, leaders);
        maxUndoBytes = group.host.tuning().get(Setting.UNDO_BYTES);
        inbox = new Inbox(group.host.tuning().get(Setting.CANCEL_BACKLOG_BYTES));
        feedback = new Feedback(group, wiring, feedbackPlan, state);
        seals = new SealPolicy(group, mandate, feedback);
        quotas = new QuotaScheduler(health, inbox, this);
        runner = new RoundRunner(
                group.partition,
                state,
                group.spareThread,
                health.clusterMemory(),
                courier.needsWitness(),
                group.host::countDenial,
                group.host.tuning().get(Setting.DISK_BUDGET_BYTES),
                describe(new Round()));
        if (runner.isTakingOver()) {
            echo.holdForTakeover();
        }
        boolean wasSilent = clock.micros() - Stamp.micros(log.lastStamp()) > 1000 * OverdueBatches.AWAY_MILLIS / 2;
        order.catchUp(
                wasSilent ? seals.stampFloor() + 1 : 0, group.host.platform().nanos());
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
        readBytes += message.remaining();
        Encoder early = inbox.add(origin, message);
        if (early != null) {
            filling.early(origin, early);
        }
        if (quotas.isOn()) {
            // To decide them would log more than there is room for.
            inbox.cutOffIfOverflowing(replies::closeConnection);
            return;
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
            inbox.onOriginClosed(origin);
        }
    }

    /** Has a batch with a later stamp committed, even if it is empty. */
    void passStamp(long stamp) {
        seals.passStamp(stamp);
    }

    /** A consumer beyond this log proves a loss, once a later commit shows that this member still leads. */
    void onConsumerAt(long position) {
        if (position > log.log.end()) {
            lossProvedAfter = Math.min(lossProvedAfter, log.log.end());
            seals.await();
        }
    }

    /** For a venue's only partition, ahead of its fork and in the same batch. This leadership must end with it. */
    void handOver() {
        runner.handOver(1, state.handOver());
    }

    /** Does nothing if the machine has meanwhile reached that version by itself. */
    void configure(Venue venue) {
        finishAllRounds();
        if (group.partition > 0) {
            filling.rely(PartitionDependencies.FIRST, leaders.venueStamp());
        } else if (decidedVenue.placement().pendingSplit() != null) {
            // A split goes by what the other partitions have just reported.
            filling.rely(PartitionDependencies.ALL, seals.nextStamp(clock.micros()));
        }
        runner.configure(venue, describe(filling));
        seals.await();
        sealNow();
        followVenue();
    }

    /** For a version that the order log lacks. No batch comes to rely on that, so none is held up if partition 0 is lost. */
    void stopAsIn(Venue later) {
        if (later.version() > stoppedAsInVersion
                && later.listing().history() == decidedVenue.listing().history()) {
            stoppedAsInVersion = later.version();
            finishAllRounds();
            runner.stopAsIn(later, describe(filling));
            seals.await();
            sealNow();
        }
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
        order.step(group.term(), log.commit());
        if (!echo.awaitsTakeover(order.orderedUpTo(log.commit()))) {
            echo.step(Objects.requireNonNull(state.venue()).version(), log.log.end(), log.commit());
        }
    }

    /** How much of this log would outlast a promotion or a restore. Both end where the order log does, if there is one. */
    private long lastingEnd(long copiedByStandby) {
        return order.orderedUpTo(decidedVenue.sites().isBound() ? copiedByStandby : log.commit());
    }

    /** The rest of a turn. */
    long work(long nowNanos) {
        quotas.observe(nowNanos);
        long holdsDue = inbox.tend(nowNanos, holdKey, holdConnection);
        return readsOn() ? nowNanos : Math.min(holdsDue, decide(nowNanos));
    }

    /**
     * Where this thread runs the rounds, or waits for each, one read for each round would leave a backlog in the gateways' links. Keys take no turns there,
     * cancels cannot pass, and the links would look slow.
     */
    private boolean readsOn() {
        boolean isBehind = readBytes >= FULL_READ_BYTES
                && inbox.bytes() > readBytes
                && (!offloadThread.hasThread() || quotas.isOn());
        readBytes = 0;
        readingTurns = isBehind && readingTurns < MOST_READING_TURNS ? readingTurns + 1 : 0;
        return readingTurns > 0;
    }

    private long decide(long nowNanos) {
        long end = log.log.end();
        seals.observe(group.host.platform().polls(), nowNanos);
        finishRounds();
        if (quotas.isOn() && nowNanos >= quotas.dueAtNanos()) {
            quotas.serve(nowNanos);
            sealNow();
        }
        feedMachine(nowNanos);
        followVenue();
        feedback.tend(nowNanos);
        if (log.log.end() != end) {
            return nowNanos;
        }
        if (isMachineFed()) {
            return Agent.IDLE;
        }
        if (awaitsCommits()) {
            return running.isEmpty() ? sealAt() : Agent.IDLE;
        }
        long requestsDue = quotas.isOn()
                ? quotas.dueAtNanos()
                : inbox.isEmpty() ? Agent.IDLE : Math.max(nowNanos, order.requestsDueAtNanos());
        long due = Math.min(requestsDue, Math.min(running.isEmpty() ? workAt : Agent.IDLE, sealAt()));
        return Math.max(due, nextRoundAt());
    }

    @Override
    public void sealNow() {
        finishAllRounds();
        if (seals.dueAtNanos() != Agent.IDLE) {
            sendOff(false, group.host.platform().nanos());
            finishAllRounds();
        }
    }

    @Override
    public void close() {
        sealNow();
        Invariant.check(
                running.isEmpty() && seals.isAllLogged(), "every change that the machine has made is in the log");
        feedback.close();
        courier.onLeadLost();
    }

    private void feedMachine(long nowNanos) {
        if (order.isCatchingUp()) {
            Venue heard = leaders.venue();
            order.observe(
                    heard == null || heard.version() <= decidedVenue.version(), health.isMatchingStalled(), nowNanos);
        }
        if (courier.hasReport() || order.hasNews()) {
            workAt = Math.min(workAt, nowNanos);
        }
        if (isMachineFed() || awaitsCommits() || nowNanos < nextRoundAt()) {
            return;
        }
        if (!quotas.isOn() && nowNanos >= order.requestsDueAtNanos()) {
            takeRequests();
        }
        boolean atLeisure = inbox.isEmpty() && running.isEmpty();
        boolean isLong = !inbox.isFlooded() && feedback.hasLongEntry(log.commitStamp());
        if (isLong && seals.isAwaited() && !quotas.isOn() && leader.batchSpacingNanos() == 0) {
            sendOff(true, true, nowNanos);
        }
        boolean more = feedback.take(filling, log.commitStamp(), inbox.isFlooded(), atLeisure);
        if (feedback.keepsShardWaiting()) {
            seals.await();
        }
        filling.isLong = isLong && filling.inputs.size() >= LARGE_ROUND_BYTES;
        if (order.hasOrderLog()) {
            passStamp(feedback.waitingStamp());
        }
        if (!filling.inputs.isEmpty() || (running.isEmpty() ? nowNanos >= workAt : nowNanos >= sealAt())) {
            // A partition that stands in has the shards end the absent one's expired orders, which must begin within 20
            // ms.
            workAt = nowNanos + (order.isAnyPartitionAway() ? WORK_NANOS / 2 : WORK_NANOS);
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
        long bytesLeft = inbox.bytes() - Math.max(wanted, SealPolicy.FULL_BATCH_BYTES);
        while (inbox.cost() > costLeft && inbox.bytes() > bytesLeft) {
            add(inbox.take());
        }
    }

    @Override
    public void add(Decoder message) {
        if (replies.isOpen(inbox.origin())) {
            filling.message(inbox.origin(), message);
            seals.onRequests(message.remaining(), inbox.takenCost());
        }
    }

    @Override
    public int runAlone(long nowNanos) {
        Round round = filling;
        long version = decidedVenue.version();
        sendOff(true, nowNanos);
        finishAllRounds();
        // An operator's action logs the whole venue, and may be what ends the shortage.
        return decidedVenue.version() == version ? round.fruitlessBytes : 0;
    }

    /** Work that is left over does not wait. */
    private long nextRoundAt() {
        long pacedAt = seals.nextRoundAtNanos(inbox.cost());
        return pacedAt == 0 ? 0 : Math.min(pacedAt, workAt);
    }

    /** While quotas hold, a batch waits for the next serving. */
    private long sealAt() {
        return quotas.isOn() && !seals.isPressing() ? Agent.IDLE : seals.dueAtNanos();
    }

    /** A round that does not work only seals. One that does, seals if that is due. */
    private void sendOff(boolean works, long nowNanos) {
        sendOff(works, !works || nowNanos >= sealAt(), nowNanos);
    }

    private void sendOff(boolean works, boolean endsBatch, long nowNanos) {
        Round round = describe(filling);
        filling = unused.isEmpty() ? new Round() : unused.pop();
        Task kind = round.inputs.size() >= LARGE_ROUND_BYTES ? Task.LARGE : works ? Task.SMALL : Task.TRIVIAL;
        round.works = works;
        round.witnessReport = works ? courier.takeReport() : null;
        order.onSentOff(round);
        round.nowNanos = nowNanos;
        round.stamp = Round.NO_SEAL;
        if (endsBatch) {
            round.stamp = seals.seal(round.micros, nowNanos);
            group.host.stageMarks.onBatch(StageMarks.Point.SEALED, round.stamp);
            feedback.log(round);
        }
        running.add(round);
        if (round.task == null) {
            round.task = () -> runner.run(round);
        }
        round.ticket = offloadThread.run(kind, round.task);
        finishRounds();
    }

    private Round describe(Round round) {
        round.micros = clock.micros();
        round.doubtMicros = clock.doubtMicros();
        round.stampFloor = seals.stampFloor();
        round.committedStamp = log.commitStamp();
        order.describe(round);
        round.hurried = Backlog.isHurried(inbox.cost(), ++rounds);
        round.heaps = health.heaps();
        round.takenVersions = leaders.takenVersions();
        health.copyLive(round.liveShards);
        round.lacksOrderLog = health.isMatchingStalled();
        replies.findCongested(round.congestedOrigins);
        quotas.describe(round);
        long saved = Math.min(log.commit(), log.log.durable());
        round.pressure = health.isShortOfDisk()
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
            seals.onRoundEnded(round);
            order.onEnded(round);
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
        if (!sealed.isTakingOver) {
            echo.onSealedWithoutTakeover(log.log.end());
        }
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
