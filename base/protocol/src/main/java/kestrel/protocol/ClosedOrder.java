package kestrel.protocol;

import java.util.List;

/**
 * An order that has ended.
 *
 * @param timeMicros when it ended
 * @param price in ticks; zero for a market order
 * @param total in lots, including what filled. It is zero, as are the price and what filled, if the terms were not found
 * @param stopPrice in ticks, of a stop that never entered its book; otherwise zero
 */
public record ClosedOrder(
        long timeMicros,
        long clientOrderId,
        int pair,
        Side side,
        long price,
        long total,
        long filled,
        Outcome outcome,
        String label,
        long stopPrice) {
    public static ClosedOrder read(Decoder in) {
        return new ClosedOrder(
                in.varint(),
                in.varint(),
                in.count(),
                in.code(Side.values()),
                in.varint(),
                in.varint(),
                in.varint(),
                in.openCode(Outcome.values()),
                RequestOptions.readLabel(in),
                0);
    }

    /** Leaves out the stop price, which goes in an {@link Appendix}. */
    public void write(Encoder out) {
        out.varint(timeMicros).varint(clientOrderId).varint(pair).code(side);
        out.varint(price).varint(total).varint(filled).code(outcome).text(label);
    }

    public ClosedOrder withStopPrice(long ticks) {
        return new ClosedOrder(timeMicros, clientOrderId, pair, side, price, total, filled, outcome, label, ticks);
    }

    /** For an order that is a whole message. */
    public void writeAlone(Encoder out) {
        write(out);
        Appendix.write(List.of(this), ClosedOrder::stopPrice, out);
    }

    public static ClosedOrder readAlone(Decoder in) {
        return Appendix.read(List.of(read(in)), ClosedOrder::withStopPrice, in).getFirst();
    }
}
