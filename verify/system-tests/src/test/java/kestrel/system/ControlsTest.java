package kestrel.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import kestrel.cli.input.OrderFile;
import kestrel.client.BlockingClient;
import kestrel.client.ClientOptions;
import kestrel.protocol.Outcome;
import kestrel.protocol.Request;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The controls through {@code send} and the Java client, against real processes. */
@Timeout(600)
class ControlsTest {
    private static final String HEADER =
            OrderFile.COLUMNS + ",expires_us,valid_until_us,self_trade,once,text_id,cancel_on_disconnect_ms\n";

    private final Path scratch;

    ControlsTest(@TempDir Path scratch) {
        this.scratch = scratch;
    }

    @Test
    void everyControlWorksFromAFileAndATimerOutlivesEveryProcess() throws IOException {
        try (TestCluster cluster = new TestCluster(scratch.resolve("cluster"))) {
            cluster.upAndFund();
            String marked = "5,1,new,1,BTC-USD,sell,limit,gtc,100,1,,,,,true,first,\n";

            assertThat(send(cluster, marked + """
                    5,1,new,2,BTC-USD,buy,limit,gtc,100,1,,,,cancel_maker,,,
                    5,1,new,3,BTC-USD,buy,limit,gtc,90,1,,0,,,,,
                    5,1,new,4,BTC-USD,buy,limit,gtc,90,1,,,0,,,,
                    5,1,new,5,ETH-USD,buy,limit,gtc,90,1,,,600000000,,,,
                    5,1,mass_cancel,6,,,,,,,,,,,,,
                    5,1,new,7,ETH-USD,buy,limit,gtc,90,1,,600000000,,,,kept,
                    """))
                    .contains(
                            "1,done,self_trade,BTC-USD,2",
                            "3,done,expired,BTC-USD,3",
                            "4,rejected,stale,BTC-USD,",
                            "6,accepted,,,",
                            "2,done,cancelled,BTC-USD,4",
                            "5,done,cancelled,ETH-USD,2",
                            "6,done,applied,,",
                            "7,resting,,ETH-USD,3");
            assertThat(send(cluster, marked)).containsExactly("1,rejected,repeated,BTC-USD,");

            ClientOptions options = cluster.folder.clientOptions(cluster.folder.trader(), 0);
            try (BlockingClient client = BlockingClient.connect(options, Duration.ofMinutes(1), _ -> {})) {
                assertThat(client.fate(1, 1).outcome()).isEqualTo(Outcome.SELF_TRADE);
                assertThat(client.openOrders(1, Request.ALL_PAIRS).rows())
                        .map(order -> order.state().label())
                        .containsExactly("kept");
            }

            assertThat(send(cluster, "0,2,new,8,BTC-USD,buy,limit,gtc,90,1,,,,,,,3000\n"))
                    .contains("8,resting,,BTC-USD,5");
            cluster.handle.processes().kill(cluster.folder.names());
            cluster.succeed("up");
            TestCluster.await(() -> !cluster.succeed("orders").contains("BTC-USD"));
            assertThat(cluster.succeed("orders")).contains("1,7,ETH-USD");

            assertThat(send(cluster, """
                    0,2,new,9,NO-PAIR,buy,limit,gtc,90,1,,,,,,,3000
                    0,2,new,10,BTC-USD,buy,limit,gtc,90,1,,,,,,,
                    """))
                    .as("a rejected row sets its timer too")
                    .contains("10,accepted,,BTC-USD,");
            TestCluster.await(() -> !cluster.succeed("orders").contains("BTC-USD"));

            send(cluster, """
                    0,1,new,20,BTC-USD,sell,limit,gtc,100,1,,,,,,,
                    0,2,new,20,BTC-USD,buy,limit,gtc,100,1,,,,,,,
                    """);
            send(cluster, "0,2,new,20,ETH-USD,buy,limit,gtc,80,1,,,,,,,\n");
            assertThat(cluster.succeed("history", "--account=2", "--order=20"))
                    .as("an id that is used again on another shard")
                    .contains("BTC-USD", "ETH-USD");
            cluster.succeed("audit");
        }
    }

    /** Each report from its client order id to its pair_seq. */
    private List<String> send(TestCluster cluster, String rows) throws IOException {
        Path reports = scratch.resolve("reports.csv");
        cluster.succeed(
                "send",
                "--file=" + Files.writeString(scratch.resolve("orders.csv"), HEADER + rows),
                "--reports=" + reports);
        return Files.readAllLines(reports).stream()
                .skip(1)
                .filter(line -> !line.contains(",refused,"))
                .map(line -> String.join(",", List.of(line.split(",", -1)).subList(2, 7)))
                .toList();
    }
}
