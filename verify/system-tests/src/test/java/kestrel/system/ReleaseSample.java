package kestrel.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import kestrel.cli.Invocation;
import kestrel.cli.input.OrderFile;
import kestrel.client.BlockingClient;
import kestrel.client.ClientOptions;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.Credential;
import kestrel.cluster.LocalProcesses;
import kestrel.protocol.client.Accounts;
import kestrel.system.apis.FixPeer;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Writes a sample of every stored format, for {@link ReleasedFoldersTest} to open in later releases.
 * {@code keep-release-sample} runs it inside a release's own source, so it may use only what that release had.
 */
class ReleaseSample {
    static final Path FOLDER = Path.of("src/test/resources/releases");
    static final String EXPECTED = ".expected";
    static final String DEPOSITS = "deposits.csv";

    /** The account of the FIX session and of the checkpoint. It has the best bid on BTC-USD. */
    static final long BIDDER = 21;

    static final String BID = "best-bid";

    /** A pair that last traded at 100, with a collar of 5% and an offer at 200. */
    static final String COLLARED = "COLLARED";

    /** Holds the custodian's key. Samples from before 0.3.0 have none, and no collar. */
    static final String BANK = "bank";

    /** Starts the names of the pairs whose orders are all levels of ladders. */
    static final String QUOTED = "QUOTED";

    /**
     * Pairs with this prefix and the numbers 1 and 2 are in an auction, whose uncross will fill a quote, trip its maker's
     * protection and trigger a stop. Samples from before 0.7.0 have none.
     */
    static final String AUCTIONED = "CALL";

    static final String QUOTER = "16";

    /** More than one entry of a shard's log holds. */
    private static final int SWEPT_ORDERS = 4500;

    private static final List<String> LISTINGS = List.of(
            "trades",
            "balances",
            "orders",
            "operations",
            "key list",
            "asset list",
            "pair list",
            "account frozen",
            "venue show",
            "fees list",
            "account list",
            "orders --stop-prices",
            "orders --closed --account=16",
            "statement --account=3");

    /** Small limits, so that the folder has snapshots, trimmed logs and an archive. */
    private static final String SHAPE = "--shards=2 --matching=2 --gateways=1 --set=funds_segment_bytes=16384"
            + " --set=segment_bytes=8192 --set=snapshot_replay_bytes=16384 --set=snapshot_pinned_bytes=32768"
            + " --set=resume_grace_ms=0";

    @TempDir
    Path work = Path.of("");

    static FixPeer fixPeer(ClusterFolder folder) {
        return new FixPeer(folder, Credential.readPrivate(folder.keyFile("bidder")), "FIRM", "KESTREL");
    }

    static ClientOptions watcher(ClusterFolder folder) {
        return folder.clientOptions(folder.trader(), 0).accounts(Accounts.range(BIDDER, BIDDER));
    }

    /** Sends the one custody deposit, and returns the answer's body. */
    static String wire(ClusterFolder folder) throws IOException, InterruptedException {
        Credential key = Credential.readPrivate(folder.keyFile(BANK));
        var address =
                Objects.requireNonNull(folder.member("gateway-0").endpoints().http());
        HttpRequest request = HttpRequest.newBuilder(URI.create(folder.url(address) + "/v1/deposits"))
                .header("Authorization", "Bearer " + key.id() + ":" + key.secret())
                .POST(HttpRequest.BodyPublishers.ofString("""
                        {"reference": "wire-1", "account": 3, "asset": "USD", "amount": "250.5"}"""))
                .build();
        try (HttpClient http = HttpClient.newHttpClient()) {
            return http.send(request, HttpResponse.BodyHandlers.ofString()).body();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void write(boolean killed, @TempDir Path aside) throws IOException, InterruptedException {
        String release = Objects.requireNonNull(System.getProperty("release"), "-Drelease");
        Path zip = FOLDER.resolve(release + (killed ? "-killed" : "") + ".zip");
        Path cluster = work.resolve("cluster");
        assertThat(zip).doesNotExist();
        Path pairs = Files.writeString(work.resolve("pairs.csv"), """
                pair,base,quote,tick_size,lot_size,maker_fee_bps,taker_fee_bps
                BTC-USD,BTC,USD,1,0.01,1,4
                ETH-USD,ETH,USD,1,0.01,1,4
                """);
        try {
            run("up " + SHAPE + " --pairs=" + pairs);
            fund();
            // Once for the snapshots, and once for the ends of the logs.
            ClusterFolder folder = ClusterFolder.open(cluster);
            useEveryRecord(1);
            useCustodyAndCollars(folder);
            run("backup");
            trade();
            useEveryRecord(2);
            LocalProcesses processes = new LocalProcesses(folder);
            if (killed) {
                processes.kill(List.of("settlement-0", "settlement-1", "funds-2"));
            }
            sweep();
            // Last, since these shards keep no log for clients that resume.
            leaveSessions(folder);
            if (killed) {
                processes.kill(folder.names());
                copy(cluster, aside.resolve("cluster"));
                // What is expected is what the release itself recovers.
                run("up");
            }
            for (String listing : LISTINGS) {
                Files.writeString(work.resolve(listing + EXPECTED), run(listing));
            }
            run("backup --to=" + work.resolve("backup"));
            if (!killed) {
                // This folder has logged the backup too.
                Files.writeString(work.resolve("operations" + EXPECTED), run("operations"));
            }
        } finally {
            run("down");
        }
        if (killed) {
            ClusterFolder.deleteTree(cluster);
            copy(aside.resolve("cluster"), cluster);
        }
        ClusterFolder.deleteTree(cluster.resolve("run"));
        try (FileSystem into = FileSystems.newFileSystem(zip, Map.of("create", true))) {
            copy(work, into.getPath("/"));
        }
    }

    private static void copy(Path from, Path to) throws IOException {
        Files.createDirectories(to);
        try (Stream<Path> files = Files.walk(from)) {
            for (Path file : files.skip(1).toList()) {
                Files.copy(file, to.resolve(from.relativize(file).toString()));
            }
        }
    }

    private void useCustodyAndCollars(ClusterFolder folder) throws IOException, InterruptedException {
        run("key issue " + BANK + " --access=transfer --accounts=all");
        assertThat(wire(folder)).contains("\"repeated\":false");
        run("pair add " + COLLARED + " --base=ETH --quote=USD --tick-size=1 --lot-size=1");
        send("""
                0,28,new,901,#,sell,limit,gtc,200,1,,,,,,,
                0,28,new,902,#,sell,limit,gtc,100,1,,,,,,,
                0,29,new,903,#,buy,limit,gtc,100,1,,,,,,,
                """.replace("#", COLLARED));
        run("pair protect " + COLLARED + " --collar-bps=500 --min-value=10 --max-quantity=50");
        run("pair add DEEP --base=BTC --quote=USD --tick-size=1 --lot-size=0.01");
    }

    private void sweep() throws IOException {
        send(IntStream.rangeClosed(1, SWEPT_ORDERS)
                        .mapToObj("0,28,new,1%04d,DEEP,sell,limit,gtc,100,0.01,,,,,,,\n"::formatted)
                        .collect(Collectors.joining())
                + "0,29,new,904,DEEP,buy,limit,ioc,100,50,,,,,,,\n");
    }

    private void fund() throws IOException {
        String rows = IntStream.rangeClosed(1, 30)
                .mapToObj(account -> "%1$d,USD,1000000\n%1$d,BTC,1000\n%1$d,ETH,1000\n".formatted(account))
                .collect(Collectors.joining("", "account,asset,amount\n", ""));
        run("deposit --batch=first --file=" + Files.writeString(work.resolve(DEPOSITS), rows));
    }

    private void trade() throws IOException {
        send(IntStream.rangeClosed(1, 3000)
                .mapToObj(i -> "%d,%d,new,%d,%s-USD,%s,limit,gtc,%d,0.0%d,,,,,,,\n"
                        .formatted(
                                i * 1000,
                                1 + i * 7 % 20,
                                i,
                                i % 3 == 0 ? "ETH" : "BTC",
                                i % 2 == 0 ? "sell" : "buy",
                                95 + i * 13 % 11,
                                1 + i % 9))
                .collect(Collectors.joining()));
    }

    private void useEveryRecord(int round) throws IOException {
        run("asset add COIN%d --decimals=4".formatted(round));
        run("pair add SPOT%d --base=ETH --quote=USD --tick-size=1 --lot-size=0.1 --taker-fee-bps=9".formatted(round));
        run("pair fees ETH-USD --maker-fee-bps=%d --taker-fee-bps=5".formatted(round + 1));
        run("key issue firm%d --access=trade --accounts=1-5".formatted(round));
        run("key revoke firm" + round);
        run("key cancel-orders firm" + round);
        run("venue halt");
        run("venue open");
        send("""
                0,22,new,#01,SPOT#,sell,limit,gtc,100,5,,,,,true,label#,3600000
                0,22,replace,#02,SPOT#,,,,101,6,#01,,,,,,
                0,23,new,#03,SPOT#,buy,market,,,1,,500,,,,,
                0,23,new,#04,SPOT#,buy,limit,fok,105,1,,,,,true,,
                0,23,new,#05,SPOT#,buy,limit,post_only,90,1,,,3000000000000000,cancel_both,,,
                0,23,new,#06,SPOT#,buy,limit,gtc,90,100000,,,,,,,
                0,24,new,#07,SPOT#,buy,limit,gtc,80,1,,,,,,,
                0,24,new,#08,SPOT#,buy,limit,gtc,81,1,,,,,,,
                0,24,cancel,#09,SPOT#,,,,,,#07,,,,,,
                0,24,mass_cancel,#10,,,,,,,,,,,,,
                """.replace("#", String.valueOf(round)));
        run("reverse --pair=SPOT%d --trade=1".formatted(round));
        run("pair state SPOT%d cancel-only".formatted(round));
        run("account freeze " + (25 + round));
        useQuotesAndAuctions(round);
        Path withdrawals =
                Files.writeString(work.resolve("withdrawals.csv"), "account,asset,amount\n30,USD,1\n30,BTC,5000\n");
        assertThat(invoke("withdraw --batch=out" + round + " --file=" + withdrawals)
                        .out())
                .contains("1 of 2");
        useMakersRecords(round);
    }

    /** Fee classes, firms, a relisting, a delisting, a breaker, quotes, stops and an auction. */
    private void useMakersRecords(int round) throws IOException {
        String pair = AUCTIONED + round;
        run("fees class makers%d --maker-bps=-1 --taker-bps=3".formatted(round));
        run("account set 15-16 --fee-class=makers%1$d --firm=house%1$d".formatted(round));
        run("pair add GONE%d --base=ETH --quote=USD --tick-size=1 --lot-size=1".formatted(round));
        run("pair delist GONE" + round);
        run("pair add " + pair + " --base=ETH --quote=USD --tick-size=5 --lot-size=1 --taker-fee-bps=9");
        sendOn(pair, round, """
                0,16,quote,#0001,@,,,,,,,100:2,105:2,,,
                0,17,new,#0002,@,sell,limit,ioc,100,1,,,,,,
                """);
        run("pair relist " + pair + " --tick-size=1");
        run("pair protect " + pair + " --breaker-bps=5000");
        sendOn(pair, round, """
                0,16,protect,#0003,@,,,,,1,,,,60000,,
                0,16,protect,#0004,@,,,,,,,,,60000,100000,
                0,16,quote,#0005,@,,,,,,,99:2 80:1,110:2,,,
                0,18,new,#0006,@,sell,stop_limit,gtc,90,1,,,,,,99
                0,19,new,#0007,@,buy,limit,gtc,90,1,,,,,,
                """);
        run("pair state " + pair + " auction");
        sendOn(pair, round, "0,17,new,#0008,@,sell,limit,gtc,99,2,,,,,,\n");
    }

    /** Leaves a ladder with a used limit by value, one that was pulled, a breaker's past pause, an uncross and an auction. */
    private void useQuotesAndAuctions(int round) throws IOException {
        String terms = round + " --base=ETH --quote=USD --tick-size=1 --lot-size=0.1";
        run("pair add " + QUOTED + terms);
        run("pair add PAUSED" + terms);
        run("pair protect PAUSED" + round + " --breaker-bps=500 --breaker-window-ms=60000 --breaker-pause-ms=1000");
        run("pair add OPENED" + terms + " --state=auction --reference-price=100");
        run("pair add CALLED" + terms + " --state=auction --reference-price=100");
        run("key issue risk%d --access=risk --accounts=1-5".formatted(round));
        send(",bids,asks,window_ms,value", """
                0,25,protect,#11,QUOTED#,,,,,,,,,1000,5000
                0,25,quote,#12,QUOTED#,,,,,,,99:2 98:3,101:2 103:3,,
                0,24,protect,#13,QUOTED#,,,,,1,,,,1000,
                0,24,quote,#14,QUOTED#,,,,,,,97:2,102:2 104:3,,
                0,29,new,#15,QUOTED#,buy,limit,ioc,102,3.5,,,,,
                0,28,new,#16,PAUSED#,sell,limit,gtc,100,1,,,,,
                0,28,new,#17,PAUSED#,sell,limit,gtc,120,1,,,,,
                0,29,new,#18,PAUSED#,buy,limit,gtc,100,1,,,,,
                0,29,new,#19,PAUSED#,buy,limit,gtc,120,1,,,,,
                0,28,new,#20,OPENED#,sell,limit,gtc,99,2,,,,,
                0,29,new,#21,OPENED#,buy,limit,gtc,101,1,,,,,
                0,28,new,#22,CALLED#,sell,limit,gtc,99,2,,,,,
                0,29,new,#23,CALLED#,buy,limit,gtc,101,1,,,,,
                """.replace("#", String.valueOf(round)));
        run("pair state OPENED%d open".formatted(round));
        TestCluster.await(() -> run("trades")
                        .lines()
                        .filter(row -> row.contains("PAUSED" + round))
                        .count()
                == 2);
    }

    private void leaveSessions(ClusterFolder folder) throws IOException {
        run("key issue bidder --access=trade --accounts=" + BIDDER);
        try (FixPeer peer = fixPeer(folder).logOn(0, "")) {
            peer.send("35=D|11=" + BID + "|55=BTC-USD|54=1|40=2|38=100|44=200").expect("34=2|150=0");
        }
        try (BlockingClient client = BlockingClient.connect(watcher(folder), Duration.ofMinutes(1), _ -> {})) {
            client.sync();
            Files.write(work.resolve("checkpoint"), client.checkpoint().toBytes());
        }
    }

    private void sendOn(String pair, int round, String rows) throws IOException {
        send(",bids,asks,window_ms,value,stop_price", rows.replace("@", pair).replace("#", String.valueOf(round)));
    }

    private void send(String rows) throws IOException {
        send(",max_spend,expires_us,self_trade,once,text_id,cancel_on_disconnect_ms", rows);
    }

    private void send(String moreColumns, String rows) throws IOException {
        String header = OrderFile.COLUMNS + moreColumns + "\n";
        Path orders = Files.writeString(work.resolve("orders.csv"), header + rows);
        run("send --file=" + orders);
        Files.delete(orders);
    }

    private String run(String line) {
        return invoke(line).output();
    }

    private Invocation invoke(String line) {
        return Invocation.ofLine(line + " --dir=" + work.resolve("cluster"));
    }
}
