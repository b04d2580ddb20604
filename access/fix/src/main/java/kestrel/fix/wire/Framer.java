package kestrel.fix.wire;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import kestrel.protocol.Bytes;
import kestrel.protocol.Encoder;
import kestrel.protocol.MalformedException;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a connection's bytes into messages. As the standard asks, garbled bytes are skipped up to the start of the next
 * message, whose number then shows the gap.
 */
public final class Framer {
    public static final int MAX_BODY_BYTES = 4096;
    /** Of a MassQuote or a QuoteCancel. */
    public static final int MAX_QUOTE_BYTES = 48 << 10;

    static final byte SOH = 1;
    static final int CHECKSUM_BYTES = 7;

    private static final byte[] ANY_VERSION = ascii("8=FIX");
    private static final byte[] VERSION = ascii("8=FIX.4.4\u0001");
    static final byte[] PREFIX = ascii("8=FIX.4.4\u00019=");
    private static final long PREFIX_HEAD = Bytes.getLong(PREFIX, 0);
    private static final long PREFIX_TAIL = Bytes.getLong(PREFIX, PREFIX.length - Long.BYTES);
    private static final int TRAILER = Bytes.getInt(ascii("\u000110="), 0);

    /** Some engines pad BodyLength with zeros, to a width that they fix in advance. */
    private static final int PLAIN_LENGTH_DIGITS = 7;

    private static final int MAX_LENGTH_DIGITS = 9;
    private static final int NONE = -1;

    private final Encoder bytes = new Encoder();
    private ByteBuffer view = ByteBuffer.wrap(bytes.array());
    private int start;
    private int searched;
    private boolean skipping;
    private boolean garbled;
    /** Whether a message has been taken. A connection's first must be a Logon, so only a client with a key can send a long one. */
    private boolean hasBegun;

    public void add(ByteBuf more) {
        int left = waitingBytes();
        System.arraycopy(bytes.array(), start, bytes.array(), 0, left);
        bytes.rewind(left);
        searched = Math.max(0, searched - start);
        start = 0;
        int length = more.readableBytes();
        int at = bytes.reserve(length);
        more.readBytes(bytes.array(), at, length);
    }

    public int waitingBytes() {
        return bytes.size() - start;
    }

    /** Whether any byte has been skipped so far. */
    public boolean hasSkipped() {
        return garbled;
    }

    /**
     * The next whole message, valid until the next call of any method, or null for now.
     *
     * @throws MalformedException for a message of another FIX version
     * @throws Oversized for one that really is too long
     */
    public @Nullable ByteBuffer next() {
        while (start < bytes.size()) {
            if (!mayStartWith(start, PREFIX)) {
                if (!skipping && mayStartWith(start, ANY_VERSION) && !mayStartWith(start, VERSION)) {
                    throw new MalformedException("BeginString must be FIX.4.4");
                }
                skip();
                continue;
            }
            int end = findEnd();
            if (end == NONE) {
                return null;
            }
            if (end > start) {
                return take(end);
            }
            skip();
        }
        return null;
    }

    /** Goes past the next message, which has been read where it lies. */
    public void pass(UsualMessage message) {
        passTo(message.end);
    }

    byte[] array() {
        return bytes.array();
    }

    /** Where the next message starts in the {@link #array}. */
    int position() {
        return start;
    }

    /** The end of a whole message of the usual length that starts here, as {@link #next} would find it. For anything else it is the start. */
    int endOfPlain(int from) {
        byte[] array = bytes.array();
        int at = from + PREFIX.length;
        if (bytes.size() - at <= PLAIN_LENGTH_DIGITS
                || Bytes.getLong(array, from) != PREFIX_HEAD
                || Bytes.getLong(array, at - Long.BYTES) != PREFIX_TAIL) {
            return from;
        }
        int length = 0;
        for (int limit = at + PLAIN_LENGTH_DIGITS; at < limit && array[at] >= '0' && array[at] <= '9'; at++) {
            length = length * 10 + array[at] - '0';
        }
        int end = at + 1 + length + CHECKSUM_BYTES;
        return array[at] == SOH
                        && length <= MAX_BODY_BYTES
                        && end <= bytes.size()
                        && isTrailer(end - CHECKSUM_BYTES - 1)
                ? end
                : from;
    }

    /**
     * For when the rest of a message does not come. Returns true, and skips it, if it has ended although its BodyLength
     * says otherwise.
     */
    public boolean skipIfEnded() {
        boolean ended = skipping || findTrailer(start) != NONE;
        if (ended && waitingBytes() > 0) {
            skip();
        }
        return ended;
    }

    /** The end of the message, or its start if it is garbled, or {@link #NONE} if it is too early to say. */
    private int findEnd() {
        byte[] array = bytes.array();
        int firstDigit = start + PREFIX.length;
        int length = 0;
        for (int at = firstDigit; at < bytes.size(); at++) {
            if (array[at] == SOH) {
                return length > MAX_BODY_BYTES && !mayBeLongQuote(at + 1, length)
                        ? judgeOversized(at)
                        : checkEnd(at + 1 + length + CHECKSUM_BYTES);
            }
            if (array[at] < '0' || array[at] > '9' || at - firstDigit == MAX_LENGTH_DIGITS) {
                return start;
            }
            length = length * 10 + array[at] - '0';
        }
        return NONE;
    }

    /** Takes the two bytes after {@code 35=}. */
    static boolean isOfQuotes(byte type, byte next) {
        return (type == 'i' || type == 'Z') && next == SOH;
    }

    private boolean mayBeLongQuote(int body, int length) {
        return hasBegun
                && length <= MAX_QUOTE_BYTES
                && (bytes.size() <= body + 4 || isOfQuotes(bytes.array()[body + 3], bytes.array()[body + 4]));
    }

    /** A message that is too long would come again with every resend, so it cannot be skipped in silence. */
    private int judgeOversized(int lengthEnd) {
        int end = findTrailer(lengthEnd);
        int limit = lengthEnd + 1 + MAX_BODY_BYTES + CHECKSUM_BYTES;
        if (end == NONE ? bytes.size() >= limit : end > limit) {
            skip();
            throw new Oversized(
                    "a message's body has at most " + MAX_BODY_BYTES + " bytes, or a MassQuote's " + MAX_QUOTE_BYTES,
                    bytes.array(),
                    lengthEnd,
                    limit);
        }
        return end == NONE ? NONE : start;
    }

    private int checkEnd(int end) {
        if (end <= bytes.size()) {
            return isTrailer(end - CHECKSUM_BYTES - 1) ? end : start;
        }
        // Too large a BodyLength must not hold up the messages that follow.
        int early = findTrailer(start);
        return early != NONE && bytes.size() - early >= PREFIX.length && mayStartWith(early, PREFIX) ? start : NONE;
    }

    /** Where the first whole CheckSum field ends. No byte is searched twice, however many false starts precede it. */
    private int findTrailer(int from) {
        for (searched = Math.max(searched, from); searched + CHECKSUM_BYTES < bytes.size(); searched++) {
            if (isTrailer(searched)) {
                return searched + CHECKSUM_BYTES + 1;
            }
        }
        return NONE;
    }

    private boolean isTrailer(int at) {
        return bytes.array()[at + CHECKSUM_BYTES] == SOH && Bytes.getInt(bytes.array(), at) == TRAILER;
    }

    private boolean mayStartWith(int at, byte[] text) {
        int known = Math.min(text.length, bytes.size() - at);
        return Arrays.equals(bytes.array(), at, at + known, text, 0, known);
    }

    private void skip() {
        start++;
        skipping = true;
        garbled = true;
    }

    private ByteBuffer take(int end) {
        if (view.capacity() != bytes.array().length) {
            view = ByteBuffer.wrap(bytes.array());
        }
        view.limit(end).position(start);
        passTo(end);
        return view;
    }

    private void passTo(int end) {
        start = end;
        hasBegun = true;
        skipping = false;
    }

    private static byte[] ascii(String text) {
        return text.getBytes(StandardCharsets.US_ASCII);
    }
}
