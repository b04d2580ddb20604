package kestrel.replication;

import java.util.ArrayList;
import java.util.List;
import kestrel.log.Folder;
import kestrel.log.Log;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Stamp;
import kestrel.protocol.Venue;
import kestrel.replication.consensus.Membership;
import kestrel.state.FeedbackReducer;
import kestrel.state.Invariant;
import kestrel.state.LeaderContext;
import kestrel.state.Leadership;
import kestrel.state.ReplicatedMachine;
import org.jspecify.annotations.Nullable;

/**
 * What the order log knows of its <em>sources</em>, the partitions: the stamp of each one's last batch. The frame keeps their
 * cursors, as it does a partition's feedback. An entry's body has a source and a stamp for each that it moves.
 */
public final class OrderMachine implements ReplicatedMachine {
    static final long FIRST_STAMP = Stamp.next(0, 0, 0);

    private final List<Long> lastStamps = new ArrayList<>();

    /** Writes the first entry of an order log, which is the same in every venue. */
    public static void begin(Folder logFolder) {
        Log.create(logFolder, FIRST_STAMP, firstEntry());
    }

    static Encoder firstEntry() {
        return new BatchWriter(0).finish(Membership.ALL.epoch(1), 0);
    }

    static void note(int source, long batchStamp, Encoder body) {
        body.varint(source).i64(batchStamp);
    }

    /** By source. It is empty until every partition has handed over. */
    public List<Long> lastStamps() {
        return List.copyOf(lastStamps);
    }

    int sources() {
        return lastStamps.size();
    }

    /** Whether the batch with this stamp, or a later one of its partition, has been ordered. */
    boolean hasOrdered(long batchStamp) {
        return OrderReceipt.covers(lastStamps, batchStamp);
    }

    @Override
    public void apply(long stamp, Batch batch) {
        for (Decoder body = batch.body(); body.hasRemaining(); ) {
            int source = body.count();
            long batchStamp = body.i64();
            if (source == lastStamps.size()) {
                lastStamps.add(0L);
            }
            Invariant.check(
                    batchStamp > lastStamps.set(source, batchStamp) && batchStamp <= stamp,
                    "a batch is ordered once, and not before its own stamp");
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
    }

    @Override
    public void load(Decoder in) {
        lastStamps.addAll(in.list(Decoder::i64));
    }
}
