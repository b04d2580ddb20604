package kestrel.protocol.operate;

import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Listing;
import kestrel.protocol.Rulebook;
import kestrel.protocol.Venue;

/**
 * An operator's word that a restored venue's old cluster confirms nothing more, for when funds cannot reach that one's archive.
 *
 * @param noticePosted false if nothing has told the old cluster, and the operator answers for keeping it stopped
 */
public record EndOldCluster(boolean noticePosted) implements Operation {
    static EndOldCluster read(Decoder in) {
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
        Declined.unless(venue.owesFence(), "this venue has no old cluster left to end");
        return venue.owingFence(false);
    }

    @Override
    public String describe(Listing listing) {
        return noticePosted
                ? "end the old cluster by a notice in its archive"
                : "vouch that the old cluster is stopped for good without a notice";
    }
}
