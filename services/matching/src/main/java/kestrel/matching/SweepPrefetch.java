package kestrel.matching;

import static kestrel.state.RecordTable.NONE;

import kestrel.state.Lookahead;

/**
 * Fetches the makers that a sweep is about to meet, and changes nothing. Each names the next, so matching would wait for one cache
 * miss after another. This walks several levels' queues side by side, and those that will be used up from both ends.
 */
final class SweepPrefetch {
    /** So many makers are met before the first fetch, since most orders meet no more. */
    static final int UNFETCHED = 4;

    /** A sweep fetches this many times what it has met, so one that ends early has wasted a bounded share. */
    private static final int GROWTH = 32;

    private static final int MOST_MAKERS = WorkBudget.TRADES_PER_ENTRY;
    private static final int LEVELS = 32;

    private final Books books;
    private final Levels levels;
    private final Lookahead makers;
    /** Nothing depends on the buckets, so theirs can be larger groups. */
    private final Lookahead removals;

    // By queue, the two orders that are fetched next. The back is NONE if the sweep will not get so far.
    private final int[] fronts = new int[LEVELS];
    private final int[] backs = new int[LEVELS];

    /** What the sweep wants of the queue that it will not use up, beyond the orders fetched. */
    private long wantedOfLast;

    SweepPrefetch(Books books) {
        this.books = books;
        levels = books.levels();
        makers = books.lookahead();
        removals = books.lookahead();
    }

    /** For a taker that has met some makers before this one. Returns about how many more it can meet before it needs another fetch. */
    int fetch(int maker, int met, long openLots, long limitRank) {
        int most = Math.min(met, MOST_MAKERS / GROWTH) * GROWTH;
        int queues = gather(books.level(maker), Math.min(openLots, guessLots(maker, most)), openLots, limitRank);
        int count = 0;
        for (; count < most && queues > 0; queues = advance(queues)) {
            for (int i = 0; i < queues; i++) {
                add(fronts[i]);
                if (backs[i] != NONE && backs[i] != fronts[i]) {
                    add(backs[i]);
                }
            }
            count += makers.slotCount();
            makers.fetchRecords();
            makers.clear();
            if (removals.slotCount() >= Lookahead.GROUP) {
                fetchBuckets();
            }
        }
        fetchBuckets();
        return count;
    }

    /** Of as many makers as may be fetched. Queues beyond those would take their turns from the nearer ones. */
    private long guessLots(int maker, int count) {
        return Math.min(books.open(maker), Integer.MAX_VALUE) * count;
    }

    private int gather(int first, long lots, long openLots, long limitRank) {
        int queues = 0;
        long gathered = 0;
        for (int level = first;
                level != NONE && gathered < lots && queues < LEVELS && levels.rank(level) <= limitRank;
                level = levels.after(level)) {
            wantedOfLast = openLots - gathered;
            gathered += levels.lots(level);
            fronts[queues] = levels.first(level);
            backs[queues++] = gathered <= lots ? levels.last(level) : NONE;
        }
        return queues;
    }

    private void add(int order) {
        makers.addSlot(order);
        removals.addSlot(order);
    }

    private void fetchBuckets() {
        removals.fetchRecords();
        removals.fetchForRemoval(removals.slotCount());
        removals.clear();
    }

    /** Returns how many queues go on. */
    private int advance(int queues) {
        int kept = 0;
        for (int i = 0; i < queues; i++) {
            int next = books.next(fronts[i]);
            int back = backs[i];
            wantedOfLast -= back == NONE ? books.open(fronts[i]) : 0;
            if (next != NONE && next != back && fronts[i] != back && (back != NONE || wantedOfLast > 0)) {
                fronts[kept] = next;
                backs[kept++] = back == NONE ? NONE : books.previous(back);
            }
        }
        return kept;
    }
}
