package kestrel.matching;

import static kestrel.state.RecordTable.NONE;

import kestrel.protocol.Side;
import kestrel.state.LongArray;
import kestrel.state.Lookahead;
import kestrel.state.Memory;
import kestrel.state.RecordTable;

/**
 * The price levels of all ladders. A <em>ladder</em> is one side of one pair's book, and a level's <em>rank</em> is
 * its price, negated for bids, so that the lowest rank is the best on either side.
 *
 * <p>A level is found by hashing. Each ladder is also an AVL tree, which is touched only when a level comes or goes.
 */
final class Levels {
    private static final int QUEUE = 0;
    private static final int LOTS = 1;
    private static final int CHILDREN = 2;
    private static final int HEIGHT = 3;
    private static final int FIELDS = 4;

    private static final int ROOT = 0;
    private static final int BEST = 1;
    private static final int LADDER_LOTS = 2;
    private static final int LADDER_FIELDS = 3;

    // Where in the field CHILDREN each is. Choosing by a shift spares a descent its unpredictable branches.
    private static final int LEFT = Integer.SIZE;
    private static final int RIGHT = 0;

    /** More than the height of an AVL tree of as many levels as there can be slots. */
    private static final int MAX_DEPTH = 48;

    /** The way down from a root: each node, and the side taken from it. It means nothing between calls. */
    private final long[] path = new long[MAX_DEPTH];

    private final RecordTable levels;
    private final LongArray ladders;

    Levels(Memory memory) {
        levels = memory.newTable(FIELDS);
        ladders = memory.newArray(LADDER_FIELDS);
    }

    static int ladder(int pair, Side side) {
        return pair * 2 + side.ordinal();
    }

    static long rank(Side side, long price) {
        return side == Side.BUY ? -price : price;
    }

    /** Its keys are a ladder and a rank. */
    Lookahead lookahead() {
        return new Lookahead(levels);
    }

    int pair(int level) {
        return ladderOf(level) / 2;
    }

    Side side(int level) {
        return ladderOf(level) % 2 == Side.BUY.ordinal() ? Side.BUY : Side.SELL;
    }

    long rank(int level) {
        return levels.keyB(level);
    }

    long price(int level) {
        return Math.abs(rank(level));
    }

    int first(int level) {
        return Halves.high(levels.get(level, QUEUE));
    }

    int last(int level) {
        return Halves.low(levels.get(level, QUEUE));
    }

    void setQueue(int level, int first, int last) {
        levels.set(level, QUEUE, Halves.of(first, last));
    }

    long lots(int level) {
        return levels.get(level, LOTS);
    }

    long ladderLots(int ladder) {
        return ladders.get(ladder, LADDER_LOTS);
    }

    void addLots(int level, long lots) {
        levels.add(level, LOTS, lots);
        ladders.add(ladderOf(level), LADDER_LOTS, lots);
    }

    int best(int ladder) {
        return (int) ladders.get(ladder, BEST);
    }

    /** The next worse level of the same ladder, if any. */
    int after(int level) {
        return right(level) != NONE ? leftmost(right(level)) : after(ladderOf(level), rank(level));
    }

    int after(int ladder, long rank) {
        int found = NONE;
        int node = root(ladder);
        while (node != NONE) {
            if (rank(node) > rank) {
                found = node;
                node = left(node);
            } else {
                node = right(node);
            }
        }
        return found;
    }

    int find(int ladder, long rank) {
        return levels.find(ladder, rank);
    }

    int findOrInsert(int ladder, long rank) {
        int known = levels.size();
        int level = levels.findOrInsert(ladder, rank);
        if (levels.size() == known) {
            return level;
        }
        levels.set(level, HEIGHT, 1);
        rebalance(ladder, descend(ladder, rank, NONE), level);
        int best = best(ladder);
        if (best == NONE || rank < rank(best)) {
            ladders.set(ladder, BEST, level);
        }
        return level;
    }

    void remove(int level) {
        int ladder = ladderOf(level);
        int depth = descend(ladder, rank(level), level);
        if (right(level) == NONE) {
            rebalance(ladder, depth, left(level));
        } else {
            passToHeir(ladder, depth, level);
        }
        if (best(ladder) == level) {
            ladders.set(ladder, BEST, root(ladder) == NONE ? NONE : leftmost(root(ladder)));
        }
        levels.remove(level);
    }

    /** The longest path through the ladder's tree. */
    int depth(int ladder) {
        return height(root(ladder));
    }

    /** Fills the path to where a rank is or belongs, and returns its length. */
    private int descend(int ladder, long rank, int end) {
        int depth = 0;
        for (int node = root(ladder); node != end; depth++) {
            // A ladder's ranks have one sign, so this cannot overflow.
            int side = (int) ((rank - rank(node)) >> (Long.SIZE - 1)) & LEFT;
            path[depth] = Halves.of(node, side);
            node = (int) (levels.get(node, CHILDREN) >>> side);
        }
        return depth;
    }

    /** Gives the place of the level at the end of the path to the first one in its right subtree. */
    private void passToHeir(int ladder, int levelDepth, int level) {
        int depth = levelDepth + 1;
        int heir = right(level);
        for (; left(heir) != NONE; heir = left(heir)) {
            path[depth++] = Halves.of(heir, LEFT);
        }
        int orphan = right(heir);
        levels.set(heir, CHILDREN, levels.get(level, CHILDREN));
        levels.set(heir, HEIGHT, height(level));
        path[levelDepth] = Halves.of(heir, RIGHT);
        if (levelDepth == 0) {
            ladders.set(ladder, ROOT, heir);
        } else {
            levels.set(Halves.high(path[levelDepth - 1]), CHILDREN, childrenWith(path[levelDepth - 1], heir));
        }
        rebalance(ladder, depth, orphan);
    }

    /** Hangs a subtree at the end of the path. Most changes are absorbed near it, and the nodes above need no write. */
    private void rebalance(int ladder, int length, int subtree) {
        int top = subtree;
        for (int depth = length - 1; depth >= 0; depth--) {
            int node = Halves.high(path[depth]);
            int oldHeight = height(node);
            long children = childrenWith(path[depth], top);
            top = balance(node, Halves.high(children), Halves.low(children));
            if (top == node && height(node) == oldHeight) {
                return;
            }
        }
        ladders.set(ladder, ROOT, top);
    }

    private long childrenWith(long step, int child) {
        int side = Halves.low(step);
        return (levels.get(Halves.high(step), CHILDREN) & ~(0xFFFF_FFFFL << side)) | (long) child << side;
    }

    /** Joins two subtrees whose heights differ by at most two, and returns the top of the result. */
    private int balance(int node, int left, int right) {
        int leftHeight = height(left);
        int rightHeight = height(right);
        return Math.abs(leftHeight - rightHeight) > 1
                ? rotate(node, left, right, leftHeight > rightHeight)
                : join(node, left, right, Math.max(leftHeight, rightHeight));
    }

    private int rotate(int node, int left, int right, boolean leftIsTaller) {
        if (leftIsTaller) {
            int outer = left(left);
            int inner = right(left);
            return height(outer) >= height(inner)
                    ? join(left, outer, join(node, inner, right))
                    : join(inner, join(left, outer, left(inner)), join(node, right(inner), right));
        }
        int outer = right(right);
        int inner = left(right);
        return height(outer) >= height(inner)
                ? join(right, join(node, left, inner), outer)
                : join(inner, join(node, left, left(inner)), join(right, right(inner), outer));
    }

    private int join(int node, int left, int right) {
        return join(node, left, right, Math.max(height(left), height(right)));
    }

    private int join(int node, int left, int right, int heightBelow) {
        long[] words = levels.edit(node);
        int at = levels.offset(node);
        words[at + CHILDREN] = Halves.of(left, right);
        words[at + HEIGHT] = 1L + heightBelow;
        return node;
    }

    private int leftmost(int top) {
        int node = top;
        while (left(node) != NONE) {
            node = left(node);
        }
        return node;
    }

    private int ladderOf(int level) {
        return (int) levels.keyA(level);
    }

    private int root(int ladder) {
        return (int) ladders.get(ladder, ROOT);
    }

    private int left(int node) {
        return Halves.high(levels.get(node, CHILDREN));
    }

    private int right(int node) {
        return Halves.low(levels.get(node, CHILDREN));
    }

    /** Zero for {@code NONE}, whose slot is never written. */
    private int height(int node) {
        return (int) levels.get(node, HEIGHT);
    }
}
