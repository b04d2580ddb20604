package kestrel.checker.recording;

import java.nio.ByteBuffer;

/**
 * Packs a sequence of records, or unpacks one, without their ticks. A record is varints: the header's halves, and each
 * word's difference from the last record of its kind.
 */
public final class Packing {
    public static final int MAX_RECORD_WORDS = 160;
    public static final int MAX_RECORD_BYTES = 2048;
    private static final int CONTEXTS = 256;

    private final long[] previous = new long[CONTEXTS];

    public void pack(long[] words, int at, ByteBuffer out) {
        long header = words[at];
        Varints.put(out, Integer.toUnsignedLong((int) header));
        Varints.put(out, header >>> Integer.SIZE);
        for (int word = Header.ACCOUNT; word < Header.length(header); word++) {
            Varints.putSigned(out, words[at + word] - previous[context(header, word)]);
            previous[context(header, word)] = words[at + word];
        }
    }

    public void unpack(ByteBuffer in, long[] words) {
        long header = Varints.get(in) | Varints.get(in) << Integer.SIZE;
        words[0] = header;
        for (int word = Header.ACCOUNT; word < Header.length(header); word++) {
            previous[context(header, word)] += Varints.getSigned(in);
            words[word] = previous[context(header, word)];
        }
    }

    private static int context(long header, int word) {
        return (Header.kind(header) * 16 + word) % CONTEXTS;
    }
}
