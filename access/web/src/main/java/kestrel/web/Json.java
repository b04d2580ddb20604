package kestrel.web;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.stream.Collectors.joining;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import kestrel.client.Snippet;
import kestrel.client.Step;
import kestrel.client.TextBuffer;
import kestrel.protocol.Words;

/**
 * Writes JSON without allocating, amounts included, which a general library would first make into strings. The output
 * is ASCII, and safe inside a page: other characters, and those that start markup, are escaped.
 */
public final class Json {
    /** The name of a field that nearly every report has, ready to be written. It needs no escaping. */
    record Name(Snippet asFirst, Snippet asLater) {
        static Name of(String name) {
            return new Name(Snippet.of('"' + name + "\":"), Snippet.of(",\"" + name + "\":"));
        }
    }

    /** The same for a field whose value is a constant of an enum. */
    static final class Choice<E extends Enum<E>> {
        private final Name name;
        private final Snippet[] words;

        Choice(String name, E[] constants) {
            this.name = Name.of(name);
            words = Arrays.stream(constants)
                    .map(constant -> Snippet.of('"' + Words.of(constant) + '"'))
                    .toArray(Snippet[]::new);
        }
    }

    private static final ClassValue<String[]> WORDS = new ClassValue<>() {
        @Override
        protected String[] computeValue(Class<?> type) {
            Object[] constants = type.getEnumConstants();
            String[] words = new String[constants.length];
            for (int i = 0; i < words.length; i++) {
                words[i] = Words.of((Enum<?>) constants[i]);
            }
            return words;
        }
    };

    private static final int MOST_BUFFERED_BYTES = 96 << 10;
    /** The collector keeps larger arrays until it stops everything to go through the whole heap. */
    private static final int PIECE_BYTES = 32 << 10;

    /** What a long text has ahead of the buffer. */
    private final List<byte[]> pieces = new ArrayList<>(0);

    private int pieceBytes;
    private final TextBuffer out = new TextBuffer(256);
    private boolean needsComma;

    public Json clear() {
        out.clear();
        if (pieceBytes > 0) {
            pieces.clear();
            pieceBytes = 0;
        }
        needsComma = false;
        return this;
    }

    public int size() {
        return pieceBytes + out.size();
    }

    public Json object() {
        return open('{');
    }

    public Json endObject() {
        return close('}');
    }

    public Json array() {
        return open('[');
    }

    public Json endArray() {
        return close(']');
    }

    /** A field's name, which must need no escaping. */
    public Json name(String name) {
        separate().quoted(name).put(':');
        needsComma = false;
        return this;
    }

    public Json number(long value) {
        separate().number(value);
        return this;
    }

    public Json number(String name, long value) {
        return name(name).number(value);
    }

    Json number(Name name, long value) {
        start(name).number(value);
        return this;
    }

    public Json flag(String name, boolean value) {
        return name(name).literal(value ? "true" : "false");
    }

    public Json text(String value) {
        separate();
        return quote(value);
    }

    Json text(Name name, String value) {
        start(name);
        return quote(value);
    }

    public Json text(String name, String value) {
        return name(name).text(value);
    }

    public Json word(String name, Enum<?> value) {
        name(name).separate().quoted(WORDS.get(value.getDeclaringClass())[value.ordinal()]);
        return this;
    }

    <E extends Enum<E>> Json word(Choice<E> field, E value) {
        start(field.name).put(field.words[value.ordinal()]);
        return this;
    }

    /** Bytes of text that need no escaping. */
    Json text(String name, byte[] ascii, int length) {
        name(name).separate().put('"').bytes(ascii, length).put('"');
        return this;
    }

    /** A number of ticks, lots or units, as a decimal string. */
    public Json amount(long count, Step step) {
        separate().put('"').multiple(count, step).put('"');
        return this;
    }

    public Json amount(String name, long count, Step step) {
        return name(name).amount(count, step);
    }

    Json amount(Name name, long count, Step step) {
        start(name).put('"').multiple(count, step).put('"');
        return this;
    }

    /** A value that is JSON already, and ASCII. */
    Json literal(String json) {
        separate().ascii(json);
        return this;
    }

    Json error(HttpError error) {
        text("error", error.code()).text("message", String.valueOf(error.getMessage()));
        return error.generation == null ? this : number("generation", error.generation);
    }

    ByteBuf copy(ByteBufAllocator buffers) {
        return copyTo(buffers.directBuffer(size()));
    }

    ByteBuf copyTo(ByteBuf buffer) {
        if (pieceBytes > 0) {
            pieces.forEach(buffer::writeBytes);
        }
        return buffer.writeBytes(out.array(), 0, out.size());
    }

    @Override
    public String toString() {
        return pieces.stream().map(piece -> new String(piece, US_ASCII)).collect(joining()) + out;
    }

    private TextBuffer start(Name name) {
        Snippet text = needsComma ? name.asLater : name.asFirst;
        needsComma = true;
        return out.put(text);
    }

    private Json quote(String value) {
        for (int i = 0; i < value.length(); i++) {
            if (needsEscape(value.charAt(i))) {
                return quoteWithEscapes(value);
            }
        }
        out.quoted(value);
        return this;
    }

    private Json quoteWithEscapes(String value) {
        out.put('"');
        for (int i = 0; i < value.length(); i++) {
            char next = value.charAt(i);
            if (needsEscape(next)) {
                out.put('\\').put('u');
                for (int shift = 12; shift >= 0; shift -= 4) {
                    out.put(Character.forDigit(next >> shift & 15, 16));
                }
            } else {
                out.put(next);
            }
        }
        out.put('"');
        return this;
    }

    private static boolean needsEscape(char next) {
        return next < ' ' || next > '~' || next == '"' || next == '\\' || next == '<';
    }

    private Json open(char bracket) {
        separate().put(bracket);
        needsComma = false;
        return this;
    }

    private Json close(char bracket) {
        out.put(bracket);
        needsComma = true;
        if (out.size() > MOST_BUFFERED_BYTES) {
            moveToPieces();
        }
        return this;
    }

    private void moveToPieces() {
        for (int from = 0; from < out.size(); from += PIECE_BYTES) {
            pieces.add(Arrays.copyOfRange(out.array(), from, Math.min(from + PIECE_BYTES, out.size())));
        }
        pieceBytes += out.size();
        out.clear();
    }

    private TextBuffer separate() {
        if (needsComma) {
            out.put(',');
        }
        needsComma = true;
        return out;
    }
}
