package kestrel.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import kestrel.cli.Invocation;
import kestrel.client.BlockingClient;
import kestrel.client.Markets;
import kestrel.cluster.Credential;
import kestrel.protocol.Key;
import kestrel.protocol.PairState;
import kestrel.protocol.Request;
import kestrel.protocol.RequestOptions;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.operate.IssueKey;
import kestrel.protocol.operate.Operation;
import kestrel.protocol.operate.RevokeKey;
import kestrel.protocol.operate.SetFrozen;
import kestrel.protocol.operate.SetHalted;
import kestrel.protocol.operate.SetPairState;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The console in a real browser, on real processes. */
@Tag("external")
@Timeout(180)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ConsoleTest {
    private static final int SECONDS_A_DAY = 86_400;
    private static final String MARKUP = "<img src=x onerror=alert(1)><b>&amp;\"";

    private final TestCluster cluster;
    private final Browser browser;
    private final String url;

    ConsoleTest(@TempDir Path scratch) {
        browser = new Browser(scratch.resolve("browser"));
        cluster = new TestCluster(scratch.resolve("cluster"));
        url = cluster.folder.url(Objects.requireNonNull(
                cluster.folder.member("gateway-0").endpoints().http()));
    }

    @BeforeEach
    void openSignedOut() {
        cluster.upAndFund();
        browser.open(url + "/console/icon.svg");
        browser.run("sessionStorage.clear()");
        browser.open(url);
    }

    @AfterEach
    void thePageRanWithoutErrors() {
        assertThat(browser.complaints()).isEmpty();
    }

    @AfterAll
    void stop() {
        try (browser) {
            cluster.close();
        }
    }

    @Test
    void onlyACurrentOperatorsKeyShowsAnything() {
        assertThat(browser.run("return (await fetch('/console/state')).status")).isEqualTo(401L);
        assertThat(browser.run("return (await fetch('/console/..%2Fconsole%2FRound.class')).status"))
                .isEqualTo(404L);
        signIn(new Credential("operator", "wrong"));
        browser.await("#sign-in-error", "the secret is wrong");
        signIn(cluster.folder.trader());
        browser.await("#sign-in-error", "not an operator's");
        assertThat(browser.text("body")).doesNotContain("funds-0");

        operate(new IssueKey(new Key("night-shift", Key.hash("s3cret"), Key.Access.OPERATE, 0, Long.MAX_VALUE)));
        TestCluster.await(
                () -> Objects.equals(
                        200L,
                        browser.run(
                                "return (await fetch('/console/state', {headers: {Authorization: 'Bearer night-shift:s3cret'}})).status")));
        browser.open(url + "/#key=night-shift:s3cret");
        browser.await("#verdict", "All 9 processes are live");
        assertThat(browser.run("return location.href")).isEqualTo(url + "/");
        operate(new RevokeKey("night-shift"));
        browser.await("#sign-in", "Sign in");
        assertThat(String.valueOf(browser.run("return document.body.textContent + sessionStorage.length")))
                .doesNotContain("funds-0")
                .endsWith("0");
    }

    @Test
    void signingOutSignsOutTheOtherTabsEvenOneThatSleeps() {
        Runnable signOutElsewhere = () -> browser.whileHidden(() -> {
            browser.open(url);
            signIn(cluster.folder.operator());
            browser.await("#sign-out", "Sign out");
            browser.run("document.getElementById('sign-out').click()");
            browser.await("#sign-in", "Sign in");
        });
        for (Runnable signOut : List.of(signOutElsewhere, () -> browser.whileFrozen(signOutElsewhere))) {
            signIn(cluster.folder.operator());
            browser.await("#verdict", "All 9 processes are live");

            signOut.run();

            browser.await("#sign-in", "Sign in");
            assertThat(String.valueOf(browser.run("return document.body.textContent + sessionStorage.length")))
                    .doesNotContain("funds-0")
                    .endsWith("0");
        }
    }

    @Test
    void showsMoneyExactlyAndUsersTextAsText() {
        try (BlockingClient client = connect()) {
            Markets markets = client.markets();
            int pair = markets.pair("ETH-USD").id();
            long price = markets.ticks(pair, "1234.5");
            client.send(
                    new Request()
                            .limit(7, Long.MAX_VALUE, pair, Side.SELL, TimeInForce.GTC, price, markets.lots(pair, "3"))
                            .with(RequestOptions.NONE.withLabel(MARKUP)),
                    0);
            client.send(
                    new Request().limit(8, 1, pair, Side.BUY, TimeInForce.IOC, price, markets.lots(pair, "0.25")), 0);
            signIn(cluster.folder.operator());
            browser.await("#assets", "USD 200,000,000 200,000,000 0");
            browser.enter("#pair", "ETH-USD");
            browser.await("#market", "1,234.5 2.75 1");
            client.send(
                    new Request().limit(8, 2, pair, Side.BUY, TimeInForce.IOC, price, markets.lots(pair, "0.75")), 0);
            client.drain();
        }
        browser.await("#market", "1,234.5 2.00 1 .*:\\d\\d 1,234.5 0.75");
        browser.await("#figures", "Open orders 1 ");
        browser.enter("#account", "7");
        browser.await("#holdings", "1 open order");
        assertThat(browser.text("#holdings"))
                .contains("ETH 999,997 2")
                .containsSubsequence("USD 1,001,234.37655 0", "9223372036854775807 ETH-USD sell 1,234.5 2 " + MARKUP);
        browser.enter("#account", "987654");
        browser.await("#holdings", "^There is no account 987654");
        browser.await("#rate-chart", "\\d\\d:\\d\\d:(00|15|30|45)");

        browser.enter("#pair", MARKUP);
        browser.await("#market .error", "No pair named “<img.*” is listed");
        browser.enter("#account", MARKUP);
        browser.await("#holdings .error", "An account is a whole number");
        assertThat(browser.run("return document.querySelectorAll('main img').length"))
                .isEqualTo(0L);
        assertThat(browser.run("try { document.body.innerHTML = '<b>'; } catch (e) { return e.name; }"))
                .isEqualTo("TypeError");
        assertThat(browser.complaints()).allMatch(complaint -> complaint.contains("TrustedHTML"));
    }

    @Test
    void showsHaltsAndFreezes() throws IOException {
        signIn(cluster.folder.operator());
        browser.await("#verdict", "^All 9 processes are live$");
        Invocation.of("pair", "state", "ETH-USD", "halted", "--dir=" + cluster.folder.path())
                .output();
        operate(new SetFrozen(Long.MAX_VALUE, true));
        operate(new SetFrozen(3, true));
        browser.await("#verdict.warn", "399 of 400 pairs can trade");
        browser.await("#restrictions", "Halted: ETH-USD Frozen accounts: 3, 9223372036854775807");
        browser.await("#changes", "Account 3.* frozen");
        browser.enter("#pair", "eth-usd");
        browser.await("#market", "ETH-USD is halted");
        browser.enter("#account", "3");
        browser.await("#holdings", "Account 3 is frozen");
        browser.photograph("halted");
        Invocation.of("pair", "state", "ETH-USD", "auction", "--dir=" + cluster.folder.path())
                .output();
        browser.await("#restrictions", "In an auction: ETH-USD");
        browser.await("#market", "ETH-USD is in an auction. Nothing crosses.");

        setEveryPair(PairState.HALTED);
        browser.await("#verdict.bad", "Nothing trades: every pair is halted");
        setEveryPair(PairState.OPEN);
        operate(new SetHalted(true));
        browser.await("#verdict.bad", "the venue is halted");
        Invocation.of("pair", "state", "ETH-USD", "open", "--dir=" + cluster.folder.path())
                .output();
        browser.await("#verdict.bad", "The venue is halted, but 1 of 400 pairs can trade");
        operate(new SetHalted(false));
        operate(new SetFrozen(Long.MAX_VALUE, false));
        operate(new SetFrozen(3, false));
        browser.await("#verdict.good", "^All 9 processes are live$");
        browser.await("#restrictions", "^$");
        browser.await("#holdings", "^(?!.*frozen).*(no account 3|Account 3 had)");
    }

    @Test
    void aPauseOfItsOwnGatewayIsNoOutageOfTheOthers() {
        signIn(cluster.folder.operator());
        browser.await("#verdict", "All 9 processes are live");
        browser.await("#figures", "Requests a second 0");
        cluster.handle.processes().pause(List.of("gateway-0"));
        pass(Duration.ofSeconds(7));
        browser.await("#lost", "does not answer");
        cluster.handle.processes().resume(List.of("gateway-0"));

        browser.await("#verdict", "All 9 processes are live");
        assertThat(browser.text("#changes")).doesNotContainPattern("(funds|matching|settlement|spare)-\\d is down");
    }

    @Test
    void aChangeThatThePageDidNotSeeHappenIsNotDatedWhenItReturns() {
        signIn(cluster.folder.operator());
        browser.await("#verdict", "All 9 processes are live");
        AtomicReference<LocalTime> returned = new AtomicReference<>();
        browser.whileHidden(() -> {
            cluster.handle.processes().kill(List.of("spare-0"));
            pass(Duration.ofSeconds(6));
            returned.set(LocalTime.now(ZoneId.systemDefault()));
        });
        browser.await("#changes", "spare-0 is down");
        LocalTime dated = LocalTime.parse(browser.text("#changes li.down time").substring(0, "00:00:00".length()));
        assertThat(Math.floorMod(returned.get().toSecondOfDay() - dated.toSecondOfDay(), SECONDS_A_DAY))
                .isBetween(2, 60);

        browser.whileFrozen(() -> {
            cluster.handle.processes().kill(List.of("settlement-1"));
            pass(Duration.ofSeconds(6));
        });
        browser.await("#changes", "[0-9:]{8} to [0-9:]{8} ?settlement-1 is down");
    }

    @Test
    void anAnswerThatWaitedInASleepingPageShowsNoRestart() {
        signIn(cluster.folder.operator());
        browser.await("#verdict", "All 9 processes are live");
        browser.run("""
                const real = fetch;
                await new Promise(askedAgain => {
                  let held = false;
                  window.fetch = async (path, options) => {
                    if (!path.startsWith('/console/state')) return real(path, options);
                    if (held) {
                      window.fetch = real;
                      askedAgain();
                      return real(path, options);
                    }
                    held = true;
                    const text = await (await real(path, options)).text();
                    await new Promise(wake => setTimeout(wake, 6000));
                    return new Response(text);
                  };
                });
                """);

        assertThat(browser.text("#changes")).doesNotContain("has restarted");
    }

    @Test
    void followsFailuresAndRecovery() {
        signIn(cluster.folder.operator());
        browser.await("#verdict", "All 9 processes are live");
        browser.await("[data-process=matching-0]", "2 shards live lag .*s disk .*iB snapshot age .*s");
        String leader = browser.text(".card:has(.tag) b");
        cluster.handle.processes().kill(List.of(leader));
        browser.await("#verdict", "Trading goes on without " + leader);
        browser.await("#changes", "funds-\\d leads");
        cluster.handle.processes().kill(List.of("matching-0", "matching-1"));
        browser.await("#verdict", "Orders are refused on 2 shards of 2");
        browser.enter("#pair", "ETH-USD");
        browser.await("#market", "^The book of ETH-USD cannot be shown: shard \\d has no live twin.$");
        cluster.handle.processes().kill(List.of("gateway-0"));
        browser.await("#lost", "does not answer. What is shown is from");
        cluster.succeed("up");
        browser.await("#verdict", "All 9 processes are live");
        assertThat(browser.text("#lost")).isEmpty();
        assertThat(browser.text("#changes")).contains(leader + " is down", leader + " is live");
    }

    @Test
    void theVerdictCountsOnlyShardsWithPairsAndHidesNoHalt() {
        assertThat(browser.run("""
                const {verdict} = await import('/console/health.js');
                const [live, down] = ['live', 'down'].map(state => ({twins: [{state}]}));
                return verdict({
                  processes: [{name: 'spare-0', state: 'down'}, {name: 'matching-0', state: 'live', uptime_ms: 1}],
                  shards: [live, down], settlement: live, transfers: live, pairs: [{shard: 0, state: 'open'}, {shard: 0, state: 'halted'}],
                })[1];
                """)).isEqualTo("Only 1 of 2 pairs can trade. Trading goes on without spare-0");
    }

    @Test
    void theVerdictSaysThatNothingIsSettledWithoutTheTransferLane() {
        assertThat(browser.run("""
                const {verdict} = await import('/console/health.js');
                const [live, down] = ['live', 'down'].map(state => ({twins: [{state}]}));
                return verdict({
                  processes: [{name: 'matching-1', state: 'down'}, {name: 'matching-0', state: 'live', uptime_ms: 1}],
                  shards: [live], settlement: live, transfers: down, pairs: [{shard: 0, state: 'open'}],
                })[1];
                """)).isEqualTo("Trading goes on, but nothing is being settled");
    }

    @Test
    void theVerdictIsRedIfAnAssetIsOffByOneUnit() {
        assertThat(browser.run("""
                const {verdict} = await import('/console/health.js');
                const live = {twins: [{state: 'live'}]};
                return verdict({
                  processes: [{name: 'matching-0', state: 'live', uptime_ms: 1}],
                  shards: [live], settlement: live, transfers: live, pairs: [{shard: 0, state: 'open'}],
                  assets: [{held: '5', net_deposits: '5'}, {held: '92233720368.54775806', net_deposits: '92233720368.54775807'}],
                }).join();
                """)).isEqualTo("bad,The assets do not add up");
    }

    @Test
    void ratesAndPercentilesComeFromTheRiseOfTotals() {
        assertThat(browser.run("""
                const {ratesBetween} = await import('/console/rates.js');
                const gateway = (name, uptime_ms, requests, fast, slow) => ({name, uptime_ms, requests,
                  latency: [{up_to_us: 1000, count: fast}, {up_to_us: 3000, count: slow}, {count: 0}]});
                const rates = ratesBetween(
                  {asked_ms: 1000, processes: [gateway('a', 50, 100, 500, 0), gateway('restarted', 9000, 7000, 900, 900)],
                    shards: [{requests: 10, trades: 1}, {}], settlement: {trades: 1}},
                  {asked_ms: 3000, processes: [gateway('a', 2050, 300, 540, 0), gateway('restarted', 700, 40, 10, 50)],
                    shards: [{requests: 210, trades: 21}, {requests: 1e9, trades: 1e6}], settlement: {}});
                return [rates.sent, rates.matched, rates.trades, String(rates.settled), rates.p50, rates.p99].join(' ');
                """)).isEqualTo("120 100 10 null 1000 2960");
    }

    @Test
    void aRateThatNoProcessGaveIsUnknownAndNotZero() {
        assertThat(browser.run("""
                const {ratesBetween} = await import('/console/rates.js');
                const state = (asked_ms, shard) => ({asked_ms, processes: [{role: 'funds'}], shards: [shard], settlement: {}});
                const rates = ratesBetween(state(1000, {requests: 10, trades: 1}), state(2000, {}));
                return [rates.sent, rates.matched, rates.trades, rates.refused].map(String).join(' ');
                """)).isEqualTo("null null null null");
    }

    private static void pass(Duration time) {
        long until = System.nanoTime() + time.toNanos();
        TestCluster.await(() -> System.nanoTime() - until > 0);
    }

    private void signIn(Credential key) {
        browser.await("#sign-in", "Sign in");
        browser.run("document.getElementById('key-id').value = '" + key.id() + "'");
        browser.enter("#key-secret", key.secret());
    }

    private void operate(Operation operation) {
        try (BlockingClient client = connect()) {
            client.operate(operation);
        }
    }

    private void setEveryPair(PairState state) {
        try (BlockingClient client = connect()) {
            client.markets().listing().pairs().forEach(pair -> client.operate(new SetPairState(pair.id(), state)));
        }
    }

    private BlockingClient connect() {
        return BlockingClient.connect(
                cluster.folder.clientOptions(cluster.folder.operator(), 0), Duration.ofMinutes(1), _ -> {});
    }
}
