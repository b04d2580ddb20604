package kestrel.funds.tables;

import static kestrel.state.RecordTable.NONE;

import kestrel.protocol.Bytes;
import kestrel.protocol.OrderState;
import kestrel.protocol.Request;
import kestrel.protocol.RequestOptions;
import kestrel.protocol.Rulebook;
import kestrel.state.LongArray;
import kestrel.state.Lookahead;
import kestrel.state.Memory;
import kestrel.state.OrderNotes;
import kestrel.state.Rules;

/** What an open order with options has beyond a plain order's record. Each method takes the order's slot, so no note is searched for. */
public final class Notes {
    /** Of an order marked once: its receipt's origin (high half) and fingerprint. A free row has the next free one here. */
    private static final int IDENTITY = 0;

    /** Its {@link kestrel.protocol.OrderField#NAME_CHECK} (high half), and the length of its label. */
    private static final int NAME = 1;

    private static final int FILLED_VALUE = 2;
    private static final int EXPIRES_AT = 3;

    private static final long LOW_HALF = 0xFFFF_FFFFL;

    // The rows of {@link #counters}.
    private static final int SIZE = 0;
    private static final int FIRST_FREE = 1;

    private final Orders orders;
    private final Rules rules;

    /** Where releases before 0.6.0 kept them. */
    private final OrderNotes earlier;

    /** Row 0 stays empty, for orders without a note. */
    private final LongArray rows;

    /** By the same rows. Those of ended orders are left as they are, which spares fetching them. */
    private final LongArray labels;

    /** Two to a word, by the order's slot. */
    private final LongArray rowsOfOrders;

    private final LongArray counters;
    private final long[] wanted = new long[2 * Lookahead.GROUP];
    private final byte[] text = new byte[RequestOptions.MAX_LABEL_CHARS + Long.BYTES];

    /** Keeps the compiler from dropping the loads. */
    long touched;

    public Notes(Memory memory, Orders orders, Rules rules) {
        this.orders = orders;
        this.rules = rules;
        earlier = new OrderNotes(memory);
        rows = memory.addedIn(Rulebook.V0_6).newArray(EXPIRES_AT + 1);
        labels = memory.addedIn(Rulebook.V0_6).newArray(wordsOf(RequestOptions.MAX_LABEL_CHARS));
        rowsOfOrders = memory.addedIn(Rulebook.V0_6).newArray();
        counters = memory.addedIn(Rulebook.V0_6).newArray();
    }

    public int size() {
        return (int) counters.get(SIZE) + earlier.size();
    }

    public void add(int order, Request request) {
        if (rules.writeReceiptsOnce()) {
            add(order, request.options.label(), request.options.expiresAt());
        } else {
            earlier.add(request);
        }
    }

    public void remove(int order) {
        int row = rowOf(order);
        if (row == NONE) {
            earlier.remove(earlierNote(order));
            return;
        }
        rows.set(row, IDENTITY, counters.get(FIRST_FREE));
        counters.set(FIRST_FREE, row);
        counters.add(SIZE, -1);
        toggleRow(order, row);
    }

    public void setLabel(int order, String label) {
        int row = rowOf(order);
        if (row == NONE) {
            earlier.setLabel(earlierNote(order), label);
            return;
        }
        Bytes.putLong(text, Bytes.putAscii(text, 0, label), 0);
        for (int i = 0; i < wordsOf(label.length()); i++) {
            labels.set(row, i, Bytes.getLong(text, i * Long.BYTES));
        }
        rows.set(row, NAME, (rows.get(row, NAME) & ~LOW_HALF) | label.length());
    }

    public void addFill(int order, long price, long lots) {
        int row = rowOf(order);
        if (row == NONE) {
            earlier.addFill(earlierNote(order), price, lots);
        } else {
            rows.set(row, FILLED_VALUE, OrderState.addValue(rows.get(row, FILLED_VALUE), price, lots));
        }
    }

    /** Pulls the notes of these orders into the processor's cache. */
    public void prefetch(Lookahead ofOrders) {
        int count = counters.get(SIZE) == 0 ? 0 : Math.min(ofOrders.slotCount(), wanted.length);
        for (int i = 0; i < count; i++) {
            wanted[i] = rowOf(ofOrders.slot(i));
        }
        touched += rows.fetch(wanted, count);
    }

    /** For when the rules of 0.6.0 have begun. */
    public void adoptEarlier() {
        for (int order = 1; earlier.size() > 0; order++) {
            if (orders.hasNote(order)) {
                int note = earlierNote(order);
                add(order, earlier.describe(note, 0, 0, 0).label(), earlier.expiresAt(note));
                rows.set(rowOf(order), FILLED_VALUE, earlier.filledValue(note));
                earlier.remove(note);
            }
        }
    }

    long filledValue(int order) {
        int row = rowOf(order);
        return row == NONE ? earlier.filledValue(earlierNote(order)) : rows.get(row, FILLED_VALUE);
    }

    long expiresAt(int order) {
        int row = rowOf(order);
        return row == NONE ? earlier.expiresAt(earlierNote(order)) : rows.get(row, EXPIRES_AT);
    }

    OrderState describe(int order, long price, long total, long filled) {
        int row = rowOf(order);
        if (row == NONE) {
            return earlier.describe(earlierNote(order), price, total, filled);
        }
        int length = (int) rows.get(row, NAME);
        for (int i = 0; i < wordsOf(length); i++) {
            Bytes.putLong(text, i * Long.BYTES, labels.get(row, i));
        }
        String label = Bytes.getAscii(text, 0, length);
        return new OrderState(label, price, total, filled, rows.get(row, FILLED_VALUE));
    }

    void identify(int order, int fingerprint, int origin, int nameCheck) {
        int row = rowOf(order);
        rows.set(row, IDENTITY, (long) origin << Integer.SIZE | (fingerprint & LOW_HALF));
        rows.set(row, NAME, (long) nameCheck << Integer.SIZE | rows.get(row, NAME));
    }

    void readIdentity(int order, Receipt into) {
        long identity = rows.get(rowOf(order), IDENTITY);
        into.fingerprint = (int) identity;
        into.origin = (int) (identity >> Integer.SIZE);
    }

    /** Zero for an order without one, and for {@code NONE}. */
    public int nameCheck(int order) {
        return (int) (rows.get(rowOf(order), NAME) >> Integer.SIZE);
    }

    private void add(int order, String label, long expiresAt) {
        int size = (int) counters.add(SIZE, 1);
        int free = (int) counters.get(FIRST_FREE);
        int row = free == NONE ? size : free;
        long note = rows.edit(row);
        counters.set(FIRST_FREE, LongArray.field(note, IDENTITY));
        LongArray.setField(note, IDENTITY, 0);
        LongArray.setField(note, NAME, 0);
        LongArray.setField(note, FILLED_VALUE, 0);
        LongArray.setField(note, EXPIRES_AT, expiresAt);
        toggleRow(order, row);
        if (!label.isEmpty()) {
            setLabel(order, label);
        }
    }

    private int rowOf(int order) {
        return (int) (rowsOfOrders.get(order >> 1) >>> shiftOf(order));
    }

    private void toggleRow(int order, int row) {
        rowsOfOrders.set(order >> 1, rowsOfOrders.get(order >> 1) ^ ((long) row << shiftOf(order)));
    }

    private int earlierNote(int order) {
        return orders.hasNote(order) ? earlier.find(orders.account(order), orders.clientOrderId(order)) : NONE;
    }

    private static int wordsOf(int chars) {
        return (chars + Long.BYTES - 1) / Long.BYTES;
    }

    private static int shiftOf(int order) {
        return (order & 1) * Integer.SIZE;
    }
}
