package kestrel.client;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import kestrel.protocol.Bytes;

/** A short text that is written often, held so that a {@link TextBuffer} takes it in four stores, whatever its length. */
public record Snippet(long first, long second, long third, long fourth, int length) {
    public static final int MAX_BYTES = 4 * Long.BYTES;

    public static Snippet of(String ascii) {
        if (ascii.length() > MAX_BYTES) {
            throw new IllegalArgumentException(ascii + " is too long for a snippet");
        }
        byte[] bytes = Arrays.copyOf(ascii.getBytes(StandardCharsets.US_ASCII), MAX_BYTES);
        return new Snippet(
                Bytes.getLong(bytes, 0),
                Bytes.getLong(bytes, Long.BYTES),
                Bytes.getLong(bytes, 2 * Long.BYTES),
                Bytes.getLong(bytes, 3 * Long.BYTES),
                ascii.length());
    }
}
