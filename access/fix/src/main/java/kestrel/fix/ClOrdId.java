package kestrel.fix;

import kestrel.protocol.Bytes;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Label;
import kestrel.protocol.MalformedException;
import kestrel.protocol.TextIds;

/**
 * The text of a ClOrdID, a byte for each character, in a buffer that is reused. It carries its id from copy to copy, so that a text is
 * hashed once however many steps ask for that.
 */
final class ClOrdId {
    private static final long UNKNOWN = 0;

    /** Most of a session's many buffers are never used. */
    private static final byte[] NO_BYTES = {};

    /** In the first byte of a stored difference, beside the count of characters that are shared: others follow. */
    private static final int HAS_REST = 0x80;

    /** Zeros follow the text, to the end of its last word. */
    private byte[] bytes = NO_BYTES;

    private int length;
    private long id;
    private long hash;

    int length() {
        return length;
    }

    boolean isEmpty() {
        return length == 0;
    }

    /** The text is its first {@link #length} bytes. */
    byte[] bytes() {
        return bytes;
    }

    /** The eight characters from an index that is a multiple of eight, the first in the lowest byte. */
    long wordAt(int index) {
        return Bytes.getLong(bytes, index);
    }

    /** Makes it a text of so many characters, which the caller must put into the array. */
    byte[] resize(int count) {
        if (count + Long.BYTES > bytes.length) {
            bytes = new byte[(count & -Long.BYTES) + 3 * Long.BYTES];
        }
        Bytes.putLong(bytes, count & -Long.BYTES, 0);
        length = count;
        id = UNKNOWN;
        hash = UNKNOWN;
        return bytes;
    }

    ClOrdId clear() {
        if (length != 0) {
            resize(0);
        }
        return this;
    }

    ClOrdId set(byte[] text, int from, int count) {
        System.arraycopy(text, from, resize(count), 0, count);
        return this;
    }

    ClOrdId set(String text) {
        Bytes.putAscii(resize(text.length()), 0, text);
        return this;
    }

    ClOrdId set(Label label) {
        return setWords(label.bytes(), label.length());
    }

    ClOrdId set(ClOrdId other) {
        if (other != this) {
            setWords(other.bytes, other.length);
            id = other.id;
            hash = other.hash;
        }
        return this;
    }

    /** Makes it the text that stands for this positive number. */
    ClOrdId setNumber(long number) {
        int digits = 1;
        for (long rest = number; rest >= 10; rest /= 10) {
            digits++;
        }
        byte[] text = resize(digits);
        for (long rest = number; digits > 0; rest /= 10) {
            text[--digits] = (byte) ('0' + rest % 10);
        }
        id = number;
        return this;
    }

    /** See {@link TextIds#of}. */
    long id() {
        if (id == UNKNOWN) {
            long number = number();
            id = number > 0 ? number : TextIds.narrow(hash());
        }
        return id;
    }

    /** Takes the id that a request or an order was given for this text. The wide ones of early releases are not what the text gives now. */
    ClOrdId wasGiven(long givenId) {
        if (givenId < TextIds.WIDE && length != 0) {
            id = givenId;
        }
        return this;
    }

    /** See {@link TextIds#numberOf}. */
    long number() {
        return TextIds.numberOf(bytes, 0, length);
    }

    /** See {@link TextIds#hash}. */
    long hash() {
        if (hash == UNKNOWN) {
            hash = TextIds.hash(bytes, 0, length);
        }
        return hash;
    }

    /** The {@link String#hashCode} of the text, on which the stored checks of names rest. */
    int stringHash() {
        byte[] text = bytes;
        int sum = 0;
        int at = 0;
        // Four characters for each multiplication that the next must wait for.
        for (; at + 4 <= length; at += 4) {
            int four = Bytes.getInt(text, at);
            int high = (four & 0xFF) * 31 + (four >>> 8 & 0xFF);
            int low = (four >>> 16 & 0xFF) * 31 + (four >>> 24);
            sum = sum * (31 * 31 * 31 * 31) + high * (31 * 31) + low;
        }
        for (; at < length; at++) {
            sum = sum * 31 + (text[at] & 0xFF);
        }
        return sum;
    }

    /** Tells apart two texts that share their hash. Zero for one that stands for itself. */
    int nameCheck() {
        return number() > 0 ? 0 : TextIds.checkOf(stringHash());
    }

    boolean isLabel() {
        return Label.isValid(bytes, 0, length);
    }

    boolean isSameAs(ClOrdId other) {
        return length == other.length && sharedWith(other) == length;
    }

    boolean is(String text) {
        boolean same = text.length() == length;
        // From the end, where ids that are counted differ.
        for (int i = length - 1; same && i >= 0; i--) {
            same = (bytes[i] & 0xFF) == text.charAt(i);
        }
        return same;
    }

    /** As {@link Encoder#ascii}. */
    void write(Encoder out) {
        out.varint(length).raw(bytes, 0, length);
    }

    void read(Decoder in) {
        int count = in.count();
        set(in.array(), in.skip(count), count);
    }

    /** Writes it as a difference from a text of fewer than 128 characters. */
    void writeLike(ClOrdId like, Encoder out) {
        int shared = sharedWith(like);
        if (shared == length) {
            out.u8(shared);
        } else {
            out.u8(shared | HAS_REST).varint(length - shared).raw(bytes, shared, length - shared);
        }
    }

    void readLike(ClOrdId like, Decoder in) {
        int first = in.u8();
        int shared = first & ~HAS_REST;
        if (shared > like.length) {
            throw new MalformedException("a text shares more than its baseline has");
        } else if (first == 0) {
            clear();
            return;
        }
        int rest = first == shared ? 0 : in.count();
        int at = in.skip(rest);
        byte[] text = resize(shared + rest);
        System.arraycopy(like.bytes, 0, text, 0, shared);
        System.arraycopy(in.array(), at, text, shared, rest);
    }

    @Override
    public String toString() {
        return length == 0 ? "" : Bytes.getAscii(bytes, 0, length);
    }

    /** How many characters both start with. */
    private int sharedWith(ClOrdId other) {
        int most = Math.min(length, other.length);
        for (int at = 0; at < most; at += Long.BYTES) {
            long difference = wordAt(at) ^ other.wordAt(at);
            if (difference != 0) {
                return Math.min(most, at + Long.numberOfTrailingZeros(difference) / Byte.SIZE);
            }
        }
        return most;
    }

    /** For a text that zeros follow, as here. */
    private ClOrdId setWords(byte[] text, int count) {
        byte[] to = resize(count);
        for (int at = 0; at < count; at += Long.BYTES) {
            Bytes.putLong(to, at, Bytes.getLong(text, at));
        }
        return this;
    }
}
