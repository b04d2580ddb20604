package kestrel.replication;

import kestrel.log.Cursor;
import kestrel.log.Entry;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Venue;
import kestrel.state.ReplicatedMachine;
import org.jspecify.annotations.Nullable;

/** Applies a copy of some entries of the funds log, perhaps on another thread. It is used again once it has ended. */
final class Applier implements Runnable {
    private final ReplicatedMachine machine;
    private final FeedbackCursors feedback;
    private final Encoder entries = new Encoder();
    private final Decoder reader = new Decoder();
    private final Decoder payload = new Decoder();
    private final BatchReader batch = new BatchReader();

    long ticket;

    // Of the last entry.
    long end;
    int chain;
    long stamp;
    long epoch;

    @Nullable
    Venue venue;

    @Nullable
    Cursor handover;

    Applier(ReplicatedMachine machine, FeedbackCursors feedback) {
        this.machine = machine;
        this.feedback = feedback;
    }

    boolean isEmpty() {
        return entries.isEmpty();
    }

    void add(Entry entry) {
        end = entry.end();
        chain = entry.chain();
        stamp = entry.stamp();
        entries.i64(stamp).varint(entry.payload().remaining()).raw(entry.payload());
    }

    @Override
    public void run() {
        reader.wrap(entries);
        while (reader.hasRemaining()) {
            machine.apply(reader.i64(), batch.read(reader.blob(payload), feedback));
        }
        entries.clear();
        epoch = batch.epoch();
        venue = machine.venue();
        handover = feedback.handover(venue);
    }
}
