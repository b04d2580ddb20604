package kestrel.protocol.legacy;

import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Listing;
import kestrel.protocol.Venue;
import kestrel.protocol.operate.Declined;
import kestrel.protocol.operate.Operation;

/** In older ledgers: how releases up to 0.3.0 gave every other account of a funds partition to a new one. */
public record SplitPartition(int from, int added) implements Operation {

    public static SplitPartition read(Decoder in) {
        return new SplitPartition(in.count(), in.count());
    }

    @Override
    public Kind kind() {
        return Kind.SPLIT_PARTITION;
    }

    @Override
    public void writeFields(Encoder out) {
        out.varint(from).varint(added);
    }

    @Override
    public Venue applyTo(Venue venue) {
        throw new Declined("partitions are now added without a pause");
    }

    @Override
    public String describe(Listing listing) {
        return "add funds partition " + added + " with half the accounts of " + from;
    }
}
