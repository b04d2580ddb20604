package kestrel.protocol.funds;

import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Side;

/**
 * An order that rests on a book.
 *
 * @param price in ticks
 * @param quantity the lots still open
 */
public record OpenOrder(long account, long clientOrderId, int pair, Side side, long price, long quantity) {
    private static final Side[] SIDES = Side.values();

    public void write(Encoder out) {
        out.varint(account).varint(clientOrderId).varint(pair).code(side);
        out.varint(price).varint(quantity);
    }

    public static OpenOrder read(Decoder in) {
        return new OpenOrder(in.varint(), in.varint(), in.count(), in.code(SIDES), in.varint(), in.varint());
    }
}
