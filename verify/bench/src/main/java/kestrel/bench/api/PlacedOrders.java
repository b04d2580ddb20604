package kestrel.bench.api;

import kestrel.protocol.funds.OpenOrder;
import kestrel.protocol.ledger.LedgerTrade;
import org.agrona.collections.Long2LongHashMap;

/**
 * Translates the order ids in the venue's listings and ledger back to those that the benchmark generated, for the
 * checker. They differ for FIX orders, which the venue knows by a hash of the ClOrdID. An id that no session can
 * account for stays as it is, for the checker to find.
 */
public final class PlacedOrders {
    private static final long NONE = 0;

    private final ClOrdIds hashing = new ClOrdIds();
    private final Long2LongHashMap traded = new Long2LongHashMap(NONE);

    public OpenOrder asSent(OpenOrder listed) {
        String label = listed.state().label();
        if (!ClOrdIds.isText(label) || hashing.hashOf(ClOrdIds.orderOf(label)) != listed.clientOrderId()) {
            return listed;
        }
        return new OpenOrder(
                listed.account(),
                ClOrdIds.orderOf(label),
                listed.pair(),
                listed.side(),
                listed.state(),
                listed.expiresAt(),
                listed.firstTradeSeq());
    }

    /** Call it for each FIX order that has traded, before {@link #asSent(LedgerTrade, Runnable)}. */
    public void addTraded(long order) {
        traded.put(hashing.hashOf(order), order);
    }

    /** The trade has the generator's ids while the action runs. The ledger's reader needs its own back for the next. */
    public void asSent(LedgerTrade trade, Runnable action) {
        long maker = trade.makerOrder;
        long taker = trade.takerOrder;
        trade.makerOrder = traded.getOrDefault(maker, maker);
        trade.takerOrder = traded.getOrDefault(taker, taker);
        action.run();
        trade.makerOrder = maker;
        trade.takerOrder = taker;
    }
}
