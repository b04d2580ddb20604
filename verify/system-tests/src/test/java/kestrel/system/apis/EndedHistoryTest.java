package kestrel.system.apis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import kestrel.cli.Invocation;
import kestrel.client.BlockingClient;
import kestrel.client.Checkpoint;
import kestrel.client.ClientException;
import kestrel.client.ClientOptions;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.Credential;
import kestrel.cluster.LocalProcesses;
import kestrel.log.Block;
import kestrel.log.Cursor;
import kestrel.log.Folder;
import kestrel.log.Segments;
import kestrel.protocol.Pair;
import kestrel.protocol.Request;
import kestrel.protocol.client.ReportCursor;
import kestrel.runtime.FolderDisk;
import kestrel.system.RunbookFixture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Whatever ends a history, nobody takes what follows for its continuation. */
@Timeout(900)
class EndedHistoryTest extends RunbookFixture {
    private static final String SHAPE = " --shards 2 --matching 2 --gateways 1";
    private static final String BID =
            "{'account':2,'client_order_id':900,'pair':'BTC-USD','side':'buy','price':'50','quantity':'1'}";

    @Test
    void aRestoredVenueWaitsForAnOperatorAndEndsAllThatCameBefore() throws IOException, InterruptedException {
        Path old = start("");
        trade(old, 0, 1);
        send(old, "0,1,new,500,BTC-USD,sell,limit,gtc,200,1,\n");
        succeed("pair state ETH-USD halted", old);
        FixPeer known = fixPeer(old, "KNOWN").logOn(0, "");
        succeed("backup --to " + files.resolve("backup"), old);
        trade(old, 1, 4);
        succeed("account freeze 3", old);
        List<String> trades = rows("trades", old);
        Checkpoint checkpoint;
        try (BlockingClient client = connect(options(old))) {
            checkpoint = client.checkpoint();
        }
        String cursor;
        try (WebClient web = web(old)) {
            cursor = web.stream("").cursor;
        }
        FixPeer later = fixPeer(old, "LATER").logOn(0, "");
        succeed("down", old);

        Path whole = restore("whole", "");
        assertThat(rows("trades", whole)).isEqualTo(trades).allMatch(row -> row.startsWith("BTC-USD,"));
        assertThat(rows("account frozen", whole)).containsExactly("3");
        assertThat(rows("orders", whole)).isEmpty();
        String history = rows("venue show", whole).getFirst().split(",", -1)[1];
        assertThat(history).matches("[0-9]{15}");
        Path bank = files.resolve("bank.toml");
        succeed("key issue bank --access transfer --accounts all --out " + bank, whole);
        succeed("withdraw --batch undone --file " + transfers("2,USD,1"), whole);
        String withdrawal = "withdraw --key " + bank + " --batch out --file " + transfers("2,USD,1");
        assertThat(run(withdrawal, whole).err()).contains("venue_halted");
        assertEnded(options(whole).resume(checkpoint));
        assertEnded(options(whole).from(checkpoint.cursor()));
        try (WebClient web = web(whole)) {
            web.post("/v1/orders", BID).is(503, "{'error':'pair_halted'}");
            succeed("venue open", whole);
            web.post("/v1/orders?history=0", BID).is(410, "{'error':'history_ended'}");
            for (String list : List.of("fills", "orders/closed")) {
                web.get("/v1/" + list + "?account=2&page=1-0-0").is(410, "{'error':'history_ended'}");
            }
            web.get("/v1/status?account=2&client_order_id=900").is(200, "{'state':'unknown'}");
            web.post("/v1/orders?history=" + history, BID).is(200, "{'event':'accepted'}");
            web.get("/v1/depth?pair=BTC-USD").is(200, "{'history':" + history + "}");
            Jsons.assertHas(web.open("/v1/stream?cursor=" + cursor).next(), "{'error':'history_ended'}");
            assertThat(web.handshake("/v1/market?pairs=BTC-USD&history=0")).isEqualTo(410);
        }
        assertThat(rows("pair list", whole).stream().filter(row -> row.contains("halted")))
                .singleElement()
                .asString()
                .startsWith("ETH-USD");
        succeed(withdrawal, whole);
        trade(whole, 4, 5);
        assertThat(identities(whole)).containsExactly("0:1", "0:2", "0:3", "0:4", history + ":5");
        succeed("audit", whole);
        succeed("down", whole);

        Path bare = restore("bare", " --no-archive");
        succeed("venue open", bare);
        // A restore keeps the ports, so these engines come back as they would by themselves.
        for (FixPeer peer : List.of(known, later)) {
            try (peer) {
                assertThat(peer.tryLogOn(0, ""))
                        .containsEntry(35, "5")
                        .extractingByKey(58)
                        .asString()
                        .startsWith("history_ended");
            }
        }
        trade(bare, 1, 5);
        assertThat(identities(bare)).hasSize(5).startsWith("0:1").doesNotContain("0:2", history + ":5");
        ReportCursor ahead;
        try (BlockingClient client = connect(options(bare))) {
            ahead = client.checkpoint().cursor();
        }
        ahead.advance(0, ahead.position(0) + 1000, 7);
        assertEnded(options(bare).from(ahead));
    }

    @Test
    void fundsLogsThatLoseTheirEndAfterACleanStopAreNotTradedOn() throws IOException {
        Path dir = start("");
        trade(dir, 0, 2);
        succeed("down", dir);
        ClusterFolder folder = ClusterFolder.open(dir);
        List<String> members = List.of("funds-0", "funds-1", "funds-2");
        for (String member : members) {
            copyTree(folder.dataDir(member), files.resolve(member));
        }
        succeed("up", dir);
        trade(dir, 2, 12);
        // Results are written out every two seconds or so, and these are still in memory when the stop comes.
        try (BlockingClient client = connect(options(dir))) {
            Pair pair = client.markets().pair("BTC-USD");
            client.send(new Request().cancel(1, 13, pair.id(), 12), 0);
            client.drain();
            long told = client.checkpoint().cursor().position(pair.shard());
            succeed("down", dir);
            assertThat(Stream.of("matching-0", "matching-1")
                            .map(twin -> new Folder(
                                    new FolderDisk(folder.dataDir(twin)),
                                    "log/shard-" + pair.shard(),
                                    folder.file().id()))
                            .map(log -> new Segments(log)
                                    .scan(Cursor.START, Long.MAX_VALUE, new Block(4096))
                                    .position()))
                    .contains(told);
        }
        for (String member : members) {
            ClusterFolder.deleteTree(folder.dataDir(member));
            copyTree(files.resolve(member), folder.dataDir(member));
        }

        Invocation up = run("up", dir);
        assertThat(up.code()).isOne();
        assertThat(up.err()).contains("been lost");
    }

    @Test
    void aShardWhoseTwinsAreBothEmptyIsNamedWithTheCause() throws IOException {
        Path dir = start(" --set funds_segment_bytes=1024 --set snapshot_interval_ms=200");
        int[] traded = {0};
        while (succeed("status --json", dir).matches("(?s).*\"name\":\"funds-0\",\"live\"[^}]*\"log_start\":0,.*")) {
            trade(dir, traded[0], traded[0] += 5);
        }
        ClusterFolder folder = ClusterFolder.open(dir);
        List<String> holders = List.of("matching-0", "matching-1");
        new LocalProcesses(folder).stop(holders);
        for (String holder : holders) {
            ClusterFolder.deleteTree(folder.dataDir(holder).resolve("log/shard-1"));
            ClusterFolder.deleteTree(folder.dataDir(holder).resolve("snapshots/shard-1"));
        }

        String cause = "shard-1 stays down: the funds-0 log is trimmed";
        assertThat(run("up", dir).err()).contains(cause);
        assertThat(succeed("status", dir)).contains("matching-0: " + cause).doesNotContain("shard-0 stays down");
    }

    private Path start(String settings) throws IOException {
        Path dir = folder("old");
        succeed("up" + SHAPE + settings, dir);
        succeed("deposit --batch in --file " + transfers("1,BTC,10000\n2,USD,10000000\n3,USD,1"), dir);
        return dir;
    }

    private Path restore(String name, String options) {
        Path dir = folder(name);
        succeed("restore --keep-keys trader --from " + files.resolve("backup") + options, dir);
        succeed("up", dir);
        return dir;
    }

    private Path transfers(String rows) throws IOException {
        return Files.writeString(files.resolve("transfers.csv"), "account,asset,amount\n" + rows + "\n");
    }

    private void trade(Path dir, int from, int to) throws IOException {
        send(
                dir,
                IntStream.rangeClosed(from + 1, to)
                        .mapToObj(id -> "0,1,new," + id + ",BTC-USD,sell,limit,gtc,100,1,\n0,2,new," + id
                                + ",BTC-USD,buy,limit,ioc,100,1,\n")
                        .collect(Collectors.joining()));
    }

    /** Each trade's history and number. */
    private static List<String> identities(Path dir) {
        List<List<String>> table = succeed("trades", dir)
                .lines()
                .map(row -> List.of(row.split(",", -1)))
                .toList();
        int history = table.getFirst().indexOf("history");
        return table.stream()
                .skip(1)
                .map(row -> row.get(history) + ":" + row.get(1))
                .toList();
    }

    private static void assertEnded(ClientOptions options) {
        assertThatExceptionOfType(ClientException.class)
                .isThrownBy(() -> {
                    try (BlockingClient client = connect(options)) {
                        client.sync();
                    }
                })
                .withMessageStartingWith("history_ended");
    }

    private static BlockingClient connect(ClientOptions options) {
        return BlockingClient.connect(options, Duration.ofMinutes(1), _ -> {});
    }

    private static ClientOptions options(Path dir) {
        ClusterFolder folder = ClusterFolder.open(dir);
        return folder.clientOptions(folder.trader(), 0);
    }

    private static FixPeer fixPeer(Path dir, String firm) {
        ClusterFolder folder = ClusterFolder.open(dir);
        return new FixPeer(folder, folder.trader(), firm, "KESTREL");
    }

    private static WebClient web(Path dir) {
        ClusterFolder folder = ClusterFolder.open(dir);
        Credential key = folder.trader();
        String url = folder.url(
                Objects.requireNonNull(folder.member("gateway-0").endpoints().http()));
        return new WebClient(URI.create(url), "Bearer " + key.id() + ":" + key.secret(), null);
    }

    private static void copyTree(Path from, Path to) throws IOException {
        try (Stream<Path> tree = Files.walk(from)) {
            for (Path file : tree.toList()) {
                Files.copy(file, to.resolve(from.relativize(file)));
            }
        }
    }

    private static List<String> rows(String command, Path dir) {
        return succeed(command, dir).lines().skip(1).toList();
    }

    private static String succeed(String command, Path dir) {
        return run(command, dir).output();
    }

    private static Invocation run(String command, Path dir) {
        return Invocation.ofLine(command + " --dir " + dir);
    }
}
