package kestrel.funds.operations;

import kestrel.protocol.PairState;
import kestrel.protocol.Rulebook;
import kestrel.protocol.Venue;
import kestrel.state.LongArray;
import kestrel.state.Memory;

/**
 * Replicated state that says whether the venue has been restored or promoted by force, and has not opened for trading
 * since. During that halt operators book what a restore undid, and a {@link Takeover} cancels unwatched orders.
 */
public final class Reopening {
    private static final long RESTORED = 1;
    private static final long PROMOTED = 2;

    private final LongArray awaited;
    /** Whether the venue has been given another payout log during the halt after a restore. */
    private final LongArray hasNewLog;

    public Reopening(Memory memory) {
        awaited = memory.addedIn(Rulebook.V0_5).newArray();
        hasNewLog = memory.addedIn(Rulebook.V0_8).newArray();
    }

    /** After a restore, when operators book what it undid. */
    public boolean isAwaited() {
        return awaited.get(0) == RESTORED;
    }

    /** Whether the restore may have undone payouts that the venue's witness does not have, and that operators book by hand. */
    public boolean awaitsBookings(Venue venue) {
        return isAwaited() && (!venue.witness().exists() || hasNewLog.get(0) != 0);
    }

    /** Goes after {@link #follow}. */
    public void followWitness(Venue before, Venue next) {
        boolean isNew = isAwaited()
                && before.listing().history() == next.listing().history()
                && (hasNewLog.get(0) != 0
                        || before.witness().firstHash() != next.witness().firstHash());
        if (isNew != (hasNewLog.get(0) != 0)) {
            hasNewLog.set(0, isNew ? 1 : 0);
        }
    }

    public boolean followsPromotion() {
        return awaited.get(0) == PROMOTED;
    }

    /** Whether this version of the venue would be the first since a forced promotion in which anything is not halted. */
    public boolean endsHaltOfPromotion(Venue next) {
        return followsPromotion()
                && (!next.listing().isHalted()
                        || next.listing().pairs().stream()
                                .anyMatch(pair -> pair.state() != PairState.HALTED
                                        && !pair.state().hasEnded()));
    }

    public void follow(Venue before, Venue next) {
        long cause = awaited.get(0);
        if (!next.listing().isHalted() || endsHaltOfPromotion(next)) {
            cause = 0;
        } else if (next.listing().history() != before.listing().history()) {
            cause = next.sites().live() == before.sites().live() ? RESTORED : PROMOTED;
        }
        if (cause != awaited.get(0)) {
            awaited.set(0, cause);
        }
    }
}
