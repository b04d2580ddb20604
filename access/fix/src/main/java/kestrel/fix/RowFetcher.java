package kestrel.fix;

import kestrel.state.Lookahead;
import kestrel.state.RecordTable;

/** Pulls what a run of requests will look up in a session's orders and names into the processor's cache, and changes nothing. */
final class RowFetcher {
    /** Fewer requests have too few misses to overlap. */
    static final int LEAST_REQUESTS = 3;

    /** A smaller table mostly stays in the cache, and is not worth this object's 50 KiB. */
    static final int LEAST_ROWS = 2048;

    private final Lookahead rows;
    private final Lookahead names;
    private int newOrders;

    RowFetcher(RecordTable rowTable, RecordTable nameTable) {
        rows = new Lookahead(rowTable);
        names = new Lookahead(nameTable);
    }

    /** {@code target} is the id of the name by which a cancel or replace means its order, or zero. */
    void add(long account, long id, long target) {
        names.addKey(account, id);
        rows.addKey(account, target == 0 ? id : target);
        newOrders += target == 0 ? 1 : 0;
    }

    void fetch() {
        rows.addFreeSlots(newOrders);
        rows.fetchBuckets();
        names.fetchBuckets();
        rows.fetchRecords();
        rows.clear();
        names.clear();
        newOrders = 0;
    }
}
