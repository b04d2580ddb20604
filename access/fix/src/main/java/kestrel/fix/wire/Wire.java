package kestrel.fix.wire;

import com.paritytrading.philadelphia.fix44.FIX44Tags;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.stream.IntStream;
import kestrel.client.Step;
import kestrel.client.TextBuffer;
import kestrel.protocol.Bytes;
import org.jspecify.annotations.Nullable;

/** One thread's engine, shared by its connections: it parses one message at a time, and writes one at a time. */
public final class Wire {
    public static final int MAX_FIELDS = 100;
    /** Of a MassQuote or a QuoteCancel. */
    public static final int MAX_QUOTE_FIELDS = 4096;

    public static final int MAX_VALUE_BYTES = 511;

    /** By tag, the delimiter that ends the field before, the tag and its equals sign, from the lowest byte up. */
    private static final long[] OPENINGS =
            IntStream.range(0, Fields.INDEXED_TAGS).mapToLong(Wire::opening).toArray();

    private final Parser parser = new Parser();
    private final TextBuffer head = new TextBuffer(32);
    /** From the delimiter that follows BodyLength. */
    private final TextBuffer body = new TextBuffer(Framer.MAX_BODY_BYTES);

    private final TextBuffer text = new TextBuffer(MAX_VALUE_BYTES);
    private final Timestamps sendingTime = new Timestamps();
    private final Timestamps otherTime = new Timestamps();

    /**
     * Null if the message is garbled. Takes what a {@link Framer} gave, and does not consume it.
     *
     * @throws Oversized if there are too many fields, or one is too long
     */
    public @Nullable Fields parse(ByteBuffer frame) {
        return parser.parse(frame, null);
    }

    /** The same, but quicker for a message whose shape its connection has sent before. */
    public @Nullable Fields parse(ByteBuffer frame, Shapes shapes) {
        return parser.parse(frame, shapes);
    }

    /** Starts a message with its standard header. */
    public Wire begin(String sender, String target, String type, long seq, long nowMillis) {
        body.clear();
        return put(FIX44Tags.MsgType, type)
                .put(FIX44Tags.SenderCompID, sender)
                .put(FIX44Tags.TargetCompID, target)
                .put(FIX44Tags.MsgSeqNum, seq)
                .put(FIX44Tags.SendingTime, sendingTime.text(nowMillis));
    }

    /** Each character stands for one byte, as in a {@link Value}. */
    public Wire put(int tag, String value) {
        field(tag).ascii(value);
        return this;
    }

    public Wire put(int tag, char value) {
        field(tag).put(value);
        return this;
    }

    public Wire put(int tag, long value) {
        field(tag).number(value);
        return this;
    }

    /** A number of ticks, lots or units, as the exact decimal that it stands for. */
    public Wire put(int tag, long count, Step step) {
        field(tag).multiple(count, step);
        return this;
    }

    /** An empty buffer, in which to make a value for {@link #put(int, TextBuffer)}. */
    public TextBuffer text() {
        return text.clear();
    }

    public Wire put(int tag, TextBuffer value) {
        field(tag).bytes(value.array(), value.size());
        return this;
    }

    public Wire putTime(int tag, long epochMillis) {
        return put(tag, otherTime.text(epochMillis));
    }

    /** Frames the message, and adds it to {@code to}. */
    public void end(ByteBuf to) {
        body.put(Framer.SOH);
        head.clear().bytes(Framer.PREFIX, Framer.PREFIX.length).number(body.size() - 1);
        int sum = (checksum(head.array(), 0, head.size()) + checksum(body.array(), 0, body.size())) & 0xFF;
        body.put('1').put('0').put('=');
        body.put('0' + sum / 100).put('0' + sum / 10 % 10).put('0' + sum % 10).put(Framer.SOH);
        to.writeBytes(head.array(), 0, head.size()).writeBytes(body.array(), 0, body.size());
    }

    /** The sum of the bytes modulo 256. Eight are added at a time, in four lanes that never carry into each other. */
    static int checksum(byte[] bytes, int from, int to) {
        long everyOtherByte = 0x00FF_00FF_00FF_00FFL;
        long lanes = 0;
        int at = from;
        for (; at + Long.BYTES <= to; at += Long.BYTES) {
            long eight = Bytes.getLong(bytes, at);
            lanes = (lanes + (eight & everyOtherByte) + (eight >>> Byte.SIZE & everyOtherByte)) & everyOtherByte;
        }
        int sum = (int) (lanes + (lanes >>> 16) + (lanes >>> 32) + (lanes >>> 48));
        for (; at < to; at++) {
            sum += bytes[at];
        }
        return sum & 0xFF;
    }

    private TextBuffer field(int tag) {
        return body.packed(OPENINGS[tag]);
    }

    private static long opening(int tag) {
        byte[] bytes = ("\u0001" + tag + "=").getBytes(StandardCharsets.US_ASCII);
        return Bytes.getLong(Arrays.copyOf(bytes, Long.BYTES), 0);
    }
}
