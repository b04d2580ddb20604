package kestrel.protocol.client;

import static java.util.Objects.requireNonNull;

import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.OrderState;
import kestrel.protocol.Side;
import kestrel.protocol.Stamp;
import kestrel.protocol.funds.Fill;
import kestrel.protocol.operate.ReverseTrade;

/**
 * One side of a trade that an operator has undone.
 *
 * @param fill as it was reported, with the trade's time
 * @param order as the trade left it, without its label. All is zero for a trade of a release before 0.6.0
 * @param bookedMicros the time of the trade's entry, which is later than its own in an uncross. Clients are not sent it
 * @param level whether the order is a level of the quote that has its id. False if the reversal was stored without that
 */
public record ReversedFill(
        long timeMicros, long account, long pairSeq, Fill fill, OrderState order, long bookedMicros, boolean level)
        implements LaneEvent {
    static final int TYPE = 2;

    public static ReversedFill of(long timeMicros, ReverseTrade reversal, Side side) {
        ReverseTrade.Match match = requireNonNull(reversal.match());
        ReverseTrade.Leg received = side == Side.BUY ? reversal.base() : reversal.quote();
        Fill fill = new Fill(
                match.timeMicros(),
                side == Side.BUY ? match.buyOrder() : match.sellOrder(),
                reversal.pair(),
                reversal.tradeSeq(),
                side,
                side != match.takerSide(),
                match.price(),
                match.quantity(),
                received.fee(),
                (side == Side.BUY ? reversal.quote() : reversal.base()).rebate(),
                true,
                match.inUncross());
        ReverseTrade.Orders orders = match.orders();
        OrderState order = orders == null ? OrderState.NONE : side == Side.BUY ? orders.buy() : orders.sell();
        boolean level = orders != null && (side == Side.BUY ? orders.buyIsLevel() : orders.sellIsLevel());
        return new ReversedFill(
                timeMicros, received.receiver(), match.pairSeq(), fill, order, Stamp.micros(match.stamp()), level);
    }

    static ReversedFill read(Decoder in) {
        long timeMicros = in.varint();
        long account = in.varint();
        long pairSeq = in.varint();
        Fill fill = Fill.read(in).asReversed();
        OrderState order = OrderState.read(in);
        boolean level = in.hasRemaining() && in.flag();
        boolean inUncross = in.hasRemaining() && in.flag();
        fill = fill.withRebate(in.hasRemaining() ? in.varint() : 0);
        return new ReversedFill(timeMicros, account, pairSeq, inUncross ? fill.asOfUncross() : fill, order, 0, level);
    }

    @Override
    public void write(Encoder out) {
        fill.write(out.u8(TYPE).varint(timeMicros).varint(account).varint(pairSeq));
        order.write(out);
        out.flag(level).flag(fill.inUncross()).varint(fill.rebate());
    }
}
