package kestrel.funds.changes;

import java.util.stream.Stream;
import kestrel.funds.Prefetch;
import kestrel.protocol.Request;
import kestrel.state.Lookahead;

/**
 * A reusable buffer of decoded {@link Change}s, whose rows a follower prefetches together before it applies them. Each
 * change takes its numbers, and an accepted one its request, from the front of what is left.
 */
final class ChangeGroup {
    static final int CAPACITY = Lookahead.GROUP;

    final Change[] changes = new Change[CAPACITY];
    final long[] numbers = new long[CAPACITY * Change.MAX_NUMBERS];
    final Request[] requests = Stream.generate(Request::new).limit(CAPACITY).toArray(Request[]::new);
    /** By request, its number from {@link Prefetch#acceptance}. */
    final int[] prefetched = new int[CAPACITY];

    // The changes that touch receipts, each with the index of its request or of its first number. Gathering for them
    // needs the tables.
    final Change[] namedChanges = new Change[CAPACITY];
    final int[] namedPlaces = new int[CAPACITY];

    final Prefetch prefetch;

    int changeCount;
    int requestCount;
    int namedCount;

    ChangeGroup(Prefetch prefetch) {
        this.prefetch = prefetch;
    }
}
