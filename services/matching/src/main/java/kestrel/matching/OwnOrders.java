package kestrel.matching;

import static kestrel.state.RecordTable.NONE;

import kestrel.protocol.Rulebook;
import kestrel.state.LongArray;
import kestrel.state.Lookahead;
import kestrel.state.Memory;
import kestrel.state.RecordTable;

/**
 * Some of the resting orders, by account or firm and by ladder, so that its best is found at once. Each one's are a leftist
 * heap, whose every change takes a logarithm at worst. An order is named by its slot in {@link Books}. {@link WaitingStops} has heaps of its own.
 */
final class OwnOrders {
    private static final int RANK = 0;
    /** Counts from 1, in the order in which they were added. */
    private static final int ARRIVAL = 1;

    private static final int CHILDREN = 2;
    /** The parent, and how far down the nearest empty place is. */
    private static final int PLACE = 3;

    private static final int FIELDS = 4;

    private final LongArray nodes;
    private final LongArray arrivals;
    private final RecordTable roots;

    /** By ladder, the last arrival before its heaps were {@link #abandon abandoned}. */
    private final LongArray abandoned;

    OwnOrders(Memory memory) {
        nodes = memory.newArray(FIELDS);
        arrivals = memory.newArray();
        roots = memory.newTable(1);
        abandoned = memory.addedIn(Rulebook.V0_7).newArray();
    }

    void add(int order, long account, int ladder, long rank) {
        nodes.set(order, RANK, rank);
        nodes.set(order, ARRIVAL, nextArrival());
        nodes.set(order, PLACE, IntPair.of(NONE, 1));
        int root = roots.findOrInsert(account, ladder);
        setRoot(root, merge(unlessAbandoned((int) roots.get(root, 0), ladder), order));
    }

    /**
     * Empties all of a ladder's heaps at once. Their orders keep their arrivals until they are removed, which then touches no other order.
     * Taking the best off a heap costs a cache miss at each of its levels, which was three quarters of an uncross.
     */
    void abandon(int ladder) {
        abandoned.set(ladder, arrivals.get(0));
    }

    /** For an order that has been added. */
    boolean isAbandoned(int order, int ladder) {
        return nodes.get(order, ARRIVAL) <= abandoned.get(ladder);
    }

    void remove(int order, long account, int ladder) {
        if (isAbandoned(order, ladder)) {
            removeAbandoned(order, account, ladder);
            return;
        }
        int parent = parent(order);
        int successor = merge(left(order), right(order));
        clear(order);
        if (parent == NONE) {
            setRoot(roots.find(account, ladder), successor);
            return;
        }
        boolean shifted = join(parent, left(parent) == order ? right(parent) : left(parent), successor);
        for (int node = parent(parent); shifted && node != NONE; node = parent(node)) {
            shifted = join(node, left(node), right(node));
        }
    }

    void fetch(Lookahead orders) {
        orders.fetchRowsOfSlots(nodes);
    }

    /** By price and then arrival. */
    int best(long account, int ladder) {
        return unlessAbandoned((int) roots.get(roots.find(account, ladder), 0), ladder);
    }

    long rank(int order) {
        return nodes.get(order, RANK);
    }

    long arrival(int order) {
        return nodes.get(order, ARRIVAL);
    }

    /** Also for an order that is kept elsewhere, and must be compared with these. */
    long nextArrival() {
        return arrivals.add(0, 1);
    }

    /** An order that is not here comes after all that are. */
    boolean cameBefore(int order, int other) {
        return Long.compareUnsigned(nodes.get(order, ARRIVAL) - 1, nodes.get(other, ARRIVAL) - 1) < 0;
    }

    boolean isAhead(int order, int other) {
        int byRank = Long.compare(nodes.get(order, RANK), nodes.get(other, RANK));
        return byRank < 0 || (byRank == 0 && cameBefore(order, other));
    }

    /** An abandoned heap's row goes with its root, unless a new heap has taken it over. */
    private void removeAbandoned(int order, long account, int ladder) {
        int root = parent(order) == NONE ? roots.find(account, ladder) : NONE;
        if (root != NONE && roots.get(root, 0) == order) {
            roots.remove(root);
        }
        clear(order);
    }

    private int unlessAbandoned(int root, int ladder) {
        return isAbandoned(root, ladder) ? NONE : root;
    }

    private void clear(int order) {
        long row = nodes.edit(order);
        for (int field = 0; field < FIELDS; field++) {
            LongArray.setField(row, field, 0);
        }
    }

    private void setRoot(int root, int order) {
        if (order == NONE) {
            roots.remove(root);
        } else {
            roots.set(root, 0, order);
            setParent(order, NONE);
        }
    }

    private int merge(int one, int other) {
        if (one == NONE || other == NONE) {
            return one == NONE ? other : one;
        }
        int top = isAhead(one, other) ? one : other;
        join(top, left(top), merge(right(top), top == one ? other : one));
        return top;
    }

    /** Hangs two subtrees under a node, and returns whether that has moved its nearest empty place. */
    private boolean join(int node, int one, int other) {
        int right = distance(one) < distance(other) ? one : other;
        nodes.set(node, CHILDREN, IntPair.of(right == one ? other : one, right));
        setParent(one, node);
        setParent(other, node);
        int before = distance(node);
        nodes.set(node, PLACE, IntPair.of(parent(node), distance(right) + 1));
        return distance(node) != before;
    }

    private void setParent(int node, int parent) {
        if (node != NONE) {
            nodes.set(node, PLACE, IntPair.of(parent, distance(node)));
        }
    }

    private int left(int node) {
        return IntPair.high(nodes.get(node, CHILDREN));
    }

    private int right(int node) {
        return IntPair.low(nodes.get(node, CHILDREN));
    }

    private int parent(int node) {
        return IntPair.high(nodes.get(node, PLACE));
    }

    /** Zero for {@code NONE}, whose row is never written. */
    private int distance(int node) {
        return IntPair.low(nodes.get(node, PLACE));
    }
}
