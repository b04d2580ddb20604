package kestrel.replication;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import kestrel.log.Folder;
import kestrel.log.Log;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Stamp;
import kestrel.protocol.Venue;
import kestrel.protocol.operate.Stopgap;
import kestrel.replication.consensus.Membership;
import kestrel.state.FeedbackReducer;
import kestrel.state.Invariant;
import kestrel.state.LeaderContext;
import kestrel.state.Leadership;
import kestrel.state.Memory;
import kestrel.state.ReplicatedMachine;
import kestrel.state.UndoLog;
import org.jspecify.annotations.Nullable;

/**
 * The state machine of the order log, which merges the batches of several funds partitions (its <em>sources</em>) into
 * one sequence for the shards. Its state is small: the stamp of the last batch ordered from each partition, the
 * {@link AbsentPartitionTimers} and the {@link OrderedStopgaps}. The read positions in the partitions' logs are in {@link FeedbackCursors}.
 */
public final class OrderMachine implements ReplicatedMachine {
    static final long FIRST_STAMP = Stamp.next(0, 0, 0);

    final AbsentPartitionTimers absences;
    final OrderedStopgaps stopgaps;
    private final Memory memory;
    private final List<Long> lastStamps = new ArrayList<>();
    /** Of the last restore's first entry. */
    private long historyStamp;

    private final UndoLog.Action putBackStamp = (source, stamp) -> lastStamps.set((int) source, stamp);

    /** It has no tables, and uses the memory only to have entries undone. */
    public OrderMachine(Memory memory) {
        this.memory = memory;
        absences = new AbsentPartitionTimers(memory);
        stopgaps = new OrderedStopgaps(memory);
    }

    /** Writes the first entry of an order log, which is the same in every venue. */
    public static void begin(Folder logFolder) {
        Log.create(logFolder, FIRST_STAMP, firstEntry());
    }

    static Encoder firstEntry() {
        return new BatchWriter(0).finish(Membership.ALL.epoch(1), 0);
    }

    /** Reads the start of an entry's body: the stamps of the batches that it orders. */
    public static List<Long> batchStamps(Decoder body) {
        return body.hasRemaining() ? body.list(Decoder::i64) : List.of();
    }

    /** The same for a whole entry. */
    public static List<Long> batchStampsOf(Decoder entry) {
        return batchStamps(
                new BatchReader().read(entry, new FeedbackCursors(List.of())).body());
    }

    /** Reads the {@link BatchCopies}, which follow the stamps. */
    static Decoder copies(Decoder body) {
        return body.blob(new Decoder());
    }

    /** @param sources how many there are after the entry */
    static void writeBody(List<Long> batchStamps, Encoder copies, int sources, Encoder body) {
        body.list(batchStamps, (stamp, to) -> to.i64(stamp)).blob(copies).varint(sources);
    }

    /** By source. It is empty until every partition has handed over. */
    public List<Long> lastStamps() {
        return List.copyOf(lastStamps);
    }

    OrderReceipt receipt(long stamp) {
        List<Long> awayMillis = new ArrayList<>(sources());
        for (int source = 0; source < sources(); source++) {
            awayMillis.add(absences.awayMillis(source));
        }
        return new OrderReceipt(stamp, lastStamps(), awayMillis);
    }

    /** What the partition has yet to hear of. */
    Absence unanswered(int partition) {
        return absences.unanswered(partition).with(stopgaps.unheardBy(partition));
    }

    int sources() {
        return lastStamps.size();
    }

    /** Whether the batch with this stamp, or a later one of its partition, has been ordered. */
    boolean hasOrdered(long batchStamp) {
        return OrderReceipt.covers(lastStamps, batchStamp);
    }

    /** Whether a restore has kept the batch with this stamp from an earlier history. */
    boolean precedesHistory(long batchStamp) {
        return batchStamp < historyStamp;
    }

    @Override
    public void apply(long stamp, Batch batch) {
        if (batch.beginsHistory()) {
            long before = historyStamp;
            memory.onUndo(() -> historyStamp = before);
            historyStamp = stamp;
        }
        Decoder body = batch.body();
        if (!body.hasRemaining()) {
            return;
        }
        List<Long> ordered = batchStamps(body);
        body.skip(body.count());
        for (int sources = body.count(); lastStamps.size() < sources; ) {
            memory.onUndo(lastStamps::removeLast);
            lastStamps.add(0L);
        }
        for (long batchStamp : ordered) {
            memory.onUndo(putBackStamp, Stamp.partition(batchStamp), lastStamps.get(Stamp.partition(batchStamp)));
            Invariant.check(
                    batchStamp > lastStamps.set(Stamp.partition(batchStamp), batchStamp) && batchStamp <= stamp,
                    "a batch is ordered once, and not before its own stamp");
            absences.onBatch(Stamp.partition(batchStamp));
        }
        if (body.hasRemaining()) {
            // A partition that has just forked is guarded by the one that it came from.
            applyRecords(
                    body,
                    stamp,
                    partition -> partition == Stamp.partition(stamp)
                            || (partition < lastStamps.size() && lastStamps.get(partition) == 0));
        }
    }

    private void applyRecords(Decoder in, long stamp, IntPredicate speaksFor) {
        while (in.hasRemaining()) {
            OrderRecord kind = in.code(OrderRecord.values());
            int partition = in.count();
            switch (kind) {
                case STOPGAP -> stopgaps.onProposed(Stopgap.read(in), stamp, absences.awayMillis(0) > 0);
                case STOPGAP_HEARD -> stopgaps.onHeard(partition, in, sources());
                default -> absences.apply(kind, partition, in, speaksFor);
            }
        }
    }

    @Override
    public Leadership lead(LeaderContext context) {
        throw Invariant.broken("the order log decides no requests");
    }

    @Override
    public FeedbackReducer newReducer() {
        throw Invariant.broken("the order log takes no results");
    }

    @Override
    public @Nullable Venue venue() {
        return null;
    }

    @Override
    public void save(Encoder out) {
        out.list(lastStamps, (stamp, to) -> to.i64(stamp));
        Encoder records = new Encoder();
        absences.save(records);
        stopgaps.save(records);
        out.blob(records);
        out.i64(historyStamp);
    }

    @Override
    public void load(Decoder in) {
        lastStamps.addAll(in.list(Decoder::i64));
        applyRecords(in.blob(new Decoder()), 0, _ -> true);
        historyStamp = in.i64();
    }
}
