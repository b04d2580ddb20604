package kestrel.gateway;

import java.time.Duration;

/**
 * Bounds on what clients can make a gateway hold.
 *
 * @param backlogBytes unsent bytes at which a client is closed as too slow
 */
record Limits(int connections, Duration logonTimeout, Duration idleTimeout, long backlogBytes) {
    static final Limits DEFAULT = new Limits(20_000, Duration.ofSeconds(5), Duration.ofSeconds(30), 32 << 20);
}
