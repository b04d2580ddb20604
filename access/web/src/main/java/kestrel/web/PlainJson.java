package kestrel.web;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads the usual message or body: flat objects of known fields, whose values are whole numbers, flags or ASCII strings with no
 * escapes. It gives up on anything else, which the general parser then reads or explains. That one makes a string of every name and value,
 * and at the peak their collection paused the gateway every second. One for each thread.
 */
final class PlainJson {
    private static final int MOST_DIGITS = 19;
    private static final int LENGTH_BITS = 16;
    private static final int FAILED = -1;
    private static final byte[][] FLAGS = {"true".getBytes(US_ASCII), "false".getBytes(US_ASCII)};

    private final int[] spans = new int[Field.ALL.size()];
    private byte[] json = {};
    private int end;
    private int at;

    /** Where a value lies among its object's bytes. */
    static int startOf(int span) {
        return span >>> LENGTH_BITS;
    }

    static int lengthOf(int span) {
        return span & ((1 << LENGTH_BITS) - 1);
    }

    /** As {@link Fields#parse} for a batch, or null if the message is not plain. */
    @Nullable
    List<Fields> parse(byte[] message, int length) {
        json = message;
        end = length;
        at = 0;
        List<Fields> all = new ArrayList<>(1);
        boolean isList = take('[');
        do {
            Fields fields = readObject();
            if (fields == null) {
                return null;
            }
            all.add(fields);
        } while (isList && take(','));
        boolean isClosed = !isList || take(']');
        skipSpace();
        return isClosed && at == end ? all : null;
    }

    /** As {@link Fields#ofObject}, or null if the body is not plain. */
    @Nullable
    Fields parseObject(byte[] body) {
        json = body;
        end = body.length;
        at = 0;
        Fields fields = readObject();
        skipSpace();
        return at == end ? fields : null;
    }

    private @Nullable Fields readObject() {
        if (!take('{')) {
            return null;
        }
        int first = at;
        long present = 0;
        long unquoted = 0;
        do {
            int name = take('"') ? skipString() : FAILED;
            Field field = name == FAILED ? null : Vocabulary.field(json, name, at - 1);
            if (field == null
                    || field == Field.BIDS
                    || field == Field.ASKS
                    || (present & field.bit()) != 0
                    || !take(':')) {
                return null;
            }
            boolean isQuoted = take('"');
            boolean isFlag = !isQuoted && field == Field.RESENT;
            int value = isQuoted ? skipString() : isFlag ? skipFlag() : skipNumber();
            if (value == FAILED) {
                return null;
            }
            spans[field.ordinal()] = (value - first) << LENGTH_BITS | (at - (isQuoted ? 1 : 0) - value);
            present |= field.bit();
            unquoted |= isQuoted || isFlag ? 0 : field.bit();
        } while (take(','));
        if (!take('}')) {
            return null;
        }
        int[] own = new int[Long.bitCount(present)];
        long left = present;
        for (int i = 0; i < own.length; i++, left &= left - 1) {
            own[i] = spans[Long.numberOfTrailingZeros(left)];
        }
        return new Fields(Arrays.copyOfRange(json, first, at), own, present, unquoted);
    }

    /** From just after the opening quote. Returns where the text starts. */
    private int skipString() {
        int start = at;
        for (int i = start; i < end; i++) {
            byte next = json[i];
            if (next == '"') {
                at = i + 1;
                return start;
            }
            // The bytes of other characters are negative.
            if (next < ' ' || next == '\\') {
                break;
            }
        }
        return FAILED;
    }

    private int skipFlag() {
        int start = at;
        for (byte[] flag : FLAGS) {
            if (Arrays.equals(flag, 0, flag.length, json, start, Math.min(end, start + flag.length))) {
                at += flag.length;
                return start;
            }
        }
        return FAILED;
    }

    private int skipNumber() {
        int start = at;
        while (at < end && json[at] >= '0' && json[at] <= '9') {
            at++;
        }
        int digits = at - start;
        return digits == 0 || digits > MOST_DIGITS || (digits > 1 && json[start] == '0') ? FAILED : start;
    }

    private boolean take(char wanted) {
        skipSpace();
        boolean found = at < end && json[at] == wanted;
        at += found ? 1 : 0;
        return found;
    }

    private void skipSpace() {
        while (at < end
                && json[at] <= ' '
                && (json[at] == ' ' || json[at] == '\n' || json[at] == '\r' || json[at] == '\t')) {
            at++;
        }
    }
}
