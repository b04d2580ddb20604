package kestrel.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import kestrel.cli.Invocation;
import kestrel.cluster.ClusterFolder;
import org.junit.jupiter.api.Test;

/** Secrets, archives and restores of a venue that has a standby. */
class StandbyUpkeepTest extends StandbyFixture {
    @Test
    void theLiveSitesSecretIsRetiredOnceTheStandbyHasTheNewOne() throws IOException {
        try (TestCluster first = new TestCluster(files.resolve("first"))) {
            first.upAndFund();
            try (TestCluster second = addStandby(first, files.resolve("second"))) {
                first.succeed("secret add");
                TestCluster.await(() -> {
                    Invocation early = first.run("secret retire");
                    assertThat(early.err()).contains("the new secret");
                    return early.err().contains("standby-funds-0,standby-funds-1,standby-funds-2");
                });

                Files.copy(first.folder.credentialFile("cluster"), second.folder.credentialFile("followed-secret"));
                TestCluster.await(() -> first.run("secret retire").code() == 0);
                second.succeed("secret add");
                TestCluster.await(() -> second.run("secret retire").code() == 0);

                first.succeed("down");
                first.succeed("up");
                awaitReady(first);
                first.succeed("withdraw", "--batch=out", "--file=" + money());
            }
        }
    }

    @Test
    void aRestoreOfTheStandbysBackupHaltsTheLiveSite() {
        try (TestCluster first = new TestCluster(files.resolve("first"), "--witness=" + files.resolve(witness))) {
            first.upAndFund();
            try (TestCluster second = addStandby(first, files.resolve("second"))) {
                String before = first.succeed("balances");
                second.succeed("backup", "--to=" + files.resolve("backup"));
                Invocation.in(files.resolve("restored"), "restore", "--from=" + files.resolve("backup"))
                        .output();
                second.succeed("down");
                try (TestCluster restored = new TestCluster(ClusterFolder.open(files.resolve("restored")))) {
                    restored.succeed("up");
                    restored.succeed("venue open");
                    assertThat(restored.succeed("balances")).isEqualTo(before);
                }
                TestCluster.await(() -> first.succeed("venue show").contains("halted"));
            }
        }
    }

    @Test
    void aBackupFromBeforeTheStandbyOpensOnlyWithTheWitnessAndThePromotedSiteThenPaysNothing() throws IOException {
        try (TestCluster first = new TestCluster(files.resolve("first"), "--witness=" + files.resolve("payouts"))) {
            first.upAndFund();
            first.succeed("backup", "--to=" + files.resolve("backup"));
            try (TestCluster second = addStandby(first, files.resolve("second"))) {
                second.succeed("standby promote");
                first.succeed("down");
                second.succeed("withdraw", "--batch=out", "--file=" + money());
                Invocation.in(files.resolve("restored"), "restore", "--from=" + files.resolve("backup"), "--no-archive")
                        .output();
                try (TestCluster restored = new TestCluster(ClusterFolder.open(files.resolve("restored")))) {
                    Files.move(files.resolve("payouts"), files.resolve("away"));
                    restored.succeed("up");
                    assertThat(restored.run("venue open").err()).contains("declined");
                    Files.move(files.resolve("away"), files.resolve("payouts"));
                    TestCluster.await(() -> restored.run("venue unbooked").out().contains(",out,"));
                    restored.succeed("venue open");
                }
                assertThat(second.run("withdraw", "--batch=more", "--file=" + money())
                                .err())
                        .containsAnyOf("superseded", "witness_away");
                TestCluster.await(() -> second.succeed("venue show").contains("halted"));
            }
        }
    }

    @Test
    void aNewStandbyHasTheWholeRecordInItsOwnArchive() {
        try (TestCluster first = new TestCluster(
                files.resolve("first"),
                "--set=restore_copy_bytes=0",
                "--set=funds_segment_bytes=4096",
                "--set=snapshot_interval_ms=300")) {
            first.upAndFund();
            while (first.logOf("funds-0", "funds-0").start() < 20_000) {
                first.trade(500);
            }
            init(first, files.resolve("second")).output();
        }
        assertThat(Invocation.in(files.resolve("second"), "archive").output()).doesNotContain("still needed");
        assertThat(files.resolve("second/archive/funds-0/" + "0".repeat(20) + ".segment"))
                .exists();
    }
}
