package kestrel.client;

import java.math.BigDecimal;
import java.util.List;
import kestrel.protocol.Listing;

/**
 * The decimal size of a tick, a lot or a unit, in a form that converts amounts to and from text with long arithmetic.
 *
 * @param unscaled the size times {@code 10^scale}, or zero if that does not fit
 */
public record Step(BigDecimal size, long unscaled, int scale) {
    public static final Step ONE = of(BigDecimal.ONE);

    public static Step of(BigDecimal size) {
        BigDecimal plain = size.stripTrailingZeros();
        plain = plain.setScale(Math.max(0, plain.scale()));
        boolean fits = plain.unscaledValue().bitLength() < Long.SIZE;
        return new Step(plain, fits ? plain.unscaledValue().longValueExact() : 0, plain.scale());
    }

    /** By asset id. */
    public static List<Step> units(Listing listing) {
        return listing.assets().stream().map(asset -> of(asset.amount(1))).toList();
    }

    /** By pair id. */
    public static List<Step> ticks(Listing listing) {
        return listing.pairs().stream().map(pair -> of(listing.tickSize(pair))).toList();
    }

    /** By pair id. */
    public static List<Step> lots(Listing listing) {
        return listing.pairs().stream().map(pair -> of(listing.lotSize(pair))).toList();
    }
}
