package kestrel.protocol.operate;

import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Listing;
import kestrel.protocol.Pair;
import kestrel.protocol.PairState;
import kestrel.protocol.Rulebook;
import kestrel.protocol.Venue;
import kestrel.protocol.Words;

/** Changes what a pair takes. Its resting orders stay. */
public record SetPairState(int pair, PairState state) implements Operation {
    static SetPairState read(Decoder in) {
        return new SetPairState(in.count(), in.openCode(PairState.values()));
    }

    @Override
    public Kind kind() {
        return Kind.SET_PAIR_STATE;
    }

    @Override
    public Rulebook since() {
        return state == PairState.AUCTION ? Rulebook.V0_6 : Operation.super.since();
    }

    @Override
    public void writeFields(Encoder out) {
        out.varint(pair).code(state);
    }

    @Override
    public Venue applyTo(Venue venue) {
        Declined.unless(PairState.SETTABLE.contains(state), "a pair cannot be set to " + Words.of(state));
        Listing listing = SetHalted.leaveHalt(venue.listing(), pair);
        Pair terms = Declined.unlessLive(listing, pair).withState(state);
        Declined.unless(
                !ListingRules.isHeldBack(terms, listing),
                terms.name()
                        + " takes only cancels while its fees overcharge; change them first, with kestrel pair fees");
        return venue.withListing(listing.with(terms));
    }

    @Override
    public String describe(Listing listing) {
        return "set " + listing.pairs().get(pair).name() + " to " + Words.of(state);
    }

    @Override
    public boolean onlyStops() {
        return state == PairState.HALTED || state == PairState.CANCEL_ONLY;
    }

    @Override
    public boolean needs(int partition, Venue after) {
        return false;
    }
}
