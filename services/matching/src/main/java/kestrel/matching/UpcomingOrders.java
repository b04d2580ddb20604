package kestrel.matching;

import static kestrel.state.RecordTable.NONE;

import java.util.Arrays;
import kestrel.state.Lookahead;

/**
 * Fetches the resting orders that a sweep or an uncross is about to meet. It changes nothing, and is no part of the state.
 *
 * <p>Each order names the next, so matching would wait for one cache miss after another. This first learns which orders come, by walking
 * many levels' queues side by side. It then fetches all that they need in small groups, each just before its turn.
 */
final class UpcomingOrders {
    enum Use {
        /** They are only read. */
        READING,
        SWEEP,
        /** They are in {@link OwnOrders} too. */
        UNCROSS
    }

    /** Small orders that fetch nothing may take so many between two sweeps. */
    private static final int MOST_SKIPPED = 256;

    /** From so many orders on, a sweep has more queues walked than it needs. They cost little beside its own, and serve the next sweep. */
    private static final int LONG_SWEEP = 512;

    private static final int FIRST_WALK = 160;

    /** A walk lists this many times what has been met, so a sweep that ends early has wasted a bounded share. */
    private static final int GROWTH = 32;

    /** Enough for a dozen queues of a deep book. */
    private static final int MOST_ORDERS = 32 * 1024;

    private static final int QUEUES = 32;

    /** About as many cache misses as a core overlaps. */
    private static final int FEW_QUEUES = 16;

    private static final int GROUP = 64;

    private final Books books;
    private final Levels levels;
    private final Use use;
    private final Lookahead rows;

    // Of the queues that are still being walked: the next order, and the queue's number.
    private final int[] fronts = new int[QUEUES];
    private final int[] numbers = new int[QUEUES];

    /** By queue, how many of its orders have been walked. Then where they go among the {@link #upcoming}. */
    private final int[] places = new int[QUEUES];

    /** Each order as it was walked, with its queue's number. These two grow with the first long walk. */
    private long[] walked = {};

    private int[] upcoming = {};
    private int count;
    private int next;
    private int fetched;
    private int met;

    /** In the last walk. A level knows its lots, and not its orders. */
    private long lotsPerOrder;

    UpcomingOrders(Books books, Use use) {
        this.books = books;
        this.use = use;
        levels = books.levels();
        rows = books.lookahead();
    }

    /** For a new sweep, or the end of an uncross. */
    void clear() {
        count = 0;
        next = 0;
        met = 0;
    }

    /** How many of the listed orders have yet to be met. */
    int remaining() {
        return count - next;
    }

    /** Passes over listed orders that have gone without being met, if this one follows soon. Returns whether it is now the next. */
    boolean skipTo(int order) {
        for (int at = next; at < Math.min(count, next + MOST_SKIPPED); at++) {
            if (upcoming[at] == order) {
                next = at;
                fetched = Math.max(fetched, at);
                return true;
            }
        }
        return false;
    }

    /** Call it for each order in priority, before using it. A repeated call costs nothing. No more than so many lots will be taken. */
    void onMeeting(int order, long wantedLots, long limitRank) {
        if (next > 0 && upcoming[next - 1] == order) {
            return;
        }
        met = Math.min(met + 1, MOST_ORDERS);
        if (next == count || (upcoming[next] != order && !skipTo(order))) {
            // Orders that leave out of turn, as a pulled ladder's do, must not cause a long walk each.
            met = next == count ? met : 1;
            walk(order, Math.min(FIRST_WALK + met * GROWTH, MOST_ORDERS), wantedLots, limitRank);
        }
        if (next++ == fetched) {
            fetchGroup();
        }
    }

    private void walk(int first, int most, long wantedLots, long limitRank) {
        if (walked.length < most + QUEUES) {
            walked = new long[Math.min(2 * most, MOST_ORDERS) + QUEUES];
            upcoming = new int[walked.length];
        }
        lotsPerOrder = count == 0 ? books.open(first) : lotsPerOrder;
        // Half as many as there is room for, since a queue that is cut off wastes the walks of all behind it.
        long roomLots = Math.min(lotsPerOrder, Integer.MAX_VALUE) * most / 2;
        boolean isLong = use == Use.SWEEP && wantedLots / LONG_SWEEP >= lotsPerOrder;
        int queues = gather(first, wantedLots, isLong ? FEW_QUEUES : 1, roomLots, limitRank);
        int going = queues;
        int steps = 0;
        long lotsSeen = 0;
        while (going > 0 && steps < most && (going > 1 || lotsSeen < wantedLots)) {
            for (int i = 0; i < going; i++) {
                rows.addSlot(fronts[i]);
            }
            rows.fetchRecords();
            rows.clear();
            int kept = 0;
            for (int i = 0; i < going; i++) {
                walked[steps++] = IntPair.of(numbers[i], fronts[i]);
                places[numbers[i]]++;
                lotsSeen += Math.min(books.open(fronts[i]), Integer.MAX_VALUE);
                fronts[i] = books.next(fronts[i]);
            }
            for (int i = 0; i < going; i++) {
                fronts[kept] = fronts[i];
                numbers[kept] = numbers[i];
                kept += fronts[i] == NONE ? 0 : 1;
            }
            going = kept;
        }
        lotsPerOrder = Math.ceilDiv(lotsSeen, steps);
        putInOrder(steps, queues, going == 0 ? queues - 1 : numbers[0]);
    }

    private int gather(int first, long wantedLots, int leastQueues, long roomLots, long limitRank) {
        int queues = 0;
        long gathered = 0;
        int level = books.level(first);
        do {
            fronts[queues] = queues == 0 ? first : levels.first(level);
            numbers[queues] = queues;
            queues++;
            gathered += levels.lots(level);
            level = levels.after(level);
        } while (level != NONE && gathered < roomLots && (gathered < wantedLots || queues < leastQueues) && queues < QUEUES && levels.rank(level) <= limitRank);
        Arrays.fill(places, 0, queues, 0);
        return queues;
    }

    /** Nothing is known to follow the first queue that was not walked to its end. */
    private void putInOrder(int steps, int queues, int lastUsable) {
        for (int queue = 0, start = 0; queue < queues; queue++) {
            int length = places[queue];
            places[queue] = start;
            start += length;
        }
        for (int i = 0; i < steps; i++) {
            upcoming[places[IntPair.high(walked[i])]++] = IntPair.low(walked[i]);
        }
        count = places[lastUsable];
        next = 0;
        fetched = 0;
    }

    /** It reaches one order further, since a removal also writes to the order behind. */
    private void fetchGroup() {
        for (int i = fetched; i < Math.min(count, fetched + GROUP + 1); i++) {
            rows.addSlot(upcoming[i]);
        }
        fetched += GROUP;
        rows.fetchRecords();
        if (use != Use.READING) {
            rows.fetchForRemoval(rows.slotCount());
        }
        if (use == Use.UNCROSS) {
            books.fetchIndexed(rows);
        }
        rows.clear();
    }
}
