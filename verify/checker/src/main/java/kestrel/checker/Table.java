package kestrel.checker;

import java.util.Arrays;
import java.util.function.IntConsumer;

/** A hash table of fixed-width rows of longs, keyed by an account and a number. A row's index never changes. */
public final class Table {
    public static final int NONE = 0;

    private static final int PAGE_BITS = 9;
    private static final int PAGE_ROWS = 1 << PAGE_BITS;
    // The row's own words lie before the caller's columns. LINK holds the key's hash above the next row's index.
    private static final int ACCOUNT = -3;
    private static final int NUMBER = -2;
    private static final int LINK = -1;
    private static final int OWN_WORDS = 3;

    private final int width;
    private long[][] pages = new long[1][];
    private int[] buckets = new int[64];
    private int size;
    private int lastRow = NONE;
    private int firstFree = NONE;

    public Table(int columns) {
        width = columns + OWN_WORDS;
    }

    public static long mix(long first, long second) {
        long mixed = (first ^ (first >>> 29)) * 0x9E3779B97F4A7C15L + second;
        mixed = (mixed ^ (mixed >>> 32)) * 0xBF58476D1CE4E5B9L;
        return mixed ^ (mixed >>> 31);
    }

    public int find(long account, long number) {
        int row = buckets[(int) mix(account, number) & (buckets.length - 1)];
        while (row != NONE && (number(row) != number || account(row) != account)) {
            row = (int) get(row, LINK);
        }
        return row;
    }

    /** Adds a row of zeros. */
    public int add(long account, long number) {
        if (++size > buckets.length) {
            grow();
        }
        int row = allocate();
        set(row, ACCOUNT, account);
        set(row, NUMBER, number);
        link(row, (int) mix(account, number));
        return row;
    }

    public int findOrAdd(long account, long number) {
        int row = find(account, number);
        return row == NONE ? add(account, number) : row;
    }

    public void remove(int row) {
        long link = get(row, LINK);
        int bucket = (int) (link >> Integer.SIZE) & (buckets.length - 1);
        int previous = buckets[bucket];
        if (previous == row) {
            buckets[bucket] = (int) link;
        } else {
            while ((int) get(previous, LINK) != row) {
                previous = (int) get(previous, LINK);
            }
            add(previous, LINK, (long) (int) link - row);
        }
        set(row, LINK, firstFree);
        firstFree = row;
        size--;
    }

    void forEach(IntConsumer action) {
        for (int first : buckets) {
            for (int row = first; row != NONE; row = (int) get(row, LINK)) {
                action.accept(row);
            }
        }
    }

    long account(int row) {
        return get(row, ACCOUNT);
    }

    public long number(int row) {
        return get(row, NUMBER);
    }

    public long get(int row, int column) {
        return pages[row >>> PAGE_BITS][offset(row, column)];
    }

    public void set(int row, int column, long value) {
        pages[row >>> PAGE_BITS][offset(row, column)] = value;
    }

    public void add(int row, int column, long amount) {
        pages[row >>> PAGE_BITS][offset(row, column)] += amount;
    }

    private int offset(int row, int column) {
        return (row & (PAGE_ROWS - 1)) * width + OWN_WORDS + column;
    }

    private int allocate() {
        int row = firstFree;
        if (row != NONE) {
            firstFree = (int) get(row, LINK);
            for (int column = 0; column < width - OWN_WORDS; column++) {
                set(row, column, 0);
            }
            return row;
        }
        row = ++lastRow;
        int page = row >>> PAGE_BITS;
        if (page == pages.length) {
            pages = Arrays.copyOf(pages, page * 2);
        }
        if (pages[page] == null) {
            pages[page] = new long[PAGE_ROWS * width];
        }
        return row;
    }

    private void link(int row, int hash) {
        int bucket = hash & (buckets.length - 1);
        set(row, LINK, ((long) hash << Integer.SIZE) | buckets[bucket]);
        buckets[bucket] = row;
    }

    /** The table is fuller than it has ever been, so no row is free, and rows can be relinked in memory order. */
    private void grow() {
        buckets = new int[buckets.length * 2];
        for (int row = 1; row <= lastRow; row++) {
            link(row, (int) (get(row, LINK) >> Integer.SIZE));
        }
    }
}
