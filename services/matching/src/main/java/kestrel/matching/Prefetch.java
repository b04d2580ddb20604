package kestrel.matching;

import static kestrel.state.RecordTable.NONE;

import kestrel.protocol.Action;
import kestrel.protocol.Request;
import kestrel.state.Lookahead;

/** Gathers what a group of requests will touch in the books, and fetches it in the order that the links allow. */
final class Prefetch {
    private final Books books;
    private final Levels levels;
    private final Lookahead newOrders;
    private final Lookahead targets;
    private final Lookahead neighbours;
    private final Lookahead loneLevels;
    private final Lookahead notes;
    private final int[] targetKeys = new int[Lookahead.GROUP];
    private boolean anyTracked;

    /** The levels in pages that orders may join. */
    private final int[] joined = new int[Lookahead.GROUP];

    private int joinedCount;

    /** Keeps the compiler from dropping the loads. */
    long fetched;

    Prefetch(Books books, Extras extras) {
        notes = extras.lookahead();
        this.books = books;
        levels = books.levels();
        newOrders = books.lookahead();
        targets = books.lookahead();
        neighbours = books.lookahead();
        loneLevels = levels.lookahead();
    }

    /** The request has this index in its group. */
    void add(Request request, int index) {
        if (request.action == Action.NEW) {
            newOrders.addKey(request.account, request.clientOrderId);
        } else {
            targetKeys[index] = targets.addKey(request.account, request.target);
        }
        if (!request.cancels()) {
            addLevel(Levels.ladder(request.pair, request.side), Levels.rank(request.side, request.price));
        }
        if (!request.isPlain()) {
            anyTracked = true;
            notes.addKey(request.account, request.order());
        }
    }

    void fetch() {
        targets.fetchBuckets();
        loneLevels.fetchBuckets();
        newOrders.fetchBuckets();
        if (anyTracked) {
            anyTracked = false;
            notes.fetchBuckets();
            notes.fetchRecords();
            notes.clear();
        }
        for (int i = 0; i < joinedCount; i++) {
            neighbours.addSlot(levels.last(joined[i]));
        }
        targets.fetchRecords();
        long loaded = 0;
        for (int i = 0; i < targets.slotCount(); i++) {
            int order = targets.slot(i);
            int level = books.level(order);
            if (LevelPages.holds(level)) {
                loaded += levels.lots(level);
            } else {
                loneLevels.addSlot(level);
            }
            neighbours.addSlot(books.previous(order));
            neighbours.addSlot(books.next(order));
        }
        fetched += loaded;
        int levelsLeft = loneLevels.slotCount();
        loneLevels.fetchRecords();
        for (int i = levelsLeft; i < loneLevels.slotCount(); i++) {
            neighbours.addSlot(levels.last(loneLevels.slot(i)));
        }
        neighbours.fetchRecords();
        newOrders.clear();
        targets.clear();
        neighbours.clear();
        loneLevels.clear();
        joinedCount = 0;
    }

    /** A guess, from a fetch until the next group is gathered. */
    int likelyTarget(int index) {
        return targets.likelySlot(targetKeys[index]);
    }

    private void addLevel(int ladder, long rank) {
        int level = levels.placeInPage(ladder, rank);
        if (level != NONE) {
            joined[joinedCount++] = level;
        } else {
            loneLevels.addKey(ladder, rank);
        }
    }
}
