package kestrel.bench.api;

import java.util.HexFormat;
import java.util.function.LongConsumer;
import kestrel.client.TextBuffer;
import kestrel.protocol.TextIds;
import org.agrona.collections.LongArrayList;

/**
 * One FIX session's text ids, for requests that the generator and the checker know by number. The ClOrdID {@code 001994c1d2e3f400-01a}
 * is the request's id and, after the dash, that id less its order's, both in hexadecimal. So each report names its order without
 * a table. The venue knows an order by the hash of its first ClOrdID.
 */
public final class ClOrdIds {
    private static final int ID_DIGITS = 16;
    private static final int LEAST_DISTANCE_DIGITS = 3;
    private static final long EACH_BYTE = 0x0101_0101_0101_0101L;

    private final TextBuffer text = new TextBuffer(Long.SIZE);

    /** The ledger has only the hashes of these. */
    private final LongArrayList traded = new LongArrayList();

    private long lowestPlaced = Long.MAX_VALUE;
    private long highestPlaced = Long.MIN_VALUE;

    /** Valid until the next call of any method. */
    TextBuffer name(long request, long order) {
        long distance = request - order;
        int digits = Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(distance), 4);
        hex(text.clear(), request, ID_DIGITS);
        hex(text.put('-'), distance, Math.max(LEAST_DISTANCE_DIGITS, digits));
        return text;
    }

    void onPlaced(long order) {
        lowestPlaced = Math.min(lowestPlaced, order);
        highestPlaced = Math.max(highestPlaced, order);
    }

    void onTraded(long order) {
        if (isOwn(order)) {
            traded.addLong(order);
        }
    }

    /** False for the id of an earlier run's order, which is the venue's own number for it. */
    boolean isOwn(long order) {
        return order >= lowestPlaced && order <= highestPlaced;
    }

    /** The venue's number for an order, which its reports must have as OrderID. */
    long orderIdOf(long order) {
        return isOwn(order) ? hashOf(order) : order;
    }

    void forEachTraded(LongConsumer action) {
        traded.forEachOrderedLong(action);
    }

    /** Also takes a ClOrdID that is a decimal number. */
    static long requestOf(CharSequence clOrdId) {
        return isText(clOrdId)
                ? HexFormat.fromHexDigitsToLong(clOrdId, 0, ID_DIGITS)
                : Long.parseLong(clOrdId, 0, clOrdId.length(), 10);
    }

    /** For a ClOrdID that {@link #isText}. */
    static long orderOf(CharSequence clOrdId) {
        return requestOf(clOrdId) - HexFormat.fromHexDigitsToLong(clOrdId, ID_DIGITS + 1, clOrdId.length());
    }

    static boolean isText(CharSequence clOrdId) {
        return clOrdId.length() > ID_DIGITS + LEAST_DISTANCE_DIGITS && clOrdId.charAt(ID_DIGITS) == '-';
    }

    long hashOf(long order) {
        name(order, order);
        return TextIds.narrow(TextIds.hash(text.array(), 0, text.size()));
    }

    /** The value's lowest digits, eight at a time. */
    private static void hex(TextBuffer to, long value, int digits) {
        if (digits > Long.BYTES) {
            hex(to, value >>> Integer.SIZE, digits - Long.BYTES);
        }
        long nibbles = Long.reverseBytes(Long.expand(value, EACH_BYTE * 0xF));
        long letters = ((nibbles + EACH_BYTE * 6) >>> 4) & EACH_BYTE;
        long eight = nibbles + EACH_BYTE * '0' + letters * ('a' - '9' - 1);
        to.packed(eight >>> (Math.max(0, Long.BYTES - digits) * Byte.SIZE));
    }
}
