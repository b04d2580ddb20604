package kestrel.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import java.net.InetAddress;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIf;

@Timeout(120)
@EnabledIf("io.netty.channel.epoll.Epoll#isAvailable")
class HalfCloseTest {
    private static final int BYTES = 16 << 20;

    @Test
    void aWriteThatBlocksAfterTheInputHasEndedIsFinished() throws Exception {
        CompletableFuture<ChannelHandlerContext> ended = new CompletableFuture<>();
        EventLoopGroup group = new MultiThreadIoEventLoopGroup(1, Transport.EPOLL.handlers());
        try (Socket client = new Socket()) {
            client.connect(new ServerBootstrap()
                    .group(group)
                    .channel(EpollServerSocketChannel.class)
                    .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
                    .childHandler(new ChannelInboundHandlerAdapter() {
                        @Override
                        public void userEventTriggered(ChannelHandlerContext context, Object event) {
                            if (event instanceof ChannelInputShutdownEvent) {
                                ended.complete(context);
                            }
                        }
                    })
                    .bind(InetAddress.getLoopbackAddress(), 0)
                    .sync()
                    .channel()
                    .localAddress());
            client.shutdownOutput();

            var _ = ended.get()
                    .writeAndFlush(Unpooled.wrappedBuffer(new byte[BYTES]))
                    .addListener(ChannelFutureListener.CLOSE);

            assertThat(client.getInputStream().readAllBytes().length).isEqualTo(BYTES);
        } finally {
            var _ = group.shutdownGracefully();
        }
    }
}
