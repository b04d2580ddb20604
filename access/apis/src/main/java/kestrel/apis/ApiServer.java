package kestrel.apis;

import io.netty.channel.Channel;

/** A protocol that a gateway serves on a port of its own. */
@FunctionalInterface
public interface ApiServer {
    /** Of those that have shown a key. An API bounds the others with {@link ApiServers#memory}. */
    int MAX_CONNECTIONS = 50_000;

    /**
     * A user event, which each connection's pipeline gets once when the gateway drains. Its handler should take no more requests,
     * answer those that are under way, tell the peer to go elsewhere, and close. Two seconds later the socket is closed regardless.
     */
    Object STOPPING = new Object();

    /** Whether it can turn requests down itself while the gateway has yet to reach funds. If not, connections are closed. */
    default boolean answersWithoutVenue() {
        return false;
    }

    /** Adds the protocol's handlers to a new connection, on its loop's thread. TLS is in place, where it is used. */
    void accept(Channel channel, ApiLoop loop);
}
