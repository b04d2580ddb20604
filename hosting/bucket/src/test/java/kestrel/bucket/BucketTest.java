package kestrel.bucket;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import kestrel.platform.DiskFile;
import kestrel.simworld.SimDisk;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Answers that S3 may give, and that a small server never does. */
class BucketTest {
    private record Answer(int status, String body) {}

    private static final Answer HANG_UP = new Answer(0, "");

    /** More than the sockets' buffers hold, so that a hang-up fails a write. */
    private static final int LARGE_BYTES = 32 << 20;

    private final Queue<Answer> answers = new ConcurrentLinkedQueue<>();
    private final List<String> queries = new CopyOnWriteArrayList<>();
    private final HttpServer server;
    private final BucketSpec spec;
    private final Bucket bucket;

    BucketTest() throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0, "/", exchange -> {
            try (exchange) {
                queries.add(exchange.getRequestURI().getQuery());
                Answer answer = answers.remove();
                if (answer.equals(HANG_UP)) {
                    throw new IOException("the server closes the connection, with the body unread");
                }
                exchange.getRequestBody().readAllBytes();
                if (exchange.getRequestMethod().equals("HEAD")) {
                    exchange.getResponseHeaders().set("Content-Length", "1");
                }
                exchange.sendResponseHeaders(answer.status, 0);
                exchange.getResponseBody().write(answer.body.getBytes(UTF_8));
            }
        });
        server.start();
        spec = new BucketSpec("http://127.0.0.1:" + server.getAddress().getPort(), "r", "b", "p", "id", "secret");
        bucket = new Bucket(spec);
    }

    @AfterEach
    void stop() {
        server.stop(0);
    }

    @Test
    void aListingGoesOnPastAnEmptyPage() {
        page("<Contents><Key>p/f/b</Key></Contents>", "1+/=");
        page("", "2");
        page("<Contents><Key>p/f/c</Key></Contents>", "");

        assertThat(bucket.list("f", "a")).containsExactly("b", "c");
        assertThat(queries)
                .containsExactly(
                        "list-type=2&prefix=p/f/&start-after=p/f/a",
                        "list-type=2&prefix=p/f/&continuation-token=1+/=",
                        "list-type=2&prefix=p/f/&continuation-token=2");
    }

    @Test
    void aListingThatGoesInCirclesFails() {
        List.of("1", "2", "1").forEach(token -> page("", token));

        assertThatThrownBy(() -> bucket.list("f", "")).hasMessageContaining("do not advance");
    }

    @Test
    void anUploadThatOverlapsTheTwinsIsTriedAgain() {
        List.of(409, 412, 409, 200, 409, 409, 409, 409, 409, 409)
                .forEach(status -> answers.add(new Answer(status, "")));

        assertThat(bucket.put("f/a", new Zeros(10), true)).isFalse();
        assertThat(bucket.put("f/b", new Zeros(10), true)).isTrue();
        assertThatThrownBy(() -> bucket.put("f/c", new Zeros(10), true)).hasMessageContaining("409");
    }

    @Test
    void everyRequestIsRepeatedAfterAPassingFailureAndNoneAfterARefusal() {
        answers.add(new Answer(503, "<Code>SlowDown</Code>"));
        page("<Contents><Key>p/f/b</Key></Contents>", "");
        assertThat(bucket.list("f", "")).containsExactly("b");

        answers.addAll(List.of(new Answer(500, ""), new Answer(206, "a"), new Answer(206, "ab")));
        byte[] read = new byte[2];
        bucket.read("f/b", 5, read, 2);
        assertThat(read).asString(UTF_8).isEqualTo("ab");

        answers.addAll(List.of(new Answer(429, ""), new Answer(404, "")));
        assertThat(bucket.size("f/c")).isEmpty();

        answers.addAll(List.of(new Answer(403, ""), new Answer(404, "")));
        assertThatThrownBy(() -> bucket.size("f/c")).hasMessageContaining("403");
    }

    @Test
    void anUploadWhoseConnectionBreaksIsTriedAgain() {
        answers.addAll(List.of(HANG_UP, new Answer(200, "")));
        assertThat(bucket.put("f/a", new Zeros(LARGE_BYTES), false)).isTrue();

        answers.addAll(List.of(HANG_UP, new Answer(404, ""), new Answer(200, "")));
        assertThat(bucket.put("f/b", new Zeros(LARGE_BYTES), true)).isTrue();
        assertThat(answers).isEmpty();
    }

    @Test
    void aServerThatHangsUpOnAnObjectThatExistsHasRefusedIt() {
        answers.addAll(List.of(HANG_UP, new Answer(200, "")));

        assertThat(bucket.put("f/a", new Zeros(LARGE_BYTES), true)).isFalse();
    }

    @Test
    void aFileThatTheBucketRefusesDoesNotStayOnTheLocalDisk() {
        SimDisk staging = new SimDisk(new SplittableRandom(1));
        BucketDisk disk = new BucketDisk(spec, staging);
        disk.create("f/first").close();
        disk.create("f/second").close();
        answers.addAll(List.of(new Answer(403, ""), new Answer(404, ""), new Answer(403, "")));

        assertThatThrownBy(() -> disk.rename("f/first", "f/a")).hasMessageContaining("403");
        assertThatThrownBy(() -> disk.renameIfAbsent("f/second", "f/a")).hasMessageContaining("403");

        assertThat(staging.list("f")).isEmpty();
    }

    private void page(String contents, String nextToken) {
        answers.add(new Answer(200, """
                <ListBucketResult>%s<IsTruncated>%s</IsTruncated>
                <NextContinuationToken>%s</NextContinuationToken></ListBucketResult>
                """.formatted(contents, !nextToken.isEmpty(), nextToken)));
    }

    private record Zeros(long size) implements DiskFile {
        @Override
        public int read(long position, byte[] into, int offset, int length) {
            int count = (int) Math.min(length, size - position);
            Arrays.fill(into, offset, offset + count, (byte) 0);
            return count;
        }

        @Override
        public void write(long position, byte[] bytes, int offset, int length) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void sync() {}

        @Override
        public void close() {}
    }
}
