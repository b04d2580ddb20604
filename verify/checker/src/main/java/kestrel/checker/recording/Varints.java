package kestrel.checker.recording;

import java.nio.ByteBuffer;

/** Numbers in as many bytes as they need, seven bits to each. Buffers must have their default byte order. */
public final class Varints {
    public static final int MAX_BYTES = 10;

    private Varints() {}

    /** It may write over the bytes after the number. */
    public static void put(ByteBuffer out, long value) {
        if (value >>> (7 * Long.BYTES) != 0 || out.remaining() < Long.BYTES) {
            putByBytes(out, value);
            return;
        }
        // A buffer checks each write, and the lengths are hard to predict, so one word is written whatever the length.
        int extraBytes = (Long.SIZE - 1 - Long.numberOfLeadingZeros(value | 1)) / 7;
        long bits = (value & 0x0FFF_FFFFL) | (value & 0x00FF_FFFF_F000_0000L) << 4;
        bits = (bits & 0x0000_3FFF_0000_3FFFL) | (bits & 0x0FFF_C000_0FFF_C000L) << 2;
        bits = (bits & 0x007F_007F_007F_007FL) | (bits & 0x3F80_3F80_3F80_3F80L) << 1;
        bits |= 0x8080_8080_8080_8080L & ((1L << (extraBytes * Byte.SIZE)) - 1);
        int at = out.position();
        out.putLong(at, Long.reverseBytes(bits)).position(at + extraBytes + 1);
    }

    private static void putByBytes(ByteBuffer out, long value) {
        long rest = value;
        for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
            out.put((byte) (rest | 0x80));
        }
        out.put((byte) rest);
    }

    public static long get(ByteBuffer in) {
        long value = 0;
        for (int shift = 0; ; shift += 7) {
            byte next = in.get();
            value |= (next & 0x7FL) << shift;
            if (next >= 0) {
                return value;
            }
        }
    }

    public static void putSigned(ByteBuffer out, long value) {
        put(out, (value << 1) ^ (value >> 63));
    }

    public static long getSigned(ByteBuffer in) {
        long folded = get(in);
        return (folded >>> 1) ^ -(folded & 1);
    }
}
