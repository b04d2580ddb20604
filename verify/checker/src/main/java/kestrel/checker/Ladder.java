package kestrel.checker;

import java.util.ArrayList;
import java.util.List;

/**
 * The checker's model of one market maker's standing quote on one pair: its levels in the {@link Book}, and what they
 * needed to lock.
 */
final class Ladder {
    /** Its rows of the {@link Book}: bids best first, then asks best first. */
    final List<Integer> orders = new ArrayList<>();

    /** By side, what the last quote needed, whether or not all its levels stood. */
    final long[] lastNeed = new long[Side.values().length];

    /** The same as a timer took the ladder, until the next quote. Funds may have been away then, and have decided that quote before. */
    final long[] needAtTimer = new long[Side.values().length];

    /** Of the last quote that placed levels. */
    final Book.Origin origin = new Book.Origin();

    /** One removal has a report for each level, and this is the {@code pair_seq} of the last that was heard. */
    long lastRemovalHeard;
}
