package kestrel.fix;

import static kestrel.state.RecordTable.NONE;

import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.TextIds;
import kestrel.state.Memory;
import kestrel.state.RecordTable;

/**
 * The ClOrdIDs of a trading session's replaces, by their ids, and the orders that they name. Each change goes to the session store.
 *
 * <p>A name is <em>pending</em> until its replace has an outcome. It is the order's <em>alias</em> for as long as the order goes by it.
 * It is <em>retired</em> if the replace was turned down, or once the order has another name or has ended. It then lasts until the
 * client has heard so, and all that it sent before is decided. So a request finds the same order however late it comes, and so
 * does its retry. Pending and retired names are <em>transient</em>.
 */
final class OrderNames {
    /** Of the pending names, and of the retired. Only a client that confirms nothing has so many. */
    private static final int MAX_NAMES = 1 << 17;

    private static final long NO_ORDER = 0;
    private static final long PENDING = 0;

    // An id has a row while any of the first three fields is not zero.
    private static final int ALIAS_OF = 0;
    private static final int TRANSIENT_OF = 1;

    /** How many transient names stand for the order that has this id. */
    private static final int NAMED = 2;

    /** The number of the message that tells of the name's retirement, or a later one. Otherwise {@link #PENDING}. */
    private static final int RETIRED_SEQ = 3;

    // The neighbours in the row's queue.
    private static final int EARLIER = 4;
    private static final int LATER = 5;
    private static final int FIELDS = 6;

    /** Transient names of one kind, from the oldest. */
    private final class Queue {
        int first = NONE;
        int last = NONE;
        int size;

        void add(int row) {
            join(last, row);
            join(row, NONE);
            size++;
        }

        void remove(int row) {
            join((int) rows.get(row, EARLIER), next(row));
            size--;
        }

        IntStream stream() {
            return IntStream.iterate(first, row -> row != NONE, this::next);
        }

        private int next(int row) {
            return (int) rows.get(row, LATER);
        }

        private void join(int earlier, int later) {
            if (earlier == NONE) {
                first = later;
            } else {
                rows.set(earlier, LATER, later);
            }
            if (later == NONE) {
                last = earlier;
            } else {
                rows.set(later, EARLIER, earlier);
            }
        }
    }

    /** Is asked about an account and the id of one of its orders. */
    interface OrderTest {
        boolean test(long account, long order);
    }

    private final SessionStore sessionStore;
    private final LongSupplier nextSeq;

    /** Whether the session store's last report is of an order, so that a record need not name it. */
    private final OrderTest isReported;

    private final RecordTable rows;
    private final Queue pending = new Queue();
    private final Queue retired = new Queue();
    private int aliases;
    private boolean hasWideIds;

    OrderNames(SessionStore sessionStore, LongSupplier nextSeq, OrderTest isReported, Memory memory) {
        this.isReported = isReported;
        this.sessionStore = sessionStore;
        this.nextSeq = nextSeq;
        rows = memory.newTable(FIELDS);
    }

    /** Whether the id is neither a name, nor that of an order for which a transient name stands. */
    boolean isUnknown(long account, long id) {
        return find(account, id) == NONE;
    }

    /** The order whose alias this is, or zero. */
    long aliasOf(long account, long id) {
        return get(account, id, ALIAS_OF);
    }

    /** The order for which this transient name stands, or zero. */
    long transientOf(long account, long id) {
        return get(account, id, TRANSIENT_OF);
    }

    boolean isPending(long account, long id) {
        int row = pending.size == 0 ? NONE : find(account, id);
        return row != NONE && rows.get(row, TRANSIENT_OF) != NO_ORDER && rows.get(row, RETIRED_SEQ) == PENDING;
    }

    /** Only to fetch from. */
    RecordTable table() {
        return rows;
    }

    int pending() {
        return pending.size;
    }

    int aliases() {
        return aliases;
    }

    /** False only if no id was ever {@link TextIds#WIDE}. */
    boolean hasWideIds() {
        return hasWideIds;
    }

    void propose(long account, long id, long order) {
        log(putTransient(account, id, order, PENDING));
    }

    void retire(long account, long id, long order) {
        log(putTransient(account, id, order, nextSeq.getAsLong()));
    }

    /** Removes a transient name. */
    void remove(long account, long id) {
        if (transientOf(account, id) != NO_ORDER) {
            dropTransient(find(account, id));
            log(account, id, NO_ORDER, PENDING);
        }
    }

    /** For a new order, which must not inherit the transient names of an earlier one with its id. */
    void removeAllOf(long account, long order) {
        if (get(account, order, NAMED) != 0) {
            long[] ids = transients()
                    .filter(row -> rows.keyA(row) == account && rows.get(row, TRANSIENT_OF) == order)
                    .mapToLong(rows::keyB)
                    .toArray();
            for (long id : ids) {
                remove(account, id);
            }
        }
    }

    /** The client has had every message up to this one, and can no longer use the names that they retired. */
    void expire(long seq) {
        while (retired.first != NONE && rows.get(retired.first, RETIRED_SEQ) <= seq) {
            dropTransient(retired.first);
        }
    }

    /** For when the sequences start again, with the messages before this number brought over. A restatement must follow. */
    void renumber(long seq) {
        retired.stream().forEach(row -> rows.set(row, RETIRED_SEQ, seq));
    }

    /** The id must be neither an alias nor an order's. */
    void putAlias(long account, long id, long order) {
        if (isReported.test(account, order)) {
            sessionStore.writeNumber(SessionStoreRecord.REPORTED_ALIAS, id);
            loadNewAlias(account, id, order);
        } else {
            logAlias(loadAlias(account, id, order));
            remove(account, id);
        }
    }

    /** As {@link #putAlias}, but writes nothing. */
    void loadNewAlias(long account, long id, long order) {
        int row = loadAlias(account, id, order);
        if (rows.get(row, TRANSIENT_OF) != NO_ORDER) {
            dropTransient(row);
        }
    }

    /** As {@link #retireAlias}, but writes nothing. */
    void loadRetiredAlias(long account, long id, long order, long retiredSeq) {
        dropAlias(account, id);
        putTransient(account, id, order, retiredSeq);
    }

    /** Does nothing unless the id is this order's alias. */
    void retireAlias(long account, long id, long order) {
        if (aliasOf(account, id) != order) {
            return;
        }
        if (isReported.test(account, order)) {
            sessionStore
                    .begin(SessionStoreRecord.REPORTED_ALIAS_RETIRED)
                    .varint(id)
                    .varint(nextSeq.getAsLong());
            sessionStore.finish();
            loadRetiredAlias(account, id, order, nextSeq.getAsLong());
        } else {
            dropAlias(account, id);
            sessionStore.begin(SessionStoreRecord.ROW_GONE).varint(account).varint(id);
            sessionStore.finish();
            retire(account, id, order);
        }
    }

    /** Chooses aliases by their own ids. */
    void retireAliases(OrderTest byAlias) {
        for (int row : aliasRows().toArray()) {
            if (byAlias.test(rows.keyA(row), rows.keyB(row))) {
                retireAlias(rows.keyA(row), rows.keyB(row), rows.get(row, ALIAS_OF));
            }
        }
    }

    /** Chooses aliases by their orders, and writes nothing. */
    void dropAliases(OrderTest byOrder) {
        for (int row : aliasRows().toArray()) {
            if (byOrder.test(rows.keyA(row), rows.get(row, ALIAS_OF))) {
                dropAlias(rows.keyA(row), rows.keyB(row));
            }
        }
    }

    /** Writes nothing, as for an id that passes to an order, whose own record says so. */
    void dropAlias(long account, long id) {
        int row = aliases == 0 ? NONE : find(account, id);
        if (row != NONE && rows.get(row, ALIAS_OF) != NO_ORDER) {
            rows.set(row, ALIAS_OF, NO_ORDER);
            aliases--;
            freeIfUnused(row);
        }
    }

    /** Writes nothing. Returns the alias's row. */
    int loadAlias(long account, long id, long order) {
        int row = findOrInsert(account, id);
        aliases += rows.get(row, ALIAS_OF) == NO_ORDER ? 1 : 0;
        rows.set(row, ALIAS_OF, order);
        return row;
    }

    /** Takes the fields of a {@link SessionStoreRecord#NAME}. */
    void loadTransient(Decoder in) {
        long account = in.varint();
        long id = in.varint();
        long order = in.varint();
        if (order != NO_ORDER) {
            putTransient(account, id, order, in.varint());
        } else if (transientOf(account, id) != NO_ORDER) {
            dropTransient(find(account, id));
        }
    }

    void restateTransients() {
        transients().forEach(this::log);
    }

    /** Writes the alias in this slot again, if it holds one. */
    void restateAlias(int row) {
        if (rows.inUse(row) && rows.get(row, ALIAS_OF) != NO_ORDER) {
            logAlias(row);
        }
    }

    int slotLimit() {
        return rows.slotLimit();
    }

    /** The session store needs a restatement afterwards. */
    void clearTransients() {
        for (int row : transients().toArray()) {
            dropTransient(row);
        }
    }

    private IntStream transients() {
        return IntStream.concat(pending.stream(), retired.stream());
    }

    private IntStream aliasRows() {
        return IntStream.range(1, rows.slotLimit())
                .filter(row -> rows.inUse(row) && rows.get(row, ALIAS_OF) != NO_ORDER);
    }

    private int putTransient(long account, long id, long order, long retiredSeq) {
        if (transientOf(account, id) != NO_ORDER) {
            dropTransient(find(account, id));
        }
        Queue queue = retiredSeq == PENDING ? pending : retired;
        if (queue.size == MAX_NAMES) {
            dropTransient(queue.first);
        }
        int row = findOrInsert(account, id);
        rows.set(row, TRANSIENT_OF, order);
        rows.set(row, RETIRED_SEQ, retiredSeq);
        queue.add(row);
        rows.add(findOrInsert(account, order), NAMED, 1);
        return row;
    }

    private void dropTransient(int row) {
        int named = rows.find(rows.keyA(row), rows.get(row, TRANSIENT_OF));
        (rows.get(row, RETIRED_SEQ) == PENDING ? pending : retired).remove(row);
        rows.set(row, TRANSIENT_OF, NO_ORDER);
        rows.add(named, NAMED, -1);
        freeIfUnused(row);
        if (named != row) {
            freeIfUnused(named);
        }
    }

    private void freeIfUnused(int row) {
        if ((rows.get(row, ALIAS_OF) | rows.get(row, TRANSIENT_OF) | rows.get(row, NAMED)) == 0) {
            rows.remove(row);
        }
    }

    private long get(long account, long id, int field) {
        int row = find(account, id);
        return row == NONE ? 0 : rows.get(row, field);
    }

    private int find(long account, long id) {
        return rows.size() == 0 ? NONE : rows.find(account, id);
    }

    private int findOrInsert(long account, long id) {
        hasWideIds |= id >= TextIds.WIDE;
        return rows.findOrInsert(account, id);
    }

    private void log(int row) {
        log(rows.keyA(row), rows.keyB(row), rows.get(row, TRANSIENT_OF), rows.get(row, RETIRED_SEQ));
    }

    private void log(long account, long id, long order, long retiredSeq) {
        sessionStore
                .begin(SessionStoreRecord.NAME)
                .varint(account)
                .varint(id)
                .varint(order)
                .varint(retiredSeq);
        sessionStore.finish();
    }

    /** An alias is stored as a row of the {@link OrderTable} that is about another id than its own, and has no terms. */
    private void logAlias(int row) {
        Encoder out = sessionStore.begin(SessionStoreRecord.ROW);
        out.varint(rows.keyA(row)).varint(rows.keyB(row)).varint(rows.keyB(row) ^ rows.get(row, ALIAS_OF));
        for (int field = 0; field < OrderRows.STORED_TERMS; field++) {
            out.varint(0);
        }
        sessionStore.finish();
    }
}
