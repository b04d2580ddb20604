package kestrel.funds.splits;

import kestrel.funds.results.Lanes;
import kestrel.state.LongArray;
import kestrel.state.Memory;

/**
 * What was in flight in each lane when the partition's accounts were divided. Both halves began with the same counts in
 * {@link Lanes}, so both must count that much again as it comes back, whichever of them now has the account. A lane keeps its
 * order, so it is always the next so many requests, and the next so many movements.
 */
public final class Inheritance {
    private static final int SENT = 0;
    private static final int MOVED = 1;
    private static final int FIELDS = 2;

    private final LongArray marks;
    private final Lanes lanes;

    public Inheritance(Memory memory, Lanes lanes) {
        marks = memory.newArray(FIELDS);
        this.lanes = lanes;
    }

    public void begin(int laneCount) {
        for (int lane = 0; lane < laneCount; lane++) {
            marks.set(lane, SENT, lanes.sent(lane));
            marks.set(lane, MOVED, lanes.moved(lane));
        }
    }

    public long requestsLeft(int lane) {
        return Math.max(0, marks.get(lane, SENT) - lanes.answered(lane));
    }

    public long movementsLeft(int lane) {
        return Math.max(0, marks.get(lane, MOVED) - lanes.settled(lane));
    }
}
