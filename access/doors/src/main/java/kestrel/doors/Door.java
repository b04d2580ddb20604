package kestrel.doors;

import io.netty.channel.Channel;

/** A protocol that a gateway serves on a port of its own. */
@FunctionalInterface
public interface Door {
    /** Of those that have shown a key. A door bounds the others with {@link Doors#memory}. */
    int MAX_CONNECTIONS = 10_000;

    /** Whether it can turn requests down itself while the gateway has yet to reach funds. If not, connections are closed. */
    default boolean answersWithoutVenue() {
        return false;
    }

    /** Adds the protocol's handlers to a new connection, on its loop's thread. TLS is in place, where it is used. */
    void accept(Channel channel, DoorLoop loop);
}
