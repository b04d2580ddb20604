package kestrel.web;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import kestrel.client.Amount;
import kestrel.client.TermsReader;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.json.JsonFactory;

/**
 * The fields of one request, from a flat JSON object or a query. Whatever is unknown, repeated, nested or of the wrong
 * kind throws a 400, since to guess at an order is worse than to refuse it.
 */
final class Fields implements TermsReader.Stated {
    private static final int MAX_NUMBER_CHARS = 100;
    private static final int MAX_NAME_CHARS = 100;
    private static final int EMPTY_BYTES = 64 + Integer.BYTES * Field.ALL.size();
    private static final int STRING_BYTES = 48;
    private static final JsonFactory JSON = JsonFactory.builder()
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxNumberLength(MAX_NUMBER_CHARS)
                    .maxNameLength(MAX_NAME_CHARS)
                    .build())
            .disable(JsonFactory.Feature.CHARSET_DETECTION)
            // Its table of names is shared by all clients, and one of them could fill it with names that collide.
            .disable(JsonFactory.Feature.CANONICALIZE_PROPERTY_NAMES)
            .build();

    private static final int SAFE_DIGITS = 18;
    private static final String[] NO_VALUES = {};
    private static final byte[] NO_SOURCE = {};
    private static final int[] NO_SPANS = {};

    static final Fields NONE = new Fields(NO_SOURCE, NO_SPANS, 0, 0);

    /** By field. It is empty if {@link PlainJson} has read them. */
    private final @Nullable String[] values;
    /** Otherwise these are the object's bytes, and where the value of each field that is present lies in them. */
    private final byte[] source;

    private final int[] spans;
    /** What is wrong with one operation of a stream. It fails in its turn, so that the error names it and spares the others. */
    private @Nullable String fault;

    private long present;
    private long unquoted;
    // A price and a quantity, by turns.
    private List<String> bids = List.of();
    private List<String> asks = List.of();
    private int heldBytes = EMPTY_BYTES;

    Fields() {
        values = new String[Field.ALL.size()];
        source = NO_SOURCE;
        spans = NO_SPANS;
    }

    Fields(byte[] source, int[] spans, long present, long unquoted) {
        this.source = source;
        this.spans = spans;
        this.present = present;
        this.unquoted = unquoted;
        values = NO_VALUES;
        heldBytes += source.length;
    }

    static Fields ofQuery(Map<String, List<String>> parameters) {
        Fields fields = new Fields();
        parameters.forEach((name, texts) -> texts.forEach(text -> fields.put(known(name), text)));
        return fields;
    }

    static Fields ofObject(byte[] json) {
        return parse(json, json.length, false).getFirst();
    }

    /** One object or, as a batch, an array of them. */
    static List<Fields> parse(byte[] json, int length, boolean batch) {
        try (JsonParser parser = JSON.createParser(ObjectReadContext.empty(), json, 0, length)) {
            List<Fields> all = new ArrayList<>(1);
            JsonToken first = parser.nextToken();
            if (batch && first == JsonToken.START_ARRAY) {
                while (parser.nextToken() != JsonToken.END_ARRAY) {
                    all.add(readObject(parser, batch));
                }
            } else {
                all.add(readObject(parser, batch));
            }
            if (parser.nextToken() != null) {
                throw HttpError.malformed("there is more after the JSON value");
            }
            return all;
        } catch (JacksonException e) {
            throw HttpError.malformed("this is not valid JSON: " + e.getOriginalMessage());
        }
    }

    void requireWellFormed() {
        if (fault != null) {
            throw HttpError.malformed(fault);
        }
    }

    void check(long required, long optional) {
        if ((required & ~present) != 0) {
            throw HttpError.malformed(Field.in(required & ~present).getFirst().word + " is missing");
        }
        refuse(~(required | optional), "this request");
    }

    void refuse(long fields, String what) {
        if (hasAny(fields)) {
            throw HttpError.malformed(Field.in(present & fields).getFirst().word + " does not go with " + what);
        }
    }

    /** About how much memory they take. */
    int heldBytes() {
        return heldBytes + (fault == null ? 0 : STRING_BYTES + Character.BYTES * fault.length());
    }

    boolean has(Field field) {
        return hasAny(field.bit());
    }

    @Override
    public boolean has(TermsReader.Part part) {
        return has(fieldOf(part));
    }

    @Override
    public Amount amount(TermsReader.Part part) {
        return amountOf(part == TermsReader.Part.TRAIL_BPS ? raw(Field.TRAIL_BPS) : text(fieldOf(part)));
    }

    /** Of {@code bids} or {@code asks}: a price and a quantity, by turns. */
    List<String> levels(Field field) {
        return field == Field.BIDS ? bids : asks;
    }

    static Amount amountOf(String text) {
        Amount amount = new Amount();
        if (!amount.parseSigned(text)) {
            throw HttpError.malformed("an amount must be a plain decimal string, like \"64000.5\"");
        }
        return amount;
    }

    boolean hasAny(long fields) {
        return (present & fields) != 0;
    }

    /** Writes the field back as it came, if it did. */
    void echo(Field field, Json out) {
        if (isNumber(field)) {
            out.name(field.word).literal(raw(field));
        } else if (has(field)) {
            out.text(field.word, raw(field));
        }
    }

    private boolean isNumber(Field field) {
        return (unquoted & field.bit()) != 0;
    }

    /** As it was written, whether a string or a number. */
    String raw(Field field) {
        if (isInSource(field)) {
            int span = spanOf(field);
            return Vocabulary.text(source, PlainJson.startOf(span), PlainJson.startOf(span) + PlainJson.lengthOf(span));
        }
        String value = has(field) ? values[field.ordinal()] : null;
        if (value == null) {
            throw HttpError.malformed(field.word + " is missing");
        }
        return value;
    }

    /** Amounts are taken this way too, since a JSON number has often been through floating point. */
    String text(Field field) {
        if (isNumber(field)) {
            throw HttpError.malformed(field.word + " must be a string");
        }
        return raw(field);
    }

    String text(Field field, String otherwise) {
        return has(field) ? text(field) : otherwise;
    }

    boolean flag(Field field) {
        return switch (has(field) ? raw(field) : "false") {
            case "true" -> true;
            case "false" -> false;
            default -> throw HttpError.malformed(field.word + " must be true or false");
        };
    }

    /** Of a bounded length, since it is kept until its request is answered. */
    String pairName() {
        String name = text(Field.PAIR, "");
        return name.substring(0, Math.min(name.length(), MAX_NAME_CHARS));
    }

    /** Also from a string, for languages whose numbers have fewer than 63 bits. */
    long count(Field field) {
        int span = isInSource(field) && isNumber(field) ? spanOf(field) : 0;
        if (span == 0 || PlainJson.lengthOf(span) > SAFE_DIGITS) {
            return count(field, raw(field));
        }
        long value = 0;
        for (int at = PlainJson.startOf(span), left = PlainJson.lengthOf(span); left > 0; at++, left--) {
            value = value * 10 + (source[at] - '0');
        }
        return value;
    }

    long count(Field field, long least, long most, long otherwise) {
        long value = has(field) ? count(field) : otherwise;
        if (value < least || value > most) {
            throw HttpError.malformed(field.word + " must be from " + least + " to " + most);
        }
        return value;
    }

    static long count(Field field, String text) {
        try {
            if (isDigits(text)) {
                return Long.parseLong(text);
            }
        } catch (NumberFormatException _) {
            // Too large, which the message covers.
        }
        throw HttpError.malformed(field.word + " must be a whole number from 0 to 2^63 - 1");
    }

    /** Microseconds since the Unix epoch, or zero if absent. Zero itself, which means none inside, counts as long ago. */
    long micros(Field field) {
        if (!has(field)) {
            return 0;
        }
        String text = raw(field);
        try {
            return Math.max(
                    1,
                    isDigits(text)
                            ? count(field)
                            : ChronoUnit.MICROS.between(Instant.EPOCH, OffsetDateTime.parse(text)));
        } catch (DateTimeException | ArithmeticException _) {
            throw HttpError.malformed(field.word + " must be microseconds since 1970, or like 2030-01-31T12:00:00Z");
        }
    }

    <E extends Enum<E>> E choice(Field field, List<E> constants, E otherwise) {
        if (!has(field)) {
            return otherwise;
        }
        int index = field.choices().indexOf(text(field));
        if (index < 0) {
            throw HttpError.malformed(field.word + " must be one of " + String.join(", ", field.choices()));
        }
        return constants.get(index);
    }

    private boolean isInSource(Field field) {
        return spans.length > 0 && has(field);
    }

    private int spanOf(Field field) {
        return spans[Long.bitCount(present & (field.bit() - 1))];
    }

    private static Field fieldOf(TermsReader.Part part) {
        return switch (part) {
            case PRICE -> Field.PRICE;
            case STOP_PRICE -> Field.STOP_PRICE;
            case DISPLAY_QUANTITY -> Field.DISPLAY_QUANTITY;
            case TRAIL -> Field.TRAIL;
            case TRAIL_BPS -> Field.TRAIL_BPS;
            case STOP_LIMIT_PRICE -> Field.STOP_LIMIT_PRICE;
            case QUANTITY -> Field.QUANTITY;
            case VALUE -> Field.VALUE;
            case MAX_SPEND -> Field.MAX_SPEND;
        };
    }

    private static boolean isDigits(String text) {
        for (int i = 0; i < text.length(); i++) {
            if (text.charAt(i) < '0' || text.charAt(i) > '9') {
                return false;
            }
        }
        return !text.isEmpty();
    }

    private static Fields readObject(JsonParser parser, boolean batch) {
        if (parser.currentToken() != JsonToken.START_OBJECT) {
            throw HttpError.malformed("a request is a JSON object");
        }
        Fields fields = new Fields();
        for (String name = parser.nextName(); name != null; name = parser.nextName()) {
            JsonToken token = parser.nextToken();
            try {
                fields.take(name, token, parser);
            } catch (HttpError e) {
                if (!batch) {
                    throw e;
                }
                fields.fault = fields.fault == null ? e.getMessage() : fields.fault;
                parser.skipChildren();
            }
        }
        return fields;
    }

    private void take(String name, JsonToken token, JsonParser parser) {
        Field field = known(name);
        if (field == Field.BIDS && token != JsonToken.VALUE_NULL) {
            bids = readLevels(field, parser);
        } else if (field == Field.ASKS && token != JsonToken.VALUE_NULL) {
            asks = readLevels(field, parser);
        } else if (token == JsonToken.VALUE_STRING || token.isNumeric()) {
            put(field, parser.getString());
            unquoted |= token.isNumeric() ? field.bit() : 0;
        } else if (token.isBoolean() && field == Field.RESENT) {
            put(field, parser.getString());
        } else if (token != JsonToken.VALUE_NULL) {
            throw HttpError.malformed(name + " must be a string or a number");
        }
    }

    /** It takes the whole value even if that is malformed, so that a stream's next operation can be read. */
    private List<String> readLevels(Field field, JsonParser parser) {
        List<String> texts = new ArrayList<>();
        boolean isList = parser.currentToken() == JsonToken.START_ARRAY;
        boolean isSound = isList;
        while (isList && parser.nextToken() != JsonToken.END_ARRAY) {
            isSound &= readLevel(parser, texts);
        }
        if (!isSound) {
            throw HttpError.malformed(
                    field.word + " must be a list of prices and quantities, like [[\"99.5\", \"2\"]]");
        }
        put(field, "");
        return texts;
    }

    private boolean readLevel(JsonParser parser, List<String> texts) {
        if (parser.currentToken() != JsonToken.START_ARRAY) {
            parser.skipChildren();
            return false;
        }
        int before = texts.size();
        int count = 0;
        for (; parser.nextToken() != JsonToken.END_ARRAY; count++) {
            if (parser.currentToken() == JsonToken.VALUE_STRING) {
                texts.add(parser.getString());
                heldBytes += STRING_BYTES + Character.BYTES * texts.getLast().length();
            }
            parser.skipChildren();
        }
        return count == 2 && texts.size() == before + 2;
    }

    private static Field known(String name) {
        Field field = Field.named(name);
        if (field == null) {
            throw HttpError.malformed("unknown field " + name);
        }
        return field;
    }

    private void put(Field field, String value) {
        if (has(field)) {
            throw HttpError.malformed(field.word + " is given twice");
        }
        present |= field.bit();
        values[field.ordinal()] = value;
        heldBytes += STRING_BYTES + Character.BYTES * value.length();
    }
}
