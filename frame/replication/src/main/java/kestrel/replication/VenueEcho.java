package kestrel.replication;

import kestrel.pipeline.mesh.Leaders;
import kestrel.pipeline.mesh.Link;
import kestrel.pipeline.mesh.MessageType;

/**
 * Acknowledges to the leader of partition 0, which decides the venue's configuration, which version this partition has
 * committed. A partition may skip versions, so that leader waits for this wherever a change must have been seen.
 */
final class VenueEcho {
    private final int partition;
    private final Leaders leaders;
    private long logged = -1;
    private long loggedUpTo;
    private long sent = -1;
    private long sentInTenure;

    /** Where this leader's cancels after a forced promotion end in the log. The venue may open at the echo, so that must follow them. */
    private long takeoverEnd;

    VenueEcho(int partition, Leaders leaders) {
        this.partition = partition;
        this.leaders = leaders;
    }

    void holdForTakeover() {
        takeoverEnd = Long.MAX_VALUE;
    }

    /** For each batch that leaves no cancels of a takeover to be made. */
    void onSealedWithoutTakeover(long end) {
        takeoverEnd = Math.min(takeoverEnd, end);
    }

    boolean awaitsTakeover(long orderedEnd) {
        return orderedEnd < takeoverEnd;
    }

    /** The log has that version within its present end. */
    void step(long version, long end, long commit) {
        if (version != logged) {
            logged = version;
            loggedUpTo = end;
        }
        Link first = partition == 0 ? null : leaders.leader(0);
        if (first != null && commit >= loggedUpTo && (sent != logged || sentInTenure != leaders.tenure(0))) {
            sent = logged;
            sentInTenure = leaders.tenure(0);
            first.begin(MessageType.VENUE_TAKEN).varint(partition).varint(sent);
            first.send();
        }
    }
}
