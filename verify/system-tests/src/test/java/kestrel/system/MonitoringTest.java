package kestrel.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import kestrel.cli.input.OrderFile;
import kestrel.runtime.Pem;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The metrics of real processes, over TLS, and the alert rules, both judged by Prometheus's own tool. */
@Tag("external")
@Timeout(600)
class MonitoringTest {
    private static final Path RULES = Path.of("../../install/prometheus");

    private final Path scratch;

    MonitoringTest(@TempDir Path scratch) {
        this.scratch = scratch;
    }

    @Test
    void theRulesPassTheirTests() throws IOException {
        promtool("", "check", "config", RULES.resolve("prometheus.yml").toString());
        promtool("", "test", "rules", RULES.resolve("alerts-test.yml").toString());
        assertThat(Files.readString(RULES.resolve("alerts-test.yml"))).contains(inRules("alert: (\\w+)"));
    }

    @Test
    void everyProcessTellsWhatHappenedAndTheRulesAskOnlyForThat() throws IOException {
        try (TestCluster cluster =
                new TestCluster(scratch.resolve("cluster"), "--tls", "--witness=" + scratch.resolve("witness"))) {
            cluster.upAndFund();
            cluster.trade(1000);
            Path tooLarge = Files.writeString(
                    scratch.resolve("large.csv"),
                    OrderFile.COLUMNS + "\n0,1,new,9999,BTC-USD,sell,limit,gtc,100,9000000,\n");
            cluster.succeed("send", "--file=" + tooLarge);
            long trades = cluster.succeed("trades").lines().count() - 1;
            // Only a venue that has a standby gives its figures.
            cluster.succeed(
                    "standby init", "--out=" + scratch.resolve("standby"), "--witness=" + scratch.resolve("witness"));

            StringBuilder all = new StringBuilder();
            for (String name : cluster.folder.names()) {
                String page = get(cluster, name, "/metrics");
                promtool(page, "check", "metrics");
                all.append(page);
            }
            assertThat(all)
                    .contains(inRules("(kestrel_\\w+)"))
                    .contains(
                            "kestrel_service_trades_total{service=\"settlement\"} " + trades + ".0",
                            "kestrel_funds_rejected_total{reason=\"insufficient_funds\"} 1.0")
                    .containsPattern("kestrel_gateway_result_seconds_count [1-9]");
            assertThat(cluster.succeed("targets")).contains("\"https\"", "\"spare-0\"");

            TestCluster.await(() -> get(cluster, "gateway-0", "/ready").equals("ready\n"));
            cluster.handle.processes().kill(List.of("funds-0", "funds-1"));
            TestCluster.await(() ->
                    get(cluster, "gateway-0", "/ready").equals("degraded, stopping, or no funds leader is reached\n"));
            TestCluster.await(() -> get(cluster, "gateway-0", "/health").equals("ok\n"));
        }
    }

    private static List<String> inRules(String pattern) throws IOException {
        return Pattern.compile(pattern)
                .matcher(Files.readString(RULES.resolve("alerts.yml")))
                .results()
                .map(match -> match.group(1))
                .toList();
    }

    private void promtool(String input, String... arguments) throws IOException {
        ProcessBuilder builder = new ProcessBuilder("promtool").redirectErrorStream(true);
        builder.command().addAll(List.of(arguments));
        Process tool = builder.redirectInput(
                        Files.writeString(scratch.resolve("input"), input).toFile())
                .start();
        String output = new String(tool.getInputStream().readAllBytes(), UTF_8);
        assertThat(tool.onExit().join().exitValue()).as(output).isZero();
    }

    private static String get(TestCluster cluster, String name, String path) {
        try {
            String authority = Files.readString(cluster.folder.path().resolve("credentials/authority.pem"));
            SSLContext tls = Pem.trusting(authority);
            String url = cluster.folder.url(Objects.requireNonNull(
                    cluster.folder.member(name).endpoints().metrics()));
            HttpsURLConnection connection =
                    (HttpsURLConnection) URI.create(url + path).toURL().openConnection();
            connection.setSSLSocketFactory(tls.getSocketFactory());
            try (InputStream body =
                    connection.getResponseCode() == 200 ? connection.getInputStream() : connection.getErrorStream()) {
                return new String(body.readAllBytes(), UTF_8);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
