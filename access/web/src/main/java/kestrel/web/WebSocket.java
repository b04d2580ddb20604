package kestrel.web;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.ContinuationWebSocketFrame;
import io.netty.handler.codec.http.websocketx.CorruptedWebSocketFrameException;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PongWebSocketFrame;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketCloseStatus;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketFrameAggregator;
import io.netty.handler.codec.http.websocketx.WebSocketFrameDecoder;
import io.netty.handler.codec.http.websocketx.WebSocketServerHandshaker13;
import io.netty.util.ReferenceCountUtil;
import io.netty.util.ReferenceCounted;
import java.io.IOException;
import java.nio.channels.NotYetConnectedException;
import java.util.List;
import java.util.function.Function;
import javax.net.ssl.SSLException;
import kestrel.apis.ApiServer;
import kestrel.apis.ApiServers;
import kestrel.apis.Login;
import kestrel.apis.Stall;
import kestrel.protocol.Encoder;
import org.jspecify.annotations.Nullable;

/** One WebSocket: its handshake, its pings, the bound on what waits unsent, and its end. */
final class WebSocket extends ChannelInboundHandlerAdapter implements ThreadContext.Watched {
    /** What is served over it. */
    interface Stream {
        /** Most streams only send. The bytes are valid only during the call. */
        default void onMessage(byte[] message, int length) {
            throw HttpError.malformed("this stream takes no messages");
        }

        /** Whether a long message goes in fragments, with pings between them, so that a slow reader is not taken for dead. */
        default boolean splitsLongMessages() {
            return false;
        }

        /** Any frame has come, and the peer may now be silent for this long. */
        default void onHeard(long silenceNanos) {}

        /** A frame has come that does not close the connection. */
        default void onPresent() {}

        /** The peer has read all that was sent before this question. See {@link WebSocket#ask}. */
        default void onAnswer(long question) {}

        /** See {@link WebSocket#hasUnreadLongMessage}, which has just become false. */
        default void onLongMessagesRead() {}

        /** The peer has taken enough of what was sent for more to follow. */
        default void onWritable() {}

        /** Called a few times a second. What it throws closes the socket. */
        default void check() {}

        /** Whether all that the peer sent has been acted on or refused. Until then, its close is not confirmed. */
        default boolean hasServedAll() {
            return true;
        }

        /** Called once. Nothing is sent afterwards. */
        void onClose();
    }

    /** An application's close code is this plus the HTTP status of its cause. */
    private static final int CLOSE_CODES = 4000;

    private static final long NEVER = Long.MAX_VALUE;
    private static final int PINGS_PER_SILENCE = 3;
    static final String WAIT_FOR_UPGRADE = "wait for the upgrade before sending more";

    /** Keeps what is written from being sent. */
    private static final class Withheld extends ChannelOutboundHandlerAdapter {
        @Override
        public void flush(ChannelHandlerContext context) {}
    }

    /** Joins a message's frames, each of which has a buffer of its own until then. */
    private final class Fragments extends WebSocketFrameAggregator {
        private static final int FRAME_BYTES = 256;

        Fragments() {
            super(Limits.BODY_BYTES);
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object message) throws Exception {
            footprint.onMessage();
            super.channelRead(context, message);
        }

        @Override
        protected void decode(ChannelHandlerContext context, WebSocketFrame frame, List<Object> out) throws Exception {
            long bytes = fragmentBytes + FRAME_BYTES + frame.content().readableBytes();
            super.decode(context, frame, out);
            fragmentBytes = out.isEmpty() ? bytes : 0;
            hold(streamBytes);
        }
    }

    final ThreadContext thread;
    final Login login;
    private final Channel channel;
    private final Footprint footprint;
    private final Runnable flush = this::flush;
    private @Nullable Stream stream;
    private @Nullable Withheld withheld;
    private long question;
    private long silenceNanos = Limits.SILENCE_NANOS;
    private long heardNanos;
    private long pingedNanos;
    private long unpingedBytes;
    /** How many long messages have gone with no ping inside. */
    private int unsplitSent;

    /** Of those that the peer may have yet to read. */
    private long unsplitBytes;

    private long fragmentBytes;
    private long streamBytes;
    private boolean flushDue;
    /** The peer has sent its close frame, and waits for ours. */
    private boolean closing;

    /** When the gateway began to drain. Nothing that the peer has sent since is served. */
    private long stoppingNanos = NEVER;

    /** A message has come since then, so the peer's close must not be confirmed. */
    private boolean hasDropped;

    /** When a write first failed. The peer has hung up, and what it delivered before that may still be unread. */
    private long hungUpNanos = NEVER;

    private boolean closed;

    private WebSocket(ThreadContext thread, Login login, Channel channel, Footprint footprint) {
        this.footprint = footprint;
        this.thread = thread;
        this.login = login;
        this.channel = channel;
        heardNanos = thread.nanos();
    }

    /**
     * Upgrades the exchange's connection, or throws.
     *
     * @param quietBytes the memory that the stream takes however quiet it is
     * @param subprotocol one of those that the client has offered
     */
    static void open(
            Exchange exchange, long quietBytes, @Nullable String subprotocol, Function<WebSocket, Stream> streams) {
        open(exchange, quietBytes, subprotocol, false, streams);
    }

    /** The peer is sent nothing, not even the upgrade's answer, until {@link #release} or the socket's end. */
    static void openWithheld(Exchange exchange, long quietBytes, Function<WebSocket, Stream> streams) {
        open(exchange, quietBytes, null, true, streams);
    }

    private static void open(
            Exchange exchange,
            long quietBytes,
            @Nullable String subprotocol,
            boolean withhold,
            Function<WebSocket, Stream> streams) {
        HttpRequest request = exchange.request;
        HttpHeaders headers = request.headers();
        if (!request.method().equals(HttpMethod.GET)
                || !headers.containsValue(HttpHeaderNames.UPGRADE, HttpHeaderValues.WEBSOCKET, true)
                || !headers.containsValue(HttpHeaderNames.CONNECTION, HttpHeaderValues.UPGRADE, true)
                || !headers.contains(HttpHeaderNames.SEC_WEBSOCKET_KEY)
                || !headers.contains(HttpHeaderNames.SEC_WEBSOCKET_VERSION, "13", false)) {
            exchange.answerHeader(HttpHeaderNames.UPGRADE, HttpHeaderValues.WEBSOCKET)
                    .answerHeader(HttpHeaderNames.SEC_WEBSOCKET_VERSION, "13");
            throw new HttpError(426, "not_websocket", "this path takes a WebSocket of version 13");
        }
        Channel channel = exchange.connection.channel;
        WebSocket socket =
                new WebSocket(exchange.connection.thread, exchange.login(), channel, exchange.connection.footprint);
        exchange.connection.leave(quietBytes);
        socket.footprint.handOver(() -> socket.attempt(socket::evict));
        if (withhold) {
            socket.withheld = new Withheld();
            channel.pipeline().addLast(socket.withheld);
        }
        FullHttpRequest upgrade =
                new DefaultFullHttpRequest(request.protocolVersion(), request.method(), request.uri());
        // Netty reads only the first line of a header, and some only whole, so it is told what was found here.
        upgrade.headers()
                .set(headers)
                .set(HttpHeaderNames.UPGRADE, HttpHeaderValues.WEBSOCKET)
                .set(HttpHeaderNames.CONNECTION, HttpHeaderValues.UPGRADE);
        if (subprotocol != null) {
            upgrade.headers().set(HttpHeaderNames.SEC_WEBSOCKET_PROTOCOL, subprotocol);
        }
        var _ = new WebSocketServerHandshaker13(request.uri(), subprotocol, Frames.LIMITS) {
            @Override
            protected WebSocketFrameDecoder newWebsocketDecoder() {
                return new Frames(socket.thread.scratch, socket::onPlainMessage);
            }
        }.handshake(channel, upgrade);
        channel.pipeline().addLast(socket.new Fragments(), socket);
        // Otherwise a failed write would close the channel, and lose what is unread.
        channel.config().setAutoClose(false).setAutoRead(true);
        socket.thread.watch(socket, channel);
        socket.attempt(() -> socket.stream = streams.apply(socket));
    }

    void release() {
        if (withheld != null) {
            // A closed channel has dropped its handlers already.
            if (channel.pipeline().context(withheld) != null) {
                channel.pipeline().remove(withheld);
            }
            withheld = null;
            channel.flush();
        }
    }

    boolean isOpen() {
        return !closed;
    }

    boolean isWritable() {
        return !closed && channel.isWritable();
    }

    /** Says how much the stream holds beyond its quiet size. */
    void hold(long bytes) {
        streamBytes = bytes;
        footprint.hold(streamBytes + fragmentBytes);
    }

    /** Closes the socket instead, if the client is too far behind. */
    void send(Json message) {
        if (closed) {
            return;
        }
        int length = message.size();
        if (length > Limits.UNPINGED_BYTES) {
            send(message.copy(channel.alloc()), true);
        } else if (admits(length)) {
            pingIfDue(length);
            queue(message.copyTo(Frames.startText(length, channel.alloc())));
        }
    }

    void send(Encoder message) {
        if (!closed) {
            send(channel.alloc().directBuffer(message.size()).writeBytes(message.array(), 0, message.size()), false);
        }
    }

    /** For the stream to call when {@link Stream#hasServedAll} may have become true. */
    void confirmCloseIfServed() {
        if (stream == null) {
            return;
        }
        if (closing && !hasDropped) {
            if (stream.hasServedAll() && end() && canWrite()) {
                sayGoodbye(new CloseWebSocketFrame(WebSocketCloseStatus.NORMAL_CLOSURE));
            }
        } else if (stoppingNanos != NEVER
                && (stream.hasServedAll() || thread.nanos() - stoppingNanos > Limits.STOPPING_NANOS)) {
            close(HttpError.stopping());
        }
    }

    void flushNow() {
        channel.flush();
    }

    void pauseReading(boolean paused) {
        channel.config().setAutoRead(closed || !paused);
    }

    /** Sets how long the peer may leave pings unanswered, and returns that. */
    long limitSilence(long nanos) {
        silenceNanos = Math.clamp(nanos, Limits.LEAST_SILENCE_NANOS, Limits.SILENCE_NANOS);
        return allowedSilenceNanos();
    }

    /** Whether the peer may still be reading one from before its timer. Its silence is then not yet held to the timer's limit. */
    boolean hasUnreadLongMessage() {
        return unsplitBytes > 0;
    }

    private long allowedSilenceNanos() {
        return Limits.allowedSilenceNanos(silenceNanos, unsplitBytes);
    }

    /** Later pings carry the number too, since a peer need answer only the latest. */
    void ask(long newQuestion) {
        question = newQuestion;
        if (!closed) {
            ping();
        }
    }

    @Override
    public void attempt(Runnable work) {
        try {
            work.run();
        } catch (RuntimeException e) {
            try {
                close(e);
            } catch (RuntimeException _) {
                ApiServers.shut(channel);
            }
        }
    }

    void close(Throwable cause) {
        HttpError error = thread.explain(cause);
        if (end() && canWrite()) {
            Json last = new Json()
                    .object()
                    .text("type", "closing")
                    .number("status", error.status())
                    .error(error);
            var _ = channel.write(
                    new TextWebSocketFrame(last.endObject().copy(channel.alloc())), channel.voidPromise());
            sayGoodbye(new CloseWebSocketFrame(CLOSE_CODES + error.status(), error.code()));
        }
    }

    @Override
    public void check(long nowNanos) {
        footprint.count();
        if (!closed && stream != null) {
            attempt(stream::check);
            confirmCloseIfServed();
        }
        if (closed) {
            boolean isRevoked = !thread.loop.apis().directory().isCurrent(login);
            if ((isRevoked && nowNanos - heardNanos > Limits.LINGER_NANOS)
                    || footprint.hasIdled(nowNanos, heardNanos, true, Limits.SILENCE_NANOS)) {
                ApiServers.shut(channel);
            }
        } else if (!thread.loop.apis().directory().isCurrent(login)) {
            close(new HttpError(401, "bad_key", "the key was changed or revoked"));
        } else if (withheld != null) {
            if (nowNanos - heardNanos > Limits.UPGRADE_NANOS) {
                close(noSession());
            }
        } else if (closing || hungUpNanos != NEVER) {
            if (nowNanos - Math.min(heardNanos, hungUpNanos) > Limits.CLOSE_NANOS) {
                close(HttpError.unknown());
            }
        } else if (!channel.config().isAutoRead()) {
            // A peer that is not being read cannot be blamed for silence. Nor has it been heard.
            heardNanos = nowNanos;
        } else if (nowNanos - heardNanos > allowedSilenceNanos() && pingedNanos > heardNanos) {
            close(new HttpError(408, "too_slow", "pings went unanswered"));
        } else if (nowNanos - Math.max(heardNanos, pingedNanos) > silenceNanos / PINGS_PER_SILENCE) {
            ping();
        }
    }

    @Override
    public void excuse(Stall stall) {
        heardNanos = stall.excuse(heardNanos);
        pingedNanos = stall.excuse(pingedNanos);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        try {
            Stream served = hear(message instanceof CloseWebSocketFrame);
            if (served != null && message instanceof WebSocketFrame frame) {
                onFrame(frame, served);
            }
        } catch (RuntimeException e) {
            close(e);
        } finally {
            ReferenceCountUtil.release(message);
        }
    }

    private void onPlainMessage(byte[] text, int length) {
        footprint.onMessage();
        try {
            // Bytes that came behind the upgrade are decoded while the socket is still being set up.
            Stream served = stream == null ? null : hear(false);
            if (served != null) {
                onMessage(text, length, served);
            }
        } catch (RuntimeException e) {
            close(e);
        }
    }

    /** Notes that a frame has come. Returns the stream, unless frames are no longer served. */
    private @Nullable Stream hear(boolean isClose) {
        if (withheld != null) {
            close(HttpError.malformed(WAIT_FOR_UPGRADE));
            return null;
        } else if (closed || closing || stream == null) {
            return null;
        }
        heardNanos = thread.nanos();
        stream.onHeard(allowedSilenceNanos());
        if (!isClose) {
            stream.onPresent();
        }
        return stream;
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (ApiServer.STOPPING.equals(event)) {
            stoppingNanos = thread.nanos();
            attempt(this::confirmCloseIfServed);
        }
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        if (isWritable() && stream != null) {
            Stream waiting = stream;
            thread.loop.atEndOfTurn(() -> attempt(waiting::onWritable));
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        if (closing && !closed) {
            // Many clients hang up right behind their close frame, and what they sent before it is still served.
            thread.watchOn(this);
        } else {
            end();
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (cause instanceof SSLException || cause.getCause() instanceof SSLException) {
            ApiServers.shut(channel);
        } else if (cause instanceof IOException || cause instanceof NotYetConnectedException) {
            onBrokenConnection();
        } else if (cause instanceof TooLongFrameException
                || (cause instanceof CorruptedWebSocketFrameException corrupt
                        && corrupt.closeStatus().equals(WebSocketCloseStatus.MESSAGE_TOO_BIG))) {
            close(new HttpError(413, "too_large", "a message is over 64 KiB"));
        } else {
            close(brokenFrame());
        }
    }

    /** Reading goes on, as there is room, and closes the channel at the input's end. A close frame may come before that. */
    private void onBrokenConnection() {
        if (closed) {
            ApiServers.shut(channel);
        } else {
            hungUpNanos = Math.min(hungUpNanos, thread.nanos());
        }
    }

    private boolean canWrite() {
        return channel.isOpen() && hungUpNanos == NEVER;
    }

    static HttpError noSession() {
        return new HttpError(503, "not_ready", "funds has not given the session to this connection; try again");
    }

    private static HttpError brokenFrame() {
        return HttpError.malformed("a frame breaks the WebSocket protocol");
    }

    private void ping() {
        pingedNanos = thread.nanos();
        write(nextPing());
    }

    private PingWebSocketFrame nextPing() {
        unpingedBytes = 0;
        if (hasUnreadLongMessage()) {
            return new PingWebSocketFrame(Unpooled.buffer(Long.BYTES + Integer.BYTES)
                    .writeLong(question)
                    .writeInt(unsplitSent));
        }
        return question == 0 ? new PingWebSocketFrame() : new PingWebSocketFrame(Unpooled.copyLong(question));
    }

    /** Buffers on the way can hold seconds of output, and a ping by the clock comes behind all of that. */
    private void send(ByteBuf message, boolean isText) {
        if (!admits(message)) {
            return;
        }
        int frameBytes = stream != null && stream.splitsLongMessages() ? Limits.UNPINGED_BYTES : Integer.MAX_VALUE;
        boolean isLast = false;
        for (boolean isFirst = true; !isLast; isFirst = false) {
            isLast = message.readableBytes() <= frameBytes;
            ByteBuf piece = isLast ? message : message.readRetainedSlice(frameBytes);
            pingIfDue(piece.readableBytes());
            if (isFirst) {
                queue(isText ? new TextWebSocketFrame(isLast, 0, piece) : new BinaryWebSocketFrame(isLast, 0, piece));
            } else {
                queue(new ContinuationWebSocketFrame(isLast, 0, piece));
            }
        }
        if (unpingedBytes > Limits.UNPINGED_BYTES) {
            unsplitSent++;
            unsplitBytes += unpingedBytes;
            queue(nextPing());
        }
    }

    private void pingIfDue(int nextBytes) {
        if (unpingedBytes + nextBytes > Limits.UNPINGED_BYTES) {
            queue(nextPing());
        }
        unpingedBytes += nextBytes;
    }

    private void onFrame(WebSocketFrame frame, Stream served) {
        switch (frame) {
            case PongWebSocketFrame pong -> {
                ByteBuf echo = pong.content();
                boolean countsUnsplit = echo.readableBytes() == Long.BYTES + Integer.BYTES;
                if (countsUnsplit && echo.getInt(echo.readerIndex() + Long.BYTES) == unsplitSent) {
                    unsplitBytes = 0;
                    served.onHeard(allowedSilenceNanos());
                    served.onLongMessagesRead();
                }
                if (countsUnsplit || echo.readableBytes() == Long.BYTES) {
                    served.onAnswer(echo.readLong());
                }
            }
            case PingWebSocketFrame ping ->
                write(new PongWebSocketFrame(channel.alloc()
                        .directBuffer(ping.content().readableBytes())
                        .writeBytes(ping.content())));
            case CloseWebSocketFrame _ -> {
                closing = true;
                footprint.outliveChannel(true);
                confirmCloseIfServed();
            }
            default -> {
                int length = frame.content().readableBytes();
                frame.content().readBytes(thread.scratch, 0, length);
                if (frame instanceof TextWebSocketFrame && !thread.isUtf8(thread.scratch, length)) {
                    close(brokenFrame());
                } else {
                    onMessage(thread.scratch, length, served);
                }
            }
        }
    }

    private void onMessage(byte[] message, int length, Stream served) {
        if (stoppingNanos == NEVER) {
            served.onMessage(message, length);
        } else {
            hasDropped = true;
        }
    }

    private void write(WebSocketFrame frame) {
        if (admits(frame.content())) {
            queue(frame);
        }
    }

    /** If not, the message is released and the socket closed. */
    private boolean admits(ByteBuf message) {
        boolean isAdmitted = admits(message.readableBytes());
        if (!isAdmitted) {
            message.release();
        }
        return isAdmitted;
    }

    private boolean admits(int bytes) {
        if (footprint.isEvicted()) {
            evict();
            return false;
        }
        if (footprint.unsentBytes() > Limits.UNSENT_BYTES) {
            close(tooSlow());
            return false;
        }
        footprint.onWrite(bytes);
        return true;
    }

    /** Takes a frame, or the bytes of one. */
    private void queue(ReferenceCounted frame) {
        if (!canWrite()) {
            frame.release();
            return;
        }
        var _ = channel.write(frame, channel.voidPromise());
        footprint.count();
        if (!flushDue) {
            flushDue = true;
            thread.loop.atEndOfTurn(flush);
        }
    }

    private void flush() {
        flushDue = false;
        // Netty hands what a flush throws to the pipeline.
        channel.flush();
        footprint.count();
    }

    private void evict() {
        close(channel.isWritable() ? HttpError.noMemory() : tooSlow());
        ApiServers.shut(channel);
    }

    private static HttpError tooSlow() {
        return new HttpError(408, "too_slow", "too much was left unread; resume from the last cursor");
    }

    /** Returns false if it had ended already. */
    private boolean end() {
        if (closed) {
            return false;
        }
        closed = true;
        footprint.outliveChannel(false);
        if (!channel.isOpen()) {
            thread.forget(this);
        } else if (hungUpNanos != NEVER) {
            ApiServers.shut(channel);
        }
        heardNanos = thread.nanos();
        release();
        pauseReading(false);
        if (stream != null) {
            stream.onClose();
        }
        return true;
    }

    private void sayGoodbye(CloseWebSocketFrame frame) {
        var _ = channel.writeAndFlush(frame).addListener(_ -> {
            heardNanos = thread.nanos();
            thread.endOutput(channel);
        });
    }
}
