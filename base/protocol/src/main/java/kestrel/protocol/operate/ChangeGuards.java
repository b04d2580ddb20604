package kestrel.protocol.operate;

import java.util.Objects;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Listing;
import kestrel.protocol.Protection;
import kestrel.protocol.Rulebook;
import kestrel.protocol.Venue;
import org.jspecify.annotations.Nullable;

/**
 * Changes some of a pair's guards. Those that are null stay as they are when funds decides it, whoever has changed them
 * meanwhile. The ledger keeps the {@link SetProtection} that it comes to.
 */
public record ChangeGuards(
        int pair,
        @Nullable Integer collarBps,
        @Nullable Long minValueUnits,
        @Nullable Long maxLots,
        BreakerChange breaker)
        implements Operation {
    /** Added to the pair when a change of its breaker comes last. */
    private static final long WITH_BREAKER = 1L << Integer.SIZE;

    static ChangeGuards read(Decoder in) {
        long pair = in.varint();
        return new ChangeGuards(
                Decoder.toCount(pair & ~WITH_BREAKER),
                in.flag() ? in.count() : null,
                in.flag() ? in.varint() : null,
                in.flag() ? in.varint() : null,
                (pair & WITH_BREAKER) == 0 ? BreakerChange.NONE : BreakerChange.read(in));
    }

    @Override
    public Kind kind() {
        return Kind.CHANGE_GUARDS;
    }

    @Override
    public Rulebook since() {
        return breaker.equals(BreakerChange.NONE) ? Operation.super.since() : Rulebook.V0_6;
    }

    @Override
    public void writeFields(Encoder out) {
        out.varint(pair | WITH_BREAKER);
        write(collarBps, out);
        write(minValueUnits, out);
        write(maxLots, out);
        breaker.write(out);
    }

    @Override
    public Venue applyTo(Venue venue) {
        return settledIn(venue.listing()).applyTo(venue);
    }

    @Override
    public String describe(Listing listing) {
        // The listing may have ended since.
        return settledOn(Declined.unlessListed(listing, pair).protection()).describe(listing);
    }

    @Override
    public Operation settledIn(Listing listing) {
        return settledOn(Declined.unlessLive(listing, pair).protection());
    }

    private Operation settledOn(Protection now) {
        return new SetProtection(
                pair,
                new Protection(
                        Objects.requireNonNullElse(collarBps, now.collarBps()),
                        Objects.requireNonNullElse(minValueUnits, now.minValueUnits()),
                        Objects.requireNonNullElse(maxLots, now.maxLots()),
                        breaker.applyTo(now.breaker())));
    }

    static void write(@Nullable Number guard, Encoder out) {
        out.flag(guard != null);
        if (guard != null) {
            out.varint(guard.longValue());
        }
    }
}
