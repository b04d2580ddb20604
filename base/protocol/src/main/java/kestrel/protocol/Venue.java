package kestrel.protocol;

import java.util.HexFormat;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The configuration held in the funds log. Partition 0 decides it, and each change raises the version.
 *
 * @param frozen accounts, in rising order
 */
public record Venue(long version, Listing listing, List<Key> keys, Placement placement, List<Long> frozen) {
    /** A new venue. To change one, use the {@code with} methods, which keep the rest. */
    public Venue(long version, Listing listing, List<Key> keys, Placement placement) {
        this(version, listing, keys, placement, List.of());
    }

    public Venue nextVersion() {
        return new Venue(version + 1, listing, keys, placement, frozen);
    }

    public Venue withListing(Listing next) {
        return new Venue(version, next, keys, placement, frozen);
    }

    /** The listing by which funds divides the accounts. It has a new partition a moment before clients are told of it. */
    public Listing ownership() {
        Split split = placement.pendingSplit();
        return split != null && split.stage() == Split.Stage.FORKING ? listing.withSplit(split.from()) : listing;
    }

    /** The same on every process, and unknown to anyone who does not hold all of the venue's keys. */
    public long digestOfKeys() {
        String secrets = keys.stream().map(Key::secretHash).collect(Collectors.joining());
        return HexFormat.fromHexDigitsToLong(Key.hash(secrets), 0, 16);
    }

    public Venue withKeys(List<Key> next) {
        return new Venue(version, listing, next, placement, frozen);
    }

    public Venue withPlacement(Placement next) {
        return new Venue(version, listing, keys, next, frozen);
    }

    public Venue withFrozen(List<Long> next) {
        return new Venue(version, listing, keys, placement, next);
    }

    public @Nullable Key key(String id) {
        return keys.stream().filter(key -> key.id().equals(id)).findFirst().orElse(null);
    }

    public void write(Encoder out) {
        out.varint(version);
        listing.write(out);
        out.list(keys, Key::write);
        placement.write(out);
        out.list(frozen, (account, to) -> to.varint(account));
    }

    public static Venue read(Decoder in) {
        return new Venue(
                in.varint(), Listing.read(in), in.list(Key::read), Placement.read(in), in.list(Decoder::varint));
    }
}
