package kestrel.matching;

/**
 * Fetches the makers that sweeps are about to meet. It changes nothing, and is no part of the state.
 *
 * <p>In a crash one sweep follows another into the same deep book, with those of the shard's other pairs in between. So there are two
 * lists of upcoming orders, and a sweep that neither foresees replaces the shorter.
 */
final class SweepPrefetch {
    /** So many makers are met before the first fetch, since most orders meet no more. */
    static final int UNFETCHED = 4;

    private UpcomingOrders current;
    private UpcomingOrders kept;

    SweepPrefetch(Books books) {
        current = new UpcomingOrders(books, UpcomingOrders.Use.SWEEP);
        kept = new UpcomingOrders(books, UpcomingOrders.Use.SWEEP);
    }

    /**
     * See {@link UpcomingOrders#onMeeting}.
     *
     * @param met how many makers this piece of the sweep has met before, at least {@link #UNFETCHED}
     */
    void onMeeting(int maker, int met, long wantedLots, long limitRank) {
        if (met == UNFETCHED && !current.skipTo(maker)) {
            boolean isForeseen = kept.skipTo(maker);
            if (isForeseen || kept.remaining() < current.remaining()) {
                UpcomingOrders last = current;
                current = kept;
                kept = last;
            }
            if (!isForeseen) {
                current.clear();
            }
        }
        current.onMeeting(maker, wantedLots, limitRank);
    }
}
