package kestrel.fix;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import kestrel.protocol.Bytes;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;

/**
 * Recent values, from which the next records of a tape give only their differences. Every byte of a tape is written to disk a dozen
 * times. A number is stored by its bits that differ, and a name without the start that it shares. Releases before 0.6.0 wrote
 * everything against {@link #NONE}.
 */
final class Baseline {
    static final Baseline NONE = new Baseline(0, 0, 0, "");

    // A name's first byte is its length, or one of these.
    private static final int SHARED_START = 64;
    private static final int DIGITS_OF_ID = 126;
    private static final int CANCELLED = 127;

    private static final String CANCELLED_WORD = "cancelled";

    final long seq;
    final long millis;
    final long id;
    private final byte[] name;

    Baseline(long seq, long millis, long id, String name) {
        this.seq = seq;
        this.millis = millis;
        this.id = id;
        this.name = name.getBytes(StandardCharsets.US_ASCII);
    }

    static Baseline read(Decoder in) {
        return new Baseline(in.varint(), in.varint(), in.varint(), in.text());
    }

    void write(Encoder out) {
        out.varint(seq).varint(millis).varint(id).blob(name);
    }

    /** For a label, or a reason that is no longer than one. */
    void writeName(String text, long orderId, Encoder out) {
        if (text.isEmpty() || text.equals(CANCELLED_WORD)) {
            out.u8(text.isEmpty() ? 0 : CANCELLED);
        } else if (orderId > 0 && Ids.numberOf(text) == orderId) {
            out.u8(DIGITS_OF_ID);
        } else {
            int start = out.size();
            byte[] bytes = out.ascii(text).array();
            int differs = Arrays.mismatch(name, 0, name.length, bytes, start + 1, out.size());
            int shared = differs < 0 ? name.length : differs;
            if (shared > 1) {
                out.rewind(start);
                out.u8(SHARED_START + shared)
                        .u8(text.length() - shared)
                        .raw(bytes, start + 1 + shared, text.length() - shared);
            }
        }
    }

    String readName(long orderId, Decoder in) {
        int first = in.u8();
        if (first < SHARED_START) {
            return first == 0 ? "" : Bytes.getAscii(in.array(), in.skip(first), first);
        } else if (first >= DIGITS_OF_ID) {
            return first == CANCELLED ? CANCELLED_WORD : Long.toString(orderId);
        }
        int shared = first - SHARED_START;
        int rest = in.u8();
        byte[] text = Arrays.copyOf(name, shared + rest);
        System.arraycopy(in.array(), in.skip(rest), text, shared, rest);
        return Bytes.getAscii(text, 0, text.length);
    }
}
