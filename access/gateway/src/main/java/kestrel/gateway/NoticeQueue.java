package kestrel.gateway;

import java.util.ArrayDeque;
import kestrel.protocol.Listing;
import kestrel.protocol.Stamp;
import kestrel.protocol.Venue;
import kestrel.protocol.client.GatewayMessage;
import kestrel.protocol.client.LaneEvent;
import kestrel.protocol.client.Notice;
import kestrel.protocol.client.ReportCursor;
import kestrel.protocol.client.ReversedFill;
import org.jspecify.annotations.Nullable;

/**
 * One connection's entries of the transfer lane that must wait. That lane is read apart from the shards and the venue, so
 * it could bring a reversal before its fill, or name a pair or an asset before the client has the listing.
 */
final class NoticeQueue {
    private static final int MAX_EVENTS = 1 << 16;
    private static final int EVENT_BYTES = 128;

    private record Held(GatewayMessage.Notices notices, long venueVersion) {}

    private final ArrayDeque<Held> entries = new ArrayDeque<>(0);
    private int events;

    boolean isEmpty() {
        return entries.isEmpty();
    }

    long heldBytes() {
        return (long) EVENT_BYTES * (events + entries.size());
    }

    /** Returns false if it is full. */
    boolean add(GatewayMessage.Notices notices, long venueVersion) {
        boolean room = events < MAX_EVENTS;
        if (room) {
            entries.add(new Held(notices, venueVersion));
            events += notices.events().size();
        }
        return room;
    }

    /** The next entry, if a client that has been told this much is ready for it. */
    GatewayMessage.@Nullable Notices poll(Venue venue, ReportCursor reached) {
        Held first = entries.peek();
        if (first == null
                || first.venueVersion > venue.version()
                || !first.notices.events().stream().allMatch(event -> isDue(event, venue.listing(), reached))) {
            return null;
        }
        entries.remove();
        events -= first.notices.events().size();
        GatewayMessage.Notices due = first.notices;
        return new GatewayMessage.Notices(
                due.position(),
                due.chain(),
                due.stamp(),
                due.events().stream()
                        .map(event -> event.asTraded(venue.listing()))
                        .toList());
    }

    /** The cursor without its place in the lane, for as long as that is ahead of what has been sent. */
    ReportCursor told(ReportCursor reached) {
        if (entries.isEmpty()) {
            return reached;
        }
        ReportCursor told = new ReportCursor(reached.shards());
        for (int shard = 0; shard < reached.shards(); shard++) {
            told.advance(shard, reached);
        }
        return told;
    }

    private static boolean isDue(LaneEvent event, Listing listing, ReportCursor reached) {
        return switch (event) {
            case Notice.PairChanged changed ->
                changed.pair().id() < listing.pairs().size();
            case Notice.PhaseChanged _ -> throw new IllegalArgumentException("only a shard changes a phase");
            case Notice.Transferred transfer ->
                transfer.asset() < listing.assets().size();
            case ReversedFill reversed -> {
                int shard = listing.pairs().get(reversed.fill().pair()).shard();
                // Reports that have not started will start after the trade.
                yield reached.position(shard) == ReportCursor.UNSET
                        || Stamp.micros(reached.stamp(shard))
                                >= Math.min(reversed.bookedMicros() + 1, reversed.timeMicros());
            }
        };
    }
}
