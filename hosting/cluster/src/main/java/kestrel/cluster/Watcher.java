package kestrel.cluster;

import kestrel.protocol.History;
import kestrel.protocol.Sites;
import kestrel.protocol.Venue;

/**
 * One of a venue's clusters, as its cluster file names it. Its funds members watch their archive for the notice that ends it.
 *
 * @param promotedMicros when it took the venue over as a standby, or zero. No cluster file has that
 */
record Watcher(long history, int site, long promotedMicros) {
    static final Watcher FIRST = restoredAs(History.UNKNOWN);

    static Watcher of(ClusterFile file) {
        return new Watcher(file.history(), file.site(), 0);
    }

    static Watcher restoredAs(long history) {
        return new Watcher(history, 0, 0);
    }

    /** The cluster that logged a venue: the one that was restored or promoted last. It need not be the backup's own. */
    static Watcher thatLogged(Venue venue, ClusterFile backup) {
        Sites sites = venue.sites();
        if (sites.live() > 0
                && venue.listing().standing().histories().stream()
                        .allMatch(begun -> begun.afterMicros() <= sites.sinceMicros())) {
            return new Watcher(History.UNKNOWN, sites.live(), sites.sinceMicros());
        }
        long history = venue.listing().history();
        return restoredAs(history == History.FIRST ? backup.history() : history);
    }
}
