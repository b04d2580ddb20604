package kestrel.protocol.operate;

import java.math.BigDecimal;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Listing;
import kestrel.protocol.Pair;
import kestrel.protocol.Rulebook;
import kestrel.protocol.Venue;

/** Gives a pair the price that its auctions and its breaker go by until its next trade. Only its shard keeps that. */
public record SetReference(int pair, long ticks) implements Operation {
    static SetReference read(Decoder in) {
        return new SetReference(in.count(), in.varint());
    }

    @Override
    public Kind kind() {
        return Kind.SET_REFERENCE;
    }

    @Override
    public Rulebook since() {
        return Rulebook.V0_6;
    }

    @Override
    public void writeFields(Encoder out) {
        out.varint(pair).varint(ticks);
    }

    @Override
    public Venue applyTo(Venue venue) {
        Pair terms = Declined.unlessLive(venue.listing(), pair);
        Declined.unless(
                ticks > 0 && ticks <= Long.MAX_VALUE / terms.tickLotUnits(),
                "a reference price must be one that an order could have");
        return venue;
    }

    @Override
    public String describe(Listing listing) {
        Pair terms = listing.pairs().get(pair);
        return "set the reference price of " + terms.name() + " to " + priceText(terms, ticks, listing);
    }

    static String priceText(Pair terms, long ticks, Listing listing) {
        return listing.tickSize(terms)
                .multiply(BigDecimal.valueOf(ticks))
                .stripTrailingZeros()
                .toPlainString();
    }

    @Override
    public boolean needs(int partition, Venue after) {
        return false;
    }
}
