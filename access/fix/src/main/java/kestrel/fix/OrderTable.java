package kestrel.fix;

import static kestrel.state.RecordTable.NONE;

import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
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
 * What a session knows by account and id. Each change goes to its tape. A row is one of:
 *
 * <ul>
 *   <li>an open order of a trading session, or one that a drop copy follows if it has room: because its events carry no terms until it trades, or
 *       because it has fills, which may be reversed;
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

    /** Its label's length (high half) and slot among the {@link #labels}. It is not stored. */
    private static final int LABEL = FIELDS;

    /** A label's characters, eight to a field. */
    private static final int LABEL_FIELDS = RequestOptions.MAX_LABEL_CHARS / Long.BYTES;

    /** Odd and large, so that the twin keys of different pairs lie far apart. */
    private static final long TWIN_STEP = 0x9E3779B97F4A7C15L;

    /** What a row usually takes on the tape, at most, and what a label adds. */
    private static final int ROW_BYTES = 40;

    private static final int LABEL_BYTES = 1 + RequestOptions.MAX_LABEL_CHARS;

    /** A tape shrinks only once the table has been written again, after the last restatement and as many other records. */
    private static final int TAPE_TIMES = 3;

    /** For the messages that a session keeps, and leaves unconfirmed, when room is short. */
    private static final int LEAST_MESSAGE_BYTES = 32 << 10;

    private static final int MOST_MESSAGE_BYTES = 48 << 10;

    record Id(long account, long order) {}

    private final Tape tape;
    private final SentOrders sent;
    final Aliases aliases;
    private final boolean hasAliases;
    private final RecordTable rows;
    /** Of the orders whose label is not their own number. */
    private final RecordTable labels;

    /** The rows that have been written since a gap last hid their orders' events. Not on the tape. */
    private final BitSet current = new BitSet();

    private final byte[] text = new byte[RequestOptions.MAX_LABEL_CHARS];
    private int orders;
    private int twins;

    // A name is mostly asked about several times in a row.
    private String lastHashed = "";
    private long lastHash = Ids.hash("");

    OrderTable(Tape tape, SentOrders sent, LongSupplier nextSeq, boolean hasAliases, long salt) {
        this.hasAliases = hasAliases;
        this.sent = sent;
        this.tape = tape;
        Memory memory = new Memory();
        rows = memory.newTable(LABEL + 1);
        labels = memory.newTable(LABEL_FIELDS);
        aliases = new Aliases(tape, nextSeq, memory);
        memory.salt(salt);
    }

    int orders() {
        return orders;
    }

    /** Whether the tape could still shrink, and so take the reports of their ends, if the table had another order. */
    boolean hasRoom() {
        return neededFor(sent.size() + 1, 0) <= tape.roomBytes();
    }

    /** The same for only those that are on their way. */
    boolean hasRoomForSent() {
        return neededBytes(0) <= tape.roomBytes();
    }

    /** The same for the replaces that are on their way. The first to rename one of the table's orders adds an alias and a label. */
    boolean hasRoomToRename(long account, long id) {
        int row = find(account, id);
        boolean grows = row == NONE
                ? sent.labelOf(account, id) != null
                : label(row).isEmpty() || idOf(account, label(row)) == id;
        return !grows || neededFor((long) sent.size() + names.pending(), 0) <= tape.roomBytes();
    }

    /** How long the tape may have to become for that. Rows that have gone take room for as long as their restatement is the last. */
    long neededBytes(long restatedBytes) {
        return neededFor(sent.size(), restatedBytes);
    }

    private long neededFor(long moreOrders, long restatedBytes) {
        long rowBytes = tapeBytes() + moreOrders * (ROW_BYTES + LABEL_BYTES);
        long messageBytes = Math.clamp(tape.roomBytes() / 2, LEAST_MESSAGE_BYTES, MOST_MESSAGE_BYTES);
        return TAPE_TIMES * Math.max(rowBytes, restatedBytes) + (rowBytes == 0 ? 0 : messageBytes);
    }

    /** About the most that a restatement takes. */
    long tapeBytes() {
        return ((long) rows.size() + aliases.current()) * ROW_BYTES + (long) labels.size() * LABEL_BYTES;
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
        if (!clOrdId.equals(lastHashed)) {
            lastHashed = clOrdId;
            lastHash = Ids.hash(clOrdId);
        }
        long wide = lastHash;
        return rows.find(account, wide) == NONE && aliases.orderOf(account, wide) == 0 ? Ids.narrow(wide) : wide;
    }

    /** The id of the order that a client means by this one. */
    long resolve(long account, long id) {
        long order = aliases.orderOf(account, id);
        return order == 0 || rows.find(account, id) != NONE ? id : order;
    }

    /** The same for a ClOrdID. One that only shares its hash with an order's name gets an id that no order has. */
    long named(long account, String clOrdId) {
        long id = idOf(account, clOrdId);
        long order = resolve(account, id);
        if (Ids.numberOf(clOrdId) > 0) {
            return order;
        }
        int row = find(account, order);
        String name = row == NONE ? sent.labelOf(account, order) : label(row);
        if (name == null || name.equals(clOrdId)) {
            return order;
        }
        boolean isAnothers = (id == order && row != NONE && rows.get(row, FIRST_NAME) != 0)
                ? rows.get(row, FIRST_NAME) != checkOf(clOrdId)
                : !name.isEmpty() && idOf(account, name) == id;
        return isAnothers ? Ids.hash(clOrdId) : order;
    }

    /** Whether an order that is open, or on its way, goes by this id. */
    boolean isInUse(long account, long id) {
        return rows.find(account, id) != NONE || aliases.isCurrent(account, id) || sent.labelOf(account, id) != null;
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
        return new OrderState(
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
        int row = put(old != NONE ? old : rows.find(account, key), account, key, id);
        current.set(row);
        rows.set(row, MARKET, (pair + 1L) << 1 | (side == Side.SELL ? 1 : 0));
        rows.set(row, PRICE, state.price());
        rows.set(row, TOTAL, state.total());
        rows.set(row, FILLED, state.filled());
        rows.set(row, VALUE, state.filledValue());
        rows.set(row, LISTED_AT, listedAt);
        rows.set(row, FIRST_NAME, firstName);
        rows.set(row, SEEN, firstTrade << 1 | (mayTake ? 1 : 0));
        putLabel(row, state.label());
        log(row, state.label());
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
        long value = OrderState.valueAfter(filled, rows.get(row, VALUE), price, lots);
        return new OrderState(state.label(), state.price(), state.total(), state.filled(), value);
    }

    /** With their aliases. */
    void removeOrders(Predicate<Id> hasEnded) {
        Set<Id> ended = slots().filter(this::isOrder)
                .mapToObj(this::orderOf)
                .filter(hasEnded)
                .collect(Collectors.toSet());
        aliases.retireAll((order, _) -> ended.contains(order));
        slots().filter(row -> ended.contains(orderOf(row))).forEach(this::remove);
    }

    /** Does nothing if the label's id is in use. */
    void putAlias(long account, String label, long order) {
        long id = hasAliases && !label.isEmpty() ? idOf(account, label) : order;
        if (id != order && rows.find(account, id) == NONE && !aliases.isCurrent(account, id)) {
            aliases.makeCurrent(account, id, order);
        }
    }

    /** Earlier releases made an alias as a replace was sent, and could leave it behind. */
    void retireStrayAliases() {
        aliases.retireAll((order, id) -> {
            int row = find(order.account, order.order);
            return row == NONE || idOf(order.account, nameOf(row)) != id;
        });
    }

    private void retireAlias(long account, String label, long order) {
        long id = hasAliases && !label.isEmpty() ? idOf(account, label) : order;
        if (id != order && aliases.isCurrent(account, id) && aliases.orderOf(account, id) == order) {
            aliases.retire(account, id, order);
        }
    }

    private void remove(int row) {
        if (row != NONE) {
            tape.begin(TapeRecord.ROW_GONE).varint(rows.keyA(row)).varint(rows.keyB(row) ^ tape.baseline().id);
            tape.finish();
            drop(row);
        }
    }

    /** With its alias. */
    void removeOrder(long account, long id, int pair) {
        int row = find(account, id, pair);
        if (row != NONE) {
            retireAlias(account, label(row), id);
            remove(row);
        }
    }

    void setGuarded(long account, boolean guarded) {
        if (guarded) {
            log(put(rows.find(account, GUARD), account, GUARD, GUARD), "");
        } else {
            remove(rows.find(account, GUARD));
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

    /** Keeps the guards, and the rows about these orders and these accounts. The tape needs a restatement afterwards. */
    void retain(List<OpenOrder> open, LongPredicate accounts) {
        Set<Id> kept = new HashSet<>();
        open.forEach(order -> kept.add(new Id(order.account(), order.clientOrderId())));
        aliases.retireAll((order, _) -> !accounts.test(order.account) && !kept.contains(order));
        slots().filter(row -> rows.keyB(row) != GUARD && !accounts.test(rows.keyA(row)) && !kept.contains(orderOf(row)))
                .forEach(this::drop);
    }

    /** Writes rows and aliases again, from this slot on, until the tape has grown by so much. Returns the next slot, or {@code NONE} after the last. */
    int restate(int firstRow, long bytes) {
        long start = tape.end();
        int limit = Math.max(rows.slotLimit(), aliases.rows.slotLimit());
        int row = firstRow;
        for (; row < limit && tape.end() - start < bytes; row++) {
            if (rows.inUse(row)) {
                log(row, label(row));
            }
            if (aliases.rows.inUse(row)) {
                aliases.log(row);
            }
        }
        return row < limit ? row : NONE;
    }

    /** Takes a record of the tape as it is loaded. */
    void load(TapeRecord kind, Decoder in, int format) {
        switch (kind) {
            case RESTATEMENT -> {
                slots().forEach(this::drop);
                aliases.clear();
            }
            case NAME -> aliases.load(in);
            case ROW -> loadRow(in, format);
            case ROW_GONE -> loadEnd(in.varint(), in.varint() ^ tape.baselineRead().id);
            default -> {}
        }
    }

    private void loadRow(Decoder in, int format) {
        long account = in.varint();
        long id = in.varint() ^ tape.baselineRead().id;
        long order = id ^ in.varint();
        if (id > 0 && order != id) {
            aliases.loadRow(account, id, order);
            return;
        }
        int row = put(rows.find(account, id), account, id, order);
        for (int field = ORDER + 1; field < (format < 4 ? LISTED_AT : FIELDS); field++) {
            rows.set(row, field, in.varint());
        }
        putLabel(row, in.hasRemaining() ? tape.baselineRead().readName(0, in) : "");
    }

    private void loadEnd(long account, long id) {
        if (rows.find(account, id) == NONE && aliases.isCurrent(account, id)) {
            aliases.drop(aliases.rows.find(account, id));
        }
        drop(rows.find(account, id));
    }

    /** {@code old} is the row that has the key, if any. */
    private int put(int old, long account, long id, long order) {
        int row = old != NONE ? old : rows.insert(account, id);
        rows.set(row, ORDER, order);
        if (id != GUARD) {
            orders += old == NONE ? 1 : 0;
            twins += old == NONE && id < 0 ? 1 : 0;
            sent.onRowWritten(account, order);
        }
        return row;
    }

    private void drop(int row) {
        if (row != NONE) {
            orders -= isOrder(row) ? 1 : 0;
            twins -= rows.keyB(row) < 0 ? 1 : 0;
            putLabel(row, "");
            rows.remove(row);
        }
    }

    private Id orderOf(int row) {
        return new Id(rows.keyA(row), rows.get(row, ORDER));
    }

    private void putLabel(int row, String label) {
        int slot = (int) rows.get(row, LABEL);
        if (!label.isEmpty() && Ids.numberOf(label) != rows.keyB(row)) {
            slot = slot != NONE ? slot : labels.insert(row, 0);
            Arrays.fill(text, Bytes.putAscii(text, 0, label), text.length, (byte) 0);
            for (int field = 0; field < LABEL_FIELDS; field++) {
                labels.set(slot, field, Bytes.getLong(text, field * Long.BYTES));
            }
            rows.set(row, LABEL, (long) label.length() << Integer.SIZE | slot);
        } else if (slot != NONE) {
            labels.remove(slot);
            rows.set(row, LABEL, NONE);
        }
    }

    private String label(int row) {
        long label = rows.get(row, LABEL);
        int length = (int) (label >> Integer.SIZE);
        for (int at = 0; at < length; at += Long.BYTES) {
            Bytes.putLong(text, at, labels.get((int) label, at / Long.BYTES));
        }
        return length == 0 ? "" : Bytes.getAscii(text, 0, length);
    }

    private boolean isOrder(int row) {
        return row != NONE && rows.keyB(row) != GUARD;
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

    private void log(int row, String label) {
        Encoder out = tape.begin(TapeRecord.ROW).varint(rows.keyA(row)).varint(rows.keyB(row) ^ tape.baseline().id);
        out.varint(rows.keyB(row) ^ rows.get(row, ORDER));
        for (int field = ORDER + 1; field < FIELDS; field++) {
            out.varint(rows.get(row, field));
        }
        if (rows.get(row, LABEL) != NONE) {
            tape.baseline().writeName(label, 0, out);
        }
        tape.finish();
    }

    private IntStream slots() {
        return IntStream.range(1, rows.slotLimit()).filter(rows::inUse);
    }
}
