package kestrel.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import kestrel.bucket.BucketSpec;

/** An S3 server on loopback with one bucket. Of a signature it checks only the key's id and the region. */
final class MemoryBucket implements AutoCloseable {
    /** By key, which starts with the prefix. */
    final NavigableMap<String, byte[]> objects = new ConcurrentSkipListMap<>();

    final BucketSpec spec;
    volatile boolean isAway;
    private final HttpServer server;

    MemoryBucket(String region, String bucket, String accessKey) throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
        spec = new BucketSpec(
                "http://127.0.0.1:" + server.getAddress().getPort(), region, bucket, "site/venue", accessKey, "secret");
        server.createContext("/", exchange -> {
            try (exchange) {
                serve(exchange);
            }
        });
        server.start();
    }

    @Override
    public void close() {
        server.stop(0);
    }

    private void serve(HttpExchange exchange) throws IOException {
        byte[] body = exchange.getRequestBody().readAllBytes();
        String query = Objects.toString(exchange.getRequestURI().getQuery(), "");
        String signature = query + exchange.getRequestHeaders().getFirst("Authorization");
        String[] path = exchange.getRequestURI().getPath().split("/", 3);
        if (isAway
                || !path[1].equals(spec.bucket())
                || !signature.matches(".*Credential=" + spec.accessKey() + "/[0-9]+/" + spec.region() + "/.*")) {
            exchange.sendResponseHeaders(403, -1);
        } else if (query.contains("list-type")) {
            answer(exchange, 200, listing(query).getBytes(UTF_8));
        } else if (exchange.getRequestMethod().equals("PUT")) {
            boolean isTaken = exchange.getRequestHeaders().containsKey("If-None-Match") && objects.containsKey(path[2]);
            if (!isTaken) {
                objects.put(path[2], body);
            }
            exchange.sendResponseHeaders(isTaken ? 412 : 200, -1);
        } else {
            read(exchange, path[2]);
        }
    }

    private void read(HttpExchange exchange, String key) throws IOException {
        byte[] object = objects.get(key);
        String range = exchange.getRequestHeaders().getFirst("Range");
        if (object == null) {
            exchange.sendResponseHeaders(404, -1);
        } else if (range == null) {
            exchange.getResponseHeaders().set("Content-Length", String.valueOf(object.length));
            exchange.sendResponseHeaders(200, -1);
        } else {
            String[] ends = range.split("[=-]", -1);
            answer(exchange, 206, Arrays.copyOfRange(object, Integer.parseInt(ends[1]), Integer.parseInt(ends[2]) + 1));
        }
    }

    private String listing(String query) {
        Map<String, String> options = Stream.of(query.split("&", -1))
                .map(option -> option.split("=", 2))
                .collect(Collectors.toMap(option -> option[0], option -> option[1]));
        return objects.tailMap(options.getOrDefault("start-after", ""), false).entrySet().stream()
                .filter(object -> object.getKey().startsWith(options.getOrDefault("prefix", "")))
                .map(object -> "<Contents><Key>%s</Key><Size>%d</Size></Contents>"
                        .formatted(object.getKey(), object.getValue().length))
                .collect(Collectors.joining(
                        "", "<ListBucketResult>", "<IsTruncated>false</IsTruncated></ListBucketResult>"));
    }

    private static void answer(HttpExchange exchange, int status, byte[] body) throws IOException {
        exchange.sendResponseHeaders(status, body.length);
        exchange.getResponseBody().write(body);
    }
}
