package kestrel.simulator;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import kestrel.apis.Directory;
import kestrel.apis.FairTurns;
import kestrel.apis.Login;
import kestrel.client.Client;
import kestrel.client.ClientGroup;
import kestrel.client.ClientOptions;
import kestrel.client.ReportListener;
import kestrel.fix.ApiThread;
import kestrel.fix.ClientSocket;
import kestrel.fix.SessionQuotas;
import kestrel.fix.wire.Wire;
import kestrel.node.Node;
import kestrel.platform.Address;
import kestrel.platform.Agent;
import kestrel.platform.Connection;
import kestrel.platform.Platform;
import kestrel.protocol.Venue;
import org.jspecify.annotations.Nullable;

/** Runs the production FIX sessions inside a simulated gateway, in place of the API's threads and sockets. */
final class FixGateway implements Agent, ApiThread {
    static final int PORT = 3;
    static final int MAX_CHUNK_BYTES = 1 << 16;

    private static final Duration LINGER = Duration.ofMillis(200);

    private record Timer(long dueNanos, long order, Runnable task) {}

    /** A real gateway would carry on, but a run must not. */
    Consumer<RuntimeException> bugs = bug -> {
        throw bug;
    };

    private final Platform platform;
    /** See {@link Node#confirmVenue}. */
    private final Consumer<Consumer<Boolean>> confirmVenue;

    /** By the key's id. */
    private final Function<String, ClientOptions> options;

    private final ClientGroup clients;
    private final FairTurns turns;
    private final Wire wire = new Wire();
    /** A session writes what it has put here before it asks for another buffer, and the network copies that. */
    private final ByteBuf written = Unpooled.buffer();

    private final SessionQuotas seats;
    private final ArrayDeque<Runnable> endOfTurn = new ArrayDeque<>();
    private final PriorityQueue<Timer> timers =
            new PriorityQueue<>(Comparator.comparingLong(Timer::dueNanos).thenComparingLong(Timer::order));
    private final Set<Socket> sockets = new LinkedHashSet<>();
    private @Nullable Directory directory;
    private long timersSet;

    FixGateway(
            Platform platform,
            Consumer<Consumer<Venue>> onVenue,
            Consumer<Consumer<Boolean>> confirmVenue,
            String name,
            SessionQuotas seats,
            Function<String, ClientOptions> options) {
        this.seats = seats;
        this.platform = platform;
        this.confirmVenue = confirmVenue;
        this.options = options;
        clients = new ClientGroup(platform);
        turns = new FairTurns(platform::nanos);
        onVenue.accept(venue -> {
            if (directory == null) {
                platform.network().listen(new Address(name, PORT), Socket::new);
            }
            directory = new Directory(venue);
        });
    }

    /** Restarts every gateway with a FIX port, and returns their names. {@code onStart} hears of each one's every start. */
    static List<String> install(
            Cluster cluster, Supplier<SessionQuotas> seats, BiConsumer<String, FixGateway> onStart) {
        List<String> gateways = new ArrayList<>();
        for (Machine machine : cluster.machines) {
            if (machine.isGateway()) {
                int index = gateways.size();
                gateways.add(machine.name());
                machine.restartWith((platform, node) -> {
                    FixGateway gateway = new FixGateway(
                            platform,
                            node::onVenue,
                            node::confirmVenue,
                            machine.name(),
                            seats.get(),
                            key -> cluster.blueprint.clientOptions(index, key));
                    onStart.accept(machine.name(), gateway);
                    return gateway;
                });
            }
        }
        return gateways;
    }

    /** Asks every connection to end, as a gateway that is stopped on purpose does. */
    void drain() {
        List.copyOf(sockets).forEach(socket -> socket.fix.onGatewayStopping());
    }

    @Override
    public long step(long nowNanos) {
        while (!timers.isEmpty() && timers.element().dueNanos <= nowNanos) {
            endOfTurn.add(timers.remove().task);
        }
        runWaitingTasks();
        turns.run();
        long dueNanos = clients.step(nowNanos);
        return runWaitingTasks() || turns.isWaiting()
                ? nowNanos
                : Math.min(dueNanos, timers.isEmpty() ? IDLE : timers.element().dueNanos);
    }

    @Override
    public Platform platform() {
        return platform;
    }

    @Override
    public Directory directory() {
        return Objects.requireNonNull(directory);
    }

    @Override
    public CompletableFuture<Boolean> isSurelyBad(String keyId, String secret) {
        CompletableFuture<Boolean> bad = new CompletableFuture<>();
        confirmVenue.accept(fresh -> bad.complete(fresh && directory().logIn(keyId, secret) == null));
        return bad;
    }

    @Override
    public ClientOptions clientOptions(Login login) {
        return options.apply(login.key().id());
    }

    @Override
    public Client connect(ClientOptions with, ReportListener listener) {
        return clients.add(with, listener);
    }

    @Override
    public void atEndOfTurn(Runnable task) {
        endOfTurn.add(task);
    }

    @Override
    public void inTurn(FairTurns.Work work) {
        turns.add(work);
    }

    @Override
    public void after(Duration delay, Runnable task) {
        timers.add(new Timer(platform.nanos() + delay.toNanos(), timersSet++, task));
    }

    @Override
    public void onBug(RuntimeException bug) {
        bugs.accept(bug);
    }

    private boolean runWaitingTasks() {
        int waiting = endOfTurn.size();
        for (int i = 0; i < waiting; i++) {
            endOfTurn.removeFirst().run();
        }
        return waiting > 0;
    }

    /** Frames of the simulated network stand for reads and writes. */
    private final class Socket implements Connection.Listener, ClientSocket {
        private final kestrel.fix.Connection fix = new kestrel.fix.Connection(this, FixGateway.this, wire, seats);
        private @Nullable Connection link;
        private boolean closed;

        @Override
        public void onOpen(Connection connection) {
            link = connection;
            sockets.add(this);
        }

        @Override
        public void onFrame(byte[] bytes, int offset, int length) {
            fix.onBytes(Unpooled.wrappedBuffer(bytes, offset, length));
        }

        @Override
        public void onClose(String cause) {
            close();
        }

        @Override
        public boolean isOpen() {
            return !closed;
        }

        @Override
        public boolean isWritable() {
            return !closed && (link == null || link.unsentBytes() < MAX_CHUNK_BYTES);
        }

        @Override
        public ByteBuf buffer(int capacity) {
            return written.clear();
        }

        @Override
        public void write(ByteBuf bytes) {
            if (link != null && bytes.isReadable()) {
                link.send(bytes.array(), bytes.arrayOffset(), bytes.readableBytes());
            }
        }

        @Override
        public void pauseReading(boolean paused) {
            if (link != null) {
                link.pauseReading(paused);
            }
        }

        @Override
        public void closeSoon() {
            after(LINGER, this::close);
        }

        @Override
        public void close() {
            if (link != null) {
                link.close();
                link = null;
            }
            if (!closed) {
                closed = true;
                sockets.remove(this);
                fix.onClosed();
            }
        }
    }
}
