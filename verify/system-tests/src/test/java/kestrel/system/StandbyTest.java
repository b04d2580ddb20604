package kestrel.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URLConnection;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import kestrel.bucket.BucketSpec;
import kestrel.cli.Invocation;
import kestrel.cli.Main;
import kestrel.client.BlockingClient;
import kestrel.client.ClientException;
import kestrel.client.ClientOptions;
import kestrel.client.TransferBatch;
import kestrel.cluster.ArchivePlace;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.ClusterPlan;
import kestrel.cluster.JavaCommand;
import kestrel.log.Folder;
import kestrel.log.Segments;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.pipeline.spec.Role;
import kestrel.platform.Address;
import kestrel.platform.Disk;
import kestrel.protocol.client.Accounts;
import kestrel.protocol.funds.Call;
import kestrel.runtime.FolderDisk;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two sites of real processes, and their witness. */
@Timeout(600)
class StandbyTest {
    @TempDir
    Path files = Path.of("");

    private String witness = "witness";

    @Test
    void aVenueMovesToItsStandbyAndBackWithNothingLost() throws IOException {
        try (TestCluster first = new TestCluster(files.resolve("first"))) {
            first.upAndFund();
            first.trade(300);
            try (TestCluster second = addStandby(first, files.resolve("second"))) {
                first.trade(300);
                assertThat(first.succeed("status")).contains("could be promoted");
                assertThat(first.run("partition add").err()).contains("cannot follow a new partition");
                assertThat(first.run("standby promote").err()).contains("is not a standby's folder");
                assertThat(init(first, files.resolve("third")).err()).contains("the venue has a standby");
                assertThat(second.run("balances").err()).contains("only follows");
                TestCluster.await(() -> hasBackup(second));
                second.succeed("restart funds-0 settlement-0");
                second.succeed("audit");
                second.succeed("backup");
                String before = holdings(first);
                String cursor = feed(first, "").replaceAll("(?s).*\"cursor\":\"([^\"]*).*", "$1");

                assertThat(second.succeed("standby promote")).contains("nothing was lost");
                assertThat(holdings(second)).isEqualTo(before);
                assertThat(first.succeed("status"))
                        .contains("has moved to its other site")
                        .doesNotContain("leader");
                assertThat(second.succeed("standby losses", "--old=" + first.folder.path())
                                .lines())
                        .hasSize(1);

                try (TestCluster back = addStandby(second, first.folder.path())) {
                    second.succeed("deposit", "--batch=between", "--file=" + money());
                    String later = holdings(second);
                    back.succeed("standby promote");
                    back.succeed("down");
                    back.succeed("up");
                    assertThat(holdings(back)).isEqualTo(later);
                    assertThat(feed(back, "?cursor=" + cursor)).contains("\"cursor\":");
                    back.succeed("audit");
                }
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aForcedPromotionKeepsTransfersAndListsTheOrdersThatItLost(int partitions) throws IOException {
        try (TestCluster first = new TestCluster(files.resolve("first"), "--partitions=" + partitions)) {
            first.upAndFund();
            try (TestCluster second = addStandby(first, files.resolve("second"))) {
                first.succeed("send", "--file=" + orders("0,1,new,1,BTC-USD,buy,limit,gtc,100,1,"));
                first.succeed("withdraw", "--batch=out", "--file=" + money());
                String kept = holdings(first);
                second.succeed("down");
                first.succeed("send", "--file=" + orders("0,2,new,7,BTC-USD,sell,limit,gtc,100,1,"));
                first.handle.processes().pause(first.folder.names());

                second.succeed("up");
                assertThat(second.run("standby promote").err()).contains("add --force");
                assertThat(second.succeed("standby promote", "--force")).contains("new history");
                first.handle.processes().resume(first.folder.names());
                TestCluster.await(() -> first.succeed("status").contains("confirms nothing more"));

                assertThat(holdings(second)).isEqualTo(kept);
                assertThat(second.succeed("standby losses", "--old=" + first.folder.path())
                                .lines()
                                .skip(1))
                        .satisfiesExactly(
                                row -> assertThat(row).startsWith("request,").contains(",2,7,BTC-USD,"),
                                row -> assertThat(row).startsWith("trade,").contains(",2,7,BTC-USD,1,100"));
                assertThat(second.run("withdraw", "--batch=more", "--file=" + money())
                                .err())
                        .contains("venue_halted");
                assertThat(second.succeed("operations")).contains("promote the standby site by force, as history");
                second.succeed("venue open");
                second.succeed("withdraw", "--batch=out", "--file=" + money());
                assertThat(holdings(second)).as("after the same batch again").isEqualTo(kept);
                second.succeed("partition add");
                assertThat(second.folder.reload().spec().partitions()).isEqualTo(partitions + 1);
                second.succeed("audit");
            }
        }
    }

    @Test
    void aStandbyThatWasDetachedWhileAwayCannotBePromoted() throws IOException {
        try (TestCluster first = new TestCluster(files.resolve("first"), "--partitions=2")) {
            first.upAndFund();
            try (TestCluster second = addStandby(first, files.resolve("second"))) {
                second.succeed("down");
                TestCluster.await(() -> first.succeed("status").contains("are not confirmed"));
                first.succeed("standby detach");
                first.succeed("withdraw", "--batch=out", "--file=" + money());
                assertThat(first.succeed("operations")).contains("detach the standby");
                first.succeed("down");

                second.succeed("up");
                assertThat(second.run("standby promote", "--force").err()).contains("it is detached");
                first.succeed("up");
                awaitReady(second);
            }
        }
    }

    @Test
    void theLedgerShowsAWithdrawalOnlyOnceNoPromotionCanLoseIt() throws IOException {
        try (TestCluster first = new TestCluster(files.resolve("first"))) {
            first.upAndFund();
            try (TestCluster second = addStandby(first, files.resolve("second"))) {
                second.succeed("down");
                withdrawUnconfirmed(first, "pending");

                for (Invocation read : List.of(first.run("ledger"), first.run("statement", "--account=1"))) {
                    assertThat(read.out()).doesNotContain("withdrawal");
                    assertThat(read.err()).contains("the standby has not confirmed");
                }
                assertThatThrownBy(() -> feed(first, "")).hasMessageContaining("503");
                first.succeed("trades");
                first.succeed("audit");

                second.succeed("up");
                first.succeed("deposit", "--batch=later", "--file=" + money());
                assertThat(feed(first, "")).contains("pending");

                second.succeed("down");
                withdrawUnconfirmed(first, "detached");
                first.succeed("standby detach");
                assertThat(first.succeed("ledger")).contains("pending", "detached");
            }
        }
    }

    @Test
    void aPairCanBeOpenedAgainAfterAVenueHaltWhileTheStandbyIsAway() throws IOException {
        try (TestCluster first = new TestCluster(files.resolve("first"))) {
            first.upAndFund();
            try (TestCluster second = addStandby(first, files.resolve("second"))) {
                second.succeed("down");
            }
            String open = "pair state BTC-USD open";
            first.succeed("venue halt");
            String halted = first.succeed("pair list");
            killOnceAPairChanges(first, open);
            first.succeed("venue halt");

            assertThat(first.run(open).err())
                    .contains("run it again to do it anew")
                    .as("an action with no answer may be on its way")
                    .doesNotContain("Nothing was done");
            assertThat(first.succeed("pair list")).isEqualTo(halted);

            killOnceAPairChanges(first, open);
        }
    }

    /** The command would otherwise wait a minute for the standby. */
    private static void killOnceAPairChanges(TestCluster site, String command) throws IOException {
        String before = site.succeed("pair list");
        List<String> line = new ArrayList<>(JavaCommand.of(List.of(), Optional.empty(), Main.class.getName()));
        line.addAll(List.of(command.split(" ", -1)));
        line.add("--dir=" + site.folder.path());
        Process process = new ProcessBuilder(line)
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .start();
        try {
            TestCluster.await(() -> !site.succeed("pair list").equals(before));
        } finally {
            process.destroyForcibly().onExit().join();
        }
    }

    private static boolean hasBackup(TestCluster site) {
        Disk archive = FolderDisk.readOnly(site.folder.archiveDir());
        return archive.list("backups").stream().anyMatch(name -> archive.exists("backups/" + name + "/manifest"));
    }

    private static void withdrawUnconfirmed(TestCluster site, String reference) {
        TestCluster.awaitSettled(site.folder.path());
        String before = site.succeed("balances");
        TransferBatch batch = new TransferBatch(reference, List.of(new Call.Transfers.Row(1, 0, -1)));
        ClientOptions options = site.folder
                .clientOptions(site.folder.operator(), 0)
                .accounts(Accounts.none())
                .callTimeout(Duration.ofSeconds(1));
        try (BlockingClient client = BlockingClient.connect(options, Duration.ofMinutes(1), _ -> {})) {
            TestCluster.await(() -> {
                assertThatThrownBy(() -> client.transfer(batch, _ -> {})).isInstanceOf(ClientException.class);
                return !site.succeed("balances").equals(before);
            });
        }
    }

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
    void processesOfAStandbyThatHaveMovedCoverForTheOthers() throws IOException {
        try (TestCluster first = new TestCluster(files.resolve("first"))) {
            first.upAndFund();
            try (TestCluster second = addStandby(first, files.resolve("second"))) {
                move(second, "funds-2");
                second.succeed("up");
                // As a supervisor would start it.
                move(second, "matching-0");
                second.handle.processes().start(List.of("matching-0"));
                TestCluster.await(
                        () -> first.succeed("standby status").contains("matching-0 runs, but cannot be dialled"));
                second.succeed("up");
                awaitReady(first);
                awaitReady(second);
                second.succeed("standby promote");

                for (String other : List.of("matching-1", "funds-1")) {
                    second.succeed("ready-to-stop " + other);
                    second.handle.processes().kill(List.of(other));
                }
                second.trade(300);
                assertThat(second.succeed("trades").lines()).hasSizeGreaterThan(1);
            }
        }
    }

    private static void move(TestCluster site, String name) throws IOException {
        site.handle.processes().stop(List.of(name));
        ClusterFolder.deleteTree(site.folder.dataDir(name));
        Address old = site.folder.member(name).address();
        Path file = site.folder.path().resolve("cluster.toml");
        Files.writeString(
                file,
                Files.readString(file)
                        .replace(old + "\"", new Address(old.host(), ClusterPlan.findFreePorts(1)) + "\""));
        site.folder.reload();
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
    @Tag("external")
    void aBucketCanBeTheWitness() throws IOException {
        try (Seaweed server = new Seaweed(Files.createDirectory(files.resolve("weed")));
                TestCluster first = new TestCluster(files.resolve("first"))) {
            BucketSpec bucket = server.spec("witness");
            witness = "witness.toml";
            Files.writeString(files.resolve(witness), """
                    version = 1
                    endpoint = "%s"
                    region = "%s"
                    bucket = "%s"
                    prefix = "%s"
                    access_key = "%s"
                    secret_key = "%s"
                    """.formatted(
                            bucket.endpoint(),
                            bucket.region(),
                            bucket.bucket(),
                            bucket.prefix(),
                            bucket.accessKey(),
                            bucket.secretKey()));
            first.upAndFund();
            try (TestCluster second = addStandby(first, files.resolve("second"))) {
                first.succeed("standby detach");
                first.succeed("deposit", "--batch=meanwhile", "--file=" + money());
                awaitReady(first);
                awaitReady(second);
                first.handle.processes().pause(first.folder.names());
                assertThat(second.succeed("standby promote", "--force")).contains("new history");
                second.succeed("down");
                first.handle.processes().resume(first.folder.names());
                TestCluster.await(() -> first.succeed("status").contains("confirms nothing more"));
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
    void commandsThatWouldDoHarmAreRefusedBeforeTheyChangeAnything() throws IOException {
        try (TestCluster first = new TestCluster(files.resolve("first"))) {
            first.upAndFund();
            try (TestCluster second = addStandby(first, files.resolve("second"))) {
                Files.move(files.resolve(witness), files.resolve("away"));
                TestCluster.await(() -> second.handle.sites().orElseThrow().members().stream()
                        .noneMatch(member -> member.witnessTrouble().isEmpty()));
                TestCluster.await(() -> {
                    Invocation asked = second.run("ready-to-stop funds-0", "--timeout=1");
                    assertThat(asked.err()).contains("in vain");
                    return asked.err().contains("cannot read the witness");
                });
                Files.move(files.resolve("away"), files.resolve(witness));

                first.succeed("key issue next --access=operate --accounts=all");
                first.succeed(
                        "key revoke operator", "--key=" + first.folder.path().resolve("credentials/keys/next.toml"));
                assertThat(first.run("standby detach").err()).contains("nothing was done");

                second.handle
                        .processes()
                        .kill(second.folder.members(Role.GATEWAY).stream()
                                .map(ProcessSpec::name)
                                .toList());
                TestCluster.await(() -> first.succeed("standby status").contains("none of its gateways runs"));
            }
        }
    }

    private TestCluster addStandby(TestCluster live, Path out) {
        init(live, out).output();
        TestCluster standby = new TestCluster(ClusterFolder.open(out));
        try {
            standby.succeed("up");
            awaitReady(standby);
            return standby;
        } catch (RuntimeException | AssertionError e) {
            standby.close();
            throw e;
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

    @Test
    void aStandbyMayLackWhatTheLiveSitesLedgerHasLostAndNoMore() throws IOException {
        try (TestCluster first =
                new TestCluster(files.resolve("first"), "--set=segment_bytes=4096", "--set=snapshot_interval_ms=300")) {
            first.upAndFund();
            while (archivedLedger(first).starts().size() < 5) {
                first.trade(1000);
            }
            List<Long> starts = List.copyOf(archivedLedger(first).starts());
            while (Stream.of("settlement-0", "settlement-1")
                    .anyMatch(twin -> first.firstLedgerFile(twin) <= starts.get(4))) {
                first.trade(1000);
            }
            first.succeed("down");
            loseLedgerFile(first, starts.get(0));
            loseLedgerFile(first, starts.get(2));
            first.succeed("up");

            try (TestCluster second = addStandby(first, files.resolve("second"))) {
                second.succeed("down");
                String lost = loseLedgerFile(second, starts.get(1));
                second.succeed("up");
                TestCluster.await(() -> second.succeed("standby status").contains("no whole copy of the ledger"));

                Files.copy(
                        first.folder.archiveDir().resolve(lost),
                        second.folder.archiveDir().resolve(lost));
                awaitReady(second);
                String before = first.succeed("balances");
                second.succeed("standby promote");

                assertThat(second.succeed("balances")).isEqualTo(before);
                second.trade(10);
            }
        }
    }

    private static Segments archivedLedger(TestCluster site) {
        return new Segments(new Folder(
                FolderDisk.readOnly(site.folder.archiveDir()),
                ArchivePlace.LEDGER,
                site.folder.file().id()));
    }

    private static String loseLedgerFile(TestCluster site, long start) throws IOException {
        String file = archivedLedger(site).path(start);
        Files.delete(site.folder.archiveDir().resolve(file));
        return file;
    }

    private Invocation init(TestCluster live, Path out) {
        return live.run("standby init", "--out=" + out, "--witness=" + files.resolve(witness));
    }

    private static void awaitReady(TestCluster standby) {
        TestCluster.await(() -> standby.succeed("standby status", "--json").contains("\"ready\":true"));
    }

    private static String holdings(TestCluster site) {
        TestCluster.awaitSettled(site.folder.path());
        return site.succeed("balances") + site.succeed("orders") + site.succeed("orders", "--closed", "--account=1");
    }

    private static String feed(TestCluster site, String query) throws IOException {
        Address http = Objects.requireNonNull(
                site.folder.member("gateway-0").endpoints().http());
        URLConnection call =
                URI.create(site.folder.url(http) + "/v1/ledger" + query).toURL().openConnection();
        call.setRequestProperty(
                "Authorization", "Bearer operator:" + site.folder.operator().secret());
        try (InputStream answer = call.getInputStream()) {
            return new String(answer.readAllBytes(), StandardCharsets.UTF_8);
        }
    }

    private Path money() throws IOException {
        return Files.writeString(files.resolve("money.csv"), "account,asset,amount\n1,USD,1\n");
    }

    private Path orders(String row) throws IOException {
        return Files.writeString(
                files.resolve("order.csv"),
                "time_us,account,action,client_order_id,pair,side,type,tif,price,quantity,target_client_order_id\n"
                        + row + "\n");
    }
}
