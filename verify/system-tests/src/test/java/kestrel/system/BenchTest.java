package kestrel.system;

import static kestrel.system.CheckedRuns.TRAFFIC;
import static kestrel.system.CheckedRuns.succeed;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import kestrel.bench.Run;
import kestrel.bench.Settings;
import kestrel.bench.Target;
import kestrel.cli.Invocation;
import kestrel.cli.input.ListingFiles;
import kestrel.cluster.ClusterPlan;
import kestrel.cluster.Layout;
import kestrel.cluster.ScratchCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

@Timeout(900)
class BenchTest {
    @Test
    void benchRunsAgainOnAUsedClusterAndNoticesMoneyThatItDidNotDeposit(@TempDir Path files) throws IOException {
        try (ScratchCluster scratch =
                new ScratchCluster(new ClusterPlan(Layout.SMALL), ListingFiles.standard(12, 2, 3))) {
            scratch.cluster().up(Duration.ofMinutes(3));
            String dir = " --dir " + scratch.cluster().folder().path();

            JsonNode first = succeed("bench --seconds 2 --seed 1 --accounts 3000" + dir + TRAFFIC);
            long sent = first.get("sent").asLong();
            assertThat(sent).isBetween(3700L, 4300L);
            assertThat(first.at("/result_us/count").asLong()).isEqualTo(sent);
            assertThat(first.get("trades").asDouble() / sent).isBetween(0.02, 0.05);

            JsonNode second = succeed("bench --seconds 2 --seed 2 --accounts 1000 --workload reads" + dir + TRAFFIC);
            assertThat(second.get("checked_reads").asLong()).isPositive();

            JsonNode third = succeed("bench --seconds 3 --seed 3 --accounts 3000 --workload auction" + dir + TRAFFIC);
            assertThat(third.get("auction_orders").asLong()).isEqualTo(2000);
            assertThat(third.get("uncross_trades").asLong()).isBetween(1000L, 1999L);
            assertThat(third.get("other_shards_wait_ms").asDouble()).isPositive();

            Settings settings = new Settings();
            settings.accounts = 1000;
            settings.rate = 1000;
            settings.warmUp = Duration.ZERO;
            Path gift = Files.writeString(files.resolve("gift.csv"), "account,asset,amount\n5,USD,0.00000001\n");
            try (Run run = new Run(new Target(scratch.cluster()), settings)) {
                run.start();
                assertThat(Invocation.ofLine("deposit --batch gift --file " + gift + dir)
                                .code())
                        .isZero();
                assertThat(run.finish().violations).isPositive();
            }
        }
    }

    @Test
    void benchRefusesAClusterThatIsNotForTests(@TempDir Path dir) {
        assertThat(Invocation.ofLine("init --dir " + dir).code()).isZero();
        Invocation bench = Invocation.ofLine("bench --dir " + dir);
        assertThat(bench.code()).isNotZero();
        assertThat(bench.err()).contains("is not a test cluster");
    }

    @ParameterizedTest
    @CsvSource({
        "bench --rate 0, --rate",
        "bench --seconds NaN, --seconds",
        "bench --accounts 5, --accounts",
        "bench --workload loud, cancel-waves",
        "bench --connections -1, --connections",
        "bench --dir nowhere --layout venue, --layout",
        "chaos, name a scenario",
        "chaos torn-tail-gateway, no scenario"
    })
    void badOptionsAreNamedBeforeAnyClusterStarts(String line, String cause) {
        Invocation command = Invocation.ofLine(line);
        assertThat(command.code()).isNotZero();
        assertThat(command.err().lines()).singleElement().asString().contains(cause);
    }
}
