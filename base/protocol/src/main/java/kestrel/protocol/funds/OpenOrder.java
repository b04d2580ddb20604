package kestrel.protocol.funds;

import java.util.List;
import kestrel.protocol.Appendix;
import kestrel.protocol.Conditions;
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
 * @param level whether it is a level of the quote that has the id
 */
public record OpenOrder(
        long account,
        long clientOrderId,
        int pair,
        Side side,
        OrderState state,
        long expiresAt,
        long firstTradeSeq,
        boolean level) {
    private static final Side[] SIDES = Side.values();
    /** Added to the side's code. */
    private static final int LEVEL = 2;

    public OpenOrder(long account, long clientOrderId, int pair, Side side, OrderState state, long expiresAt) {
        this(account, clientOrderId, pair, side, state, expiresAt, 0);
    }

    public OpenOrder(
            long account,
            long clientOrderId,
            int pair,
            Side side,
            OrderState state,
            long expiresAt,
            long firstTradeSeq) {
        this(account, clientOrderId, pair, side, state, expiresAt, firstTradeSeq, false);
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
        state.write(out.varint(account).varint(clientOrderId).varint(pair).u8(side.ordinal() | (level ? LEVEL : 0)));
        out.varint(expiresAt).varint(firstTradeSeq);
    }

    public static OpenOrder read(Decoder in) {
        long account = in.varint();
        long id = in.varint();
        int pair = in.count();
        int code = in.u8();
        return new OpenOrder(
                account, id, pair, SIDES[code & 1], OrderState.read(in), in.varint(), in.varint(), (code & LEVEL) != 0);
    }

    /** Ends a message that lists orders. */
    static void writeAppendix(List<OpenOrder> rows, Encoder out) {
        Appendix.write(
                rows,
                row -> row.state.conditions().needOwnRecord(),
                (row, to) -> row.state.conditions().write(to),
                out);
    }

    static List<OpenOrder> readAppendix(List<OpenOrder> rows, Decoder in) {
        return Appendix.readMore(rows, (row, from) -> row.with(Conditions.read(from)), in);
    }

    public OpenOrder with(Conditions conditions) {
        return new OpenOrder(
                account, clientOrderId, pair, side, state.with(conditions), expiresAt, firstTradeSeq, level);
    }
}
