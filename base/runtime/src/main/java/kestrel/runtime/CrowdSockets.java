package kestrel.runtime;

import io.netty.channel.Channel;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import kestrel.platform.Agent;
import kestrel.platform.Connection;
import org.jspecify.annotations.Nullable;

/** The sockets that a loop leaves to {@link SocketThread}s, and the pace at which it takes on new ones. */
final class CrowdSockets {
    /** When a neighbour is lost they make its crowd's TLS handshakes, which cost several times what the loop spends on an arrival. */
    static final int THREADS = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 6);

    /** Beyond so many that wait here, the kernel's queue takes the rest. */
    static final int MOST_WAITING = 16_384;

    /**
     * A new socket costs the loop about this long once it is read. A fixed number for each turn would instead admit a crowd most
     * slowly when the loop is busiest, which is just when a neighbour has failed.
     */
    private static final long ADOPTION_GAP_NANOS = 30_000;

    private static final int LEAST_ADOPTIONS_PER_TURN = 8;
    private static final int MOST_ADOPTIONS_PER_TURN = 128;

    /** A socket that has been accepted and is not read yet. */
    record Arrival(
            Channel server,
            Channel channel,
            Supplier<Connection.Listener> listeners,
            @Nullable TlsContext tls) {}

    private final EventLoop home;
    private final EventLoop.Options options;
    private final List<SocketThread> threads = new ArrayList<>();
    private final List<Channel> servers = new ArrayList<>();
    private final Queue<Arrival> arrivals = new ConcurrentLinkedQueue<>();
    private final AtomicInteger waiting = new AtomicInteger();
    private @Nullable SocketThread acceptor;
    private long adoptedUntilNanos;

    CrowdSockets(EventLoop home, EventLoop.Options options) {
        this.home = home;
        this.options = options;
    }

    /** Has another thread accept the port's connections from now on. That is a quarter of what a new socket costs the loop. */
    void acceptElsewhere(Channel server) {
        acceptor = acceptor == null ? new SocketThread(home, "accepts", options) : acceptor;
        SocketThread thread = acceptor;
        servers.add(server);
        var _ = server.deregister().addListener(_ -> thread.register(server));
    }

    /** Safe from any thread. */
    void add(Arrival arrival) {
        arrivals.add(arrival);
        int count = waiting.incrementAndGet();
        if (count >= MOST_WAITING) {
            arrival.server.config().setAutoRead(false);
            // The loop may have made room just before this stopped the port.
            home.post(() -> arrival.server.config().setAutoRead(waiting.get() < MOST_WAITING));
        } else if (count == 1) {
            home.wake();
        }
    }

    /** Ends a turn of the loop, and returns when another is needed. */
    long flush() {
        long dueNanos = waiting.get() == 0 ? Agent.IDLE : adoptArrivals(home.nanos());
        for (int i = 0; i < threads.size(); i++) {
            threads.get(i).flush();
        }
        return dueNanos;
    }

    void close() {
        if (acceptor != null) {
            acceptor.close();
        }
        // One may have been on its way to that thread.
        servers.stream()
                .filter(Channel::isOpen)
                .forEach(server -> server.unsafe().closeForcibly());
        arrivals.forEach(arrival -> arrival.channel.unsafe().closeForcibly());
        threads.forEach(SocketThread::close);
    }

    private long adoptArrivals(long nowNanos) {
        adoptedUntilNanos = Math.max(adoptedUntilNanos, nowNanos - MOST_ADOPTIONS_PER_TURN * ADOPTION_GAP_NANOS);
        while (adoptedUntilNanos < nowNanos) {
            adoptedUntilNanos += ADOPTION_GAP_NANOS;
            Arrival next = arrivals.remove();
            if (home.sockets().hasFewSockets()) {
                home.sockets().accept(next.channel, next.listeners.get(), next.tls);
            } else {
                nextThread().adopt(next.channel, next.listeners.get(), next.tls);
            }
            int left = waiting.decrementAndGet();
            if (left == MOST_WAITING - 1) {
                next.server.config().setAutoRead(true);
            }
            if (left == 0) {
                return Agent.IDLE;
            }
        }
        return adoptedUntilNanos + LEAST_ADOPTIONS_PER_TURN * ADOPTION_GAP_NANOS;
    }

    private SocketThread nextThread() {
        if (threads.size() < THREADS) {
            threads.add(new SocketThread(home, "sockets-" + threads.size(), options));
        }
        Collections.rotate(threads, 1);
        return threads.getFirst();
    }
}
