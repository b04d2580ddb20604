package kestrel.matching;

import static kestrel.state.RecordTable.NONE;

import kestrel.protocol.Conditions;
import kestrel.state.LongArray;
import kestrel.state.Memory;

/**
 * The stop prices of the trailing stops that wait, named by their slots in {@link WaitingStops}. Every call takes a logarithm of their
 * number at worst.
 *
 * <p>All prices are ranks: a buy's is the price and a sell's its negation, so a trade triggers the stops whose ranks are at or below its
 * own. A stop's <em>mark</em> is the lowest rank that has traded since it arrived, and its own rank is that plus its trail.
 *
 * <p>An older stop has seen every trade that a younger one has, so its mark is no higher. A trade therefore gives one new mark to all the
 * stops from some age on. Each side of a pair is an AVL tree by age, in which that is a few whole subtrees. A node knows its subtree's
 * shortest trails, and so its lowest rank under a new mark, which its children are told only when they are next visited.
 */
final class TrailingStops extends AvlTree {
    /** The mark and the rank of a stop whose pair has yet to trade, and the trail of a kind that a stop does not have. */
    static final long NEVER = Long.MAX_VALUE;

    private static final long BPS = 10_000;

    // Of a stop.
    private static final int ARRIVAL = 0;
    private static final int TICKS = 1;
    private static final int BASIS_POINTS = 2;
    private static final int MARK = 3;

    // Of its subtree.
    private static final int CHILDREN = 4;
    private static final int HEIGHT = 5;
    private static final int LEAST_TICKS = 6;
    private static final int LEAST_BASIS_POINTS = 7;
    private static final int LOWEST_RANK = 8;
    /** The mark of all the stops below it, if they have yet to be given it. No rank is zero. */
    private static final int OWED_MARK = 9;

    // Of a ladder.
    private static final int ROOT = 0;
    /** No stop has a higher one, so most trades need not look at the tree. */
    private static final int HIGHEST_MARK = 1;
    /** None has a lower one, so in a steady trend a trade need only mark the root. */
    private static final int LOWEST_MARK = 2;

    private final LongArray nodes;
    private final LongArray ladders;

    TrailingStops(Memory memory) {
        nodes = memory.newArray(OWED_MARK + 1);
        ladders = memory.newArray(LOWEST_MARK + 1);
    }

    /** The arrival is later than all before it, and the mark is the last trade's rank. */
    void add(int stop, int ladder, long arrival, Conditions trail, long mark) {
        nodes.set(stop, ARRIVAL, arrival);
        nodes.set(stop, TICKS, trail.trail() == 0 ? NEVER : trail.trail());
        nodes.set(stop, BASIS_POINTS, trail.trailBps() == 0 ? NEVER : trail.trailBps());
        nodes.set(stop, MARK, mark);
        ladders.set(ladder, LOWEST_MARK, root(ladder) == NONE ? mark : ladders.get(ladder, LOWEST_MARK));
        ladders.set(ladder, ROOT, append(root(ladder), join(stop, NONE, NONE)));
        ladders.set(ladder, HIGHEST_MARK, mark);
    }

    void remove(int stop, int ladder) {
        ladders.set(ladder, ROOT, without(root(ladder), arrival(stop)));
        for (int field = 0; field <= OWED_MARK; field++) {
            nodes.set(stop, field, 0);
        }
    }

    /** Moves the stops that a trade at this rank leaves too far behind. */
    void follow(int ladder, long rank) {
        if (root(ladder) == NONE || rank >= ladders.get(ladder, HIGHEST_MARK)) {
            return;
        }
        ladders.set(ladder, HIGHEST_MARK, rank);
        if (rank <= ladders.get(ladder, LOWEST_MARK)) {
            ladders.set(ladder, LOWEST_MARK, rank);
            markAll(root(ladder), rank);
        } else {
            lowerMarks(root(ladder), rank);
        }
    }

    /** {@link #NEVER} if the ladder has none. */
    long lowestRank(int ladder) {
        return least(root(ladder), LOWEST_RANK);
    }

    /** The oldest of those with the {@link #lowestRank}, if the ladder has any. */
    int first(int ladder) {
        long lowest = lowestRank(ladder);
        int node = root(ladder);
        while (node != NONE) {
            passMarkDown(node);
            if (left(node) != NONE && least(left(node), LOWEST_RANK) == lowest) {
                node = left(node);
            } else if (ownRank(node) != lowest) {
                node = right(node);
            } else {
                break;
            }
        }
        return node;
    }

    long arrival(int stop) {
        return nodes.get(stop, ARRIVAL);
    }

    /** The longest path through the ladder's tree. */
    int depth(int ladder) {
        return height(root(ladder));
    }

    /** A share is rounded up, which is away from the market on either side. */
    private static long rank(long mark, long ticks, long basisPoints) {
        long price = Math.abs(mark);
        long share =
                basisPoints == NEVER ? NEVER : price / BPS * basisPoints + Math.ceilDiv(price % BPS * basisPoints, BPS);
        long trail = Math.min(ticks, share);
        return mark > NEVER - trail ? NEVER : mark + trail;
    }

    private long ownRank(int node) {
        return rank(nodes.get(node, MARK), nodes.get(node, TICKS), nodes.get(node, BASIS_POINTS));
    }

    private void lowerMarks(int node, long mark) {
        if (node == NONE) {
            return;
        }
        passMarkDown(node);
        if (nodes.get(node, MARK) > mark) {
            nodes.set(node, MARK, mark);
            markAll(right(node), mark);
            lowerMarks(left(node), mark);
        } else {
            lowerMarks(right(node), mark);
        }
        findLowestRank(node);
    }

    private void markAll(int node, long mark) {
        if (node != NONE) {
            nodes.set(node, MARK, mark);
            nodes.set(node, OWED_MARK, mark);
            nodes.set(node, LOWEST_RANK, rank(mark, nodes.get(node, LEAST_TICKS), nodes.get(node, LEAST_BASIS_POINTS)));
        }
    }

    /** Goes before anything that looks below the node, or gives it other children. */
    private void passMarkDown(int node) {
        long mark = nodes.get(node, OWED_MARK);
        if (mark != 0) {
            markAll(left(node), mark);
            markAll(right(node), mark);
            nodes.set(node, OWED_MARK, 0);
        }
    }

    // These four return the root of the subtree that they make.

    private int append(int node, int stop) {
        if (node == NONE) {
            return stop;
        }
        passMarkDown(node);
        return balance(node, left(node), append(right(node), stop));
    }

    private int without(int node, long arrival) {
        passMarkDown(node);
        if (arrival != arrival(node)) {
            return arrival < arrival(node)
                    ? balance(node, without(left(node), arrival), right(node))
                    : balance(node, left(node), without(right(node), arrival));
        } else if (right(node) == NONE) {
            return left(node);
        }
        int next = right(node);
        while (left(next) != NONE) {
            next = left(next);
        }
        return balance(next, left(node), without(right(node), arrival(next)));
    }

    /** As {@link #join}, for subtrees whose heights may differ by two. */
    private int balance(int node, int left, int right) {
        int lean = height(left) - height(right);
        return Math.abs(lean) > 1 ? rotate(node, left, right, lean > 0) : join(node, left, right);
    }

    @Override
    void beforeDetaching(int node) {
        passMarkDown(node);
    }

    @Override
    int join(int node, int left, int right) {
        nodes.set(node, CHILDREN, IntPair.of(left, right));
        nodes.set(node, HEIGHT, 1L + Math.max(height(left), height(right)));
        nodes.set(node, LEAST_TICKS, least(node, LEAST_TICKS, nodes.get(node, TICKS)));
        nodes.set(node, LEAST_BASIS_POINTS, least(node, LEAST_BASIS_POINTS, nodes.get(node, BASIS_POINTS)));
        findLowestRank(node);
        return node;
    }

    private void findLowestRank(int node) {
        nodes.set(node, LOWEST_RANK, least(node, LOWEST_RANK, ownRank(node)));
    }

    /** Of the node's own value and its children's fields. */
    private long least(int node, int field, long own) {
        return Math.min(own, Math.min(least(left(node), field), least(right(node), field)));
    }

    private long least(int node, int field) {
        return node == NONE ? NEVER : nodes.get(node, field);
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
