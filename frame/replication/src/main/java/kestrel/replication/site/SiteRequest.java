package kestrel.replication.site;

import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Sites;

/**
 * What an operator's command asks of a funds member. The answer says why that cannot be, and is otherwise empty. The command learns
 * from {@link SiteStatus} whether it has been done, and asks again until it has.
 *
 * @param sites the pair that is meant
 */
public record SiteRequest(Kind kind, Sites sites) {
    public enum Kind {
        /** Takes on a new standby, in place of one that is detached. */
        PAIR,
        DETACH,
        /** Detaches the standby for good. */
        FORGET,
        /** The same, on the operator's word if the witness cannot be told. */
        ABANDON,
        /** A planned promotion. A standby's member passes it on to the live site. */
        HAND_OVER,
        /** A forced promotion. */
        SEIZE
    }

    public Encoder write() {
        return sites.write(new Encoder().code(kind));
    }

    public static SiteRequest read(Decoder in) {
        return new SiteRequest(in.code(Kind.values()), Sites.read(in));
    }
}
