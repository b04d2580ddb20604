package kestrel.protocol;

import java.nio.charset.StandardCharsets;
import java.security.DigestException;
import java.security.MessageDigest;

/** The numbers that stand for an order's text id. */
public final class TextIds {
    /** A hashed id has this bit and none above it, so that it survives JavaScript's numbers. */
    public static final long HASHED = 1L << 52;

    public static final long WIDE = 1L << 62;

    /** So many fit in 64 bits, and so too large a number comes out negative. */
    private static final int MAX_DIGITS = 19;

    private static final ThreadLocal<Hasher> HASHERS = ThreadLocal.withInitial(Hasher::new);

    /** For one thread. */
    public static final class Hasher {
        private final MessageDigest digest = Key.newDigest();
        private final byte[] result = new byte[digest.getDigestLength()];

        /** As {@link TextIds#of}, for a text of one character a byte. */
        public long idOf(byte[] text, int from, int length) {
            long number = numberOf(text, from, length);
            return number > 0 ? number : narrow(hash(text, from, length));
        }

        private long hash(byte[] text, int from, int length) {
            digest.update(text, from, length);
            try {
                digest.digest(result, 0, result.length);
            } catch (DigestException e) {
                throw new IllegalStateException("a digest fits its own length", e);
            }
            return Bytes.getLong(result, 0) >>> 1 | WIDE;
        }
    }

    private TextIds() {}

    /** The id of a text. A positive number in its usual form stands for itself, so that every API knows the order by it. */
    public static long of(String text) {
        long number = numberOf(text);
        return number > 0 ? number : narrow(hash(text));
    }

    /** The id that releases before 0.3.0 gave, under which their orders are still known. */
    public static long wideOf(String text) {
        long number = numberOf(text);
        return number > 0 ? number : hash(text);
    }

    /** Not positive unless the text stands for itself. */
    public static long numberOf(String text) {
        if (text.isEmpty() || text.length() > MAX_DIGITS || text.charAt(0) == '0') {
            return -1;
        }
        long number = 0;
        for (int i = 0; i < text.length(); i++) {
            int digit = text.charAt(i) - '0';
            if (digit < 0 || digit > 9) {
                return -1;
            }
            number = number * 10 + digit;
        }
        return number;
    }

    /** The same for a text of one character a byte. */
    public static long numberOf(byte[] text, int from, int length) {
        if (length == 0 || length > MAX_DIGITS || text[from] == '0') {
            return -1;
        }
        long number = 0;
        for (int i = from; i < from + length; i++) {
            int digit = text[i] - '0';
            if (digit < 0 || digit > 9) {
                return -1;
            }
            number = number * 10 + digit;
        }
        return number;
    }

    /** The text that an id shows, or an empty string if it may be a hash. */
    public static String textOf(long id) {
        return id < HASHED || (id >= 2 * HASHED && id < WIDE) ? Long.toString(id) : "";
    }

    /** Positive, and above the numbers that clients commonly count with. */
    public static long hash(String text) {
        byte[] bytes = text.getBytes(StandardCharsets.ISO_8859_1);
        return hash(bytes, 0, bytes.length);
    }

    /** The same for a text of one character a byte. */
    public static long hash(byte[] text, int from, int length) {
        return HASHERS.get().hash(text, from, length);
    }

    public static long narrow(long hash) {
        return (hash & (HASHED - 1)) | HASHED;
    }

    /** Tells apart two texts that share their hash. Never zero. */
    public static int checkOf(String text) {
        return checkOf(text.hashCode());
    }

    /** The same from the text's {@link String#hashCode}. */
    public static int checkOf(int stringHash) {
        return stringHash << 1 | 1;
    }

    /** Whether the id is this text's, and the check is of another text. */
    public static boolean onlySharesHash(String text, long id, int check) {
        return checkOf(text) != check && narrow(hash(text)) == id;
    }
}
