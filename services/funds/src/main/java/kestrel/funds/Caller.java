package kestrel.funds;

import kestrel.protocol.funds.Envelope;

/** Where a reply goes, and the accounts that the sender's key covers. */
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
