package kestrel.apis;

import java.util.Optional;

/** A time in which an API's thread did not run. What clients sent meanwhile is unread, so no deadline of theirs counts it. */
public record Stall(long nanos, long endNanos) {
    /** The stall between two looks at the deadlines, if the second came later than a busy turn explains. */
    public static Optional<Stall> between(long earlierNanos, long nowNanos, long periodNanos) {
        long lateNanos = nowNanos - earlierNanos - periodNanos;
        return lateNanos > periodNanos ? Optional.of(new Stall(lateNanos, nowNanos)) : Optional.empty();
    }

    /** When a wait that began at {@code sinceNanos} counts as having begun. */
    public long excuse(long sinceNanos) {
        return Math.min(sinceNanos + nanos, endNanos);
    }
}
