package kestrel.funds.orders;

import static kestrel.state.LongArray.field;
import static kestrel.state.LongArray.setField;
import static kestrel.state.RecordTable.NONE;

import kestrel.funds.retries.Receipt;
import kestrel.protocol.Bytes;
import kestrel.protocol.Label;
import kestrel.protocol.OrderState;
import kestrel.protocol.Request;
import kestrel.protocol.RequestOptions;
import kestrel.protocol.Rulebook;
import kestrel.state.LongArray;
import kestrel.state.Lookahead;
import kestrel.state.Memory;
import kestrel.state.OrderNotes;
import kestrel.state.Rules;

/**
 * What an order that is tracked or expires has beyond its record in {@link Orders}. A tracked one has one cache line here, which is
 * found from its slot with no search, and is its receipt while it is open.
 *
 * <p>An expiry time is in a note, which is found by hash. So is all else of an order that was accepted under the rules up to 0.6.0.
 */
public final class TrackedOrders {
    /** The fingerprint (high half) and the origin. */
    private static final int IDENTITY = 0;

    /** In a free row, the next one. */
    private static final int FILLED_VALUE = 1;

    private static final int LABEL = 2;

    private static final int FREED_ROWS = 1 << 14;

    private final Orders orders;
    private final OrderNotes notes;
    private final Rules rules;

    /** By the order's slot: the check of its name (high half), and its row. */
    private final LongArray links;

    /** They count from 1. Rows by slot would need no link, but would take their memory for plain orders too. */
    private final LongArray rows;

    /** One word: how many rows are in use (high half), and the first free one. While none is free, those in use are the first. */
    private final LongArray counters;

    private final Lookahead expectedNotes;
    private final long[] wanted = new long[4 * Lookahead.GROUP];

    /**
     * The top of the list of free rows, as a stack that wraps round. The list itself cannot be fetched ahead, since each row names the next.
     * This is only a hint, and is wrong for a while after a load or an undo.
     */
    private final int[] freedRows = new int[FREED_ROWS];

    private int freedCount;

    /** Keeps the compiler from dropping the loads. */
    long touched;

    public TrackedOrders(Memory memory, Orders orders, Rules rules) {
        this.orders = orders;
        this.rules = rules;
        notes = new OrderNotes(memory);
        links = memory.addedIn(Rulebook.V0_7).newArray();
        rows = memory.addedIn(Rulebook.V0_7).newArray(LABEL + Label.MAX_WORDS);
        counters = memory.addedIn(Rulebook.V0_7).newArray();
        expectedNotes = notes.lookahead();
    }

    /** How many have a row. */
    public int size() {
        return (int) (counters.get(0) >>> Integer.SIZE);
    }

    public boolean hasRow(int order) {
        return rowOf(order) != NONE;
    }

    /** For an order that {@link Orders#hasNote}. Only one marked once has a fingerprint. */
    public void add(int order, Request request, long fingerprint) {
        boolean getsRow = request.isTracked() && rules.keepReceiptsInRing();
        if (!getsRow || request.expiresAt() != 0) {
            notes.add(request);
        }
        if (getsRow) {
            int number = takeRow();
            links.set(order, (request.once() ? (long) request.nameCheck() << Integer.SIZE : 0) | number);
            long row = rows.edit(number);
            setField(row, IDENTITY, fingerprint << Integer.SIZE | Integer.toUnsignedLong(request.origin()));
            setField(row, FILLED_VALUE, 0);
            setLabel(row, request.label());
        }
    }

    public void remove(int order) {
        int number = rowOf(order);
        if (number == NONE || orders.expires(order)) {
            notes.remove(noteOf(order));
        }
        if (number != NONE) {
            long counts = counters.get(0);
            int free = (int) counts;
            rows.set(number, FILLED_VALUE, free);
            counters.set(0, ((counts >>> Integer.SIZE) - 1) << Integer.SIZE | number);
            links.set(order, 0);
            freedRows[freedCount++ & (FREED_ROWS - 1)] = number;
        }
    }

    /** Of an order that has a row. Zero if it has none. See {@link Request#nameCheck}. */
    public int nameCheck(int order) {
        return (int) (links.get(order) >> Integer.SIZE);
    }

    /** Does nothing for an order that has no row. */
    public void addFill(int order, long price, long lots) {
        int number = rowOf(order);
        if (number != NONE) {
            rows.set(number, FILLED_VALUE, OrderState.addValue(rows.get(number, FILLED_VALUE), price, lots));
        }
    }

    /** For a tracked order that has no row. */
    public void addFillToNote(int order, long price, long lots) {
        notes.addFill(noteOf(order), price, lots);
    }

    public long filledValue(int order) {
        int number = rowOf(order);
        return number == NONE ? notes.filledValue(noteOf(order)) : rows.get(number, FILLED_VALUE);
    }

    public long expiresAt(int order) {
        return orders.expires(order) ? notes.expiresAt(noteOf(order)) : 0;
    }

    public void rename(int order, Label label) {
        int number = rowOf(order);
        if (number == NONE) {
            notes.setLabel(noteOf(order), label);
        } else {
            setLabel(rows.edit(number), label);
        }
    }

    public String label(int order) {
        int number = rowOf(order);
        if (number == NONE) {
            return notes.label(noteOf(order));
        }
        byte[] text = new byte[RequestOptions.MAX_LABEL_CHARS];
        int length = 0;
        for (int word = 0; word < Label.MAX_WORDS; word++) {
            length = Label.putWord(rows.get(number, LABEL + word), text, length);
        }
        return Bytes.getAscii(text, 0, length);
    }

    /** Gives the receipt the order's label, and if it has a row its fingerprint and origin. */
    public void identify(int order, Receipt receipt) {
        int number = rowOf(order);
        receipt.labelWords = 0;
        if (number == NONE) {
            for (int word = 0, note = noteOf(order); receipt.addToLabel(notes.labelWord(note, word)); ) {
                word++;
            }
            return;
        }
        long row = rows.read(number);
        receipt.fingerprint = (int) (field(row, IDENTITY) >> Integer.SIZE);
        receipt.origin = Math.min(0, (int) field(row, IDENTITY));
        for (int word = LABEL; receipt.addToLabel(field(row, word)); ) {
            word++;
        }
    }

    /** For the next {@link #fetch}: an order whose note may be added or removed. */
    public void expectNote(long account, long clientOrderId) {
        if (notes.size() > 0) {
            expectedNotes.addKey(account, clientOrderId);
        }
    }

    /** Pulls into the processor's cache the links of these orders, whose records have been fetched, and perhaps their rows. */
    public void fetch(Lookahead fetched, boolean withRows) {
        if (notes.size() > 0) {
            expectedNotes.fetchBuckets();
            expectedNotes.fetchRecords();
            expectedNotes.clear();
        }
        int count = size() == 0 ? 0 : Math.min(fetched.slotCount(), wanted.length);
        for (int i = 0; i < count; i++) {
            wanted[i] = fetched.slot(i);
        }
        touched += links.fetch(wanted, count);
        if (withRows) {
            for (int i = 0; i < count; i++) {
                wanted[i] = rowOf(fetched.slot(i));
            }
            touched += rows.fetch(wanted, count);
        }
    }

    /** Pulls into the processor's cache what {@link #add} will write for the orders that take these slots. */
    public void fetchForNew(Lookahead newOrders) {
        int count = Math.min(newOrders.slotCount(), wanted.length);
        newOrders.fetchRowsOfSlots(links);
        for (int i = 0; i < count; i++) {
            wanted[i] = i < freedCount ? freedRows[(freedCount - 1 - i) & (FREED_ROWS - 1)] : size() + 1L + i;
        }
        touched += rows.fetch(wanted, count);
    }

    private int takeRow() {
        long counts = counters.get(0);
        long size = (counts >>> Integer.SIZE) + 1;
        int free = (int) counts;
        counters.set(0, size << Integer.SIZE | (free == NONE ? NONE : rows.get(free, FILLED_VALUE)));
        freedCount = free == NONE ? 0 : Math.max(0, freedCount - 1);
        return free == NONE ? (int) size : free;
    }

    private int rowOf(int order) {
        return (int) links.get(order);
    }

    private int noteOf(int order) {
        return notes.find(orders.account(order), orders.clientOrderId(order));
    }

    private static void setLabel(long row, Label label) {
        for (int word = 0; word < Label.MAX_WORDS; word++) {
            setField(row, LABEL + word, label.word(word));
        }
    }
}
