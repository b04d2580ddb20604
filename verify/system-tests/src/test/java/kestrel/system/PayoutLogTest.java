package kestrel.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardWatchEventKinds;
import java.nio.file.WatchService;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import kestrel.cli.Invocation;
import kestrel.cli.operate.PendingAction;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.ClusterPlan;
import kestrel.cluster.Credential;
import kestrel.protocol.operate.SetWitness;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Venues of real processes that share a witness, and the example custody program that pays for them. */
@Timeout(900)
class PayoutLogTest {
    @TempDir
    Path files = Path.of("");

    private record Run(int status, String said) {}

    @Test
    @Tag("external")
    void custodyPaysEachWithdrawalOnceThroughADrillTwoRestoresAndAForcedPromotion()
            throws IOException, InterruptedException {
        try (TestCluster old = new TestCluster(files.resolve("old"), "--witness=" + files.resolve("witness"))) {
            old.upAndFund();
            old.succeed("key issue custody --access=read --accounts=all", "--out=" + files.resolve("custody.toml"));
            withdraw(old, "kept").output();
            old.succeed("backup", "--to=" + files.resolve("backup"));
            withdraw(old, "undone").output();
            assertThat(paidBy(old)).containsExactly("kept", "undone");
            withdraw(old, "unseen").output();

            try (TestCluster drill = restore("drill", files.resolve("backup"), "--drill")) {
                assertThat(drill.succeed("venue rebook")).hasLineCount(1);
                drill.succeed("venue open");
                withdraw(drill, "rehearsed").output();
                assertThat(drill.succeed("status")).contains("drill");
                assertThat(drill.succeed("venue show")).contains(",drill,");
                assertThat(custody(drill).status).isOne();
            }
            try (TestCluster beside = restore("beside", files.resolve("backup"), "--no-archive")) {
                beside.succeed("venue open");
                assertThat(withdraw(old, "twice").err()).contains("superseded");
                assertThat(withdraw(beside, "undone").err()).contains("awaits_rebooking");
                assertThat(beside.succeed("venue unbooked")).contains(",undone,0", ",unseen,0");
                beside.succeed("venue rebook");
                assertThat(withdraw(beside, "undone").output()).contains("an earlier run had decided 1");
                assertThat(beside.succeed("ledger")).containsPattern(",undone,operator,,transfer-0-0-\\d+,true\n");
                beside.succeed("backup");
                withdraw(beside, "twice").output();
                assertThat(paidBy(beside)).containsExactly("unseen", "twice");
                assertThat(custody(old).said).contains("superseded");
                old.handle.processes().killAllForGood();

                beside.succeed("down");
                Path copy = files.resolve("copy");
                assertThat(new ProcessBuilder(
                                        "cp", "-a", beside.folder.archiveDir().toString(), copy.toString())
                                .start()
                                .waitFor())
                        .isZero();
                restoreAndPromote(copy);
            }
        }
    }

    private void restoreAndPromote(Path archive) throws IOException, InterruptedException {
        try (TestCluster live = restore("live", archive)) {
            live.succeed("venue rebook");
            live.succeed("venue open");
            live.succeed("standby init", "--out=" + files.resolve("standby"), "--witness=" + files.resolve("witness"));
            try (TestCluster standby = new TestCluster(ClusterFolder.open(files.resolve("standby")))) {
                standby.succeed("up");
                TestCluster.await(
                        () -> standby.succeed("standby status", "--json").contains("\"ready\":true"));
                withdraw(live, "before").output();
                assertThat(paidBy(live)).containsExactly("before");
                withdraw(live, "last").output();
                live.handle.processes().killAllForGood();

                standby.succeed("standby promote", "--force");
                standby.succeed("venue open");
                withdraw(standby, "after").output();
                assertThat(paidBy(standby)).containsExactly("last", "after");
                assertThat(standby.succeed("venue show")).contains(",4,");
                assertThat(standby.succeed("ledger").lines().filter(row -> row.contains(",withdrawal,1,")))
                        .hasSize(7);
                standby.succeed("audit");
            }
        }
    }

    @Test
    void theWitnessThatInitMakesServesOneMachineUntilItIsMoved() throws IOException, InterruptedException {
        Invocation.in(files.resolve("real"), "init", "--shards=2", "--matching=2", "--gateways=1")
                .output();
        try (TestCluster real = new TestCluster(ClusterFolder.open(files.resolve("real")))) {
            real.upAndFund();
            withdraw(real, "local").output();
            String[] packed = {"--to=" + files.resolve("packed")};
            assertThat(real.run("pack 127.0.0.1", packed).err()).contains("venue witness");

            moveAsIfInterrupted(real, files.resolve("wrong"));
            real.succeed("venue witness " + files.resolve("shared"));
            assertThat(real.succeed("venue show"))
                    .contains(files.resolve("shared").toString());
            ClusterFolder.deleteTree(files.resolve("real-witness"));
            withdraw(real, "shared").output();
            real.succeed("pack 127.0.0.1", packed);

            Files.move(files.resolve("shared"), files.resolve("renamed"));
            assertThat(withdraw(real, "renamed").err()).contains("witness_away");
            real.succeed("venue witness " + files.resolve("renamed"));
            withdraw(real, "renamed").output();

            ClusterFolder.deleteTree(files.resolve("renamed"));
            assertThat(withdraw(real, "lost").err()).contains("witness_away");
            real.succeed("venue witness " + files.resolve("new") + " --force --epoch=9");
            withdraw(real, "lost").output();
            assertThat(real.succeed("venue show")).contains("open,0,9,");
        }
    }

    @Test
    @Tag("external")
    void custodyPaysNothingThatIsBookedByHandAndFollowsTheOldVenueBack() throws IOException, InterruptedException {
        try (TestCluster old = new TestCluster(files.resolve("old"), "--witness=" + files.resolve("witness"))) {
            old.upAndFund();
            old.succeed("key issue custody --access=read --accounts=all", "--out=" + files.resolve("custody.toml"));
            old.succeed("backup", "--to=" + files.resolve("backup"));
            withdraw(old, "undone").output();
            assertThat(paidBy(old)).containsExactly("undone");

            try (TestCluster restored = restore("restored", files.resolve("backup"), "--no-archive")) {
                restored.succeed("account freeze 1");
                restored.succeed("venue rebook");
                restored.succeed("audit");
                assertThat(paidBy(restored)).isEmpty();

                String history = restored.succeed("venue show")
                        .lines()
                        .toList()
                        .getLast()
                        .split(",", -1)[1];
                // It would otherwise read the next payout from the witness, sooner or later, and owe it.
                restored.succeed("down");
                old.succeed("venue open --supersede=" + history);
                withdraw(old, "back").output();
                assertThat(statusOfFeed(old, "history=" + history)).isEqualTo(410);
                assertThat(statusOfFeed(old, "history=" + (Long.parseLong(history) + 1)))
                        .isEqualTo(503);
                assertThat(paidBy(old)).containsExactly("back");
                old.handle.processes().killAllForGood();
                Files.move(files.resolve("witness"), files.resolve("lost"));

                restored.succeed("up");
                restored.succeed("venue witness " + files.resolve("new") + " --force --epoch=9");
                assertThat(withdraw(restored, "back").output()).contains("booked only");
                restored.succeed("venue open");
                assertThat(paidBy(restored)).isEmpty();
                assertThat(restored.succeed("ledger")).containsPattern(",back,operator-\\d+,,,true\n");
                restored.succeed("audit");
            }
        }
    }

    /** Leaves the action pending, in the file that the command had for it. */
    private static void moveAsIfInterrupted(TestCluster venue, Path place) throws IOException, InterruptedException {
        Path pending = Files.createDirectories(venue.folder.path().resolve("pending"));
        try (WatchService watcher = pending.getFileSystem().newWatchService()) {
            pending.register(watcher, StandardWatchEventKinds.ENTRY_CREATE);
            venue.succeed("venue witness " + place);
            Path name = (Path) watcher.take().pollEvents().getFirst().context();
            new PendingAction(new SetWitness(place.toString(), 0)).save(pending.resolve(name));
        }
    }

    private int statusOfFeed(TestCluster venue, String query) throws IOException, InterruptedException {
        Credential key = venue.folder.operator();
        HttpRequest request = HttpRequest.newBuilder(URI.create(urlOf(venue) + "/v1/ledger?" + query))
                .header("Authorization", "Bearer " + key.id() + ":" + key.secret())
                .build();
        try (HttpClient http = HttpClient.newHttpClient()) {
            return http.send(request, HttpResponse.BodyHandlers.discarding()).statusCode();
        }
    }

    private static String urlOf(TestCluster venue) {
        return venue.folder.url(Objects.requireNonNull(
                venue.folder.member("gateway-0").endpoints().http()));
    }

    private Invocation withdraw(TestCluster venue, String reference) throws IOException {
        Path money = Files.writeString(files.resolve("money.csv"), "account,asset,amount\n1,USD,1\n");
        return venue.run("withdraw", "--batch=" + reference, "--file=" + money);
    }

    private TestCluster restore(String name, Path from, String... options) {
        List<String> all = new ArrayList<>(
                List.of("--from=" + from, "--keep-keys=custody", "--base-port=" + ClusterPlan.findFreePorts(40)));
        all.addAll(List.of(options));
        Invocation.in(files.resolve(name), "restore", all.toArray(String[]::new))
                .output();
        TestCluster restored = new TestCluster(ClusterFolder.open(files.resolve(name)));
        restored.succeed("up");
        return restored;
    }

    /** The references that custody pays when it reads this venue. */
    private List<String> paidBy(TestCluster venue) throws IOException, InterruptedException {
        Run run = custody(venue);
        assertThat(run.status).as(run.said).isZero();
        return run.said
                .lines()
                .map(line -> line.substring(line.lastIndexOf(' ') + 1))
                .toList();
    }

    private Run custody(TestCluster venue) throws IOException, InterruptedException {
        Process python = new ProcessBuilder(
                        "/usr/bin/python3",
                        "../../examples/custody.py",
                        urlOf(venue),
                        "--key=" + files.resolve("custody.toml"),
                        "--books=" + files.resolve("books.db"))
                .redirectErrorStream(true)
                .start();
        String said = new String(python.getInputStream().readAllBytes(), UTF_8);
        return new Run(python.waitFor(), said);
    }
}
