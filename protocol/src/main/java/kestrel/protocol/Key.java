package kestrel.protocol;

import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/**
 * A credential, of which the venue keeps only a hash.
 *
 * @param secretHash SHA-256 of the secret's UTF-8 bytes, in hexadecimal
 */
public record Key(String id, String secretHash, Access access, long firstAccount, long lastAccount) {
    /** Each level includes those before it. */
    public enum Access {
        READ,
        TRADE,
        OPERATE
    }

    public static String hash(String secret) {
        try {
            return HexFormat.of()
                    .formatHex(MessageDigest.getInstance("SHA-256").digest(secret.getBytes(StandardCharsets.UTF_8)));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every JDK has SHA-256", e);
        }
    }

    public boolean matches(String secret) {
        return MessageDigest.isEqual(
                hash(secret).getBytes(StandardCharsets.UTF_8), secretHash.getBytes(StandardCharsets.UTF_8));
    }

    public boolean allows(Access wanted, long account) {
        return access.compareTo(wanted) >= 0 && account >= firstAccount && account <= lastAccount;
    }

    public void write(Encoder out) {
        out.text(id).text(secretHash).code(access).varint(firstAccount).varint(lastAccount);
    }

    public static Key read(Decoder in) {
        return new Key(in.text(), in.text(), in.code(Access.values()), in.varint(), in.varint());
    }
}
