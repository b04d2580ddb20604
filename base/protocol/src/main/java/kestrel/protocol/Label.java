package kestrel.protocol;

/**
 * A client's text id, as bytes that are reused, so that passing one on allocates nothing. One that belongs to a {@link Request}
 * changes with that request.
 */
public final class Label {
    public static final int MAX_WORDS = RequestOptions.MAX_LABEL_CHARS / Long.BYTES;

    private static final byte[] NO_BYTES = {};
    private static final long EACH_BYTE = 0x0101_0101_0101_0101L;

    /** See {@link #writeAfter}. */
    private static final int SAME_LENGTH = 0x80;

    /** Nothing may be read into it. */
    static final Label EMPTY = new Label();

    /** Zeros follow the text, to the end of its last word. */
    private byte[] bytes = NO_BYTES;

    private int length;

    public int length() {
        return length;
    }

    public boolean isEmpty() {
        return length == 0;
    }

    /** The text is its first {@link #length} bytes. The caller must not change them. */
    public byte[] bytes() {
        return bytes;
    }

    /** How many words hold the text. */
    public int words() {
        return (length + Long.BYTES - 1) / Long.BYTES;
    }

    /** Eight characters, the first in the low byte, with zeros beyond the text's end. */
    public long word(int index) {
        return index * Long.BYTES < length ? Bytes.getLong(bytes, index * Long.BYTES) : 0;
    }

    public void clear() {
        if (length != 0) {
            room(0);
        }
    }

    /** Appends a {@link #word} that is not zero to a text of whole words. */
    public void addWord(long word) {
        int at = length;
        Bytes.putLong(room(at + Long.BYTES - Long.numberOfLeadingZeros(word) / Byte.SIZE), at, word);
    }

    boolean isSameAs(Label other) {
        boolean same = other.length == length;
        for (int i = 0; same && i < words(); i++) {
            same = word(i) == other.word(i);
        }
        return same;
    }

    boolean is(String text) {
        boolean same = text.length() == length;
        // From the end, where ids that are counted differ.
        for (int i = length - 1; same && i >= 0; i--) {
            same = bytes[i] == text.charAt(i);
        }
        return same;
    }

    /** Writes a {@link #word}, and returns the offset after its last character. */
    public static int putWord(long word, byte[] text, int offset) {
        Bytes.putLong(text, offset, word);
        return offset + Long.BYTES - Long.numberOfLeadingZeros(word) / Byte.SIZE;
    }

    /** As {@link Encoder#text}. */
    public void write(Encoder out) {
        out.u8(length).raw(bytes, 0, length);
    }

    /** Takes what {@link #write} wrote. It checks nothing but the length, and so is for bytes that have been checked before. */
    public Label read(Decoder in) {
        int count = in.u8();
        if (count > RequestOptions.MAX_LABEL_CHARS || this == EMPTY) {
            throw malformed();
        }
        set(in.array(), in.skip(count), count);
        return this;
    }

    /** How many first characters it shares with the other text, its length unless that is the other's, and the characters that remain. */
    void writeAfter(Label like, Encoder out) {
        int most = Math.min(length, like.length);
        int shared = 0;
        for (long differences = 0; shared < most && differences == 0; ) {
            differences = Bytes.getLong(bytes, shared) ^ Bytes.getLong(like.bytes, shared);
            shared += Long.numberOfTrailingZeros(differences) / Byte.SIZE;
        }
        shared = Math.min(shared, most);
        if (length == like.length) {
            out.u8(shared | SAME_LENGTH);
        } else {
            out.u8(shared).u8(length);
        }
        out.raw(bytes, shared, length - shared);
    }

    /** Takes what {@link #writeAfter} wrote of a text that is not empty, and returns how many characters it does not share. */
    @SuppressWarnings("ReferenceEquality") // A text may follow itself.
    int readAfter(Label like, Decoder in) {
        int first = in.u8();
        int shared = first & ~SAME_LENGTH;
        int count = first == shared ? in.u8() : like.length;
        if (count == 0 || count > RequestOptions.MAX_LABEL_CHARS || shared > Math.min(count, like.length)) {
            throw malformed();
        }
        int start = in.skip(count - shared);
        byte[] text = room(count);
        if (like != this) {
            System.arraycopy(like.bytes, 0, text, 0, shared);
        }
        System.arraycopy(in.array(), start, text, shared, count - shared);
        return count - shared;
    }

    /** Passes over a label, checks it, and returns its length. */
    static int skip(Decoder in) {
        int count = in.count();
        if (!isValid(in.array(), in.skip(count), count)) {
            throw malformed();
        }
        return count;
    }

    /** Each process reads every label, so its bytes are checked eight at a time. */
    public static boolean isValid(byte[] text, int start, int count) {
        long faults = 0;
        if (count < Long.BYTES) {
            for (int i = 0; i < count; i++) {
                faults |= unprintable(EACH_BYTE * (text[start + i] & 0xFF));
            }
        } else {
            faults = unprintable(Bytes.getLong(text, start + count - Long.BYTES));
            for (int i = 0; i < count - Long.BYTES; i += Long.BYTES) {
                faults |= unprintable(Bytes.getLong(text, start + i));
            }
        }
        return faults == 0 && count <= RequestOptions.MAX_LABEL_CHARS;
    }

    void set(byte[] text, int start, int count) {
        System.arraycopy(text, start, room(count), 0, count);
    }

    void set(String ascii) {
        Bytes.putAscii(room(ascii.length()), 0, ascii);
    }

    void set(Label other) {
        if (other != this) {
            set(other.bytes, 0, other.length);
        }
    }

    private byte[] room(int count) {
        if (bytes.length == 0) {
            bytes = new byte[RequestOptions.MAX_LABEL_CHARS + Long.BYTES];
        }
        Bytes.putLong(bytes, count, 0);
        length = count;
        return bytes;
    }

    /** Zero if all eight bytes lie from a space to a tilde. */
    private static long unprintable(long eight) {
        return (eight | (eight - EACH_BYTE * ' ') | (eight + EACH_BYTE)) & (EACH_BYTE << 7);
    }

    static MalformedException malformed() {
        return new MalformedException("a label is too long, or is not printable ASCII");
    }

    @Override
    public String toString() {
        return length == 0 ? "" : Bytes.getAscii(bytes, 0, length);
    }
}
