package kestrel.protocol;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.zip.CRC32C;

/** Little-endian numbers and checksums in byte arrays. */
public final class Bytes {
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private static final long MORE_BITS = 0x8080_8080_8080_8080L;

    private Bytes() {}

    public static int getInt(byte[] bytes, int offset) {
        return (int) INTS.get(bytes, offset);
    }

    public static void putInt(byte[] bytes, int offset, int value) {
        INTS.set(bytes, offset, value);
    }

    public static long getLong(byte[] bytes, int offset) {
        return (long) LONGS.get(bytes, offset);
    }

    public static void putLong(byte[] bytes, int offset, long value) {
        LONGS.set(bytes, offset, value);
    }

    // A varint of up to eight bytes is read and written as one word. A loop over its bytes ends unpredictably.

    /** Of the varint at the low end of a word, or 9 if the word does not hold all of it. */
    static int varintLength(long word) {
        return (Long.numberOfTrailingZeros(~word & MORE_BITS) >> 3) + 1;
    }

    static long varintValue(long word) {
        long lasts = ~word & MORE_BITS;
        return Long.compress(word & (lasts ^ (lasts - 1)), ~MORE_BITS);
    }

    /** Returns the offset after it. It needs, and may overwrite, {@link Encoder#MAX_VARINT_BYTES}. See {@link Encoder#varint}. */
    public static int putVarint(byte[] bytes, int offset, long value) {
        if (value >>> 56 != 0) {
            return putLongVarint(bytes, offset, value);
        }
        long word = Long.expand(value, ~MORE_BITS);
        int lastByteBit = (Long.SIZE - 1 - Long.numberOfLeadingZeros(word | 1)) & ~7;
        putLong(bytes, offset, word | (MORE_BITS & ((1L << lastByteBit) - 1)));
        return offset + (lastByteBit >> 3) + 1;
    }

    private static int putLongVarint(byte[] bytes, int offset, long value) {
        int at = offset;
        long rest = value;
        while ((rest & ~0x7FL) != 0) {
            bytes[at++] = (byte) (rest | 0x80);
            rest >>>= 7;
        }
        bytes[at] = (byte) rest;
        return at + 1;
    }

    public static int crc32c(byte[] bytes, int offset, int length) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, offset, length);
        return (int) crc.getValue();
    }
}
