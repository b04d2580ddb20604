package kestrel.web;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.codec.http.TooLongHttpLineException;
import io.netty.util.ReferenceCountUtil;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import kestrel.apis.ApiServer;
import kestrel.apis.ApiServers;
import kestrel.apis.Directory;
import kestrel.apis.Login;
import kestrel.apis.Stall;
import kestrel.platform.ConnectionShares;
import kestrel.platform.MemoryBudget;
import org.jspecify.annotations.Nullable;

/** One HTTP/1.1 connection. It serves one request at a time, and reads no more while another waits behind it. Those that
 * wait take a turn each, so that they leave the thread to its other connections. */
final class HttpConnection extends ChannelInboundHandlerAdapter implements ThreadContext.Watched {
    private static final long NOT_STARTED = -1;

    final ThreadContext thread;
    final Channel channel;
    final Footprint footprint;
    private final ConnectionShares shares;
    private final RequestStartWatch requestStartWatch = new RequestStartWatch();
    private final ArrayDeque<Runnable> waiting = new ArrayDeque<>(1);
    private final Runnable serveNext = this::attemptNext;
    private ByteArrayOutputStream body = new ByteArrayOutputStream(0);
    private @Nullable HttpRequest reading;
    private @Nullable Exchange serving;
    private @Nullable String knownAuthorization;
    private @Nullable Login knownLogin;
    private @Nullable Directory knownDirectory;
    private long readingSinceNanos;
    private long changedNanos;
    /** Of the request that is being read. */
    private int headerLines;

    private long waitingBytes;
    private String keyId = MemoryBudget.NO_KEY;
    private boolean overShare;
    /** It belongs to another protocol now. */
    private boolean hasLeft;

    private boolean deaf;
    private boolean closing;
    /** The gateway drains, so the last answer that is due ends the connection. */
    private boolean stopping;

    /** The client has sent all that it will, and may still read. */
    private boolean inputEnded;

    HttpConnection(ThreadContext thread, ConnectionShares shares, Channel channel) {
        this.shares = shares;
        this.thread = thread;
        this.channel = channel;
        readingSinceNanos = thread.nanos();
        changedNanos = readingSinceNanos;
        footprint = new Footprint(thread, channel, () -> attempt(this::evict));
    }

    void start() {
        HttpDecoderConfig limits = new HttpDecoderConfig()
                .setMaxInitialLineLength(Limits.REQUEST_LINE_BYTES)
                .setMaxHeaderSize(Limits.HEADER_BYTES)
                .setHeadersFactory(counting(DefaultHttpHeadersFactory.headersFactory()))
                .setTrailersFactory(counting(DefaultHttpHeadersFactory.trailersFactory()));
        channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
        channel.pipeline()
                .addFirst(footprint)
                .addLast(requestStartWatch, new RequestDecoder(limits), new HttpResponseEncoder(), this);
        thread.watch(this, channel);
    }

    /** An empty header takes forty times as much memory as it took to send. */
    private DefaultHttpHeadersFactory counting(DefaultHttpHeadersFactory headers) {
        var names = headers.getNameValidator();
        return headers.withNameValidator(name -> {
            headerLines++;
            names.validateName(name);
        });
    }

    /** The key that the connection counts for, if it has shown one. */
    String keyId() {
        return keyId;
    }

    /** Gives the connection up to another protocol, which takes so much more memory, or throws. */
    void leave(long moreBytes) {
        if (!waiting.isEmpty() || reading != null || deaf || inputEnded) {
            throw HttpError.malformed(WebSocket.WAIT_FOR_UPGRADE);
        }
        if (stopping) {
            throw HttpError.stopping();
        }
        overShare = !footprint.tryAdmit(keyId, moreBytes);
        if (overShare) {
            throw HttpError.noShare();
        }
        // The channel's listeners keep this object, which must not keep the request.
        serving = null;
        hasLeft = true;
        thread.forget(this);
        channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, false);
        channel.pipeline().remove(requestStartWatch).remove(this);
    }

    Login logIn(@Nullable String authorization) {
        Directory directory = thread.loop.apis().directory();
        if (authorization == null) {
            throw HttpError.badKey();
        }
        if (directory != knownDirectory || !authorization.equals(knownAuthorization)) {
            String[] key = idAndSecret(authorization).split(":", 2);
            knownLogin = key.length == 2 ? directory.logIn(key[0], key[1]) : null;
            knownAuthorization = authorization;
            knownDirectory = directory;
        }
        if (knownLogin == null) {
            throw HttpError.badKey();
        }
        if (keyId.equals(MemoryBudget.NO_KEY)) {
            takeShare(knownLogin.key().id());
        }
        return knownLogin;
    }

    /** The connection counts for the first key that it shows, as a WebSocket too. */
    private void takeShare(String shownKeyId) {
        overShare = !footprint.tryAdmit(shownKeyId, thread.memory.connectionBytes()) || !shares.tryTake(shownKeyId);
        if (overShare) {
            throw HttpError.noShare();
        }
        keyId = shownKeyId;
        var _ = channel.closeFuture().addListener(_ -> shares.release(keyId));
    }

    /** Decides whether the answer to this request is the last. That answer must be sent next. */
    AnswerHead.Sequel chooseSequel(HttpRequest request) {
        closing = overShare || (stopping && waiting.isEmpty() && reading == null) || !HttpUtil.isKeepAlive(request);
        if (closing) {
            return AnswerHead.Sequel.CLOSE;
        }
        return request.protocolVersion().isKeepAliveDefault() ? AnswerHead.Sequel.UNSAID : AnswerHead.Sequel.KEEP_ALIVE;
    }

    void send(ByteBuf answer) {
        // From there it does not pass Netty's encoder, which writes only a 100 Continue and an upgrade.
        ChannelHandlerContext wire = Objects.requireNonNull(requestStartWatch.place);
        serving = null;
        changedNanos = thread.nanos();
        footprint.onWrite(answer.readableBytes());
        if (closing) {
            stopListening();
            waiting.clear();
            waitingBytes = 0;
            var _ = wire.writeAndFlush(answer).addListener(_ -> thread.endOutput(channel));
        } else {
            var _ = wire.writeAndFlush(answer, channel.voidPromise());
        }
        count();
        if (footprint.isEvicted() && footprint.unsentBytes() > 0) {
            ApiServers.shut(channel);
        } else if (!waiting.isEmpty() || inputEnded) {
            thread.loop.atEndOfTurn(serveNext);
        }
    }

    @Override
    public void attempt(Runnable work) {
        try {
            work.run();
        } catch (RuntimeException e) {
            var _ = thread.explain(e);
            ApiServers.shut(channel);
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        try {
            if (!deaf && message instanceof Exchange plain) {
                onRequest(plain);
            } else if (!deaf && message instanceof HttpObject part) {
                read(part);
            }
        } finally {
            ReferenceCountUtil.release(message);
        }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        attemptNext();
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        thread.loop.atEndOfTurn(serveNext);
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (ApiServer.STOPPING.equals(event)) {
            stopping = true;
        } else if (event instanceof ChannelInputShutdownEvent) {
            inputEnded = true;
            attemptNext();
        }
        context.fireUserEventTriggered(event);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        ApiServers.shut(channel);
    }

    @Override
    public void check(long nowNanos) {
        footprint.count();
        if (serving != null) {
            if (nowNanos - changedNanos > Limits.ANSWER_NANOS) {
                serving.fail(HttpError.unknown());
            }
        } else if (footprint.hasIdled(nowNanos, changedNanos, closing, Limits.IDLE_NANOS)
                || isRevoked()
                || isIdleAtStop(nowNanos)) {
            ApiServers.shut(channel);
        } else if (!deaf
                && waiting.isEmpty()
                && readingSinceNanos != NOT_STARTED
                && nowNanos - Math.max(readingSinceNanos, changedNanos) > Limits.REQUEST_NANOS) {
            refuse(new HttpError(408, "too_slow", "the request did not arrive within 5 seconds"));
            serveNext();
        }
    }

    @Override
    public void excuse(Stall stall) {
        if (serving == null) {
            changedNanos = stall.excuse(changedNanos);
        }
        if (readingSinceNanos != NOT_STARTED) {
            readingSinceNanos = stall.excuse(readingSinceNanos);
        }
    }

    private void count() {
        footprint.hold(waitingBytes
                + (long) Exchange.ENTRY_BYTES * headerLines
                + 2L * body.size()
                + (serving == null ? 0 : serving.heldBytes));
    }

    /** The requests that wait have had no effect, but one that is being served may have. */
    private void evict() {
        if (serving == null && !closing) {
            lastExchange().fail(HttpError.noMemory());
        }
        ApiServers.shut(channel);
    }

    private boolean isIdleAtStop(long nowNanos) {
        return stopping
                && !closing
                && waiting.isEmpty()
                && readingSinceNanos == NOT_STARTED
                && footprint.unsentBytes() == 0
                && nowNanos - changedNanos > Limits.STOPPING_NANOS;
    }

    private boolean isRevoked() {
        return knownLogin != null && !thread.loop.apis().directory().isCurrent(knownLogin);
    }

    private void read(HttpObject part) {
        if (part.decoderResult().isFailure()) {
            refuse(
                    switch (part.decoderResult().cause()) {
                        case TooLongHttpLineException _ -> new HttpError(414, "too_large", "the URL is over 32 KiB");
                        case TooLongHttpHeaderException _ ->
                            new HttpError(431, "too_large", "the headers are over 16 KiB");
                        default -> HttpError.malformed("this is not HTTP/1.1");
                    });
        } else if (part instanceof HttpRequest head) {
            onHead(head);
        } else if (part instanceof HttpContent content && reading != null) {
            onContent(reading, content);
        }
    }

    private void onHead(HttpRequest head) {
        reading = head;
        readingSinceNanos = readingSinceNanos == NOT_STARTED ? thread.nanos() : readingSinceNanos;
        if (waiting.size() >= Limits.PIPELINED) {
            refuse(new HttpError(429, "too_many_requests", "over " + Limits.PIPELINED + " requests are pipelined"));
        } else if (!namesOneHost(head)) {
            refuse(HttpError.malformed("an HTTP/1.1 request needs exactly one Host header"));
        } else if (HttpUtil.getContentLength(head, 0L) > Limits.BODY_BYTES) {
            refuseBody();
        } else if (HttpUtil.is100ContinueExpected(head) && serving == null && waiting.isEmpty()) {
            var _ = channel.writeAndFlush(
                    new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
        }
    }

    private static boolean namesOneHost(HttpRequest head) {
        int hosts = head.headers().getAll(HttpHeaderNames.HOST).size();
        return hosts == 1 || (hosts == 0 && head.protocolVersion().equals(HttpVersion.HTTP_1_0));
    }

    private void onContent(HttpRequest head, HttpContent content) {
        ByteBuf bytes = content.content();
        if (body.size() + bytes.readableBytes() > Limits.BODY_BYTES) {
            refuseBody();
            return;
        }
        body.writeBytes(ByteBufUtil.getBytes(bytes));
        if (content instanceof LastHttpContent) {
            Exchange exchange = new Exchange(this, head, body.toByteArray());
            body = new ByteArrayOutputStream(0);
            onRequest(exchange);
        }
    }

    private void onRequest(Exchange exchange) {
        headerLines = 0;
        footprint.onMessage();
        reading = null;
        readingSinceNanos = NOT_STARTED;
        enqueue(exchange, () -> exchange.serve(thread.routes));
    }

    private void refuseBody() {
        refuse(new HttpError(413, "too_large", "the body is over 64 KiB"));
    }

    /** Where the next request starts is no longer known, so this is the connection's last answer. */
    private void refuse(HttpError error) {
        stopListening();
        Exchange exchange = lastExchange();
        enqueue(exchange, () -> exchange.fail(error));
    }

    private Exchange lastExchange() {
        return new Exchange(this, new DefaultHttpRequest(HttpVersion.HTTP_1_0, HttpMethod.GET, "/"), new byte[0]);
    }

    private void stopListening() {
        deaf = true;
        setReading(true);
    }

    private void setReading(boolean on) {
        // Netty's epoll transport closes a channel that is asked to read after its input has ended.
        if (!inputEnded) {
            channel.config().setAutoRead(on);
        }
    }

    private void enqueue(Exchange exchange, Runnable start) {
        waitingBytes += exchange.heldBytes;
        waiting.add(() -> {
            waitingBytes -= exchange.heldBytes;
            serving = exchange;
            changedNanos = thread.nanos();
            start.run();
        });
    }

    private void attemptNext() {
        attempt(this::serveNext);
    }

    private void serveNext() {
        if (serving == null && !waiting.isEmpty() && channel.isWritable() && !footprint.isEvicted()) {
            waiting.removeFirst().run();
        }
        if (inputEnded && serving == null && waiting.isEmpty()) {
            var _ = channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(_ -> ApiServers.shut(channel));
        } else if (!hasLeft && channel.isRegistered()) {
            setReading(deaf || waiting.isEmpty());
            count();
        }
    }

    static String idAndSecret(String authorization) {
        List<String> words = List.of(authorization.split(" +", 2));
        if (words.getFirst().equalsIgnoreCase("Bearer")) {
            return words.getLast();
        }
        try {
            return words.getFirst().equalsIgnoreCase("Basic")
                    ? new String(Base64.getDecoder().decode(words.getLast()), StandardCharsets.UTF_8)
                    : "";
        } catch (IllegalArgumentException _) {
            return "";
        }
    }

    /** Gives an {@link Exchange} for a {@link PlainPost} on an idle connection, and otherwise what Netty's decoder gives. */
    private final class RequestDecoder extends HttpRequestDecoder {
        private boolean isMidRequest;

        RequestDecoder(HttpDecoderConfig limits) {
            super(limits);
        }

        @Override
        protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) throws Exception {
            if (isMidRequest || serving != null || !waiting.isEmpty() || !takesPlain(in, out)) {
                isMidRequest = true;
                super.decode(context, in, out);
                isMidRequest = out.isEmpty() || !(out.getLast() instanceof LastHttpContent);
            }
        }

        /** Returns false if the next request is Netty's to read. Otherwise it has been given, or its body must come first. */
        private boolean takesPlain(ByteBuf in, List<Object> out) {
            int length = Math.min(in.readableBytes(), PlainPost.MOST_BYTES);
            in.getBytes(in.readerIndex(), thread.scratch, 0, length);
            PlainPost post = thread.plainPost;
            if (knownAuthorization == null || !post.read(thread.scratch, length, knownAuthorization)) {
                return false;
            }
            if (post.bodyEnd() <= length) {
                in.skipBytes(post.bodyEnd());
                byte[] content = Arrays.copyOfRange(thread.scratch, post.bodyStart(), post.bodyEnd());
                out.add(new Exchange(HttpConnection.this, post.request(), knownAuthorization, content));
            }
            return true;
        }
    }

    /** Sees bytes before the decoder does: it times a request from its first, and drops those that follow a refusal. */
    private final class RequestStartWatch extends ChannelInboundHandlerAdapter {
        @Nullable
        ChannelHandlerContext place;

        @Override
        public void handlerAdded(ChannelHandlerContext context) {
            place = context;
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object bytes) {
            if (deaf) {
                ReferenceCountUtil.release(bytes);
                return;
            }
            readingSinceNanos = readingSinceNanos == NOT_STARTED ? thread.nanos() : readingSinceNanos;
            context.fireChannelRead(bytes);
        }
    }
}
