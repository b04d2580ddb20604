package kestrel.funds.tables;

import kestrel.protocol.Listing;
import kestrel.protocol.Rulebook;
import kestrel.state.LongArray;
import kestrel.state.Memory;

/** Whether the venue has been restored and not opened since. That is when operators book what the restore undid. */
public final class Reopening {
    private final LongArray awaited;

    public Reopening(Memory memory) {
        awaited = memory.addedIn(Rulebook.V0_5).newArray();
    }

    public boolean isAwaited() {
        return awaited.get(0) != 0;
    }

    public void follow(Listing before, Listing next) {
        boolean now = next.isHalted() && (isAwaited() || next.history() != before.history());
        if (now != isAwaited()) {
            awaited.set(0, now ? 1 : 0);
        }
    }
}
