package kestrel.protocol;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.zip.CRC32C;

/** Little-endian numbers and checksums in byte arrays. */
public final class Bytes {
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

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

    /** Returns the offset after it. See {@link Encoder#varint}. */
    public static int putVarint(byte[] bytes, int offset, long value) {
        int at = offset;
        long rest = value;
        while ((rest & ~0x7FL) != 0) {
            bytes[at++] = (byte) (rest | 0x80);
            rest >>>= 7;
        }
        bytes[at] = (byte) rest;
        return at + 1;
    }

    /**
     * As {@link #putVarint}, but faster for a number that is likely to be long, such as a hashed id. It may overwrite the eight bytes
     * from the offset.
     */
    static int putWideVarint(byte[] bytes, int offset, long value) {
        return value >>> 28 == 0 ? putVarint(bytes, offset, value) : putVarintAtOnce(bytes, offset, value);
    }

    /** As {@link #putWideVarint}, for a number whose length cannot be predicted. */
    public static int putVarintAtOnce(byte[] bytes, int offset, long value) {
        if (value >>> 56 != 0) {
            return putVarint(bytes, offset, value);
        }
        long bits = (value & 0x0FFF_FFFFL) | (value << 4 & 0x0FFF_FFFF_0000_0000L);
        bits = (bits & 0x0000_3FFF_0000_3FFFL) | (bits << 2 & 0x3FFF_0000_3FFF_0000L);
        bits = (bits & 0x007F_007F_007F_007FL) | (bits << 1 & 0x7F00_7F00_7F00_7F00L);
        int spareBytes = Long.numberOfLeadingZeros(bits | 1) / Byte.SIZE;
        putLong(bytes, offset, bits | (0x0080_8080_8080_8080L >>> (spareBytes * Byte.SIZE)));
        return offset + Long.BYTES - spareBytes;
    }

    public static int varintLength(long value) {
        return (Long.SIZE - Long.numberOfLeadingZeros(value | 1) + 6) / 7;
    }

    /** For text that is known to be ASCII. Returns the offset after it. */
    @SuppressWarnings("deprecation") // The one way to copy a string's bytes in bulk without allocating.
    public static int putAscii(byte[] bytes, int offset, String text) {
        text.getBytes(0, text.length(), bytes, offset);
        return offset + text.length();
    }

    /** A character for each byte. */
    @SuppressWarnings("deprecation") // The other constructors are too long to be inlined.
    public static String getAscii(byte[] bytes, int offset, int length) {
        return new String(bytes, 0, offset, length);
    }

    public static int crc32c(byte[] bytes, int offset, int length) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, offset, length);
        return (int) crc.getValue();
    }
}
