package kestrel.client;

import java.util.concurrent.CompletionException;
import kestrel.protocol.Reason;
import kestrel.protocol.Words;
import org.jspecify.annotations.Nullable;

/** Why a client stopped, a call failed, or text was rejected. */
public final class ClientException extends RuntimeException {
    /** Only for the venue's own doors: a bug has stopped the client. */
    public static final String INTERNAL = "internal";

    static final String TIMED_OUT = "timed_out";
    static final String DECLINED = "declined";
    private static final String UNKNOWN = "unknown";

    private final String code;
    private final @Nullable Reason reason;

    ClientException(String code, String detail) {
        this(code, null, detail);
    }

    ClientException(Reason reason, String detail) {
        this(Words.of(reason), reason, detail);
    }

    private ClientException(String code, @Nullable Reason reason, String detail) {
        super(code + ": " + detail);
        this.code = code;
        this.reason = reason;
    }

    /**
     * The failure of a call that may have acted all the same. What stopped the client or turned the last copy down says
     * nothing of an earlier copy. A refusal stands, as it already asks for the call to be made again.
     */
    static Throwable afterEffect(Throwable thrown) {
        Throwable cause =
                thrown instanceof CompletionException && thrown.getCause() != null ? thrown.getCause() : thrown;
        return cause instanceof ClientException failure
                        && !failure.inDoubt()
                        && (failure.reason == null || failure.reason == Reason.FORBIDDEN)
                ? new ClientException(UNKNOWN, "it may have taken effect before this: " + failure.getMessage())
                : cause;
    }

    /** A word such as {@code bad_key}, {@code cursor_expired}, {@code timed_out} or {@code off_tick}. */
    public String code() {
        return code;
    }

    /** No answer came in time, so what was asked may or may not have happened. */
    public boolean timedOut() {
        return code.equals(TIMED_OUT);
    }

    /** The call may or may not have taken effect: it timed out, or its client or key ended once it had been sent. */
    public boolean inDoubt() {
        return timedOut() || code.equals(UNKNOWN);
    }

    /** The venue would not take an operator's action, which had no effect. */
    public boolean wasDeclined() {
        return code.equals(DECLINED);
    }

    /** The venue's reason, if it or its rules turned something down. */
    public @Nullable Reason reason() {
        return reason;
    }
}
