package kestrel.replication;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import kestrel.log.Cursor;
import kestrel.protocol.Venue;
import kestrel.state.Memory;
import kestrel.state.UndoLog;
import org.jspecify.annotations.Nullable;

/**
 * The read positions that are part of a replicated log's state: for a funds partition, one in each shard's log and one
 * in the ledger; for the order log, one in each partition's log. A new leader resumes reading from them, so it takes
 * each entry once.
 */
public final class FeedbackCursors {
    /** The cursors at the end of the entry with this stamp, and the venue there. The order log has none. */
    record Sample(long stamp, @Nullable Venue venue, List<Cursor> cursors) {}

    private long[] positions = new long[0];
    private int[] chains = new int[0];

    private @Nullable Memory undoneWith;
    private final UndoLog.Action putBack = this::putBack;

    // Of the last entry. Like the positions, they belong to the thread that has the machine.
    private long stamp;
    private @Nullable Venue venue;

    // The loop asks for a sample, and a machine that is at work on another thread leaves it here.
    private volatile boolean wantsSample;
    private volatile @Nullable Sample sample;

    public FeedbackCursors(List<Cursor> cursors) {
        for (int source = 0; source < cursors.size(); source++) {
            advance(source, cursors.get(source).position(), cursors.get(source).chain());
        }
    }

    /** For the cursors of a machine, which go back with it when entries are undone. */
    FeedbackCursors(List<Cursor> cursors, Memory memory) {
        this(cursors);
        undoneWith = memory;
    }

    public long position(int source) {
        return source < positions.length ? positions[source] : 0;
    }

    public Cursor cursor(int source) {
        return source < positions.length ? new Cursor(positions[source], chains[source]) : Cursor.START;
    }

    public List<Cursor> toList() {
        return IntStream.range(0, positions.length).mapToObj(this::cursor).toList();
    }

    /** See {@link BatchWriter#handOver}. */
    @Nullable
    Cursor handover(@Nullable Venue of) {
        return of == null || position(of.listing().lanes()) == 0
                ? null
                : cursor(of.listing().lanes());
    }

    /** For the thread that has the machine, when that holds whole entries. */
    void endEntry(long entryStamp, @Nullable Venue entryVenue) {
        stamp = entryStamp;
        venue = entryVenue;
        if (wantsSample) {
            leaveSample();
        }
    }

    /** For the loop. Returns a sample once its entry has committed, and null until then. */
    @Nullable
    Sample takeSample(long commitStamp, boolean isMachineIdle) {
        if (sample == null && isMachineIdle) {
            leaveSample();
        }
        Sample taken = sample;
        if (taken == null) {
            wantsSample = true;
        } else if (taken.stamp <= commitStamp) {
            dropSample();
            return taken;
        }
        return null;
    }

    /** For the loop. A sample of entries that have been undone must go, since later ones will commit with later stamps. */
    void dropSample() {
        sample = null;
    }

    private void leaveSample() {
        wantsSample = false;
        sample = new Sample(stamp, venue, toList());
    }

    void advance(int source, long bytes, int chain) {
        if (source >= positions.length) {
            int known = positions.length;
            if (undoneWith != null) {
                undoneWith.onUndo(() -> resize(known));
            }
            resize(source + 1);
        }
        if (undoneWith != null) {
            undoneWith.onUndo(
                    putBack, (long) source << Integer.SIZE | Integer.toUnsignedLong(chains[source]), positions[source]);
        }
        positions[source] += bytes;
        chains[source] = chain;
    }

    private void putBack(long sourceAndChain, long position) {
        int source = (int) (sourceAndChain >>> Integer.SIZE);
        positions[source] = position;
        chains[source] = (int) sourceAndChain;
    }

    private void resize(int sources) {
        positions = Arrays.copyOf(positions, sources);
        chains = Arrays.copyOf(chains, sources);
    }
}
