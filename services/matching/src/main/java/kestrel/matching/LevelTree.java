package kestrel.matching;

import static kestrel.state.RecordTable.NONE;
import static kestrel.state.RecordTable.setField;

import kestrel.state.LongArray;
import kestrel.state.RecordTable;

/** Keeps each ladder's nodes in order of rank, as an AVL tree. It has two fields of each node, and one of each ladder. */
final class LevelTree extends AvlTree {
    static final int CHILDREN = 2;
    static final int HEIGHT = 3;
    static final int ROOT = 0;

    // Where in the field CHILDREN each is. Choosing by a shift spares a descent its unpredictable branches.
    private static final int LEFT = Integer.SIZE;
    private static final int RIGHT = 0;

    /** More than the height of an AVL tree of as many nodes as there can be slots. */
    private static final int MAX_DEPTH = 48;

    /** The way down from a root: each node, and the side taken from it. It means nothing between calls. */
    private final long[] path = new long[MAX_DEPTH];

    private final RecordTable nodes;
    private final LongArray ladders;

    /** A node's second key is its rank. */
    LevelTree(RecordTable nodes, LongArray ladders) {
        this.nodes = nodes;
        this.ladders = ladders;
    }

    int first(int ladder) {
        return root(ladder) == NONE ? NONE : leftmost(root(ladder));
    }

    int next(int ladder, int node) {
        return right(node) != NONE ? leftmost(right(node)) : after(ladder, rank(node));
    }

    /** The first node of a higher rank, if any. */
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

    void add(int ladder, int node) {
        nodes.set(node, HEIGHT, 1);
        rebalance(ladder, descend(ladder, rank(node), NONE), node);
    }

    void remove(int ladder, int node) {
        int depth = descend(ladder, rank(node), node);
        if (right(node) == NONE) {
            rebalance(ladder, depth, left(node));
        } else {
            passToSuccessor(ladder, depth, node);
        }
    }

    /** As {@link #remove}, for the node of the lowest rank. Returns the one that is the first now, if any. */
    int removeFirst(int ladder) {
        int depth = 0;
        int node = root(ladder);
        for (; left(node) != NONE; node = left(node)) {
            path[depth++] = IntPair.of(node, LEFT);
        }
        // With no left child, its right one can only be a leaf.
        int leaf = right(node);
        int next = leaf != NONE || depth == 0 ? leaf : IntPair.high(path[depth - 1]);
        if (leaf == NONE) {
            rebalance(ladder, depth, NONE);
        } else {
            passToSuccessor(ladder, depth, node);
        }
        return next;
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
            path[depth] = IntPair.of(node, side);
            node = (int) (nodes.get(node, CHILDREN) >>> side);
        }
        return depth;
    }

    /** Gives the place of the node at the end of the path to the first one in its right subtree. */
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

    /** Hangs a subtree at the end of the path. Most changes are absorbed near it, and the nodes above need no write. */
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

    private long childrenWith(long step, int child) {
        int side = IntPair.low(step);
        return (nodes.get(IntPair.high(step), CHILDREN) & ~(0xFFFF_FFFFL << side)) | (long) child << side;
    }

    /** Joins two subtrees whose heights differ by at most two, and returns the top of the result. */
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
