package kestrel.client;

import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.stream.LongStream;
import kestrel.protocol.Bytes;

/** Bytes of text that grow as needed. Numbers are written without allocating, with no exponent or trailing zeros. */
public final class TextBuffer {
    private static final int MAX_DIGITS = 19;
    private static final long[] POWERS_OF_TEN =
            LongStream.iterate(1, power -> power * 10).limit(MAX_DIGITS).toArray();
    private static final long EIGHT_DIGITS = 100_000_000;
    private static final long ZEROS = 0x3030_3030_3030_3030L;

    private byte[] bytes;
    private int size;

    public TextBuffer(int capacity) {
        bytes = new byte[Math.max(1, capacity)];
    }

    /** Valid up to {@link #size}, until the next write. */
    public byte[] array() {
        return bytes;
    }

    public int size() {
        return size;
    }

    public TextBuffer clear() {
        size = 0;
        return this;
    }

    public TextBuffer put(int oneByte) {
        reserve(1);
        bytes[size++] = (byte) oneByte;
        return this;
    }

    public TextBuffer put(Snippet text) {
        reserve(Snippet.MAX_BYTES);
        byte[] to = bytes;
        int at = size;
        Bytes.putLong(to, at, text.first());
        Bytes.putLong(to, at + Long.BYTES, text.second());
        Bytes.putLong(to, at + 2 * Long.BYTES, text.third());
        Bytes.putLong(to, at + 3 * Long.BYTES, text.fourth());
        size = at + text.length();
        return this;
    }

    /** For text that is known to be ASCII. */
    public TextBuffer ascii(String text) {
        reserve(text.length());
        size = Bytes.putAscii(bytes, size, text);
        return this;
    }

    /** As {@link #ascii}, in double quotes. */
    public TextBuffer quoted(String text) {
        reserve(text.length() + 2);
        byte[] to = bytes;
        to[size] = '"';
        int end = Bytes.putAscii(to, size + 1, text);
        to[end] = '"';
        size = end + 1;
        return this;
    }

    public TextBuffer bytes(byte[] more, int length) {
        reserve(length);
        System.arraycopy(more, 0, bytes, size, length);
        size += length;
        return this;
    }

    /** Up to eight bytes, from the lowest. The highest ones that are zero are left out. */
    public TextBuffer packed(long eight) {
        return packed(eight, Long.BYTES - Long.numberOfLeadingZeros(eight) / Byte.SIZE);
    }

    public TextBuffer number(long value) {
        if (value < 0) {
            return ascii(Long.toString(value));
        }
        if (value >= EIGHT_DIGITS) {
            return number(value / EIGHT_DIGITS).packed(spread(value % EIGHT_DIGITS) | ZEROS, Long.BYTES);
        }
        long digits = spread(value);
        int zeros = Math.min(Long.BYTES - 1, Long.numberOfTrailingZeros(digits) / Byte.SIZE);
        return packed((digits | ZEROS) >>> (zeros * Byte.SIZE), Long.BYTES - zeros);
    }

    /** Writes {@code unscaled / 10^scale}. */
    public TextBuffer decimal(long unscaled, int scale) {
        if (unscaled == Long.MIN_VALUE || scale < 0 || scale >= MAX_DIGITS) {
            return decimal(BigDecimal.valueOf(unscaled, scale));
        }
        if (unscaled < 0) {
            put('-');
        }
        long whole = Math.abs(unscaled) / POWERS_OF_TEN[scale];
        long fraction = Math.abs(unscaled) - whole * POWERS_OF_TEN[scale];
        return fraction == 0 ? number(whole) : number(whole).put('.').fraction(fraction, scale);
    }

    public TextBuffer decimal(BigDecimal value) {
        return ascii(value.stripTrailingZeros().toPlainString());
    }

    /** Writes a number of ticks, lots or units as the amount that it stands for. */
    public TextBuffer multiple(long count, Step step) {
        long unscaled = count * step.unscaled();
        if (step.unscaled() != 0 && Math.multiplyHigh(count, step.unscaled()) == unscaled >> 63) {
            return decimal(unscaled, step.scale());
        }
        return decimal(step.size().multiply(BigDecimal.valueOf(count)));
    }

    @Override
    public String toString() {
        return new String(bytes, 0, size, StandardCharsets.UTF_8);
    }

    /** A positive number, with as many leading zeros as fill the places, and no trailing ones. */
    private TextBuffer fraction(long value, int places) {
        int later = places - Long.BYTES;
        long first = later > 0 ? value / POWERS_OF_TEN[later] : value * POWERS_OF_TEN[-later];
        long rest = later > 0 ? value - first * POWERS_OF_TEN[later] : 0;
        long digits = spread(first);
        return rest == 0
                ? packed(digits | ZEROS, Long.BYTES - Long.numberOfLeadingZeros(digits) / Byte.SIZE)
                : packed(digits | ZEROS, Long.BYTES).fraction(rest, later);
    }

    /**
     * The eight digits of a number below 10^8, one in each byte and the first in the lowest. It halves the number three
     * times, and divides all the parts at once, by multiplying with 2^20 / 100 and 2^10 / 10 rounded up.
     */
    private static long spread(long value) {
        long fours = value / 10_000 | value % 10_000 << 32;
        long hundreds = (fours * 10_486) >>> 20 & 0x7F_0000_007FL;
        long twos = hundreds | (fours - hundreds * 100) << 16;
        long tens = (twos * 103) >>> 10 & 0x000F_000F_000F_000FL;
        return tens | (twos - tens * 10) << 8;
    }

    private TextBuffer packed(long eight, int length) {
        reserve(Long.BYTES);
        Bytes.putLong(bytes, size, eight);
        size += length;
        return this;
    }

    private void reserve(int more) {
        if (size + more > bytes.length) {
            grow(more);
        }
    }

    private void grow(int more) {
        bytes = Arrays.copyOf(bytes, Math.max(size + more, 2 * bytes.length));
    }
}
