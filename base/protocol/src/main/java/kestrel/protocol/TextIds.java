package kestrel.protocol;

import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;

/** The numbers that stand for an order's text id. */
public final class TextIds {
    /** A hashed id has this bit and none above it, so that it survives JavaScript's numbers. */
    public static final long HASHED = 1L << 52;

    public static final long WIDE = 1L << 62;

    private static final ThreadLocal<MessageDigest> SHA_256 = ThreadLocal.withInitial(Key::newDigest);

    private TextIds() {}

    /** Positive, and above the numbers that clients commonly count with. */
    public static long hash(String text) {
        byte[] bytes = text.getBytes(StandardCharsets.ISO_8859_1);
        return hash(bytes, 0, bytes.length);
    }

    /** The same for a text of one character a byte. */
    public static long hash(byte[] text, int from, int length) {
        MessageDigest digest = SHA_256.get();
        digest.update(text, from, length);
        return Bytes.getLong(digest.digest(), 0) >>> 1 | WIDE;
    }

    public static long narrow(long hash) {
        return (hash & (HASHED - 1)) | HASHED;
    }

    /** Tells apart two texts that share their hash. Never zero. */
    public static int checkOf(String text) {
        return text.hashCode() << 1 | 1;
    }

    /** Whether the id is this text's, and the check is of another text. */
    public static boolean onlySharesHash(String text, long id, int check) {
        return checkOf(text) != check && narrow(hash(text)) == id;
    }
}
