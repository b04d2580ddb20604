package kestrel.fix;

import com.paritytrading.philadelphia.fix44.FIX44MsgTypes;
import com.paritytrading.philadelphia.fix44.FIX44Tags;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.HexFormat;
import java.util.Locale;
import kestrel.fix.wire.Wire;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import org.jspecify.annotations.Nullable;

/** An outgoing message other than an {@link Execution}. These are few, so the session store holds their fields as text. */
final class PlainMessage {
    /** The types that a resend replaces by a gap fill. */
    private static final String SESSION_TYPES = "01245A";

    private static final DateTimeFormatter TIME =
            DateTimeFormatter.ofPattern("yyyyMMdd-HH:mm:ss.SSS", Locale.ROOT).withZone(ZoneOffset.UTC);

    private final String type;
    private final Encoder fields = new Encoder();

    PlainMessage(char type) {
        this(String.valueOf(type));
    }

    PlainMessage(String type) {
        this.type = type;
    }

    /** Leaves out an empty value, which FIX does not allow. */
    PlainMessage put(int tag, String value) {
        if (!value.isEmpty()) {
            fields.varint(tag).text(value.substring(0, Math.min(value.length(), Wire.MAX_VALUE_BYTES)));
        }
        return this;
    }

    PlainMessage put(int tag, long value) {
        return put(tag, Long.toString(value));
    }

    PlainMessage put(int tag, char value) {
        return put(tag, String.valueOf(value));
    }

    PlainMessage putTime(int tag, long epochMicros) {
        return put(tag, TIME.format(Instant.EPOCH.plus(epochMicros, ChronoUnit.MICROS)));
    }

    /** Someone else's text, with %XX for each byte that is not printable ASCII, so that it cannot end its field. */
    static String escaped(String text) {
        StringBuilder safe = new StringBuilder();
        for (byte next : text.getBytes(StandardCharsets.UTF_8)) {
            if (next < ' ' || next > '~' || next == '%') {
                safe.append('%').append(HexFormat.of().withUpperCase().toHexDigits(next));
            } else {
                safe.append((char) next);
            }
        }
        return safe.toString();
    }

    SessionStoreRecord kind() {
        return SESSION_TYPES.contains(type) ? SessionStoreRecord.SESSION_MESSAGE : SessionStoreRecord.NOTICE;
    }

    void write(Encoder out) {
        out.text(type).raw(fields);
    }

    /** Takes a record from its time on, and leaves out the MsgSeqNum that it names. Null for a reject that names nothing else. */
    static @Nullable Encoder withoutRefSeqNum(Encoder record) {
        Decoder in = new Decoder().wrap(record);
        Encoder out = new Encoder(0).varint(in.varint());
        String type = in.text();
        out.text(type);
        while (in.hasRemaining()) {
            int tag = in.count();
            String value = in.text();
            if (tag != FIX44Tags.RefSeqNum) {
                out.varint(tag).text(value);
            }
        }
        return type.charAt(0) == FIX44MsgTypes.Reject ? null : out;
    }

    /** Takes a record from its time on. */
    static Encoder markPossResend(Encoder record) {
        Decoder in = new Decoder().wrap(record);
        long madeMillis = in.varint();
        String type = in.text();
        boolean isMarked = in.array()[in.offset()] == FIX44Tags.PossResend;
        return isMarked
                ? record
                : new Encoder(0)
                        .varint(madeMillis)
                        .text(type)
                        .varint(FIX44Tags.PossResend)
                        .text("Y")
                        .raw(in);
    }

    /** Takes what follows the type. */
    static void render(Decoder in, Wire wire) {
        while (in.hasRemaining()) {
            wire.put(in.count(), in.text());
        }
    }
}
