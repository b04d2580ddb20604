package kestrel.protocol.operate;

import java.util.TreeSet;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Listing;
import kestrel.protocol.Venue;

/** Asks that a shard's twins have their processes to themselves, or no longer. The funds leader then moves what is in the way. */
public record SetIsolated(int shard, boolean isolated) implements Operation {
    static SetIsolated read(Decoder in) {
        return new SetIsolated(in.count(), in.flag());
    }

    @Override
    public Kind kind() {
        return Kind.SET_ISOLATED;
    }

    @Override
    public void writeFields(Encoder out) {
        out.varint(shard).flag(isolated);
    }

    @Override
    public Venue applyTo(Venue venue) {
        Declined.unless(shard >= 0 && shard < venue.listing().shards(), "there is no such shard");
        TreeSet<Integer> shards = new TreeSet<>(venue.placement().isolated());
        var _ = isolated ? shards.add(shard) : shards.remove(shard);
        return venue.withPlacement(venue.placement().withIsolated(shards));
    }

    @Override
    public String describe(Listing listing) {
        return isolated
                ? "give shard " + shard + " processes of its own"
                : "let shard " + shard + " share its processes";
    }

    @Override
    public boolean needs(int partition, Venue after) {
        return false;
    }
}
