package kestrel.platform;

import java.util.function.Supplier;

/** Ordered, reliable connections that carry frames. No callback runs inside a call to these interfaces. */
public interface Network {
    /** Accepts connections until the process ends. Throws {@code UncheckedIOException} if the port is taken. */
    void listen(Address address, Supplier<Connection.Listener> listeners);

    /**
     * As {@link #listen}, for a port that thousands may connect to. Other threads may then do the reading, so a raised
     * frame limit is sure to hold only for what the peer sends after it has had a later frame.
     */
    default void listenToCrowd(Address address, Supplier<Connection.Listener> listeners) {
        listen(address, listeners);
    }

    /** Starts to connect. The listener gets {@code onOpen}, or {@code onClose} alone if that fails. */
    Connection connect(Address address, Connection.Listener listener);

    /** Says how many funds partitions this process's cluster has, which sets the {@link Pacer pace} of its writes. */
    default void paceFor(int partitions) {}

    /**
     * The same network with every connection encrypted, and open only after its handshake.
     *
     * @throws IllegalArgumentException if a certificate or the key cannot be read
     */
    Network secured(Tls tls);
}
