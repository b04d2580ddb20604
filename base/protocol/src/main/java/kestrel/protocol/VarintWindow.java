package kestrel.protocol;

/** Finds a run of varints by where they end, without decoding them or branching on their lengths. */
final class VarintWindow {
    static final int BYTES = 48;

    /** The array must go on this far beyond a window's start, since whole words are read and copied. */
    static final int READ_BYTES = Long.SIZE + 2 * Long.BYTES;

    static final long TOP_BITS = 0x8080_8080_8080_8080L;

    /** Multiplying by it collects the top bit of each byte in the top byte. */
    private static final long COLLECTOR = 0x0002_0408_1020_4081L;

    private VarintWindow() {}

    /** A bit for each byte of the window whose top bit is clear. */
    static long ends(byte[] source, int start) {
        long ends = 0;
        for (int at = 0; at < BYTES; at += Long.BYTES) {
            ends |= ((~Bytes.getLong(source, start + at) & TOP_BITS) * COLLECTOR) >>> (Long.SIZE - Byte.SIZE) << at;
        }
        return ends;
    }

    /** The place after the first of these ends. It is beyond the window if none is left. */
    static int after(long ends) {
        return Long.numberOfTrailingZeros(ends) + 1;
    }

    /** Zero if the length is. */
    static long varint(byte[] source, int at, int length, Decoder spare) {
        if (length > Long.BYTES) {
            return spare.wrap(source, at, length).varint();
        }
        // In two steps, since a shift by 64 would do nothing.
        int half = length * (Byte.SIZE / 2);
        return valueOf(Bytes.getLong(source, at) & ~(-1L << half << half));
    }

    /** Of a varint's bytes, the first in the low byte, with zeros after them. */
    static long valueOf(long eight) {
        long bits = (eight & 0x007F_007F_007F_007FL) | (eight & 0x7F00_7F00_7F00_7F00L) >>> 1;
        bits = (bits & 0x0000_3FFF_0000_3FFFL) | (bits & 0x3FFF_0000_3FFF_0000L) >>> 2;
        return (bits & 0x0FFF_FFFFL) | (bits & 0x0FFF_FFFF_0000_0000L) >>> 4;
    }
}
