package kestrel.funds;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import kestrel.protocol.Decoder;
import kestrel.protocol.LaneRecord;
import kestrel.protocol.MalformedException;
import kestrel.protocol.Reason;
import kestrel.protocol.Request;
import kestrel.protocol.SliceReader;
import kestrel.protocol.Venue;
import kestrel.state.Invariant;
import kestrel.state.ReplicatedMachine.Batch;

/** Makes the changes that a leader's {@link Recorder} wrote. */
final class Replayer {
    private static final Change[] CHANGES = Change.values();
    private static final Reason[] REASONS = Reason.values();

    private final FundsState state;
    private final List<SliceReader> slices = new ArrayList<>();
    private final BitSet startedSlices = new BitSet();
    private long resultStamp;

    Replayer(FundsState state) {
        this.state = state;
    }

    static Venue readVenue(Decoder in) {
        int version = in.u8();
        if (version != Change.FORMAT_VERSION) {
            throw new MalformedException("unknown funds format " + version);
        }
        return Venue.read(in);
    }

    void apply(Batch batch) {
        startedSlices.clear();
        resultStamp = 0;
        Decoder in = batch.body();
        while (in.hasRemaining()) {
            int code = in.u8();
            if (code >= Change.FIRST_SHARD_CODE) {
                accept(batch, code - Change.FIRST_SHARD_CODE);
            } else if (code < CHANGES.length) {
                apply(CHANGES[code], in, batch);
            } else {
                throw new MalformedException("unknown funds change " + code);
            }
        }
    }

    private void apply(Change change, Decoder in, Batch batch) {
        switch (change) {
            case CONFIGURED -> state.configure(readVenue(in));
            case ATTACHED -> state.sessions.attach(in.i64(), in.i64(), in.varint());
            case CLOSED -> state.sessions.close(in.count());
            case EVICTED -> state.sessions.evict(in.count());
            case FORGOTTEN -> state.sessions.forget(in.count(), in.varint());
            case ACCEPTED -> accept(batch, in.count());
            case DENIED -> deny(in.count(), in.varint(), in.code(REASONS), in.count());
            case RESERVE_USED -> state.orders.useReserve(in.count());
            case FILLED -> state.fill(in.count(), in.varint(), in.varint(), in.varint());
            case FEE_COLLECTED -> state.collectFee(in.count(), in.count(), in.varint());
            case RELEASED -> state.release(in.count(), in.varint());
            case ENDED -> {
                int order = in.count();
                state.end(order, state.usualRelease(order));
            }
            case ENDED_RELEASING -> state.end(in.count(), in.varint());
            case REPLACE_ENDED -> endReplace(in);
            case ORPHANED_REPLACE_ENDED -> state.endOrphanedReplace(in.count(), in.count(), in.varint());
            case RESULTS_APPLIED -> {
                int shard = in.count();
                resultStamp += in.signed();
                state.lanes.applyResults(shard, resultStamp, in.count(), in.count());
            }
            case POSTED -> state.settle(in.count(), in.count(), in.signed());
            case LEDGER_APPLIED -> state.lanes.settle(in.count(), in.count());
            case CHUNK_STARTED -> {
                state.batches.open(in.text(), in.text());
                in.skip(in.count()); // The operator's key is logged for the record only.
            }
            case TRANSFERRED -> transfer(batch, in.count(), in.count());
            case TRANSFER_FAILED -> state.batches.failRow(in.count(), in.code(REASONS));
        }
    }

    private void accept(Batch batch, int shard) {
        Request request = next(batch, shard, LaneRecord.REQUEST).request;
        state.accept(request, state.subjectOf(request));
    }

    private void deny(int session, long firstNumber, Reason reason, int count) {
        for (int i = 0; i < count; i++) {
            state.sessions.remember(session, firstNumber + i, Sessions.denied(reason));
        }
    }

    private void endReplace(Decoder in) {
        int order = in.count();
        state.orders.endReplace(order, in.flag());
        long price = in.varint();
        if (price != 0) {
            state.orders.confirm(order, price, in.varint());
        }
    }

    private void transfer(Batch batch, int transferBatch, int count) {
        for (int i = 0; i < count; i++) {
            state.transfer(transferBatch, next(batch, state.listing().transferLane(), LaneRecord.TRANSFER).transfer);
        }
    }

    private SliceReader next(Batch batch, int lane, LaneRecord expected) {
        while (slices.size() <= lane) {
            slices.add(new SliceReader());
        }
        SliceReader slice = slices.get(lane);
        if (!startedSlices.get(lane)) {
            startedSlices.set(lane);
            slice.wrap(batch.slice(lane));
        }
        LaneRecord kind = slice.next();
        while (kind == LaneRecord.PAIR) {
            kind = slice.next();
        }
        Invariant.check(kind == expected, "a batch's slices follow its body");
        return slice;
    }
}
