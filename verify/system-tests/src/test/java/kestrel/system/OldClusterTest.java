package kestrel.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import kestrel.cli.Invocation;
import kestrel.cluster.ClusterFolder;
import kestrel.log.EndNotices;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The cluster that a backup was taken of, beside the venues that are restored from it. */
@Timeout(600)
class OldClusterTest {
    @TempDir
    Path files = Path.of("");

    @Test
    void onlyTheOpeningOfARestoreThatIsNoDrillEndsIt() throws IOException {
        try (TestCluster old = new TestCluster(files.resolve("old"))) {
            old.upAndFund();
            old.succeed("backup", "--to=" + files.resolve("backup"));
            old.succeed("down");
            Path notices = old.folder.archiveDir().resolve(EndNotices.FOLDER);

            try (TestCluster drill = restore("drill", "--drill")) {
                drill.succeed("up");
                drill.succeed("venue open");
                drill.succeed("down");
            }
            try (TestCluster restored = restore("restored")) {
                restored.succeed("up");
                assertThat(notices).doesNotExist();

                Files.createFile(notices);
                assertThat(restored.run("venue open").err()).contains("the old cluster could not be told to stop");
                assertThat(restored.succeed("venue show")).contains("halted");

                Files.delete(notices);
                restored.succeed("venue open");
                restored.succeed("down");
                restored.succeed("up");
                restored.trade(10);
                restored.succeed("down");
            }

            assertThat(old.run("up").err()).contains("has opened elsewhere");
            assertThat(old.succeed("status")).contains("confirms nothing more").doesNotContain("leader");

            // The runbook's way back, after a drill that was not named as one.
            old.handle.down();
            ClusterFolder.deleteTree(notices);
            old.folder
                    .spec()
                    .members(0)
                    .forEach(name ->
                            ClusterFolder.deleteTree(old.folder.dataDir(name).resolve(EndNotices.FOLDER)));
            old.succeed("up");
            old.trade(10);
        }
    }

    @Test
    void everyCommandThatLetsTheRestoredVenueTradeOrPayEndsItFirst() throws IOException {
        try (TestCluster old = new TestCluster(files.resolve("old"))) {
            old.upAndFund();
            old.succeed("backup", "--to=" + files.resolve("backup"));
            old.succeed("down");
            Path notices = old.folder.archiveDir().resolve(EndNotices.FOLDER);
            String money =
                    " --file=" + Files.writeString(files.resolve("money.csv"), "account,asset,amount\n1,USD,1\n");

            try (TestCluster restored = restore("restored")) {
                restored.succeed("up");
                String trader = " --key=" + restored.folder.path().resolve("credentials/trader.toml");
                restored.succeed("deposit --batch=in" + money);
                restored.succeed("pair state BTC-USD cancel-only");
                restored.succeed("pair add LATE --base=BTC --quote=USD --tick-size=1 --lot-size=1");
                restored.succeed("venue halt");
                assertThat(restored.run("venue open" + trader).err()).contains("forbidden");
                assertThat(restored.run("withdraw --batch=no" + money + trader).err())
                        .contains("forbidden");
                assertThat(notices).as("after commands that open nothing").doesNotExist();

                Files.createFile(notices);
                String before = restored.succeed("pair list") + restored.succeed("balances");
                for (String command : List.of(
                        "pair state BTC-USD open",
                        "pair state BTC-USD post-only",
                        "pair state BTC-USD auction --reference-price=100",
                        "withdraw --batch=out" + money)) {
                    assertThat(restored.run(command).err())
                            .as(command)
                            .contains("the old cluster could not be told to stop");
                }
                assertThat(restored.succeed("pair list") + restored.succeed("balances"))
                        .isEqualTo(before);

                Files.delete(notices);
                restored.succeed("pair state BTC-USD open");
                assertThat(notices).isNotEmptyDirectory();

                ClusterFolder.deleteTree(notices);
                restored.succeed("withdraw --batch=out" + money);
                restored.succeed("venue open");
                assertThat(notices).as("posted only once").doesNotExist();
            }
        }
    }

    private TestCluster restore(String name, String... options) {
        String[] all = Arrays.copyOf(options, options.length + 1);
        all[options.length] = "--from=" + files.resolve("backup");
        Invocation.in(files.resolve(name), "restore", all).output();
        return new TestCluster(ClusterFolder.open(files.resolve(name)));
    }
}
