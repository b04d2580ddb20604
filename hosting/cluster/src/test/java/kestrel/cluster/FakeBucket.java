package kestrel.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import kestrel.bucket.BucketSpec;

/** An S3 server on loopback, with one bucket of small objects. */
final class FakeBucket implements AutoCloseable {
    private static final String PATH = "/venue/";

    final NavigableMap<String, byte[]> objects = new ConcurrentSkipListMap<>();

    volatile boolean isRefusing;

    private final HttpServer server;
    private final AtomicInteger checked = new AtomicInteger();
    private final CompletableFuture<Boolean> twoHaveChecked = new CompletableFuture<>();
    private volatile String overlapped = "no object";

    FakeBucket() throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0, "/", exchange -> {
            try (exchange) {
                answer(exchange);
            }
        });
        server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
        server.start();
    }

    BucketSpec spec(String prefix) {
        return new BucketSpec("http://127.0.0.1:" + server.getAddress().getPort(), "r", "venue", prefix, "id", "key");
    }

    /** The first two writers of an object with this name both find it absent before either stores it. */
    void overlapWritersOf(String name) {
        overlapped = name;
    }

    @Override
    public void close() {
        server.stop(0);
    }

    private void answer(HttpExchange exchange) throws IOException {
        String path = exchange.getRequestURI().getPath();
        if (isRefusing) {
            exchange.sendResponseHeaders(403, -1);
            return;
        }
        if (!path.startsWith(PATH)) {
            send(exchange, 200, list(exchange.getRequestURI().getQuery().replaceFirst(".*prefix=([^&]*).*", "$1")));
            return;
        }
        String key = path.substring(PATH.length());
        byte[] stored = objects.get(key);
        if (exchange.getRequestMethod().equals("PUT")) {
            exchange.sendResponseHeaders(put(key, exchange.getRequestBody().readAllBytes()) ? 200 : 412, -1);
        } else if (stored == null) {
            exchange.sendResponseHeaders(404, -1);
        } else if (exchange.getRequestMethod().equals("HEAD")) {
            exchange.getResponseHeaders().set("Content-Length", Integer.toString(stored.length));
            exchange.sendResponseHeaders(200, -1);
        } else {
            int from = Integer.parseInt(
                    exchange.getRequestHeaders().getFirst("Range").replaceAll("bytes=|-.*", ""));
            send(exchange, 206, Arrays.copyOfRange(stored, from, stored.length));
        }
    }

    private boolean put(String key, byte[] body) {
        if (!key.endsWith(overlapped)) {
            return objects.putIfAbsent(key, body) == null;
        }
        boolean isAbsent = !objects.containsKey(key);
        if (checked.incrementAndGet() == 2) {
            twoHaveChecked.complete(true);
        }
        if (isAbsent && twoHaveChecked.join()) {
            objects.put(key, body);
        }
        return isAbsent;
    }

    private byte[] list(String prefix) {
        return objects.keySet().stream()
                .filter(key -> key.startsWith(prefix))
                .map("<Contents><Key>%s</Key></Contents>"::formatted)
                .collect(Collectors.joining("", "<List>", "<IsTruncated>false</IsTruncated></List>"))
                .getBytes(UTF_8);
    }

    private static void send(HttpExchange exchange, int status, byte[] body) throws IOException {
        exchange.sendResponseHeaders(status, body.length);
        exchange.getResponseBody().write(body);
    }
}
