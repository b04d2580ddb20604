package kestrel.fix.wire;

import com.paritytrading.philadelphia.fix44.FIX44MsgTypes;
import com.paritytrading.philadelphia.fix44.FIX44Tags;
import java.util.Arrays;
import kestrel.fix.wire.InvalidField.Fault;
import org.jspecify.annotations.Nullable;

/** A received message, until the next is parsed. A reading throws {@link InvalidField} unless the field is sound. */
public final class Fields {
    /** Stands for a type of more than one character. */
    public static final char LONG_TYPE = 0;

    static final int INDEXED_TAGS = 10_000;
    private static final int MAX_DIGITS = 19;

    /** By tag: one more than the index of its first field, and negative if it has others. */
    private final short[] places = new short[INDEXED_TAGS];

    private final int[] tags = new int[Wire.MAX_QUOTE_FIELDS];
    private final Value[] values = new Value[Wire.MAX_QUOTE_FIELDS];
    final Timestamps timestamps = new Timestamps();
    private int count;
    private boolean validated;
    private @Nullable InvalidField defect;

    Fields() {
        Arrays.setAll(values, _ -> new Value());
    }

    void clear() {
        while (count > 0) {
            int tag = tags[--count];
            places[tag < INDEXED_TAGS ? tag : 0] = 0;
        }
        defect = null;
        validated = false;
    }

    Value add(int tag) {
        if (tag < INDEXED_TAGS) {
            places[tag] = (short) (places[tag] == 0 ? count + 1 : -Math.abs(places[tag]));
        }
        tags[count] = tag;
        return values[count++];
    }

    void markValidated() {
        validated = true;
    }

    /** Whether it was validated as it was parsed. */
    boolean isValidated() {
        return validated;
    }

    void noteDefect(int tag, Fault fault) {
        defect = defect == null ? new InvalidField(tag, fault) : defect;
    }

    void requireNoDefect() {
        if (defect != null) {
            throw defect;
        }
    }

    /** From MsgType on, without CheckSum. */
    public int count() {
        return count;
    }

    public int tagAt(int index) {
        return tags[index];
    }

    public Value valueAt(int index) {
        return values[index];
    }

    boolean isRepeated(int tag) {
        return places[tag] < 0;
    }

    /** Never throws. */
    public char type() {
        return values[0].length() == 1 ? values[0].charAt(0) : LONG_TYPE;
    }

    /** As {@link #text} of MsgType. The usual ones are constants, which saves making and hashing them. */
    public String typeText() {
        return switch (isRepeated(FIX44Tags.MsgType) ? LONG_TYPE : type()) {
            case FIX44MsgTypes.NewOrderSingle -> "D";
            case FIX44MsgTypes.OrderCancelRequest -> "F";
            case FIX44MsgTypes.OrderCancelReplaceRequest -> "G";
            default -> text(FIX44Tags.MsgType);
        };
    }

    /** The tag's first value, or an empty one. It never throws, and so serves to answer a message that is not sound. */
    public CharSequence asSent(int tag) {
        return has(tag) ? values[Math.abs(places[tag]) - 1] : "";
    }

    public boolean has(int tag) {
        return places[tag] != 0;
    }

    public Value value(int tag) {
        int place = places[tag];
        if (place <= 0) {
            throw new InvalidField(tag, place < 0 ? Fault.REPEATED : Fault.MISSING);
        }
        Value value = values[place - 1];
        if (value.isEmpty()) {
            throw new InvalidField(tag, Fault.EMPTY);
        }
        return value;
    }

    public String text(int tag) {
        return value(tag).toString();
    }

    public String text(int tag, String absent) {
        return has(tag) ? text(tag) : absent;
    }

    /** One of the characters in {@code allowed}. */
    public char choice(int tag, String allowed) {
        Value value = value(tag);
        if (value.length() != 1 || allowed.indexOf(value.charAt(0)) < 0) {
            throw new InvalidField(tag, Fault.VALUE);
        }
        return value.charAt(0);
    }

    /** False if absent. */
    public boolean flag(int tag) {
        return has(tag) && choice(tag, "YN") == 'Y';
    }

    public long number(int tag, long least, long most) {
        Value value = value(tag);
        long number = parse(value);
        if (number < 0) {
            throw new InvalidField(tag, Fault.FORMAT);
        }
        if (number < least || number > most) {
            throw new InvalidField(tag, Fault.VALUE);
        }
        return number;
    }

    /** The number that these digits make, or a negative one if they are not digits or exceed 63 bits. */
    public static long parse(CharSequence digits) {
        // Nineteen digits fit in 64 bits, so too large a number comes out negative.
        return digits.isEmpty() || digits.length() > MAX_DIGITS ? -1 : digits(digits, 0, digits.length());
    }

    /** A UTCTimestamp, in microseconds since the Unix epoch. */
    public long micros(int tag) {
        long micros = timestamps.micros(value(tag));
        if (micros == Timestamps.INVALID) {
            throw new InvalidField(tag, Fault.FORMAT);
        }
        return micros;
    }

    boolean isTimestamp(Value time) {
        return timestamps.micros(time) != Timestamps.INVALID;
    }

    static long digits(CharSequence text, int from, int to) {
        long number = 0;
        for (int i = from; i < to; i++) {
            int digit = text.charAt(i) - '0';
            if (digit < 0 || digit > 9) {
                return -1;
            }
            number = number * 10 + digit;
        }
        return number;
    }
}
