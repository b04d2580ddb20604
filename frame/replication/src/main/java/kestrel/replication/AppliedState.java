package kestrel.replication;

import java.util.ArrayDeque;
import java.util.Objects;
import kestrel.log.Block;
import kestrel.log.Cursor;
import kestrel.log.Entry;
import kestrel.log.Log;
import kestrel.log.Restored;
import kestrel.log.SnapshotHeader;
import kestrel.platform.OffloadThread;
import kestrel.platform.SpareThread;
import kestrel.protocol.Venue;
import kestrel.replication.consensus.ReplicatedLog;
import kestrel.state.Invariant;
import kestrel.state.Memory;
import kestrel.state.ReplicatedMachine;
import org.jspecify.annotations.Nullable;

/**
 * A member's machine, and the place in the log that it has reached. The offload thread may be applying the entries after that.
 *
 * <p>Invariants:
 *
 * <ul>
 *   <li>The machine holds exactly the log's entries up to {@link #position}, once the offload thread is idle and no batch is open.
 *   <li>Every entry that it holds beyond the commit can be undone. The memory's {@link kestrel.state.UndoLog} checks that.
 * </ul>
 */
final class AppliedState {
    private static final int PIECES_AHEAD = 2;

    final ReplicatedMachine machine;
    final Memory memory;
    final FeedbackCursors feedback;
    private final OffloadThread offloadThread;
    private final Entry entry = new Entry();
    private final ArrayDeque<Applier> running = new ArrayDeque<>();
    private final ArrayDeque<Applier> unused = new ArrayDeque<>();
    private long position;
    private int chain;
    private long stamp;
    private long epoch;
    private @Nullable Venue venue;
    private @Nullable Cursor handover;

    AppliedState(Restored<ReplicatedMachine> restored, OffloadThread offloadThread) {
        this.offloadThread = offloadThread;
        machine = restored.machine();
        memory = restored.memory();
        SnapshotHeader header = restored.header();
        feedback = new FeedbackCursors(header.inputs(), memory);
        reach(header.output().position(), header.output().chain(), header.stamp(), header.epoch(), machine.venue());
        handover = feedback.handover(venue);
        feedback.endEntry(stamp, venue);
    }

    long position() {
        return position;
    }

    /** How far the machine will be once what it has been given is applied. */
    long givenUpTo() {
        return running.isEmpty() ? position : running.getLast().end;
    }

    long stamp() {
        return stamp;
    }

    /** As of {@link #position}. */
    @Nullable
    Venue venue() {
        return venue;
    }

    /** Where the entry starts at which this partition left the lanes to the order log, or null if it has not. */
    @Nullable
    Cursor handover() {
        return handover;
    }

    /** For a leader that logs its handover in the next entry. Returns where that starts. */
    Cursor handOver() {
        feedback.advance(Objects.requireNonNull(venue).listing().lanes(), position, chain);
        handover = new Cursor(position, chain);
        return handover;
    }

    /** Notes what the offload thread has finished, and returns whether it could take more. */
    boolean hasRoom() {
        while (!running.isEmpty() && offloadThread.hasEnded(running.getFirst().ticket)) {
            Applier done = running.removeFirst();
            reach(done.end, done.chain, done.stamp, done.epoch, done.venue);
            handover = done.handover;
            unused.push(done);
        }
        return running.size() < PIECES_AHEAD;
    }

    /**
     * Has about {@code bytes} more of the entries before {@code limit} applied. Returns false if the next one cannot be read,
     * with all before it applied. Those after {@code commitStamp} can be undone.
     */
    boolean apply(Log log, long limit, long commitStamp, int bytes, SpareThread spareThread) {
        Applier piece = unused.isEmpty() ? new Applier(machine, feedback, memory.undoLog()) : unused.pop();
        piece.end = givenUpTo();
        piece.chain = running.isEmpty() ? chain : running.getLast().chain;
        piece.stampBefore = running.isEmpty() ? stamp : running.getLast().stamp;
        piece.commitStamp = commitStamp;
        piece.spareThread = spareThread;
        long end = Math.min(limit, piece.end + bytes);
        for (Block block; piece.end < end && (block = log.readNow(piece.end, piece.chain)) != null; ) {
            piece.add(entry.read(block, piece.end));
        }
        boolean read = piece.end >= end;
        if (piece.isEmpty()) {
            unused.push(piece);
        } else {
            running.add(piece);
            piece.ticket = offloadThread.run(OffloadThread.Task.BACKGROUND, piece);
        }
        if (!read) {
            offloadThread.drain();
        }
        hasRoom();
        return read;
    }

    /** Puts the machine back to the end of a log that has just been cut. */
    void undoToEndOf(ReplicatedLog log) {
        offloadThread.drain();
        hasRoom();
        Invariant.check(position > log.log.end(), "only entries that the log has dropped are undone");
        memory.undoLog().undoAfter(log.lastStamp());
        reach(log.log.end(), log.log.endChain(), log.lastStamp(), log.lastLoggedEpoch(), machine.venue());
        handover = feedback.handover(venue);
        feedback.endEntry(stamp, venue);
        feedback.dropSample();
    }

    /** The cursors as of some recent entry that has committed, or null if there are none yet. It never waits for the machine. */
    FeedbackCursors.@Nullable Sample committedCursors(long commitStamp) {
        return feedback.takeSample(commitStamp, offloadThread.isIdle());
    }

    /** For a leader whose machine is idle. Returns what it then holds for undoing later entries. */
    long forgetUndoUpTo(long commitStamp) {
        memory.undoLog().forgetUpTo(commitStamp);
        return memory.undoLog().bytes();
    }

    /** Records an entry whose effects the machine already has. */
    void reach(long newPosition, int newChain, long newStamp, long newEpoch, @Nullable Venue newVenue) {
        position = newPosition;
        chain = newChain;
        stamp = newStamp;
        epoch = newEpoch;
        venue = newVenue;
    }

    /** The caller has the machine to itself until it next applies. */
    Restored<ReplicatedMachine> capture() {
        offloadThread.drain();
        hasRoom();
        return new Restored<>(
                machine, memory, new SnapshotHeader(new Cursor(position, chain), stamp, feedback.toList(), epoch));
    }
}
