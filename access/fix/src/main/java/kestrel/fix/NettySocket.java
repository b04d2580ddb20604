package kestrel.fix;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import kestrel.apis.ApiServer;
import kestrel.apis.ApiServers;
import kestrel.platform.MemoryBudget;
import org.jspecify.annotations.Nullable;

/**
 * Connects a FIX {@link Connection} to a real Netty socket. The simulator has its own {@link ClientSocket} in its
 * place.
 */
final class NettySocket extends ChannelInboundHandlerAdapter implements ClientSocket {
    /** Closing with input unread resets the socket, which could cost the peer the Logout. */
    private static final long LINGER_MILLIS = 200;

    private final Channel channel;
    private final Connection connection;

    private final MemoryBudget.Holder stranger;
    private MemoryBudget.@Nullable Meter beforeLogon;
    private long bytesBeforeLogon;
    private boolean wasReset;

    NettySocket(Channel channel, MemoryBudget memory, Executor loop, Function<ClientSocket, Connection> connection) {
        this.channel = channel;
        stranger = memory.open(() -> loop.execute(this::close));
        beforeLogon = stranger.newMeter();
        var _ = channel.closeFuture().addListener(_ -> stranger.close());
        this.connection = connection.apply(this);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf bytes = (ByteBuf) message;
        int size = bytes.readableBytes();
        try {
            connection.onBytes(bytes);
            if (beforeLogon != null) {
                bytesBeforeLogon += size;
                var _ = beforeLogon.set(2 * bytesBeforeLogon);
            }
        } finally {
            bytes.release();
        }
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        connection.onWritable();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        connection.onClosed();
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event.equals(ApiServer.STOPPING)) {
            connection.onGatewayStopping();
        } else {
            context.fireUserEventTriggered(event);
        }
    }

    /** A reset, or a failed handshake. */
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        wasReset = true;
        close();
    }

    @Override
    public boolean wasReset() {
        return wasReset;
    }

    @Override
    public boolean isOpen() {
        return channel.isActive();
    }

    @Override
    public boolean isWritable() {
        return channel.isWritable();
    }

    @Override
    public ByteBuf buffer(int capacity) {
        return channel.alloc().ioBuffer(capacity);
    }

    @Override
    public void write(ByteBuf bytes) {
        var _ = channel.writeAndFlush(bytes);
    }

    @Override
    public void onSeated() {
        stranger.close();
        beforeLogon = null;
    }

    @Override
    public void pauseReading(boolean paused) {
        channel.config().setAutoRead(!paused);
    }

    @Override
    public void closeSoon() {
        var _ = channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(_ -> {
            var _ = channel.eventLoop().schedule(this::close, LINGER_MILLIS, TimeUnit.MILLISECONDS);
        });
    }

    @Override
    public void close() {
        ApiServers.shut(channel);
    }
}
