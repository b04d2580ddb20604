package kestrel.fix;

import static java.util.Objects.requireNonNull;
import static kestrel.state.RecordTable.NONE;
import static kestrel.state.RecordTable.field;
import static kestrel.state.RecordTable.setField;

import java.util.Arrays;
import java.util.BitSet;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import kestrel.fix.StoreReader.Baseline;
import kestrel.protocol.Bytes;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.OrderState;
import kestrel.protocol.RequestOptions;
import kestrel.protocol.Side;
import kestrel.protocol.TextIds;
import kestrel.state.Memory;
import kestrel.state.RecordTable;
import org.jspecify.annotations.Nullable;

/**
 * The rows of an {@link OrderTable}: their layout in memory, and their records in the session store. An order keeps one row, and has
 * no object, from before it is sent until it ends. A row is one of:
 *
 * <ul>
 *   <li>a <em>sent order</em>, from before it leaves for funds until its first report. The ledger does not say which session placed an
 *       order, so after a gap only this tells the session's own orders from others of the same account;
 *   <li>an open order of a trading session, or one that a drop copy follows if it has room: because its events carry no terms until it
 *       trades, or because it has fills, which may be reversed;
 *   <li>a <em>guard</em>: an account that has a timer running, to cancel its orders on disconnect.
 * </ul>
 *
 * <p>An id is free again once its order has ended, and shards' events come in no order among themselves. So the table can hold two
 * orders of one id on different pairs, and an order may be sent under the id of an open one. The second has a <em>twin key</em>,
 * which is negative.
 */
abstract sealed class OrderRows permits OrderTable {
    /** The id of a guard's row, which no order can have. */
    static final long GUARD = 0;

    /** The id of the order that the row is about. */
    static final int ORDER = 0;

    /** The lowest bit is set for a sell. The rest are the pair's id plus one, or zero in a row from before release 0.3.0. */
    static final int MARKET = 1;

    private static final int PRICE = 2;
    static final int TOTAL = 3;
    static final int FILLED = 4;
    static final int VALUE = 5;

    /** The position in its shard's log up to which the row has had the events, if it was listed ahead of them. */
    static final int LISTED_AT = 6;

    /** Once the order has another name: a check on the text whose hash its id is. Otherwise zero. */
    static final int FIRST_NAME = 7;

    /**
     * The lowest bit is set if the order is known not to be post only. The rest are its {@link OrderTable#firstTradeAfter first trade}.
     */
    static final int SEEN = 8;

    /** How many fields after the first a stored row has. */
    static final int STORED_TERMS = SEEN;

    /** The lowest byte is the label's length, and the rest are flags. */
    static final int KIND = 9;

    static final long LENGTH_MASK = 0xFF;
    private static final long SENT = 1 << Byte.SIZE;

    /** The label is known to be the text whose hash the order's id is, which spares hashing it again. */
    static final long HAS_FIRST_LABEL = SENT << 1;

    /** The label's characters, eight to a field. An order whose label is its own number has none. */
    private static final int LABEL = 10;

    private static final int FIELDS = LABEL + RequestOptions.MAX_LABEL_CHARS / Long.BYTES;

    /** A sent order has no price or fills yet, and uses their fields. This counts the undecided messages that sent it. */
    static final int UNDECIDED = PRICE;

    /** The MsgSeqNum of the first of those. */
    static final int FIRST_SEQ = FILLED;

    /** The count of acceptances at its own, or {@link #NEVER}. Zero stands for any time before this connection. */
    static final int ACCEPTED_AT = VALUE;

    static final long NEVER = -1;

    /** In place of a pair, for the twin key of a sent order. */
    private static final int SENT_TWIN = -1;

    /** A restatement counts the slots of the aliases from here, after those of the rows. */
    private static final int FIRST_ALIAS_SLOT = 1 << 30;

    /** Odd and large, so that the twin keys of different pairs lie far apart. */
    private static final long TWIN_STEP = 0x9E3779B97F4A7C15L;

    /** What a row usually takes on the session store, at most, and what a label adds. */
    static final int ROW_BYTES = 40;

    static final int LABEL_BYTES = 1 + RequestOptions.MAX_LABEL_CHARS;

    final OrderNames names;

    final SessionStore sessionStore;
    final RecordTable rows;

    /** The label that was last read from a row. */
    private final ClOrdId held = new ClOrdId();

    private final ClOrdId loaded = new ClOrdId();

    /** A bit for each sent order's row. A {@link BitSet} would search all its words whenever it became empty. */
    private long[] sentRows = {};

    int orders;
    int sent;
    private int labelled;
    private int twins;
    boolean hasWideIds;

    /** Null while the session store may not have short records. Otherwise a report has been stored since it was set. */
    private @Nullable Baseline baseline;

    /** The order of the last report that was stored, which the records of rows need not repeat. */
    private final Execution reported = new Execution();

    OrderRows(SessionStore sessionStore, LongSupplier nextSeq, long salt) {
        this.sessionStore = sessionStore;
        Memory memory = new Memory();
        rows = memory.newTable(FIELDS);
        names = new OrderNames(sessionStore, nextSeq, this::isReported, memory);
        memory.salt(salt);
    }

    void useBaseline(@Nullable Baseline next) {
        baseline = next;
    }

    /** Takes each report as it is stored or loaded. */
    void onReported(Execution report) {
        reported.account = report.account;
        reported.orderId = report.orderId;
        reported.pair = report.pair;
        reported.side = report.side;
        reported.order.set(report.order);
    }

    int orders() {
        return orders;
    }

    /** About the most that a restatement takes. */
    long sessionStoreBytes() {
        return (long) (rows.size() - sent + names.aliases()) * ROW_BYTES + (long) labelled * LABEL_BYTES;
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
        return isOrder(twin) && rows.get(twin, ORDER) == id ? twin : NONE;
    }

    /** The ClOrdID by which the session knows the order. */
    String nameOf(int row) {
        String label = label(row);
        return label.isEmpty() ? Long.toString(rows.get(row, ORDER)) : label;
    }

    /** The same with its id, which is worked out here if need be, so that {@link #labelOf} has it too. */
    void copyName(int row, ClOrdId name) {
        ClOrdId label = labelOf(row);
        if (label.isEmpty()) {
            name.setNumber(rows.get(row, ORDER));
        } else {
            label.id();
            name.set(label);
        }
    }

    /** Negative for a row from before release 0.3.0. */
    int pair(int row) {
        return (int) (rows.get(row, MARKET) >> 1) - 1;
    }

    Side side(int row) {
        return (rows.get(row, MARKET) & 1) == 0 ? Side.BUY : Side.SELL;
    }

    /** Its label is empty if the order's number is its name. */
    OrderState state(int row) {
        return OrderState.stored(
                label(row), rows.get(row, PRICE), rows.get(row, TOTAL), rows.get(row, FILLED), rows.get(row, VALUE));
    }

    boolean mayTake(int row) {
        return (rows.get(row, SEEN) & 1) != 0;
    }

    void setTerms(int row, int pair, Side side, OrderImage state, long firstName, long seen) {
        long fields = rows.edit(row);
        setField(fields, MARKET, marketOf(pair, side));
        setField(fields, PRICE, state.price);
        setField(fields, TOTAL, state.total);
        setField(fields, FILLED, state.filled);
        setField(fields, VALUE, state.valueOrStopPrice());
        setField(fields, LISTED_AT, 0);
        setField(fields, FIRST_NAME, firstName);
        setField(fields, SEEN, seen);
    }

    private boolean isReported(long account, long key) {
        return baseline != null && key == reported.orderId && account == reported.account;
    }

    void remove(int row) {
        if (isReported(rows.keyA(row), rows.keyB(row))) {
            sessionStore.begin(SessionStoreRecord.REPORTED_ROW_GONE);
        } else {
            sessionStore
                    .begin(SessionStoreRecord.ROW_GONE)
                    .varint(rows.keyA(row))
                    .varint(rows.keyB(row));
        }
        sessionStore.finish();
        drop(row);
    }

    long total(int row) {
        return rows.get(row, TOTAL);
    }

    /** The session store needs a restatement afterwards. */
    void dropSent(LongPredicate accounts) {
        sentSlots().filter(row -> accounts.test(rows.keyA(row))).forEach(this::drop);
    }

    int findSent(long account, long id) {
        int row = sent == 0 ? NONE : rows.find(account, id);
        if (!isSent(row) && twins > 0 && sent > 0) {
            row = rows.find(account, twinKey(id, SENT_TWIN));
        }
        return isSent(row) && rows.get(row, ORDER) == id ? row : NONE;
    }

    int insertSent(long account, long id, ClOrdId label) {
        int row = insert(account, rows.find(account, id) == NONE ? id : twinKey(id, SENT_TWIN), id);
        if (row / Long.SIZE >= sentRows.length) {
            sentRows = Arrays.copyOf(sentRows, 2 * (row / Long.SIZE + 1));
        }
        sentRows[row / Long.SIZE] |= 1L << row;
        sent++;
        rows.set(row, KIND, SENT | HAS_FIRST_LABEL | (putLabel(row, id, label) & LENGTH_MASK));
        return row;
    }

    void removeSent(int row) {
        sessionStore
                .begin(SessionStoreRecord.SENT_ORDER_GONE)
                .varint(rows.keyA(row))
                .varint(rows.get(row, ORDER));
        sessionStore.finish();
        drop(row);
    }

    /**
     * Writes rows and aliases again, from this slot on, until the session store has grown by so much. Returns the next slot, or
     * {@code NONE} after the last.
     */
    int restate(int firstSlot, long bytes) {
        long limit = sessionStore.end() + Math.min(bytes, Integer.MAX_VALUE);
        int slot = firstSlot;
        for (; slot < rows.slotLimit() && sessionStore.end() < limit; slot++) {
            if (rows.inUse(slot) && !isSent(slot)) {
                log(slot);
            }
        }
        if (slot < rows.slotLimit()) {
            return slot;
        }
        for (slot = Math.max(slot, FIRST_ALIAS_SLOT); slot - FIRST_ALIAS_SLOT < names.slotLimit(); slot++) {
            if (sessionStore.end() >= limit) {
                return slot;
            }
            names.restateAlias(slot - FIRST_ALIAS_SLOT);
        }
        return NONE;
    }

    /** Writes again what every restatement starts without: the sent orders and the transient names. */
    void restateInFlight() {
        sentSlots().forEach(this::logSent);
        names.restateTransients();
    }

    /** Forgets those. */
    void clearInFlight() {
        dropSent(_ -> true);
        names.clearTransients();
    }

    /** Takes a record of the session store as it is loaded. */
    void load(SessionStoreRecord kind, Decoder in, int format) {
        switch (kind) {
            case RESTATEMENT -> {
                clearInFlight();
                slots().forEach(this::drop);
                names.dropAliases((_, _) -> true);
            }
            case GRADUAL_RESTATEMENT -> clearInFlight();
            case ROW -> loadRow(in.varint(), in.varint(), in, format);
            case ROW_GONE -> loadGone(in.varint(), in.varint());
            case REPORTED_ROW -> {
                int row = put(reported.account, reported.orderId, reported.orderId, reported.order.label);
                setTerms(row, reported.pair, reported.side, reported.order, in.varint(), in.varint());
            }
            case REPORTED_ROW_GONE -> loadGone(reported.account, reported.orderId);
            case REPORTED_ALIAS -> names.loadNewAlias(reported.account, in.varint(), reported.orderId);
            case REPORTED_ALIAS_RETIRED ->
                names.loadRetiredAlias(reported.account, in.varint(), reported.orderId, in.varint());
            case ORDER_SENT -> loadSent(in.varint(), in.varint(), loadLabel(in));
            case SHORT_ORDER_SENT -> {
                long account = in.varint();
                loaded.readLike(requireNonNull(baseline).label(), in);
                loadSent(account, loaded.id(), loaded);
            }
            case SENT_ORDER_GONE -> drop(findSent(in.varint(), in.varint()));
            case NAME -> names.loadTransient(in);
            default -> {}
        }
    }

    private void loadRow(long account, long key, Decoder in, int format) {
        long order = key ^ in.varint();
        if (order != key && key > 0) {
            drop(find(account, key));
            names.loadAlias(account, key, order);
            return;
        }
        long[] terms = new long[1 + STORED_TERMS];
        for (int field = 1; field < (format < 4 ? LISTED_AT : terms.length); field++) {
            terms[field] = in.varint();
        }
        int row = put(account, key, order, loadLabel(in));
        for (int field = 1; field < terms.length; field++) {
            rows.set(row, field, terms[field]);
        }
    }

    private ClOrdId loadLabel(Decoder in) {
        return loaded.set(in.hasRemaining() ? RequestOptions.readLabel(in) : "");
    }

    private void loadSent(long account, long id, ClOrdId label) {
        drop(findSent(account, id));
        insertSent(account, id, label);
    }

    private void loadGone(long account, long key) {
        int row = rows.find(account, key);
        drop(isSent(row) ? NONE : row);
        names.dropAlias(account, key);
    }

    /** Returns the row of an open order or a guard, whose terms the caller must set. It is the sent order's row, if there was one. */
    int put(long account, long key, long order, ClOrdId label) {
        return put(rows.find(account, key), account, key, order, label);
    }

    /** The same for a caller that has found the key's row, or {@code NONE}. */
    int put(int found, long account, long key, long order, ClOrdId label) {
        int row = found;
        if (twins > 0 && key != GUARD) {
            int sentTwin = findSent(account, order);
            drop(sentTwin == row ? NONE : sentTwin);
        }
        long before = row == NONE ? SENT : rows.get(row, KIND);
        if (row == NONE) {
            row = insert(account, key, order);
        } else if (isSent(row)) {
            forgetSent(row);
        } else {
            labelled -= (before & LENGTH_MASK) == 0 ? 0 : 1;
        }
        if ((before & SENT) != 0 && key != GUARD) {
            orders++;
            names.dropAlias(account, key);
        }
        long length = putLabel(row, key, label);
        boolean isSame = length == (before & LENGTH_MASK);
        labelled += (length & LENGTH_MASK) == 0 ? 0 : 1;
        rows.set(row, ORDER, order);
        rows.set(row, KIND, (length & LENGTH_MASK) | (isSame ? before & HAS_FIRST_LABEL : 0));
        return row;
    }

    private int insert(long account, long key, long order) {
        int row = rows.insert(account, key);
        rows.set(row, ORDER, order);
        twins += key < 0 ? 1 : 0;
        hasWideIds |= key >= TextIds.WIDE;
        return row;
    }

    void drop(int row) {
        if (row == NONE) {
            return;
        }
        if (isSent(row)) {
            forgetSent(row);
        } else {
            orders -= isOrder(row) ? 1 : 0;
            labelled -= (rows.get(row, KIND) & LENGTH_MASK) == 0 ? 0 : 1;
        }
        twins -= rows.keyB(row) < 0 ? 1 : 0;
        rows.remove(row);
    }

    private void forgetSent(int row) {
        sentRows[row / Long.SIZE] &= ~(1L << row);
        sent--;
    }

    /** Returns the length of what it has written, which is made negative if the row had other characters. */
    private long putLabel(int row, long key, ClOrdId label) {
        int length = label.length();
        if (length == 0 || label.number() == key) {
            return 0;
        }
        long fields = rows.edit(row);
        long changes = 0;
        for (int at = 0; at < length; at += Long.BYTES) {
            long eight = label.wordAt(at);
            changes |= eight ^ field(fields, LABEL + at / Long.BYTES);
            setField(fields, LABEL + at / Long.BYTES, eight);
        }
        return changes == 0 ? length : length | Long.MIN_VALUE;
    }

    /** Whether the row holds this label. One whose order's number is its name holds the empty one. */
    boolean hasLabel(int row, ClOrdId label) {
        long fields = rows.read(row);
        boolean same = (field(fields, KIND) & LENGTH_MASK) == label.length();
        for (int at = 0; same && at < label.length(); at += Long.BYTES) {
            same = field(fields, LABEL + at / Long.BYTES) == label.wordAt(at);
        }
        return same;
    }

    /** Valid until the next call. One that is asked for again keeps its id. */
    ClOrdId labelOf(int row) {
        long fields = rows.read(row);
        long kind = field(fields, KIND);
        if (!hasLabel(row, held)) {
            byte[] text = held.resize((int) (kind & LENGTH_MASK));
            for (int at = 0; at < held.length(); at += Long.BYTES) {
                Bytes.putLong(text, at, field(fields, LABEL + at / Long.BYTES));
            }
        }
        return (kind & HAS_FIRST_LABEL) == 0 ? held : held.wasGiven(field(fields, ORDER));
    }

    String label(int row) {
        return labelOf(row).toString();
    }

    boolean isOrder(int row) {
        return row != NONE && rows.keyB(row) != GUARD && !isSent(row);
    }

    boolean isSent(int row) {
        return row != NONE && (rows.get(row, KIND) & SENT) != 0;
    }

    static long marketOf(int pair, Side side) {
        return (pair + 1L) << 1 | (side == Side.SELL ? 1 : 0);
    }

    private boolean isOn(int row, int pair) {
        long stored = rows.get(row, MARKET) >> 1;
        return stored == 0 || stored == pair + 1L;
    }

    static long twinKey(long id, int pair) {
        return (id + pair * TWIN_STEP) | Long.MIN_VALUE;
    }

    void log(int row) {
        long fields = rows.read(row);
        Encoder out = sessionStore.begin(SessionStoreRecord.ROW);
        out.varint(rows.keyA(row)).varint(rows.keyB(row)).varint(rows.keyB(row) ^ field(fields, ORDER));
        for (int field = 1; field <= STORED_TERMS; field++) {
            out.varint(field(fields, field));
        }
        finishWithLabel(row, out);
    }

    private void logSent(int row) {
        Encoder out = sessionStore.begin(SessionStoreRecord.ORDER_SENT);
        finishWithLabel(row, out.varint(rows.keyA(row)).varint(rows.get(row, ORDER)));
    }

    private void finishWithLabel(int row, Encoder record) {
        if (!labelOf(row).isEmpty()) {
            held.write(record);
        }
        sessionStore.finish();
    }

    /** Of the open orders and the guards. */
    IntStream slots() {
        return IntStream.range(1, rows.slotLimit()).filter(row -> rows.inUse(row) && !isSent(row));
    }

    IntStream sentSlots() {
        return BitSet.valueOf(sentRows).stream();
    }

    /** For a row that has just been given this state. */
    void logOrder(int row, OrderImage state) {
        if (isReported(rows.keyA(row), rows.keyB(row))
                && rows.get(row, LISTED_AT) == 0
                && rows.get(row, MARKET) == marketOf(reported.pair, reported.side)
                && state.isSameAs(reported.order)) {
            Encoder out = sessionStore.begin(SessionStoreRecord.REPORTED_ROW);
            out.varint(rows.get(row, FIRST_NAME)).varint(rows.get(row, SEEN));
            sessionStore.finish();
        } else {
            log(row);
        }
    }

    /** For a sent order. {@code label} is the text that has just given it its id, if that is at hand. */
    void logSending(int row, @Nullable ClOrdId label) {
        // Only an earlier release's order has an id that its label does not give.
        if (baseline != null && label != null && rows.get(row, ORDER) < TextIds.WIDE) {
            Encoder out = sessionStore.begin(SessionStoreRecord.SHORT_ORDER_SENT);
            label.writeLike(baseline.label(), out.varint(rows.keyA(row)));
            sessionStore.finish();
        } else {
            logSent(row);
        }
    }
}
