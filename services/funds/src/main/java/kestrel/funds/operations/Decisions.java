package kestrel.funds.operations;

import static kestrel.state.RecordTable.NONE;

import java.util.function.LongPredicate;
import kestrel.protocol.Rulebook;
import kestrel.protocol.operate.ReverseTrade;
import kestrel.state.LongArray;
import kestrel.state.Memory;
import kestrel.state.RecordTable;

/**
 * Makes operators' actions idempotent: remembers the outcome of the latest ones, by key and id, so that a retry gets
 * the same answer. It also remembers for good which trades have been reversed, so that none is reversed twice.
 */
public final class Decisions {
    public static final long UNDECIDED = -1;
    public static final int REMEMBERED = 1 << 16;
    private static final int VERSION = 0;

    private final RecordTable decisions;
    /** The count of decisions, and then a ring of their slots. */
    private final LongArray venuesRing;
    /** The same for firms' keys, which could otherwise make funds forget the venue's decisions. */
    private final LongArray firmsRing;

    private final LongPredicate isOfFirm;

    private final RecordTable reversed;

    /** The predicate takes a key's tag. */
    public Decisions(Memory memory, LongPredicate isOfFirm) {
        this.isOfFirm = isOfFirm;
        firmsRing = memory.addedIn(Rulebook.V0_6).newArray();
        decisions = memory.newTable(VERSION + 1);
        venuesRing = memory.newArray();
        reversed = memory.newTable(0);
    }

    /** The venue version that the operation made, {@code DECLINED} or {@link #UNDECIDED}. */
    public long find(long keyTag, long operationId) {
        int slot = decisions.find(keyTag, operationId);
        return slot == NONE ? UNDECIDED : decisions.get(slot, VERSION);
    }

    public void remember(long keyTag, long operationId, long version) {
        LongArray ring = isOfFirm.test(keyTag) ? firmsRing : venuesRing;
        int place = 1 + (int) (ring.add(0, 1) % REMEMBERED);
        if (ring.get(place) != NONE) {
            decisions.remove((int) ring.get(place));
        }
        int slot = decisions.insert(keyTag, operationId);
        decisions.set(slot, VERSION, version);
        ring.set(place, slot);
    }

    public boolean isReversed(ReverseTrade trade) {
        return reversed.find(trade.pair(), trade.tradeSeq()) != NONE;
    }

    public void markReversed(ReverseTrade trade) {
        reversed.insert(trade.pair(), trade.tradeSeq());
    }
}
