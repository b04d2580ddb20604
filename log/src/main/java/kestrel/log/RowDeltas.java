package kestrel.log;

import java.nio.LongBuffer;
import kestrel.state.LongArray;

/**
 * Turns each word of a page into its difference from the same field of the row before, and back. Ids and links mostly
 * rise in even steps, so the differences compress better and faster. They wrap round, so any value survives.
 */
final class RowDeltas {
    private RowDeltas() {}

    static void encode(LongBuffer words, int first, int width) {
        for (int at = first + LongArray.PAGE_WORDS - 1; at >= first + width; at--) {
            words.put(at, words.get(at) - words.get(at - width));
        }
    }

    static void decode(LongBuffer words, int first, int width) {
        for (int at = first + width; at < first + LongArray.PAGE_WORDS; at++) {
            words.put(at, words.get(at) + words.get(at - width));
        }
    }
}
