package kestrel.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import kestrel.cli.Invocation;
import kestrel.cluster.ClusterFolder;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
@Timeout(600)
class AbsentPartitionCommandsTest {
    @Test
    void theLedgerIsReadAPairHaltedAndAFirstBackupTakenWithoutThePartitionOfTheOddAccounts(@TempDir Path files) {
        try (TestCluster cluster = new TestCluster(files.resolve("venue"), "--partitions=2")) {
            cluster.upAndFund();
            cluster.trade(200);
            String trades = cluster.succeed("trades");
            String statement = cluster.succeed("statement", "--account=2");
            String[] trade = trades.lines()
                    .skip(1)
                    .map(row -> row.split(",", -1))
                    .filter(row -> Long.parseLong(row[2]) % 2 == 0)
                    .findFirst()
                    .orElseThrow();
            String[] makersOrder = {"--account=" + trade[2], "--order=" + trade[3]};
            String history = cluster.succeed("history", makersOrder);
            TestCluster.awaitSettled(cluster.folder.path());
            List<String> balances = cluster.succeed("balances").lines().toList();
            List<String> orders = cluster.succeed("orders").lines().toList();
            assertThat(cluster.succeed("status", "--json").replaceAll("\\s", ""))
                    .contains("\"name\":\"order-0\",\"role\":\"funds\"", "\"partition\":null");
            cluster.handle.processes().kill(List.of("funds-3", "funds-4", "funds-5"));

            assertThat(cluster.succeed("trades")).isEqualTo(trades);
            assertThat(cluster.succeed("statement", "--account=2")).isEqualTo(statement);
            assertThat(cluster.succeed("history", makersOrder)).isEqualTo(history);
            assertThat(cluster.succeed("balances", "--account=2").lines().skip(1))
                    .containsExactlyInAnyOrderElementsOf(rowsOf(2, balances));
            assertThat(cluster.succeed("orders", "--account=2").lines().skip(1))
                    .containsExactlyInAnyOrderElementsOf(rowsOf(2, orders));
            cluster.succeed("pair state", "BTC-USD", "halted");
            cluster.succeed("account freeze", "2");
            assertThat(cluster.succeed("operations")).contains("halted");

            cluster.succeed("backup", "--to=" + files.resolve("first"));
            cluster.succeed("down");
            Invocation.in(files.resolve("restored"), "restore", "--from=" + files.resolve("first"), "--no-archive")
                    .output();
            try (TestCluster restored = new TestCluster(ClusterFolder.open(files.resolve("restored")))) {
                restored.succeed("up");
                assertThat(restored.succeed("trades")).isEqualTo(trades);
                assertThat(totals(restored.succeed("balances").lines().toList()))
                        .isEqualTo(totals(balances));
                restored.succeed("audit");
            }
        }
    }

    @Test
    void tradingIsStoppedWithoutPartitionZeroAndNothingElseIsChanged(@TempDir Path files) {
        try (TestCluster cluster = new TestCluster(files.resolve("venue"), "--partitions=2")) {
            cluster.upAndFund();
            cluster.handle.processes().kill(List.of("funds-0", "funds-1"));

            cluster.succeed("venue halt");
            cluster.succeed("account freeze", "1");
            cluster.succeed("key revoke", "trader");
            assertThat(cluster.succeed("key list")).containsPattern("trader,.*revoked");
            assertThat(cluster.run("venue open").err()).contains("funds partition 0 is away", "nothing has changed");
            assertThat(cluster.run("account freeze", "2").err()).contains("funds partition 0 is away");

            cluster.succeed("up");
            cluster.succeed("account freeze", "2");
            assertThat(cluster.succeed("operations"))
                    .containsSubsequence("halt the venue", "freeze account 1", "revoke key trader", "freeze account 2")
                    .containsOnlyOnce("freeze account 2")
                    .doesNotContain("open the venue");
            cluster.succeed("audit");
        }
    }

    private static List<String> rowsOf(long account, List<String> rows) {
        return rows.stream().filter(row -> row.startsWith(account + ",")).toList();
    }

    /** A restore frees what orders had locked. */
    private static List<String> totals(List<String> balances) {
        return balances.stream()
                .map(row -> row.replaceFirst("(,[^,]*){3}$", ""))
                .sorted()
                .toList();
    }
}
