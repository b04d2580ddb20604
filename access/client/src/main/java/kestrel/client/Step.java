package kestrel.client;

import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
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
        return shared(listing.assets().stream().map(asset -> asset.amount(1)));
    }

    /** By pair id. */
    public static List<Step> ticks(Listing listing) {
        return shared(listing.pairs().stream().map(listing::tickSize));
    }

    /** By pair id. */
    public static List<Step> lots(Listing listing) {
        return shared(listing.pairs().stream().map(listing::lotSize));
    }

    /** Thousands of pairs have a few sizes between them, which so stay in the processor's cache. */
    private static List<Step> shared(Stream<BigDecimal> sizes) {
        Map<BigDecimal, Step> known = new HashMap<>();
        return sizes.map(size -> known.computeIfAbsent(size, Step::of)).toList();
    }
}
