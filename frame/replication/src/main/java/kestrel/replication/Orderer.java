package kestrel.replication;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import kestrel.log.Cursor;
import kestrel.pipeline.mesh.Link;
import kestrel.pipeline.mesh.MessageType;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.pipeline.spec.Wiring;
import kestrel.pipeline.stream.Upstream;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.SliceReader;
import kestrel.protocol.Stamp;
import kestrel.replication.consensus.Group;
import kestrel.replication.consensus.Leader;
import kestrel.replication.consensus.ReplicatedLog;
import kestrel.state.Invariant;

/**
 * The order log's leader for one term. It appends an entry for each committed batch of each partition, with a copy of its slices.
 * An entry keeps its batch's stamp unless that would go back, and always keeps the partition in it. See journal/partitions.md.
 */
final class Orderer {
    private static final int BYTES_PER_TURN = 256 * 1024;
    private static final long MAX_UNCOMMITTED_BYTES = 32 << 20;

    /** A partition's leader that has asked for receipts. */
    record Asker(Link link, long term, Cursor handover) {}

    /** The state as of a position of this log. */
    private record Mark(long end, OrderReceipt receipt) {}

    private final Group group;
    private final Leader leader;
    private final ReplicatedLog log;
    private final AppliedState state;
    private final OrderMachine machine;
    private final Map<Integer, Asker> askers;
    private final List<Upstream> sources = new ArrayList<>();
    private final BatchWriter entry;
    private final BatchReader batch = new BatchReader();
    private final FeedbackCursors ignored = new FeedbackCursors(List.of());
    private final Decoder payload = new Decoder();
    private final ArrayDeque<Mark> uncommitted = new ArrayDeque<>();
    private OrderReceipt committed = OrderReceipt.NONE;
    private Wiring wiring;
    /** The cursors as of a position of this log, which become the pins when that commits. */
    private List<Cursor> sample = List.of();

    private long sampleEnd;

    /** @param askers by partition. The caller keeps it up to date */
    Orderer(
            Group group,
            Leader leader,
            ReplicatedLog log,
            AppliedState state,
            Wiring wiring,
            Map<Integer, Asker> askers) {
        this.group = group;
        this.leader = leader;
        this.log = log;
        this.state = state;
        this.wiring = wiring;
        this.askers = askers;
        machine = (OrderMachine) state.machine;
        entry = new BatchWriter(wiring.venue().listing().lanes());
        openNewSources();
        mark();
    }

    /** Returns whether it left batches that it could order at once. */
    boolean step() {
        long start = log.log.end();
        if (machine.sources() == 0) {
            takeHandovers();
        }
        while (log.log.end() - start < BYTES_PER_TURN && log.log.end() - log.commit() < MAX_UNCOMMITTED_BYTES) {
            int source = earliest();
            if (source < 0) {
                break;
            }
            order(source);
        }
        if (leader.needsEntry()) {
            append(0, 0);
        }
        if (log.log.end() != start) {
            mark();
        }
        sendReceipts();
        return log.log.end() - start >= BYTES_PER_TURN;
    }

    /** @param lanesHaveMoved whether no twin can need a partition's own log again */
    void tick(Wiring latest, boolean lanesHaveMoved) {
        if (latest.venue().version() != wiring.venue().version()) {
            wiring = latest;
            for (int source = 0; source < sources.size(); source++) {
                sources.get(source).useCopies(wiring.orderInput(source).copies());
            }
        }
        sources.forEach(Upstream::requireOneHistory);
        askers.values().forEach(this::sendReceipt);
        if (log.commit() >= sampleEnd) {
            for (int source = 0; lanesHaveMoved && source < sample.size(); source++) {
                sources.get(source).pin(ServiceNames.ORDER, sample.get(source).position());
            }
            sample = state.feedback.toList();
            sampleEnd = log.log.end();
        }
    }

    void sendReceipt(Asker to) {
        committed.write(to.link.begin(MessageType.ORDERED));
        to.link.send();
    }

    void close() {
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
                    && hasItsVenue(source)) {
                best = source;
            }
        }
        return best;
    }

    /** Otherwise a shard could get an order ahead of its pair's listing. */
    private boolean hasItsVenue(int source) {
        long relied = peek(source).relies(Reliance.FIRST);
        return relied == Reliance.NONE || machine.hasOrdered(relied);
    }

    private BatchReader peek(int source) {
        return batch.read(sources.get(source).entry(), ignored);
    }

    private void order(int source) {
        long micros = Stamp.micros(sources.get(source).stamp());
        BatchReader next = peek(source);
        for (int lane = 0; lane < next.laneLimit(); lane++) {
            Decoder slice = next.slice(lane);
            if (slice.hasRemaining() && !SliceReader.isMarker(slice)) {
                entry.slice(lane).raw(slice.array(), slice.offset(), slice.remaining());
            }
        }
        take(source, next);
        append(micros, source);
    }

    /** Has the open entry record that the source's next batch is done with, and any partition that forks there. */
    private void take(int source, BatchReader next) {
        Upstream stream = sources.get(source);
        Cursor end = stream.entryEnd();
        entry.cursor(source, end.position() - state.feedback.position(source), end.chain());
        OrderMachine.note(source, stream.stamp(), entry.body);
        int forked = SliceReader.forkedPartition(next.slice(0));
        if (forked != SliceReader.NO_FORK) {
            entry.cursor(forked, end.position(), end.chain());
            OrderMachine.note(forked, stream.stamp(), entry.body);
        }
        stream.advance();
    }

    private void append(long micros, int source) {
        long stamp = Stamp.next(log.lastStamp(), micros, source);
        long epoch = leader.epoch();
        Encoder whole = entry.finish(epoch, log.log.end() - log.commit());
        log.append(stamp, payload.wrap(whole));
        machine.apply(stamp, batch.read(payload.wrap(whole), state.feedback));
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
        uncommitted.add(new Mark(log.log.end(), new OrderReceipt(log.lastStamp(), machine.lastStamps())));
    }

    /** At once to a partition whose own batch has committed, since its reads wait for that. The others hear at the next tick. */
    private void sendReceipts() {
        OrderReceipt before = committed;
        while (!uncommitted.isEmpty() && uncommitted.getFirst().end <= log.commit()) {
            committed = uncommitted.removeFirst().receipt;
        }
        for (int source = 0;
                committed.stamp() != before.stamp()
                        && source < committed.batchStamps().size();
                source++) {
            Asker asker = askers.get(source);
            if (asker != null && !before.covers(committed.batchStamps().get(source))) {
                sendReceipt(asker);
            }
        }
    }
}
