package kestrel.matching;

import static kestrel.state.RecordTable.NONE;
import static kestrel.state.RecordTable.setField;

import kestrel.state.LongArray;
import kestrel.state.RecordTable;

/**
 * Sorts the price levels of each side of each book, so that the next best price is found in logarithmic time.
 *
 * <p>As in {@link Levels}, a <em>ladder</em> is one side of one pair's book, and a <em>rank</em> is a price, negated
 * for bids, so the lowest rank is the best on either side. Each ladder has an AVL tree of its own, ordered by rank. A
 * node is one price level, or one page of neighbouring levels.
 *
 * <p>Nodes are not objects, but rows of a table in paged memory, named by their slot numbers. {@code NONE} stands for
 * no node. {@link Levels} makes and frees the rows, and this class only links them, through the fields
 * {@link #CHILDREN} and {@link #HEIGHT} of a node and {@link #ROOT} of a ladder.
 *
 * <p>A node has no link to its parent. So a change notes its way down from the root in {@link #path}, and then
 * rebalances back up along that.
 */
final class LevelTree extends AvlTree {
    /** The field of a node with both children's slots: the left in its high 32 bits, and the right in its low ones. */
    static final int CHILDREN = 2;

    /** The field of a node with the height of its subtree, which is 1 for a leaf. */
    static final int HEIGHT = 3;

    /** The field of a ladder with the slot of its tree's root. */
    static final int ROOT = 0;

    // A side is the shift that brings that child to the low half of CHILDREN. A descent can so pick a child by
    // arithmetic, where a branch would be mispredicted half of the time.
    private static final int LEFT = Integer.SIZE;
    private static final int RIGHT = 0;

    /** An AVL tree of 2^31 nodes, the most that slots can number, is lower than this. */
    private static final int MAX_DEPTH = 48;

    /**
     * The steps from a root down to the place of a change. Each packs a node (high half) and the side taken from it
     * (low half). It is scratch space, and means nothing between calls.
     */
    private final long[] path = new long[MAX_DEPTH];

    private final RecordTable nodes;
    private final LongArray ladders;

    /** The second key of each row of {@code nodes} must be its rank. */
    LevelTree(RecordTable nodes, LongArray ladders) {
        this.nodes = nodes;
        this.ladders = ladders;
    }

    /** The ladder's best node, or {@code NONE} if it is empty. */
    int first(int ladder) {
        return root(ladder) == NONE ? NONE : leftmost(root(ladder));
    }

    /** The next worse node, or {@code NONE}. */
    int next(int ladder, int node) {
        return right(node) != NONE ? leftmost(right(node)) : after(ladder, rank(node));
    }

    /** The best node whose rank is above this one, or {@code NONE}. */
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

    /** Links in a new row, whose rank no node of the ladder has. */
    void add(int ladder, int node) {
        nodes.set(node, HEIGHT, 1);
        rebalance(ladder, descend(ladder, rank(node), NONE), node);
    }

    /** Unlinks a node. The caller frees its row. */
    void remove(int ladder, int node) {
        int depth = descend(ladder, rank(node), node);
        if (right(node) == NONE) {
            rebalance(ladder, depth, left(node));
        } else {
            passToSuccessor(ladder, depth, node);
        }
    }

    /**
     * Unlinks the ladder's best node, and returns the new best, or {@code NONE}. A sweep does this for each level that
     * it empties, so one descent serves for both.
     */
    int removeFirst(int ladder) {
        int depth = 0;
        int node = root(ladder);
        for (; left(node) != NONE; node = left(node)) {
            path[depth++] = IntPair.of(node, LEFT);
        }
        // The node has no left child, so by the AVL rule a right one is a leaf. That is the next best, or else the
        // parent is.
        int leaf = right(node);
        int next = leaf != NONE || depth == 0 ? leaf : IntPair.high(path[depth - 1]);
        if (leaf == NONE) {
            rebalance(ladder, depth, NONE);
        } else {
            passToSuccessor(ladder, depth, node);
        }
        return next;
    }

    /** The height of the ladder's tree. */
    int depth(int ladder) {
        return height(root(ladder));
    }

    /**
     * Walks from the root toward a rank, notes the steps in {@link #path}, and returns how many they are.
     *
     * @param end the node that has the rank, or {@code NONE} to find where a new one belongs
     */
    private int descend(int ladder, long rank, int end) {
        int depth = 0;
        for (int node = root(ladder); node != end; depth++) {
            // The difference's sign bit, spread over the word, gives LEFT for a lower rank and otherwise RIGHT.
            // A ladder's ranks all have one sign, so the difference cannot overflow.
            int side = (int) ((rank - rank(node)) >> (Long.SIZE - 1)) & LEFT;
            path[depth] = IntPair.of(node, side);
            node = (int) (nodes.get(node, CHILDREN) >>> side);
        }
        return depth;
    }

    /**
     * Removes a node that has a right child, and to which the first {@code nodeDepth} steps of the path lead. The next
     * node in order takes its place, and leaves its own place to its right child.
     */
    private void passToSuccessor(int ladder, int nodeDepth, int node) {
        int depth = nodeDepth + 1;
        int successor = right(node);
        for (; left(successor) != NONE; successor = left(successor)) {
            path[depth++] = IntPair.of(successor, LEFT);
        }
        int orphan = right(successor);
        nodes.set(successor, CHILDREN, nodes.get(node, CHILDREN));
        nodes.set(successor, HEIGHT, height(node));
        path[nodeDepth] = IntPair.of(successor, RIGHT);
        if (nodeDepth == 0) {
            ladders.set(ladder, ROOT, successor);
        } else {
            nodes.set(IntPair.high(path[nodeDepth - 1]), CHILDREN, childrenWith(path[nodeDepth - 1], successor));
        }
        rebalance(ladder, depth, orphan);
    }

    /**
     * Hangs a subtree where the path's first {@code length} steps end, and restores the balance from there upward. It
     * stops at the first node that keeps its place and height, since nothing above that changes.
     */
    private void rebalance(int ladder, int length, int subtree) {
        int top = subtree;
        for (int depth = length - 1; depth >= 0; depth--) {
            int node = IntPair.high(path[depth]);
            int oldHeight = height(node);
            long children = childrenWith(path[depth], top);
            top = balance(node, IntPair.high(children), IntPair.low(children));
            if (top == node && height(node) == oldHeight) {
                return;
            }
        }
        ladders.set(ladder, ROOT, top);
    }

    /** The {@link #CHILDREN} of a step's node, with this child on the side that the step took. */
    private long childrenWith(long step, int child) {
        int side = IntPair.low(step);
        return (nodes.get(IntPair.high(step), CHILDREN) & ~(0xFFFF_FFFFL << side)) | (long) child << side;
    }

    /** Puts two subtrees under a node, and rotates if their heights differ by two. Returns the top of the result. */
    private int balance(int node, int left, int right) {
        int leftHeight = height(left);
        int rightHeight = height(right);
        return Math.abs(leftHeight - rightHeight) > 1
                ? rotate(node, left, right, leftHeight > rightHeight)
                : join(node, left, right, Math.max(leftHeight, rightHeight));
    }

    @Override
    int join(int node, int left, int right) {
        return join(node, left, right, Math.max(height(left), height(right)));
    }

    private int join(int node, int left, int right, int heightBelow) {
        long row = nodes.edit(node);
        setField(row, CHILDREN, IntPair.of(left, right));
        setField(row, HEIGHT, 1L + heightBelow);
        return node;
    }

    private int leftmost(int top) {
        int node = top;
        while (left(node) != NONE) {
            node = left(node);
        }
        return node;
    }

    private long rank(int node) {
        return nodes.keyB(node);
    }

    private int root(int ladder) {
        return (int) ladders.get(ladder, ROOT);
    }

    @Override
    int left(int node) {
        return IntPair.high(nodes.get(node, CHILDREN));
    }

    @Override
    int right(int node) {
        return IntPair.low(nodes.get(node, CHILDREN));
    }

    @Override
    int height(int node) {
        return (int) nodes.get(node, HEIGHT);
    }
}
