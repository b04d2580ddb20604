package kestrel.system.apis;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.math.BigDecimal;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import kestrel.cli.Invocation;
import kestrel.client.BlockingClient;
import kestrel.client.ClientException;
import kestrel.client.Markets;
import kestrel.client.Report;
import kestrel.client.ReportListener;
import kestrel.cluster.Cluster;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.Credential;
import kestrel.cluster.ProcessState;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.client.Accounts;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Makers on each API keep books from their streams alone, and an accountant keeps the ledger from the post-trade feed. */
@Timeout(900)
class MarketMakersTest {
    /** The restore ends the taker's session too, which by default its closing would throw. */
    private static final class Deaf implements ReportListener {
        @Override
        public void onReport(Report report) {}

        @Override
        public void onFailure(ClientException failure) {}
    }

    private static final long JAVA = 1;
    private static final long WEB = 2;
    private static final long FIX = 3;
    private static final long TAKER = 5;
    private static final int FILLS_PER_STAGE = 150;

    @TempDir
    Path files = Path.of("");

    private final List<Path> clusters = new ArrayList<>();
    private final Map<Long, MarketMaker> makers = new TreeMap<>();
    private final List<JsonNode> records = new ArrayList<>();
    private long lastId;

    @AfterEach
    void stopClusters() {
        clusters.stream().filter(ClusterFolder::exists).forEach(dir -> Invocation.ofLine("down --dir " + dir));
    }

    @Test
    void theirBooksEqualTheLedgersThroughKillsAndReversalsAndARestoreEndsThemAtOnce() throws Exception {
        clusters.add(files.resolve("venue"));
        command("up --partitions 2 --shards 2 --matching 2");
        ClusterFolder folder = ClusterFolder.open(clusters.getLast());
        try (Cluster cluster = new Cluster(folder);
                WebClient first = web(folder, 0);
                WebClient second = web(folder, 1);
                BlockingClient taker = BlockingClient.connect(
                        folder.clientOptions(folder.trader(), 1).accounts(Accounts.none()),
                        TestVenue.PATIENCE,
                        new Deaf());
                FixMaker fix = new FixMaker(folder, FIX)) {
            makers.put(JAVA, new JavaMaker(() -> folder.clientOptions(folder.trader(), 0), JAVA, taker.markets()));
            makers.put(WEB, new WebMaker(List.of(first, second), WEB));
            makers.put(FIX, fix);
            ResumingSocket feed = new ResumingSocket(
                    List.of(first, second),
                    "/v1/post-trade?since=0",
                    message -> message.path("records").forEach(records::add));
            fund(fix);

            for (String victim : List.of("gateway-0", leader(cluster), "matching-0", "gateway-1", "settlement-0")) {
                CompletableFuture<?> killed =
                        CompletableFuture.runAsync(() -> cluster.processes().kill(List.of(victim)));
                while (!killed.isDone()) {
                    round(taker, feed);
                }
                trade(taker, feed);
                restart(JAVA);
                cluster.up(TestVenue.PATIENCE);
            }
            Map<Long, List<Long>> reversed = reverseWhileEachIsAway(taker);
            trade(taker, feed);
            assertBooks(taker, reversed);
            assertFeed(feed, reversed);
            command("audit");

            command("backup --to " + files.resolve("backup"));
            trade(taker, feed);
            command("down");
            clusters.add(files.resolve("restored"));
            command("restore --keep-keys trader --no-archive --from " + files.resolve("backup"));
            command("up");
            for (MarketMaker maker : makers.values()) {
                assertThat(maker.awaitEnd()).startsWith("history_ended");
            }
            first.get("/v1/ledger?cursor=" + feed.cursor()).is(410, "{'error':'history_ended'}");
        } finally {
            Stream.ofNullable(makers.get(JAVA)).forEach(MarketMaker::stop);
        }
    }

    /** The makers are connected first, so their opening balances come by their streams too. */
    private void fund(FixMaker fix) throws IOException, InterruptedException {
        for (MarketMaker maker : makers.values()) {
            maker.start();
            maker.catchUp();
        }
        String rows = LongStream.of(JAVA, WEB, FIX, TAKER)
                .mapToObj(account -> account + ",BTC,100000\n" + account + ",USD,10000000\n")
                .collect(Collectors.joining());
        command("deposit --batch first --file "
                + Files.writeString(files.resolve("deposits.csv"), "account,asset,amount\n" + rows));
        fix.books().move("BTC", new BigDecimal(100_000));
        fix.books().move("USD", new BigDecimal(10_000_000));
    }

    /** Until every maker has had more fills. */
    private void trade(BlockingClient taker, ResumingSocket feed) throws InterruptedException {
        for (MarketMaker maker : makers.values()) {
            int wanted = maker.books().fills() + FILLS_PER_STAGE;
            while (maker.books().fills() < wanted) {
                round(taker, feed);
            }
        }
    }

    private void round(BlockingClient taker, ResumingSocket feed) throws InterruptedException {
        for (MarketMaker maker : makers.values()) {
            maker.quote(++lastId, Side.BUY, "99");
            maker.quote(++lastId, Side.SELL, "101");
        }
        take(taker);
        feed.poll();
        Thread.sleep(2);
    }

    private void take(BlockingClient taker) {
        Markets markets = taker.markets();
        int pair = markets.pair(MarketMaker.PAIR).id();
        for (Side side : Side.values()) {
            taker.send(
                    new Request()
                            .limit(
                                    TAKER,
                                    ++lastId,
                                    pair,
                                    side,
                                    TimeInForce.IOC,
                                    markets.ticks(pair, side == Side.BUY ? "101" : "99"),
                                    markets.lots(pair, "0.025")),
                    0);
        }
    }

    /** Each misses both a fill and its reversal. The taker is in the partition of two of them, and the fee account in the third's. */
    private Map<Long, List<Long>> reverseWhileEachIsAway(BlockingClient taker) throws InterruptedException {
        Map<Long, List<Long>> reversed = new TreeMap<>();
        for (Map.Entry<Long, MarketMaker> each : makers.entrySet()) {
            MarketMaker maker = each.getValue();
            maker.catchUp();
            maker.quote(++lastId, Side.BUY, "100");
            maker.catchUp();
            maker.stop();
            take(taker);
            taker.drain();
            long tradeSeq = taker.fills(each.getKey(), 10).stream()
                    .filter(fill -> fill.price() == taker.markets().ticks(fill.pair(), "100"))
                    .findFirst()
                    .orElseThrow()
                    .tradeSeq();
            command("reverse --pair " + MarketMaker.PAIR + " --trade " + tradeSeq);
            reversed.put(each.getKey(), List.of(tradeSeq));
            maker.start();
        }
        return reversed;
    }

    private void assertBooks(BlockingClient taker, Map<Long, List<Long>> reversed) throws InterruptedException {
        taker.drain();
        for (Map.Entry<Long, MarketMaker> each : makers.entrySet()) {
            each.getValue().catchUp();
            Map<String, BigDecimal> closing = new TreeMap<>();
            rows("statement --account " + each.getKey()).stream()
                    .filter(row -> row[1].equals("closing"))
                    .forEach(row -> closing.put(row[2], new BigDecimal(row[4])));
            Map<Long, Long> times = new TreeMap<>();
            rows("trades").stream()
                    .filter(row -> Long.parseLong(row[2]) == each.getKey())
                    .forEach(row -> times.put(Long.parseLong(row[1]), Long.parseLong(row[8])));
            each.getValue()
                    .books()
                    .assertEqualTo(
                            closing,
                            times,
                            each.getKey() == FIX ? 1000 : 1,
                            requireNonNull(reversed.get(each.getKey())));
        }
    }

    private void assertFeed(ResumingSocket feed, Map<Long, List<Long>> reversed) throws InterruptedException {
        List<String> trades =
                rows("trades").stream().map(row -> row[1] + "@" + row[8]).toList();
        TestVenue.await(() -> {
            feed.poll();
            return ofType("trade").count() >= trades.size();
        });
        assertThat(ofType("trade").map(record -> record.get("trade_seq") + "@" + record.get("time_us")))
                .isEqualTo(trades);
        assertThat(ofType("deposit")).hasSize(8);
        assertThat(ofType("reversal")
                        .map(record -> List.of(record.required("trade_seq").asLong())))
                .containsExactlyElementsOf(reversed.values());
    }

    private Stream<JsonNode> ofType(String type) {
        return records.stream()
                .filter(record -> record.required("type").asString().equals(type));
    }

    private void restart(long account) {
        MarketMaker maker = requireNonNull(makers.get(account));
        maker.stop();
        maker.start();
    }

    private List<String[]> rows(String line) {
        return command(line).lines().skip(1).map(row -> row.split(",", -1)).toList();
    }

    private String command(String line) {
        return Invocation.ofLine(line + " --dir " + clusters.getLast()).output();
    }

    private static String leader(Cluster cluster) {
        return cluster.status().stream()
                .filter(ProcessState::isLeader)
                .toList()
                .getLast()
                .name();
    }

    private static WebClient web(ClusterFolder folder, int gateway) {
        Credential key = folder.trader();
        return new WebClient(
                URI.create(folder.url(requireNonNull(
                        folder.member("gateway-" + gateway).endpoints().http()))),
                "Bearer " + key.id() + ":" + key.secret(),
                null);
    }
}
