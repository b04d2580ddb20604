package kestrel.metrics;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import kestrel.platform.Address;
import org.jspecify.annotations.Nullable;

/**
 * Listens for scrapes and checks. Until the first comes it is one sleeping thread, since a whole venue may be restarting.
 * It uses no Netty, whose shared code would then be compiled for two kinds of traffic and slow the loop.
 */
public final class MetricsPort implements AutoCloseable {
    private static final long RETRY_NANOS = 1_000_000_000;

    private final Address address;
    private final Supplier<@Nullable String> identity;
    private final Monitor monitor;
    private final Consumer<String> notes;
    private final CompletableFuture<Integer> bound = new CompletableFuture<>();
    private volatile @Nullable ServerSocket listener;
    private volatile boolean closed;
    private @Nullable MetricsConnections visits;
    private boolean failing;

    private MetricsPort(Address address, Supplier<@Nullable String> identity, Monitor monitor, Consumer<String> notes) {
        this.address = address;
        this.identity = identity;
        this.monitor = monitor;
        this.notes = notes;
    }

    /**
     * Returns at once. A port that is taken is noted and tried again, since monitoring must not stop trading.
     *
     * @param identity the certificates and key as PEM, or null for no TLS
     */
    public static MetricsPort open(
            Address address, Supplier<@Nullable String> identity, Monitor monitor, Consumer<String> notes) {
        MetricsPort port = new MetricsPort(address, identity, monitor, notes);
        Thread.ofPlatform().name("metrics").daemon().start(port::listen);
        return port;
    }

    /** Waits until it listens, and says on which port. */
    public int awaitPort() {
        return bound.join();
    }

    @Override
    public void close() throws IOException {
        closed = true;
        ServerSocket open = listener;
        if (open != null) {
            open.close();
        }
    }

    private void listen() {
        while (!closed) {
            try (ServerSocket socket = new ServerSocket()) {
                listener = socket;
                socket.setReuseAddress(true);
                socket.bind(new InetSocketAddress(address.host(), address.port()));
                bound.complete(socket.getLocalPort());
                if (failing) {
                    failing = false;
                    notes.accept("metrics are served again");
                }
                while (!closed) {
                    admit(socket.accept());
                }
            } catch (IOException e) {
                if (!failing && !closed) {
                    failing = true;
                    notes.accept("cannot serve metrics on " + address + ": " + e.getMessage()
                            + "; trading goes on, but alerts are blind until that port is free");
                }
                LockSupport.parkNanos(RETRY_NANOS);
            }
        }
    }

    private void admit(Socket socket) {
        if (visits == null) {
            visits = new MetricsConnections(monitor, identity);
        }
        visits.admit(socket);
    }
}
