package kestrel.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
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

    private TestCluster restore(String name, String... options) {
        String[] all = Arrays.copyOf(options, options.length + 1);
        all[options.length] = "--from=" + files.resolve("backup");
        Invocation.in(files.resolve(name), "restore", all).output();
        return new TestCluster(ClusterFolder.open(files.resolve(name)));
    }
}
