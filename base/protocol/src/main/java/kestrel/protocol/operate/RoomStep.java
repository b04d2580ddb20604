package kestrel.protocol.operate;

import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Key;
import kestrel.protocol.Listing;
import kestrel.protocol.Venue;

/**
 * A step of the exchange by which funds partitions share out the room for deposits, so that an asset's total never
 * overflows 63 bits: one partition's question, or another's answer. It moves no money.
 *
 * @param round the asker's name for the question
 * @param donor the partition that is asked to hand room over, or {@link #NOBODY}
 * @param units in a question, how much the asker lacks. In an answer, how much is handed over
 * @param left in an answer, the room that its sender keeps
 */
public record RoomStep(boolean isAnswer, int asset, int asker, long round, int donor, long units, long left)
        implements Operation {
    public static final int NOBODY = -1;

    static RoomStep read(Decoder in) {
        return new RoomStep(
                in.flag(), in.count(), in.count(), in.varint(), (int) in.signed(), in.varint(), in.varint());
    }

    public RoomStep answer(long given, long kept) {
        return new RoomStep(true, asset, asker, round, donor, given, kept);
    }

    @Override
    public Kind kind() {
        return Kind.ROOM_STEP;
    }

    @Override
    public void writeFields(Encoder out) {
        out.flag(isAnswer).varint(asset).varint(asker).varint(round).signed(donor);
        out.varint(units).varint(left);
    }

    @Override
    public Venue applyTo(Venue venue) {
        throw new Declined("only funds shares out the room for deposits");
    }

    @Override
    public boolean isAllowed(Key key) {
        return false;
    }

    @Override
    public boolean isHousekeeping() {
        return true;
    }

    @Override
    public String describe(Listing listing) {
        return (isAnswer ? "offer" : "seek") + " room for deposits of "
                + listing.assets().get(asset).name() + " in partition " + asker;
    }
}
