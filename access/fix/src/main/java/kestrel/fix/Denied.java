package kestrel.fix;

import kestrel.protocol.Reason;

/**
 * Thrown while a FIX request is being read, to reject it for one of the venue's own reasons. It has no stack trace, so
 * that bad input is cheap to refuse.
 */
final class Denied extends RuntimeException {
    private static final long serialVersionUID = 1;

    final Reason reason;

    Denied(Reason reason) {
        super(null, null, false, false);
        this.reason = reason;
    }
}
