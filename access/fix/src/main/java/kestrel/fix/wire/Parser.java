package kestrel.fix.wire;

import com.paritytrading.philadelphia.fix44.FIX44Tags;
import java.nio.ByteBuffer;
import kestrel.fix.wire.InvalidField.Fault;
import kestrel.protocol.Bytes;
import org.jspecify.annotations.Nullable;

/**
 * Splits a frame into its fields. Philadelphia's parser will not do: it takes any byte of a tag for a digit, and knows
 * nothing of data fields, which may hold any byte.
 */
final class Parser {
    private static final int MAX_TAG_DIGITS = 9;
    private static final int BEFORE_MSG_TYPE = 2;
    private static final long LOW_BITS = 0x0101_0101_0101_0101L;
    private static final long HIGH_BITS = LOW_BITS << 7;

    private final Fields fields = new Fields();
    private final Value scratch = new Value();
    private int messageStart;
    private int mostFields;

    /** Null if the message is garbled: its checksum is wrong, or its third field is not MsgType. */
    @Nullable
    Fields parse(ByteBuffer frame, @Nullable Shapes shapes) {
        byte[] bytes = frame.array();
        int start = frame.arrayOffset() + frame.position();
        int limit = start + frame.remaining();
        int end = limit - Framer.CHECKSUM_BYTES;
        if (!hasRightChecksum(bytes, start, end)) {
            return null;
        }
        int at = start;
        for (int i = 0; i < BEFORE_MSG_TYPE; i++) {
            at = endOfField(bytes, at) + 1;
        }
        if (bytes[at] != '3' || bytes[at + 1] != '5' || bytes[at + 2] != '=') {
            return null;
        }
        fields.clear();
        if (shapes != null && shapes.parse(bytes, at, end, fields)) {
            fields.markValidated();
            return fields;
        }
        fields.clear();
        messageStart = start;
        mostFields = Framer.isOfQuotes(bytes[at + 3], bytes[at + 4]) ? Wire.MAX_QUOTE_FIELDS : Wire.MAX_FIELDS;
        while (at < end) {
            at = readField(bytes, at, end) + 1;
        }
        return fields;
    }

    /** Returns false, and says nothing of the message, unless it is whole, sound and usual. It must have a {@link Framer#endOfPlain}. */
    boolean parseUsual(byte[] bytes, int start, int limit, Shapes shapes, UsualMessage into) {
        int end = limit - Framer.CHECKSUM_BYTES;
        int body = endOfField(bytes, start + Framer.PREFIX.length) + 1;
        return shapes.parseUsual(bytes, body, end, into, scratch, fields)
                && into.finish(fields.timestamps)
                && hasRightChecksum(bytes, start, end);
    }

    /** Returns where the field's delimiter is. A defect does not end the reading, since a Reject needs the MsgSeqNum. */
    private int readField(byte[] bytes, int start, int limit) {
        int equals = start;
        int digitsSoFar = 0;
        for (int digit; (digit = bytes[equals] - '0') >= 0 && digit <= 9; equals++) {
            digitsSoFar = digitsSoFar * 10 + digit;
        }
        boolean isNumber = bytes[equals] == '=' && equals > start;
        while (bytes[equals] != '=' && bytes[equals] != Framer.SOH) {
            equals++;
        }
        if (bytes[equals] == Framer.SOH) {
            fields.noteDefect(fields.tagAt(fields.count() - 1), Fault.DELIMITER);
            return equals;
        }
        int end = endOfField(bytes, equals);
        int tag = !isNumber || bytes[start] == '0' || equals - start > MAX_TAG_DIGITS ? -1 : digitsSoFar;
        if (tag < 0) {
            fields.noteDefect(InvalidField.NO_TAG, Fault.BAD_TAG);
            return end;
        }
        int lengthTag = lengthTagOf(tag);
        if (lengthTag != 0) {
            end = endOfData(bytes, equals + 1, limit, lengthTag, end);
        }
        if (fields.count() == mostFields || end - equals - 1 > Wire.MAX_VALUE_BYTES) {
            throw new Oversized(
                    "a message has at most " + mostFields + " fields, of at most " + Wire.MAX_VALUE_BYTES + " bytes",
                    bytes,
                    messageStart,
                    limit);
        }
        fields.add(tag).wrap(bytes, equals + 1, end);
        return end;
    }

    private int endOfData(byte[] bytes, int start, int limit, int lengthTag, int firstDelimiter) {
        int last = fields.count() - 1;
        if (fields.tagAt(last) != lengthTag) {
            fields.noteDefect(lengthTag, Fault.MISSING);
            return firstDelimiter;
        }
        long length = Fields.parse(fields.valueAt(last));
        if (length < 0 || length >= limit - start || bytes[start + (int) length] != Framer.SOH) {
            fields.noteDefect(lengthTag, length < 0 ? Fault.FORMAT : Fault.VALUE);
            return firstDelimiter;
        }
        return start + (int) length;
    }

    /** {@code end} is where the CheckSum field starts. */
    private static boolean hasRightChecksum(byte[] bytes, int start, int end) {
        return Bytes.getLong(bytes, end - 1) >>> Byte.SIZE == Wire.trailerOf(bytes, start, end);
    }

    /** It looks at eight bytes at a time, and may so look into the checksum, which follows every field. */
    static int endOfField(byte[] bytes, int from) {
        for (int at = from; ; at += Long.BYTES) {
            long zeroAtDelimiter = Bytes.getLong(bytes, at) ^ LOW_BITS;
            long found = (zeroAtDelimiter - LOW_BITS) & ~zeroAtDelimiter & HIGH_BITS;
            if (found != 0) {
                return at + Long.numberOfTrailingZeros(found) / Byte.SIZE;
            }
        }
    }

    /** Zero unless the tag is a data field's, which follows its length. */
    static int lengthTagOf(int tag) {
        return switch (tag) {
            case FIX44Tags.Signature -> FIX44Tags.SignatureLength;
            case FIX44Tags.SecureData,
                    FIX44Tags.RawData,
                    FIX44Tags.XmlData,
                    FIX44Tags.EncodedIssuer,
                    FIX44Tags.EncodedSecurityDesc,
                    FIX44Tags.EncodedListExecInst,
                    FIX44Tags.EncodedText,
                    FIX44Tags.EncodedSubject,
                    FIX44Tags.EncodedHeadline,
                    FIX44Tags.EncodedAllocText,
                    FIX44Tags.EncodedUnderlyingIssuer,
                    FIX44Tags.EncodedUnderlyingSecurityDesc,
                    FIX44Tags.EncodedListStatusText,
                    FIX44Tags.EncodedLegIssuer,
                    FIX44Tags.EncodedLegSecurityDesc -> tag - 1;
            default -> 0;
        };
    }
}
