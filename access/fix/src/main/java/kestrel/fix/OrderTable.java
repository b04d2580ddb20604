package kestrel.fix;

import static java.util.Objects.requireNonNull;
import static kestrel.state.RecordTable.NONE;
import static kestrel.state.RecordTable.field;
import static kestrel.state.RecordTable.setField;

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
import kestrel.fix.StoreReader.Baseline;
import kestrel.protocol.Bytes;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.OrderState;
import kestrel.protocol.Request;
import kestrel.protocol.RequestOptions;
import kestrel.protocol.Side;
import kestrel.protocol.TextIds;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.client.Accounts;
import kestrel.protocol.funds.OpenOrder;
import kestrel.state.Memory;
import kestrel.state.RecordTable;
import org.jspecify.annotations.Nullable;

/**
 * A session's orders by account and id, each in one flat row from before it is sent until it ends. Each change goes to the session
 * store. A row is one of:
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

    /** How many fields after the first a stored row has. */
    static final int STORED_TERMS = SEEN;

    /** The lowest byte is the label's length, and the rest are flags. */
    private static final int KIND = 9;

    private static final long LENGTH_MASK = 0xFF;
    private static final long SENT = 1 << Byte.SIZE;

    /** The label is known to be the text whose hash the order's id is, which spares hashing it again. */
    private static final long HAS_FIRST_LABEL = SENT << 1;

    /** The label's characters, eight to a field. An order whose label is its own number has none. */
    private static final int LABEL = 10;

    private static final int FIELDS = LABEL + RequestOptions.MAX_LABEL_CHARS / Long.BYTES;

    // A sent order has no price or fills yet, and uses those fields: for how many of the messages that sent it are
    // undecided, the
    // MsgSeqNum of the first of those, and the count of acceptances at its own. Zero stands for any time before this
    // connection.
    private static final int UNDECIDED = PRICE;
    private static final int FIRST_SEQ = FILLED;
    private static final int ACCEPTED_AT = VALUE;
    private static final long NEVER = -1;

    /** In place of a pair, for the twin key of a sent order. */
    private static final int SENT_TWIN = -1;

    /** A restatement counts the slots of the aliases from here, after those of the rows. */
    private static final int FIRST_ALIAS_SLOT = 1 << 30;

    /** Odd and large, so that the twin keys of different pairs lie far apart. */
    private static final long TWIN_STEP = 0x9E3779B97F4A7C15L;

    /** What a row usually takes on the session store, at most, and what a label adds. */
    private static final int ROW_BYTES = 40;

    private static final int LABEL_BYTES = 1 + RequestOptions.MAX_LABEL_CHARS;

    /** A session store shrinks only once the table has been written again, after the last restatement and as many other records. */
    private static final int STORE_TIMES = 3;

    /** For the messages that a session keeps, and leaves unconfirmed, when room is short. */
    private static final int LEAST_MESSAGE_BYTES = 32 << 10;

    private static final int MOST_MESSAGE_BYTES = 48 << 10;

    record Id(long account, long order) {}

    final OrderNames names;

    private final SessionStore sessionStore;
    private final boolean hasAliases;
    private final RecordTable rows;
    private final byte[] labelBytes = new byte[RequestOptions.MAX_LABEL_CHARS];

    /** The rows that have been written since a gap last hid their orders' events. Not in the session store. */
    private final BitSet current = new BitSet();

    /** A bit for each sent order's row. A {@link BitSet} would search all its words whenever it became empty. */
    private long[] sentRows = {};

    private int orders;
    private int sent;
    private int labelled;
    private int twins;
    private boolean hasWideIds;
    private long acceptances;

    /** Null while the session store may not have short records. Otherwise a report has been stored since it was set. */
    private @Nullable Baseline baseline;

    /** The order of the last report that was stored, which the records of rows need not repeat. */
    private final Execution reported = new Execution();

    // A request asks for the id of one text several times.
    private String hashedText = "";
    private long hash;

    OrderTable(SessionStore sessionStore, LongSupplier nextSeq, boolean hasAliases, long salt) {
        this.hasAliases = hasAliases;
        this.sessionStore = sessionStore;
        Memory memory = new Memory();
        rows = memory.newTable(FIELDS);
        names = new OrderNames(sessionStore, nextSeq, memory);
        memory.salt(salt);
    }

    void useBaseline(@Nullable Baseline next) {
        baseline = next;
    }

    /** Takes each report as it is stored or loaded. */
    void onReported(Execution report) {
        reported.start(report.type, report.account, report.orderId, report.pair, report.side, report.order);
    }

    int orders() {
        return orders;
    }

    /** Whether the session store could still shrink, and so take the reports of their ends, if the table had another order. */
    boolean hasRoom() {
        return neededFor(sent + 1, 0) <= sessionStore.roomBytes();
    }

    /** The same for only those that are on their way. */
    boolean hasRoomForSent() {
        return neededBytes(0) <= sessionStore.roomBytes();
    }

    /** The same for the replaces that are on their way. The first to rename one of the table's orders adds an alias and a label. */
    boolean hasRoomToRename(long account, long id) {
        int row = find(account, id);
        boolean grows = row == NONE ? isSent(account, id) : labelIdOf(row) == id;
        return !grows || neededFor((long) sent + names.pending(), 0) <= sessionStore.roomBytes();
    }

    /** How long the session store may have to become for that. Rows that have gone take room for as long as their restatement is the last. */
    long neededBytes(long restatedBytes) {
        return neededFor(sent, restatedBytes);
    }

    private long neededFor(long moreOrders, long restatedBytes) {
        long rowBytes = sessionStoreBytes() + moreOrders * (ROW_BYTES + LABEL_BYTES);
        long messageBytes = Math.clamp(sessionStore.roomBytes() / 2, LEAST_MESSAGE_BYTES, MOST_MESSAGE_BYTES);
        return STORE_TIMES * Math.max(rowBytes, restatedBytes) + (rowBytes == 0 ? 0 : messageBytes);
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

    /** The id of a ClOrdID. An order that an earlier release placed or renamed keeps the wider one that it was given. */
    long idOf(long account, String clOrdId) {
        long number = Ids.numberOf(clOrdId);
        if (number > 0) {
            return number;
        }
        long wide = hashOf(clOrdId);
        boolean isKept =
                (hasWideIds || names.hasWideIds()) && (isTaken(account, wide) || names.transientOf(account, wide) != 0);
        return isKept ? wide : Ids.narrow(wide);
    }

    /** The id of the order that a client means by this one. */
    long resolve(long account, long id) {
        if (find(account, id) != NONE) {
            return id;
        }
        long order = names.aliasOf(account, id);
        order = order == 0 ? names.transientOf(account, id) : order;
        return order == 0 ? id : order;
    }

    /** The same for a ClOrdID. One that only shares its hash with an order's name gets an id that no order has. */
    long named(long account, String clOrdId) {
        long id = idOf(account, clOrdId);
        long order = resolve(account, id);
        int row = find(account, order);
        String name = row == NONE ? sentLabel(account, order) : label(row);
        if (name == null || name.equals(clOrdId) || Ids.numberOf(clOrdId) > 0) {
            return order;
        }
        boolean isAnothers = (id == order && row != NONE && rows.get(row, FIRST_NAME) != 0)
                ? rows.get(row, FIRST_NAME) != checkOf(clOrdId)
                : !name.isEmpty() && idOf(account, name) == id;
        return isAnothers ? hashOf(clOrdId) : order;
    }

    /** Whether an order that is open, or on its way, goes by this id. */
    boolean isInUse(long account, long id) {
        return isTaken(account, id) || isSent(account, id);
    }

    private boolean isTaken(long account, long id) {
        return find(account, id) != NONE || names.aliasOf(account, id) != 0;
    }

    private long hashOf(String text) {
        if (text.isEmpty() || !text.equals(hashedText)) {
            hashedText = text;
            hash = Ids.hash(text);
        }
        return hash;
    }

    /** The id of the name that an order goes by. */
    private long labelIdOf(int row) {
        long kind = rows.get(row, KIND);
        return (kind & LENGTH_MASK) == 0 || (kind & HAS_FIRST_LABEL) != 0
                ? rows.get(row, ORDER)
                : idOf(rows.keyA(row), label(row));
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
        boolean mayTake = placedToTake || (old != NONE && mayTake(old));
        long firstName = old == NONE ? 0 : rows.get(old, FIRST_NAME);
        String oldLabel = old == NONE || !hasAliases ? state.label() : label(old);
        boolean renamed = !oldLabel.equals(state.label());
        long oldLabelId = renamed ? labelIdOf(old) : id;
        if (renamed && firstName == 0 && !oldLabel.isEmpty() && oldLabelId == id) {
            firstName = checkOf(oldLabel);
        }
        long key = old != NONE ? rows.keyB(old) : find(account, id) == NONE ? id : twinKey(id, pair);
        int row = put(account, key, id, state.label());
        long seen = firstTrade << 1 | (mayTake ? 1 : 0);
        current.set(row);
        setTerms(row, pair, side, state, firstName, seen);
        rows.set(row, LISTED_AT, listedAt);
        if (isReported(account, key)
                && listedAt == 0
                && pair == reported.pair
                && side == reported.side
                && state.equals(reported.order)) {
            sessionStore
                    .begin(SessionStoreRecord.REPORTED_ROW)
                    .varint(firstName)
                    .varint(seen);
            sessionStore.finish();
        } else {
            log(row);
        }
        if (renamed) {
            names.retireAlias(account, oldLabelId, id);
            putAlias(account, state.label(), id);
        }
    }

    private void setTerms(int row, int pair, Side side, OrderState state, long firstName, long seen) {
        long fields = rows.edit(row);
        setField(fields, MARKET, marketOf(pair, side));
        setField(fields, PRICE, state.price());
        setField(fields, TOTAL, state.total());
        setField(fields, FILLED, state.filled());
        setField(fields, VALUE, state.valueOrStopPrice());
        setField(fields, LISTED_AT, 0);
        setField(fields, FIRST_NAME, firstName);
        setField(fields, SEEN, seen);
    }

    private boolean isReported(long account, long key) {
        return baseline != null && key == reported.orderId && account == reported.account;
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
        slots().filter(row -> isOrder(row) && ended.contains(orderOf(row))).forEach(this::remove);
        names.retireAliases((account, id) -> ended.contains(new Id(account, names.aliasOf(account, id))));
    }

    /** Does nothing if the label's id is in use. */
    void putAlias(long account, String label, long order) {
        long id = hasAliases && !label.isEmpty() ? idOf(account, label) : order;
        if (id != order && !isTaken(account, id)) {
            names.putAlias(account, id, order);
        }
    }

    /** Earlier releases made an alias as a replace was sent, and could leave it behind. */
    void retireStrayAliases() {
        names.retireAliases((account, id) -> {
            int order = find(account, names.aliasOf(account, id));
            return order == NONE || labelIdOf(order) != id;
        });
    }

    /** With its alias. */
    void removeOrder(long account, long id, int pair) {
        int row = find(account, id, pair);
        if (row == NONE) {
            return;
        }
        long labelId = hasAliases ? labelIdOf(row) : id;
        if (labelId != id) {
            names.retireAlias(account, labelId, id);
        }
        remove(row);
    }

    private void remove(int row) {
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

    /** For the message of this MsgSeqNum. The order must not reach the funds log before the session store's present end. */
    void putSent(Request order, String label, long seq) {
        int row = findSent(order.account, order.clientOrderId);
        boolean isNew = row == NONE;
        if (isNew) {
            row = insertSent(order.account, order.clientOrderId, label);
            rows.set(row, ACCEPTED_AT, NEVER);
        }
        long fields = rows.edit(row);
        if (field(fields, UNDECIDED) == 0) {
            setField(fields, FIRST_SEQ, seq);
        }
        setField(fields, UNDECIDED, field(fields, UNDECIDED) + 1);
        setField(fields, MARKET, marketOf(order.pair, order.side));
        setField(fields, TOTAL, order.quantity);
        setField(fields, SEEN, order.tif == TimeInForce.POST_ONLY ? 0 : 1);
        // Only an earlier release's order has an id that its label does not give.
        if (baseline != null && isNew && order.clientOrderId < TextIds.WIDE) {
            Encoder out = sessionStore.begin(SessionStoreRecord.SHORT_ORDER_SENT);
            Baseline.writeText(label, baseline.label(), out.varint(order.account));
            sessionStore.finish();
        } else {
            logSent(row);
        }
    }

    /** For a message that was {@linkplain #putSent put}. Its order may have been reported since, and another sent with its id. */
    void onSentDecided(long account, long id, long seq, boolean accepted) {
        int row = findSent(account, id);
        if (row == NONE || rows.get(row, UNDECIDED) == 0 || seq < rows.get(row, FIRST_SEQ)) {
            return;
        }
        long undecided = rows.add(row, UNDECIDED, -1);
        if (accepted) {
            rows.set(row, ACCEPTED_AT, ++acceptances);
        } else if (undecided == 0 && rows.get(row, ACCEPTED_AT) == NEVER) {
            removeSent(row);
        }
    }

    /** Whether the session has sent this order and had no report of it. */
    boolean isSent(long account, long id) {
        return findSent(account, id) != NONE;
    }

    /** Null unless the order {@link #isSent}. */
    @Nullable
    String sentLabel(long account, long id) {
        int row = findSent(account, id);
        return row == NONE ? null : nameOf(row);
    }

    /**
     * The row of an order that this connection has sent, and that has been neither turned down nor reported, or {@code NONE}. It has a
     * {@link #pair}, which may be unlisted, a {@link #side}, a {@link #total} and {@link #mayTake}.
     */
    int findOnItsWay(long account, long id) {
        int row = findSent(account, id);
        return row != NONE && (rows.get(row, UNDECIDED) > 0 || rows.get(row, ACCEPTED_AT) > 0) ? row : NONE;
    }

    /** Whether funds has accepted this sent order from this connection. */
    boolean isAccepted(long account, long id) {
        int row = findSent(account, id);
        return row != NONE && rows.get(row, ACCEPTED_AT) > 0;
    }

    long total(int row) {
        return rows.get(row, TOTAL);
    }

    /** For {@link #dropSentDecidedBy}. */
    long markSent() {
        return acceptances;
    }

    /** For when all that funds had accepted at the mark has been reported. What is left never arrived, or has ended. */
    void dropSentDecidedBy(long mark, Accounts followed) {
        sentSlots()
                .filter(row -> rows.get(row, UNDECIDED) == 0
                        && rows.get(row, ACCEPTED_AT) <= mark
                        && followed.contains(rows.keyA(row)))
                .forEach(this::removeSent);
    }

    /** The session store needs a restatement afterwards. */
    void dropSent(LongPredicate accounts) {
        sentSlots().filter(row -> accounts.test(rows.keyA(row))).forEach(this::drop);
    }

    private int findSent(long account, long id) {
        int row = sent == 0 ? NONE : rows.find(account, id);
        if (!isSent(row) && twins > 0 && sent > 0) {
            row = rows.find(account, twinKey(id, SENT_TWIN));
        }
        return isSent(row) && rows.get(row, ORDER) == id ? row : NONE;
    }

    private int insertSent(long account, long id, String label) {
        int row = insert(account, rows.find(account, id) == NONE ? id : twinKey(id, SENT_TWIN), id);
        if (row / Long.SIZE >= sentRows.length) {
            sentRows = Arrays.copyOf(sentRows, 2 * (row / Long.SIZE + 1));
        }
        sentRows[row / Long.SIZE] |= 1L << row;
        sent++;
        rows.set(row, KIND, SENT | HAS_FIRST_LABEL | (putLabel(row, id, label) & LENGTH_MASK));
        return row;
    }

    private void removeSent(int row) {
        sessionStore
                .begin(SessionStoreRecord.SENT_ORDER_GONE)
                .varint(rows.keyA(row))
                .varint(rows.get(row, ORDER));
        sessionStore.finish();
        drop(row);
    }

    void setGuarded(long account, boolean guarded) {
        int row = rows.find(account, GUARD);
        if (guarded) {
            log(put(account, GUARD, GUARD, ""));
        } else if (row != NONE) {
            remove(row);
        }
    }

    Set<Long> guardedAccounts() {
        return slots().filter(row -> rows.keyB(row) == GUARD)
                .mapToObj(rows::keyA)
                .collect(Collectors.toCollection(TreeSet::new));
    }

    /** With orders that are open or sent. */
    Set<Long> accountsWithOrders() {
        return IntStream.concat(slots().filter(this::isOrder), sentSlots())
                .mapToObj(rows::keyA)
                .collect(Collectors.toCollection(TreeSet::new));
    }

    /** Keeps the guards, the sent orders, and the rows about these orders and these accounts. A restatement must follow. */
    void retain(List<OpenOrder> open, LongPredicate accounts) {
        Set<Id> kept = new HashSet<>();
        open.forEach(order -> kept.add(new Id(order.account(), order.clientOrderId())));
        OrderNames.OrderTest goes =
                (account, order) -> !accounts.test(account) && !kept.contains(new Id(account, order));
        slots().filter(row -> isOrder(row) && goes.test(rows.keyA(row), rows.get(row, ORDER)))
                .forEach(this::drop);
        names.dropAliases(goes);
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
                int row = put(reported.account, reported.orderId, reported.orderId, reported.order.label());
                setTerms(row, reported.pair, reported.side, reported.order, in.varint(), in.varint());
            }
            case REPORTED_ROW_GONE -> loadGone(reported.account, reported.orderId);
            case ORDER_SENT ->
                loadSent(in.varint(), in.varint(), in.hasRemaining() ? RequestOptions.readLabel(in) : "");
            case SHORT_ORDER_SENT -> {
                long account = in.varint();
                String label = Baseline.readText(requireNonNull(baseline).label(), in);
                loadSent(account, Ids.of(label), label);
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
        int row = put(account, key, order, in.hasRemaining() ? RequestOptions.readLabel(in) : "");
        for (int field = 1; field < terms.length; field++) {
            rows.set(row, field, terms[field]);
        }
    }

    private void loadSent(long account, long id, String label) {
        drop(findSent(account, id));
        insertSent(account, id, label);
    }

    private void loadGone(long account, long key) {
        int row = rows.find(account, key);
        drop(isSent(row) ? NONE : row);
        names.dropAlias(account, key);
    }

    /** Returns the row of an open order or a guard, whose terms the caller must set. It is the sent order's row, if there was one. */
    private int put(long account, long key, long order, String label) {
        int row = rows.find(account, key);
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

    private void drop(int row) {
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

    private Id orderOf(int row) {
        return new Id(rows.keyA(row), rows.get(row, ORDER));
    }

    /** Returns the length of what it has written, which is made negative if the row had other characters. */
    private long putLabel(int row, long key, String label) {
        int length = Ids.numberOf(label) == key ? 0 : label.length();
        if (length == 0) {
            return 0;
        }
        // The rest of the last word must not keep an earlier label's characters.
        Bytes.putLong(labelBytes, (length - 1) & -Long.BYTES, 0);
        Bytes.putAscii(labelBytes, 0, label);
        long fields = rows.edit(row);
        long changes = 0;
        for (int at = 0; at < length; at += Long.BYTES) {
            long eight = Bytes.getLong(labelBytes, at);
            changes |= eight ^ field(fields, LABEL + at / Long.BYTES);
            setField(fields, LABEL + at / Long.BYTES, eight);
        }
        return changes == 0 ? length : length | Long.MIN_VALUE;
    }

    /** Puts the row's label in {@link #labelBytes}, and returns its length. */
    private int readLabel(int row) {
        long fields = rows.read(row);
        int length = (int) (field(fields, KIND) & LENGTH_MASK);
        for (int at = 0; at < length; at += Long.BYTES) {
            Bytes.putLong(labelBytes, at, field(fields, LABEL + at / Long.BYTES));
        }
        return length;
    }

    private String label(int row) {
        int length = readLabel(row);
        return length == 0 ? "" : Bytes.getAscii(labelBytes, 0, length);
    }

    private boolean isOrder(int row) {
        return row != NONE && rows.keyB(row) != GUARD && !isSent(row);
    }

    private boolean isSent(int row) {
        return row != NONE && (rows.get(row, KIND) & SENT) != 0;
    }

    private static long marketOf(int pair, Side side) {
        return (pair + 1L) << 1 | (side == Side.SELL ? 1 : 0);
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
        int length = readLabel(row);
        if (length > 0) {
            record.varint(length).raw(labelBytes, 0, length);
        }
        sessionStore.finish();
    }

    /** Of the open orders and the guards. */
    private IntStream slots() {
        return IntStream.range(1, rows.slotLimit()).filter(row -> rows.inUse(row) && !isSent(row));
    }

    private IntStream sentSlots() {
        return BitSet.valueOf(sentRows).stream();
    }
}
