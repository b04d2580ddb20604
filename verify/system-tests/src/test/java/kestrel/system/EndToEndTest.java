package kestrel.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import kestrel.cli.Invocation;
import kestrel.cli.input.OrderFile;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.LocalProcesses;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The commands against real processes. A failed test leaves its folder, with each process's output. */
@Timeout(600)
class EndToEndTest {
    private static final String ORDERS = OrderFile.COLUMNS + "\n";

    private final Path scratch;
    private final Path dir;

    EndToEndTest(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path scratch) {
        this.scratch = scratch;
        dir = scratch.resolve("cluster");
    }

    @AfterEach
    void killCluster() {
        if (ClusterFolder.exists(dir)) {
            ClusterFolder folder = ClusterFolder.open(dir);
            new LocalProcesses(folder).kill(folder.names());
        }
    }

    @Test
    void balancesAndOrdersSurviveKillingEveryProcess() throws IOException {
        upAndFund();
        assertThat(send("""
                        0,1,new,1,X-USD,sell,limit,gtc,10.5,10,
                        0,1,new,2,X-USD,sell,limit,gtc,10.25,1,
                        0,1,new,3,X-USD,sell,limit,gtc,11,1000,
                        """))
                .containsExactlyInAnyOrder(
                        "1,1,accepted,,X-USD,,sell,10.5,10,,,,10,,,,,,",
                        "1,1,resting,,X-USD,1,sell,10.5,10,,,,,,,,,,100",
                        "1,2,rejected,off_tick,X-USD,,sell,,1,,,,,,,,,,",
                        "1,3,rejected,insufficient_funds,X-USD,,sell,11,1000,,,,,,,,,,");
        // The maker's fill belongs in this file's reports too, though its account is on another connection.
        assertThat(send("0,2,new,1,X-USD,buy,limit,ioc,11,4,\n", "--connections=2"))
                .containsExactlyInAnyOrder(
                        "2,1,accepted,,X-USD,,buy,11,4,,,,44,,,,,,",
                        "2,1,fill,,X-USD,2,buy,10.5,4,1,taker,0.04,,0,,,,0,",
                        "1,1,fill,,X-USD,2,sell,10.5,4,1,maker,0,,0,,,,0,",
                        "2,1,done,filled,X-USD,2,buy,,,,,,,,,,,,");
        List<String> balances = balances();
        assertThat(balances).contains("1,X,96,90,6", "1,USD,42,42,0", "2,USD,958,958,0", "2,X,3.96,3.96,0");
        assertThat(balances).contains("0,X,0.04,0.04,0");
        String orders = succeed("orders");
        assertThat(orders).isEqualTo("account,client_order_id,pair,side,price,quantity\n1,1,X-USD,sell,10.5,6\n");

        killCluster();
        assertThat(processes())
                .allSatisfy(
                        process -> assertThat(process.get("state").asString()).isEqualTo("down"));
        ClusterFolder.deleteTree(dir.resolve("data/matching-0"));
        succeed("up");
        assertThat(balances()).containsExactlyInAnyOrderElementsOf(balances);
        assertThat(succeed("orders")).isEqualTo(orders);
        assertThat(send("0,2,new,2,X-USD,buy,limit,ioc,11,1,\n"))
                .contains("2,2,fill,,X-USD,3,buy,10.5,1,2,taker,0.01,,0,,,,0,");

        assertThat(run("node", "funds-0").err()).contains("is held by another process");
        succeed("down");
        assertThat(processes())
                .allSatisfy(process -> assertThat(process.get("pid").isNull()).isTrue());
    }

    @Test
    void moneyMovesOnceAndBadFilesMoveNone() throws IOException {
        Path deposits = upAndFund("--partitions=2");
        List<String> funded = balances();
        succeed("deposit", "--file=" + deposits, "--batch=first");
        Path more = file("account,asset,amount\n1,X,1\n2,USD,5000\n");
        assertThat(run("deposit", "--file=" + more, "--batch=first").err()).contains("other contents");
        Invocation bad = run("deposit", "--file=" + file("account,asset,amount\n1,X,1\n2,X,one\n"), "--batch=bad");
        assertThat(bad.code()).isEqualTo(1);
        assertThat(bad.err()).hasLineCount(1).contains("line 3, column 3");
        Path badOrders = file(ORDERS + "0,1,new,1,X-USD,sell,limit,gtc,10,1,\n0,1,amend,2,X-USD,,,,,,1\n");
        assertThat(run("send", "--file=" + badOrders).err()).contains("line 3, column 3");
        assertThat(balances()).isEqualTo(funded);

        for (int attempt = 0; attempt < 2; attempt++) {
            Invocation partly = run("withdraw", "--file=" + more, "--batch=out");
            assertThat(partly.code()).isEqualTo(1);
            assertThat(partly.err()).contains("line 3: insufficient_funds");
            assertThat(balances()).contains("1,X,99,99,0", "2,USD,1000,1000,0");
        }
        Path manyShort = file("account,asset,amount\n" + "2,USD,5000\n".repeat(1200));
        assertThat(run("withdraw", "--file=" + manyShort, "--batch=short").err().lines())
                .filteredOn(line -> line.endsWith(": insufficient_funds"))
                .hasSize(1200);
    }

    @Test
    void aRefusedOrderIsRetriedUnlessItWasCancelled() throws IOException, InterruptedException {
        upAndFund("--set=failure_timeout_ms=1000");
        LocalProcesses processes = new LocalProcesses(ClusterFolder.open(dir));
        List<String> twins = processes().stream()
                .filter(process -> process.get("shards").valueStream().anyMatch(shard -> shard.asInt() == 0))
                .map(process -> process.get("name").asString())
                .toList();
        assertThat(twins).hasSize(2);
        processes.kill(twins);
        // Until funds has noticed, it accepts orders, and they wait. Each probe gives up either way.
        Path reports = scratch.resolve("reports.csv");
        for (int id = 100; !Files.exists(reports) || !Files.readString(reports).contains("refused"); id++) {
            Path probe = file(ORDERS + "0,2,new," + id + ",X-USD,buy,limit,ioc,1,1,\n");
            assertThat(run("send", "--file=" + probe, "--reports=" + reports, "--timeout=2")
                            .err())
                    .contains("gave up");
        }
        Files.delete(reports);

        Path orders = file(ORDERS + """
                0,1,new,1,X-USD,sell,limit,gtc,10,1,
                0,1,new,2,X-USD,sell,limit,gtc,10,1,
                0,1,cancel,3,X-USD,,,,,,2
                """);
        CompletableFuture<String> sending =
                CompletableFuture.supplyAsync(() -> succeed("send", "--file=" + orders, "--reports=" + reports));
        while (!sending.isDone()
                && !(Files.exists(reports) && Files.readString(reports).contains(",1,2,refused"))) {
            Thread.sleep(20);
        }
        twins.forEach(processes::start);
        sending.join();
        assertThat(Files.readString(reports))
                .contains(",1,1,refused,shard_recovering", ",1,1,resting", ",1,3,done,too_late")
                .doesNotContain(",1,2,accepted");
    }

    @Test
    void aFileOutlastsAWrongAccountsTimerAndAShardThatItDoesNotUse() throws IOException {
        Path pairs = file("pair,base,quote,tick_size,lot_size\nX-USD,X,USD,1,1\nY-USD,Y,USD,1,1\n");
        succeed("up", "--pairs=" + pairs, "--shards=2", "--set=funds_segment_bytes=1048576");
        succeed("deposit", "--file=" + file("account,asset,amount\n1,X,100\n2,USD,1000\n"), "--batch=first");
        Path reports = scratch.resolve("reports.csv");
        Path guarded = file(OrderFile.COLUMNS + ",cancel_on_disconnect_ms\n" + """
                0,44,new,1,X-USD,sell,limit,gtc,10,1,,5000
                0,1,new,1,X-USD,sell,limit,gtc,10,1,,
                """);
        succeed("send", "--file=" + guarded, "--reports=" + reports);
        assertThat(Files.readString(reports)).contains(",44,1,rejected,unknown_account", ",1,1,resting");

        new LocalProcesses(ClusterFolder.open(dir))
                .kill(processes().stream()
                        .filter(process -> process.get("shards").valueStream().anyMatch(shard -> shard.asInt() == 1))
                        .map(process -> process.get("name").asString())
                        .toList());
        Path cancel = file(ORDERS + "0,2,cancel,9,Y-USD,,,,,,8\n");
        do {
            assertThat(run("send", "--file=" + cancel, "--reports=" + reports, "--timeout=2")
                            .err())
                    .contains("gave up");
        } while (!Files.readString(reports).contains(",2,9,accepted"));

        assertThat(send("0,2,new,1,X-USD,buy,limit,ioc,10,1,\n", "--connections=2"))
                .anyMatch(line -> line.startsWith("1,1,fill"));
    }

    @Test
    void aPortInUseGetsOneLineAndCreatesNothing() throws IOException {
        try (ServerSocket taken = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            Invocation result = run("up", "--base-port=" + taken.getLocalPort());
            assertThat(result.code()).isEqualTo(1);
            assertThat(result.err()).hasLineCount(1).contains("port " + taken.getLocalPort() + " is in use");
        }
        assertThat(dir).doesNotExist();
    }

    @Test
    void aLadderAndTheCountOfItsProtectionSurviveKillingEveryProcess() throws IOException {
        upAndFund();
        assertThat(sendUnder(OrderFile.COLUMNS + ",bids,asks,window_ms\n", """
        0,1,protect,1,X-USD,,,,,3,,,,60000
        0,1,quote,2,X-USD,,,,,,,,10.25:2,
        0,1,quote,3,X-USD,,,,,,,,11:2 10.5:2 12:2,
        """))
                .contains(
                        "1,2,done,off_tick,X-USD,2,,,,,,,,,,,,,",
                        "1,3,accepted,,X-USD,,,,,,,,0,,,,6,,",
                        "1,3,resting,,X-USD,3,sell,10.5,2,,,,,,,10.5,,,300");
        send("0,2,new,1,X-USD,buy,limit,ioc,11,2,\n");

        killCluster();
        succeed("up");

        assertThat(succeed("orders")).endsWith("quantity\n1,3,X-USD,sell,11,2\n1,3,X-USD,sell,12,2\n");
        assertThat(send("0,1,cancel,4,X-USD,,,,,,3\n0,2,new,2,X-USD,buy,limit,ioc,12,4,\n"))
                .contains(
                        "1,0,pulled,,X-USD,7,,,,,,,,,protection,,,,",
                        "1,3,done,cancelled,X-USD,7,sell,12,,,,,,,protection,12,,,");
        assertThat(succeed("history", "--account=1", "--order=3"))
                .contains(
                        ",quote,,X-USD,3,3,sell,,12,2,",
                        ",done,filled,X-USD,6,3,sell,,11,",
                        ",done,cancelled,X-USD,7,3,sell,,12,");
        assertThat(balances()).contains("1,X,96,96,0");
        succeed("audit");
    }

    @Test
    void aQuoteSharesTheRejectionOfItsProtect() throws IOException {
        upAndFund();

        assertThat(sendUnder(OrderFile.COLUMNS + ",bids,asks,window_ms\n", """
        0,1,protect,1,X-USD,,,,,2.5,,,,60000
        0,1,quote,2,X-USD,,,,,,,,11:2,
        0,1,protect,3,X-USD,,,,,3,,,,60001
        0,1,quote,4,X-USD,,,,,,,,11:2,
        """))
                .contains("1,2,rejected,off_lot,X-USD,,,,,,,,,,,,,,", "1,4,rejected,bad_time,X-USD,,,,,,,,,,,,,,");
        assertThat(succeed("orders")).hasLineCount(1);
    }

    @Test
    void stopsSurviveKillingEveryProcessAndSendWaitsForAllOfACascadeInPieces() throws IOException {
        upAndFund();
        succeed("deposit", "--file=" + file("account,asset,amount\n1,X,1000\n2,USD,10000\n3,X,1\n"), "--batch=more");
        String stops = IntStream.rangeClosed(1, 1000)
                .mapToObj(id -> "0,1,new," + id + ",X-USD,sell,stop_market,,,1,,10\n")
                .collect(Collectors.joining());
        assertThat(sendUnder(OrderFile.COLUMNS + ",stop_price\n", stops + "0,2,new,1,X-USD,buy,limit,gtc,10,1001,,\n"))
                .anyMatch(row -> row.startsWith("1,7,waiting,,X-USD,7,sell,,1,"));

        killCluster();
        succeed("up");

        assertThat(succeed("orders"))
                .isEqualTo(succeed("orders", "--stop-prices"))
                .contains("\n1,7,X-USD,sell,,1,10,stop_market,");
        assertThat(send("0,3,new,1,X-USD,sell,market,,,1,\n", "--connections=2"))
                .filteredOn(row -> row.contains(",fill,"))
                .hasSize(2 * 1001);
        assertThat(succeed("history", "--account=1", "--order=7"))
                .containsSubsequence(
                        ",waiting,,X-USD,7,7,sell,,,1,,,1,,,,10,", ",triggered,,X-USD,1009,", ",fill,,X-USD,1009,");
        succeed("audit");
    }

    private Path upAndFund(String... options) throws IOException {
        Path pairs = file("pair,base,quote,tick_size,lot_size,taker_fee_bps\nX-USD,X,USD,0.5,1,100\n");
        succeed("up", with(options, "--pairs=" + pairs, "--shards=3", "--set=funds_segment_bytes=1048576"));
        Path deposits = file("account,asset,amount\n1,X,100\n2,USD,1000\n");
        succeed("deposit", "--file=" + deposits, "--batch=first");
        return deposits;
    }

    /** The reports, without their times or any refusal by a cluster that has only just started. */
    private List<String> send(String rows, String... options) throws IOException {
        return sendUnder(ORDERS, rows, options);
    }

    private List<String> sendUnder(String header, String rows, String... options) throws IOException {
        Path reports = scratch.resolve("reports.csv");
        String json = succeed("send", with(options, "--file=" + file(header + rows), "--reports=" + reports, "--json"));
        assertThat(JsonMapper.shared().readTree(json).get("sent").asLong())
                .isEqualTo(rows.lines().count());
        return Files.readAllLines(reports).stream()
                .skip(1)
                .filter(line -> !line.contains(",refused,"))
                .map(line -> line.substring(line.indexOf(',') + 1))
                .toList();
    }

    /** Without the unsettled column, which depends on how far settlement has got. */
    private List<String> balances() {
        return succeed("balances")
                .lines()
                .skip(1)
                .map(line -> line.substring(0, line.lastIndexOf(',')))
                .toList();
    }

    private List<JsonNode> processes() {
        return JsonMapper.shared()
                .readTree(succeed("status", "--json"))
                .get("processes")
                .valueStream()
                .toList();
    }

    private String succeed(String command, String... options) {
        return run(command, options).output();
    }

    private Invocation run(String command, String... options) {
        return Invocation.in(dir, command, options);
    }

    private static String[] with(String[] rest, String... first) {
        List<String> all = new ArrayList<>(List.of(first));
        all.addAll(List.of(rest));
        return all.toArray(String[]::new);
    }

    private Path file(String text) throws IOException {
        return Files.writeString(Files.createTempFile(scratch, "", ".csv"), text);
    }
}
