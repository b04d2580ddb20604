package kestrel.protocol;

import java.util.List;

/** The configuration held in the funds log. Partition 0 decides it, and each change raises the version. */
public record Venue(long version, Listing listing, List<Key> keys, Placement placement) {
    public void write(Encoder out) {
        out.varint(version);
        listing.write(out);
        out.list(keys, Key::write);
        placement.write(out);
    }

    public static Venue read(Decoder in) {
        return new Venue(in.varint(), Listing.read(in), in.list(Key::read), Placement.read(in));
    }
}
