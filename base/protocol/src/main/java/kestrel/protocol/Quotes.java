package kestrel.protocol;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Helpers for a market maker's quote, which is a {@link Request} that replaces the account's whole ladder of bids and
 * offers on a pair: what its fields mean, and the ways in which it fails. A quote that has failed pulls the ladder, so
 * that no stale price stays.
 */
public final class Quotes {
    /** The longest window of a maker's protection. It bounds the fills that a shard must remember. */
    public static final long MAX_WINDOW_MILLIS = 60_000;

    /** The usual value of {@link OrderField#ID_APART}. */
    public static final long APART = 1;

    /** That of a pull under a rejected quote's id, whose receipt goes beside that quote's. */
    public static final long APART_FROM_REJECTED = 2;

    private static final Outcome[] OUTCOMES = Outcome.values();

    /** What would keep an order out is a quote's outcome, under the same name. */
    private static final Map<Reason, Outcome> FAILURES = new EnumMap<>(Reason.class);

    static {
        List.of(
                        Reason.BAD_PRICE,
                        Reason.BAD_QUANTITY,
                        Reason.OFF_TICK,
                        Reason.OFF_LOT,
                        Reason.OVERFLOW,
                        Reason.TOO_MANY_LEVELS,
                        Reason.BAD_TIME,
                        Reason.BAD_TIF,
                        Reason.STALE,
                        Reason.BELOW_MIN_VALUE,
                        Reason.ABOVE_MAX_QUANTITY,
                        Reason.INSUFFICIENT_FUNDS,
                        Reason.TOO_MANY_ORDERS,
                        Reason.RATE_LIMITED)
                .forEach(reason -> FAILURES.put(reason, Outcome.valueOf(reason.name())));
    }

    private Quotes() {}

    /** Stands for an account's whole ladder on a pair where an order's id is needed. No client can use it, as it is negative. */
    public static long ladderId(int pair) {
        return ~(long) pair;
    }

    /** The pair within which a quote's id names it, or {@link Request#ALL_PAIRS} for any other request. */
    public static int pairOf(Request request) {
        return request.action == Action.QUOTE ? request.pair : Request.ALL_PAIRS;
    }

    /** It rises for each account and pair. */
    public static long number(Request quote) {
        long given = quote.get(OrderField.QUOTE_NUMBER);
        return given != 0 ? given : quote.clientOrderId;
    }

    public static boolean isFailure(Reason reason) {
        return FAILURES.containsKey(reason);
    }

    public static boolean isFailure(Outcome outcome) {
        return FAILURES.containsValue(outcome);
    }

    /** Turns a quote into a pull that names its cause, which must be one that {@link #isFailure}. */
    public static Request fail(Request quote, Reason cause) {
        return endAs(quote, Objects.requireNonNull(FAILURES.get(cause)));
    }

    /** A pull goes through whatever is wrong with it, and a quote that has failed keeps its first cause. */
    public static void failIfPlacing(Request quote, @Nullable Reason cause) {
        if (cause != null && placesLevels(quote)) {
            fail(quote, cause);
        }
    }

    public static Request withLadder(Request quote, Ladder ladder) {
        return quote.withFields(quote.fields().with(OrderField.LADDER, ladder.toBytes()));
    }

    /** Funds' verdict on a quote that is not the newest. It then changes nothing. */
    public static Request outdate(Request quote) {
        return endAs(quote, Outcome.TOO_LATE);
    }

    /** The outcome of a quote that has failed or is outdated. Null if its shard is to decide. */
    public static @Nullable Outcome verdict(Request quote) {
        long code = quote.get(OrderField.QUOTE_OUTCOME);
        return code == 0 ? null : code < 0 || code >= OUTCOMES.length ? Outcome.OTHER : OUTCOMES[(int) code];
    }

    /** What an accepted quote added to the locks for one side. */
    public static long locked(Request quote, Side side) {
        return side == Side.BUY ? quote.locked : quote.get(OrderField.LOCKED_BASE);
    }

    static boolean placesLevels(Request quote) {
        return quote.fields().hasBytes(OrderField.LADDER) && verdict(quote) == null;
    }

    private static Request endAs(Request quote, Outcome outcome) {
        return quote.with(OrderField.QUOTE_OUTCOME, outcome.ordinal());
    }
}
