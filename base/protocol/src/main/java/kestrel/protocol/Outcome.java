package kestrel.protocol;

/** The one final outcome of an accepted request. */
public enum Outcome {
    FILLED,
    CANCELLED,
    EXPIRED,
    WOULD_CROSS,
    NOT_FILLABLE,
    SELF_TRADE,
    APPLIED,
    TOO_LATE,
    SHORT_LOCK,
    /** What is left of the order would trade or rest outside its pair's collar. */
    PRICE_COLLAR,
    /** A market order is worth less than its pair's smallest value, at the best price. */
    BELOW_MIN_VALUE,
    /** The order has made as many trades, or passed as many of its account's own orders, as one request may. */
    WORK_LIMIT,
    /** The order cannot rest, and its next trade would have tripped its pair's breaker. The pair is now in an auction. */
    BREAKER,
    /** The order cannot rest, and found its pair in an auction. */
    AUCTION,
    /** A quote that was on its way when its account's protection tripped. It has had no effect. */
    PROTECTION_TRIPPED,
    // A quote that has failed for the Reason of the same name, and so has pulled its account's ladder.
    /** Also of a replace that would leave an {@code oco} with its stop price on the wrong side of its price. */
    BAD_PRICE,
    /** Also of a replace that would give an iceberg over a thousand parts. */
    BAD_QUANTITY,
    OFF_TICK,
    OFF_LOT,
    OVERFLOW,
    TOO_MANY_LEVELS,
    BAD_TIME,
    BAD_TIF,
    /** Also of an order, a replace or a quote that reached its shard over a second late, since its partition was away. */
    STALE,
    ABOVE_MAX_QUANTITY,
    INSUFFICIENT_FUNDS,
    TOO_MANY_ORDERS,
    RATE_LIMITED,
    /** The pair's last trade has already reached the stop price. */
    WOULD_TRIGGER,
    /** A replace has a price that its order's type lacks, or lacks the limit that its order has. */
    WRONG_TYPE,
    // An order or a quote that was on its way when its pair ended.
    PAIR_DELISTED,
    PAIR_RELISTED,
    /** What a client reads for an outcome of a later release. The venue never writes it. It stays last. */
    OTHER
}
