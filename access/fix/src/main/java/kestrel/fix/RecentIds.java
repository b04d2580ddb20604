package kestrel.fix;

/**
 * The OrderIDs of a session's latest reports. A stored report leaves out an id that its ClOrdID gives, and this spares hashing that
 * again as the report is sent. It is only a hint: a report that is not here gets its id from the hash.
 */
final class RecentIds {
    private static final int MAX_REPORTS = 1 << 12;

    /** By the low bits of its MsgSeqNum: where a report starts in the session store, and then its id. */
    private long[] entries = new long[2];

    /** It grows if a report that is not yet durable would lose its place. */
    void add(long seq, long position, long orderId, long durable) {
        if (entries[placeOf(seq)] >= durable && entries.length < 2 * MAX_REPORTS) {
            entries = new long[2 * entries.length];
        }
        int place = placeOf(seq);
        entries[place] = position;
        entries[place + 1] = orderId;
    }

    /** Zero if the report is not here. */
    long of(long seq, long position) {
        int place = placeOf(seq);
        return entries[place] == position ? entries[place + 1] : 0;
    }

    private int placeOf(long seq) {
        return (int) (2 * seq) & (entries.length - 1);
    }
}
