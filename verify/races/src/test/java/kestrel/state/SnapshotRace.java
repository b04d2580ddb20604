package kestrel.state;

import org.openjdk.jcstress.annotations.Actor;
import org.openjdk.jcstress.annotations.Expect;
import org.openjdk.jcstress.annotations.JCStressTest;
import org.openjdk.jcstress.annotations.Outcome;
import org.openjdk.jcstress.annotations.State;
import org.openjdk.jcstress.infra.results.JJ_Result;

/** The machine changes two rows while the snapshot's thread copies their chunk. */
@JCStressTest
@Outcome(id = "1, 2", expect = Expect.ACCEPTABLE, desc = "The copy has the rows as they were when the snapshot began.")
@Outcome(expect = Expect.FORBIDDEN, desc = "A later change is in the snapshot.")
@State
public class SnapshotRace {
    private static final int ROW_SHIFT = 6;
    private static final int LAST = (1 << ROW_SHIFT) - 1;
    private static final LongArray SHAPE = new Memory().newArray();

    private final Chunks source = new Chunks();
    private final long chunk = source.take((LAST + 1) * Long.BYTES, false);
    private final long row = chunk + Handles.rights(0, LAST + 1);
    private final long[] copy = new long[LAST + 1];
    private final FrozenArray frozen;

    public SnapshotRace() {
        LongArray.setField(row, 0, 1);
        LongArray.setField(row, LAST, 2);
        SavedRows undo = new SavedRows();
        // Making its first block would keep the machine out of the race.
        undo.add(chunk, 0, 1, SavedRows.END);
        undo.clear();
        frozen = new FrozenArray(SHAPE, new long[] {chunk}, ROW_SHIFT, new long[1], undo);
    }

    @Actor
    public void machine() {
        frozen.save(LAST);
        LongArray.setField(row, LAST, 20);
        frozen.save(0);
        LongArray.setField(row, 0, 10);
    }

    @Actor
    public void sweeper(JJ_Result result) {
        frozen.copy(0, copy);
        result.r1 = copy[0];
        result.r2 = copy[LAST];
    }
}
