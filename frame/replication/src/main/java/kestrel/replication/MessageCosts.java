package kestrel.replication;

import kestrel.protocol.Decoder;
import kestrel.protocol.funds.Envelope;
import kestrel.protocol.funds.RequestRun;
import kestrel.protocol.funds.SessionStoreCall;

/**
 * Estimates how long the machine takes over a gateway's message, in bytes of plain requests. A leader sizes its rounds and batches by
 * this. A FIX request brings twelve times the bytes of a plain one, and only twice the work. See journal/fix-at-the-peak.md.
 */
final class MessageCosts {
    /** No shorter message is worth a look, and a crowd's clients send little else. */
    private static final int LEAST_WEIGHED_BYTES = 72;

    private static final int LABELLED_BYTES_PER_COST = 3;

    // A session store's bytes are only copied.
    private static final int APPEND_COST = 24;
    private static final int STORED_BYTES_PER_COST = 64;

    private final Decoder in = new Decoder();
    private final Envelope sender = new Envelope();
    private final RequestRun run = new RequestRun();

    /** Does not consume the message. A run comes from one client, so its first request stands for the rest. */
    int of(Decoder message) {
        int length = message.remaining();
        if (length < LEAST_WEIGHED_BYTES) {
            return length;
        }
        sender.read(in.wrap(message.array(), message.offset(), length));
        if (!RequestRun.isNext(in)) {
            return SessionStoreCall.Append.isNext(in) ? APPEND_COST + length / STORED_BYTES_PER_COST : length;
        }
        run.readHeader(in);
        return run.next(in) && !run.request.label().isEmpty() ? length / LABELLED_BYTES_PER_COST : length;
    }
}
