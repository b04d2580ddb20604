package kestrel.funds.shares;

import kestrel.protocol.Rulebook;
import kestrel.state.Memory;
import kestrel.state.RecordTable;

/**
 * Counts each key's recent receipts (the records that make retries safe) in a sliding window, so that one key cannot
 * take all the room for them. The window is about the shortest time for which a receipt is kept, in the seconds of
 * receipts' dates.
 */
public final class ReceiptShares {
    /** Receipts are counted this many at a time, so that the log hardly grows. */
    public static final int STEP = 64;

    private static final int SECONDS_PER_PART = 4;

    // A row is a ring of counts, one for each part of the window, and then the number of the latest part.
    private static final int PARTS = 16;
    private static final int LATEST = PARTS;

    private final RecordTable byKey;

    public ReceiptShares(Memory memory) {
        byKey = memory.addedIn(Rulebook.V0_6).newTable(LATEST + 1);
    }

    public long countAt(long keyTag, long seconds) {
        int row = byKey.find(keyTag, 0);
        long latest = byKey.get(row, LATEST);
        long count = 0;
        for (long part = Math.max(latest, seconds / SECONDS_PER_PART) - PARTS + 1; part <= latest; part++) {
            count += byKey.get(row, Math.floorMod(part, PARTS));
        }
        return count;
    }

    public void addStep(long keyTag, long seconds) {
        int row = byKey.findOrInsert(keyTag, 0);
        long latest = byKey.get(row, LATEST);
        long now = Math.max(latest, seconds / SECONDS_PER_PART);
        for (long part = Math.max(latest, now - PARTS) + 1; part <= now; part++) {
            byKey.set(row, Math.floorMod(part, PARTS), 0);
        }
        byKey.set(row, LATEST, now);
        byKey.add(row, Math.floorMod(now, PARTS), STEP);
    }
}
