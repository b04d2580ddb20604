package kestrel.protocol;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.function.IntPredicate;

/**
 * A tagged block: the optional fields of a record whose usual part is packed. Immutable.
 *
 * <p>It is a length, and then the fields in rising order of tag. Each is a varint of twice its tag, plus one if it holds bytes,
 * and then a varint or a blob. Zero and the empty blob are left out, so equal values have equal bytes. A reader can pass over
 * a field without knowing it.
 */
public final class Fields {
    public static final Fields NONE = new Fields(new byte[0], 0);

    /** Room for a quote of 32 levels a side with the longest numbers, and half as much again. */
    public static final int MAX_BYTES = 2048;

    private static final int HOLDS_BYTES = 1;

    private final byte[] bytes;

    // Sets of {@link #bit}s, so that most questions need not look at the bytes.
    private final long numberTags;
    private final long blobTags;

    private Fields(byte[] bytes, long numberTags, long blobTags) {
        this.bytes = bytes;
        this.numberTags = numberTags;
        this.blobTags = blobTags;
    }

    private Fields(byte[] bytes, int leastTag) {
        this.bytes = bytes;
        long numbers = 0;
        long blobs = 0;
        int last = leastTag - 1;
        for (Cursor at = new Cursor(); at.next(); last = at.tag) {
            if (at.tag <= last || at.value == 0 || !at.isShortest()) {
                throw new MalformedException("field " + at.tag + " is out of order, empty or padded");
            }
            numbers |= at.holdsBytes ? 0 : bit(at.tag);
            blobs |= at.holdsBytes ? bit(at.tag) : 0;
        }
        numberTags = numbers;
        blobTags = blobs;
    }

    /** Stands for a tag in a set. The highest stands for all that follow, too. */
    static long bit(int tag) {
        return 1L << Math.min(tag, Long.SIZE - 1);
    }

    /** Whether its numbers all have tags from the one set, and its blobs from the other. */
    boolean isWithin(long numbers, long blobs) {
        return (numberTags & ~numbers) == 0 && (blobTags & ~blobs) == 0;
    }

    public boolean isEmpty() {
        return bytes.length == 0;
    }

    /** Zero if the field is absent. */
    public long number(Field field) {
        if ((numberTags & bit(field.tag())) == 0) {
            return 0;
        }
        Cursor at = new Cursor();
        return at.find(field.tag(), false) ? at.value : 0;
    }

    /** Empty if the field is absent. */
    public byte[] bytes(Field field) {
        if ((blobTags & bit(field.tag())) == 0) {
            return NONE.bytes;
        }
        Cursor at = new Cursor();
        return at.find(field.tag(), true) ? Arrays.copyOfRange(bytes, at.end - (int) at.value, at.end) : NONE.bytes;
    }

    public boolean hasBytes(Field field) {
        return (blobTags & bit(field.tag())) != 0 && new Cursor().find(field.tag(), true);
    }

    public Fields with(Field field, long number) {
        int tag = field.tag();
        if (number != 0
                && tag < Long.SIZE - 1
                && (numberTags | blobTags) >>> tag == 0
                && bytes.length < MAX_BYTES / 2) {
            // Most fields are added in their order.
            byte[] longer = Arrays.copyOf(bytes, bytes.length + 1 + Bytes.varintLength(number));
            Bytes.putVarint(longer, Bytes.putVarint(longer, bytes.length, 2L * tag), number);
            return new Fields(longer, numberTags | bit(tag), blobTags);
        }
        Encoder entry = new Encoder(2 * Encoder.MAX_VARINT_BYTES);
        return put(tag, number == 0 ? entry : entry.varint(2L * tag).varint(number));
    }

    public Fields with(Field field, byte[] value) {
        Encoder entry = new Encoder(value.length + 2 * Encoder.MAX_VARINT_BYTES);
        return put(
                field.tag(),
                value.length == 0
                        ? entry
                        : entry.varint(2L * field.tag() + HOLDS_BYTES).blob(value));
    }

    /** Only the fields whose tags pass. */
    public Fields keep(IntPredicate wanted) {
        if (all((tag, _) -> wanted.test(tag))) {
            return this;
        }
        Encoder kept = new Encoder(bytes.length);
        for (Cursor at = new Cursor(); at.next(); ) {
            if (wanted.test(at.tag)) {
                kept.raw(bytes, at.start, at.end - at.start);
            }
        }
        return of(kept);
    }

    public interface Test {
        boolean passes(int tag, boolean holdsBytes);
    }

    public boolean all(Test test) {
        for (Cursor at = new Cursor(); at.next(); ) {
            if (!test.passes(at.tag, at.holdsBytes)) {
                return false;
            }
        }
        return true;
    }

    public void write(Encoder out) {
        out.blob(bytes);
    }

    /** In bytes, without the block's length. */
    int size() {
        return bytes.length;
    }

    void writeEntries(Encoder out) {
        if (bytes.length > 0) {
            out.raw(bytes, 0, bytes.length);
        }
    }

    /**
     * Reads a block of a kind whose tags run from zero to below {@code knownTags}. A {@link Decoder#lenient} reader drops any
     * others.
     *
     * @throws UnknownFormatException if another reader meets one, since a stored field may change what a record means
     */
    public static Fields read(Decoder in, String kind, int knownTags) {
        return readAny(in).known(in, kind, knownTags);
    }

    /** The second half of {@link #read}. */
    Fields known(Decoder in, String kind, int knownTags) {
        for (Cursor at = new Cursor(); !in.isLenient() && at.next(); ) {
            if (at.tag >= knownTags) {
                throw UnknownFormatException.ofCode("field", at.tag, kind);
            }
        }
        return keep(tag -> tag < knownTags);
    }

    /** Reads a block with any tags, for a caller that judges them itself. */
    public static Fields readAny(Decoder in) {
        return readEntries(in, readLength(in), 0);
    }

    static int readLength(Decoder in) {
        int length = in.count();
        if (length > MAX_BYTES) {
            throw new MalformedException("a block of fields is longer than " + MAX_BYTES + " bytes");
        } else if (length > in.remaining()) {
            throw new MalformedException("the message ends too early");
        }
        return length;
    }

    /** The last so many bytes of a block. */
    static Fields readEntries(Decoder in, int length, int leastTag) {
        int start = in.skip(length);
        return length == 0 ? NONE : new Fields(Arrays.copyOfRange(in.array(), start, start + length), leastTag);
    }

    private Fields put(int tag, Encoder entry) {
        if (isEmpty()) {
            return of(entry);
        }
        int start = 0;
        int end = 0;
        for (Cursor at = new Cursor(); at.next() && at.tag <= tag; end = at.end) {
            start = at.tag == tag ? at.start : at.end;
        }
        return of(new Encoder(bytes.length + entry.size())
                .raw(bytes, 0, start)
                .raw(entry)
                .raw(bytes, end, bytes.length - end));
    }

    private static Fields of(Encoder entries) {
        if (entries.size() > MAX_BYTES) {
            throw new IllegalArgumentException("the fields take more than " + MAX_BYTES + " bytes");
        }
        return entries.isEmpty() ? NONE : new Fields(entries.toArray(), 0);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Fields fields && Arrays.equals(bytes, fields.bytes);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(bytes);
    }

    @Override
    public String toString() {
        StringBuilder text = new StringBuilder();
        for (Cursor at = new Cursor(); at.next(); ) {
            text.append(text.isEmpty() ? "" : " ").append(at.tag).append('=');
            text.append(at.holdsBytes ? HexFormat.of().formatHex(bytes, at.end - (int) at.value, at.end) : at.value);
        }
        return "{" + text + "}";
    }

    private final class Cursor {
        private final Decoder in = new Decoder().wrap(bytes, 0, bytes.length);
        int start;
        int end;
        int tag;
        boolean holdsBytes;
        /** The number, or how many bytes. */
        long value;

        boolean next() {
            if (!in.hasRemaining()) {
                return false;
            }
            start = in.offset();
            int key = in.count();
            tag = key >> 1;
            holdsBytes = (key & HOLDS_BYTES) != 0;
            value = in.varint();
            in.skip(holdsBytes ? Decoder.toCount(value) : 0);
            end = in.offset();
            return true;
        }

        boolean find(int wanted, boolean wantsBytes) {
            while (next()) {
                if (tag >= wanted) {
                    return tag == wanted && holdsBytes == wantsBytes;
                }
            }
            return false;
        }

        /** Whether the field has just the bytes that this class would write for it. */
        boolean isShortest() {
            return end - start
                    == Bytes.varintLength(2L * tag + 1) + Bytes.varintLength(value) + (holdsBytes ? value : 0);
        }
    }
}
