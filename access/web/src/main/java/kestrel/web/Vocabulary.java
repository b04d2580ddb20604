package kestrel.web;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.Arrays;
import java.util.stream.Stream;
import kestrel.protocol.Words;
import org.jspecify.annotations.Nullable;

/** Finds the API's own words by their bytes, so that reading one makes no string. Clients add nothing to it, so they cannot make words collide. */
final class Vocabulary {
    private static final class Word {
        final String text;
        final byte[] bytes;
        final @Nullable Field field;

        Word(String text) {
            this.text = text;
            bytes = text.getBytes(ISO_8859_1);
            field = Field.named(text);
        }
    }

    private static final int SLOTS = 1024;
    private static final @Nullable Word[] WORDS = new Word[SLOTS];

    static {
        Stream.of(
                        Field.ALL.stream().map(field -> field.word),
                        Field.ALL.stream().flatMap(field -> field.choices().stream()),
                        Stream.of(Operation.values()).map(Words::of))
                .flatMap(words -> words)
                .map(Word::new)
                .forEach(word -> WORDS[slotOf(word.bytes, 0, word.bytes.length)] = word);
    }

    private Vocabulary() {}

    static @Nullable Field field(byte[] bytes, int from, int to) {
        Word word = WORDS[slotOf(bytes, from, to)];
        return word == null ? null : word.field;
    }

    /** The ASCII bytes as a string, which is new only if they are no word of the API. */
    static String text(byte[] bytes, int from, int to) {
        Word word = WORDS[slotOf(bytes, from, to)];
        return word == null ? new String(bytes, from, to - from, ISO_8859_1) : word.text;
    }

    /** The word's slot, or a free one. */
    private static int slotOf(byte[] bytes, int from, int to) {
        int slot = from == to ? 0 : ((to - from) * 31 + bytes[from]) * 31 + bytes[(from + to) / 2] * 7 + bytes[to - 1];
        for (Word word; (word = WORDS[slot & (SLOTS - 1)]) != null; slot++) {
            if (Arrays.equals(word.bytes, 0, word.bytes.length, bytes, from, to)) {
                break;
            }
        }
        return slot & (SLOTS - 1);
    }
}
