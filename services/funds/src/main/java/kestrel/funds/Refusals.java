package kestrel.funds;

import java.util.Arrays;
import kestrel.protocol.Action;
import kestrel.protocol.Request;
import kestrel.state.RecordTable;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.LongHashSet;

/**
 * What this leader has lately refused of the requests marked once. A refusal shows where the request belongs in funds' own
 * order, where the client's times and ids would not. Forgetting any of it leaves only those.
 */
final class Refusals {
    private static final int MAX_ENTRIES = 1 << 16;

    /** With the ids of the orders that its key has surely first sent since. */
    private record MassCancel(long id, int session, long number, LongHashSet later) {}

    private final FundsState state;
    /** By account. */
    private final Long2LongHashMap highestIds = new Long2LongHashMap(0);
    /** By account and id, for first copies: what they had come after. */
    private final Long2LongHashMap versions = new Long2LongHashMap(0);
    /** The latest, by account and key. */
    private final Long2ObjectHashMap<MassCancel> massCancels = new Long2ObjectHashMap<>();

    private int massCancelEntries;

    Refusals(FundsState state) {
        this.state = state;
    }

    void add(Attachment from, Request request) {
        if (request.action == Action.MASS_CANCEL) {
            long key = keyOf(request.account, from.throttle.keyTag);
            MassCancel known = massCancels.get(key);
            if (known == null || known.id != request.clientOrderId) {
                massCancels.put(
                        key,
                        new MassCancel(request.clientOrderId, from.shortNumber, request.number, new LongHashSet()));
                countEntry();
            }
            return;
        }
        if (highestIds.size() >= MAX_ENTRIES) {
            // They rely on the ids that are about to be forgotten.
            massCancels.clear();
        }
        put(highestIds, request.account, Math.max(highestIds.get(request.account), request.clientOrderId));
        long version = request.resent ? 0 : versionFor(request);
        if (version != 0) {
            put(versions, keyOf(request.account, request.clientOrderId), version);
        }
    }

    /** An order that is resent, tried again, or has waited in its session's line may be from before the mass cancel. */
    void onOrderAccepted(Attachment from, Request order) {
        MassCancel known = massCancels.isEmpty() ? null : massCancels.get(keyOf(order.account, from.throttle.keyTag));
        if (known != null
                && order.options.once()
                && !order.resent
                && order.clientOrderId > highestIds.get(order.account)
                && (from.shortNumber != known.session || order.number > known.number)) {
            known.later.add(order.clientOrderId);
            countEntry();
        }
    }

    /** Leaves out the orders that the key has first sent since an earlier copy of this mass cancel was refused. */
    int[] withoutLaterOrders(Attachment from, Request massCancel, int[] orders) {
        MassCancel known = massCancels.get(keyOf(massCancel.account, from.throttle.keyTag));
        if (known == null || known.id != massCancel.clientOrderId) {
            return orders;
        }
        return Arrays.stream(orders)
                .filter(order ->
                        state.orders.isRemoving(order) || !known.later.contains(state.orders.clientOrderId(order)))
                .toArray();
    }

    /** A first copy is later than all that has been refused. A resent one need not be. */
    long highestIdBefore(Request request) {
        return request.resent ? 0 : highestIds.get(request.account);
    }

    /** Whether the copy's first came after every mass cancel and replace that covers it. */
    boolean showLatest(Request copy) {
        long version = versions.get(keyOf(copy.account, copy.clientOrderId));
        return version != 0 && version == versionFor(copy);
    }

    private long versionFor(Request request) {
        int target = request.action == Action.REPLACE ? state.orders.findTarget(request) : RecordTable.NONE;
        return state.receipts.successors.versionFor(request, target);
    }

    private void countEntry() {
        if (++massCancelEntries == MAX_ENTRIES) {
            massCancels.clear();
            massCancelEntries = 0;
        }
    }

    private static long keyOf(long account, long within) {
        return account * 0x9E37_79B9_7F4A_7C15L + within;
    }

    private static void put(Long2LongHashMap map, long key, long value) {
        if (map.size() >= MAX_ENTRIES) {
            map.clear();
        }
        map.put(key, value);
    }
}
