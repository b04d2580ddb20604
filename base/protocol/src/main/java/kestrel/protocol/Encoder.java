package kestrel.protocol;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collection;
import java.util.Objects;
import java.util.function.BiConsumer;

/** Appends values to a growing buffer. Fixed-width numbers are little-endian; varints are LEB128. */
public final class Encoder {
    public static final int MAX_VARINT_BYTES = 10;

    private byte[] bytes;
    private int size;

    public Encoder() {
        this(256);
    }

    public Encoder(int capacity) {
        bytes = new byte[capacity];
    }

    /** The backing array, valid until the next write. */
    public byte[] array() {
        return bytes;
    }

    public int size() {
        return size;
    }

    public boolean isEmpty() {
        return size == 0;
    }

    public Encoder clear() {
        size = 0;
        return this;
    }

    /** Drops what was written after the first {@code newSize} bytes. */
    public void rewind(int newSize) {
        size = Objects.checkIndex(newSize, size + 1);
    }

    /** Skips bytes that the caller fills in through {@link #array}, and returns their offset. */
    public int reserve(int length) {
        ensure(length);
        size += length;
        return size - length;
    }

    public Encoder u8(int value) {
        ensure(1);
        bytes[size++] = (byte) value;
        return this;
    }

    public Encoder flag(boolean value) {
        return u8(value ? 1 : 0);
    }

    /** An enum constant, as its ordinal in one byte. */
    public Encoder code(Enum<?> value) {
        return u8(value.ordinal());
    }

    public Encoder i32(int value) {
        int offset = reserve(Integer.BYTES);
        Bytes.putInt(bytes, offset, value);
        return this;
    }

    public Encoder i64(long value) {
        int offset = reserve(Long.BYTES);
        Bytes.putLong(bytes, offset, value);
        return this;
    }

    /** Short for small values that are not negative. Any value survives the trip. */
    public Encoder varint(long value) {
        ensure(MAX_VARINT_BYTES);
        size = Bytes.putVarint(bytes, size, value);
        return this;
    }

    /** A zigzag varint: short for values near zero. */
    public Encoder signed(long value) {
        return varint(zigzag(value));
    }

    /** The varint that stands for a signed value. */
    public static long zigzag(long value) {
        return (value << 1) ^ (value >> 63);
    }

    public Encoder raw(byte[] source, int offset, int length) {
        int at = reserve(length);
        System.arraycopy(source, offset, bytes, at, length);
        return this;
    }

    public Encoder raw(Encoder source) {
        return raw(source.bytes, 0, source.size);
    }

    /** Copies, and consumes, all that remains in {@code source}. */
    public Encoder raw(Decoder source) {
        int length = source.remaining();
        return raw(source.array(), source.skip(length), length);
    }

    /** Bytes after their length. */
    public Encoder blob(byte[] source) {
        return varint(source.length).raw(source, 0, source.length);
    }

    public Encoder blob(Encoder source) {
        return varint(source.size).raw(source);
    }

    public Encoder text(String value) {
        return value.isEmpty() ? u8(0) : blob(value.getBytes(StandardCharsets.UTF_8));
    }

    /** As {@link #text}, for what is known to be ASCII, such as a label. */
    public Encoder ascii(String value) {
        int at = varint(value.length()).reserve(value.length());
        Bytes.putAscii(bytes, at, value);
        return this;
    }

    /** Items after their count. */
    public <T> Encoder list(Collection<T> items, BiConsumer<T, Encoder> writer) {
        varint(items.size());
        items.forEach(item -> writer.accept(item, this));
        return this;
    }

    public byte[] toArray() {
        return Arrays.copyOf(bytes, size);
    }

    private void ensure(int length) {
        if (length > bytes.length - size) {
            grow(length);
        }
    }

    private void grow(int length) {
        bytes = Arrays.copyOf(bytes, Math.max(Math.addExact(size, length), bytes.length * 2));
    }
}
