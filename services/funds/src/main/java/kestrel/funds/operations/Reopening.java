package kestrel.funds.operations;

import kestrel.protocol.PairState;
import kestrel.protocol.Rulebook;
import kestrel.protocol.Venue;
import kestrel.state.LongArray;
import kestrel.state.Memory;

/** Whether the venue has begun a new history, and not opened since. */
public final class Reopening {
    private static final long RESTORED = 1;
    private static final long PROMOTED = 2;

    private final LongArray awaited;

    public Reopening(Memory memory) {
        awaited = memory.addedIn(Rulebook.V0_5).newArray();
    }

    /** After a restore, when operators book what it undid. */
    public boolean isAwaited() {
        return awaited.get(0) == RESTORED;
    }

    public boolean followsPromotion() {
        return awaited.get(0) == PROMOTED;
    }

    public void follow(Venue before, Venue next) {
        long cause = awaited.get(0);
        if (!next.listing().isHalted()
                || (cause == PROMOTED
                        && next.listing().pairs().stream()
                                .anyMatch(pair -> pair.state() != PairState.HALTED
                                        && !pair.state().hasEnded()))) {
            cause = 0;
        } else if (next.listing().history() != before.listing().history()) {
            cause = next.sites().live() == before.sites().live() ? RESTORED : PROMOTED;
        }
        if (cause != awaited.get(0)) {
            awaited.set(0, cause);
        }
    }
}
