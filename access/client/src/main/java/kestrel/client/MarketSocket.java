package kestrel.client;

import java.net.URI;
import java.net.http.HttpResponse;
import java.net.http.WebSocket;
import java.net.http.WebSocketHandshakeException;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.MalformedException;
import kestrel.protocol.market.Item;
import kestrel.protocol.market.ItemCodec;
import org.jspecify.annotations.Nullable;

/** One connection to a gateway's market WebSocket. The JDK's threads fill a short queue, which one thread reads. */
final class MarketSocket implements WebSocket.Listener {
    sealed interface Signal {}

    record Arrived(Item item) implements Signal {}

    /** The gateway has answered the handshake or a ping. */
    record Alive() implements Signal {}

    /** {@code isFinal} if no other gateway would answer differently. */
    record Ended(String code, String detail, boolean isFinal) implements Signal {}

    private static final int READ_AHEAD_MESSAGES = 256;
    /** The gateway closes with this plus an HTTP status. */
    private static final int CLOSE_CODES = 4000;

    private static final Pattern ERROR_CODE = Pattern.compile("\"error\":\"(\\w+)\"");

    private final BlockingQueue<Signal> signals = new LinkedBlockingQueue<>();
    private final Encoder message = new Encoder();
    private volatile @Nullable WebSocket socket;
    private volatile boolean closed;

    void open(WebSocket.Builder builder, URI uri) {
        var _ = builder.subprotocols(ItemCodec.SUBPROTOCOL)
                .buildAsync(uri, this)
                .exceptionally(failure -> {
                    fail(failure instanceof CompletionException ? Objects.requireNonNull(failure.getCause()) : failure);
                    return null;
                });
    }

    @Nullable
    Signal next(long waitNanos) throws InterruptedException {
        Signal signal = signals.poll(waitNanos, TimeUnit.NANOSECONDS);
        if (signal instanceof Arrived) {
            Objects.requireNonNull(socket).request(1);
        }
        return signal;
    }

    void ping() {
        WebSocket open = socket;
        if (open != null) {
            // A ping that fails shows as silence.
            var _ = open.sendPing(ByteBuffer.allocate(0));
        }
    }

    /** Also wakes the reader. */
    void close() {
        closed = true;
        WebSocket open = socket;
        if (open != null) {
            open.abort();
        }
        signals.add(new Ended("closed", "the feed was closed", false));
    }

    @Override
    public void onOpen(WebSocket opened) {
        socket = opened;
        if (closed) {
            opened.abort();
        } else if (!opened.getSubprotocol().isEmpty()) {
            signals.add(new Alive());
            opened.request(READ_AHEAD_MESSAGES);
        } else {
            signals.add(new Ended("unsupported_version", "the gateway lacks " + ItemCodec.SUBPROTOCOL, false));
        }
    }

    @Override
    public @Nullable CompletionStage<?> onBinary(WebSocket from, ByteBuffer part, boolean last) {
        int length = part.remaining();
        int at = message.reserve(length);
        part.get(message.array(), at, length);
        if (last) {
            Decoder in = Decoder.lenient().wrap(message);
            signals.add(new Arrived(ItemCodec.read(in)));
            message.clear();
            return null;
        }
        // A deep book takes a while to arrive, and the pong waits behind it.
        return onPong(from, part);
    }

    @Override
    public @Nullable CompletionStage<?> onPong(WebSocket from, ByteBuffer ignored) {
        if (signals.isEmpty()) {
            signals.add(new Alive());
        }
        from.request(1);
        return null;
    }

    @Override
    public @Nullable CompletionStage<?> onClose(WebSocket from, int closeCode, String reason) {
        signals.add(new Ended(reason, "the gateway closed the stream", isFinal(closeCode - CLOSE_CODES)));
        return null;
    }

    @Override
    public void onError(WebSocket from, Throwable failure) {
        fail(failure);
    }

    private void fail(Throwable failure) {
        if (failure instanceof WebSocketHandshakeException refusal) {
            HttpResponse<?> answer = refusal.getResponse();
            String body = String.valueOf(answer.body());
            Matcher code = ERROR_CODE.matcher(body);
            // An answer without a code is not a gateway's, but perhaps a proxy's.
            signals.add(
                    code.find()
                            ? new Ended(code.group(1), body.strip(), isFinal(answer.statusCode()))
                            : new Ended("unreachable", "HTTP status " + answer.statusCode(), false));
        } else {
            boolean malformed = failure instanceof MalformedException;
            signals.add(new Ended(malformed ? "malformed" : "unreachable", failure.toString(), malformed));
        }
    }

    private static boolean isFinal(int status) {
        return status >= 400 && status < 500 && status != 408 && status != 429;
    }
}
