package kestrel.system.apis;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.WebSocket;
import java.net.http.WebSocketHandshakeException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.SSLContext;
import kestrel.platform.Tls;
import kestrel.runtime.Pem;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** The JDK's HTTP and WebSocket client, with one key. JSON is written with single quotes. */
final class WebClient implements AutoCloseable {
    record Answer(int status, JsonNode body) {
        JsonNode is(int wanted, String fields) {
            assertThat(status).as("the status of %s", body).isEqualTo(wanted);
            return Jsons.assertHas(body, fields);
        }
    }

    private final URI base;
    private final String authorization;
    private final HttpClient http;

    WebClient(URI base, String authorization, @Nullable Tls tls) {
        this.base = base;
        this.authorization = authorization;
        HttpClient.Builder builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
        http = (tls == null ? builder : builder.sslContext(trusting(tls))).build();
    }

    Answer get(String path) {
        return send(HttpRequest.newBuilder(base.resolve(path)));
    }

    Answer post(String path, String json) {
        return send(HttpRequest.newBuilder(base.resolve(path))
                .POST(HttpRequest.BodyPublishers.ofString(Jsons.quote(json))));
    }

    Socket open(String path) {
        Socket socket = new Socket();
        WebSocket.Builder builder = http.newWebSocketBuilder();
        if (!authorization.isEmpty()) {
            builder.header("Authorization", authorization);
        }
        socket.connection.complete(
                builder.buildAsync(URI.create(base.resolve(path).toString().replaceFirst("http", "ws")), socket)
                        .join());
        return socket;
    }

    /** Opens the private stream, and reads its {@code ready}, which must come first. */
    Socket stream(String query) throws InterruptedException {
        Socket socket = open("/v1/stream?" + query);
        Jsons.assertHas(socket.next(), "{'type':'ready'}");
        return socket;
    }

    /** The HTTP status of an attempt to open a WebSocket. */
    int handshake(String path) {
        try {
            open(path).abort();
            return 101;
        } catch (CompletionException e) {
            return ((WebSocketHandshakeException) Objects.requireNonNull(e.getCause()))
                    .getResponse()
                    .statusCode();
        }
    }

    @Override
    public void close() {
        http.shutdownNow();
    }

    private Answer send(HttpRequest.Builder request) {
        if (!authorization.isEmpty()) {
            request.header("Authorization", authorization);
        }
        HttpResponse<String> answer = http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString())
                .join();
        return new Answer(answer.statusCode(), Jsons.parse(answer.body()));
    }

    static SSLContext trusting(Tls tls) {
        return Pem.trusting(Objects.requireNonNull(tls.authority()));
    }

    static final class Socket implements WebSocket.Listener {
        final CompletableFuture<Integer> closeCode = new CompletableFuture<>();
        /** Of the messages read so far. */
        final List<JsonNode> reports = new ArrayList<>();

        String cursor = "";
        /** The most text that has come with no ping in between. */
        final AtomicInteger mostUnpinged = new AtomicInteger();

        private int unpinged;
        private volatile boolean deaf;
        private final CompletableFuture<WebSocket> connection = new CompletableFuture<>();
        private final BlockingQueue<JsonNode> messages = new LinkedBlockingQueue<>();
        private final StringBuilder partial = new StringBuilder();

        void send(String json) {
            connection.join().sendText(Jsons.quote(json), true).join();
        }

        void sendIfOpen(String json) {
            connection
                    .join()
                    .sendText(Jsons.quote(json), true)
                    .exceptionally(_ -> null)
                    .join();
        }

        /** Stops reading, and so answering pings, once this operation has its reply. */
        void sendAndTurnDeaf(String json) throws InterruptedException {
            deaf = true;
            send(json);
            next("reply");
        }

        void listenAgain() {
            deaf = false;
            connection.join().request(1);
        }

        void sendClose() {
            connection.join().sendClose(WebSocket.NORMAL_CLOSURE, "").join();
        }

        void sendCloseIfOpen() {
            var _ = connection.join().sendClose(WebSocket.NORMAL_CLOSURE, "");
        }

        void abort() {
            connection.join().abort();
        }

        JsonNode next() throws InterruptedException {
            JsonNode message = messages.take();
            message.path("reports").forEach(reports::add);
            cursor = message.path("cursor").asString(cursor);
            return message;
        }

        boolean hasNext() {
            return !messages.isEmpty();
        }

        /** Leaves {@link #reports} and {@link #cursor} alone. */
        JsonNode nextNow() {
            return messages.remove();
        }

        /** The next message that is not of reports, which must be of this type. */
        JsonNode next(String type) throws InterruptedException {
            JsonNode message = next();
            return message.has("reports") ? next(type) : Jsons.assertHas(message, "{'type':'" + type + "'}");
        }

        /** Reads until a report has these fields. */
        JsonNode awaitReport(String fields) throws InterruptedException {
            JsonNode wanted = Jsons.parse(Jsons.quote(fields));
            while (reports.stream().noneMatch(report -> Jsons.has(report, wanted))) {
                Jsons.assertHas(next(), "{'type':'reports'}");
            }
            return reports.stream()
                    .filter(report -> Jsons.has(report, wanted))
                    .findFirst()
                    .orElseThrow();
        }

        /** Reads all the events of the requests accepted so far. */
        List<JsonNode> sync() throws InterruptedException {
            send("{'op':'sync'}");
            next("reply");
            return reports;
        }

        @Override
        public @Nullable CompletionStage<?> onText(WebSocket socket, CharSequence text, boolean last) {
            partial.append(text);
            unpinged += text.length();
            mostUnpinged.accumulateAndGet(unpinged, Math::max);
            if (!deaf || !last || !partial.toString().contains("\"reply\"")) {
                socket.request(1);
            }
            if (last) {
                messages.add(Jsons.parse(partial.toString()));
                partial.setLength(0);
            }
            return null;
        }

        @Override
        public @Nullable CompletionStage<?> onPing(WebSocket socket, ByteBuffer message) {
            unpinged = 0;
            socket.request(1);
            return null;
        }

        @Override
        public @Nullable CompletionStage<?> onClose(WebSocket socket, int code, String reason) {
            closeCode.complete(code);
            return null;
        }

        @Override
        public void onError(WebSocket socket, Throwable error) {
            closeCode.completeExceptionally(error);
        }
    }
}
