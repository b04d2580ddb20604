package kestrel.protocol.operate;

import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Listing;
import kestrel.protocol.Pair;
import kestrel.protocol.Venue;

/** Changes a pair's fees for every later trade, those of resting orders included. */
public record SetFees(int pair, int makerBps, int takerBps) implements Operation {
    static SetFees read(Decoder in) {
        return new SetFees(in.count(), in.count(), in.count());
    }

    @Override
    public Kind kind() {
        return Kind.SET_FEES;
    }

    @Override
    public void writeFields(Encoder out) {
        out.varint(pair).varint(makerBps).varint(takerBps);
    }

    @Override
    public Venue applyTo(Venue venue) {
        Listing listing = venue.listing();
        Pair terms = Declined.unlessLive(listing, pair).withFees(makerBps, takerBps);
        ListingRules.checkFees(terms, listing.assets().get(terms.base()));
        return venue.withListing(listing.with(terms));
    }

    @Override
    public String describe(Listing listing) {
        return "set the fees of %s: maker %s bps, taker %s bps"
                .formatted(listing.pairs().get(pair).name(), makerBps, takerBps);
    }
}
