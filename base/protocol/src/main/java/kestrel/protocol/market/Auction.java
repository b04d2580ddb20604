package kestrel.protocol.market;

import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Phase;

/**
 * Whether a book collects orders, and what an uncross would do with them.
 *
 * @param endsAtMicros when a breaker's pause ends, or zero
 */
public record Auction(Phase phase, long endsAtMicros, Indication indication) {
    /** Of a book that trades continuously. */
    public static final Auction NONE = new Auction(Phase.CONTINUOUS, 0, Indication.NONE);

    void write(Encoder out) {
        indication.write(out.code(phase).varint(endsAtMicros));
    }

    static Auction read(Decoder in) {
        return new Auction(in.code(Phase.values()), in.varint(), Indication.read(in));
    }
}
