package kestrel.state;

import static kestrel.state.RecordTable.NONE;

import kestrel.protocol.OrderState;
import kestrel.protocol.Rulebook;

/**
 * What the open orders that have traded have beyond an order's record, by account and client order id. Few do, so an order that
 * never trades, or fills at once, is spared these fields.
 */
public final class PartFills {
    private static final int VALUE = 0;
    private static final int FIRST_TRADE = 1;
    private static final int FIELDS = 2;

    private final RecordTable rows;

    /** A sweep fills one order again and again. Only ever a guess, and so no part of the state. */
    private int lastFilled;

    public PartFills(Memory memory) {
        rows = memory.addedIn(Rulebook.V0_6).newTable(FIELDS);
    }

    /** See {@link OrderState#filledValue}. */
    public long value(long account, long clientOrderId, long filled) {
        return filled == 0 ? 0 : rows.get(rows.find(account, clientOrderId), VALUE);
    }

    /** Returns the order's value with this fill. */
    public long addFill(long account, long clientOrderId, long filledBefore, long price, long lots) {
        int row = rows.find(account, clientOrderId, lastFilled);
        row = row != NONE ? row : rows.insert(account, clientOrderId);
        lastFilled = row;
        long value = OrderState.valueAfter(filledBefore, rows.get(row, VALUE), price, lots);
        rows.set(row, VALUE, value);
        return value;
    }

    /** See {@link kestrel.protocol.funds.OpenOrder#firstTradeSeq}. Only funds sets it. */
    public long firstTrade(long account, long clientOrderId, long filled) {
        return filled == 0 ? 0 : rows.get(rows.find(account, clientOrderId), FIRST_TRADE);
    }

    public void setFirstTrade(long account, long clientOrderId, long tradeSeq) {
        rows.set(rows.findOrInsert(account, clientOrderId), FIRST_TRADE, tradeSeq);
    }

    public void remove(long account, long clientOrderId) {
        int row = rows.find(account, clientOrderId);
        if (row != NONE) {
            rows.remove(row);
        }
    }
}
