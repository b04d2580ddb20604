package kestrel.funds;

import kestrel.protocol.Action;
import kestrel.protocol.Request;

/**
 * Pulls the records that coming work needs into the processor's cache, and changes nothing. Funds spends most of its
 * time on cache misses: in a tight loop of lookups they overlap, while in the real work each waits for the one before.
 */
final class Prefetch {
    /** Keys gathered before they are looked up. */
    static final int GROUP = 64;

    private final FundsState state;
    private final long[] orderKeys = new long[2 * GROUP];
    private final long[] balanceKeys = new long[2 * GROUP];
    private int orderWords;
    private int balanceWords;

    /** Keeps the compiler from dropping the lookups. */
    long slotSum;

    Prefetch(FundsState state) {
        this.state = state;
    }

    /** What deciding the request looks up. It need not be valid. */
    void request(Request request) {
        order(request.account, request.clientOrderId);
        if (request.action == Action.REPLACE) {
            order(request.account, request.target);
        } else if (request.action == Action.NEW && state.isListed(request.pair)) {
            balance(request.account, state.pair(request.pair).paidAsset(request.side));
        }
    }

    private void order(long account, long clientOrderId) {
        orderKeys[orderWords++] = account;
        orderKeys[orderWords++] = clientOrderId;
        if (orderWords == orderKeys.length) {
            fetch();
        }
    }

    void balance(long account, int asset) {
        balanceKeys[balanceWords++] = account;
        balanceKeys[balanceWords++] = asset;
        if (balanceWords == balanceKeys.length) {
            fetch();
        }
    }

    void fetch() {
        long sum = 0;
        for (int at = 0; at < orderWords; at += 2) {
            sum += state.orders.find(orderKeys[at], orderKeys[at + 1]);
        }
        for (int at = 0; at < balanceWords; at += 2) {
            sum += state.balances.find(balanceKeys[at], (int) balanceKeys[at + 1]);
        }
        slotSum += sum;
        orderWords = 0;
        balanceWords = 0;
    }
}
