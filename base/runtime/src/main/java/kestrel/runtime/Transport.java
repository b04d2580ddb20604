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
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** How sockets are polled. */
public enum Transport {
    EPOLL,
    NIO;

    /** Bounds a turn. The kernel serves ready sockets in rotation, so none is starved. */
    private static final int MAX_SOCKETS_PER_TURN = 512;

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
