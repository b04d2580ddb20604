package kestrel.client;

import java.util.concurrent.CompletionException;
import kestrel.protocol.Reason;
import kestrel.protocol.Words;
import org.jspecify.annotations.Nullable;

/** Why a client stopped, a call failed, or text was rejected. */
public final class ClientException extends RuntimeException {
    /** Only for the venue's own APIs: a bug has stopped the client. */
    public static final String INTERNAL = "internal";

    static final String TIMED_OUT = "timed_out";
    static final String DECLINED = "declined";
    private static final String UNKNOWN = "unknown";

    private final String code;
    private final @Nullable Reason reason;
    private final boolean inDoubt;

    ClientException(String code, String detail) {
        this(code, null, code + ": " + detail, code.equals(TIMED_OUT) || code.equals(UNKNOWN));
    }

    ClientException(Reason reason, String detail) {
        this(Words.of(reason), reason, Words.of(reason) + ": " + detail, false);
    }

    private ClientException(String code, @Nullable Reason reason, String message, boolean inDoubt) {
        super(message);
        this.code = code;
        this.reason = reason;
        this.inDoubt = inDoubt;
    }

    /**
     * The failure of a call that may have acted all the same. What stopped the client or its key would pass for "no effect",
     * and so becomes {@code unknown}. Any other reason stays, since it says what the next try must wait for.
     */
    static Throwable afterEffect(Throwable thrown) {
        Throwable cause =
                thrown instanceof CompletionException && thrown.getCause() != null ? thrown.getCause() : thrown;
        if (!(cause instanceof ClientException failure) || failure.inDoubt) {
            return cause;
        }
        return failure.reason == null || failure.reason == Reason.FORBIDDEN
                ? new ClientException(UNKNOWN, "it may have taken effect before this: " + failure.getMessage())
                : new ClientException(
                        failure.code,
                        failure.reason,
                        failure.getMessage() + "; some of it may have taken effect",
                        true);
    }

    /** The failure of a call that has left, and whose outcome the program's own code keeps it from learning. */
    static ClientException cutShortBy(Throwable cause) {
        ClientException failure = new ClientException(UNKNOWN, "it may have taken effect before this: " + cause);
        failure.initCause(cause);
        return failure;
    }

    /** Whether the venue gives every copy of the call this answer, whenever it comes. */
    boolean holdsForEveryCopy() {
        return reason != null && !reason.retryable() && reason != Reason.FORBIDDEN;
    }

    /** A word such as {@code bad_key}, {@code cursor_expired}, {@code timed_out} or {@code off_tick}. */
    public String code() {
        return code;
    }

    /** No answer came in time, so what was asked may or may not have happened. */
    public boolean timedOut() {
        return code.equals(TIMED_OUT);
    }

    /**
     * The call, or a part of it, may or may not have taken effect: it timed out, its client or key ended once it had been
     * sent, the program's own code cut it short, or the venue turned down only a later copy or a later row.
     */
    public boolean inDoubt() {
        return inDoubt;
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
