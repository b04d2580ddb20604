package kestrel.fix;

import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import kestrel.fix.wire.Fields;
import kestrel.protocol.Bytes;
import kestrel.protocol.Key;

/** Turns text ids into the venue's numbers, the same way on every gateway. */
public final class Ids {
    private static final ThreadLocal<MessageDigest> SHA_256 = ThreadLocal.withInitial(Key::newDigest);

    /** A hashed id has this bit and none above it, so that it survives JavaScript's numbers. */
    private static final long HASHED = 1L << 52;

    private static final long WIDE = 1L << 62;

    private Ids() {}

    /** A positive number in its usual form stands for itself, so that the other doors know the order by it too. */
    static long of(String clOrdId) {
        long number = numberOf(clOrdId);
        return number > 0 ? number : narrow(hash(clOrdId));
    }

    /** The id that releases before 0.3.0 gave, under which their orders are still known. */
    static long wideOf(String clOrdId) {
        long number = numberOf(clOrdId);
        return number > 0 ? number : hash(clOrdId);
    }

    /** Tells apart two texts that share their hash. Zero for one that stands for itself. */
    static int checkOf(String clOrdId) {
        return numberOf(clOrdId) > 0 ? 0 : clOrdId.hashCode() << 1 | 1;
    }

    static long narrow(long hash) {
        return (hash & (HASHED - 1)) | HASHED;
    }

    /** Not positive unless the text stands for itself. */
    static long numberOf(String clOrdId) {
        return clOrdId.startsWith("0") ? 0 : Fields.parse(clOrdId);
    }

    /** The ClOrdID that an id shows, or an empty string if it may be a hash. */
    static String textOf(long id) {
        return id < HASHED || (id >= 2 * HASHED && id < WIDE) ? Long.toString(id) : "";
    }

    /** Positive, and above the numbers that clients commonly count with. */
    public static long hash(String text) {
        byte[] digest = SHA_256.get().digest(text.getBytes(StandardCharsets.ISO_8859_1));
        return Bytes.getLong(digest, 0) >>> 1 | WIDE;
    }
}
