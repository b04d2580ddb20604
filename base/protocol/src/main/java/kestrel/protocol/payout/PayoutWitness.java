package kestrel.protocol.payout;

import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;

/**
 * What a venue knows of the witness that holds its payout log.
 *
 * @param place where the log goes on, or an empty text if the venue has no witness
 * @param firstPlace where the log began
 * @param firstHash of the log's first record. It changes only when an operator gives a log up for lost
 * @param epoch of the last claim that this venue or an ancestor made, or zero
 * @param drill whether the venue is a rehearsal, whose withdrawals nobody may pay
 */
public record PayoutWitness(String place, String firstPlace, long firstHash, long epoch, boolean drill) {
    public static final PayoutWitness NONE = new PayoutWitness("", "", 0, 0, false);
    public static final PayoutWitness DRILL = new PayoutWitness("", "", 0, 0, true);

    public static PayoutWitness of(String place, PayoutRecord first, long epoch) {
        return new PayoutWitness(place, place, first.hash(), epoch, false);
    }

    public boolean exists() {
        return !place.isEmpty();
    }

    public PayoutWitness at(String newPlace, long newEpoch) {
        return new PayoutWitness(newPlace, firstPlace, firstHash, newEpoch, drill);
    }

    public Encoder write(Encoder out) {
        return out.text(place).text(firstPlace).i64(firstHash).varint(epoch).flag(drill);
    }

    public static PayoutWitness read(Decoder in) {
        return new PayoutWitness(in.text(), in.text(), in.i64(), in.varint(), in.flag());
    }
}
