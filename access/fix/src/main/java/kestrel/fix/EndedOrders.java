package kestrel.fix;

import com.paritytrading.philadelphia.fix44.FIX44Enumerations.OrdStatusValues;
import org.agrona.collections.Long2LongHashMap;

/**
 * Remembers the final OrdStatus of a FIX session's latest orders, for the reject of a cancel that came too late. A
 * shard forgets an order as it ends, so it cannot say. This is rebuilt from the session's stored reports, and so
 * survives a move to another gateway.
 */
final class EndedOrders {
    static final char UNKNOWN = OrdStatusValues.Rejected;

    /** A sweep can end very many orders ahead of their cancels. */
    private static final int ORDERS_PER_MAP = 1 << 16;

    /** So many orders enter the map together, so that their cache misses overlap. */
    private static final int GROUP = 32;

    /** The key and the status of each order that has yet to enter the map. */
    private long[] waiting = {};

    private int waitingWords;

    // By a hash of account and id.
    private Long2LongHashMap newer = new Long2LongHashMap(UNKNOWN);
    private Long2LongHashMap older = new Long2LongHashMap(UNKNOWN);

    /** Takes any report. A level's id is its quote's, which an order may have too. */
    void note(Execution report) {
        if (!Execution.isFinal(report.status) || !report.isOfEvent() || report.level) {
            return;
        }
        if (waiting.length == 0) {
            waiting = new long[2 * GROUP];
        }
        waiting[waitingWords++] = hashOf(report.account, report.orderId);
        waiting[waitingWords++] = report.status;
        if (waitingWords == waiting.length) {
            enterWaiting();
        }
    }

    /** Its OrdStatus, or {@link #UNKNOWN}. */
    char statusOf(long account, long id) {
        enterWaiting();
        long status = newer.get(hashOf(account, id));
        return (char) (status == UNKNOWN ? older.get(hashOf(account, id)) : status);
    }

    long heldBytes() {
        return 2L * Long.BYTES * (newer.capacity() + older.capacity());
    }

    void clear() {
        waitingWords = 0;
        newer = new Long2LongHashMap(UNKNOWN);
        older = new Long2LongHashMap(UNKNOWN);
    }

    private void enterWaiting() {
        for (int at = 0; at < waitingWords; at += 2) {
            if (newer.size() == ORDERS_PER_MAP) {
                Long2LongHashMap spare = older;
                older = newer;
                newer = spare;
                newer.clear();
            }
            newer.put(waiting[at], waiting[at + 1]);
        }
        waitingWords = 0;
    }

    private static long hashOf(long account, long id) {
        return id + account * 0x9E37_79B9_7F4A_7C15L;
    }
}
