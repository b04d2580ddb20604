package kestrel.protocol.operate;

import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Listing;
import kestrel.protocol.Pair;
import kestrel.protocol.PairState;
import kestrel.protocol.Protection;
import kestrel.protocol.Rulebook;
import kestrel.protocol.Venue;
import kestrel.protocol.Words;
import org.jspecify.annotations.Nullable;

/** Adds a pair, on the shard that has the fewest, isolated ones last. The id and shard of {@code terms} are not used. The name of a delisted pair brings that one back, on its shard and with its numbers. */
public record ListPair(Pair terms) implements Operation {
    static ListPair read(Decoder in) {
        return new ListPair(Pair.read(in));
    }

    @Override
    public Kind kind() {
        return Kind.LIST_PAIR;
    }

    @Override
    public Rulebook since() {
        return terms.state() == PairState.AUCTION
                        || terms.protection().breaker().isOn()
                ? Rulebook.V0_6
                : Operation.super.since();
    }

    @Override
    public void writeFields(Encoder out) {
        terms.write(out);
    }

    @Override
    public Venue applyTo(Venue venue) {
        Listing listing = venue.listing();
        Declined.unlessName(terms.name());
        Declined.unless(
                PairState.SETTABLE.contains(terms.state()), "a pair cannot start as " + Words.of(terms.state()));
        Pair earlier = namesake(listing);
        Declined.unless(earlier == null || earlier.state().hasEnded(), terms.name() + " is already listed");
        Declined.unless(
                earlier == null || (earlier.base() == terms.base() && earlier.quote() == terms.quote()),
                terms.name() + " was a pair of other assets, and its trades keep that name");
        Declined.unless(
                terms.base() != terms.quote()
                        && Math.max(terms.base(), terms.quote())
                                < listing.assets().size(),
                "a pair needs two different listed assets");
        Declined.unless(
                terms.lotUnits() > 0 && terms.tickLotUnits() > 0 && hasDecimalTick(listing),
                "the tick and the lot must be positive decimal numbers");
        ListingRules.checkFees(terms, listing.assets().get(terms.base()));
        venue.terms().classes().forEach(feeClass -> ListingRules.checkFeeClass(feeClass, terms, listing));
        ListingRules.checkProtection(terms.protection());
        Declined.unless(terms.marketBandBps() <= Pair.MAX_MARKET_BAND_BPS, "the band is too wide");
        return venue.withListing(
                addTo(listing, emptiestShard(listing, venue.placement().isolated())));
    }

    private Listing addTo(Listing listing, int shard) {
        int id = listing.pairs().size();
        Pair earlier = namesake(listing);
        return SetHalted.joinHalt(
                earlier == null
                        ? listing.with(terms.placed(id, shard))
                        : listing.with(earlier.withState(PairState.RELISTED)).with(terms.succeeding(earlier, id)),
                id);
    }

    private @Nullable Pair namesake(Listing listing) {
        return listing.latestPairs().stream()
                .filter(pair -> pair.name().equalsIgnoreCase(terms.name()))
                .findFirst()
                .orElse(null);
    }

    @Override
    public String describe(Listing listing) {
        return "list pair %s: tick %s, lot %s, maker %s bps, taker %s bps, band %s bps, %s%s"
                .formatted(
                        terms.name(),
                        listing.tickSize(terms).toPlainString(),
                        listing.lotSize(terms).toPlainString(),
                        terms.makerFeeBps(),
                        terms.takerFeeBps(),
                        terms.marketBandBps(),
                        terms.protection().equals(Protection.NONE) ? "" : SetProtection.describe(terms, listing) + ", ",
                        Words.of(terms.state()));
    }

    /** Every client works the tick out when it logs on. */
    private boolean hasDecimalTick(Listing listing) {
        try {
            return listing.tickSize(terms).signum() > 0;
        } catch (ArithmeticException _) {
            return false;
        }
    }

    private static int emptiestShard(Listing listing, List<Integer> isolated) {
        int[] pairs = new int[listing.shards()];
        listing.pairs().stream().filter(pair -> !pair.state().hasEnded()).forEach(pair -> pairs[pair.shard()]++);
        return IntStream.range(0, pairs.length)
                .boxed()
                .min(Comparator.<Integer, Boolean>comparing(isolated::contains).thenComparingInt(shard -> pairs[shard]))
                .orElseThrow();
    }
}
