package kestrel.state;

import kestrel.protocol.Bytes;
import kestrel.protocol.Label;
import kestrel.protocol.OrderState;
import kestrel.protocol.Request;
import kestrel.protocol.RequestOptions;

/**
 * A side table for the orders that have options: their labels, expiry times and filled values, by account and client
 * order id. It keeps the row of a plain order small.
 */
public final class OrderNotes {
    private static final int FILLED_VALUE = 0;
    private static final int EXPIRES_AT = 1;

    /** The first of the words that hold the label's characters, and then zeros. */
    private static final int LABEL = 2;

    private static final int FIELDS = LABEL + Label.MAX_WORDS;

    public static final int BYTES = RecordTable.bytesPerRecord(FIELDS);

    private final RecordTable notes;
    private final byte[] text = new byte[RequestOptions.MAX_LABEL_CHARS];

    public OrderNotes(Memory memory) {
        notes = memory.newTable(FIELDS);
    }

    public Lookahead lookahead() {
        return new Lookahead(notes);
    }

    public int size() {
        return notes.size();
    }

    /** The most that it has held. */
    public int places() {
        return notes.slotLimit() - 1;
    }

    public int find(long account, long clientOrderId) {
        return notes.find(account, clientOrderId);
    }

    public int add(Request order) {
        int note = notes.insert(order.account, order.clientOrderId);
        notes.set(note, EXPIRES_AT, order.expiresAt());
        if (!order.label().isEmpty()) {
            setLabel(note, order.label());
        }
        return note;
    }

    public void remove(int note) {
        notes.remove(note);
    }

    public void setLabel(int note, Label label) {
        long row = notes.edit(note);
        for (int word = 0; word < Label.MAX_WORDS; word++) {
            RecordTable.setField(row, LABEL + word, label.word(word));
        }
    }

    /** Returns the value of all the order's fills. */
    public long addFill(int note, long price, long lots) {
        long value = OrderState.addValue(notes.get(note, FILLED_VALUE), price, lots);
        notes.set(note, FILLED_VALUE, value);
        return value;
    }

    public long filledValue(int note) {
        return notes.get(note, FILLED_VALUE);
    }

    public long expiresAt(int note) {
        return notes.get(note, EXPIRES_AT);
    }

    /** As {@link Label#word}. */
    public long labelWord(int note, int index) {
        return notes.get(note, LABEL + index);
    }

    public void readLabel(int note, Label into) {
        into.clear();
        for (int word = 0; word < Label.MAX_WORDS && labelWord(note, word) != 0; word++) {
            into.addWord(labelWord(note, word));
        }
    }

    public String label(int note) {
        if (notes.get(note, LABEL) == 0) {
            return "";
        }
        int length = 0;
        long row = notes.read(note);
        for (int field = LABEL; field < FIELDS && RecordTable.field(row, field) != 0; field++) {
            length = Label.putWord(RecordTable.field(row, field), text, length);
        }
        return Bytes.getAscii(text, 0, length);
    }
}
