package kestrel.runtime;

import io.netty.buffer.PooledByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.NetUtil;
import io.netty.util.ReferenceCountUtil;
import io.netty.util.ResourceLeakDetector;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import kestrel.platform.Address;
import kestrel.platform.Connection;
import kestrel.platform.MemoryBudget;
import kestrel.platform.Network;
import kestrel.platform.Pacer;
import kestrel.platform.Tls;
import org.jspecify.annotations.Nullable;

/** TCP connections on one event loop. */
final class SocketNetwork implements Network {
    /** One read is some 5,000 requests. With more, a leader that meets a backlog is silent long enough to be replaced. */
    private static final int READS_PER_TURN = 1;

    /** A crowd's connections stay on the loop's own thread, which is quicker, while it has fewer sockets than this. */
    static final int FEW_SOCKETS = 96;

    /** The kernel's queue must not overflow, since a client that it drops tries again only after a second. */
    private static final int ACCEPTS_PER_TURN = 128;

    private static final int ACCEPT_BACKLOG = 16_384;
    private static final int CONNECT_TIMEOUT_MILLIS = 3000;
    private static final long ACCEPT_RETRY_MILLIS = 250;

    private static final long NOTE_GAP_NANOS = 10_000_000_000L;

    private static final int PAGE_BYTES = 8192;
    /** With the page size, gives pool chunks of 1 MiB. */
    private static final int MAX_ORDER = 7;
    /** Of each size up to 32 KiB, which the loop then takes without the pool's lock and searches. */
    private static final int CACHED_BUFFERS = 4;

    static {
        // Sampling for leaks records stack traces on the hot path.
        ResourceLeakDetector.setLevel(ResourceLeakDetector.Level.DISABLED);
        // This class takes milliseconds to set itself up, and would first be used when a peer fails.
        ReferenceCountUtil.safeRelease(Unpooled.EMPTY_BUFFER);
    }

    private final EventLoop loop;
    private final EventLoopGroup netty;
    private final Transport transport;
    private final CrowdSockets crowdSockets;
    private final PooledByteBufAllocator buffers =
            new PooledByteBufAllocator(true, 1, 1, PAGE_BYTES, MAX_ORDER, CACHED_BUFFERS, CACHED_BUFFERS, false);
    private final ReadBuffer reads = new ReadBuffer(READS_PER_TURN);
    private final FrameReader.Space space;
    private final Set<Channel> channels = new HashSet<>();
    private final ChannelFutureListener forgetting = closed -> channels.remove(closed.channel());
    /** Of accepted sockets, oldest first. */
    private final SequencedSet<SocketConnection> handshakes = new LinkedHashSet<>();

    private final int maxHandshakes;
    private final List<SocketConnection> unflushed = new ArrayList<>();
    private final Map<Tls, Network> secured = new HashMap<>();
    private final Pacer pacer =
            new Pacer(() -> ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime());
    private final Pacer handOverPacer = new Pacer(() -> 0);
    private final Resolver resolver;
    /** Other loops read it. */
    private final Map<Address, Supplier<Connection.Listener>> crowdListeners = new ConcurrentHashMap<>();

    private final List<LoopLink.Side> linkSides = new ArrayList<>();
    private @Nullable LoopLink link;
    private long noteAtNanos;
    /** Other loops read it. */
    private volatile long dialledGapNanos;

    SocketNetwork(EventLoop loop, EventLoopGroup netty, EventLoop.Options options) {
        this.loop = loop;
        this.netty = netty;
        crowdSockets = new CrowdSockets(loop, options);
        transport = options.transport();
        resolver = new Resolver(loop, SocketNetwork::resolve);
        maxHandshakes = Math.max(1, MemoryBudget.handshakes(loop.heapBytes()) / CrowdSockets.THREADS);
        space = new FrameReader.Space(loop.heapBytes());
    }

    @Override
    public void listen(Address address, Supplier<Connection.Listener> listeners) {
        listen(address, new Acceptor(listeners, null, false));
    }

    @Override
    public void listenToCrowd(Address address, Supplier<Connection.Listener> listeners) {
        listen(address, new Acceptor(listeners, null, true));
        crowdListeners.put(address, listeners);
    }

    @Override
    public Connection connect(Address address, Connection.Listener listener) {
        return connect(address, listener, null);
    }

    @Override
    public Network secured(Tls tls) {
        return secured.computeIfAbsent(tls, _ -> new Secured(new TlsContext(tls)));
    }

    @Override
    public void paceFor(int partitions) {
        pacer.paceFor(partitions);
    }

    void use(LoopLink toOtherLoop) {
        link = toOtherLoop;
    }

    @Nullable
    Supplier<Connection.Listener> crowdListenersAt(Address address) {
        return crowdListeners.get(address);
    }

    void flushEachTurn(LoopLink.Side side) {
        linkSides.add(side);
    }

    void stopFlushing(LoopLink.Side side) {
        linkSides.remove(side);
    }

    /** Peers that cannot agree try again many times a second, so few of the failures are noted. */
    void noteFailedHandshake(Channel channel, String cause) {
        if (loop.nanos() >= noteAtNanos) {
            noteAtNanos = loop.nanos() + NOTE_GAP_NANOS;
            loop.note("no connection with " + channel.remoteAddress() + ": " + cause);
        }
    }

    /** Takes a socket that this loop or another has accepted. */
    void accept(Channel channel, Connection.Listener listener, @Nullable TlsContext tls) {
        SocketConnection connection = new SocketConnection(
                loop, this, listener, new FrameReader(space), tls == null ? null : () -> tls.accept(buffers));
        if (tls != null) {
            if (handshakes.size() >= maxHandshakes
                    || (handshakes.size() >= MemoryBudget.FEW_STRANGERS && OpenFiles.free() < 0)) {
                handshakes.getFirst().lost("too many TLS handshakes are under way");
            }
            handshakes.add(connection);
        }
        adopt(channel, connection);
    }

    /** It is registered first, since only then do the listeners of its end run. */
    void refuse(Channel accepted) {
        register(accepted);
        var _ = accepted.close();
    }

    boolean hasFewSockets() {
        return channels.size() < FEW_SOCKETS;
    }

    void endHandshake(SocketConnection connection) {
        handshakes.remove(connection);
    }

    private void listen(Address address, Acceptor acceptor) {
        loop.requireOwnThread();
        if (acceptor.tls != null && !acceptor.tls.canListen()) {
            throw cannotListen(address, new IOException("TLS needs a certificate and its key"));
        }
        InetSocketAddress local = resolve(address);
        if (local.isUnresolved()) {
            throw cannotListen(address, new IOException("unknown host"));
        }
        Channel server = transport.newServerSocket();
        CongestionControl.assumeNear(server);
        server.config().setOption(ChannelOption.SO_REUSEADDR, true);
        server.config().setOption(ChannelOption.SO_BACKLOG, ACCEPT_BACKLOG);
        if (acceptor.crowd && acceptor.tls != null) {
            Transport.acceptOnFirstBytes(server);
        }
        // By default Netty takes an accept for a short read, and so stops after one connection a turn.
        server.config()
                .setRecvByteBufAllocator(new ServerChannelRecvByteBufAllocator()
                        .respectMaybeMoreData(false)
                        .maxMessagesPerRead(ACCEPTS_PER_TURN));
        server.pipeline().addLast(acceptor);
        register(server);
        // On the loop's own thread, registering and binding finish at once.
        ChannelFuture bound = server.bind(local);
        if (!bound.isSuccess()) {
            var _ = server.close();
            throw cannotListen(address, bound.cause());
        }
    }

    private Connection connect(Address address, Connection.Listener listener, @Nullable TlsContext tls) {
        loop.requireOwnThread();
        Connection direct = link == null ? null : link.connect(address, listener);
        if (direct != null) {
            return direct;
        }
        SocketConnection connection = new SocketConnection(
                loop, this, listener, new FrameReader(space), tls == null ? null : () -> tls.dial(buffers, address));
        if (NetUtil.isValidIpV4Address(address.host()) || NetUtil.isValidIpV6Address(address.host())) {
            loop.post(() -> dial(connection, resolve(address)));
        } else {
            resolver.resolve(address, connection::isClosed, remote -> dial(connection, remote));
        }
        return connection;
    }

    void flushLater(SocketConnection connection) {
        unflushed.add(connection);
    }

    Pacer pacer() {
        return pacer;
    }

    Pacer handOverPacer() {
        return handOverPacer;
    }

    /** The least gap of the paced connection that this loop dialled and has written to last. It is zero if there is none. */
    long dialledGapNanos() {
        return dialledGapNanos;
    }

    void onDialledGap(long leastGapNanos) {
        // A volatile write is a fence.
        if (dialledGapNanos != leastGapNanos) {
            dialledGapNanos = leastGapNanos;
        }
    }

    /**
     * Ends a turn, and returns when another is needed: when a paced write is due, or at once if so much left that a
     * sender may have been waiting for room.
     */
    long flush() {
        long dueNanos = crowdSockets.flush();
        for (int i = 0; i < linkSides.size(); i++) {
            dueNanos = Math.min(dueNanos, linkSides.get(i).flush());
        }
        int kept = 0;
        for (int i = 0; i < unflushed.size(); i++) {
            SocketConnection connection = unflushed.get(i);
            if (connection.endTurn()) {
                dueNanos = 0;
            } else if (connection.isHoldingBack()) {
                dueNanos = Math.min(dueNanos, connection.dueNanos());
                unflushed.set(kept++, connection);
            }
        }
        while (unflushed.size() > kept) {
            unflushed.removeLast();
        }
        return dueNanos;
    }

    void close() {
        if (link != null) {
            link.close();
        }
        List.copyOf(channels).forEach(SocketNetwork::shut);
        crowdSockets.close();
        reads.release();
    }

    /** Closes at once. Left to itself, TLS would wait for a slow peer to take its farewell. */
    static void shut(Channel channel) {
        ChannelHandlerContext tls = channel.pipeline().context(SslHandler.class);
        if (tls == null) {
            var _ = channel.close();
        } else {
            var _ = ((SslHandler) tls.handler()).closeOutbound();
            var _ = tls.close();
        }
    }

    /** Netty's native errors start with the system call and its code. */
    static String describe(Throwable cause) {
        String message = cause.getMessage();
        return message == null ? cause.toString() : message.replaceFirst("^\\w+\\(\\.\\.\\) failed[^:]*: ", "");
    }

    private static UncheckedIOException cannotListen(Address address, Throwable cause) {
        return new UncheckedIOException("cannot listen on " + address + ": " + describe(cause), new IOException(cause));
    }

    private static InetSocketAddress resolve(Address address) {
        return new InetSocketAddress(address.host(), address.port());
    }

    private void dial(SocketConnection connection, InetSocketAddress remote) {
        if (connection.isClosed()) {
            return;
        }
        if (remote.isUnresolved()) {
            connection.lost("unknown host " + remote.getHostString());
            return;
        }
        Channel channel;
        try {
            channel = transport.newSocket();
        } catch (ChannelException e) {
            connection.lost(describe(e));
            return;
        }
        CongestionControl.assumeNear(channel);
        adopt(channel, connection);
        var _ = channel.connect(remote).addListener(result -> {
            if (!result.isSuccess()) {
                loop.post(() -> connection.lost(describe(result.cause())));
            }
        });
    }

    private void adopt(Channel channel, SocketConnection connection) {
        channel.config()
                .setAllocator(buffers)
                .setRecvByteBufAllocator(reads)
                .setConnectTimeoutMillis(CONNECT_TIMEOUT_MILLIS);
        try {
            channel.config().setOption(ChannelOption.TCP_NODELAY, true);
        } catch (ChannelException e) {
            // The peer has reset the socket already, which the first read reports.
            loop.note("cannot set up a connection: " + describe(e));
        }
        connection.attach(channel);
        register(channel);
    }

    void register(Channel channel) {
        channels.add(channel);
        var _ = channel.closeFuture().addListener(forgetting);
        var _ = netty.register(channel);
    }

    private void forget(Channel channel) {
        channels.remove(channel);
        var _ = channel.closeFuture().removeListener(forgetting);
    }

    private final class Secured implements Network {
        private final TlsContext context;

        Secured(TlsContext context) {
            this.context = context;
        }

        @Override
        public void listen(Address address, Supplier<Connection.Listener> listeners) {
            SocketNetwork.this.listen(address, new Acceptor(listeners, context, false));
        }

        @Override
        public void listenToCrowd(Address address, Supplier<Connection.Listener> listeners) {
            SocketNetwork.this.listen(address, new Acceptor(listeners, context, true));
            crowdListeners.put(address, listeners);
        }

        @Override
        public Connection connect(Address address, Connection.Listener listener) {
            return SocketNetwork.this.connect(address, listener, context);
        }

        @Override
        public Network secured(Tls tls) {
            return SocketNetwork.this.secured(tls);
        }
    }

    private final class Acceptor extends ChannelInboundHandlerAdapter {
        private final Supplier<Connection.Listener> listeners;
        private final @Nullable TlsContext tls;
        private final boolean crowd;
        /** Whether a crowd has come, so that another thread accepts. */
        private boolean isElsewhere;

        Acceptor(Supplier<Connection.Listener> listeners, @Nullable TlsContext tls, boolean crowd) {
            this.listeners = listeners;
            this.tls = tls;
            this.crowd = crowd;
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object accepted) {
            Channel channel = (Channel) accepted;
            if (!loop.isDelivering() || (crowd && !OpenFiles.tryAdmit(channel, loop::note))) {
                channel.unsafe().closeForcibly();
                return;
            }
            try {
                if (!isElsewhere && crowd && !hasFewSockets()) {
                    isElsewhere = true;
                    forget(context.channel());
                    crowdSockets.acceptElsewhere(context.channel());
                }
                if (isElsewhere) {
                    crowdSockets.add(new CrowdSockets.Arrival(context.channel(), channel, listeners, tls));
                } else {
                    accept(channel, listeners.get(), tls);
                }
            } catch (RuntimeException | Error e) {
                channel.unsafe().closeForcibly();
                loop.fail(e);
            }
        }

        /** Typically the process is out of file descriptors. Waiting keeps the loop from spinning on that. */
        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            loop.note("cannot accept a connection: " + describe(cause));
            var config = context.channel().config().setAutoRead(false);
            var _ = context.executor()
                    .schedule(() -> config.setAutoRead(true), ACCEPT_RETRY_MILLIS, TimeUnit.MILLISECONDS);
        }
    }
}
