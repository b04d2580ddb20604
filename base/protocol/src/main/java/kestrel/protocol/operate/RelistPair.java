package kestrel.protocol.operate;

import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Listing;
import kestrel.protocol.Pair;
import kestrel.protocol.Protection;
import kestrel.protocol.Rulebook;
import kestrel.protocol.Venue;

/** Ends a pair and lists it again with another grid, in one step. It keeps its state and its other terms. */
public record RelistPair(int pair, long lotUnits, long tickLotUnits) implements Operation {
    static RelistPair read(Decoder in) {
        return new RelistPair(in.count(), in.varint(), in.varint());
    }

    @Override
    public Kind kind() {
        return Kind.RELIST_PAIR;
    }

    @Override
    public Rulebook since() {
        return Rulebook.V0_7;
    }

    @Override
    public void writeFields(Encoder out) {
        out.varint(pair).varint(lotUnits).varint(tickLotUnits);
    }

    @Override
    public Venue applyTo(Venue venue) {
        Pair old = Declined.unlessLive(venue.listing(), pair);
        Pair next = old.withGrid(lotUnits, tickLotUnits);
        Declined.unless(lotUnits > 0 && tickLotUnits > 0, "the tick and the lot must be positive");
        Declined.unless(!next.equals(old), old.name() + " already has that tick and lot");
        Protection guards = old.protection();
        long maxLots = next.lotsOf(old, guards.maxLots());
        Declined.unless(
                maxLots > 0 || guards.maxLots() == 0,
                "one lot would be above the pair's largest quantity; raise that first, with kestrel pair protect");
        next = next.withProtection(
                new Protection(guards.collarBps(), guards.minValueUnits(), maxLots, guards.breaker()));
        Venue relisted = new ListPair(next).applyTo(new DelistPair(pair).applyTo(venue));
        return relisted.withListing(SetHalted.handOver(venue.listing(), old, relisted.listing()));
    }

    @Override
    public String describe(Listing listing) {
        Pair next = listing.pairs().get(pair).withGrid(lotUnits, tickLotUnits);
        return "relist %s: tick %s, lot %s"
                .formatted(
                        next.name(),
                        listing.tickSize(next).toPlainString(),
                        listing.lotSize(next).toPlainString());
    }
}
