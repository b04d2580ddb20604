package kestrel.gateway;

import java.time.Duration;

/**
 * Bounds on what clients can make a gateway hold.
 *
 * @param backlogBytes unsent bytes at which a client is closed as too slow
 * @param tail how long the {@link Tail} keeps an entry, memory allowing. A quiet client's cursor is younger than this
 */
record Limits(int connections, Duration logonTimeout, Duration idleTimeout, long backlogBytes, Duration tail) {
    static final Limits DEFAULT =
            new Limits(100_000, Duration.ofSeconds(5), Duration.ofSeconds(30), 32 << 20, Duration.ofSeconds(15));

    /** A gateway remembers no longer than the shards are told to, so that where a gap begins does not depend on the gateway. */
    Limits withTailOfAtMost(long nanos) {
        return new Limits(
                connections,
                logonTimeout,
                idleTimeout,
                backlogBytes,
                Duration.ofNanos(Math.min(nanos, tail.toNanos())));
    }
}
