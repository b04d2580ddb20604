package kestrel.fix;

import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import kestrel.fix.wire.Fields;
import kestrel.protocol.Bytes;
import kestrel.protocol.Key;

/** Turns text ids into the venue's numbers, the same way on every gateway. */
final class Ids {
    private static final ThreadLocal<MessageDigest> SHA_256 = ThreadLocal.withInitial(Key::newDigest);

    private Ids() {}

    /** A positive number in its usual form stands for itself, so that the other doors know the order by it too. */
    static long of(String clOrdId) {
        long number = Fields.parse(clOrdId);
        return number > 0 && clOrdId.charAt(0) != '0' ? number : hash(clOrdId);
    }

    /** Positive, and above the numbers that clients commonly count with. */
    static long hash(String text) {
        byte[] digest = SHA_256.get().digest(text.getBytes(StandardCharsets.ISO_8859_1));
        return Bytes.getLong(digest, 0) >>> 1 | 1L << 62;
    }
}
