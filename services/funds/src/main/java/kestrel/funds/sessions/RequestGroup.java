package kestrel.funds.sessions;

import java.util.stream.Stream;
import kestrel.funds.Prefetch;
import kestrel.funds.changes.Slices;
import kestrel.protocol.Request;
import kestrel.state.Lookahead;

/**
 * A reusable buffer of decoded requests whose table rows a leader prefetches together before it decides them. They come
 * in <em>parts</em>, each from one client message ({@link Run}).
 */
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

    RequestGroup(Prefetch prefetch, Slices slices) {
        this.prefetch = prefetch;
        accepted = slices.new Deferred(requests);
    }

    void fetch() {
        for (int i = 0; hasNamed && i < requestCount; i++) {
            if (requests[i].once()) {
                prefetch.namedDecision(requests[i]);
            }
        }
        prefetch.fetch();
    }

    /** For requests that another core may have decoded. Each will be given its session, and a write must first take its line from that core. */
    void takeOver() {
        for (int i = 0; i < requestCount; i++) {
            requests[i].session = 0;
        }
        prefetch.fetchDecoded(requests, requestCount);
    }
}
