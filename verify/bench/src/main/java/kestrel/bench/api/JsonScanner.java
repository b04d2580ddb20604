package kestrel.bench.api;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import kestrel.protocol.Bytes;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * Walks over a gateway's JSON, which is ASCII and has no spaces between its tokens. With a general parser, reading reports cost a
 * sender twice as much as the gateway spent on the whole request, and so a run timed its own senders.
 */
final class JsonScanner {
    private static final long HASH_FACTOR = 0x9E3779B97F4A7C15L;
    private static final long EACH_BYTE = 0x0101_0101_0101_0101L;

    /** Part of a message, valid until the scanner is given the next. */
    static final class Text implements CharSequence {
        private byte[] bytes = {};
        private int from;
        private int length;

        void clear() {
            length = 0;
        }

        /** Copies it, into {@code room} if that has the right length. */
        byte[] copy(byte[] room) {
            byte[] copy = room.length == length ? room : new byte[length];
            System.arraycopy(bytes, from, copy, 0, length);
            return copy;
        }

        @Override
        public int length() {
            return length;
        }

        @Override
        public char charAt(int index) {
            return (char) bytes[from + index];
        }

        @Override
        public CharSequence subSequence(int start, int end) {
            return toString().substring(start, end);
        }

        @Override
        public String toString() {
            return new String(bytes, from, length, US_ASCII);
        }
    }

    private byte[] json = {};
    private int at;

    /** A table of things by the {@link #word} that names each. */
    static <T> Long2ObjectHashMap<T> byWord(List<T> things, Function<T, String> name) {
        Long2ObjectHashMap<T> table = new Long2ObjectHashMap<>();
        for (T thing : things) {
            long hash = new JsonScanner()
                    .wrap(('"' + name.apply(thing) + '"').getBytes(US_ASCII))
                    .word();
            if (table.put(hash, thing) != null) {
                throw new IllegalArgumentException("another word has the hash of " + name.apply(thing));
            }
        }
        return table;
    }

    JsonScanner wrap(byte[] message) {
        json = message;
        at = 0;
        return this;
    }

    /** Call it at the start of an object or an array, and after each of its values. If it has no more, this leaves it. */
    boolean hasMember() {
        byte before = json[at++];
        if ((before == '{' || before == '[') && (json[at] == '}' || json[at] == ']')) {
            at++;
            return false;
        }
        return before != '}' && before != ']';
    }

    /** As {@link #word}, for a field's name. */
    long name() {
        long hash = word();
        at++;
        return hash;
    }

    /** Reads a string with no escapes, and returns its hash. */
    long word() {
        long hash = 0;
        for (int i = at + 1; ; i += Long.BYTES) {
            long eight = eightAt(i);
            int length = bytesBeforeQuote(eight);
            if (length < Long.BYTES) {
                at = i + length + 1;
                return mix(hash, eight & ~(-1L << (length * Byte.SIZE)));
            }
            hash = mix(hash, eight);
        }
    }

    long number() {
        long value = 0;
        int i = at;
        for (int digit; (digit = json[i] - '0') >= 0 && digit <= 9; i++) {
            value = value * 10 + digit;
        }
        at = i;
        return value;
    }

    void text(Text into) {
        into.bytes = json;
        into.from = at + 1;
        skipString();
        into.length = at - 1 - into.from;
    }

    void skipValue() {
        for (int depth = 0; depth > 0 || (json[at] != ',' && json[at] != '}' && json[at] != ']'); ) {
            byte next = json[at];
            if (next == '"') {
                skipString();
            } else {
                depth += next == '{' || next == '[' ? 1 : next == '}' || next == ']' ? -1 : 0;
                at++;
            }
        }
    }

    /** A gateway escapes a quote by its code, so the next one ends the string. */
    private void skipString() {
        int length = Long.BYTES;
        int i = at + 1;
        for (; length == Long.BYTES; i += length) {
            length = bytesBeforeQuote(eightAt(i));
        }
        at = i + 1;
    }

    /** The first in the lowest byte. Those beyond the array are zero, but the first must lie in it. */
    private long eightAt(int index) {
        return index + Long.BYTES <= json.length
                ? Bytes.getLong(json, index)
                : Bytes.getLong(
                        Arrays.copyOfRange(json, Objects.checkIndex(index, json.length), index + Long.BYTES), 0);
    }

    private static int bytesBeforeQuote(long eight) {
        long zeroAtQuote = eight ^ (EACH_BYTE * '"');
        return Long.numberOfTrailingZeros((zeroAtQuote - EACH_BYTE) & ~zeroAtQuote & (EACH_BYTE << 7)) / Byte.SIZE;
    }

    private static long mix(long hash, long eight) {
        return Long.rotateLeft((hash + eight) * HASH_FACTOR, Integer.SIZE);
    }
}
