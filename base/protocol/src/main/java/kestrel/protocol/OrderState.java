package kestrel.protocol;

/**
 * An order's terms, and how much of it has traded.
 *
 * @param label that of the order, or of its last applied replace that had one
 * @param price in ticks; zero for a market order
 * @param total in lots, including what has filled. Zero for a buy by amount
 * @param filledValue the sum of ticks times lots over its fills, which stops at the largest long. Zero if the order is not
 *     {@linkplain Request#isTracked tracked} and had a fill under a release before 0.6.0
 * @param conditions of an iceberg, or of a stop or an {@code oco} that has not been triggered. A stop has no fills until then, so its {@link Conditions#trigger} is written in
 *     place of their value
 */
public record OrderState(String label, long price, long total, long filled, long filledValue, Conditions conditions) {
    /** Nothing has filled, and nothing else is known. */
    public static final OrderState NONE = new OrderState("", 0, 0, 0, 0);

    /** In a shard's log and in reports, a record with this first byte gives the next event its requester's order. */
    public static final int OF_REQUESTER = 7 << 2;

    /** As {@link #OF_REQUESTER}, for the maker in a trade or in a maker's {@code done}. */
    public static final int OF_MAKER = OF_REQUESTER | 1 << 5;

    public OrderState(String label, long price, long total, long filled, long filledValue) {
        this(label, price, total, filled, filledValue, Conditions.NONE);
    }

    /** Of an order as it arrives, or is triggered. */
    public static OrderState ofNew(Request order) {
        return new OrderState(
                order.label().toString(),
                order.price,
                order.quantity,
                order.get(OrderField.FILLED_LOTS),
                order.get(OrderField.FILLED_VALUE),
                order.isTriggered() ? Conditions.NONE : order.conditions());
    }

    public OrderState with(Conditions next) {
        return new OrderState(label, price, total, filled, filledValue, next);
    }

    /** In ticks. Zero for a trailing stop too. */
    public long stopPrice() {
        return conditions.stopPrice();
    }

    /** An order that has been triggered is a limit or a market order. */
    public OrderType type() {
        return typeOf(price, conditions);
    }

    public static OrderType typeOf(long price, Conditions conditions) {
        return conditions.isOco() ? OrderType.OCO : OrderType.of(price == 0, conditions.waits());
    }

    /** In lots. A buy by amount has none, since it is not known how many it will get. */
    public long open() {
        return Math.max(0, total - filled);
    }

    public boolean waits() {
        return conditions.waits();
    }

    public static long addValue(long filledValue, long price, long lots) {
        long sum = filledValue + Math.multiplyExact(price, lots);
        return sum < 0 ? Long.MAX_VALUE : sum;
    }

    /** How many more lots an order can trade at a price before its value reaches the largest long, which means "not known". */
    public static long lotsBeforeOverflow(long filledValue, long price) {
        return Math.max(0, Long.MAX_VALUE - 1 - filledValue) / price;
    }

    /** As {@link #addValue}, but a value that is not known stays so. */
    public static long valueAfter(long filled, long filledValue, long price, long lots) {
        return filled > 0 && filledValue == 0 ? 0 : addValue(filledValue, price, lots);
    }

    /** Leaves out conditions that {@link Conditions#needOwnRecord}. */
    public void write(Encoder out) {
        write(label, price, total, filled, valueOrStopPrice(), out);
    }

    /** For a caller that would make a state only to write it. */
    public static void write(String label, long price, long total, long filled, long filledValue, Encoder out) {
        writeNumbers(price, total, filled, filledValue, out.ascii(label));
    }

    static void writeNumbers(long price, long total, long filled, long filledValue, Encoder out) {
        out.varint(price).varint(total).varint(filled).varint(filledValue);
    }

    public static OrderState read(Decoder in) {
        return readAfter(RequestOptions.readLabel(in), in);
    }

    static OrderState readAfter(String label, Decoder in) {
        return stored(label, in.varint(), in.varint(), in.varint(), in.varint());
    }

    /** From four numbers, of which the last is {@link #valueOrStopPrice}. */
    public static OrderState stored(String label, long price, long total, long filled, long last) {
        return new OrderState(
                label,
                price,
                total,
                filled,
                filled == 0 ? 0 : last,
                filled == 0 ? Conditions.ofStop(last) : Conditions.NONE);
    }

    /** No order has both, so they are stored as one. */
    public long valueOrStopPrice() {
        return valueOrStopPrice(filledValue, conditions);
    }

    public static long valueOrStopPrice(long filledValue, Conditions conditions) {
        return conditions.waits() ? conditions.trigger() : filledValue;
    }
}
