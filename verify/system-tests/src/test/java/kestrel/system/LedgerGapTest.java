package kestrel.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import kestrel.cli.Invocation;
import kestrel.cluster.ClusterFolder;
import kestrel.runtime.FolderDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** An early file of the ledger is lost for good, with the index. What needs only the rest still works. */
@Timeout(600)
class LedgerGapTest {
    @TempDir
    Path files = Path.of("");

    @Test
    void postingsAnOrdersHistoryAndARetiredBatchAreFoundAfterTheGap() throws IOException {
        try (TestCluster cluster = new TestCluster(
                files.resolve("venue"),
                "--set=segment_bytes=4096",
                "--set=snapshot_interval_ms=300",
                "--set=resume_grace_ms=0",
                "--set=backup_interval_ms=0",
                "--set=held_batches=4")) {
            cluster.upAndFund();
            Path archive = cluster.folder.archiveDir();
            while (FolderDisk.readOnly(archive).list("ledger").size() < 4) {
                cluster.trade(1000);
            }
            long end = cluster.logOf("settlement-0", "settlement").end();
            while (Stream.of("settlement-0", "settlement-1").anyMatch(twin -> cluster.firstLedgerFile(twin) < end)) {
                cluster.trade(1000);
            }
            cluster.trade(200);
            for (int batch = 0; batch < 6; batch++) {
                deposit(cluster, batch);
            }
            String[] trade =
                    cluster.succeed("trades").lines().toList().getLast().split(",", -1);
            String from = "--from=" + trade[8];
            String[] order = {"--account=" + trade[4], "--order=" + trade[5], from};
            List<String> postings = withoutNumbers(cluster.succeed("ledger")).stream()
                    .filter(row -> Long.parseLong(row.substring(0, row.indexOf(','))) >= Long.parseLong(trade[8]))
                    .toList();
            Invocation whole = cluster.run("history", order);
            assertThat(whole.err()).doesNotContain("earlier trades");

            cluster.succeed("down");
            ClusterFolder.deleteTree(archive.resolve("ledger-index"));
            Files.delete(archive.resolve("ledger")
                    .resolve(FolderDisk.readOnly(archive).list("ledger").get(1)));
            cluster.succeed("up");

            deposit(cluster, 0);
            assertThat(withoutNumbers(cluster.succeed("ledger", from)))
                    .isNotEmpty()
                    .isEqualTo(postings);
            Invocation afterGap = cluster.run("history", order);
            assertThat(afterGap.output()).isEqualTo(whole.output());
            assertThat(afterGap.err()).contains("the order's earlier trades, if it had any, are missing");
        }
    }

    private void deposit(TestCluster cluster, int batch) throws IOException {
        Path file = Files.writeString(files.resolve("deposit.csv"), "account,asset,amount\n1,USD,1\n");
        cluster.succeed("deposit", "--batch=late-" + batch, "--file=" + file);
    }

    /** The column {@code record} counts from the start of each listing. */
    private static List<String> withoutNumbers(String postings) {
        return postings.lines()
                .skip(1)
                .map(row -> row.substring(row.indexOf(',') + 1))
                .toList();
    }
}
