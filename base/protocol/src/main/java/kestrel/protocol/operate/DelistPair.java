package kestrel.protocol.operate;

import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Listing;
import kestrel.protocol.Pair;
import kestrel.protocol.PairState;
import kestrel.protocol.Rulebook;
import kestrel.protocol.Venue;

/** Ends a pair. Its shard cancels its orders, and its trades stay. */
public record DelistPair(int pair) implements Operation {
    static DelistPair read(Decoder in) {
        return new DelistPair(in.count());
    }

    @Override
    public Kind kind() {
        return Kind.DELIST_PAIR;
    }

    @Override
    public Rulebook since() {
        return Rulebook.V0_7;
    }

    @Override
    public void writeFields(Encoder out) {
        out.varint(pair);
    }

    @Override
    public Venue applyTo(Venue venue) {
        Pair ended = Declined.unlessLive(venue.listing(), pair).withState(PairState.DELISTED);
        return venue.withListing(SetHalted.leaveHalt(venue.listing(), pair).with(ended));
    }

    @Override
    public String describe(Listing listing) {
        return "delist " + listing.pairs().get(pair).name();
    }
}
