package kestrel.matching;

/** The rotations of an AVL tree whose nodes are slots in paged memory. A subclass decides how a node is stored. */
abstract class AvlTree {
    abstract int left(int node);

    abstract int right(int node);

    /** Zero for {@code NONE}, whose slot is never written. */
    abstract int height(int node);

    /** Gives a node these children, brings up to date what it knows of its subtree, and returns it. */
    abstract int join(int node, int left, int right);

    /** Called before a rotation takes a node's children from it. */
    void beforeDetaching(int node) {}

    /** Joins a node with two subtrees whose heights differ by two, and returns the top of the balanced result. */
    final int rotate(int node, int left, int right, boolean leftIsTaller) {
        int taller = leftIsTaller ? left : right;
        beforeDetaching(taller);
        int outer = leftIsTaller ? left(taller) : right(taller);
        int inner = leftIsTaller ? right(taller) : left(taller);
        if (height(outer) >= height(inner)) {
            return leftIsTaller
                    ? join(left, outer, join(node, inner, right))
                    : join(right, join(node, left, inner), outer);
        }
        beforeDetaching(inner);
        return leftIsTaller
                ? join(inner, join(left, outer, left(inner)), join(node, right(inner), right))
                : join(inner, join(node, left, left(inner)), join(right, right(inner), outer));
    }
}
