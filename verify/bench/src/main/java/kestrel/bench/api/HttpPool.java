package kestrel.bench.api;

import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseDecoder;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import kestrel.client.TextBuffer;
import kestrel.platform.Address;
import org.jspecify.annotations.Nullable;

/** Keep-alive connections to one gateway at a time, each with one request in flight, as ordinary clients have. */
final class HttpPool {
    interface Job {
        /** The method and the path. */
        String target();

        void writeBody(TextBuffer body);

        void onAnswer(int status, byte[] body);

        /** Its connection broke, and it will be sent again. */
        default void onLost() {}
    }

    private static final int MAX_CONNECTIONS = 256;
    private static final int MAX_ANSWER_BYTES = 1 << 20;
    private static final long REDIAL_MILLIS = 10;

    private final ApiEndpoints endpoints;
    private final ClientContext clientContext;
    private final String headers;
    private final ArrayDeque<Job> queue = new ArrayDeque<>();
    private final ArrayDeque<Line> idle = new ArrayDeque<>();
    private final Set<Line> lines = new HashSet<>();
    private final TextBuffer head = new TextBuffer(512);
    private final TextBuffer body = new TextBuffer(256);
    private @Nullable Address gateway;
    private int dialling;

    HttpPool(ApiEndpoints endpoints, ClientContext clientContext) {
        this.endpoints = endpoints;
        this.clientContext = clientContext;
        headers = " HTTP/1.1\r\nHost: gateway\r\nAuthorization: " + endpoints.authorization()
                + "\r\nContent-Type: application/json\r\nContent-Length: ";
    }

    /** Gives up all connections, and sends what they carried to this gateway, or with null nowhere. */
    void moveTo(@Nullable Address next) {
        gateway = next;
        List.copyOf(lines).forEach(Line::abandon);
        dispatch();
    }

    void submit(Job job) {
        queue.add(job);
        dispatch();
    }

    void submitLater(Job job) {
        later(() -> submit(job));
    }

    private void later(Runnable task) {
        var _ = clientContext
                .loop()
                .netty()
                .schedule(() -> clientContext.loop().post(task), REDIAL_MILLIS, TimeUnit.MILLISECONDS);
    }

    private void dispatch() {
        while (!queue.isEmpty() && !idle.isEmpty()) {
            idle.removeFirst().send(queue.removeFirst());
        }
        while (gateway != null && queue.size() > dialling && lines.size() < MAX_CONNECTIONS) {
            dialling++;
            lines.add(new Line(gateway));
        }
    }

    private final class Line extends SimpleChannelInboundHandler<FullHttpResponse> {
        private final Channel channel;
        private @Nullable Job job;
        private boolean connected;

        Line(Address address) {
            ChannelFuture dial = endpoints.dial(
                    clientContext,
                    address,
                    new HttpResponseDecoder(),
                    new HttpObjectAggregator(MAX_ANSWER_BYTES),
                    this);
            channel = dial.channel();
            var _ = dial.addListener(result -> clientContext.loop().post(() -> {
                if (result.isSuccess() && lines.contains(this)) {
                    connected = true;
                    dialling--;
                    becomeIdle();
                }
            }));
            var _ = channel.closeFuture().addListener(_ -> {
                idle.remove(this);
                later(() -> {
                    abandon();
                    dispatch();
                });
            });
        }

        void send(Job next) {
            job = next;
            next.writeBody(body.clear());
            head.clear().ascii(next.target()).ascii(headers).number(body.size()).ascii("\r\n\r\n");
            var _ = channel.writeAndFlush(channel.alloc()
                    .directBuffer(head.size() + body.size())
                    .writeBytes(head.array(), 0, head.size())
                    .writeBytes(body.array(), 0, body.size()));
        }

        void abandon() {
            if (lines.remove(this)) {
                idle.remove(this);
                dialling -= connected ? 0 : 1;
                channel.unsafe().close(channel.voidPromise());
                if (job != null) {
                    job.onLost();
                    queue.addFirst(job);
                    job = null;
                }
            }
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, FullHttpResponse answer) {
            Job answered = job;
            if (answered == null || answer.decoderResult().isFailure()) {
                var _ = channel.close();
                return;
            }
            job = null;
            try {
                answered.onAnswer(answer.status().code(), ByteBufUtil.getBytes(answer.content()));
                becomeIdle();
            } catch (RuntimeException e) {
                clientContext.fail(e);
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            var _ = channel.close();
        }

        private void becomeIdle() {
            idle.add(this);
            dispatch();
        }
    }
}
