package kestrel.protocol;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/** Reads what an {@link Encoder} wrote. Any input gives values or a {@link MalformedException}. */
public final class Decoder {
    private byte[] bytes = new byte[0];
    private int offset;
    private int limit;
    private boolean lenient;

    /**
     * For a client, which must outlive the venue's upgrades: it passes over fields that it lacks, and reads codes that it
     * lacks as {@code OTHER}. The venue's own processes stop at either.
     */
    public static Decoder lenient() {
        Decoder in = new Decoder();
        in.lenient = true;
        return in;
    }

    public boolean isLenient() {
        return lenient;
    }

    public static Decoder of(byte[] bytes) {
        return new Decoder().wrap(bytes, 0, bytes.length);
    }

    public Decoder wrap(byte[] source, int start, int length) {
        bytes = source;
        offset = start;
        limit = start + length;
        return this;
    }

    public Decoder wrap(Encoder source) {
        return wrap(source.array(), 0, source.size());
    }

    public byte[] array() {
        return bytes;
    }

    /** Where in {@link #array} the next value starts. */
    public int offset() {
        return offset;
    }

    public int remaining() {
        return limit - offset;
    }

    public boolean hasRemaining() {
        return offset < limit;
    }

    /** Passes over bytes, and returns the offset of the first. */
    public int skip(int length) {
        if (length < 0 || length > limit - offset) {
            throw endsEarly();
        }
        offset += length;
        return offset - length;
    }

    public int u8() {
        if (offset >= limit) {
            throw endsEarly();
        }
        return bytes[offset++] & 0xFF;
    }

    public boolean flag() {
        return u8() != 0;
    }

    /** An enum constant; {@code values} is the enum's {@code values()}. */
    public <E extends Enum<E>> E code(E[] values) {
        int code = u8();
        if (code >= values.length) {
            throw new MalformedException(
                    "unknown " + values.getClass().getComponentType().getSimpleName() + " code " + code);
        }
        return values[code];
    }

    /** As {@link #code}, for an enum that later releases extend, and whose last constant stands for what they add. */
    public <E extends Enum<E>> E openCode(E[] values) {
        return openCode(values, u8());
    }

    /** The same, for a code that the caller has taken. */
    public <E extends Enum<E>> E openCode(E[] values, int code) {
        int other = values.length - 1;
        if (code >= other && !lenient) {
            throw UnknownFormatException.ofCode(
                    "code", code, values.getClass().getComponentType().getSimpleName());
        }
        return values[Math.min(code, other)];
    }

    public int i32() {
        return Bytes.getInt(bytes, skip(Integer.BYTES));
    }

    public long i64() {
        return Bytes.getLong(bytes, skip(Long.BYTES));
    }

    public long varint() {
        byte[] source = bytes;
        int at = offset;
        long value = 0;
        for (int shift = 0; shift < Long.SIZE && at < limit; shift += 7) {
            byte next = source[at++];
            value |= (next & 0x7FL) << shift;
            if (next >= 0) {
                offset = at;
                return value;
            }
        }
        throw new MalformedException("a number is cut short or too long");
    }

    /** As {@link #varint}, but faster for a number that is likely to be long, such as a hashed id. */
    long wideVarint() {
        if (limit - offset < Long.BYTES) {
            return varint();
        }
        long eight = Bytes.getLong(bytes, offset);
        long ends = ~eight & VarintWindow.TOP_BITS;
        if (ends == 0) {
            return varint();
        }
        offset += Long.numberOfTrailingZeros(ends) / Byte.SIZE + 1;
        return VarintWindow.valueOf(eight & (ends ^ (ends - 1)));
    }

    /** A varint that must be an int and not negative: a count, a length or an index. */
    public int count() {
        return toCount(varint());
    }

    public static int toCount(long value) {
        if (value < 0 || value > Integer.MAX_VALUE) {
            throw new MalformedException("a count is out of range");
        }
        return (int) value;
    }

    public long signed() {
        return unzigzag(varint());
    }

    /** The signed value that a varint stands for. */
    public static long unzigzag(long value) {
        return (value >>> 1) ^ -(value & 1);
    }

    public byte[] blob() {
        int length = count();
        int start = skip(length);
        return Arrays.copyOfRange(bytes, start, start + length);
    }

    /** Points {@code view} at the next blob, without copying it. */
    public Decoder blob(Decoder view) {
        int length = count();
        return view.wrap(bytes, skip(length), length);
    }

    /** Passes over the next text if it is this one, which must be ASCII and shorter than 128 characters. */
    public boolean skipsText(String likely) {
        int length = likely.length();
        boolean same = remaining() > length && bytes[offset()] == length;
        // From the end, where ids that are counted differ.
        for (int i = length; same && i > 0; i--) {
            same = bytes[offset() + i] == likely.charAt(i - 1);
        }
        if (same) {
            skip(1 + length);
        }
        return same;
    }

    public String text() {
        int length = count();
        return length == 0 ? "" : new String(bytes, skip(length), length, StandardCharsets.UTF_8);
    }

    public <T> List<T> list(Function<Decoder, T> reader) {
        List<T> items = new ArrayList<>();
        for (int left = count(); left > 0; left--) {
            items.add(reader.apply(this));
        }
        return List.copyOf(items);
    }

    private static MalformedException endsEarly() {
        return new MalformedException("the message ends too early");
    }
}
