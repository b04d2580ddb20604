package kestrel.protocol.funds;

import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.OrderState;
import kestrel.protocol.Side;

/**
 * An order that rests on a book.
 *
 * @param expiresAt microseconds since the Unix epoch, or zero
 * @param firstTradeSeq that of its first fill, which tells its trades from those of an earlier order with its id. Zero if it has had
 *     none, or had it under a release before 0.6.0
 */
public record OpenOrder(
        long account, long clientOrderId, int pair, Side side, OrderState state, long expiresAt, long firstTradeSeq) {
    private static final Side[] SIDES = Side.values();

    public OpenOrder(long account, long clientOrderId, int pair, Side side, OrderState state, long expiresAt) {
        this(account, clientOrderId, pair, side, state, expiresAt, 0);
    }

    /** In ticks. */
    public long price() {
        return state.price();
    }

    /** The lots still open. */
    public long quantity() {
        return state.total() - state.filled();
    }

    public void write(Encoder out) {
        state.write(out.varint(account).varint(clientOrderId).varint(pair).code(side));
        out.varint(expiresAt).varint(firstTradeSeq);
    }

    public static OpenOrder read(Decoder in) {
        return new OpenOrder(
                in.varint(), in.varint(), in.count(), in.code(SIDES), OrderState.read(in), in.varint(), in.varint());
    }
}
