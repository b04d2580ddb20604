package kestrel.matching;

import static kestrel.state.RecordTable.field;
import static kestrel.state.RecordTable.setField;

import kestrel.state.RecordTable;

/** Two ints in one field of a record. Slots are ints, so this keeps an order and a level at 56 bytes each. */
final class IntPair {
    private static final long LOW_MASK = 0xFFFF_FFFFL;

    private IntPair() {}

    static long of(int high, int low) {
        return (long) high << Integer.SIZE | (low & LOW_MASK);
    }

    static int high(long word) {
        return (int) (word >>> Integer.SIZE);
    }

    static int low(long word) {
        return (int) word;
    }

    /** All bits if the slot is NONE, and else none. Whether an order has a neighbour cannot be predicted, so nothing branches on it. */
    static int ifNone(int slot) {
        return (slot - 1) >> (Integer.SIZE - 1);
    }

    static void setHigh(RecordTable table, int slot, int field, int value) {
        long row = table.edit(slot);
        setField(row, field, of(value, low(field(row, field))));
    }

    static void setLow(RecordTable table, int slot, int field, int value) {
        long row = table.edit(slot);
        setField(row, field, of(high(field(row, field)), value));
    }
}
