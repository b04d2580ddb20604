package kestrel.fix;

import static kestrel.state.RecordTable.NONE;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import kestrel.client.Event;
import kestrel.client.Report;
import kestrel.protocol.Bytes;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.OrderState;
import kestrel.protocol.Request;
import kestrel.protocol.RequestOptions;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.funds.OpenOrder;
import kestrel.state.Memory;
import kestrel.state.RecordTable;

/**
 * What a session knows by account and id. Each change goes to its session store. A row is one of:
 *
 * <ul>
 *   <li>an open order of a trading session, or one that a drop copy follows if it has room: because its events carry no terms until it trades, or
 *       because it has fills, which may be reversed;
 *   <li>an <em>alias</em>: the id of the label that a replace gave a trading session's order, for as long as the order has it;
 *   <li>a <em>guard</em>: an account that has a timer running, to cancel its orders on disconnect.
 * </ul>
 *
 * <p>An id is free again once its order has ended, and shards' events come in no order among themselves. So the table can hold
 * two orders of one id on different pairs, the second under a <em>twin key</em>, which is negative.
 */
final class OrderTable {
    static final int MAX_ORDERS = 500_000;

    /** The id of a guard's row, which no order can have. */
    private static final long GUARD = 0;

    /** The id of the order that the row is about. */
    private static final int ORDER = 0;

    /** The lowest bit is set for a sell. The rest are the pair's id plus one, or zero in a row from before release 0.3.0. */
    private static final int MARKET = 1;

    private static final int PRICE = 2;
    private static final int TOTAL = 3;
    private static final int FILLED = 4;
    private static final int VALUE = 5;

    /** The position in its shard's log up to which the row has had the events, if it was listed ahead of them. */
    private static final int LISTED_AT = 6;

    /** Once the order has another name: a check on the text whose hash its id is. Otherwise zero. */
    private static final int FIRST_NAME = 7;

    /**
     * The lowest bit is set if the order is known not to be post only. The rest are its {@link #firstTradeAfter first trade}.
     */
    private static final int SEEN = 8;

    private static final int FIELDS = 9;

    /** A label's characters, eight to a field. */
    private static final int LABEL_FIELDS = RequestOptions.MAX_LABEL_CHARS / Long.BYTES;

    /** Odd and large, so that the twin keys of different pairs lie far apart. */
    private static final long TWIN_STEP = 0x9E3779B97F4A7C15L;

    /** What a row usually takes on the session store, at most, and what a label adds. */
    private static final int ROW_BYTES = 40;

    private static final int LABEL_BYTES = 1 + RequestOptions.MAX_LABEL_CHARS;

    /** A session store shrinks only once the table has been written again, after the last restatement and as many other records. */
    private static final int TAPE_TIMES = 3;

    /** For the messages that a session keeps, and leaves unconfirmed, when room is short. */
    private static final int LEAST_MESSAGE_BYTES = 32 << 10;

    private static final int MOST_MESSAGE_BYTES = 48 << 10;

    record Id(long account, long order) {}

    private final SessionStore sessionStore;
    private final SentOrders sent;
    private final TransientClOrdIds names;
    private final boolean hasAliases;
    private final RecordTable rows;
    /** Of the orders whose label is not their own number. */
    private final RecordTable labels;

    /** The rows that have been written since a gap last hid their orders' events. Not on the session store. */
    private final BitSet current = new BitSet();

    private int orders;
    private int twins;

    OrderTable(SessionStore sessionStore, SentOrders sent, TransientClOrdIds names, boolean hasAliases, long salt) {
        this.names = names;
        this.hasAliases = hasAliases;
        this.sent = sent;
        this.sessionStore = sessionStore;
        Memory memory = new Memory();
        rows = memory.newTable(FIELDS);
        labels = memory.newTable(LABEL_FIELDS);
        memory.salt(salt);
    }

    int orders() {
        return orders;
    }

    /** Whether the session store could still shrink, and so take the reports of their ends, if the table had another order. */
    boolean hasRoom() {
        return neededFor(sent.size() + 1, 0) <= sessionStore.roomBytes();
    }

    /** The same for only those that are on their way. */
    boolean hasRoomForSent() {
        return neededBytes(0) <= sessionStore.roomBytes();
    }

    /** The same for the replaces that are on their way. The first to rename one of the table's orders adds an alias and a label. */
    boolean hasRoomToRename(long account, long id) {
        int row = find(account, id);
        boolean grows = row == NONE
                ? sent.labelOf(account, id) != null
                : label(row).isEmpty() || idOf(account, label(row)) == id;
        return !grows || neededFor((long) sent.size() + names.pending(), 0) <= sessionStore.roomBytes();
    }

    /** How long the session store may have to become for that. Rows that have gone take room for as long as their restatement is the last. */
    long neededBytes(long restatedBytes) {
        return neededFor(sent.size(), restatedBytes);
    }

    private long neededFor(long moreOrders, long restatedBytes) {
        long rowBytes = sessionStoreBytes() + moreOrders * (ROW_BYTES + LABEL_BYTES);
        long messageBytes = Math.clamp(sessionStore.roomBytes() / 2, LEAST_MESSAGE_BYTES, MOST_MESSAGE_BYTES);
        return TAPE_TIMES * Math.max(rowBytes, restatedBytes) + (rowBytes == 0 ? 0 : messageBytes);
    }

    /** About the most that a restatement takes. */
    long sessionStoreBytes() {
        return (long) rows.size() * ROW_BYTES + (long) labels.size() * LABEL_BYTES;
    }

    /** The row of an order, or {@code NONE}. */
    int find(long account, long id) {
        int row = rows.find(account, id);
        return isOrder(row) ? row : NONE;
    }

    /** The row of the order that has this id on this pair, or {@code NONE}. */
    int find(long account, long id, int pair) {
        int row = find(account, id);
        if (row != NONE && isOn(row, pair)) {
            return row;
        }
        int twin = twins == 0 ? NONE : rows.find(account, twinKey(id, pair));
        return twin != NONE && rows.get(twin, ORDER) == id ? twin : NONE;
    }

    /** The id of a ClOrdID. An order that an earlier release placed or renamed keeps the wider one that it was given. */
    long idOf(long account, String clOrdId) {
        long number = Ids.numberOf(clOrdId);
        if (number > 0) {
            return number;
        }
        long wide = Ids.hash(clOrdId);
        return rows.find(account, wide) == NONE && names.orderOf(account, wide) == 0 ? Ids.narrow(wide) : wide;
    }

    /** The id of the order that a client means by this one. */
    long resolve(long account, long id) {
        int row = rows.find(account, id);
        long order = row == NONE ? names.orderOf(account, id) : rows.get(row, ORDER);
        return order == 0 ? id : order;
    }

    /** The same for a ClOrdID. One that only shares its hash with an order's name gets an id that no order has. */
    long named(long account, String clOrdId) {
        long id = idOf(account, clOrdId);
        long order = resolve(account, id);
        int row = find(account, order);
        String name = row == NONE ? sent.labelOf(account, order) : label(row);
        if (name == null || name.equals(clOrdId) || Ids.numberOf(clOrdId) > 0) {
            return order;
        }
        boolean isAnothers = (id == order && row != NONE && rows.get(row, FIRST_NAME) != 0)
                ? rows.get(row, FIRST_NAME) != checkOf(clOrdId)
                : !name.isEmpty() && idOf(account, name) == id;
        return isAnothers ? Ids.hash(clOrdId) : order;
    }

    boolean isAlias(long account, long id) {
        int row = rows.find(account, id);
        return row != NONE && !isOrder(row);
    }

    /** Whether an order that is open, or on its way, goes by this id. */
    boolean isInUse(long account, long id) {
        return rows.find(account, id) != NONE || sent.labelOf(account, id) != null;
    }

    /** Whether the order can go by this label. Another API may give it one that the session has for another order. */
    boolean mayBeCalled(long account, long order, String label) {
        long id = idOf(account, label);
        return !isInUse(account, id) || resolve(account, id) == order;
    }

    /** The ClOrdID by which the session knows the order. */
    String nameOf(int row) {
        String label = label(row);
        return label.isEmpty() ? Long.toString(rows.get(row, ORDER)) : label;
    }

    /** Negative for a row from before release 0.3.0. */
    int pair(int row) {
        return (int) (rows.get(row, MARKET) >> 1) - 1;
    }

    /** Whether the row was listed after the events of the entry that ends at this position of its shard's log. */
    boolean hasHad(int row, long position) {
        return row != NONE && position <= rows.get(row, LISTED_AT);
    }

    Side side(int row) {
        return (rows.get(row, MARKET) & 1) == 0 ? Side.BUY : Side.SELL;
    }

    /** Its label is empty if the order's number is its name. */
    OrderState state(int row) {
        return OrderState.stored(
                label(row), rows.get(row, PRICE), rows.get(row, TOTAL), rows.get(row, FILLED), rows.get(row, VALUE));
    }

    void putOrder(long account, long id, int pair, Side side, OrderState state, long firstTrade) {
        putOrder(account, id, pair, side, state, 0, false, firstTrade);
    }

    /**
     * The {@code trade_seq} of the first fill that is known to be of the order that an event leaves in this state, or zero. The row is
     * that of its id before the event, if any.
     */
    long firstTradeAfter(int row, Report event, OrderState state) {
        long lots = event.event == Event.FILL ? event.quantity : 0;
        boolean goesOn = row != NONE && firstTrade(row) != 0 && rows.get(row, FILLED) + lots == state.filled();
        return goesOn ? firstTrade(row) : lots == 0 ? 0 : event.tradeSeq;
    }

    void putPlaced(Request order, OrderState state) {
        removeOrder(order.account, order.clientOrderId, order.pair);
        putOrder(
                order.account,
                order.clientOrderId,
                order.pair,
                order.side,
                state,
                0,
                order.tif != TimeInForce.POST_ONLY,
                0);
    }

    boolean mayTake(int row) {
        return (rows.get(row, SEEN) & 1) != 0;
    }

    /** Whether a trade under the order's id is known to be this order's, and not that of an earlier one. */
    boolean hasHadTrade(int row, long tradeSeq) {
        return firstTrade(row) != 0 && firstTrade(row) <= tradeSeq;
    }

    /** For when fills may have been left out, so that an id may have passed to another order unnoticed. */
    void forgetFirstTrades() {
        slots().forEach(row -> rows.set(row, SEEN, rows.get(row, SEEN) & 1));
    }

    /** While the table has a gap: whether the order's price and total are from after it. */
    boolean hasCurrentTerms(int row) {
        return current.get(row);
    }

    /** Any order may have been replaced unannounced. */
    void doubtTerms() {
        current.clear();
    }

    void doubtTerms(int row) {
        current.clear(row);
    }

    private long firstTrade(int row) {
        return rows.get(row, SEEN) >>> 1;
    }

    /** Takes the venue's word for an order, and keeps a value that only this table has. */
    void putListed(OpenOrder order, long position) {
        long account = order.account();
        long id = order.clientOrderId();
        int row = find(account, id, order.pair());
        OrderState state = row == NONE ? order.state() : valued(order.state(), row, 0, 0);
        if (hasAliases && !state.label().isEmpty() && !mayBeCalled(account, id, state.label())) {
            state = Executions.labelled(state, row == NONE ? "" : label(row));
        }
        putOrder(account, id, order.pair(), order.side(), state, position, false, order.firstTradeSeq());
        putAlias(account, state.label(), id);
    }

    private void putOrder(
            long account,
            long id,
            int pair,
            Side side,
            OrderState state,
            long listedAt,
            boolean placedToTake,
            long firstTrade) {
        int old = find(account, id, pair);
        // A drop copy cannot refuse an order, but can do without its row.
        if (old == NONE && !hasAliases && (orders >= MAX_ORDERS || !hasRoom())) {
            return;
        }
        String oldLabel = old == NONE || !hasAliases ? "" : label(old);
        boolean renamed = old != NONE && hasAliases && !oldLabel.equals(state.label());
        boolean mayTake = placedToTake || (old != NONE && mayTake(old));
        long firstName = old == NONE ? 0 : rows.get(old, FIRST_NAME);
        if (renamed && firstName == 0 && !oldLabel.isEmpty() && idOf(account, oldLabel) == id) {
            firstName = checkOf(oldLabel);
        }
        long key = old != NONE ? rows.keyB(old) : find(account, id) == NONE ? id : twinKey(id, pair);
        int row = put(account, key, id);
        current.set(row);
        rows.set(row, MARKET, (pair + 1L) << 1 | (side == Side.SELL ? 1 : 0));
        rows.set(row, PRICE, state.price());
        rows.set(row, TOTAL, state.total());
        rows.set(row, FILLED, state.filled());
        rows.set(row, VALUE, state.valueOrStopPrice());
        rows.set(row, LISTED_AT, listedAt);
        rows.set(row, FIRST_NAME, firstName);
        rows.set(row, SEEN, firstTrade << 1 | (mayTake ? 1 : 0));
        putLabel(account, key, state.label());
        log(row);
        if (renamed) {
            retireAlias(account, oldLabel, id);
            putAlias(account, state.label(), id);
        }
    }

    /** Releases before 0.6.0 kept no value for a plain order's fills, but its row has one if it has had all those before this. */
    OrderState valued(OrderState state, int row, long price, long lots) {
        long filled = rows.get(row, FILLED);
        if (state.filled() == 0 || state.filledValue() != 0 || filled + lots != state.filled()) {
            return state;
        }
        long value = OrderState.valueAfter(filled, filled == 0 ? 0 : rows.get(row, VALUE), price, lots);
        return new OrderState(state.label(), state.price(), state.total(), state.filled(), value);
    }

    /** With their aliases. */
    void removeOrders(Predicate<Id> hasEnded) {
        Set<Id> ended = slots().filter(this::isOrder)
                .mapToObj(this::orderOf)
                .filter(hasEnded)
                .collect(Collectors.toSet());
        slots().filter(row -> ended.contains(orderOf(row))).forEach(row -> {
            if (isOrder(row)) {
                remove(rows.keyA(row), rows.keyB(row), rows.get(row, ORDER));
            } else {
                retire(row);
            }
        });
    }

    /** Does nothing if the label's id is in use. */
    void putAlias(long account, String label, long order) {
        long id = hasAliases && !label.isEmpty() ? idOf(account, label) : order;
        if (id != order && rows.find(account, id) == NONE) {
            log(put(account, id, order));
            names.remove(account, id);
        }
    }

    /** Earlier releases made an alias as a replace was sent, and could leave it behind. */
    void retireStrayAliases() {
        slots().filter(row -> rows.keyB(row) != GUARD && !isOrder(row)).forEach(alias -> {
            long account = rows.keyA(alias);
            int order = find(account, rows.get(alias, ORDER));
            if (order == NONE || idOf(account, nameOf(order)) != rows.keyB(alias)) {
                retire(alias);
            }
        });
    }

    private void retireAlias(long account, String label, long order) {
        int row = hasAliases && !label.isEmpty() ? rows.find(account, idOf(account, label)) : NONE;
        if (row != NONE && !isOrder(row) && rows.get(row, ORDER) == order) {
            retire(row);
        }
    }

    private void retire(int alias) {
        Id order = orderOf(alias);
        long id = rows.keyB(alias);
        remove(order.account, id, order.order);
        names.retire(order.account, id, order.order);
    }

    /** Removes the row of that id, if it is the order's own or one of its aliases. */
    private void remove(long account, long id, long order) {
        int row = rows.find(account, id);
        if (row != NONE && rows.get(row, ORDER) == order) {
            drop(row);
            sessionStore.begin(SessionStoreRecord.ROW_GONE).varint(account).varint(id);
            sessionStore.finish();
        }
    }

    /** With its alias. */
    void removeOrder(long account, long id, int pair) {
        int row = find(account, id, pair);
        if (row != NONE) {
            long key = rows.keyB(row);
            retireAlias(account, label(row), id);
            remove(account, key, id);
        }
    }

    void setGuarded(long account, boolean guarded) {
        if (guarded) {
            log(put(account, GUARD, GUARD));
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

    /** Keeps the guards, and the rows about these orders and these accounts. The session store needs a restatement afterwards. */
    void retain(List<OpenOrder> open, LongPredicate accounts) {
        Set<Id> kept = new HashSet<>();
        open.forEach(order -> kept.add(new Id(order.account(), order.clientOrderId())));
        slots().filter(row -> rows.keyB(row) != GUARD && !accounts.test(rows.keyA(row)) && !kept.contains(orderOf(row)))
                .forEach(this::drop);
    }

    /** Writes rows again, from this slot on, until the session store has grown by so much. Returns the next slot, or {@code NONE} after the last. */
    int restate(int firstRow, long bytes) {
        long start = sessionStore.end();
        int row = firstRow;
        for (; row < rows.slotLimit() && sessionStore.end() - start < bytes; row++) {
            if (rows.inUse(row)) {
                log(row);
            }
        }
        return row < rows.slotLimit() ? row : NONE;
    }

    /** Takes a record of the session store as it is loaded. */
    void load(SessionStoreRecord kind, Decoder in, int format) {
        if (kind == SessionStoreRecord.RESTATEMENT) {
            slots().forEach(this::drop);
        } else if (kind == SessionStoreRecord.ROW) {
            long account = in.varint();
            long id = in.varint();
            int row = put(account, id, id ^ in.varint());
            for (int field = ORDER + 1; field < (format < 4 ? LISTED_AT : FIELDS); field++) {
                rows.set(row, field, in.varint());
            }
            putLabel(account, id, in.hasRemaining() ? RequestOptions.readLabel(in) : "");
        } else if (kind == SessionStoreRecord.ROW_GONE) {
            drop(rows.find(in.varint(), in.varint()));
        }
    }

    private int put(long account, long id, long order) {
        drop(rows.find(account, id));
        int row = rows.insert(account, id);
        rows.set(row, ORDER, order);
        if (isOrder(row)) {
            orders++;
            twins += id < 0 ? 1 : 0;
            sent.onRowWritten(account, order);
        }
        return row;
    }

    private void drop(int row) {
        if (row != NONE) {
            orders -= isOrder(row) ? 1 : 0;
            twins -= rows.keyB(row) < 0 ? 1 : 0;
            int label = labelRow(row);
            if (label != NONE) {
                labels.remove(label);
            }
            rows.remove(row);
        }
    }

    private Id orderOf(int row) {
        return new Id(rows.keyA(row), rows.get(row, ORDER));
    }

    private int labelRow(int row) {
        return labels.size() == 0 ? NONE : labels.find(rows.keyA(row), rows.keyB(row));
    }

    private void putLabel(long account, long id, String label) {
        if (!label.isEmpty() && Ids.numberOf(label) != id) {
            int row = labels.insert(account, id);
            byte[] bytes = Arrays.copyOf(label.getBytes(StandardCharsets.US_ASCII), RequestOptions.MAX_LABEL_CHARS);
            for (int field = 0; field < LABEL_FIELDS; field++) {
                labels.set(row, field, Bytes.getLong(bytes, field * Long.BYTES));
            }
        }
    }

    private String label(int row) {
        int label = labelRow(row);
        if (label == NONE) {
            return "";
        }
        byte[] bytes = new byte[RequestOptions.MAX_LABEL_CHARS];
        int length = 0;
        for (int field = 0; field < LABEL_FIELDS; field++) {
            for (long chars = labels.get(label, field); chars != 0; chars >>>= Byte.SIZE) {
                bytes[length++] = (byte) chars;
            }
        }
        return new String(bytes, 0, length, StandardCharsets.US_ASCII);
    }

    private boolean isOrder(int row) {
        return row != NONE && rows.keyB(row) != GUARD && (rows.get(row, ORDER) == rows.keyB(row) || rows.keyB(row) < 0);
    }

    private boolean isOn(int row, int pair) {
        long stored = rows.get(row, MARKET) >> 1;
        return stored == 0 || stored == pair + 1L;
    }

    private static long checkOf(String name) {
        return Integer.toUnsignedLong(name.hashCode()) + 1;
    }

    private static long twinKey(long id, int pair) {
        return (id + pair * TWIN_STEP) | Long.MIN_VALUE;
    }

    private void log(int row) {
        Encoder out = sessionStore
                .begin(SessionStoreRecord.ROW)
                .varint(rows.keyA(row))
                .varint(rows.keyB(row));
        out.varint(rows.keyB(row) ^ rows.get(row, ORDER));
        for (int field = ORDER + 1; field < FIELDS; field++) {
            out.varint(rows.get(row, field));
        }
        String label = label(row);
        if (!label.isEmpty()) {
            out.text(label);
        }
        sessionStore.finish();
    }

    private IntStream slots() {
        return IntStream.range(1, rows.slotLimit()).filter(rows::inUse);
    }
}
