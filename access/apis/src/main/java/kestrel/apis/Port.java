package kestrel.apis;

import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import kestrel.platform.Address;
import kestrel.platform.MemoryBudget;
import kestrel.runtime.OpenFiles;
import kestrel.runtime.Transport;
import org.jspecify.annotations.Nullable;

/** One API's listening socket. It deals connections to the API's threads by their load, starting them as needed. */
final class Port extends ChannelInboundHandlerAdapter {
    private static final int BACKLOG = 16_384;
    private static final long ACCEPT_RETRY_MILLIS = 250;

    private static final int LEAST_READ_BYTES = 512;
    /** One such read a turn, so that a flood from one connection leaves the others their share. */
    private static final int MOST_READ_BYTES = 64 * 1024;

    /** The APIs' own limits come first. Strangers that they have evicted take a moment to go. */
    private static final int MAX_SOCKETS = ApiServer.MAX_CONNECTIONS + 2 * MemoryBudget.MAX_STRANGERS;

    private final ApiServers apis;
    private final String name;
    private final Supplier<ApiServer> maker;
    private final Channel server = Transport.best().newServerSocket();
    private final List<ApiLoop> loops = new ArrayList<>();
    private final List<HandshakeWatch> watches = new ArrayList<>();
    private final List<ThreadLoad> loads;
    private @Nullable ApiLoop acceptor;
    private @Nullable ApiServer api;
    private long measuredNanos;

    Port(ApiServers apis, String name, int threadCount, Supplier<ApiServer> maker) {
        this.apis = apis;
        this.name = name;
        loads = Stream.generate(ThreadLoad::new).limit(threadCount).toList();
        this.maker = maker;
    }

    CompletableFuture<Boolean> bind(Address address, ApiLoop loop) {
        acceptor = loop;
        server.config().setOption(ChannelOption.SO_REUSEADDR, true);
        server.config().setOption(ChannelOption.SO_BACKLOG, BACKLOG);
        if (apis.site().identity() != null) {
            Transport.acceptOnFirstBytes(server);
        }
        server.pipeline().addLast(this);
        var _ = loop.register(server);
        CompletableFuture<Boolean> bound = new CompletableFuture<>();
        var _ = server.bind(new InetSocketAddress(address.host(), address.port()))
                .addListener(result -> {
                    if (result.isSuccess()) {
                        bound.complete(true);
                    } else {
                        bound.completeExceptionally(new UncheckedIOException(
                                "cannot listen for " + name + " on " + address + ": " + result.cause(),
                                new IOException(result.cause())));
                    }
                });
        return bound;
    }

    private void open() {
        server.config().setAutoRead(true);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object accepted) {
        Channel channel = (Channel) accepted;
        if (loads.stream().mapToInt(ThreadLoad::connections).sum() >= MAX_SOCKETS) {
            channel.unsafe().closeForcibly();
            return;
        }
        try {
            deal(channel);
        } catch (RuntimeException | Error e) {
            channel.unsafe().closeForcibly();
            throw e;
        }
    }

    /** Typically the process is out of file descriptors. Waiting keeps the loop from spinning on that. */
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (cause instanceof Error broken) {
            // An API that cannot load must stop the gateway, or it would look live. Netty would swallow a throw here.
            Objects.requireNonNull(acceptor).post(() -> {
                throw broken;
            });
            return;
        }
        Objects.requireNonNull(acceptor).platform().note("cannot accept a connection for " + name + ": " + cause);
        server.config().setAutoRead(false);
        var _ = server.eventLoop().schedule(this::open, ACCEPT_RETRY_MILLIS, TimeUnit.MILLISECONDS);
    }

    private void deal(Channel channel) {
        if (api == null) {
            api = maker.get();
        }
        ApiServer protocol = api;
        if (!apis.hasVenue() && !protocol.answersWithoutVenue()) {
            channel.unsafe().closeForcibly();
            return;
        }
        SslContext tls = apis.tls();
        if (!OpenFiles.tryAdmit(channel, Objects.requireNonNull(acceptor).platform()::note)) {
            channel.unsafe().closeForcibly();
            return;
        }
        // Threads that have not started are all alike, so the first of them is chosen.
        int next = ThreadLoad.indexOfLightest(loads);
        if (next == loops.size()) {
            startThread();
        }
        ThreadLoad load = loads.get(next);
        ApiLoop loop = loops.get(next);
        HandshakeWatch watch = watches.get(next);
        channel.config()
                .setAllocator(PooledByteBufAllocator.DEFAULT)
                .setRecvByteBufAllocator(
                        new AdaptiveRecvByteBufAllocator(LEAST_READ_BYTES, 4 * LEAST_READ_BYTES, MOST_READ_BYTES)
                                .maxMessagesPerRead(1));
        try {
            channel.config().setOption(ChannelOption.TCP_NODELAY, true);
        } catch (ChannelException _) {
            // The peer has reset the socket already, which the first read reports.
        }
        var handlers = new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel registered) {
                if (tls != null) {
                    registered.pipeline().addLast(tls.newHandler(registered.alloc()), watch);
                }
                protocol.accept(registered, loop);
            }
        };
        load.onDealt();
        var _ = channel.closeFuture().addListener(_ -> load.onClosed());
        loop.post(() -> loop.admitInTurn(channel, () -> channel.pipeline().addLast(handlers)));
    }

    private void startThread() {
        loops.add(apis.startThread(name + "-" + loops.size()).loop());
        watches.add(new HandshakeWatch(name, loops.getLast().platform()));
        if (loops.size() == 1 && loads.size() > 1) {
            var _ = server.eventLoop()
                    .scheduleWithFixedDelay(
                            this::measure, ThreadLoad.PERIOD_MILLIS, ThreadLoad.PERIOD_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    private void measure() {
        long passedNanos = loops.getFirst().platform().nanos() - measuredNanos;
        measuredNanos += passedNanos;
        for (int i = 0; i < loops.size(); i++) {
            loads.get(i).onMeasured(loops.get(i).workedNanos(), passedNanos);
        }
    }
}
