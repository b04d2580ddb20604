package kestrel.web;

import static kestrel.web.Field.ACCOUNT;
import static kestrel.web.Field.AFTER;
import static kestrel.web.Field.AMOUNT;
import static kestrel.web.Field.ASKS;
import static kestrel.web.Field.ASSET;
import static kestrel.web.Field.BIDS;
import static kestrel.web.Field.CLIENT_ORDER_ID;
import static kestrel.web.Field.CURSOR;
import static kestrel.web.Field.DISPLAY_QUANTITY;
import static kestrel.web.Field.EXPIRES_AT;
import static kestrel.web.Field.FIRST_SENT;
import static kestrel.web.Field.FROM;
import static kestrel.web.Field.GENERATION;
import static kestrel.web.Field.INTERVAL;
import static kestrel.web.Field.LABEL;
import static kestrel.web.Field.LIMIT;
import static kestrel.web.Field.MAX_SPEND;
import static kestrel.web.Field.PAGE;
import static kestrel.web.Field.PAIR;
import static kestrel.web.Field.PRICE;
import static kestrel.web.Field.QUANTITY;
import static kestrel.web.Field.REFERENCE;
import static kestrel.web.Field.RESENT;
import static kestrel.web.Field.SELF_TRADE;
import static kestrel.web.Field.SIDE;
import static kestrel.web.Field.SINCE;
import static kestrel.web.Field.STOP_LIMIT_PRICE;
import static kestrel.web.Field.STOP_PRICE;
import static kestrel.web.Field.TARGET_CLIENT_ORDER_ID;
import static kestrel.web.Field.TIF;
import static kestrel.web.Field.TIMEOUT_MS;
import static kestrel.web.Field.TIMER;
import static kestrel.web.Field.TO;
import static kestrel.web.Field.TRAIL;
import static kestrel.web.Field.TRAIL_BPS;
import static kestrel.web.Field.TYPE;
import static kestrel.web.Field.VALID_UNTIL;
import static kestrel.web.Field.VALUE;
import static kestrel.web.Field.WINDOW_MS;
import static kestrel.web.Field.mask;

import java.util.Arrays;
import java.util.Map;
import java.util.stream.Collectors;
import kestrel.protocol.Words;

/** What a client can ask, by a path over HTTP or by {@code op} over a WebSocket. */
enum Operation {
    NEW(
            "POST",
            "/v1/orders",
            mask(ACCOUNT, CLIENT_ORDER_ID, PAIR, SIDE),
            mask(
                    QUANTITY,
                    TYPE,
                    TIF,
                    PRICE,
                    STOP_PRICE,
                    STOP_LIMIT_PRICE,
                    TRAIL,
                    TRAIL_BPS,
                    DISPLAY_QUANTITY,
                    MAX_SPEND,
                    LABEL,
                    VALID_UNTIL,
                    RESENT,
                    FIRST_SENT,
                    EXPIRES_AT,
                    SELF_TRADE)),
    CANCEL("POST", "/v1/cancels", mask(ACCOUNT, CLIENT_ORDER_ID, PAIR, TARGET_CLIENT_ORDER_ID), mask(LABEL)),
    REPLACE(
            "POST",
            "/v1/replaces",
            mask(ACCOUNT, CLIENT_ORDER_ID, PAIR, TARGET_CLIENT_ORDER_ID, QUANTITY),
            mask(
                    PRICE,
                    STOP_PRICE,
                    STOP_LIMIT_PRICE,
                    TRAIL,
                    TRAIL_BPS,
                    DISPLAY_QUANTITY,
                    TIF,
                    MAX_SPEND,
                    EXPIRES_AT,
                    SELF_TRADE,
                    LABEL,
                    VALID_UNTIL,
                    RESENT,
                    FIRST_SENT)),
    QUOTE(
            "POST",
            "/v1/quotes",
            mask(ACCOUNT, CLIENT_ORDER_ID, PAIR),
            mask(BIDS, ASKS, VALID_UNTIL, RESENT, FIRST_SENT)),
    PROTECT(
            "POST",
            "/v1/protects",
            mask(ACCOUNT, CLIENT_ORDER_ID, PAIR),
            mask(QUANTITY, VALUE, WINDOW_MS, VALID_UNTIL, RESENT, FIRST_SENT)),
    MASS_CANCEL(
            "POST",
            "/v1/mass-cancels",
            mask(ACCOUNT, CLIENT_ORDER_ID),
            mask(PAIR, LABEL, VALID_UNTIL, RESENT, FIRST_SENT)),
    CANCEL_AFTER("POST", "/v1/cancel-after", mask(ACCOUNT, TIMEOUT_MS, GENERATION), mask(TIMER)),
    RENEW_TIMER("POST", "/v1/renew-timer", mask(ACCOUNT, GENERATION), mask(TIMER)),
    STOP_TIMER("POST", "/v1/stop-timer", mask(ACCOUNT, GENERATION), mask(TIMER)),
    DEPOSIT("POST", "/v1/deposits", mask(REFERENCE, ACCOUNT, ASSET, AMOUNT), mask()),
    WITHDRAW("POST", "/v1/withdrawals", mask(REFERENCE, ACCOUNT, ASSET, AMOUNT), mask()),
    STATUS("GET", "/v1/status", mask(ACCOUNT, CLIENT_ORDER_ID), mask()),
    ORDERS("GET", "/v1/orders", mask(ACCOUNT), mask(PAIR)),
    BALANCES("GET", "/v1/balances", mask(ACCOUNT), mask()),
    FILLS("GET", "/v1/fills", mask(ACCOUNT), mask(LIMIT, PAGE)),
    CLOSED_ORDERS("GET", "/v1/orders/closed", mask(ACCOUNT), mask(PAIR, LIMIT, PAGE)),
    ORDER_FEED("GET", "/v1/orders/feed", mask(), mask(SINCE, CURSOR)),
    HISTORY("GET", "/v1/history", mask(ACCOUNT), mask(SINCE, PAGE)),
    LEDGER("GET", "/v1/ledger", mask(), mask(SINCE, CURSOR)),
    LISTING("GET", "/v1/listing", mask(), mask()),
    KEY("GET", "/v1/key", mask(), mask()),
    DEPTH("GET", "/v1/depth", mask(PAIR), mask(LIMIT)),
    TRADES("GET", "/v1/trades", mask(PAIR), mask(AFTER, LIMIT)),
    CANDLES("GET", "/v1/candles", mask(PAIR), mask(INTERVAL, FROM, TO, LIMIT)),
    TICKERS("GET", "/v1/tickers", mask(), mask(PAIR)),
    CANCEL_ON_DISCONNECT("", "", mask(ACCOUNT, TIMEOUT_MS), mask(TIMER)),
    SYNC("", "", mask(), mask());

    private static final Map<String, Operation> BY_WORD =
            Arrays.stream(values()).collect(Collectors.toUnmodifiableMap(Words::of, operation -> operation));

    /** Empty for what only a WebSocket can ask. */
    final String method;

    final String path;
    final long required;
    final long optional;

    Operation(String method, String path, long required, long optional) {
        this.method = method;
        this.path = path;
        this.required = required;
        this.optional = optional;
    }

    static Operation named(String word) {
        Operation operation = BY_WORD.get(word);
        if (operation == null) {
            throw HttpError.malformed("unknown op " + word);
        }
        return operation;
    }

    /** Funds then checks the key. The others rest on the gateway's copy of it. */
    boolean isAnsweredByFunds() {
        return switch (this) {
            case HISTORY, LEDGER, ORDER_FEED, LISTING, KEY, DEPTH, TRADES, CANDLES, TICKERS -> false;
            default -> true;
        };
    }

    boolean isOfTimer() {
        return this == CANCEL_AFTER || this == RENEW_TIMER || this == STOP_TIMER || this == CANCEL_ON_DISCONNECT;
    }

    boolean changesTimer() {
        return this == CANCEL_ON_DISCONNECT || this == STOP_TIMER;
    }

    boolean onlyReads() {
        return !isRequest() && !isOfTimer() && this != DEPOSIT && this != WITHDRAW;
    }

    boolean readsAccount() {
        return this == STATUS || this == ORDERS || this == BALANCES || this == FILLS || this == CLOSED_ORDERS;
    }

    /** Whether it goes into the funds log under a client order id, and is answered by a report. */
    boolean isRequest() {
        return compareTo(MASS_CANCEL) <= 0;
    }
}
