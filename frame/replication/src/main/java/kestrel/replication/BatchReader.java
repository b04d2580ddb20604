package kestrel.replication;

import java.util.ArrayList;
import java.util.List;
import kestrel.protocol.Decoder;
import kestrel.protocol.History;
import kestrel.protocol.MalformedException;
import kestrel.state.ReplicatedMachine;

/** Reads what a {@link BatchWriter} wrote. */
public final class BatchReader implements ReplicatedMachine.Batch {
    static final int MAX_LANES = 4096;

    /** Among the feedback cursors, after those of {@link PartitionDependencies}: the number of the history that the entry begins. */
    static final int HISTORY_SOURCE = MAX_LANES + 3;

    private final List<Decoder> slices = new ArrayList<>();
    private final Decoder directory = new Decoder();
    private Decoder body = new Decoder();
    private long epoch;
    private long begunHistory;
    private long reliesOnAll;
    private long reliesOnFirst;

    /** Narrows a payload to one lane's slice, reading only the directory. Returns false if it has none. */
    public static boolean narrow(Decoder payload, int lane) {
        payload.varint();
        payload.varint();
        int before = 0;
        int length = 0;
        for (int left = payload.count(); left > 0; left--) {
            int listed = payload.count();
            int bytes = payload.count();
            before += listed < lane ? bytes : 0;
            length = listed == lane ? bytes : length;
            if (listed > lane && length == 0) {
                return false;
            }
        }
        payload.skip(before);
        payload.wrap(payload.array(), payload.skip(length), length);
        return length > 0;
    }

    /** Reads a batch, and moves the feedback cursors as it says. */
    public BatchReader read(Decoder payload, FeedbackCursors cursors) {
        epoch = payload.varint();
        payload.varint();
        int count = payload.count();
        directory.wrap(payload.array(), payload.offset(), payload.remaining());
        int previous = -1;
        for (int left = count; left > 0; left--) {
            int lane = payload.count();
            if (lane <= previous) {
                throw new MalformedException("a batch's lanes are out of order");
            }
            previous = lane;
            payload.count();
        }
        for (int lane = 0; lane < slices.size(); lane++) {
            slices.get(lane).skip(slices.get(lane).remaining());
        }
        for (int left = count; left > 0; left--) {
            Decoder slice = slice(directory.count());
            int length = directory.count();
            slice.wrap(payload.array(), payload.skip(length), length);
        }
        begunHistory = History.UNKNOWN;
        reliesOnAll = PartitionDependencies.NONE;
        reliesOnFirst = PartitionDependencies.NONE;
        for (int left = payload.count(); left > 0; left--) {
            int source = payload.count();
            long value = payload.varint();
            int chain = payload.i32();
            if (source == PartitionDependencies.ALL.source()) {
                reliesOnAll = Math.max(reliesOnAll, value);
            } else if (source == PartitionDependencies.FIRST.source()) {
                reliesOnFirst = Math.max(reliesOnFirst, value);
            } else if (source == HISTORY_SOURCE) {
                begunHistory = value;
            } else {
                cursors.advance(bounded(source), value, chain);
            }
        }
        body = payload;
        return this;
    }

    @Override
    public Decoder body() {
        return body;
    }

    @Override
    public Decoder slice(int lane) {
        while (slices.size() <= bounded(lane)) {
            slices.add(new Decoder());
        }
        return slices.get(lane);
    }

    /** No lane from this one up has a slice. */
    public int laneLimit() {
        return slices.size();
    }

    /** A stamp, or {@link PartitionDependencies#NONE}. */
    public long relies(PartitionDependencies on) {
        return on == PartitionDependencies.ALL ? reliesOnAll : reliesOnFirst;
    }

    /** {@link History#UNKNOWN} for all but a restore's first entry in each log. Releases up to 0.4.0 did not say. */
    public long begunHistory() {
        return begunHistory;
    }

    @Override
    public boolean beginsHistory() {
        return begunHistory != History.UNKNOWN;
    }

    long epoch() {
        return epoch;
    }

    private static int bounded(int lane) {
        if (lane > MAX_LANES) {
            throw new MalformedException("a batch names lane " + lane);
        }
        return lane;
    }
}
