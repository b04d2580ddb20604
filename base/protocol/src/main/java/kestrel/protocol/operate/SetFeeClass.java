package kestrel.protocol.operate;

import kestrel.protocol.AccountTerms;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.FeeClass;
import kestrel.protocol.FeeRates;
import kestrel.protocol.Listing;
import kestrel.protocol.Pair;
import kestrel.protocol.Rulebook;
import kestrel.protocol.Venue;

/** Makes a fee class, or changes its rates for the orders that are accepted from then on. */
public record SetFeeClass(FeeClass terms) implements Operation {
    static SetFeeClass read(Decoder in) {
        return new SetFeeClass(FeeClass.read(in));
    }

    @Override
    public Kind kind() {
        return Kind.SET_FEE_CLASS;
    }

    @Override
    public Rulebook since() {
        return Rulebook.V0_7;
    }

    @Override
    public void writeFields(Encoder out) {
        terms.write(out);
    }

    @Override
    public Venue applyTo(Venue venue) {
        Declined.unlessName(terms.name());
        Declined.unless(
                !terms.name().equalsIgnoreCase(AccountTerms.NO_NAME),
                "a class cannot be called " + AccountTerms.NO_NAME);
        Declined.unless(
                terms.makerRate() >= -FeeRates.WHOLE && terms.makerRate() <= FeeRates.WHOLE,
                "a maker's rate is from -" + Pair.BPS + " to " + Pair.BPS + " basis points");
        Declined.unless(
                terms.takerRate() >= 0 && terms.takerRate() <= FeeRates.WHOLE,
                "a taker's rate is from 0 to " + Pair.BPS + " basis points");
        venue.listing().pairs().forEach(pair -> ListingRules.checkFeeClass(terms, pair, venue.listing()));
        Listing listing = venue.listing();
        return venue.withTerms(venue.terms().with(terms))
                .withListing(listing.with(listing.standing().withFeeClasses()));
    }

    @Override
    public String describe(Listing listing) {
        return "set fee class %s: maker %s bps, taker %s bps"
                .formatted(terms.name(), FeeRates.bpsText(terms.makerRate()), FeeRates.bpsText(terms.takerRate()));
    }
}
