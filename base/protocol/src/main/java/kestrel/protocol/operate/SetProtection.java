package kestrel.protocol.operate;

import kestrel.protocol.Breaker;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Fields;
import kestrel.protocol.Listing;
import kestrel.protocol.Pair;
import kestrel.protocol.PairField;
import kestrel.protocol.Protection;
import kestrel.protocol.Rulebook;
import kestrel.protocol.Venue;

/** Changes a pair's guards for later orders and replaces. Resting orders stay. */
public record SetProtection(int pair, Protection protection) implements Operation {
    /** Added to the pair when a block of its fields comes last. */
    private static final long TAGGED = 1L << Integer.SIZE;

    static SetProtection read(Decoder in) {
        long pair = in.varint();
        Protection protection = Protection.read(in);
        Fields fields = (pair & TAGGED) == 0 ? Fields.NONE : PairField.read(in);
        return new SetProtection(Decoder.toCount(pair & ~TAGGED), protection.with(Breaker.of(fields)));
    }

    @Override
    public Kind kind() {
        return Kind.SET_PROTECTION;
    }

    @Override
    public Rulebook since() {
        return protection.breaker().isOn() ? Rulebook.V0_6 : Operation.super.since();
    }

    @Override
    public void writeFields(Encoder out) {
        Fields fields = protection.breaker().addTo(Fields.NONE);
        protection.write(out.varint(pair | (fields.isEmpty() ? 0 : TAGGED)));
        if (!fields.isEmpty()) {
            fields.write(out);
        }
    }

    @Override
    public Venue applyTo(Venue venue) {
        ListingRules.checkProtection(protection);
        Listing listing = venue.listing();
        return venue.withListing(listing.with(Declined.unlessLive(listing, pair).withProtection(protection)));
    }

    @Override
    public String describe(Listing listing) {
        Pair terms = listing.pairs().get(pair).withProtection(protection);
        return "protect " + terms.name() + ": " + describe(terms, listing);
    }

    static String describe(Pair pair, Listing listing) {
        Protection guards = pair.protection();
        Breaker breaker = guards.breaker();
        // A breaker that is off goes unmentioned, so that what earlier releases recorded reads as it did.
        return String.join(
                        ", ",
                        guards.collarBps() == 0 ? "no collar" : "collar " + guards.collarBps() + " bps",
                        guards.minValueUnits() == 0
                                ? "no smallest value"
                                : "smallest value " + listing.minValue(pair).toPlainString(),
                        guards.maxLots() == 0
                                ? "no largest quantity"
                                : "largest quantity "
                                        + listing.maxQuantity(pair).toPlainString())
                + (breaker.isOn()
                        ? ", breaker %s bps within %s ms, pausing for %s ms"
                                .formatted(breaker.bps(), breaker.windowMillis(), breaker.pauseMillis())
                        : "");
    }
}
