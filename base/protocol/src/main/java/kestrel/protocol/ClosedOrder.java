package kestrel.protocol;

import java.util.List;

/**
 * An order that has ended.
 *
 * @param timeMicros when it ended
 * @param price in ticks; zero for a market order
 * @param total in lots, including what filled. Zero for a buy by amount, and unless it {@link #hasTerms}
 * @param conditions of an iceberg, or of a stop or an {@code oco} that was never triggered
 * @param maxSpend in units of the quote asset, of a buy by amount; otherwise zero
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
        Conditions conditions,
        long maxSpend) {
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
                Conditions.NONE,
                0);
    }

    /** Whether its terms were found. If not, it is not known what filled either. */
    public boolean hasTerms() {
        return total > 0 || maxSpend > 0;
    }

    /** Without the value of its fills. */
    public OrderState state() {
        return new OrderState(label, price, total, filled, 0, conditions);
    }

    /** Leaves out what goes in the {@link Appendix}. */
    public void write(Encoder out) {
        out.varint(timeMicros).varint(clientOrderId).varint(pair).code(side);
        out.varint(price).varint(total).varint(filled).code(outcome).text(label);
    }

    public static void writeAppendix(List<ClosedOrder> rows, Encoder out) {
        Appendix.write(
                rows,
                row -> !row.conditions.isNone() || row.maxSpend != 0,
                (row, to) -> {
                    row.conditions.write(to);
                    to.varint(row.maxSpend);
                },
                out);
    }

    public static List<ClosedOrder> readAppendix(List<ClosedOrder> rows, Decoder in) {
        return Appendix.readMore(rows, ClosedOrder::withAppendix, in);
    }

    /** For an order that is a whole message. */
    public void writeAlone(Encoder out) {
        write(out);
        writeAppendix(List.of(this), out);
    }

    public static ClosedOrder readAlone(Decoder in) {
        return readAppendix(List.of(read(in)), in).getFirst();
    }

    private ClosedOrder withAppendix(Decoder in) {
        return new ClosedOrder(
                timeMicros,
                clientOrderId,
                pair,
                side,
                price,
                total,
                filled,
                outcome,
                label,
                Conditions.read(in),
                in.varint());
    }
}
