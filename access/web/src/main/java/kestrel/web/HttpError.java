package kestrel.web;

import java.util.concurrent.CompletionException;
import kestrel.client.ClientException;
import kestrel.marketdata.MarketDataException;
import kestrel.protocol.Reason;
import kestrel.protocol.Words;
import org.jspecify.annotations.Nullable;

/** Thrown by a handler to answer with an error. It has no stack trace, so that bad input is cheap to refuse. */
public final class HttpError extends RuntimeException {
    private final int status;
    private final String code;
    /** The latest, of a timer whose call has named another. */
    final @Nullable Long generation;

    /** Zero, or the history that the request named, which began after the venue's. */
    final long laterHistory;

    /** {@code code} is a fixed word for programs, and {@code message} a sentence for people. */
    public HttpError(int status, String code, String message) {
        this(status, code, message, null, 0);
    }

    private HttpError(int status, String code, String message, @Nullable Long generation, long laterHistory) {
        super(message, null, false, false);
        this.generation = generation;
        this.laterHistory = laterHistory;
        this.status = status;
        this.code = code;
    }

    public static HttpError malformed(String message) {
        return new HttpError(400, "malformed", message);
    }

    static HttpError ofTimer(String code, String message, long generation) {
        return new HttpError(409, code, message, generation, 0);
    }

    static HttpError ofLaterHistory(long history, String message) {
        return new HttpError(statusOf(Reason.SUPERSEDED), Words.of(Reason.SUPERSEDED), message, null, history);
    }

    public static HttpError badKey() {
        return new HttpError(401, "bad_key", "send a valid key as 'Authorization: Bearer ID:SECRET'");
    }

    static HttpError keysInDoubt() {
        return new HttpError(503, "not_ready", "the gateway may not have had the latest keys; send the same again");
    }

    static HttpError stopping() {
        return new HttpError(503, "not_ready", "the gateway is stopping; use another");
    }

    static HttpError saturated() {
        return new HttpError(503, "not_ready", "the gateway is saturated, and another has come back; use another");
    }

    public static HttpError outOfTouch() {
        return new HttpError(503, "not_ready", "the gateway is out of touch with funds; try again, or try another");
    }

    static HttpError cutOff() {
        return new HttpError(503, "not_ready", "the gateway is cut off from the pair's market data; try another");
    }

    static HttpError pairsInDoubt() {
        return new HttpError(503, "not_ready", "the gateway may not have had the latest pairs; send the same again");
    }

    static HttpError noShare() {
        return new HttpError(503, "too_many_connections", "the key has its share of the gateway's connections");
    }

    static HttpError noMemory() {
        return of(
                Reason.OVERLOADED, "the gateway is short of memory, and this key or connection holds much; try again");
    }

    static HttpError unknown() {
        return new HttpError(504, "unknown", "the venue has not answered; send the same again, or ask for its status");
    }

    public static HttpError of(Reason reason, String message) {
        return new HttpError(statusOf(reason), Words.of(reason), message);
    }

    /** Anything but a client's failure is a bug, and is a 500. */
    static HttpError of(Throwable thrown) {
        return switch (thrown) {
            case HttpError error -> error;
            case CompletionException wrapper when wrapper.getCause() != null -> of(wrapper.getCause());
            case ClientException failure -> of(failure);
            case MarketDataException failure -> of(failure.reason(), String.valueOf(failure.getMessage()));
            default -> new HttpError(500, "internal", "the gateway failed to handle the request");
        };
    }

    public int status() {
        return status;
    }

    public String code() {
        return code;
    }

    /** Whether a well-formed request broke a rule of the venue. */
    boolean isRejection() {
        return status == 422;
    }

    private static int statusOf(Reason reason) {
        return switch (reason) {
            case FORBIDDEN -> 403;
            case DUPLICATE_ID, TOO_OLD -> 409;
            case RATE_LIMITED -> 429;
            default -> reason.retryable() ? 503 : 422;
        };
    }

    private static HttpError of(ClientException failure) {
        String message = String.valueOf(failure.getMessage());
        if (failure.reason() != null) {
            return of(failure.reason(), message);
        }
        return switch (failure.code()) {
            case "bad_key" -> badKey();
            case "cursor_expired", "history_ended" -> new HttpError(410, failure.code(), message);
            case "session_taken" -> new HttpError(409, failure.code(), message);
            default -> new HttpError(504, "unknown", message);
        };
    }
}
