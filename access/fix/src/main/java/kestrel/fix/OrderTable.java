package kestrel.fix;

import static kestrel.state.RecordTable.NONE;
import static kestrel.state.RecordTable.field;
import static kestrel.state.RecordTable.setField;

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
import kestrel.protocol.OrderState;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.protocol.TextIds;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.client.Accounts;
import kestrel.protocol.funds.OpenOrder;
import org.jspecify.annotations.Nullable;

/**
 * What a session knows of its orders, by account and id: those that it has sent, those that are open, and which ClOrdID means which.
 * Each change goes to the session store.
 */
final class OrderTable extends OrderRows {
    static final int MAX_ORDERS = 500_000;

    /** A session store shrinks only once the table has been written again, after the last restatement and as many other records. */
    private static final int STORE_TIMES = 3;

    /** For the messages that a session keeps, and leaves unconfirmed, when room is short. */
    private static final int LEAST_MESSAGE_BYTES = 32 << 10;

    private static final int MOST_MESSAGE_BYTES = 48 << 10;

    record Id(long account, long order) {}

    private final boolean hasAliases;

    /** The rows that have been written since a gap last hid their orders' events. Not in the session store. */
    private final BitSet current = new BitSet();

    private long acceptances;
    private @Nullable RowFetcher fetcher;

    /** A request asks for the id of one text several times. */
    private final ClOrdId asked = new ClOrdId();

    private final OrderImage image = new OrderImage();

    OrderTable(SessionStore sessionStore, LongSupplier nextSeq, boolean hasAliases, long salt) {
        super(sessionStore, nextSeq, salt);
        this.hasAliases = hasAliases;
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

    /** The id of a ClOrdID. An order that an earlier release placed or renamed keeps the wider one that it was given. */
    long idOf(long account, ClOrdId name) {
        if (!hasWideIds() || name.number() > 0) {
            return name.id();
        }
        long wide = name.hash();
        return isTaken(account, wide) || names.transientOf(account, wide) != 0 ? wide : name.id();
    }

    long idOf(long account, String clOrdId) {
        return idOf(account, nameFor(clOrdId));
    }

    /** False only if no id was ever {@link TextIds#WIDE}. */
    boolean hasWideIds() {
        return hasWideIds || names.hasWideIds();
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
    long named(long account, ClOrdId name) {
        long id = idOf(account, name);
        int row = find(account, id);
        long order = row == NONE ? resolve(account, id) : id;
        row = order == id ? row : find(account, order);
        int labelled = row == NONE ? findSent(account, order) : row;
        if (labelled == NONE || hasLabel(labelled, name) || name.number() > 0) {
            return order;
        }
        boolean isAnothers;
        if (id == order && row != NONE && rows.get(row, FIRST_NAME) != 0) {
            isAnothers = rows.get(row, FIRST_NAME) != checkOf(name);
        } else {
            ClOrdId label = labelOf(labelled);
            isAnothers = label.isEmpty() ? row == NONE && order == id : idOf(account, label) == id;
        }
        return isAnothers ? name.hash() : order;
    }

    long named(long account, String clOrdId) {
        return named(account, nameFor(clOrdId));
    }

    /** Whether an order that is open, or on its way, goes by this id. */
    boolean isInUse(long account, long id) {
        return isTaken(account, id) || isSent(account, id);
    }

    private boolean isTaken(long account, long id) {
        return find(account, id) != NONE || names.aliasOf(account, id) != 0;
    }

    private ClOrdId nameFor(String text) {
        return asked.is(text) ? asked : asked.set(text);
    }

    /** The id of the name that an order goes by. */
    private long labelIdOf(int row) {
        long kind = rows.get(row, KIND);
        return (kind & LENGTH_MASK) == 0 || (kind & HAS_FIRST_LABEL) != 0
                ? rows.get(row, ORDER)
                : idOf(rows.keyA(row), labelOf(row));
    }

    /** Whether the order can go by this label. Another API may give it one that the session has for another order. */
    boolean mayBeCalled(long account, long order, String label) {
        return mayBeCalled(account, order, nameFor(label));
    }

    boolean mayBeCalled(long account, long order, ClOrdId label) {
        long id = idOf(account, label);
        return !isInUse(account, id) || resolve(account, id) == order;
    }

    /** Whether the row was listed after the events of the entry that ends at this position of its shard's log. */
    boolean hasHad(int row, long position) {
        return row != NONE && position <= rows.get(row, LISTED_AT);
    }

    void putOrder(long account, long id, int pair, Side side, OrderState state, long firstTrade) {
        putOrder(account, id, pair, side, image.set(state), firstTrade);
    }

    void putOrder(long account, long id, int pair, Side side, OrderImage state, long firstTrade) {
        putOrder(find(account, id, pair), account, id, pair, side, state, 0, false, firstTrade);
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

    /** {@code earlier} is the row of an order that had its id on its pair, or {@code NONE}. */
    void putPlaced(Request order, OrderImage state, int earlier) {
        removeOrder(earlier);
        putOrder(
                earlier == NONE ? NONE : find(order.account, order.clientOrderId, order.pair),
                order.account,
                order.clientOrderId,
                order.pair,
                order.side,
                state,
                0,
                order.tif != TimeInForce.POST_ONLY,
                0);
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
        putOrder(
                row, account, id, order.pair(), order.side(), image.set(state), position, false, order.firstTradeSeq());
        putAlias(account, state.label(), id);
    }

    /** {@code old} is the order's row, or {@code NONE}. */
    private void putOrder(
            int old,
            long account,
            long id,
            int pair,
            Side side,
            OrderImage state,
            long listedAt,
            boolean placedToTake,
            long firstTrade) {
        // A drop copy cannot refuse an order, but can do without its row.
        if (old == NONE && !hasAliases && (orders >= MAX_ORDERS || !hasRoom())) {
            return;
        }
        boolean mayTake = placedToTake || (old != NONE && mayTake(old));
        long firstName = old == NONE ? 0 : rows.get(old, FIRST_NAME);
        boolean renamed = old != NONE && hasAliases && !hasLabel(old, state.label);
        long oldLabelId = renamed ? labelIdOf(old) : id;
        if (renamed && firstName == 0 && oldLabelId == id && !labelOf(old).isEmpty()) {
            firstName = checkOf(labelOf(old));
        }
        int row = old == NONE ? rows.find(account, id) : old;
        row = old == NONE && isOrder(row)
                ? put(account, twinKey(id, pair), id, state.label)
                : put(row, account, old == NONE ? id : rows.keyB(old), id, state.label);
        current.set(row);
        setTerms(row, pair, side, state, firstName, firstTrade << 1 | (mayTake ? 1 : 0));
        rows.set(row, LISTED_AT, listedAt);
        logOrder(row, state);
        if (renamed) {
            names.retireAlias(account, oldLabelId, id);
            putAlias(account, state.label, id);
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
        slots().filter(row -> isOrder(row) && ended.contains(orderOf(row))).forEach(this::remove);
        names.retireAliases((account, id) -> ended.contains(new Id(account, names.aliasOf(account, id))));
    }

    /** Does nothing if the label's id is in use. */
    void putAlias(long account, String label, long order) {
        putAlias(account, nameFor(label), order);
    }

    private void putAlias(long account, ClOrdId label, long order) {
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
        removeOrder(find(account, id, pair));
    }

    /** The same by its row, which may be {@code NONE}. */
    void removeOrder(int row) {
        if (row == NONE) {
            return;
        }
        long account = rows.keyA(row);
        long id = rows.get(row, ORDER);
        long labelId = hasAliases ? labelIdOf(row) : id;
        if (labelId != id) {
            names.retireAlias(account, labelId, id);
        }
        remove(row);
    }

    /** For the message of this MsgSeqNum. The order must not reach the funds log before the session store's present end. */
    void putSent(Request order, String label, long seq) {
        putSent(order, nameFor(label), seq);
    }

    void putSent(Request order, ClOrdId label, long seq) {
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
        logSending(row, isNew ? label : null);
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

    int findOpenOrOnItsWay(long account, long id) {
        int row = find(account, id);
        return row == NONE ? findOnItsWay(account, id) : row;
    }

    /** Null if fetching ahead for so many requests would not pay. */
    @Nullable
    RowFetcher fetcher(int requests) {
        if (requests < RowFetcher.LEAST_REQUESTS || rows.size() < RowFetcher.LEAST_ROWS) {
            return null;
        } else if (fetcher == null) {
            fetcher = new RowFetcher(rows, names.table());
        }
        return fetcher;
    }

    /** Whether funds has accepted this sent order from this connection. */
    boolean isAccepted(long account, long id) {
        int row = findSent(account, id);
        return row != NONE && rows.get(row, ACCEPTED_AT) > 0;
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

    void setGuarded(long account, boolean guarded) {
        int row = rows.find(account, GUARD);
        if (guarded) {
            log(put(account, GUARD, GUARD, nameFor("")));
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

    private Id orderOf(int row) {
        return new Id(rows.keyA(row), rows.get(row, ORDER));
    }

    private static long checkOf(ClOrdId name) {
        return Integer.toUnsignedLong(name.stringHash()) + 1;
    }
}
