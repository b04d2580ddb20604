package kestrel.runtime;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.DefaultSelectStrategyFactory;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.channel.unix.RawUnixChannelOption;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** How sockets are polled. */
public enum Transport {
    EPOLL,
    NIO;

    /** Bounds a turn. The kernel serves ready sockets in rotation, so none is starved. */
    private static final int MAX_SOCKETS_PER_TURN = 512;

    /** A peer within this round trip is in the same region. */
    private static final long NEAR_NANOS = 20_000_000;

    private static final int IPPROTO_TCP = 6;
    private static final int TCP_CONGESTION = 13;

    private static final ByteBuffer RENO = ByteBuffer.allocateDirect(4)
            .put("reno".getBytes(StandardCharsets.US_ASCII))
            .flip();
    private static final RawUnixChannelOption CONGESTION =
            new RawUnixChannelOption("TCP_CONGESTION", IPPROTO_TCP, TCP_CONGESTION, RENO.remaining());

    public static Transport best() {
        return Epoll.isAvailable() ? EPOLL : NIO;
    }

    /** The kernel's smoothed estimate, or zero on loopback and where it does not tell. */
    static long roundTripNanos(Channel socket) {
        try {
            return socket instanceof EpollSocketChannel tcp && tcp.isActive() && !isLoopback(tcp.remoteAddress())
                    ? TimeUnit.MICROSECONDS.toNanos(tcp.tcpInfo().rtt())
                    : 0;
        } catch (ChannelException _) {
            return 0;
        }
    }

    /**
     * Some hosts default to BBR, which spreads a burst over time at the rate that it has lately seen, and shrinks its window
     * every 10 s. That suits a long way with a narrow link. Reno does neither, and every kernel allows it to every user.
     */
    static void sendBurstsAtOnce(Channel socket, long roundTripNanos) {
        if (roundTripNanos > 0 && roundTripNanos < NEAR_NANOS) {
            try {
                socket.config().setOption(CONGESTION, RENO.duplicate());
            } catch (ChannelException _) {
                // The socket has closed, or the host forbids the choice, which costs only speed.
            }
        }
    }

    static boolean isLoopback(@Nullable SocketAddress address) {
        return address instanceof InetSocketAddress internet
                && internet.getAddress().isLoopbackAddress();
    }

    IoHandlerFactory handlers() {
        return this == EPOLL
                ? EpollIoHandler.newFactory(MAX_SOCKETS_PER_TURN, DefaultSelectStrategyFactory.INSTANCE)
                : NioIoHandler.newFactory();
    }

    public Channel newSocket() {
        return this == EPOLL ? new EpollSocketChannel() : new NioSocketChannel();
    }

    public Channel newServerSocket() {
        return this == EPOLL ? new EpollServerSocketChannel() : new NioServerSocketChannel();
    }
}
