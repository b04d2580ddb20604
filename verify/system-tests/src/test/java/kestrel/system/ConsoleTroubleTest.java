package kestrel.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import kestrel.cli.Invocation;
import kestrel.cli.input.OrderFile;
import kestrel.client.BlockingClient;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.Credential;
import kestrel.cluster.injection.InjectedFault;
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
    void aDegradedProcessAndThenALostGatewayWithOneLiveOther() throws IOException {
        try (TestCluster cluster = new TestCluster(dir, "--gateways=3", "--set=ailments=1")) {
            cluster.succeed("up");
            watch(cluster);
            InjectedFault.fullDisk().inflict(cluster.folder, "spare-0");
            browser.await("#verdict.warn", "spare-0 is degraded: .*disk");
            browser.await("[data-process=spare-0]", "degraded .*disk");
            browser.photograph("sick");
            cluster.handle.processes().kill(List.of("gateway-1"));
            browser.await("#verdict", "Trading goes on without gateway-1");
            cluster.handle.processes().kill(List.of("gateway-0"));
            browser.await("#lost", "live when last seen: ?gateway-2$");
            browser.photograph("lost");
        }
    }

    @Test
    void aReversalAndThenNoFunds() throws IOException {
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
            browser.await("#ticker", "in " + (last - 1) + " trades");
            browser.await("#candles", "\\d");

            cluster.handle.processes().kill(List.of("funds-0", "funds-1"));
            browser.await("#verdict.bad", "Trading has stopped");
            browser.await("[data-process=funds-0]", "down");
            browser.await("#changes", "funds has no leader");
            browser.await("#rate-chart", "\\d");
            browser.open("about:blank");
            watch(cluster);
            browser.await("#verdict.bad", "Trading has stopped");
            browser.await("[data-process=funds-1]", "down");
            browser.await("[data-process=spare-0]", "live");

            browser.photograph("no-funds");

            cluster.succeed("up");
            browser.await("#verdict.good", "All 9 processes are live");
            browser.enter("#account", "1");
            browser.await("#holdings", "Account 1 had");

            cluster.handle.processes().kill(List.of("funds-0", "funds-1", "funds-2"));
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
            Path file = Files.writeString(
                    dir.resolve("large.csv"), "account,asset,amount\n1,USD,91234567890.12345678\n2,BTC,1\n");
            cluster.succeed("deposit", "--batch=large", "--file=" + file);
            Path orders = Files.writeString(dir.resolve("long.csv"), OrderFile.COLUMNS + """

                    0,1,new,9223372036854775807,BTC-USD,buy,limit,gtc,1234567890.1,1.2345,
                    0,2,new,1,BTC-USD,sell,limit,gtc,1234567890.1,0.1234,
                    """);
            cluster.succeed("send", "--file=" + orders);
            browser.resize(1280, 900);
            watch(cluster);
            browser.enter("#pair", "BTC-USD");
            browser.enter("#account", "1");
            browser.await("#holdings", "9223372036854775807");
            browser.await("#market", "Traded .*1,234,567,890.1");
            browser.await("#candles", "1,2\\d\\d,\\d{3},\\d{3}");
            browser.await("#assets", "91,234,567,890.12345678");
            browser.photograph("long-amounts");

            assertThat(browser.cutTables()).isEmpty();
            assertThat(browser.run("""
                    const lines = cell => {
                      const range = document.createRange();
                      range.selectNodeContents(cell);
                      return new Set([...range.getClientRects()].map(box => Math.round(box.top))).size;
                    };
                    return [...document.querySelectorAll('td')].filter(cell => lines(cell) > 1).map(cell => cell.innerText).join()""")).isEqualTo("");
        }
    }

    @Test
    void noTableIsWiderThanItsBoxWithLongStopsAndLabels() throws IOException {
        try (TestCluster cluster = new TestCluster(dir)) {
            cluster.succeed("up");
            cluster.succeed("asset add SHIB --decimals=2");
            cluster.succeed("pair add SHIB-USD --base=SHIB --quote=USD --tick-size=0.00000001 --lot-size=1");
            Path money = Files.writeString(
                    dir.resolve("large.csv"),
                    "account,asset,amount\n1,SHIB,91234567890123456.78\n1,USD,91234567890.12345678\n2,SHIB,250000000\n");
            cluster.succeed("deposit", "--batch=large", "--file=" + money);
            Path orders =
                    Files.writeString(dir.resolve("stops.csv"), OrderFile.COLUMNS + """
                    ,stop_price,stop_limit_price,text_id
                    0,2,new,1736500000000,SHIB-USD,sell,oco,gtc,0.00002468,250000000,,0.00001234,0.00001233,
                    0,1,new,9223372036854775806,SHIB-USD,sell,oco,gtc,123.00002468,250000000,,0.00001234,0.00001233,%s
                    0,1,new,9223372036854775807,SHIB-USD,sell,stop_limit,gtc,0.00001233,1234567890123,,0.00001234,,
                    """.formatted("W".repeat(48)));
            cluster.succeed("send", "--file=" + orders);
            browser.resize(1280, 1400);
            watch(cluster);
            browser.enter("#pair", "SHIB-USD");
            browser.await("#market", "123.00002468 250,000,000");
            browser.await("#figures", "Open orders 3 ");

            for (String account : List.of("2", "1")) {
                browser.enter("#account", account);
                browser.await("#holdings", "Account " + account + " had .*then 0.00001233 250,000,000");
                for (int width : List.of(1920, 1161, 800, 500, 1280)) {
                    browser.resize(width, 1400);
                    assertThat(browser.cutTables())
                            .as("account %s at %d px", account, width)
                            .isEmpty();
                }
                browser.photograph("long-stops-" + account);
            }
        }
    }

    @Test
    void anOutageHidesNoHaltAndBreaksNoChart() {
        try (TestCluster cluster = new TestCluster(dir)) {
            cluster.upAndFund();
            cluster.trade(200);
            cluster.succeed("venue halt");
            watch(cluster);
            browser.enter("#pair", "BTC-USD");
            browser.await("#candles", "\\d");
            browser.await("#verdict.bad", "the venue is halted");
            // An outage hides the chart's box, also from an answer that is on its way.
            browser.run("""
                    const drawn = (await import('/console/candles.js')).showCandles('BTC-USD');
                    const box = document.getElementById('candles');
                    box.hidden = true;
                    await drawn;
                    box.hidden = false;""");
            assertThat(verdictWith("state.processes.forEach(process => process.uptime_ms = null)"))
                    .contains("reaches no other process", "the venue is halted");

            cluster.handle.processes().kill(List.of("funds-0", "funds-1"));
            browser.await("#verdict.bad", "Trading has stopped.* As last seen, the venue is halted");
            cluster.handle.processes().kill(List.of("gateway-0"));
            browser.await("#verdict.bad", "No news from the gateway. As last seen, the venue is halted");
        }
    }

    @Test
    void aStandbySaysThatTheLiveSiteIsSilent() throws IOException {
        try (TestCluster live = new TestCluster(dir)) {
            live.succeed("up");
            Path out = dir.resolveSibling("standby");
            live.succeed("standby init", "--out=" + out, "--witness=" + dir.resolveSibling("witness"));
            try (TestCluster standby = new TestCluster(ClusterFolder.open(out))) {
                standby.succeed("up");
                watch(standby);
                browser.await("#verdict.warn", "This is a standby site.* see the live site's console");

                live.handle.processes().kill(live.folder.names());

                browser.await("#verdict.bad", "^The live site is silent.* This is a standby site");
                browser.photograph("live-site-silent");
            }
        }
    }

    @Test
    void noGatewayStaysSignedInBehindAnotherAndEachLinksToTheOtherInAnOutage() {
        try (TestCluster cluster = new TestCluster(dir, "--gateways=2")) {
            cluster.succeed("up");
            watch(cluster);
            browser.await("#others", "^gateway-1$");
            String first = String.valueOf(browser.run("return location.href"));
            browser.open(browser.run("return document.querySelector('#others a').href") + "#key="
                    + cluster.folder.operator().id() + ":"
                    + cluster.folder.operator().secret());
            browser.await("#served-by", "seen from gateway-1");
            browser.run("document.getElementById('sign-out').click()");
            browser.await("#sign-in", "Sign in");

            browser.open(first);

            browser.await("#sign-in", "Sign in");
            assertThat(browser.run("return sessionStorage.length")).isEqualTo(0L);

            cluster.handle.processes().kill(List.of("funds-0", "funds-1", "funds-2"));
            browser.open("about:blank");
            browser.open(first);
            browser.await("#others", "^gateway-1$");
        }
    }

    @Test
    void aStoppedStandbyIsCalledNotReadyEvenInAHalt() {
        try (TestCluster cluster = new TestCluster(dir)) {
            cluster.succeed("up");
            watch(cluster);
            browser.await("#verdict.good", "All 9 processes are live");
            String stopped =
                    "state.standby = {attached: true, ready: false, why: 'it is silent', lag_ms: 9000, witness_reached: true}";

            assertThat(verdictWith(stopped))
                    .contains("the standby site is not ready, and transfers wait", "9,000 ms behind (it is silent)");
            assertThat(verdictWith(stopped + "; state.halted = true")).contains("halted", "standby site is not ready");
        }
    }

    @Test
    void aPausedPairIsNotCalledOpenWhenItsShardDiesAndALongLabelBreaksNoPrice() throws IOException {
        try (TestCluster cluster = new TestCluster(dir)) {
            cluster.upAndFund();
            cluster.succeed(
                    "pair protect",
                    "BTC-USD",
                    "--breaker-bps=100",
                    "--breaker-window-ms=60000",
                    "--breaker-pause-ms=600000",
                    "--reference-price=1000");
            Path orders = Files.writeString(dir.resolve("jump.csv"), OrderFile.COLUMNS + """
                    ,text_id
                    0,1,new,1,BTC-USD,sell,limit,gtc,64999,0.01,,%s
                    0,2,new,1,BTC-USD,buy,limit,gtc,64999,0.01,,
                    """.formatted("W".repeat(48)));
            cluster.succeed("send", "--file=" + orders);
            browser.resize(1280, 900);
            watch(cluster);
            browser.await("#restrictions", "Paused by the breaker: BTC-USD");
            browser.enter("#account", "1");
            browser.await("#holdings", "64,999");
            browser.photograph("long-label");
            assertThat(browser.run("""
                    const lines = document.createRange();
                    lines.selectNodeContents([...document.querySelectorAll('#holdings td')].find(cell => cell.innerText === '64,999'));
                    return lines.getClientRects().length""")).isEqualTo(1L);

            cluster.handle.processes().kill(MATCHING);

            browser.await("#changes", "BTC-USD is out of sight, and may be paused");
            assertThat(browser.text("#changes")).doesNotContain("BTC-USD is open");
            browser.await("#restrictions", "perhaps paused: BTC-USD");
            assertThat(verdictWith("state.pairs.forEach(pair => pair.state = pair.state.replace('open', 'halted'))"))
                    .contains("every pair is halted or out of sight");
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
