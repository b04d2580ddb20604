package kestrel.history;

import java.util.Arrays;
import java.util.function.LongPredicate;

/** A growable list of primitive longs that can be sorted in place, so that building an index makes no garbage. */
final class Longs {
    private long[] values = new long[64];
    private int size;

    int size() {
        return size;
    }

    long get(int index) {
        return values[index];
    }

    void add(long value) {
        if (size == values.length) {
            values = Arrays.copyOf(values, 2 * size);
        }
        values[size++] = value;
    }

    void clear() {
        size = 0;
    }

    void keepLast(int count) {
        System.arraycopy(values, size - count, values, 0, count);
        size = count;
    }

    long[] copy(int from, int to) {
        return Arrays.copyOfRange(values, from, to);
    }

    /** How many pass a test, by bisection. Those that do must all come first. */
    int countWhile(LongPredicate test) {
        int low = 0;
        for (int high = size; low < high; ) {
            int middle = (low + high) >>> 1;
            if (test.test(values[middle])) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    void sort() {
        Arrays.sort(values, 0, size);
    }

    void sortDistinct() {
        sort();
        int kept = Math.min(1, size);
        for (int i = 1; i < size; i++) {
            if (values[i] != values[kept - 1]) {
                values[kept++] = values[i];
            }
        }
        size = kept;
    }
}
