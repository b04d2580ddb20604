package kestrel.history;

import java.util.Arrays;

/** Gathers a fixed number of keys' rows, and gives them back in order. It keeps its arrays, since garbage would pause the services. */
final class RowSorter {
    private static final Row.Kind[] KINDS = Row.Kind.values();

    // The words of a row.
    private static final int KIND = 0;
    private static final int FIRST = 1;
    private static final int SECOND = 2;
    private static final int PARTS = 3;
    private static final int LOW = 4;
    private static final int HIGH = 5;
    private static final int WORDS = 6;

    private final long[] rows;

    /** A hash table of the rows' offsets plus one. Its halves later serve the sort. */
    private final int[] places;

    private final Row row = new Row();
    private int size;

    /** @param capacity a power of two */
    RowSorter(int capacity) {
        rows = new long[capacity * WORDS];
        places = new int[2 * capacity];
    }

    boolean isFull() {
        return size * WORDS == rows.length;
    }

    void clear() {
        size = 0;
        Arrays.fill(places, 0);
    }

    void add(Row added) {
        long hash = Stretch.mix(Stretch.mix(added.first + added.kind.ordinal()) + added.second);
        for (int place = (int) (hash >>> Integer.SIZE); ; place++) {
            place &= places.length - 1;
            int at = places[place] - 1;
            if (at < 0) {
                places[place] = size * WORDS + 1;
                put(size++ * WORDS, added);
                return;
            }
            if (get(at).compareKeys(added) == 0) {
                put(at, row.add(added));
                return;
            }
        }
    }

    /** Leaves it empty. */
    void drainTo(MergedFileWriter out) {
        int from = 0;
        int to = places.length / 2;
        for (int i = 0; i < size; i++) {
            places[i] = i * WORDS;
        }
        for (int width = 1; width < size; width *= 2) {
            for (int start = 0; start < size; start += 2 * width) {
                merge(
                        from + start,
                        from + Math.min(size, start + width),
                        from + Math.min(size, start + 2 * width),
                        to + start);
            }
            int sorted = to;
            to = from;
            from = sorted;
        }
        for (int i = 0; i < size; i++) {
            out.add(get(places[from + i]));
        }
        clear();
    }

    private void merge(int start, int middle, int end, int into) {
        for (int left = start, right = middle, to = into; left < middle || right < end; ) {
            boolean takesLeft = right == end || (left < middle && isBefore(places[left], places[right]));
            places[to++] = places[takesLeft ? left++ : right++];
        }
    }

    private boolean isBefore(int one, int other) {
        int word = rows[one + KIND] != rows[other + KIND]
                ? KIND
                : rows[one + FIRST] != rows[other + FIRST] ? FIRST : SECOND;
        return rows[one + word] < rows[other + word];
    }

    private Row get(int at) {
        row.key(KINDS[(int) rows[at + KIND]], rows[at + FIRST], rows[at + SECOND]);
        row.parts = (int) rows[at + PARTS];
        row.low = rows[at + LOW];
        row.high = rows[at + HIGH];
        return row;
    }

    private void put(int at, Row from) {
        rows[at + KIND] = from.kind.ordinal();
        rows[at + FIRST] = from.first;
        rows[at + SECOND] = from.second;
        rows[at + PARTS] = from.parts;
        rows[at + LOW] = from.low;
        rows[at + HIGH] = from.high;
    }
}
