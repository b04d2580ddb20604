package kestrel.funds.payouts;

import kestrel.protocol.History;
import kestrel.protocol.Rulebook;
import kestrel.protocol.Venue;
import kestrel.protocol.payout.Doubts;
import kestrel.state.LongArray;
import kestrel.state.Memory;

/**
 * Which partitions have told all their {@link Doubts}. Under the rules of 0.7.0 a partition noted only its own undone payouts, though a row
 * of the same batch may have failed in any other. So in a venue that a restore began, no partition pays until it has heard from all.
 */
final class HeardDoubts {
    /** By partition, the history in which it last told them, or zero. The first history has none to tell. */
    private final LongArray histories;

    /** By partition, the first hash of the payout log in which it did. */
    private final LongArray logs;

    HeardDoubts(Memory memory) {
        histories = memory.addedIn(Rulebook.V0_8).newArray();
        logs = memory.addedIn(Rulebook.V0_8).newArray();
    }

    void add(int partition, long history, long firstHash) {
        histories.set(partition, history);
        logs.set(partition, firstHash);
    }

    boolean lacksAny(Venue venue) {
        for (int partition = 0; mayHaveAny(venue) && partition < venue.listing().partitions(); partition++) {
            if (histories.get(partition) == 0) {
                return true;
            }
        }
        return false;
    }

    /** They are told again in each history and each log, since another partition may not have read them in the last. */
    boolean areDueFrom(int partition, Venue venue) {
        return mayHaveAny(venue)
                && (histories.get(partition) != venue.listing().history()
                        || logs.get(partition) != venue.witness().firstHash());
    }

    private static boolean mayHaveAny(Venue venue) {
        return venue.listing().history() != History.FIRST && venue.listing().partitions() > 1;
    }
}
