package kestrel.protocol;

import java.util.Arrays;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads the venues that one process hears of. Every member tells it each version, and tells it again on each new link, while most
 * versions change only the placement. Hundreds of pairs take milliseconds to decode, in which the process serves nobody. So what
 * has the same bytes as last time is not decoded again.
 */
public final class VenueReader {
    private final Latest<Listing> listings = new Latest<>(Listing::read);
    private final Latest<Venue> venues = new Latest<>(in -> Venue.read(in, listings::read));

    public Venue read(Decoder in) {
        return venues.read(in);
    }

    /** For a value whose bytes say where they end, so that input which starts with the same bytes holds the same value. */
    private static final class Latest<T> {
        private final Function<Decoder, T> decode;
        private byte[] bytes = {};
        private @Nullable T value;

        Latest(Function<Decoder, T> decode) {
            this.decode = decode;
        }

        T read(Decoder in) {
            int from = in.offset();
            int to = from + Math.min(bytes.length, in.remaining());
            if (value != null && Arrays.equals(bytes, 0, bytes.length, in.array(), from, to)) {
                in.skip(bytes.length);
                return value;
            }
            value = decode.apply(in);
            bytes = Arrays.copyOfRange(in.array(), from, in.offset());
            return value;
        }
    }
}
