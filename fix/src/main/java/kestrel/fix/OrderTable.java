package kestrel.fix;

import static kestrel.state.RecordTable.NONE;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.OrderState;
import kestrel.protocol.Side;
import kestrel.protocol.funds.OpenOrder;
import kestrel.state.Memory;
import kestrel.state.RecordTable;

/**
 * What a session knows by account and id. Each change goes to its tape. A row is one of:
 *
 * <ul>
 *   <li>an open order of a trading session, or one that a drop copy must follow because its reports carry no state;
 *   <li>an <em>alias</em>: the id of a replace, by which FIX names the order from then on;
 *   <li>a <em>guard</em>: an account that has a timer running, to cancel its orders on disconnect.
 * </ul>
 */
final class OrderTable {
    static final int MAX_ROWS = 500_000;

    /** The id of a guard's row, which no order can have. */
    private static final long GUARD = 0;

    /** The id of the order that the row is about. */
    private static final int ORDER = 0;

    private static final int SELLS = 1;
    private static final int PRICE = 2;
    private static final int TOTAL = 3;
    private static final int FILLED = 4;
    private static final int VALUE = 5;
    private static final int FIELDS = 6;

    private final Tape tape;
    private final RecordTable rows;
    private int orders;

    OrderTable(Tape tape, long salt) {
        this.tape = tape;
        Memory memory = new Memory();
        rows = memory.newTable(FIELDS);
        memory.salt(salt);
    }

    int size() {
        return rows.size();
    }

    int orders() {
        return orders;
    }

    /** The row of an order, or {@code NONE}. */
    int find(long account, long id) {
        int row = rows.find(account, id);
        return isOrder(row) ? row : NONE;
    }

    /** The id of the order that a client means by this one. */
    long resolve(long account, long id) {
        int row = rows.find(account, id);
        return row == NONE ? id : rows.get(row, ORDER);
    }

    Side side(int row) {
        return rows.get(row, SELLS) == 0 ? Side.BUY : Side.SELL;
    }

    OrderState state(int row) {
        return new OrderState(
                "", rows.get(row, PRICE), rows.get(row, TOTAL), rows.get(row, FILLED), rows.get(row, VALUE));
    }

    /** For a trading session's order, which needs no more than its side. */
    void putOrder(long account, long id, Side side) {
        log(put(account, id, id, side));
    }

    void putOrder(long account, long id, Side side, OrderState state) {
        int row = put(account, id, id, side);
        rows.set(row, PRICE, state.price());
        rows.set(row, TOTAL, state.total());
        rows.set(row, FILLED, state.filled());
        rows.set(row, VALUE, state.filledValue());
        log(row);
    }

    /** Returns false, having done nothing, if the id is in use. */
    boolean putAlias(long account, long id, long order) {
        boolean free = id != order && rows.find(account, id) == NONE;
        if (free) {
            log(put(account, id, order, Side.BUY));
        }
        return free;
    }

    /** Removes the row of that id, if it is the order's own or one of its aliases. */
    void remove(long account, long id, long order) {
        int row = rows.find(account, id);
        if (row != NONE && rows.get(row, ORDER) == order) {
            drop(row);
            tape.begin(Kind.ROW_GONE).varint(account).varint(id);
            tape.finish();
        }
    }

    void removeAlias(long account, long id, long order) {
        if (id != order) {
            remove(account, id, order);
        }
    }

    void setGuarded(long account, boolean guarded) {
        if (guarded) {
            log(put(account, GUARD, GUARD, Side.BUY));
        } else {
            remove(account, GUARD, GUARD);
        }
    }

    Set<Long> guardedAccounts() {
        return slots().filter(row -> rows.keyB(row) == GUARD)
                .mapToObj(rows::keyA)
                .collect(Collectors.toCollection(TreeSet::new));
    }

    Set<Long> accountsWithOrders() {
        return slots().filter(this::isOrder).mapToObj(rows::keyA).collect(Collectors.toCollection(TreeSet::new));
    }

    /** Keeps the guards, and the rows about these orders. The tape needs a restatement afterwards. */
    void retain(List<OpenOrder> open) {
        Set<List<Long>> kept = new HashSet<>();
        open.forEach(order -> kept.add(List.of(order.account(), order.clientOrderId())));
        slots().filter(row -> rows.keyB(row) != GUARD && !kept.contains(List.of(rows.keyA(row), rows.get(row, ORDER))))
                .forEach(this::drop);
    }

    void restate() {
        slots().forEach(this::log);
    }

    /** Takes a record of the tape as it is loaded. */
    void load(Kind kind, Decoder in) {
        if (kind == Kind.RESTATEMENT) {
            slots().forEach(this::drop);
        } else if (kind == Kind.ROW) {
            long account = in.varint();
            long id = in.varint();
            int row = put(account, id, id ^ in.varint(), Side.BUY);
            for (int field = ORDER + 1; field < FIELDS; field++) {
                rows.set(row, field, in.varint());
            }
        } else if (kind == Kind.ROW_GONE) {
            drop(rows.find(in.varint(), in.varint()));
        }
    }

    private int put(long account, long id, long order, Side side) {
        drop(rows.find(account, id));
        int row = rows.insert(account, id);
        rows.set(row, ORDER, order);
        rows.set(row, SELLS, side == Side.SELL ? 1 : 0);
        orders += isOrder(row) ? 1 : 0;
        return row;
    }

    private void drop(int row) {
        if (row != NONE) {
            orders -= isOrder(row) ? 1 : 0;
            rows.remove(row);
        }
    }

    private boolean isOrder(int row) {
        return row != NONE && rows.keyB(row) != GUARD && rows.get(row, ORDER) == rows.keyB(row);
    }

    private void log(int row) {
        Encoder out = tape.begin(Kind.ROW).varint(rows.keyA(row)).varint(rows.keyB(row));
        out.varint(rows.keyB(row) ^ rows.get(row, ORDER));
        for (int field = ORDER + 1; field < FIELDS; field++) {
            out.varint(rows.get(row, field));
        }
        tape.finish();
    }

    private IntStream slots() {
        return IntStream.range(1, rows.slotLimit()).filter(rows::inUse);
    }
}
