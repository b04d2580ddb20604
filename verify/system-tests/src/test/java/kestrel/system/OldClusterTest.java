package kestrel.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import kestrel.cli.Invocation;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.Credential;
import kestrel.log.EndNotices;
import kestrel.protocol.Listing;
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
            Path notices = backUp(old);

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
            Path notices = backUp(old);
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
                        "pair state BTC-USD auction --reference-price=100")) {
                    assertThat(restored.run(command).err())
                            .as(command)
                            .contains("the old cluster could not be told to stop");
                }
                assertThat(restored.run("withdraw --batch=out" + money).err()).contains("withdrawals are off");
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

    @Test
    void aPaymentOverHttpByAnotherPartitionEndsItFirst() throws IOException, InterruptedException {
        try (TestCluster old = new TestCluster(files.resolve("old"), "--partitions=2")) {
            Path notices = backUp(old);

            try (TestCluster restored = restore("restored");
                    HttpClient http = HttpClient.newHttpClient()) {
                restored.succeed("up");
                Listing halves = new Listing(2, 1, List.of(), List.of());
                long account = LongStream.iterate(1, each -> each + 1)
                        .filter(each -> halves.partitionOf(each) == 1)
                        .findFirst()
                        .orElseThrow();
                Credential key = restored.folder.operator();
                HttpRequest payment = HttpRequest.newBuilder(
                                URI.create(restored.folder.url(Objects.requireNonNull(restored.folder
                                                .member("gateway-0")
                                                .endpoints()
                                                .http()))
                                        + "/v1/withdrawals"))
                        .header("Authorization", "Bearer " + key.id() + ":" + key.secret())
                        .header("Content-Type", "application/json")
                        .POST(HttpRequest.BodyPublishers.ofString("""
                                {"reference": "out", "account": %d, "asset": "USD", "amount": "1"}""".formatted(account)))
                        .build();

                int status;
                do {
                    status = http.send(payment, HttpResponse.BodyHandlers.discarding())
                            .statusCode();
                } while (status == 504);

                assertThat(status).isEqualTo(200);
                assertThat(notices).isNotEmptyDirectory();
            }
        }
    }

    @Test
    void whereFundsCannotPostTheNoticeAnOperatorDoesOrVouches() {
        try (TestCluster old = new TestCluster(files.resolve("old"))) {
            Path notices = backUp(old);

            try (TestCluster restored = restore("vouched")) {
                ClusterFolder.deleteTree(restored.folder.path().resolve("credentials/predecessors"));
                restored.succeed("up");
                assertThat(restored.run("venue open").err()).contains("venue end-old-cluster");
                assertThat(restored.run("venue end-old-cluster").err()).contains("--without-notice");

                restored.succeed("venue end-old-cluster --without-notice");
                restored.succeed("venue open");
                assertThat(restored.succeed("operations")).contains("vouch that the old cluster is stopped");
                assertThat(notices).doesNotExist();
            }

            // A venue that never opened hands its old cluster on to the next.
            try (TestCluster restored = restore("unopened")) {
                restored.succeed("up");
                ClusterFolder.deleteTree(files.resolve("backup"));
                restored.succeed("backup", "--to=" + files.resolve("backup"));
            }
            try (TestCluster restored = restore("posted")) {
                Path packed = files.resolve("packed");
                restored.succeed(
                        "pack " + restored.folder.members().getFirst().address().host(), "--to=" + packed);
                assertThat(packed.resolve("credentials/predecessors")).isNotEmptyDirectory();
                restored.succeed("up");
                restored.succeed("venue end-old-cluster");
                assertThat(notices).isNotEmptyDirectory();
                restored.succeed("audit");
            }
        }
    }

    @Test
    void aVenueThatTheOldArchiveNeverLearntOfIsEndedByALaterRestore() throws IOException {
        try (TestCluster old = new TestCluster(files.resolve("old"))) {
            var _ = backUp(old);
            Path away = Files.move(old.folder.archiveDir(), files.resolve("away"));

            try (TestCluster vouched = restore("vouched")) {
                vouched.succeed("up");
                vouched.succeed("venue end-old-cluster --without-notice");
                vouched.succeed("venue open");
                vouched.succeed("down");
                Files.move(away, old.folder.archiveDir());
                try (TestCluster later = restore("later")) {
                    later.succeed("up");
                    later.succeed("venue open");
                }

                assertThat(vouched.run("up").err()).contains("has opened elsewhere");
            }
        }
    }

    @Test
    void aVenueOnACopyOfItsArchiveStaysDownWhileTheOriginalPassesForIt() throws IOException, InterruptedException {
        try (TestCluster old = new TestCluster(files.resolve("old"))) {
            var _ = backUp(old);
            Path original = Files.move(old.folder.archiveDir(), files.resolve("unmounted"));
            Path copy = files.resolve("copy");
            // Storage is told apart by the second in which it was first used.
            Thread.sleep(1_100);
            assertThat(new ProcessBuilder("cp", "-a", original.toString(), copy.toString())
                            .start()
                            .waitFor())
                    .isZero();
            Files.createSymbolicLink(old.folder.archiveDir(), copy);

            assertThat(old.run("up").err()).contains("a venue that is restored from there would open beside this one");

            ClusterFolder.deleteTree(original.resolve("watched"));
            ClusterFolder.deleteTree(copy.resolve("watched"));
            old.handle.down();
            old.succeed("up");
            old.trade(10);
        }
    }

    /** A folder that has its cluster file can be started, so a restore that is killed then must have nothing left to write. */
    @Test
    void aRestoreSaysWhomItsVenueEndsBeforeItsFolderCanBeStarted() throws IOException {
        try (TestCluster old = new TestCluster(files.resolve("old"))) {
            var _ = backUp(old);

            try (TestCluster drill = restore("drill", "--drill");
                    TestCluster real = restore("real")) {
                assertWrittenBeforeClusterFile(
                        drill.folder, "credentials/drill-" + drill.folder.file().history());
                assertWrittenBeforeClusterFile(real.folder, "credentials/predecessors/own.folder");
            }
        }
    }

    private static void assertWrittenBeforeClusterFile(ClusterFolder folder, String file) throws IOException {
        assertThat(Files.getLastModifiedTime(folder.path().resolve(file)))
                .as(file)
                .isLessThanOrEqualTo(Files.getLastModifiedTime(folder.path().resolve("cluster.toml")));
    }

    /** Leaves it stopped, and returns where its notices would be. */
    private Path backUp(TestCluster old) {
        old.upAndFund();
        old.succeed("backup", "--to=" + files.resolve("backup"));
        old.succeed("down");
        return old.folder.archiveDir().resolve(EndNotices.FOLDER);
    }

    private TestCluster restore(String name, String... options) {
        String[] all = Arrays.copyOf(options, options.length + 1);
        all[options.length] = "--from=" + files.resolve("backup");
        Invocation.in(files.resolve(name), "restore", all).output();
        return new TestCluster(ClusterFolder.open(files.resolve(name)));
    }
}
