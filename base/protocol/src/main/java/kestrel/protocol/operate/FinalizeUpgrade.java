package kestrel.protocol.operate;

import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Listing;
import kestrel.protocol.Release;
import kestrel.protocol.Rulebook;
import kestrel.protocol.Venue;

/**
 * Makes a release's rules and formats the active ones, for good.
 *
 * @param rules a {@link Rulebook#version}, as a number so that a leader that lacks it can say so
 */
public record FinalizeUpgrade(int rules) implements Operation {
    static FinalizeUpgrade read(Decoder in) {
        return new FinalizeUpgrade(in.count());
    }

    @Override
    public Kind kind() {
        return Kind.FINALIZE_UPGRADE;
    }

    @Override
    public void writeFields(Encoder out) {
        out.varint(rules);
    }

    @Override
    public Venue applyTo(Venue venue) {
        Declined.unless(
                rules <= Rulebook.LATEST.version(),
                "the funds leader runs release " + Release.THIS.name()
                        + ", which lacks those rules; restart it with the new one");
        Declined.unless(
                rules > venue.rulebook().version(),
                "the rules of " + venue.rulebook().release() + " are active already");
        Declined.unless(
                venue.placement().pendingSplit() == null, "a partition is being added; try again once that is over");
        return venue.withRulebook(Rulebook.named(rules));
    }

    @Override
    public String describe(Listing listing) {
        return "activate the rules and formats of " + Rulebook.named(rules).release();
    }
}
