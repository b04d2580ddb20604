package kestrel.replication;

import java.util.List;
import kestrel.log.Cursor;
import kestrel.pipeline.Upkeep;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.pipeline.spec.Wiring;
import kestrel.pipeline.stream.Upstream;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Stamp;
import kestrel.replication.consensus.Group;
import kestrel.replication.consensus.Leader;
import kestrel.replication.consensus.ReplicatedLog;

/** The order log's leader for one term. It appends an entry for each batch of each partition, and decodes no slice. */
final class Orderer {
    private static final int BYTES_PER_TURN = 256 * 1024;
    private static final long MAX_UNCOMMITTED_BYTES = 32 << 20;
    private static final int RECEIPT_BYTES = 2 * Long.BYTES;

    private final Group group;
    private final Leader leader;
    private final ReplicatedLog log;
    private final AppliedState state;
    private final Wiring wiring;
    private final Upstream[] sources;
    private final Encoder entry = new Encoder(4096);
    private final Decoder payload = new Decoder();
    /** The cursors as of a position of this log, which become the pins when that commits. */
    private List<Cursor> sample = List.of();

    private long sampleEnd;
    private long tickAt;

    Orderer(Group group, Leader leader, ReplicatedLog log, AppliedState state, Wiring wiring) {
        this.group = group;
        this.leader = leader;
        this.log = log;
        this.state = state;
        this.wiring = wiring;
        sources = new Upstream[wiring.partitions()];
        for (int partition = 0; partition < sources.length; partition++) {
            Wiring.Input input = wiring.orderInput(partition);
            sources[partition] =
                    group.host.upstreams().open(input.stream(), input.copies(), state.feedback.cursor(partition));
        }
    }

    /** Returns whether it left batches that it could order at once. */
    boolean step(long nowNanos) {
        long limit = log.log.end() + BYTES_PER_TURN;
        while (log.log.end() < limit && log.log.end() - log.commit() < MAX_UNCOMMITTED_BYTES) {
            int source = earliest();
            if (source < 0) {
                break;
            }
            order(source);
        }
        if (leader.needsEntry()) {
            begin().varint(0).varint(0);
            append(Stamp.next(log.lastStamp(), 0, 0));
        }
        if (nowNanos >= tickAt && log.commit() >= sampleEnd) {
            tickAt = nowNanos + Upkeep.TICK_NANOS;
            for (int source = 0; source < sample.size(); source++) {
                sources[source].requireOneHistory();
                sources[source].pin(
                        ServiceNames.funds(group.partition), sample.get(source).position());
            }
            sample = state.feedback.toList();
            sampleEnd = log.log.end();
        }
        return log.log.end() >= limit;
    }

    void close() {
        for (Upstream source : sources) {
            source.close();
        }
    }

    /** The first partition's first batch lists the pairs, so it goes before all others. */
    private int earliest() {
        int best = -1;
        for (int i = 0; i < (state.feedback.position(0) == 0 ? 1 : sources.length); i++) {
            if (sources[i].hasNext() && (best < 0 || sources[i].stamp() < sources[best].stamp())) {
                best = i;
            }
        }
        return best;
    }

    private void order(int source) {
        Upstream stream = sources[source];
        Cursor end = stream.entryEnd();
        Decoder batch = stream.entry();
        batch.varint();
        batch.varint();
        int count = batch.count();
        int directory = batch.offset();
        int sliceBytes = 0;
        for (int i = 0; i < count; i++) {
            batch.count();
            sliceBytes += batch.count();
        }
        begin().varint(count + 1).raw(batch.array(), directory, batch.offset() - directory);
        entry.varint(wiring.receiptLane(source)).varint(RECEIPT_BYTES);
        entry.raw(batch.array(), batch.skip(sliceBytes), sliceBytes);
        entry.i64(stream.stamp()).i64(end.position());
        long advance = end.position() - state.feedback.position(source);
        entry.varint(1).varint(source).varint(advance).i32(end.chain());
        // A guest's whole batch, or nothing.
        entry.raw(batch);
        state.feedback.advance(source, advance, end.chain());
        append(Stamp.next(log.lastStamp(), Stamp.micros(stream.stamp()), source));
        stream.advance();
    }

    private Encoder begin() {
        BatchWriter.writeHeader(leader.epoch(), log.log.end() - log.commit(), entry.clear());
        return entry;
    }

    private void append(long stamp) {
        log.append(stamp, payload.wrap(entry));
        state.reach(log.log.end(), log.log.endChain(), stamp, leader.epoch(), null);
    }
}
