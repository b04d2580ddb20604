package kestrel.matching;

import static kestrel.state.LongArray.field;
import static kestrel.state.LongArray.setField;
import static kestrel.state.RecordTable.NONE;

import kestrel.protocol.Rulebook;
import kestrel.protocol.Side;
import kestrel.state.LongArray;
import kestrel.state.Lookahead;
import kestrel.state.Memory;
import kestrel.state.RecordTable;
import kestrel.state.Rules;

/**
 * The price levels of all ladders. A <em>ladder</em> is one side of one pair's book, and a level's <em>rank</em> is
 * its price, negated for bids, so that the lowest rank is the best on either side.
 *
 * <p>Levels near the best price are rows of {@link LevelPages}, where they come and go by a bit. Any other is a record of its
 * own, found by hashing, so scattered prices take no more memory than that. Both kinds are nodes of one {@link LevelTree}, and
 * no page spans a level that is not in it.
 */
final class Levels {
    // A page's node has the page in place of a queue.
    static final int QUEUE = 0;
    static final int LOTS = 1;

    private static final int BEST = LevelTree.ROOT + 1;
    private static final int LADDER_LOTS = BEST + 1;

    /** Added to the ladder in the key of a page's node. */
    private static final long OF_PAGE = 1L << Integer.SIZE;

    /** Further than this from the best price, in ticks, a level does not start a page. */
    private static final int NEAR = 16 * LevelPages.TICKS;

    private static final Side[] SIDES = Side.values();

    private final RecordTable nodes;
    private final LongArray ladders;
    private final LevelTree tree;
    private final LevelPages pages;
    private final Rules rules;

    Levels(Memory memory, Rules rules) {
        this.rules = rules;
        nodes = memory.newTable(LevelTree.HEIGHT + 1);
        ladders = memory.newArray(LADDER_LOTS + 1);
        tree = new LevelTree(nodes, ladders);
        pages = new LevelPages(memory.addedIn(Rulebook.V0_6));
    }

    static int ladder(int pair, Side side) {
        return pair * 2 + side.ordinal();
    }

    static int pairOf(int ladder) {
        return ladder >> 1;
    }

    static Side sideOf(int ladder) {
        return SIDES[ladder & 1];
    }

    static long rank(Side side, long price) {
        // Without a branch, which could not be predicted.
        return price * (2L * side.ordinal() - 1);
    }

    /** For the levels that are not in pages. Its keys are a ladder and a rank. */
    Lookahead lookahead() {
        return new Lookahead(nodes);
    }

    /** Where such a level is or would be, if a page spans its rank. */
    int placeInPage(int ladder, long rank) {
        int page = pages.find(ladder, rank);
        return page == NONE ? NONE : LevelPages.levelAt(page, rank);
    }

    int pair(int level) {
        return pairOf(ladderOf(level));
    }

    Side side(int level) {
        return sideOf(ladderOf(level));
    }

    long rank(int level) {
        return LevelPages.holds(level) ? pages.rank(level) : nodes.keyB(level);
    }

    long price(int level) {
        return Math.abs(rank(level));
    }

    int first(int level) {
        return IntPair.high(get(level, QUEUE));
    }

    int last(int level) {
        return IntPair.low(get(level, QUEUE));
    }

    /** Puts an order with these lots at the back of the queue, and returns the one that was there. */
    int append(int level, int ladder, int order, long lots) {
        long row = edit(level);
        long queue = field(row, QUEUE);
        setField(row, QUEUE, IntPair.of(IntPair.high(queue) | (order & IntPair.ifNone(IntPair.low(queue))), order));
        setField(row, LOTS, field(row, LOTS) + lots);
        // This checks the level's sum for overflow too.
        ladders.add(ladder, LADDER_LOTS, lots);
        return IntPair.low(queue);
    }

    /** Takes out an order that had these neighbours and lots. The level goes with its last order. */
    void leave(int level, int previous, int next, long lots) {
        int ladder = ladderOf(level);
        long row = edit(level);
        long ends = IntPair.of(IntPair.ifNone(previous), IntPair.ifNone(next));
        setField(row, QUEUE, (field(row, QUEUE) & ~ends) | (IntPair.of(next, previous) & ends));
        setField(row, LOTS, field(row, LOTS) - lots);
        ladders.add(ladder, LADDER_LOTS, -lots);
        if ((previous | next) == NONE) {
            remove(level);
        }
    }

    long lots(int level) {
        return get(level, LOTS);
    }

    long ladderLots(int ladder) {
        return ladders.get(ladder, LADDER_LOTS);
    }

    void addLots(int level, long lots) {
        long row = edit(level);
        setField(row, LOTS, field(row, LOTS) + lots);
        ladders.add(ladderOf(level), LADDER_LOTS, lots);
    }

    int best(int ladder) {
        return (int) ladders.get(ladder, BEST);
    }

    /** The next worse level of the same ladder, if any. */
    int after(int level) {
        return LevelPages.holds(level)
                ? after(LevelPages.pageOf(level), ladderOf(level), rank(level))
                : firstOf(tree.next(ladderOf(level), level));
    }

    int after(int ladder, long rank) {
        return after(pages.find(ladder, rank), ladder, rank);
    }

    int find(int ladder, long rank) {
        int page = pages.find(ladder, rank);
        return page == NONE ? nodes.find(ladder, rank) : pages.findLevel(page, rank);
    }

    int findOrInsert(int ladder, long rank) {
        int page = pages.find(ladder, rank);
        int best = best(ladder);
        boolean isBest = best == NONE || rank < rank(best);
        int level = page != NONE ? pages.useLevel(page, rank) : findOrInsertOutsidePages(ladder, rank, best);
        if (isBest) {
            ladders.set(ladder, BEST, level);
        }
        return level;
    }

    /** It has no lots left. */
    void remove(int level) {
        int ladder = ladderOf(level);
        if (!LevelPages.holds(level) || !pages.removeLevel(level)) {
            removeWithNode(ladder, level);
        } else if (best(ladder) == level) {
            ladders.set(ladder, BEST, pages.first(LevelPages.pageOf(level)));
        }
    }

    /** The longest path through the ladder's tree. */
    int depth(int ladder) {
        return tree.depth(ladder);
    }

    private int findOrInsertOutsidePages(int ladder, long rank, int best) {
        int level = nodes.find(ladder, rank);
        if (level == NONE && mayStartPage(ladder, rank, best)) {
            level = pages.useLevel(startPage(ladder, rank), rank);
        } else if (level == NONE) {
            level = nodes.insert(ladder, rank);
            tree.add(ladder, level);
        }
        return level;
    }

    private void removeWithNode(int ladder, int level) {
        int node = LevelPages.holds(level) ? pages.end(LevelPages.pageOf(level)) : level;
        if (best(ladder) == level) {
            ladders.set(ladder, BEST, firstOf(tree.removeFirst(ladder)));
        } else {
            tree.remove(ladder, node);
        }
        nodes.remove(node);
    }

    private boolean mayStartPage(int ladder, long rank, int best) {
        if (!pages.hasRoom() || (best != NONE && rank - rank(best) > NEAR) || !rules.keepLevelsInPages()) {
            return false;
        }
        long start = LevelPages.startOf(rank);
        if (best == NONE || rank < rank(best)) {
            return best == NONE || LevelPages.startOf(rank(best)) != start;
        }
        // A ladder's ranks have one sign, so only the lowest page of bids has no rank before it.
        int next = start == Long.MIN_VALUE ? tree.first(ladder) : tree.after(ladder, start - 1);
        return next == NONE || LevelPages.startOf(nodes.keyB(next)) != start;
    }

    private int startPage(int ladder, long rank) {
        int node = nodes.insert(ladder | OF_PAGE, LevelPages.startOf(rank));
        int page = pages.start(ladder, rank, node);
        nodes.set(node, QUEUE, page);
        tree.add(ladder, node);
        return page;
    }

    private int after(int page, int ladder, long rank) {
        int level = page == NONE ? NONE : pages.after(page, rank);
        return level != NONE ? level : firstOf(tree.after(ladder, rank));
    }

    private int firstOf(int node) {
        return nodes.keyA(node) >= OF_PAGE ? pages.first((int) nodes.get(node, QUEUE)) : node;
    }

    private long get(int level, int field) {
        return LevelPages.holds(level) ? pages.get(level, field) : nodes.get(level, field);
    }

    private long edit(int level) {
        return LevelPages.holds(level) ? pages.edit(level) : nodes.edit(level);
    }

    int ladderOf(int level) {
        return LevelPages.holds(level) ? pages.ladder(level) : (int) nodes.keyA(level);
    }
}
