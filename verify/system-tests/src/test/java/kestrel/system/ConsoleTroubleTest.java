package kestrel.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import kestrel.cli.Invocation;
import kestrel.client.BlockingClient;
import kestrel.cluster.Credential;
import kestrel.cluster.ailment.Ailment;
import kestrel.log.Folder;
import kestrel.node.Defect;
import kestrel.protocol.Pair;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;
import kestrel.runtime.FolderDisk;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The console in a real browser, on clusters that are in real trouble. */
@Tag("external")
@Timeout(180)
class ConsoleTroubleTest {
    private static final List<String> MATCHING = List.of("matching-0", "matching-1");

    private final Path dir;
    private final Browser browser;

    ConsoleTroubleTest(@TempDir Path scratch) {
        dir = scratch.resolve("cluster");
        browser = new Browser(scratch.resolve("browser"));
    }

    @AfterEach
    void thePageRanWithoutErrors() {
        try (browser) {
            assertThat(browser.complaints()).isEmpty();
        }
    }

    @Test
    void shortOfDiskAndThenCutOffFromEverything() throws IOException {
        // No device has this much free.
        try (TestCluster cluster = new TestCluster(dir, "--set=disk_reserve_bytes=" + (1L << 42))) {
            cluster.succeed("up");
            watch(cluster);
            browser.await("#verdict.bad", "New orders are refused: short of disk on");
            browser.await("[data-process=funds-0]", "short of disk");
            browser.photograph("short-of-disk");

            List<String> others = cluster.folder.names().stream()
                    .filter(name -> !name.equals("gateway-0"))
                    .toList();
            cluster.handle.processes().pause(others);
            browser.await("#verdict.bad", "reaches no other process|Trading has stopped");
            assertThat(browser.text("#changes")).doesNotContain("is down");
            browser.photograph("cut-off");
        }
    }

    @Test
    void aFailingArchiveAndThenAShardSetAside() throws IOException {
        try (TestCluster cluster = new TestCluster(dir, "--set=segment_bytes=2048")) {
            Path obstacle = Files.createFile(
                    Files.createDirectories(cluster.folder.archiveDir()).resolve("ledger"));
            cluster.upAndFund();
            watch(cluster);
            cluster.trade(8000);
            browser.await("#verdict.warn", "the archive needs attention: see the output of settlement-");
            browser.await("[data-process=settlement-0]", "its archive is failing");
            browser.photograph("failing-archive");
            Files.delete(obstacle);
            browser.await("#verdict.good", "All 9 processes are live");

            Pair pair = setAsideAShard(cluster);
            browser.await(
                    "#verdict.bad", "Orders are refused on 1 shard of 2: shard " + pair.shard() + " is set aside");
            browser.await("#changes", "Shard " + pair.shard() + " is set aside");
            browser.await(".shard.aside", String.valueOf(pair.shard()));
            browser.enter("#pair", "ETH-USD");
            browser.await("#market", "ETH-USD is open");
            browser.enter("#pair", pair.name());
            assertThat(browser.text("#market")).endsWith("shard " + pair.shard() + " is set aside.");
            browser.photograph("set-aside");
        }
    }

    @Test
    void aSickProcessAndThenALostGatewayWithOneLiveOther() throws IOException {
        try (TestCluster cluster = new TestCluster(dir, "--gateways=3", "--set=ailments=1")) {
            cluster.succeed("up");
            watch(cluster);
            Ailment.fullDisk().inflict(cluster.folder, "spare-0");
            browser.await("#verdict.warn", "spare-0 is sick: .*disk");
            browser.await("[data-process=spare-0]", "sick .*disk");
            browser.photograph("sick");
            cluster.handle.processes().kill(List.of("gateway-1"));
            browser.await("#verdict", "Trading goes on without gateway-1");
            cluster.handle.processes().kill(List.of("gateway-0"));
            browser.await("#lost", "live when last seen: ?gateway-2$");
            browser.photograph("lost");
        }
    }

    @Test
    void aReversalAndThenNoFunds() {
        try (TestCluster cluster = new TestCluster(dir)) {
            cluster.upAndFund();
            cluster.trade(200);
            long last = cluster.succeed("trades")
                    .lines()
                    .filter(row -> row.contains("BTC-USD"))
                    .count();
            watch(cluster);
            browser.enter("#pair", "BTC-USD");
            cluster.succeed("reverse", "--pair=BTC-USD", "--trade=" + last);
            browser.await("#market", "Traded Price Quantity reversed");

            cluster.handle.processes().kill(List.of("funds-0", "funds-1"));
            browser.await("#verdict.bad", "Trading has stopped");
            browser.await("[data-process=funds-0]", "unknown");
            browser.enter("#account", "1");
            browser.await("#holdings", "out of touch");

            cluster.succeed("up");
            browser.await("#holdings", "Account 1 had");
        }
    }

    @Test
    void aHaltShowsBesideAnOutageAndAPartitionThatIsBeingAddedStopsNothing() {
        try (TestCluster cluster = new TestCluster(dir)) {
            cluster.succeed("up");
            watch(cluster);
            browser.await("#verdict.good", "All 9 processes are live");
            assertThat(verdictWith(
                            "state.processes.push({name: 'funds-3', role: 'funds', partition: 1, state: 'down'})"))
                    .isEqualTo("warn: Trading goes on while partition 1 is being added");
            assertThat(verdictWith("state.assets = [{held: '2', net_deposits: '1'}]"))
                    .isEqualTo("bad: The assets do not add up");

            cluster.succeed("venue halt");
            cluster.handle.processes().kill(MATCHING);
            cluster.handle.processes().kill(List.of("spare-0", "settlement-0", "settlement-1"));
            browser.await("#verdict.bad", "the venue is halted. Orders are refused on .*Nothing is being settled");
        }
    }

    @Test
    void theLongestAmountsAreWholeOnASmallScreen() throws IOException {
        try (TestCluster cluster = new TestCluster(dir)) {
            cluster.succeed("up");
            Path file =
                    Files.writeString(dir.resolve("large.csv"), "account,asset,amount\n1,USD,91234567890.12345678\n");
            cluster.succeed("deposit", "--batch=large", "--file=" + file);
            browser.resize(1280, 900);
            watch(cluster);
            browser.enter("#account", "1");
            browser.await("#holdings", "91,234,567,890.12345678");
            browser.await("#assets", "91,234,567,890.12345678");
            browser.photograph("long-amounts");

            assertThat(browser.run("""
                    return [...document.querySelectorAll('#assets, #market, #holdings')]
                        .filter(panel => panel.scrollWidth > panel.clientWidth).map(panel => panel.id).join()""")).isEqualTo("");
        }
    }

    /** The top line for the cluster's state, after a script has changed that. */
    private String verdictWith(String change) {
        return String.valueOf(browser.run("""
                const {verdict} = await import('/console/health.js');
                const state = await (await import('/console/api.js')).get('/console/state');
                %s;
                return verdict(state).join(': ');""".formatted(change)));
    }

    private Pair setAsideAShard(TestCluster cluster) {
        try (BlockingClient client = BlockingClient.connect(
                cluster.folder.clientOptions(cluster.folder.operator(), 0), Duration.ofMinutes(1), _ -> {})) {
            Pair pair = client.markets().pair("BTC-USD");
            long now = cluster.logOf("funds-0", "funds-0").watermark();
            cluster.handle.processes().kill(MATCHING);
            for (String twin : MATCHING) {
                new Defect(pair.shard(), now + 1)
                        .plant(new Folder(
                                new FolderDisk(cluster.folder.dataDir(twin)),
                                "",
                                cluster.folder.file().id()));
            }
            cluster.succeed("up");
            client.send(new Request().limit(1, Long.MAX_VALUE, pair.id(), Side.BUY, TimeInForce.GTC, 1, 1), 0);
            TestCluster.await(() -> Invocation.of("shard", "set-aside", "" + pair.shard(), "--dir=" + dir)
                            .code()
                    == 0);
            return pair;
        }
    }

    private void watch(TestCluster cluster) {
        Credential key = cluster.folder.operator();
        String url = cluster.folder.url(Objects.requireNonNull(
                cluster.folder.member("gateway-0").endpoints().http()));
        browser.open(url + "/#key=" + key.id() + ":" + key.secret());
        browser.await("#served-by", "seen from gateway-0");
    }
}
