package kestrel.funds.orders;

import static kestrel.state.RecordTable.NONE;

import kestrel.protocol.Conditions;
import kestrel.protocol.Pair;
import kestrel.protocol.Request;
import kestrel.state.LongArray;
import kestrel.state.Memory;
import kestrel.state.RecordTable;

/**
 * The {@link Conditions} (stop price, trail, displayed size) of those {@link Orders} that are icebergs or have yet to
 * be triggered. They have a table of their own, so that a plain order's row stays small and never looks here.
 */
public final class OrderConditions {
    // As the order was accepted, or as its shard last confirmed them.
    private static final int TRIGGER = 0;
    private static final int IS_OCO = 1;
    private static final int STOP_LIMIT_PRICE = 2;
    private static final int MAX_SPEND = 3;

    private static final int DISPLAY_LOTS = 4;

    /** As the last accepted replace would leave it. */
    private static final int ASKED_STOP_LIMIT_PRICE = 5;

    private final Orders orders;
    private final RecordTable rows;
    private final LongArray icebergs;

    public OrderConditions(Memory memory, Orders orders) {
        this.orders = orders;
        rows = memory.newTable(ASKED_STOP_LIMIT_PRICE + 1);
        icebergs = memory.newArray();
    }

    public long icebergs() {
        return icebergs.get(0);
    }

    /** Whether the order is a stop that is on no book. */
    public boolean waits(int order) {
        return orders.cameWithConditions(order) && of(order).waits();
    }

    public Conditions of(int order) {
        int row = find(order);
        if (rows.get(row, DISPLAY_LOTS) != 0) {
            return Conditions.ofIceberg(rows.get(row, DISPLAY_LOTS));
        }
        return rows.get(row, IS_OCO) == 0
                ? Conditions.ofStop(rows.get(row, TRIGGER))
                : Conditions.ofOco(rows.get(row, TRIGGER), rows.get(row, STOP_LIMIT_PRICE), rows.get(row, MAX_SPEND));
    }

    public void add(int order, Conditions conditions) {
        int row = rows.insert(orders.account(order), orders.clientOrderId(order));
        rows.set(row, TRIGGER, conditions.trigger());
        rows.set(row, IS_OCO, conditions.isOco() ? 1 : 0);
        rows.set(row, STOP_LIMIT_PRICE, conditions.stopLimitPrice());
        rows.set(row, MAX_SPEND, conditions.maxSpend());
        rows.set(row, DISPLAY_LOTS, conditions.displayLots());
        icebergs.add(0, Long.signum(conditions.displayLots()));
    }

    /** As a replace has left them. With no {@link Conditions#trigger} the order has been triggered, and is an ordinary one with that limit. */
    public void setStop(int order, long trigger, long limit) {
        int row = find(order);
        if (trigger == 0) {
            rows.remove(row);
            orders.setPrice(order, limit);
        } else {
            rows.set(row, TRIGGER, trigger);
            rows.set(row, STOP_LIMIT_PRICE, limit);
        }
    }

    public void remove(int order) {
        int row = find(order);
        if (row != NONE) {
            icebergs.add(0, -Long.signum(rows.get(row, DISPLAY_LOTS)));
            rows.remove(row);
        }
    }

    /** Goes before {@link Orders#startReplace}. */
    public void startReplace(int order, Request replace) {
        int row = find(order);
        if (row != NONE && rows.get(row, STOP_LIMIT_PRICE) != 0) {
            rows.set(
                    row, ASKED_STOP_LIMIT_PRICE, asked(order).amendedBy(replace).stopLimitPrice());
        }
    }

    /** As {@link Orders#extraNeed}, for any order. */
    public long extraNeed(int order, Pair pair, Request replace, TrackedOrders tracked) {
        if (!orders.cameWithConditions(order) || !of(order).isOco()) {
            return orders.extraNeed(order, pair, replace);
        }
        Conditions before = asked(order);
        // A replace that gives a market order a limit is bound to fail.
        Conditions after = before.stopLimitPrice() == 0 ? before : before.amendedBy(replace);
        long filled = orders.filledLots(order);
        long value = tracked.filledValue(order);
        long held = before.lock(pair, replace.side, orders.askedPrice(order), orders.askedTotal(order) - filled, value);
        return Math.max(0, after.lock(pair, replace.side, replace.price, replace.quantity - filled, value) - held);
    }

    /** What counts for the lock of an {@code oco}, if the replaces in flight all succeed. */
    private Conditions asked(int order) {
        Conditions confirmed = of(order);
        return orders.hasReplacesInFlight(order)
                ? Conditions.ofOco(
                        confirmed.stopPrice(), rows.get(find(order), ASKED_STOP_LIMIT_PRICE), confirmed.maxSpend())
                : confirmed;
    }

    private int find(int order) {
        return orders.cameWithConditions(order) ? rows.find(orders.account(order), orders.clientOrderId(order)) : NONE;
    }
}
