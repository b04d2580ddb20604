package kestrel.protocol.operate;

import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Listing;
import kestrel.protocol.Split;
import kestrel.protocol.Venue;

/** Undoes an {@link AddPartition} whose members are still copying. */
public record CallOffPartition(int added) implements Operation {
    static CallOffPartition read(Decoder in) {
        return new CallOffPartition(in.count());
    }

    @Override
    public Kind kind() {
        return Kind.CALL_OFF_PARTITION;
    }

    @Override
    public void writeFields(Encoder out) {
        out.varint(added);
    }

    @Override
    public Venue applyTo(Venue venue) {
        Split split = venue.placement().split(added);
        if (split == null) {
            throw new Declined("funds partition " + added + " is not being added");
        }
        Declined.unless(split.stage() == Split.Stage.COPYING, "funds partition " + added + " already has its accounts");
        return venue.withPlacement(venue.placement().without(split));
    }

    @Override
    public String describe(Listing listing) {
        return "call off the adding of funds partition " + added;
    }
}
