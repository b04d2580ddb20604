package kestrel.protocol.operate;

import kestrel.protocol.Aside;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Listing;
import kestrel.protocol.Placement;
import kestrel.protocol.Venue;

/** Has a shard that was set aside match all that it has kept. The shard gets this among its input. */
public record BringBack(int shard) implements Operation {

    static BringBack read(Decoder in) {
        return new BringBack(in.count());
    }

    @Override
    public Kind kind() {
        return Kind.BRING_BACK;
    }

    @Override
    public void writeFields(Encoder out) {
        out.varint(shard);
    }

    @Override
    public Venue applyTo(Venue venue) {
        Placement placement = venue.placement();
        Declined.unless(placement.asideFrom(shard) != 0, "shard " + shard + " is not set aside");
        return venue.withPlacement(placement.withAsides(placement.asides().stream()
                .map(aside -> aside.shard() == shard ? new Aside(shard, aside.fromStamp(), true) : aside)
                .toList()));
    }

    @Override
    public String describe(Listing listing) {
        return "bring back shard " + shard;
    }
}
