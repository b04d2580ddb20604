package kestrel.protocol.operate;

import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Listing;
import kestrel.protocol.Rulebook;
import kestrel.protocol.Venue;

/**
 * Names the witness that is to hold the venue's payout log. Funds decides it once the witness has answered.
 *
 * @param forcedEpoch zero, or the epoch with which a new log begins, on the operator's word that no other venue pays
 */
public record SetWitness(String place, long forcedEpoch) implements Operation {
    private static final int MAX_PLACE_BYTES = 600;
    /** Fifteen digits survive JavaScript and spreadsheets. */
    private static final long MAX_EPOCH = 900_000_000_000_000L;

    static SetWitness read(Decoder in) {
        return new SetWitness(in.text(), in.varint());
    }

    @Override
    public Kind kind() {
        return Kind.SET_WITNESS;
    }

    @Override
    public Rulebook since() {
        return Rulebook.V0_7;
    }

    @Override
    public void writeFields(Encoder out) {
        out.text(place).varint(forcedEpoch);
    }

    /** Only checks. What the venue then holds depends on the witness's answer. */
    @Override
    public Venue applyTo(Venue venue) {
        Declined.unless(!venue.witness().drill(), "a drill has no witness");
        Declined.unless(
                !place.isEmpty() && new Encoder().text(place).size() <= MAX_PLACE_BYTES,
                "a witness's address has 1 to " + MAX_PLACE_BYTES + " bytes");
        Declined.unless(
                forcedEpoch == 0 || (forcedEpoch > venue.witness().epoch() && forcedEpoch <= MAX_EPOCH),
                "the epoch must be above " + venue.witness().epoch() + " and any that custody has seen, and at most "
                        + MAX_EPOCH);
        return venue;
    }

    @Override
    public String describe(Listing listing) {
        return forcedEpoch == 0
                ? "keep the payout log in " + place
                : "begin a new payout log in " + place + " with epoch " + forcedEpoch
                        + ", and vouch that no other venue pays";
    }
}
