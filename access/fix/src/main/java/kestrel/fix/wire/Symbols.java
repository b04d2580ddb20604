package kestrel.fix.wire;

import kestrel.client.Markets;
import kestrel.client.Step;
import kestrel.protocol.Pair;
import kestrel.protocol.UnlistedPair;
import org.jspecify.annotations.Nullable;

/** A thread's cache of the pairs that Symbols name, by their bytes, so that a request needs no string for its own. */
public final class Symbols {
    private static final int PLACE_BITS = 12;
    private static final long ODD = 0x9E37_79B9_7F4A_7C15L;

    /** A name of up to two words is told by its first and last eight characters and its length. */
    private static final int MAX_CACHED_CHARS = 2 * Long.BYTES;

    /** A listed pair, with its grid and the name of its base asset. */
    public record Market(
            Pair pair, Step tick, Step lot, String base, long head, long tail, int length, long generation) {}

    private final @Nullable Market[] cached = new Market[1 << PLACE_BITS];
    private @Nullable Markets listed;

    /** Rises with each other listing, which makes all that is cached stale. */
    private long generation;

    @Nullable
    Market find(Value symbol, Markets markets) {
        if (!markets.equals(listed)) {
            listed = markets;
            generation++;
        }
        int length = symbol.length();
        // A checksum follows every field, so there are always eight bytes to read.
        long head = symbol.eightAt(0) << (Math.max(0, Long.BYTES - length) * Byte.SIZE);
        long tail = length > Long.BYTES ? symbol.eightAt(length - Long.BYTES) : 0;
        long mixed = (head ^ Long.rotateLeft(tail, 29)) * ODD;
        int place = (int) (((mixed ^ mixed >>> 32) * ODD) >>> (Long.SIZE - PLACE_BITS));
        Market known = cached[place];
        if (known != null
                && known.head == head
                && known.tail == tail
                && known.length == length
                && known.generation == generation) {
            return known;
        }
        int pair = markets.pairOrCode(symbol.toString());
        if (UnlistedPair.isCode(pair)) {
            return null;
        }
        String base = markets.asset(markets.pair(pair).base()).name();
        Market found = new Market(
                markets.pair(pair),
                markets.tickSize(pair),
                markets.lotSize(pair),
                base,
                head,
                tail,
                length,
                generation);
        cached[place] = length <= MAX_CACHED_CHARS ? found : known;
        return found;
    }
}
