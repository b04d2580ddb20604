package kestrel.replication;

import kestrel.log.Cursor;
import kestrel.log.Entry;
import kestrel.platform.SpareThread;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Venue;
import kestrel.state.ReplicatedMachine;
import kestrel.state.UndoLog;
import org.jspecify.annotations.Nullable;

/**
 * A task that applies a run of funds log entries to a member's state machine, and keeps undo records for those that
 * have not committed. It holds a copy of the entries, so it can run on another thread while the log grows. It is reused
 * once it has ended.
 */
final class Applier implements Runnable {
    private final ReplicatedMachine machine;
    private final FeedbackCursors feedback;
    private final UndoLog undoLog;
    private final Encoder entries = new Encoder();
    private final Decoder reader = new Decoder();
    private final Decoder payload = new Decoder();
    private final BatchReader batch = new BatchReader();

    long ticket;
    SpareThread spareThread = SpareThread.NONE;
    /** Of the entry before its first. */
    long stampBefore;
    /** The entries after this stamp may yet be dropped. */
    long commitStamp = Long.MAX_VALUE;

    // Of the last entry.
    long end;
    int chain;
    long stamp;
    long epoch;

    @Nullable
    Venue venue;

    @Nullable
    Cursor handover;

    Applier(ReplicatedMachine machine, FeedbackCursors feedback, UndoLog undoLog) {
        this.undoLog = undoLog;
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
        machine.useSpareThread(spareThread::offer, spareThread::await);
        reader.wrap(entries);
        undoLog.forgetUpTo(commitStamp);
        for (long before = stampBefore; reader.hasRemaining(); ) {
            long next = reader.i64();
            boolean isFinal = next <= commitStamp;
            if (isFinal) {
                undoLog.stop();
            } else {
                undoLog.start(before);
            }
            machine.apply(next, batch.read(reader.blob(payload), feedback));
            if (!isFinal) {
                undoLog.endEntry(next);
            }
            before = next;
        }
        entries.clear();
        epoch = batch.epoch();
        venue = machine.venue();
        handover = feedback.handover(venue);
        feedback.endEntry(stamp, venue);
    }
}
