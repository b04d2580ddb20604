package kestrel.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
@Timeout(600)
class AbsentPartitionCommandsTest {
    @Test
    void theLedgerIsReadAndAPairHaltedWithoutThePartitionOfTheOddAccounts(@TempDir Path files) {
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
            assertThat(cluster.succeed("status", "--json").replaceAll("\\s", ""))
                    .contains("\"name\":\"order-0\",\"role\":\"funds\"", "\"partition\":null");
            cluster.handle.processes().kill(List.of("funds-3", "funds-4", "funds-5"));

            assertThat(cluster.succeed("trades")).isEqualTo(trades);
            assertThat(cluster.succeed("statement", "--account=2")).isEqualTo(statement);
            assertThat(cluster.succeed("history", makersOrder)).isEqualTo(history);
            cluster.succeed("pair state", "BTC-USD", "halted");
            cluster.succeed("account freeze", "2");
            assertThat(cluster.succeed("operations")).contains("halted");
        }
    }
}
