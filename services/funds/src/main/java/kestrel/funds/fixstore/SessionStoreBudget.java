package kestrel.funds.fixstore;

/**
 * Keeps session stores within their part of the disk budget. They are in every snapshot, of which a member holds up to three, and no consumer
 * frees them by catching up. What a client has not confirmed cannot be dropped, so it is bounded before it is made: as the room fills,
 * sessions keep less and stall sooner.
 */
final class SessionStoreBudget {
    /** Session stores are steered towards one part in this many of the budget. */
    private static final int PART = 12;

    /** A stall waits for a round trip to the client, so this many reports still flow: about 80. */
    private static final long LEAST_WINDOW_BYTES = 8 << 10;

    /** A few sessions need this much, however little they keep. */
    private static final long LEAST_CEILING_BYTES = 256 << 10;

    private final long roomBytes;
    private final long shareBytes;
    private final long ceilingBytes;

    /** Sessions must write in order to shrink, so those that a larger budget or an earlier release let grow get some more room. */
    SessionStoreBudget(long budgetBytes, long inheritedBytes) {
        roomBytes = budgetBytes / PART;
        shareBytes = roomBytes / SessionStoreCalls.KEY_PART;
        ceilingBytes = Math.max(LEAST_CEILING_BYTES, Math.max(2 * roomBytes, inheritedBytes + shareBytes));
    }

    boolean isTight(long keyBytes, long allBytes) {
        return keyBytes > shareBytes / 2 || allBytes > roomBytes / 2;
    }

    /** How much one of the key's sessions may have unconfirmed. */
    long windowBytes(long keyBytes, long allBytes, long freeMemoryBytes) {
        long free = Math.min(freeMemoryBytes, Math.min(shareBytes - keyBytes, roomBytes - allBytes));
        return Math.max(LEAST_WINDOW_BYTES, free / 4);
    }

    /** How much more {@link #allows} lets the key have. */
    long freeBytes(long keyBytes, long allBytes) {
        return Math.max(ceilingBytes - allBytes, shareBytes - keyBytes);
    }

    /** Stalling does not bound the number of sessions, nor what their Logons add. */
    boolean allows(long keyBytes, long allBytes) {
        return freeBytes(keyBytes, allBytes) >= 0;
    }
}
