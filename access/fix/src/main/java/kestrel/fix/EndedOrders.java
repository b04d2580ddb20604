package kestrel.fix;

import com.paritytrading.philadelphia.fix44.FIX44Enumerations.OrdStatusValues;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import kestrel.protocol.OrderState;
import kestrel.protocol.Side;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/**
 * How the latest orders ended, for the cancels that raced with that. It is read from the reports, and so survives a move. A sweep
 * can end very many orders ahead of their cancels, so the status alone is kept for far more of them.
 */
final class EndedOrders {
    static final char UNKNOWN = OrdStatusValues.Rejected;

    private static final int MAX_WHOLE = 2048;
    private static final int STATUSES_PER_SET = 1 << 16;
    private static final char[] STATUSES = {OrdStatusValues.Filled, OrdStatusValues.Canceled, OrdStatusValues.Expired};

    /** The state's label is the last name of the order itself, or empty if that is its number. */
    record Ended(Side side, int pair, OrderState state, char status) {}

    private final SequencedMap<OrderTable.Id, Ended> latest = new LinkedHashMap<>();
    // Each member is a hash of an order's account and id, plus the place of its status.
    private LongHashSet newer = new LongHashSet();
    private LongHashSet older = new LongHashSet();

    /** Takes any report. */
    void note(Execution report) {
        if (Execution.isFinal(report.status) && report.isOfEvent()) {
            String label = report.origClOrdId.isEmpty() ? report.order.label() : report.origClOrdId;
            latest.putLast(
                    new OrderTable.Id(report.account, report.orderId),
                    new Ended(report.side, report.pair, Executions.labelled(report.order, label), report.status));
            if (latest.size() > MAX_WHOLE) {
                var oldest = latest.pollFirstEntry();
                keepStatus(hashOf(oldest.getKey().account(), oldest.getKey().order()), oldest.getValue().status);
            }
        }
    }

    @Nullable
    Ended find(long account, long id) {
        return latest.get(new OrderTable.Id(account, id));
    }

    /** Its OrdStatus, or {@link #UNKNOWN}. */
    char statusOf(long account, long id) {
        Ended ended = find(account, id);
        char status = ended == null ? statusIn(newer, hashOf(account, id)) : ended.status;
        return status == UNKNOWN ? statusIn(older, hashOf(account, id)) : status;
    }

    /** Of the statuses, which {@link #shrink} gives back. */
    long heldBytes() {
        return (long) Long.BYTES * (newer.capacity() + older.capacity());
    }

    void shrink() {
        newer = new LongHashSet();
        older = new LongHashSet();
    }

    void clear() {
        latest.clear();
        shrink();
    }

    private void keepStatus(long hash, char status) {
        if (newer.size() == STATUSES_PER_SET) {
            LongHashSet spare = older;
            older = newer;
            newer = spare;
            newer.clear();
        }
        for (int place = 0; place < STATUSES.length; place++) {
            var _ = STATUSES[place] == status ? newer.add(hash + place) : newer.remove(hash + place);
        }
    }

    private static char statusIn(LongHashSet set, long hash) {
        for (int place = 0; place < STATUSES.length; place++) {
            if (set.contains(hash + place)) {
                return STATUSES[place];
            }
        }
        return UNKNOWN;
    }

    private static long hashOf(long account, long id) {
        return (id + account * 0x9E37_79B9_7F4A_7C15L) << 2;
    }
}
