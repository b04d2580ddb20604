package kestrel.protocol.funds;

import java.nio.charset.StandardCharsets;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Key;

/** Who sent a message: what a gateway puts before the client's bytes. Mutable so that funds can reuse one. */
public final class Envelope {
    /** No message in either direction is larger, its envelope or connection id included. */
    public static final int MAX_MESSAGE_BYTES = 1 << 20;

    private static final Key.Access[] ACCESSES = Key.Access.values();

    /** The gateway's number for the client's connection. Replies start with it. */
    public long connection;

    public Key.Access access = Key.Access.READ;
    public long firstAccount;
    public long lastAccount;

    /** As in the key's {@link kestrel.protocol.Allowance}. */
    public int requestsPerSecond;

    public int openOrders;

    /** The latest that the gateway had, or zero from a tool. */
    public long venueVersion;

    private final Decoder keyId = new Decoder();
    private long keyTag;

    public static Encoder write(long connection, Key key, Encoder out) {
        return write(connection, key, 0, out);
    }

    /** The bytes are the same for all of a connection's messages until the venue changes, so a gateway can keep them. */
    public static Encoder write(long connection, Key key, long venueVersion, Encoder out) {
        out.varint(connection).text(key.id());
        out.code(key.access()).varint(key.firstAccount()).varint(key.lastAccount());
        key.allowance().write(out);
        return out.varint(venueVersion);
    }

    /** Leaves {@code in} at the client's message. */
    public void read(Decoder in) {
        connection = in.varint();
        in.blob(keyId);
        keyTag = hashKeyId();
        access = in.code(ACCESSES);
        firstAccount = in.varint();
        lastAccount = in.varint();
        requestsPerSecond = in.count();
        openOrders = in.count();
        venueVersion = in.varint();
    }

    public boolean allows(Key.Access wanted, long account) {
        return has(wanted) && account >= firstAccount && account <= lastAccount;
    }

    public boolean has(Key.Access wanted) {
        return access.includes(wanted) || isVenues();
    }

    public boolean isVenues() {
        return access.isVenues(firstAccount, lastAccount);
    }

    /** Takes away every right, that of reading too. */
    public void revoke() {
        access = Key.Access.READ;
        firstAccount = 1;
        lastAccount = 0;
    }

    public boolean isRevoked() {
        return firstAccount > lastAccount;
    }

    /** Valid while the message's bytes are. */
    public String keyId() {
        return new String(keyId.array(), keyId.offset(), keyId.remaining(), StandardCharsets.UTF_8);
    }

    public static long keyTagOf(Key key) {
        Envelope envelope = new Envelope();
        envelope.read(new Decoder().wrap(write(0, key, new Encoder())));
        return envelope.keyTag();
    }

    public static long keyTagOf(String keyId) {
        return keyTagOf(new Key(keyId, "", Key.Access.READ, 0, 0));
    }

    /** The key's id as 64 bits (FNV-1a), which scope session ids. Operators choose key ids, and clients do not. */
    public long keyTag() {
        return keyTag;
    }

    private long hashKeyId() {
        long hash = 0xCBF2_9CE4_8422_2325L;
        for (int i = 0; i < keyId.remaining(); i++) {
            hash = (hash ^ (keyId.array()[keyId.offset() + i] & 0xFF)) * 0x100_0000_01B3L;
        }
        return hash;
    }
}
