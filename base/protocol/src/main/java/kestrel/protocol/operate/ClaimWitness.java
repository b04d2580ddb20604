package kestrel.protocol.operate;

import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.History;
import kestrel.protocol.Listing;
import kestrel.protocol.Rulebook;
import kestrel.protocol.Venue;

/**
 * Takes the payout log over for this history, after which no other venue confirms a withdrawal. The venue stays halted.
 *
 * @param superseded a history whose claim may be passed although this venue's log lacks it, or {@link History#UNKNOWN}
 */
public record ClaimWitness(long superseded) implements Operation {
    static ClaimWitness read(Decoder in) {
        return new ClaimWitness(in.signed());
    }

    @Override
    public Kind kind() {
        return Kind.CLAIM_WITNESS;
    }

    @Override
    public Rulebook since() {
        return Rulebook.V0_7;
    }

    @Override
    public void writeFields(Encoder out) {
        out.signed(superseded);
    }

    @Override
    public Venue applyTo(Venue venue) {
        return venue;
    }

    @Override
    public String describe(Listing listing) {
        return "claim the payout log" + (superseded == History.UNKNOWN ? "" : " from history " + superseded);
    }
}
