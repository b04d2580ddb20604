package kestrel.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import kestrel.bench.Bench;
import kestrel.bench.Run;
import kestrel.bench.Settings;
import kestrel.bench.Summary;
import kestrel.bench.Target;
import kestrel.bench.api.ApiKind;
import kestrel.bench.fleet.CheckerHost;
import kestrel.bench.fleet.Fleet;
import kestrel.bench.fleet.Generator;
import kestrel.bench.workload.Workload;
import kestrel.cli.Invocation;
import kestrel.cli.input.ListingFiles;
import kestrel.cluster.ClusterPlan;
import kestrel.cluster.Layout;
import kestrel.cluster.ScratchCluster;
import kestrel.platform.Address;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A bench whose traffic comes from generators, and is checked by the director or by checkers, here on threads and over loopback. */
@Timeout(600)
class FleetTest {
    private static final int GENERATORS = 2;

    @Test
    void mergesTheGeneratorsFiguresAndChecksAllTheirAnswers(@TempDir Path files) throws IOException {
        try (ScratchCluster scratch =
                new ScratchCluster(new ClusterPlan(Layout.SMALL), ListingFiles.standard(12, 2, 3))) {
            scratch.cluster().up(Duration.ofMinutes(3));
            String dir = scratch.cluster().folder().path().toString();
            Address address = freeAddress();

            List<CompletableFuture<Void>> members = members(scratch, address, 0);
            Settings settings = new Settings();
            settings.fleet = new Fleet.Plan(address, GENERATORS, 0, 2);
            settings.accounts = 2000;
            settings.rate = 2000;
            settings.warmUp = Duration.ofSeconds(3);
            settings.ramp = true;
            settings.workload = Workload.READS;
            settings.readAfterFills = true;
            settings.cancelEverything = true;
            Summary summary = Bench.run(new Target(scratch.cluster()), settings, Duration.ofSeconds(2));
            members.forEach(CompletableFuture::join);

            JsonNode figures = JsonMapper.shared().readTree(summary.json());
            assertThat(summary.violations).isZero();
            assertThat(summary.sent).isBetween(3600L, 4400L);
            assertThat(figures.at("/result_us/count").asLong() + summary.rejected)
                    .isEqualTo(summary.sent);
            assertThat(figures.get("checked_requests").asLong()).isGreaterThan(summary.sent);
            assertThat(figures.get("checked_requests").asLong() - summary.sent)
                    .as("the ramp leaves out nearly a quarter of the warm-up's 6,000 requests")
                    .isLessThan(6000);
            assertThat(figures.get("checked_reads").asLong()).isPositive();

            members = members(scratch, address, 0);
            settings.api = ApiKind.ALL;
            settings.warmUp = Duration.ZERO;
            settings.ramp = false;
            Summary all = Bench.run(new Target(scratch.cluster()), settings, Duration.ofSeconds(1));
            members.forEach(CompletableFuture::join);

            assertThat(all.violations).isZero();
            assertThat(all.trades).isPositive();
            assertThat(List.of("binary", "websocket", "fix", "http"))
                    .allSatisfy(api ->
                            assertThat(all.latency("result_" + api).count()).isPositive());

            members = members(scratch, address, 2);
            settings.api = ApiKind.BINARY;
            settings.warmUp = Duration.ofSeconds(3);
            settings.ramp = true;
            settings.fleet = new Fleet.Plan(address, GENERATORS, 2, 2);
            Path gift = Files.writeString(files.resolve("gift.csv"), "account,asset,amount\n5,USD,0.00000001\n");
            try (Run run = new Run(new Target(scratch.cluster()), settings)) {
                run.start();
                assertThat(Invocation.of("deposit", "--dir", dir, "--batch", "gift", "--file", gift.toString())
                                .code())
                        .isZero();
                Summary gifted = run.finish();
                assertThat(gifted.violations).isGreaterThanOrEqualTo(2);
                assertThat(JsonMapper.shared()
                                .readTree(gifted.json())
                                .get("checked_requests")
                                .asLong())
                        .isGreaterThan(gifted.sent);
            }
            members.forEach(CompletableFuture::join);
        }
    }

    private static List<CompletableFuture<Void>> members(ScratchCluster scratch, Address address, int checkers) {
        Target target = new Target(scratch.cluster());
        Runnable generator = () -> Generator.serve(target, address);
        Runnable checker = () -> CheckerHost.serve(target.folder(), address);
        return IntStream.range(0, GENERATORS + checkers)
                .mapToObj(index -> CompletableFuture.runAsync(
                        index < GENERATORS ? generator : checker,
                        task -> Thread.ofPlatform().daemon().start(task)))
                .toList();
    }

    private static Address freeAddress() throws IOException {
        try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            return new Address("127.0.0.1", socket.getLocalPort());
        }
    }
}
