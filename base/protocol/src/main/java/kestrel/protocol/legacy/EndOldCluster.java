package kestrel.protocol.legacy;

import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Listing;
import kestrel.protocol.Rulebook;
import kestrel.protocol.Venue;
import kestrel.protocol.operate.Declined;
import kestrel.protocol.operate.Operation;

/** Only the ledgers of release 0.6.0 have it: an operator's word that a restored venue's old cluster had been stopped. */
public record EndOldCluster(boolean noticePosted) implements Operation {
    public static EndOldCluster read(Decoder in) {
        return new EndOldCluster(in.flag());
    }

    @Override
    public Kind kind() {
        return Kind.END_OLD_CLUSTER;
    }

    @Override
    public Rulebook since() {
        return Rulebook.V0_6;
    }

    @Override
    public void writeFields(Encoder out) {
        out.flag(noticePosted);
    }

    @Override
    public Venue applyTo(Venue venue) {
        throw new Declined("a restored venue now takes over by a claim in its witness; see kestrel venue open");
    }

    @Override
    public String describe(Listing listing) {
        return noticePosted
                ? "end the old cluster by a notice in its archive"
                : "vouch that the old cluster is stopped for good without a notice";
    }
}
