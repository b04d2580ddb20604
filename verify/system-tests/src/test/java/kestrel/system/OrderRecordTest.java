package kestrel.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import kestrel.cli.Invocation;
import kestrel.cluster.ClusterFolder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What {@code history} knows of an order that never traded, once every log has been trimmed past it. */
@Timeout(600)
class OrderRecordTest {
    private static final List<String> MEMBERS = List.of("funds-0", "funds-1", "funds-2");
    private static final String ORDERS = """
            time_us,account,action,client_order_id,pair,side,type,tif,price,quantity,target_client_order_id
            0,1,new,900007,BTC-USD,buy,limit,gtc,1,1,
            0,1,cancel,900008,BTC-USD,,,,,,900007
            """;

    @Test
    void aCancelledOrderIsFoundInTheArchiveAndNeverDeniedWithoutIt(@TempDir Path dir) throws IOException {
        try (TestCluster cluster = new TestCluster(
                dir.resolve("k"),
                "--set=funds_segment_bytes=4096",
                "--set=segment_bytes=4096",
                "--set=resume_grace_ms=3000",
                "--set=snapshot_interval_ms=300")) {
            cluster.upAndFund();
            cluster.succeed("send", "--file=" + Files.writeString(dir.resolve("order.csv"), ORDERS));
            assertThat(history(cluster, 900007).output()).contains(",new,");
            long logged = cluster.logOf("funds-0", "funds-0").end();
            while (MEMBERS.stream()
                            .anyMatch(member -> cluster.logOf(member, "funds-0").start() < logged + 8192)
                    || history(cluster, 900007).out().contains(",done,")) {
                cluster.trade(1000);
            }

            assertThat(history(cluster, 900007).output())
                    .contains(",new,,BTC-USD,,900007,buy,gtc,1,1,", ",cancel,,BTC-USD,,900008,");
            assertThat(history(cluster, 900007, "--from=2100-01-01").err()).contains("no order 900007 in that period");
            assertThat(history(cluster, 900009).err()).contains("has no order 900009");

            cluster.succeed("down");
            try (Stream<Path> files = Files.list(cluster.folder.archiveDir().resolve("funds-0"))) {
                files.filter(file -> file.toString().endsWith(".segment"))
                        .filter(file -> Long.parseLong(file.getFileName().toString(), 0, 20, 10) < logged)
                        .toList()
                        .forEach(ClusterFolder::deleteTree);
            }
            cluster.succeed("up");
            Invocation expired = history(cluster, 900007);
            assertThat(expired.code()).isEqualTo(1);
            assertThat(expired.err()).contains("cannot tell whether", "does not have all requests before 20");
        }
    }

    private static Invocation history(TestCluster cluster, long order, String... options) {
        return cluster.run(
                "history",
                Stream.concat(Stream.of("--account=1", "--order=" + order), Stream.of(options))
                        .toArray(String[]::new));
    }
}
