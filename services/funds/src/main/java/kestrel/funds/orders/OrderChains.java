package kestrel.funds.orders;

import static kestrel.state.RecordTable.NONE;

import java.util.Arrays;

/**
 * Lists of orders, linked through their slots. A hash set would stop the leader each time that it doubled, and would visit
 * the table of orders at random. An order is in one list at most.
 */
final class OrderChains {
    private static final int PAGE_BITS = 9;
    private static final int PREVIOUS = 0;
    private static final int NEXT = 1;
    private static final int[] NO_PAGE = {};

    private int[][] pages = {};

    /** A ring, in the order of adding. */
    final class Chain {
        private int first = NONE;
        private int size;

        int size() {
            return size;
        }

        int first() {
            return first;
        }

        void add(int order) {
            first = size++ == 0 ? order : first;
            int last = size == 1 ? order : get(first, PREVIOUS);
            link(last, order);
            link(order, first);
        }

        void remove(int order) {
            link(get(order, PREVIOUS), next(order));
            first = first == order ? next(order) : first;
            set(order, NEXT, NONE);
            size--;
        }
    }

    boolean contains(int order) {
        int page = order >> PAGE_BITS;
        return page < pages.length && pages[page].length > 0 && next(order) != NONE;
    }

    int next(int order) {
        return get(order, NEXT);
    }

    void clear() {
        pages = new int[0][];
    }

    private void link(int earlier, int later) {
        set(earlier, NEXT, later);
        set(later, PREVIOUS, earlier);
    }

    private int get(int order, int link) {
        return pages[order >> PAGE_BITS][place(order) + link];
    }

    private void set(int order, int link, int value) {
        int page = order >> PAGE_BITS;
        if (page >= pages.length) {
            int known = pages.length;
            pages = Arrays.copyOf(pages, 2 * page + 1);
            Arrays.fill(pages, known, pages.length, NO_PAGE);
        }
        if (pages[page].length == 0) {
            pages[page] = new int[2 << PAGE_BITS];
        }
        pages[page][place(order) + link] = value;
    }

    private static int place(int order) {
        return 2 * (order & ((1 << PAGE_BITS) - 1));
    }
}
