package kestrel.fix;

import static kestrel.protocol.TextIds.HASHED;
import static kestrel.protocol.TextIds.WIDE;

import java.util.regex.Pattern;
import kestrel.fix.wire.Fields;
import kestrel.protocol.TextIds;

/** Turns text ids into the venue's numbers, the same way on every gateway. */
public final class Ids {
    private static final Pattern LEVEL_NAME = Pattern.compile("[0-9]+\\.[BS]\\.[0-9]+");

    private Ids() {}

    static boolean namesLevel(CharSequence orderId) {
        return LEVEL_NAME.matcher(orderId).matches();
    }

    /** A positive number in its usual form stands for itself, so that the other APIs know the order by it too. */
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
        return numberOf(clOrdId) > 0 ? 0 : TextIds.checkOf(clOrdId);
    }

    static long narrow(long hash) {
        return TextIds.narrow(hash);
    }

    /** Not positive unless the text stands for itself. */
    static long numberOf(String clOrdId) {
        return clOrdId.startsWith("0") ? 0 : Fields.parse(clOrdId);
    }

    /** The ClOrdID that an id shows, or an empty string if it may be a hash. */
    static String textOf(long id) {
        return id < HASHED || (id >= 2 * HASHED && id < WIDE) ? Long.toString(id) : "";
    }

    public static long hash(String text) {
        return TextIds.hash(text);
    }
}
