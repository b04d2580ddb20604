package kestrel.funds.sessions;

import java.util.stream.Stream;
import kestrel.funds.Prefetch;
import kestrel.funds.changes.Slices;
import kestrel.protocol.Request;
import kestrel.state.Lookahead;

/** Decoded requests that are fetched for, and decided, together. They come in <em>parts</em>, each of one run. */
final class RequestGroup {
    static final int CAPACITY = Lookahead.GROUP;

    final Request[] requests = Stream.generate(Request::new).limit(CAPACITY).toArray(Request[]::new);
    /** By request, what {@link kestrel.funds.orders.Screening} found. */
    final boolean[] isSound = new boolean[CAPACITY];
    /** By request, its number from {@link Prefetch#decision}. */
    final int[] prefetched = new int[CAPACITY];

    // By part: its run, and the index after its last request.
    final Run[] runs = new Run[CAPACITY];
    final int[] ends = new int[CAPACITY];

    final Prefetch prefetch;
    final Slices.Deferred accepted;

    int partCount;
    int requestCount;

    /** Whether any is marked once. What those need is gathered in tables' own lists, which only the machine's thread may use. */
    boolean hasNamed;

    RequestGroup(Prefetch prefetch, Slices.Deferred accepted) {
        this.prefetch = prefetch;
        this.accepted = accepted;
    }

    void fetch() {
        for (int i = 0; hasNamed && i < requestCount; i++) {
            if (requests[i].once()) {
                prefetch.namedDecision(requests[i]);
            }
        }
        prefetch.fetch();
    }
}
