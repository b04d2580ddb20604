package kestrel.protocol;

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
                in.varint());
    }

    public void write(Encoder out) {
        out.varint(timeMicros).varint(clientOrderId).varint(pair).code(side);
        out.varint(price).varint(total).varint(filled).code(outcome).text(label).varint(stopPrice);
    }
}
