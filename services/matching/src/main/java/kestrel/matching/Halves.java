package kestrel.matching;

import kestrel.state.RecordTable;

/** Two ints in one field of a record. Slots are ints, so this keeps an order and a level at 56 bytes each. */
final class Halves {
    private static final long LOW_MASK = 0xFFFF_FFFFL;

    private Halves() {}

    static long of(int high, int low) {
        return (long) high << Integer.SIZE | (low & LOW_MASK);
    }

    static int high(long word) {
        return (int) (word >>> Integer.SIZE);
    }

    static int low(long word) {
        return (int) word;
    }

    static void setHigh(RecordTable table, int slot, int field, int value) {
        long[] words = table.edit(slot);
        int at = table.offset(slot) + field;
        words[at] = of(value, low(words[at]));
    }

    static void setLow(RecordTable table, int slot, int field, int value) {
        long[] words = table.edit(slot);
        int at = table.offset(slot) + field;
        words[at] = of(high(words[at]), value);
    }
}
