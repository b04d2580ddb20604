package kestrel.protocol.market;

import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Side;

/**
 * A resting order as it now is, without its owner.
 *
 * @param publicId see {@link kestrel.protocol.PublicIds}. Negative if it has had its place since before release 0.7.0
 * @param quantity the lots that are open. Zero takes it off the book
 * @param tradeSeq of the trade that has left it so, or zero
 */
public record PublicOrder(long publicId, Side side, long price, long quantity, long tradeSeq) {
    private static final Side[] SIDES = Side.values();

    void write(Encoder out) {
        out.signed(publicId).code(side).varint(price).varint(quantity).varint(tradeSeq);
    }

    static PublicOrder read(Decoder in) {
        return new PublicOrder(in.signed(), in.code(SIDES), in.varint(), in.varint(), in.varint());
    }
}
