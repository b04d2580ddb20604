package kestrel.funds;

import kestrel.protocol.Action;
import kestrel.protocol.Request;
import kestrel.state.RecordTable;
import org.agrona.collections.Long2LongHashMap;

/**
 * What this leader has lately refused of the orders and replaces marked once. That shows which side of a mass cancel or
 * replace their copies belong on, where the client's times and ids would not. Forgetting any of it leaves only those.
 */
final class Refusals {
    private static final int MAX_ENTRIES = 1 << 16;

    private final FundsState state;
    /** By account. */
    private final Long2LongHashMap highestIds = new Long2LongHashMap(0);
    /** By account and id, for first copies: what they had come after. */
    private final Long2LongHashMap versions = new Long2LongHashMap(0);

    Refusals(FundsState state) {
        this.state = state;
    }

    void add(Request request) {
        put(highestIds, request.account, Math.max(highestIds.get(request.account), request.clientOrderId));
        long version = request.resent ? 0 : versionFor(request);
        if (version != 0) {
            put(versions, keyOf(request), version);
        }
    }

    /** A first copy is later than all that has been refused, whatever its own id. A resent one need not be. */
    long highestIdUpTo(Request request) {
        return request.resent
                ? request.clientOrderId
                : Math.max(request.clientOrderId, highestIds.get(request.account));
    }

    /** Whether the copy's first came after every mass cancel and replace that covers it. */
    boolean showLatest(Request copy) {
        long version = versions.get(keyOf(copy));
        return version != 0 && version == versionFor(copy);
    }

    private long versionFor(Request request) {
        int target = request.action == Action.REPLACE ? state.orders.findTarget(request) : RecordTable.NONE;
        return state.receipts.successors.versionFor(request, target);
    }

    private static long keyOf(Request request) {
        return request.account * 0x9E37_79B9_7F4A_7C15L + request.clientOrderId;
    }

    private static void put(Long2LongHashMap map, long key, long value) {
        if (map.size() >= MAX_ENTRIES) {
            map.clear();
        }
        map.put(key, value);
    }
}
