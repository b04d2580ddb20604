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

    private static final int NUMBER_BITS = Long.SIZE - 1 - Row.RANK_BITS;
    private static final int DIGIT_BITS = 10;

    /** So many take 9 MiB. */
    static final int MAX_CAPACITY = 1 << NUMBER_BITS;

    private final long[] rows;

    /** A hash table of the rows' offsets plus one. */
    private final int[] places;

    /** For each row its {@link Row#rank} above its number, so that the sort seldom fetches a row. */
    private long[] order;

    private long[] spare;
    private final int[] counts = new int[1 << DIGIT_BITS];

    private final Row row = new Row();
    private int size;

    /** @param capacity a power of two */
    RowSorter(int capacity) {
        rows = new long[capacity * WORDS];
        places = new int[2 * capacity];
        order = new long[capacity];
        spare = new long[capacity];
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
                order[size] = added.rank() << NUMBER_BITS | size;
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
        for (int shift = NUMBER_BITS; shift < Long.SIZE; shift += DIGIT_BITS) {
            sortByDigit(shift);
        }
        for (int start = 0, end = 1; start < size; start = end++) {
            while (end < size && order[end] >>> NUMBER_BITS == order[start] >>> NUMBER_BITS) {
                end++;
            }
            sortByKey(start, end);
        }
        for (int i = 0; i < size; i++) {
            out.add(get(offsetOf(order[i])));
        }
        clear();
    }

    private void sortByDigit(int shift) {
        Arrays.fill(counts, 0);
        for (int i = 0; i < size; i++) {
            counts[(int) (order[i] >>> shift) & (counts.length - 1)]++;
        }
        for (int digit = 0, start = 0; digit < counts.length; digit++) {
            int count = counts[digit];
            counts[digit] = start;
            start += count;
        }
        for (int i = 0; i < size; i++) {
            spare[counts[(int) (order[i] >>> shift) & (counts.length - 1)]++] = order[i];
        }
        long[] sorted = spare;
        spare = order;
        order = sorted;
    }

    /** A merge sort, for rows of one rank. */
    private void sortByKey(int start, int end) {
        if (end - start < 2) {
            return;
        }
        int middle = (start + end) >>> 1;
        sortByKey(start, middle);
        sortByKey(middle, end);
        System.arraycopy(order, start, spare, start, middle - start);
        for (int left = start, right = middle, to = start; left < middle; to++) {
            boolean takesLeft = right == end || isBefore(offsetOf(spare[left]), offsetOf(order[right]));
            order[to] = takesLeft ? spare[left++] : order[right++];
        }
    }

    private static int offsetOf(long ranked) {
        return ((int) ranked & (MAX_CAPACITY - 1)) * WORDS;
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
