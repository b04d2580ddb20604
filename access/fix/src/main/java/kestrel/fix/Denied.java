package kestrel.fix;

import kestrel.protocol.Reason;

/** A request that the API turns down for one of the venue's reasons. */
final class Denied extends RuntimeException {
    private static final long serialVersionUID = 1;

    final Reason reason;

    Denied(Reason reason) {
        super(null, null, false, false);
        this.reason = reason;
    }
}
