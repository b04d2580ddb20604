package kestrel.funds.retries;

import static kestrel.state.RecordTable.NONE;

import kestrel.state.LongArray;
import kestrel.state.Memory;
import kestrel.state.RecordTable;

/**
 * How many rows or orders each of the latest calls has dealt with. A client sends a call again after a failover or a refusal, and
 * the answer must count what its earlier copies did. Only calls whose ids are unique are here.
 */
public final class CallCounts {
    /** A call is sent again within seconds. One that has been dropped is counted as if it were new. */
    static final int MAX_CALLS = 1 << 14;

    private static final int COUNT = 0;

    /** By the key's tag and the call's id. */
    private final RecordTable counts;

    /** The slots of {@link #counts}, as a ring in the order of their making. */
    private final LongArray ring;

    private final LongArray made;

    public CallCounts(Memory memory) {
        counts = memory.newTable(COUNT + 1);
        ring = memory.newArray();
        made = memory.newArray();
    }

    public long of(long keyTag, long callId) {
        int slot = counts.find(keyTag, callId);
        return slot == NONE ? 0 : counts.get(slot, COUNT);
    }

    public void add(long keyTag, long callId, long count) {
        int slot = counts.find(keyTag, callId);
        if (slot == NONE) {
            int place = (int) ((made.add(0, 1) - 1) % MAX_CALLS);
            if (ring.get(place) != NONE) {
                counts.remove((int) ring.get(place));
            }
            slot = counts.insert(keyTag, callId);
            ring.set(place, slot);
        }
        counts.add(slot, COUNT, count);
    }
}
