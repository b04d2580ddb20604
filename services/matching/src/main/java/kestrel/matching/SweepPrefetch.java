package kestrel.matching;

import static kestrel.state.RecordTable.NONE;

import kestrel.state.Lookahead;

/**
 * Fetches the makers that a sweep is about to meet, and changes nothing. Each names the next, so matching would wait for one cache
 * miss after another. This walks several levels' queues side by side, and those that will be used up from both ends.
 */
final class SweepPrefetch {
    /** A sweep fetches this many times what it has met, so one that ends early has wasted a bounded share. */
    private static final int GROWTH = 16;

    private static final int LEVELS = 32;

    private final Books books;
    private final Levels levels;
    private final Lookahead makers;

    // By queue, the two orders that are fetched next. The back is NONE if the sweep will not get so far.
    private final int[] fronts = new int[LEVELS];
    private final int[] backs = new int[LEVELS];

    SweepPrefetch(Books books) {
        this.books = books;
        levels = books.levels();
        makers = books.lookahead();
    }

    static boolean isDue(int met) {
        return met == GROWTH || met == GROWTH * GROWTH;
    }

    /** For a taker that has taken some lots from the {@code met} makers before this one. */
    void fetch(int maker, int met, long takenLots, long openLots) {
        int queues = gather(books.level(maker), takenLots < openLots / GROWTH ? takenLots * GROWTH : openLots);
        for (int left = met * GROWTH; left > 0 && queues > 0; queues = advance(queues)) {
            for (int i = 0; i < queues; i++) {
                makers.addSlot(fronts[i]);
                if (backs[i] != NONE && backs[i] != fronts[i]) {
                    makers.addSlot(backs[i]);
                }
            }
            left -= makers.slotCount();
            makers.fetchRecords();
            makers.fetchForRemoval(makers.slotCount());
            makers.clear();
        }
    }

    private int gather(int first, long lots) {
        int queues = 0;
        long left = lots;
        for (int level = first; level != NONE && left > 0 && queues < LEVELS; level = levels.after(level)) {
            left -= levels.lots(level);
            fronts[queues] = levels.first(level);
            backs[queues++] = left >= 0 ? levels.last(level) : NONE;
        }
        return queues;
    }

    /** Returns how many queues go on. */
    private int advance(int queues) {
        int kept = 0;
        for (int i = 0; i < queues; i++) {
            int next = books.next(fronts[i]);
            int back = backs[i];
            if (next != NONE && next != back && fronts[i] != back) {
                fronts[kept] = next;
                backs[kept++] = back == NONE ? NONE : books.previous(back);
            }
        }
        return kept;
    }
}
