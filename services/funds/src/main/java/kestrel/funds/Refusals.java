package kestrel.funds;

import java.util.Arrays;
import kestrel.protocol.Action;
import kestrel.protocol.Request;
import kestrel.state.RecordTable;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * What this leader has lately refused of the requests marked once. A refusal shows where the request belongs in funds' own
 * order, where the client's times and ids would not. Forgetting any of it leaves only those.
 */
final class Refusals {
    private static final int MAX_ENTRIES = 1 << 16;

    private final FundsState state;
    /** By account. */
    private final Long2LongHashMap highestIds = new Long2LongHashMap(0);
    /** By account and id, for first copies: what they had come after. */
    private final Long2LongHashMap versions = new Long2LongHashMap(0);
    /** By account and key: a refused mass cancel and every order since, each with its place in their order, by id. */
    private final Long2ObjectHashMap<Long2LongHashMap> places = new Long2ObjectHashMap<>();

    private int lastPlace;

    Refusals(FundsState state) {
        this.state = state;
    }

    void add(long keyTag, Request request) {
        if (request.action == Action.MASS_CANCEL) {
            Long2LongHashMap known =
                    places.computeIfAbsent(keyOf(request.account, keyTag), _ -> new Long2LongHashMap(0));
            if (!known.containsKey(request.clientOrderId)) {
                place(known, request);
            }
            return;
        }
        put(highestIds, request.account, Math.max(highestIds.get(request.account), request.clientOrderId));
        long version = request.resent ? 0 : versionFor(request);
        if (version != 0) {
            put(versions, keyOf(request.account, request.clientOrderId), version);
        }
    }

    void onOrderAccepted(long keyTag, Request order) {
        Long2LongHashMap known = places.isEmpty() ? null : places.get(keyOf(order.account, keyTag));
        if (known != null) {
            place(known, order);
        }
    }

    /** Leaves out the orders that the key has placed since an earlier copy of this mass cancel was refused. */
    int[] withoutLaterOrders(long keyTag, Request massCancel, int[] orders) {
        Long2LongHashMap known = places.get(keyOf(massCancel.account, keyTag));
        if (known == null || !known.containsKey(massCancel.clientOrderId)) {
            return orders;
        }
        long place = known.get(massCancel.clientOrderId);
        return Arrays.stream(orders)
                .filter(order -> state.orders.isRemoving(order) || known.get(state.orders.clientOrderId(order)) < place)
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

    private void place(Long2LongHashMap known, Request request) {
        known.put(request.clientOrderId, ++lastPlace);
        if (lastPlace == MAX_ENTRIES) {
            places.clear();
            lastPlace = 0;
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
