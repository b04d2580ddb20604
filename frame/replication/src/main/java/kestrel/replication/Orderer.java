package kestrel.replication;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.IntStream;
import kestrel.log.Cursor;
import kestrel.pipeline.MaintenanceSchedule;
import kestrel.pipeline.mesh.Link;
import kestrel.pipeline.mesh.MessageType;
import kestrel.pipeline.spec.Wiring;
import kestrel.pipeline.stream.Upstream;
import kestrel.platform.Agent;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.LaneRecord;
import kestrel.protocol.Rulebook;
import kestrel.protocol.SliceReader;
import kestrel.protocol.SliceWriter;
import kestrel.protocol.Stamp;
import kestrel.protocol.operate.Stopgap;
import kestrel.replication.consensus.Group;
import kestrel.replication.consensus.Leader;
import kestrel.replication.consensus.ReplicatedLog;
import kestrel.state.FiredTimer;
import kestrel.state.Invariant;

/**
 * The order log's leader for one term. It appends an entry for each committed batch of each partition, with a copy of its slices.
 * An entry keeps its batch's stamp unless that would go back, and always keeps the partition in it. See journal/partitions.md.
 */
final class Orderer implements LogAuthor {
    private static final int BYTES_PER_TURN = 256 * 1024;
    private static final long MAX_UNCOMMITTED_BYTES = 32 << 20;
    /** Each entry of stranded accounts has every shard search its books. */
    private static final long STRANDING_GAP_MILLIS = 250;

    private static final int STRANDED_PER_ENTRY = 4096;
    /** No more of a pause of this process counts as a partition's silence. */
    private static final long LONGEST_TURN_NANOS = 4 * MaintenanceSchedule.TICK_NANOS;

    /** Reads wait as long for the shards to hear of this log's progress, so receipts that came more often would gain them little. */
    private static final long RECEIPT_GAP_NANOS = 1_000_000;

    /** A new leader waits this long for the next of the batches that a partition committed while nobody led. */
    private static final long BACKLOG_PATIENCE_NANOS = 100_000_000;

    /** And for all of them at most this long, or a slow partition would set the others' pace. */
    private static final long BACKLOG_NANOS = 1_000_000_000;

    /** It gives the partitions that are present this long to tell it the time, before it judges a batch of one that was away. */
    private static final long FIRST_TIME_NANOS = 300_000_000;

    private static final long LATE_MICROS = 1000 * OverdueBatches.AWAY_MILLIS;

    /** A partition's leader that has asked for receipts. */
    record Asker(Link link, int partition, long term, Cursor handover) {}

    /** The state as of a position of this log, with how far each source's log had been taken. */
    private record Mark(long end, OrderReceipt receipt, List<Cursor> cursors, List<Absence> absences) {}

    private final Group group;
    private final Leader leader;
    private final ReplicatedLog log;
    private final AppliedState state;
    private final OrderMachine machine;
    private final Map<Integer, Asker> askers;
    private final List<Upstream> sources = new ArrayList<>();
    private final OverdueBatches silences;
    private final BatchWriter entry;
    private final Encoder absenceRecords = new Encoder();
    private final BatchReader batch = new BatchReader();
    private final FeedbackCursors ignored = new FeedbackCursors(List.of());
    private final Decoder payload = new Decoder();
    private final ArrayDeque<Mark> uncommitted = new ArrayDeque<>();
    // Of the open entry: its batches' stamps and copies, and the number of sources after it.
    private final List<Long> taken = new ArrayList<>();
    private final Encoder copies = new Encoder();
    private int sourceCount;

    /** By source whose backlog is awaited, until when. */
    private final Map<Integer, Long> backlogs = new HashMap<>();

    /** The sources since whose last batch the shards have been told to go on with any long work that it left. */
    private final BitSet relieved = new BitSet();

    /** The sources whose silence began under an earlier leader, so that only this log's stamps can tell its length. */
    private final BitSet inherited = new BitSet();

    private Mark committed = new Mark(0, OrderReceipt.NONE, List.of(), List.of());
    /** As of when the partitions were last told of their own batches. */
    private OrderReceipt told = OrderReceipt.NONE;

    private long orderAt;
    private long receiptsAt;
    private Wiring wiring;
    /** The number of the last stopgap that this leader has passed on to the shards. */
    private long shardsToldUpTo;

    private long steppedAt;
    private long notedMicros;
    private long notedAtNanos;
    /** How long this leader has run. */
    private long awakeNanos;

    /** @param askers by partition. The caller keeps it up to date */
    Orderer(Group group, Mandate mandate, Wiring wiring, Map<Integer, Asker> askers, OverdueBatches silences) {
        this.silences = silences;
        steppedAt = group.host.platform().nanos();
        this.group = group;
        leader = mandate.leader();
        log = mandate.log();
        state = mandate.state();
        this.wiring = wiring;
        this.askers = askers;
        machine = (OrderMachine) state.machine;
        state.memory.undoLog().start(state.stamp());
        sourceCount = machine.sources();
        entry = new BatchWriter(wiring.venue().listing().lanes());
        openNewSources();
        IntStream.range(0, sourceCount).forEach(source -> backlogs.put(source, BACKLOG_PATIENCE_NANOS));
        IntStream.range(0, sourceCount).filter(machine.absences::isSilent).forEach(inherited::set);
        noteTime();
        mark();
    }

    /** Returns whether it left batches that it could order at once. */
    boolean step(long nowNanos) {
        awakeNanos += Math.min(nowNanos - steppedAt, LONGEST_TURN_NANOS);
        steppedAt = nowNanos;
        long start = log.log.end();
        if (machine.sources() == 0) {
            takeHandovers();
        }
        while (nowNanos >= orderAt
                && log.log.end() - start < BYTES_PER_TURN
                && log.log.end() - log.commit() < MAX_UNCOMMITTED_BYTES) {
            int source = earliest();
            if (source < 0 || awaitsBacklog()) {
                break;
            }
            order(source);
        }
        if (leader.needsEntry()) {
            append(0, 0);
        }
        boolean hasMore = log.log.end() - start >= BYTES_PER_TURN;
        if (log.log.end() != start) {
            mark();
            orderAt = hasMore ? nowNanos : nowNanos + leader.cadenceNanos();
        }
        while (!uncommitted.isEmpty() && uncommitted.getFirst().end <= log.commit()) {
            committed = uncommitted.removeFirst();
        }
        return hasMore;
    }

    /** When the batches that wait for the {@link Leader#cadenceNanos cadence} are due. */
    long batchesDueAt(long nowNanos) {
        return nowNanos < orderAt && earliest() >= 0 ? orderAt : Agent.IDLE;
    }

    void tick(Wiring latest) {
        if (latest.venue().version() != wiring.venue().version()) {
            wiring = latest;
            for (int source = 0; source < sources.size(); source++) {
                sources.get(source).useCopies(wiring.orderInput(source).copies());
            }
        }
        sources.forEach(Upstream::requireOneHistory);
        askers.values().forEach(this::sendReceipt);
        silences.tick(machine.sources(), machine.absences::isGuarded, log.lastStamp(), awakeNanos);
        if ((awakeNanos < BACKLOG_NANOS
                        && IntStream.range(0, machine.sources())
                                .anyMatch(source -> machine.absences.awayMillis(source) > 0))
                || IntStream.range(0, machine.sources()).anyMatch(this::isAbsenceDue)) {
            // This log has no clock, and takes the time from any batch.
            IntStream.range(0, machine.sources()).forEach(source -> silences.probe(source, log.lastStamp()));
        }
    }

    /**
     * Tells each partition whose own batch has committed, since its reads and transfers wait for that. The others hear at the next
     * tick. No result waits for a receipt, so this follows the turn's other sending. Returns when it is next due.
     */
    long sendReceipts(long nowNanos) {
        OrderReceipt latest = committed.receipt;
        if (latest.stamp() == told.stamp()) {
            return Agent.IDLE;
        }
        if (nowNanos < receiptsAt) {
            return receiptsAt;
        }
        for (int source = 0; source < latest.batchStamps().size(); source++) {
            Asker asker = askers.get(source);
            if (asker != null && !told.covers(latest.batchStamps().get(source))) {
                sendReceipt(asker);
            }
        }
        told = latest;
        receiptsAt = nowNanos + Math.max(RECEIPT_GAP_NANOS, 2 * leader.cadenceNanos());
        return Agent.IDLE;
    }

    void sendReceipt(Asker to) {
        long orderedEnd = to.partition < committed.cursors.size()
                ? committed.cursors.get(to.partition).position()
                : 0;
        Encoder message =
                committed.receipt.write(to.link.begin(MessageType.ORDERED)).varint(orderedEnd);
        if (to.partition < committed.absences.size()) {
            committed.absences.get(to.partition).write(message);
        }
        to.link.send();
    }

    @Override
    public void close() {
        sources.forEach(Upstream::close);
    }

    /** The lanes turn to this log after the last handover, so its first batch must be later than all of them. */
    private void takeHandovers() {
        int merged = 1;
        long latest = 0;
        for (int source = 0; source < merged; source++) {
            Asker asker = askers.get(source);
            if (source == sources.size() && asker != null) {
                open(asker.handover);
            }
            if (source == sources.size() || !sources.get(source).hasNext()) {
                return;
            }
            Decoder slice = peek(source).slice(0);
            Invariant.check(SliceReader.isHandover(slice), "a partition's log has its handover where its state says");
            merged = Math.max(merged, SliceReader.mergedPartitions(slice));
            latest = Math.max(latest, sources.get(source).stamp());
        }
        for (int source = 0; source < merged; source++) {
            take(source, peek(source));
        }
        append(Stamp.micros(latest) + 1, 0);
        group.note("orders the batches of " + machine.sources() + " partitions from here on");
    }

    private int earliest() {
        int best = -1;
        for (int source = 0; source < machine.sources(); source++) {
            Upstream stream = sources.get(source);
            if (stream.hasNext()
                    && (best < 0 || stream.stamp() < sources.get(best).stamp())
                    && (awakeNanos >= FIRST_TIME_NANOS || machine.absences.awayMillis(source) == 0)
                    && hasItsVenue(source)) {
                best = source;
            }
        }
        return best;
    }

    /** Batches that waited for a leader go by their stamps. Otherwise a later order could take what another partition had cancelled. */
    private boolean awaitsBacklog() {
        if (backlogs.isEmpty()) {
            return false;
        }
        backlogs.replaceAll(
                (source, until) -> sources.get(source).hasNext() ? awakeNanos + BACKLOG_PATIENCE_NANOS : until);
        backlogs.entrySet()
                .removeIf(each -> sources.get(each.getKey()).isCaughtUp()
                        || awakeNanos >= Math.min(each.getValue(), BACKLOG_NANOS));
        return backlogs.keySet().stream()
                .anyMatch(source -> !sources.get(source).hasNext());
    }

    /** Otherwise a shard could get an order ahead of its pair's listing. */
    private boolean hasItsVenue(int source) {
        long relied = peek(source).relies(PartitionDependencies.FIRST);
        return relied == PartitionDependencies.NONE || machine.hasOrdered(relied);
    }

    private BatchReader peek(int source) {
        return batch.read(sources.get(source).entry(), ignored);
    }

    private void order(int source) {
        long micros = Stamp.micros(sources.get(source).stamp());
        tellShardsOfStopgaps(micros, source);
        inherited.clear(source);
        for (int other = 0; other < machine.sources(); other++) {
            if (inherited.get(other)) {
                silences.raise(other, (micros - machine.absences.silentSinceMicros(other)) / 1000, awakeNanos);
            }
            if (other != source && isAbsenceDue(other)) {
                logAbsence(other, micros, source);
            }
        }
        boolean isAway = machine.absences.awayMillis(source) > 0;
        boolean isOverdue = isAway && presentMicros() - micros > LATE_MICROS;
        // The old venue may have matched a kept batch behind others that are lost, so here it would make other trades.
        boolean late = isOverdue || machine.precedesHistory(sources.get(source).stamp());
        // One that is present hears within a round trip, and the operator's command waits for that.
        List<Stopgap> missed = isAway ? machine.stopgaps.unheardBy(source) : List.of();
        int lanes = wiring.venue().listing().lanes();
        BatchReader next = peek(source);
        boolean hasWork = false;
        for (int lane = 0; lane < lanes; lane++) {
            Decoder slice = next.slice(lane);
            if (BatchCopies.isPassedOn(slice)) {
                if (late && lane < wiring.shards()) {
                    new SliceWriter(entry.slice(lane)).late();
                } else if (lane < wiring.shards() && (machine.absences.hasFired(source) || !missed.isEmpty())) {
                    markStopped(source, missed, slice, entry.slice(lane));
                }
                entry.slice(lane).raw(slice.array(), slice.offset(), slice.remaining());
                hasWork = true;
            }
        }
        Decoder own = next.slice(lanes);
        if (own.hasRemaining()) {
            own.skip(1);
            absenceRecords.raw(own);
        }
        silences.onBatch(source, hasWork, machine.sources(), awakeNanos);
        relieved.clear(source);
        take(source, next);
        // The entry's time shows that it was late, and stays behind the estimate.
        append(isOverdue ? micros + LATE_MICROS + 1 : micros, source);
        if (!isAway) {
            noteTime();
        }
    }

    /**
     * A shard ends a breaker's pause by the clock, at any request, unless it knows that the pair is halted. This goes ahead of every
     * batch, and so of the one in which partition 0 decides the stopgap. A new leader repeats it.
     */
    private void tellShardsOfStopgaps(long micros, int source) {
        for (Stopgap stopgap : machine.stopgaps.unheardBy(0)) {
            if (stopgap.number() > shardsToldUpTo && stopgap.stopsAnyPair()) {
                for (int shard = 0; shard < wiring.shards(); shard++) {
                    new SliceWriter(entry.slice(shard)).stopgap(stopgap);
                }
                append(micros, source);
            }
            shardsToldUpTo = Math.max(shardsToldUpTo, stopgap.number());
        }
    }

    /** This log's stamps stand still in a quiet venue, so the time since the last batch of a partition that is present counts too. */
    private long presentMicros() {
        return Math.max(Stamp.micros(log.lastStamp()), notedMicros + (steppedAt - notedAtNanos) / 1000);
    }

    private void noteTime() {
        notedMicros = Stamp.micros(log.lastStamp());
        notedAtNanos = steppedAt;
    }

    /** The partition accepted these requests before it heard that their accounts' timers had fired, or of a stopgap, however fresh its batch is. */
    private void markStopped(int source, List<Stopgap> missed, Decoder slice, Encoder out) {
        SortedSet<Long> accounts = new TreeSet<>();
        SortedSet<Integer> pairs = new TreeSet<>();
        SliceReader records =
                new SliceReader().wrap(new Decoder().wrap(slice.array(), slice.offset(), slice.remaining()));
        while (records.hasNext()) {
            if (records.next() == LaneRecord.REQUEST) {
                long account = records.request.account;
                int pair = records.request.pair;
                if (machine.absences.hasFired(source, account)
                        || missed.stream().anyMatch(stopgap -> stopgap.stopsAccount(account, wiring.venue()))) {
                    accounts.add(account);
                } else if (missed.stream().anyMatch(stopgap -> stopgap.stopsPair(pair))) {
                    pairs.add(pair);
                }
            }
        }
        if (!accounts.isEmpty() || !pairs.isEmpty()) {
            new SliceWriter(out).lateFor(List.copyOf(accounts), List.copyOf(pairs));
        }
    }

    /** Whether the partition's absence has yet to be logged since its last batch, or has grown to reach more of its timers. */
    private boolean isAbsenceDue(int source) {
        long millis = silences.millis(source, awakeNanos);
        long logged = machine.absences.loggedSilenceMillis(source);
        if (millis < Math.max(OverdueBatches.AWAY_MILLIS, logged + STRANDING_GAP_MILLIS)
                || (sources.get(source).hasNext() && hasItsVenue(source))) {
            return false;
        }
        return logged == 0 || !relieved.get(source) || millis >= machine.absences.nextDueMillis(source);
    }

    /** The entries take the stamps of a partition that is present, since that one then has the shards go on with long work. */
    private void logAbsence(int absent, long micros, int present) {
        long millis = silences.millis(absent, awakeNanos);
        boolean naming = wiring.venue().rulebook().includes(Rulebook.V0_8);
        List<FiredTimer> due = machine.absences.due(absent, millis, naming);
        for (int from = 0; from < due.size(); from += STRANDED_PER_ENTRY) {
            List<FiredTimer> some = due.subList(from, Math.min(due.size(), from + STRANDED_PER_ENTRY));
            List<Long> accounts =
                    some.stream().map(FiredTimer::account).distinct().toList();
            for (int shard = 0; shard < wiring.shards(); shard++) {
                new SliceWriter(entry.slice(shard)).stranded(accounts);
            }
            if (naming) {
                some.forEach(timer -> AbsentPartitionTimers.fired(absent, timer, absenceRecords));
            }
            if (from + some.size() < due.size()) {
                append(micros, present);
            }
        }
        for (int shard = 0; due.isEmpty() && shard < wiring.shards(); shard++) {
            new SliceWriter(entry.slice(shard)).resume();
        }
        if (naming && !machine.absences.isSilent(absent)) {
            long nowMicros = Math.max(micros, Stamp.micros(log.lastStamp()));
            AbsentPartitionTimers.silent(absent, nowMicros - 1000 * millis, absenceRecords);
        }
        relieved.set(absent);
        AbsentPartitionTimers.away(absent, millis, absenceRecords);
        append(micros, present);
        group.note("funds partition " + absent + " has been away for " + millis + " ms; the others trade on, and "
                + due.size() + " more of its timers end their accounts' orders");
    }

    /** Has the open entry record that the source's next batch is done with, and any partition that forks there. */
    private void take(int source, BatchReader next) {
        Upstream stream = sources.get(source);
        Cursor end = stream.entryEnd();
        entry.cursor(source, end.position() - state.feedback.position(source), end.chain());
        taken.add(stream.stamp());
        BatchCopies.write(stream.entry(), stream.position(), end, next, entry, copies);
        sourceCount = Math.max(sourceCount, source + 1);
        int forked = SliceReader.forkedPartition(next.slice(0));
        if (forked != SliceReader.NO_FORK) {
            entry.cursor(forked, end.position(), end.chain());
            sourceCount = forked + 1;
            if (machine.absences.hasFired(source)) {
                AbsentPartitionTimers.fork(source, forked, absenceRecords);
            }
        }
        stream.advance();
    }

    private void append(long micros, int source) {
        long stamp = Stamp.next(log.lastStamp(), micros, source);
        long epoch = leader.epoch();
        if (!taken.isEmpty()) {
            group.host.stageMarks.onOrdered(stamp, taken.getLast());
        }
        OrderMachine.writeBody(taken, copies, sourceCount, entry.body);
        taken.clear();
        copies.clear();
        entry.body.raw(absenceRecords);
        absenceRecords.clear();
        Encoder whole = entry.finish(epoch, log.log.end() - log.commit());
        log.append(stamp, payload.wrap(whole));
        machine.apply(stamp, batch.read(payload.wrap(whole), state.feedback));
        state.memory.undoLog().endEntry(stamp);
        state.feedback.endEntry(stamp, null);
        state.memory.undoLog().forgetUpTo(log.commitStamp());
        state.reach(log.log.end(), log.log.endChain(), stamp, epoch, null);
        openNewSources();
    }

    private void openNewSources() {
        while (sources.size() < machine.sources()) {
            open(state.feedback.cursor(sources.size()));
        }
    }

    private void open(Cursor from) {
        Wiring.Input input = wiring.orderInput(sources.size());
        sources.add(group.host.upstreams().open(input.stream(), input.copies(), from));
    }

    private void mark() {
        List<Absence> absences = new ArrayList<>(machine.sources());
        for (int source = 0; source < machine.sources(); source++) {
            absences.add(machine.unanswered(source));
        }
        uncommitted.add(new Mark(log.log.end(), machine.receipt(log.lastStamp()), state.feedback.toList(), absences));
    }
}
