package kestrel.client;

import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Reason;
import kestrel.protocol.Request;
import kestrel.protocol.RequestCodec;

/**
 * A request that the client library refuses without sending it. It is queued, so that the listener hears of the refusal
 * in the client's next step, as it would of the venue's.
 */
record Unsent(Request request, long tag, Reason reason) {
    static Unsent copyOf(Request request, long tag, Reason reason) {
        return new Unsent(new Request().copyFrom(request), tag, reason);
    }

    static Unsent read(Decoder in) {
        Request request = new Request();
        RequestCodec.forSent().read(in.u8(), in, request);
        return new Unsent(request, in.signed(), in.code(Reason.values()));
    }

    void write(Encoder out) {
        RequestCodec.forSent().write(request, out);
        out.signed(tag).code(reason);
    }
}
