package kestrel.protocol.operate;

import java.util.Objects;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Listing;
import kestrel.protocol.Protection;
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
        @Nullable Long maxLots) implements Operation {
    static ChangeGuards read(Decoder in) {
        return new ChangeGuards(
                in.count(),
                in.flag() ? in.count() : null,
                in.flag() ? in.varint() : null,
                in.flag() ? in.varint() : null);
    }

    @Override
    public Kind kind() {
        return Kind.CHANGE_GUARDS;
    }

    @Override
    public void writeFields(Encoder out) {
        out.varint(pair);
        write(collarBps, out);
        write(minValueUnits, out);
        write(maxLots, out);
    }

    @Override
    public Venue applyTo(Venue venue) {
        return settledIn(venue.listing()).applyTo(venue);
    }

    @Override
    public String describe(Listing listing) {
        return settledIn(listing).describe(listing);
    }

    @Override
    public Operation settledIn(Listing listing) {
        Protection now = Declined.unlessListed(listing, pair).protection();
        return new SetProtection(
                pair,
                new Protection(
                        Objects.requireNonNullElse(collarBps, now.collarBps()),
                        Objects.requireNonNullElse(minValueUnits, now.minValueUnits()),
                        Objects.requireNonNullElse(maxLots, now.maxLots())));
    }

    private static void write(@Nullable Number guard, Encoder out) {
        out.flag(guard != null);
        if (guard != null) {
            out.varint(guard.longValue());
        }
    }
}
