package kestrel.web;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import kestrel.protocol.OrderType;
import kestrel.protocol.SelfTrade;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.Words;
import org.jspecify.annotations.Nullable;

/** What a client may name in a body, a query or a WebSocket message. {@code openapi.json} describes each. */
enum Field {
    OP,
    ID,
    ACCOUNT,
    CLIENT_ORDER_ID,
    PAIR,
    SIDE(Side.values()),
    TYPE(OrderType.values()),
    TIF(TimeInForce.values()),
    PRICE,
    STOP_PRICE,
    STOP_LIMIT_PRICE,
    TRAIL,
    TRAIL_BPS,
    QUANTITY,
    DISPLAY_QUANTITY,
    MAX_SPEND,
    TARGET_CLIENT_ORDER_ID,
    LABEL,
    VALID_UNTIL,
    RESENT,
    FIRST_SENT,
    EXPIRES_AT,
    SELF_TRADE(SelfTrade.values()),
    TIMEOUT_MS,
    TIMER,
    GENERATION,
    LIMIT,
    SINCE,
    PAGE,
    ACCOUNTS,
    CURSOR,
    SESSION,
    PAIRS,
    WITH_ORDERS,
    REFERENCE,
    ASSET,
    AMOUNT,
    BIDS,
    ASKS,
    WINDOW_MS,
    VALUE,
    INTERVAL(Arrays.stream(Interval.values()).map(interval -> interval.word).toList()),
    FROM,
    TO,
    AFTER;

    static final List<Field> ALL = List.of(values());
    private static final Map<String, Field> BY_WORD =
            ALL.stream().collect(Collectors.toUnmodifiableMap(Words::of, field -> field));

    final String word = Words.of(this);

    @SuppressWarnings("ImmutableEnumChecker") // An unmodifiable list.
    private final List<String> choices;

    Field(Enum<?>... choices) {
        this(Arrays.stream(choices).map(Words::of).toList());
    }

    Field(List<String> choices) {
        this.choices = choices;
    }

    static @Nullable Field named(String word) {
        return BY_WORD.get(word);
    }

    /** A set of fields, with a bit for each. */
    static long mask(Field... fields) {
        return Arrays.stream(fields).mapToLong(Field::bit).reduce(0, (one, other) -> one | other);
    }

    static List<Field> in(long mask) {
        return ALL.stream().filter(field -> (mask & field.bit()) != 0).toList();
    }

    long bit() {
        return 1L << ordinal();
    }

    /** The words that it takes, in the order of their enum, or none if it is not a choice. */
    List<String> choices() {
        return choices;
    }
}
