package kestrel.funds;

import kestrel.protocol.funds.Envelope;

/**
 * The sender of a request or a call, as a funds leader knows it: the gateway link and client connection that the reply
 * goes to, and the key with the range of accounts that it may use.
 */
public record Caller(int origin, long connection, long keyTag, long firstAccount, long lastAccount) {
    public static Caller of(int origin, Envelope envelope) {
        return new Caller(origin, envelope.connection, envelope.keyTag(), envelope.firstAccount, envelope.lastAccount);
    }

    public boolean covers(long account) {
        return account >= firstAccount && account <= lastAccount;
    }

    public boolean isAt(int otherOrigin, long otherConnection) {
        return origin == otherOrigin && connection == otherConnection;
    }
}
