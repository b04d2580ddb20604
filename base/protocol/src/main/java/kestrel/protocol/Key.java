package kestrel.protocol;

import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/**
 * A credential, of which the venue keeps only a hash.
 *
 * @param secretHash SHA-256 of the secret's UTF-8 bytes, in hexadecimal
 * @param revoked such a key matches no secret. It stays listed so that its id is not used again
 */
public record Key(
        String id,
        String secretHash,
        Access access,
        long firstAccount,
        long lastAccount,
        Allowance allowance,
        boolean revoked) {

    public static final String ID_RULE =
            "a key's id has up to 32 letters, digits and . _ -, and starts with a letter or digit";

    /** Ordinals are stored codes. */
    public enum Access {
        READ,
        TRADE,
        /** Trades and freezes. With all accounts, it is the venue's own. */
        OPERATE,
        /** Deposits and withdraws, and cannot trade. */
        TRANSFER,
        /** Freezes, and can neither trade nor move money. */
        RISK;

        /** For a right that does not depend on the key's accounts. */
        public boolean includes(Access wanted) {
            return this == wanted || wanted == READ || (this == OPERATE && (wanted == TRADE || wanted == RISK));
        }

        /** Whether a key with this access and these accounts is the venue's own, which has every right. */
        public boolean isVenues(long firstAccount, long lastAccount) {
            return this == OPERATE && firstAccount == Listing.FEE_ACCOUNT && lastAccount == Long.MAX_VALUE;
        }
    }

    public Key(String id, String secretHash, Access access, long firstAccount, long lastAccount) {
        this(id, secretHash, access, firstAccount, lastAccount, Allowance.UNLIMITED, false);
    }

    /** Such an id is safe as a file's name and in an HTTP header. */
    public static boolean isId(String text) {
        return text.matches("[A-Za-z0-9][A-Za-z0-9._-]{0,31}");
    }

    public static String hash(String secret) {
        return HexFormat.of().formatHex(newDigest().digest(secret.getBytes(StandardCharsets.UTF_8)));
    }

    public static MessageDigest newDigest() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every JDK has SHA-256", e);
        }
    }

    public boolean matches(String secret) {
        return !revoked
                && MessageDigest.isEqual(
                        hash(secret).getBytes(StandardCharsets.UTF_8), secretHash.getBytes(StandardCharsets.UTF_8));
    }

    public boolean allows(Access wanted, long account) {
        return (access.includes(wanted) || isVenues()) && covers(account, account);
    }

    public boolean isVenues() {
        return access.isVenues(firstAccount, lastAccount);
    }

    public boolean covers(long first, long last) {
        return first >= firstAccount && last <= lastAccount;
    }

    public Key revoke() {
        return new Key(id, "", access, firstAccount, lastAccount, allowance, true);
    }

    public Key withoutHash() {
        return new Key(id, "", access, firstAccount, lastAccount, allowance, revoked);
    }

    public void write(Encoder out) {
        out.text(id).text(secretHash).code(access).varint(firstAccount).varint(lastAccount);
        allowance.write(out);
        out.flag(revoked);
    }

    public static Key read(Decoder in) {
        return new Key(
                in.text(),
                in.text(),
                in.code(Access.values()),
                in.varint(),
                in.varint(),
                Allowance.read(in),
                in.flag());
    }

    /** Leaves the hash out. */
    @Override
    public String toString() {
        return "Key[id=%s, access=%s, accounts=%s-%s, %s%s]"
                .formatted(id, access, firstAccount, lastAccount, allowance, revoked ? ", revoked" : "");
    }
}
