package kestrel.bench.api;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolConfig;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolHandler;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import kestrel.client.Report;
import kestrel.client.TextBuffer;
import kestrel.pipeline.spec.Endpoints;
import kestrel.platform.Address;
import kestrel.protocol.Words;
import kestrel.protocol.client.Accounts;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Keeps a WebSocket open to some gateway, resuming from the last cursor under one session name. */
final class PrivateStream {
    interface Owner {
        /** A new connection is ready, and the earlier ones are fenced. */
        void onReady();

        void onReport(Report report);

        boolean awaitsResults();
    }

    private record Call(String message, CompletableFuture<JsonNode> reply) {}

    /** Names of fields and types of messages. */
    private enum Word {
        TYPE,
        CURSOR,
        REPORTS,
        READY
    }

    private static final Long2ObjectHashMap<Word> WORDS = JsonScanner.byWord(List.of(Word.values()), Words::of);
    /** One buffer for all of a thread's streams stays in the processor's cache. */
    private static final ThreadLocal<byte[]> RECEIVED = ThreadLocal.withInitial(() -> new byte[0]);

    private static final long IDLE_WATCH_MILLIS = 15_000;
    private static final long LEAST_REDIAL_MILLIS = 10;
    private static final long MOST_REDIAL_MILLIS = 500;
    private static final int HANDSHAKE_WATCHES = 100;
    private static final int HANDSHAKE_BYTES = 1 << 16;

    final CompletableFuture<Boolean> whenReady = new CompletableFuture<>();
    private final ApiEndpoints endpoints;
    private final ClientContext clientContext;
    private final JsonCodec codec;
    private final Owner owner;
    private final List<Address> gateways;
    private final String session = UUID.randomUUID().toString();
    private final Map<Long, Call> calls = new LinkedHashMap<>();
    private final SilenceWatch silence = new SilenceWatch();
    private @Nullable Line line;
    private int gateway;
    private final JsonScanner in = new JsonScanner();
    private final JsonScanner.Text text = new JsonScanner.Text();
    private byte[] cursor = {};
    private String problem = "no gateway has answered yet";
    private long lastCallId;
    private long connections;
    private int failures;
    private long lostNanos = Long.MAX_VALUE;
    private long longestOutageNanos;
    /** Only a stream that waits for something has a timer, since a thread may have tens of thousands. */
    private boolean watching;

    private boolean stopped;

    PrivateStream(ApiEndpoints endpoints, ClientContext clientContext, JsonCodec codec, Owner owner) {
        this.endpoints = endpoints;
        this.clientContext = clientContext;
        this.codec = codec;
        this.owner = owner;
        gateways = endpoints.addresses(Endpoints::http);
        gateway = clientContext.gateway() % gateways.size();
        clientContext.loop().post(this::dial);
        var _ = clientContext
                .loop()
                .netty()
                .scheduleWithFixedDelay(
                        this::pingIfIdle,
                        ThreadLocalRandom.current().nextLong(IDLE_WATCH_MILLIS),
                        IDLE_WATCH_MILLIS,
                        TimeUnit.MILLISECONDS);
    }

    boolean isReady() {
        return line != null && line.ready;
    }

    Address address() {
        return gateways.get(gateway);
    }

    long reconnects() {
        return Math.max(0, connections - 1);
    }

    long longestOutageNanos() {
        return longestOutageNanos;
    }

    String describe() {
        return isReady() ? "connected to " + address() : problem;
    }

    /** Does nothing between connections. */
    void send(TextBuffer message) {
        if (line != null && line.ready) {
            ByteBuf bytes = line.channel.alloc().directBuffer(message.size());
            var _ = line.channel.writeAndFlush(
                    new TextWebSocketFrame(bytes.writeBytes(message.array(), 0, message.size())));
            watchSoon();
        }
    }

    /** Sends an operation, on each connection until it has a reply. */
    CompletableFuture<JsonNode> call(String fields) {
        Call call = new Call("{\"id\":" + ++lastCallId + "," + fields + "}", new CompletableFuture<>());
        calls.put(lastCallId, call);
        send(call);
        return call.reply;
    }

    void stop() {
        stopped = true;
        if (line != null) {
            line.moveOn();
        }
    }

    private void send(Call call) {
        send(new TextBuffer(call.message.length()).ascii(call.message));
    }

    private void dial() {
        if (stopped) {
            return;
        }
        try {
            line = new Line();
            watchSoon();
        } catch (ChannelException e) {
            // The process has no file left, until some other connection closes.
            problem = address() + ": " + e.getMessage();
            var _ = clientContext.loop().netty().schedule(this::dial, backOffMillis(), TimeUnit.MILLISECONDS);
        }
    }

    private long backOffMillis() {
        long most = Math.min(MOST_REDIAL_MILLIS, LEAST_REDIAL_MILLIS << Math.min(failures++, Byte.SIZE));
        return ThreadLocalRandom.current().nextLong(most / 2, most + 1);
    }

    private void watchSoon() {
        if (!watching) {
            watching = true;
            var _ = clientContext
                    .loop()
                    .netty()
                    .schedule(this::watch, SilenceWatch.WATCH_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    private void watch() {
        watching = false;
        if (line != null && line.watch()) {
            watchSoon();
        }
    }

    private void pingIfIdle() {
        if (line != null && line.ready) {
            if (!line.heard) {
                line.ping();
                watchSoon();
            }
            line.heard = false;
        }
    }

    private final class Line extends SimpleChannelInboundHandler<WebSocketFrame> {
        final Channel channel;
        boolean ready;
        boolean heard;
        private boolean upgraded;
        private int handshakeWatches;

        Line() {
            silence.follow(endpoints.pulseOf(address()));
            Accounts.Slice slice = clientContext.accounts();
            String query = "?session=" + session + "&accounts=" + slice.first() + "-" + slice.last()
                    + (cursor.length == 0 ? "" : "&cursor=" + new String(cursor, StandardCharsets.US_ASCII));
            var config = WebSocketClientProtocolConfig.newBuilder()
                    .webSocketUri("ws://gateway/v1/stream" + query)
                    .customHeaders(
                            new DefaultHttpHeaders().set(HttpHeaderNames.AUTHORIZATION, endpoints.authorization()))
                    .maxFramePayloadLength(Integer.MAX_VALUE)
                    .dropPongFrames(false)
                    .withUTF8Validator(false)
                    .build();
            channel = endpoints
                    .dial(
                            clientContext,
                            address(),
                            new HttpClientCodec(),
                            new HttpObjectAggregator(HANDSHAKE_BYTES),
                            new WebSocketClientProtocolHandler(config),
                            this)
                    .channel();
            var _ = channel.closeFuture().addListener(_ -> clientContext.loop().post(this::moveOn));
        }

        /** Returns whether it still waits for anything. */
        boolean watch() {
            boolean waits = !ready || owner.awaitsResults() || !calls.isEmpty();
            SilenceWatch.Advice advice = upgraded
                    ? silence.watch(waits, System.nanoTime())
                    : ++handshakeWatches > HANDSHAKE_WATCHES ? SilenceWatch.Advice.LEAVE : SilenceWatch.Advice.WAIT;
            if (advice == SilenceWatch.Advice.LEAVE) {
                problem = address() + " is silent";
                moveOn();
            } else if (advice == SilenceWatch.Advice.PROBE) {
                ping();
            }
            return waits || silence.awaitsAnswer();
        }

        void ping() {
            silence.onProbed();
            var _ = channel.writeAndFlush(new PingWebSocketFrame());
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, WebSocketFrame frame) {
            upgraded = true;
            heard = true;
            silence.onHeard(System.nanoTime());
            try {
                if (line == this && !stopped && frame instanceof TextWebSocketFrame) {
                    onMessage(frame.content());
                }
            } catch (RuntimeException e) {
                clientContext.fail(e);
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            problem = address() + ": " + cause;
            var _ = channel.close();
        }

        private void moveOn() {
            if (line == this) {
                line = null;
                channel.unsafe().close(channel.voidPromise());
                lostNanos = ready ? System.nanoTime() : lostNanos;
                // After a loss any other gateway is tried, so that one neighbour does not get the whole crowd.
                int steps = ready ? ThreadLocalRandom.current().nextInt(1, Math.max(2, gateways.size())) : 1;
                gateway = (gateway + steps) % gateways.size();
                var _ = clientContext
                        .loop()
                        .netty()
                        .schedule(PrivateStream.this::dial, ready ? 0 : backOffMillis(), TimeUnit.MILLISECONDS);
            }
        }

        private void onMessage(ByteBuf message) {
            int length = message.readableBytes();
            if (RECEIVED.get().length < length) {
                RECEIVED.set(new byte[2 * length]);
            }
            byte[] received = RECEIVED.get();
            message.readBytes(received, 0, length);
            Word type = null;
            for (in.wrap(received); in.hasMember(); ) {
                switch (WORDS.get(in.name())) {
                    case TYPE -> type = WORDS.get(in.word());
                    case CURSOR -> {
                        in.text(text);
                        cursor = text.copy(cursor);
                    }
                    case REPORTS -> readReports();
                    case null, default -> in.skipValue();
                }
            }
            if (type == Word.READY) {
                onReady();
            } else if (type != Word.REPORTS) {
                onAnswer(JsonCodec.JSON.readTree(received, 0, length));
            }
        }

        private void readReports() {
            while (in.hasMember()) {
                Report report = codec.read(in);
                // A stream takes whole ranges, and a sender may have only one partition's accounts in its own.
                if (clientContext.accounts().contains(report.account)) {
                    owner.onReport(report);
                }
            }
        }

        private void onReady() {
            ready = true;
            connections++;
            failures = 0;
            if (lostNanos != Long.MAX_VALUE) {
                longestOutageNanos = Math.max(longestOutageNanos, System.nanoTime() - lostNanos);
            }
            calls.values().forEach(PrivateStream.this::send);
            owner.onReady();
            whenReady.complete(true);
        }

        private void onAnswer(JsonNode message) {
            int status = message.path("status").asInt(0);
            Call call = calls.get(message.path("id").asLong(0));
            if (call != null && message.path("type").asString().equals("reply")) {
                calls.remove(message.required("id").asLong());
                call.reply.complete(message);
            } else if (status != 408 && status != 429 && status != 503 && status != 504) {
                throw new IllegalStateException(address() + " says " + message);
            } else if (call != null) {
                send(call);
            } else {
                problem = address() + ": " + message;
            }
        }
    }
}
