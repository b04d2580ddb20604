package kestrel.replication;

import kestrel.pipeline.mesh.Leaders;
import kestrel.protocol.Venue;
import kestrel.replication.site.SiteSpec;
import org.jspecify.annotations.Nullable;

/**
 * Publishes a new version of the venue's configuration to the member's process, and through it to others, only once the
 * entry that holds it has committed. The state machine runs ahead of the commit, and what it holds may still be undone.
 */
final class VenuePublisher {
    private final Leaders leaders;
    private final SiteSpec site;
    private long version = -1;
    // Where that version was first seen.
    private long position;
    private long stamp;

    /** The commit when the log was opened. A venue from before it may be of a history that a restore has ended. */
    private long foundCommit;

    VenuePublisher(Leaders leaders, SiteSpec site) {
        this.site = site;
        this.leaders = leaders;
    }

    void onLogOpened(long commit) {
        foundCommit = commit;
    }

    /** For a state that has been loaded or undone. Its next version may have the number of one that was dropped. */
    void forgetState() {
        version = -1;
    }

    /** At or after that of the batch which logged the latest version. */
    long stamp() {
        return stamp;
    }

    boolean hasCommitted(Venue venue, long commit) {
        return venue.version() == version && commit >= position;
    }

    void publish(@Nullable AppliedState state, long commit) {
        Venue venue = state == null ? null : state.venue();
        if (state == null || venue == null) {
            return;
        }
        if (venue.version() != version) {
            version = venue.version();
            position = state.position();
            stamp = state.stamp();
        }
        if (hasCommitted(venue, commit) && state.position() >= foundCommit) {
            Venue known = leaders.venue();
            if (known == null || venue.isLaterThan(known)) {
                leaders.offer(stamp, site.view(venue));
            }
        }
    }
}
