package kestrel.metrics;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import kestrel.pipeline.health.Vital;
import kestrel.pipeline.health.Vitals;
import kestrel.platform.Address;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class MetricsPortTest {
    private final Vitals vitals = new Vitals();
    private final BlockingQueue<String> notes = new LinkedBlockingQueue<>();

    @Test
    void servesEachKindOfFigureAndNoMoney() throws IOException {
        vitals.add(Vital.SERVICE_TRADES_TOTAL, "shard-3", 12);
        vitals.add(Vital.SERVICE_SNAPSHOT_AGE_SECONDS, "shard-3", 1_500_000);
        vitals.add(Vital.GATEWAY_RESULT_BUCKET, "2000", 3);
        vitals.add(Vital.GATEWAY_RESULT_BUCKET, "", 1);
        vitals.add(Vital.ASSET_HELD, "0", 987_654);
        try (MetricsPort port = open(0, Runnable::run)) {
            assertThat(get(port, "/metrics"))
                    .startsWith("HTTP/1.1 200")
                    .contains(
                            "# TYPE kestrel_service_trades_total counter",
                            "kestrel_service_trades_total{service=\"shard-3\"} 12",
                            "kestrel_service_snapshot_age_seconds{service=\"shard-3\"} 1.5",
                            "kestrel_gateway_result_seconds_bucket{le=\"0.002\"} 3",
                            "kestrel_gateway_result_seconds_bucket{le=\"+Inf\"} 4",
                            "kestrel_responsive 1")
                    .doesNotContain("asset");
        }
    }

    @Test
    void aRecoveringProcessIsHealthyButNotReady() throws IOException {
        try (MetricsPort port = open(0, Runnable::run)) {
            assertThat(get(port, "/health")).startsWith("HTTP/1.1 200");
            assertThat(get(port, "/ready")).startsWith("HTTP/1.1 503").endsWith("catching up\n");
            vitals.add(Vital.READY, true);
            assertThat(get(port, "/ready?from=balancer")).startsWith("HTTP/1.1 200");
        }
    }

    @Test
    void aStuckLoopIsReportedAndAskedOnlyOnce() throws IOException {
        BlockingQueue<Runnable> posted = new LinkedBlockingQueue<>();
        try (MetricsPort port = open(0, posted::add)) {
            assertThat(get(port, "/health")).startsWith("HTTP/1.1 503");
            assertThat(get(port, "/ready")).startsWith("HTTP/1.1 503");
            assertThat(get(port, "/metrics")).contains("kestrel_responsive 0", "process_cpu_seconds_total");
            assertThat(posted).hasSize(1);
        }
    }

    @Test
    void badAndIdleConnectionsDoNotShutOthersOut() throws IOException {
        try (MetricsPort port = open(0, Runnable::run)) {
            List<Socket> idle = new ArrayList<>();
            for (int i = 0; i < 2 * MetricsConnections.MAX_OPEN; i++) {
                idle.add(new Socket(InetAddress.getLoopbackAddress(), port.awaitPort()));
            }
            assertThat(send(port, "hello\r\n\r\n")).startsWith("HTTP/1.1 400");
            assertThat(send(port, "GET /" + "x".repeat(8187))).startsWith("HTTP/1.1 400");
            assertThat(send(port, "POST /health HTTP/1.1\r\n\r\n")).startsWith("HTTP/1.1 405");
            assertThat(send(port, "HEAD /health HTTP/1.0\n\n"))
                    .startsWith("HTTP/1.1 200")
                    .endsWith("\r\n\r\n");
            assertThat(get(port, "/other")).startsWith("HTTP/1.1 404");
            assertThat(idle.getFirst().getInputStream().read()).isEqualTo(-1);
            for (Socket socket : idle) {
                socket.close();
            }
        }
    }

    @Test
    void aTakenPortIsNotedAndTriedAgain() throws IOException, InterruptedException {
        ServerSocket squatter = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        try (MetricsPort port = open(squatter.getLocalPort(), Runnable::run)) {
            assertThat(notes.take()).contains("cannot serve metrics", "trading goes on");
            squatter.close();
            assertThat(get(port, "/health")).startsWith("HTTP/1.1 200");
        }
    }

    private MetricsPort open(int port, Executor loop) {
        Monitor monitor = new Monitor(loop, () -> vitals, Duration.ofMillis(10), () -> null);
        return MetricsPort.open(new Address("127.0.0.1", port), () -> null, monitor, notes::add);
    }

    private static String get(MetricsPort port, String path) throws IOException {
        return send(port, "GET " + path + " HTTP/1.1\r\nHost: here\r\n\r\n");
    }

    private static String send(MetricsPort port, String request) throws IOException {
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port.awaitPort())) {
            socket.getOutputStream().write(request.getBytes(UTF_8));
            return new String(socket.getInputStream().readAllBytes(), UTF_8);
        }
    }
}
