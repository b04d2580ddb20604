package kestrel.funds.tables;

import kestrel.protocol.Encoder;

/**
 * What shows when a request was first sent.
 *
 * @param source whose stamps these are: a FIX session's, or else a key's. Stamps of two sources say nothing of each other
 * @param stream the session, if it is a WebSocket's, or zero
 * @param stamp the {@code MsgSeqNum}, or the time by the client's clock, or zero for neither
 * @param id the client order id. Negated, and raised to the highest seen, if the account's ids are not from one counter
 * @param micros a bound by the venue's clock: from above for an accepted request, and from below for a copy
 */
public record Sending(long source, long stream, long stamp, long id, long micros) {
    public Encoder write(Encoder out) {
        return out.varint(source).varint(stream).varint(stamp).signed(id).varint(micros);
    }
}
