package kestrel.protocol.legacy;

import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Listing;
import kestrel.protocol.Venue;
import kestrel.protocol.operate.Declined;
import kestrel.protocol.operate.Operation;

/** In older ledgers: began or ended the pause in which releases up to 0.3.0 added a funds partition. */
public record SetPaused(boolean paused) implements Operation {

    public static SetPaused read(Decoder in) {
        return new SetPaused(in.flag());
    }

    @Override
    public Kind kind() {
        return Kind.SET_PAUSED;
    }

    @Override
    public void writeFields(Encoder out) {
        out.flag(paused);
    }

    @Override
    public Venue applyTo(Venue venue) {
        throw new Declined("partitions are now added without a pause");
    }

    @Override
    public String describe(Listing listing) {
        return paused ? "pause to add a funds partition" : "end the pause";
    }
}
