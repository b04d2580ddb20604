package kestrel.protocol.payout;

import java.nio.ByteBuffer;
import java.util.List;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Key;
import kestrel.protocol.MalformedException;
import kestrel.protocol.UnknownFormatException;
import org.jspecify.annotations.Nullable;

/**
 * One record of a payout log. Records are numbered from 1, and each is created only if its number is free.
 *
 * <pre>
 * u8 format | varint number | i64 hash of the record before | u8 kind | content | i64 hash of all that
 * </pre>
 */
public final class PayoutRecord {
    private static final int FORMAT = 1;
    private static final int CLAIM = 0;
    private static final int PAID = 1;
    private static final int MOVED = 2;

    public sealed interface Content {}

    /** From here on, only this history may record payouts. */
    public record Claim(long history, long epoch) implements Content {}

    /**
     * What one funds partition of this history may now answer.
     *
     * @param failures null under the rules of 0.7.0, which recorded none. They end the content, where that release passes over them, so
     *     that a venue which still runs it can read its successor's records, and halts
     * @param doubts only after failures
     */
    public record Paid(
            long history,
            List<Payout> payouts,
            @Nullable List<FailedRow> failures,
            @Nullable Doubts doubts) implements Content {
        public Paid(long history, List<Payout> payouts, @Nullable List<FailedRow> failures) {
            this(history, payouts, failures, null);
        }

        public Paid(long history, Doubts doubts) {
            this(history, List.of(), List.of(), doubts);
        }

        public Paid(long history, List<Payout> payouts) {
            this(history, payouts, null);
        }
    }

    /** The log goes on elsewhere, after a copy of this record. */
    public record Moved(String place) implements Content {}

    private final long number;
    private final long previousHash;
    private final Content content;
    private final byte[] bytes;

    private PayoutRecord(long number, long previousHash, Content content, byte[] bytes) {
        this.number = number;
        this.previousHash = previousHash;
        this.content = content;
        this.bytes = bytes;
    }

    public static PayoutRecord of(long number, long previousHash, Content content) {
        Encoder out = new Encoder().u8(FORMAT).varint(number).i64(previousHash);
        switch (content) {
            case Claim(long history, long epoch) ->
                out.u8(CLAIM).varint(history).varint(epoch);
            case Paid paid -> {
                Payout.writeAll(paid.payouts(), out.u8(PAID).varint(paid.history()));
                List<FailedRow> failures = paid.failures();
                if (failures != null) {
                    FailedRow.writeAll(failures, out);
                }
                Doubts doubts = paid.doubts();
                if (doubts != null) {
                    doubts.write(out);
                }
            }
            case Moved(String place) -> out.u8(MOVED).text(place);
        }
        return new PayoutRecord(
                number,
                previousHash,
                content,
                out.i64(hashOf(out.array(), out.size())).toArray());
    }

    /** Throws {@link MalformedException} if the bytes are damaged. */
    public static PayoutRecord read(byte[] bytes) {
        int hashed = bytes.length - Long.BYTES;
        if (hashed <= 0
                || hashOf(bytes, hashed)
                        != new Decoder().wrap(bytes, hashed, Long.BYTES).i64()) {
            throw new MalformedException("a record of the payout log is damaged");
        }
        Decoder in = new Decoder().wrap(bytes, 0, hashed);
        int format = in.u8();
        if (format != FORMAT) {
            throw new UnknownFormatException("the payout log", format, FORMAT);
        }
        long number = in.varint();
        long previousHash = in.i64();
        int kind = in.u8();
        Content content = switch (kind) {
            case CLAIM -> new Claim(in.varint(), in.varint());
            case PAID ->
                new Paid(
                        in.varint(),
                        Payout.readAll(in),
                        in.hasRemaining() ? FailedRow.readAll(in) : null,
                        in.hasRemaining() ? Doubts.read(in) : null);
            case MOVED -> new Moved(in.text());
            default -> throw UnknownFormatException.ofCode("record", kind, "the payout log");
        };
        return new PayoutRecord(number, previousHash, content, bytes);
    }

    public long number() {
        return number;
    }

    public long previousHash() {
        return previousHash;
    }

    public Content content() {
        return content;
    }

    public long hash() {
        return new Decoder().wrap(bytes, bytes.length - Long.BYTES, Long.BYTES).i64();
    }

    /** Not a copy. */
    public byte[] bytes() {
        return bytes;
    }

    private static long hashOf(byte[] bytes, int length) {
        var digest = Key.newDigest();
        digest.update(bytes, 0, length);
        return ByteBuffer.wrap(digest.digest()).getLong();
    }
}
