package kestrel.fix.wire;

import com.paritytrading.philadelphia.fix44.FIX44Tags;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import kestrel.client.Step;
import kestrel.client.TextBuffer;
import kestrel.protocol.Bytes;
import org.jspecify.annotations.Nullable;

/**
 * The FIX parser and message writer of one thread, shared by its connections so that each needs no buffers of its own.
 * It parses one message at a time, and writes one at a time.
 */
public final class Wire {
    public static final int MAX_FIELDS = 100;
    /** Of a MassQuote or a QuoteCancel. */
    public static final int MAX_QUOTE_FIELDS = 4096;

    public static final int MAX_VALUE_BYTES = 511;

    /** By tag, the delimiter that ends the field before, the tag and its equals sign, from the lowest byte up. */
    private static final long[] OPENINGS =
            IntStream.range(0, Fields.INDEXED_TAGS).mapToLong(Wire::opening).toArray();

    /** Room before the body for BeginString and BodyLength, which are written last. */
    private static final byte[] HEAD_ROOM = new byte[Framer.PREFIX.length + 9];

    private static final long EVERY_OTHER_BYTE = 0x00FF_00FF_00FF_00FFL;

    /** So many bytes can be added before a lane of 16 bits carries into the next. */
    private static final int BYTES_PER_SUM = 127 * Long.BYTES;

    /** The CheckSum field with the digits 000, from the lowest byte up. */
    private static final long TRAILER = 0x01_3030_303D_3031L;

    /** By checksum. */
    private static final long[] TRAILERS = LongStream.range(0, 256)
            .map(sum -> TRAILER + ((sum / 100) << 24 | (sum / 10 % 10) << 32 | (sum % 10) << 40))
            .toArray();

    private final Parser parser = new Parser();
    private @Nullable UsualRun usualRun;

    /** After its {@link #HEAD_ROOM}, from the delimiter that follows BodyLength. */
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

    public UsualRun usualRun() {
        if (usualRun == null) {
            usualRun = new UsualRun(parser);
        }
        return usualRun;
    }

    /** Starts a message with its standard header. */
    public Wire begin(String sender, String target, String type, long seq, long nowMillis) {
        body.clear().bytes(HEAD_ROOM, HEAD_ROOM.length);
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
        var _ = count == 0 ? field(tag).put('0') : field(tag).multiple(count, step);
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

    public Wire put(int tag, byte[] value, int length) {
        field(tag).bytes(value, length);
        return this;
    }

    public Wire putTime(int tag, long epochMillis) {
        return put(tag, otherTime.text(epochMillis));
    }

    /** Frames the message, and adds it to {@code to}. */
    public void end(ByteBuf to) {
        byte[] bytes = body.put(Framer.SOH).array();
        int start = HEAD_ROOM.length;
        for (int length = body.size() - start - 1; length > 0; length /= 10) {
            bytes[--start] = (byte) ('0' + length % 10);
        }
        start -= Framer.PREFIX.length;
        System.arraycopy(Framer.PREFIX, 0, bytes, start, Framer.PREFIX.length);
        body.packed(trailerOf(bytes, start, body.size()));
        to.writeBytes(body.array(), start, body.size() - start);
    }

    /** The CheckSum field that must follow these bytes, from the lowest byte up. */
    static long trailerOf(byte[] bytes, int from, int to) {
        return TRAILERS[checksum(bytes, from, to)];
    }

    /** The sum of at least eight bytes, modulo 256. Eight are added at a time, in four lanes. */
    static int checksum(byte[] bytes, int from, int to) {
        int rest = (to - from) % Long.BYTES;
        long lanes = rest == 0 ? 0 : inLanes(Bytes.getLong(bytes, from) << ((Long.BYTES - rest) * Byte.SIZE));
        for (int at = from + rest; at < to; ) {
            for (int limit = Math.min(to, at + BYTES_PER_SUM); at < limit; at += Long.BYTES) {
                lanes += inLanes(Bytes.getLong(bytes, at));
            }
            lanes &= EVERY_OTHER_BYTE;
        }
        return (int) (lanes + (lanes >>> 16) + (lanes >>> 32) + (lanes >>> 48)) & 0xFF;
    }

    private static long inLanes(long eight) {
        return (eight & EVERY_OTHER_BYTE) + (eight >>> Byte.SIZE & EVERY_OTHER_BYTE);
    }

    private TextBuffer field(int tag) {
        return body.packed(OPENINGS[tag]);
    }

    private static long opening(int tag) {
        byte[] bytes = ("\u0001" + tag + "=").getBytes(StandardCharsets.US_ASCII);
        return Bytes.getLong(Arrays.copyOf(bytes, Long.BYTES), 0);
    }
}
