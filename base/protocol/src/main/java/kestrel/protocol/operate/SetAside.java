package kestrel.protocol.operate;

import java.util.ArrayList;
import java.util.List;
import kestrel.protocol.Aside;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Listing;
import kestrel.protocol.Placement;
import kestrel.protocol.Venue;

/** Has a shard keep its input, unmatched, from the batch that it fails on, so that settlement goes on without it. No
 * twin may have got past that batch. */
public record SetAside(int shard, long fromStamp) implements Operation {

    static SetAside read(Decoder in) {
        return new SetAside(in.count(), in.i64());
    }

    @Override
    public Kind kind() {
        return Kind.SET_ASIDE;
    }

    @Override
    public void writeFields(Encoder out) {
        out.varint(shard).i64(fromStamp);
    }

    @Override
    public Venue applyTo(Venue venue) {
        Declined.unless(shard >= 0 && shard < venue.listing().shards(), "there is no shard " + shard);
        Declined.unless(fromStamp > 0, "a stamp is positive");
        Placement placement = venue.placement();
        Declined.unless(placement.asideFrom(shard) == 0, "shard " + shard + " is already set aside");
        List<Aside> asides = new ArrayList<>(placement.asides());
        asides.add(new Aside(shard, fromStamp, false));
        return venue.withPlacement(placement.withAsides(asides));
    }

    @Override
    public String describe(Listing listing) {
        return "set aside shard " + shard;
    }
}
