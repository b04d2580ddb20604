package kestrel.fix.wire;

import kestrel.protocol.Bytes;

/** A view of one field's bytes, a character for each, so that echoing it gives the same bytes. Reused. */
public final class Value implements CharSequence {
    private byte[] bytes = {};
    private int from;
    private int length;

    void wrap(byte[] array, int start, int end) {
        bytes = array;
        from = start;
        length = end - start;
    }

    /** The eight characters from this index, the first in the lowest byte. */
    long eightAt(int index) {
        return Bytes.getLong(bytes, from + index);
    }

    /** The bytes of the whole message, in which the value starts at {@link #offset}. */
    public byte[] array() {
        return bytes;
    }

    public int offset() {
        return from;
    }

    public boolean is(String text) {
        boolean same = text.length() == length;
        for (int i = 0; same && i < length; i++) {
            same = text.charAt(i) == charAt(i);
        }
        return same;
    }

    @Override
    public int length() {
        return length;
    }

    @Override
    public char charAt(int index) {
        return (char) (bytes[from + index] & 0xFF);
    }

    @Override
    public CharSequence subSequence(int start, int end) {
        return toString().substring(start, end);
    }

    @Override
    public String toString() {
        return Bytes.getAscii(bytes, from, length);
    }
}
