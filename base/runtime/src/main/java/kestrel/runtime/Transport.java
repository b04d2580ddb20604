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
import java.util.concurrent.TimeUnit;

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
            return socket instanceof EpollSocketChannel tcp
                            && tcp.isActive()
                            && !tcp.remoteAddress().getAddress().isLoopbackAddress()
                    ? TimeUnit.MICROSECONDS.toNanos(tcp.tcpInfo().rtt())
                    : 0;
        } catch (ChannelException _) {
            return 0;
        }
    }

    /**
     * Has the port accept a connection only once its first bytes have come, or after a second. Otherwise an {@link ArrivalQueue} could
     * let thousands in while they are silent, whose handshakes then all begin at once.
     */
    public static void acceptOnFirstBytes(Channel server) {
        if (server instanceof EpollServerSocketChannel epoll) {
            epoll.config().setTcpDeferAccept(1);
        }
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
