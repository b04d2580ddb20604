package kestrel.funds.sessions;

import java.util.BitSet;
import kestrel.state.Memory;
import kestrel.state.UndoLog;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * An index of which blocks of remembered answers each session has in {@link Sessions}. Freeing them then costs only
 * what is there, however far apart a client's request numbers are. It is not part of the replicated state.
 */
final class HeldBlocks {
    /** A ring of more blocks than one session's window spans. */
    private static final int MASK = (1 << 13) - 1;

    private final Int2ObjectHashMap<BitSet> rings = new Int2ObjectHashMap<>();

    private final Memory memory;
    private final UndoLog.Action flipBack =
            (session, block) -> ringOf((int) session).flip((int) block & MASK);

    HeldBlocks(Memory memory) {
        this.memory = memory;
    }

    void add(int session, long block) {
        set(session, block, true);
    }

    void remove(int session, long block) {
        set(session, block, false);
    }

    /** The first from a block that is not above any that the session holds, or the largest long. */
    long first(int session, long from) {
        BitSet ring = rings.get(session);
        if (ring == null || ring.isEmpty()) {
            return Long.MAX_VALUE;
        }
        int start = (int) from & MASK;
        int bit = ring.nextSetBit(start);
        return from + (((bit < 0 ? ring.nextSetBit(0) : bit) - start) & MASK);
    }

    private void set(int session, long block, boolean isHeld) {
        BitSet ring = ringOf(session);
        if (ring.get((int) block & MASK) != isHeld) {
            memory.onUndo(flipBack, session, block);
            ring.flip((int) block & MASK);
        }
    }

    private BitSet ringOf(int session) {
        return rings.computeIfAbsent(session, _ -> new BitSet());
    }
}
