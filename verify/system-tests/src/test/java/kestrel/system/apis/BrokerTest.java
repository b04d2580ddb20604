package kestrel.system.apis;

import static kestrel.system.apis.QuickFix.TRADING;
import static kestrel.system.apis.QuickFix.expect;
import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import kestrel.audit.Audit;
import kestrel.cli.Invocation;
import kestrel.cli.input.OrderFile;
import kestrel.pipeline.spec.Setting;
import kestrel.pipeline.spec.Tuning;
import kestrel.protocol.Key;
import kestrel.protocol.Pair;
import kestrel.system.apis.WebClient.Socket;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import quickfix.Message;
import quickfix.SocketInitiator;
import tools.jackson.databind.JsonNode;

/** Buying by amount, and the market's history, through each API. Segments are small, so that the history has index files. */
@Timeout(120)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class BrokerTest {
    @AutoClose
    private final TestVenue venue = new TestVenue(false, Tuning.DEFAULT.with(Setting.SEGMENT_BYTES, 2048), 1);

    @AutoClose
    private final WebClient web = venue.web(0, venue.folder().operator());

    @AutoClose
    private final WebClient other = venue.web(1, venue.folder().operator());

    private final Schemas schemas = new Schemas(web.get("/openapi.json").body());

    private Pair pair;
    private long buyer;
    private long seller;
    private long lastId;

    @BeforeEach
    void takeAPairAndAccounts() {
        pair = venue.newPair();
        buyer = venue.newAccount();
        seller = venue.newAccount();
    }

    @AfterAll
    void everyUnitIsAccountedFor() {
        assertThat(Audit.run(venue.folder().spec()).passed()).isTrue();
    }

    @Test
    void aBuyByAmountIsReportedAndRecordedWithNoQuantityThatNobodySent() throws InterruptedException {
        order(seller, "'side':'sell','price':'10','quantity':'2'");
        order(seller, "'side':'sell','price':'10.5','quantity':'2'");
        Socket own = web.stream("accounts=" + buyer);

        own.send(body(buyer, "'op':'new','side':'buy','type':'market','max_spend':'25'"));

        own.awaitReport("{'event':'accepted','max_spend':'25','locked':'25'}");
        own.awaitReport("{'event':'fill','price':'10.5','quantity':'0.476','filled':'2.476'}");
        own.awaitReport("{'event':'done','reason':'filled'}");
        assertThat(own.reports)
                .allSatisfy(report ->
                        assertThat(schemas.check(report, "Report").has("total")).isFalse());
        assertThat(own.reports.getFirst().has("quantity")).isFalse();
        assertThat(get("status?account=" + buyer + "&client_order_id=" + lastId, "Status")
                        .toString())
                .contains("\"filled\":\"2.476\"")
                .doesNotContain("total");
        assertThat(get("balances?account=" + buyer, "Balances").findValuesAsString("total"))
                .contains("975.002");
        Jsons.assertHas(awaitClosedOrder(buyer), "{'reason':'filled','filled':'2.476'}");
        assertThat(command("orders --closed --account " + buyer)).contains(",buy,,,2.476,filled,");
        assertThat(command("history --account " + buyer + " --order " + lastId))
                .contains(",buy,ioc,,,")
                .contains("filled");
    }

    @Test
    void aClosedBuyByAmountThatBoughtNothingSaysSo() throws InterruptedException {
        order(buyer, "'side':'buy','type':'market','max_spend':'25'");

        Jsons.assertHas(awaitClosedOrder(buyer), "{'reason':'expired','filled':'0','max_spend':'25'}");
        assertThat(command("orders --closed --account " + buyer)).contains(",buy,,,0,expired,");
    }

    @Test
    void onlyAMarketBuyWithAnAmountMayLeaveItsQuantityOut() {
        for (String terms : List.of(
                "'side':'buy','type':'market'",
                "'side':'sell','type':'market','max_spend':'5'",
                "'side':'buy','price':'1','max_spend':'5'",
                "'side':'buy','type':'stop_market','stop_price':'9','max_spend':'5'")) {
            assertThat(web.post("/v1/orders", body(buyer, terms))
                            .is(400, "{'error':'malformed'}")
                            .toString())
                    .contains("quantity");
        }
        web.post("/v1/orders", body(buyer, "'side':'buy','type':'market','max_spend':'5','quantity':'0'"))
                .is(422, "{'reason':'bad_quantity'}");
        web.post("/v1/orders", body(buyer, "'side':'buy','type':'market','max_spend':'0'"))
                .is(422, "{'reason':'bad_amount'}");
    }

    @Test
    void aFileAndAStockFixEngineBuyByAmount(@TempDir Path files) throws Exception {
        order(seller, "'side':'sell','price':'10','quantity':'5'");
        Path orders = Files.writeString(
                files.resolve("orders.csv"),
                OrderFile.COLUMNS + ",max_spend\n0," + buyer + ",new," + ++lastId + "," + pair.name()
                        + ",buy,market,,,,,15\n");

        command("send --file " + orders + " --reports " + files.resolve("reports.csv"));

        assertThat(Files.readString(files.resolve("reports.csv")))
                .containsSubsequence("accepted", ",buy,10,1.5,", "done,filled");
        BlockingQueue<Message> heard = new LinkedBlockingQueue<>();
        SocketInitiator initiator = QuickFix.connect(venue.folder(), venue.issue(Key.Access.TRADE, buyer), heard);
        try {
            QuickFix.send(TRADING, "35=D|11=cash|40=1|152=20|54=1|55=" + pair.name());
            expect(heard, "150=0|11=cash|40=1|152=20");
            expect(heard, "150=F|39=1|32=2|151=0");
            expect(heard, "150=D|39=2|38=2|14=2|6=10");
        } finally {
            initiator.stop(true);
        }
    }

    @Test
    void theHistorySpansARelistingLeavesReversalsOutAndIsTheSameEverywhere() throws InterruptedException {
        Jsons.assertHas(ticker(), "{'volume':'0','trades':0}");
        assertThat(ticker().has("last_price")).isFalse();
        for (int i = 0; i < 120; i++) {
            trade("10." + i % 7 + "1", "0.5");
        }
        command("pair relist " + pair.name() + " --tick-size 0.5 --lot-size 0.1");
        trade("9.5", "0.1");
        trade("99", "1");
        command("reverse --trade 122 --pair " + pair.name());
        command("reverse --trade 1 --pair " + pair.name());

        requireHistory(web);
        venue.cluster().processes().kill(List.of("settlement-0", "gateway-1"));
        requireHistory(web);
        venue.cluster().processes().kill(List.of("settlement-1"));
        command("up");
        requireHistory(other);
    }

    private void requireHistory(WebClient gateway) {
        List<JsonNode> trades = new ArrayList<>();
        for (boolean more = true; more; ) {
            JsonNode page = get(gateway, "trades?limit=50&pair=" + pair.name() + "&after=" + trades.size(), "Trades");
            trades.addAll(page.path("trades").values());
            more = page.path("more").asBoolean();
        }
        assertThat(trades)
                .hasSize(122)
                .filteredOn(trade -> trade.has("reversed"))
                .map(trade -> trade.path("trade_seq").asLong())
                .containsExactly(1L, 122L);
        assertThat(get(gateway, "trades?limit=3&pair=" + pair.name(), "Trades").findValuesAsString("price"))
                .containsExactly("10.01", "9.5", "99");
        Jsons.assertHas(
                get(gateway, "tickers?pair=" + pair.name(), "Tickers")
                        .path("tickers")
                        .get(0),
                "{'last_price':'9.5','last_trade_seq':121,'open':'10.11','high':'10.61','low':'9.5','volume':'59.6','value':'614.395','trades':120}");
        for (String interval : List.of("1m", "5m", "15m", "1h", "4h", "1d")) {
            // The trades may lie either side of a period's end.
            JsonNode page = get(gateway, "candles?from=0&pair=" + pair.name() + "&interval=" + interval, "Candles");
            assertThat(page.findValuesAsString("volume").stream()
                            .map(BigDecimal::new)
                            .reduce(BigDecimal::add))
                    .hasValue(new BigDecimal("59.6"));
            assertThat(page.findValuesAsString("open")).startsWith("10.11");
            assertThat(page.findValuesAsString("close")).endsWith("9.5");
        }
    }

    @Test
    void streamsBringTickersAndTheRunningCandleAndTakeAReversalBack() throws InterruptedException {
        Socket tickers = web.open("/v1/tickers/stream?pairs=" + pair.name());
        Socket candles = other.open("/v1/candles/stream?interval=1d&pairs=" + pair.name());
        awaitRow(tickers, "tickers", "{'trades':0}");
        assertThat(candles.next("candles").path("candles")).isEmpty();

        trade("7", "2");

        awaitRow(tickers, "tickers", "{'last_price':'7','value':'14'}");
        awaitRow(candles, "candles", "{'pair':'" + pair.name() + "','close':'7','volume':'2'}");
        command("reverse --trade 1 --pair " + pair.name());
        awaitRow(tickers, "tickers", "{'trades':0}");
        awaitRow(candles, "candles", "{'trades':0}");
    }

    @Test
    void badQuestionsAreRefused() {
        String candles = "/v1/candles?pair=" + pair.name();
        for (String path : List.of(
                "/v1/candles",
                candles + "&interval=2m",
                candles + "&interval=1m&from=9&to=8",
                candles + "&interval=1m&limit=1001",
                "/v1/trades?after=-1&pair=" + pair.name())) {
            web.get(path).is(400, "{'error':'malformed'}");
        }
        web.get("/v1/candles?pair=NO-SUCH&interval=1m").is(422, "{'error':'unknown_pair'}");
        web.get("/v1/trades?after=5&history="
                        + (web.get("/v1/listing").body().path("history").asLong() + 1) + "&pair=" + pair.name())
                .is(503, "{'error':'superseded'}");
        web.get(candles + "&interval=1d&from=9223372036854775807").is(200, "{'candles':[]}");
        web.get("/v1/trades?after=9223372036854775806&pair=" + pair.name()).is(200, "{'trades':[],'more':false}");
        assertThat(web.handshake("/v1/candles/stream?interval=1m&pairs=NO-SUCH"))
                .isEqualTo(422);
    }

    private void awaitRow(Socket stream, String type, String fields) throws InterruptedException {
        JsonNode wanted = Jsons.parse(Jsons.quote(fields));
        while (schemas.check(stream.next(type), "HistoryMessage")
                .path(type)
                .valueStream()
                .noneMatch(row -> Jsons.has(row, wanted))) {
            Thread.onSpinWait();
        }
    }

    private JsonNode ticker() {
        return get("tickers", "Tickers")
                .path("tickers")
                .valueStream()
                .filter(row -> row.path("pair").asString().equals(pair.name()))
                .findAny()
                .orElseThrow();
    }

    private JsonNode get(String path, String schema) {
        return schemas.check(web.get("/v1/" + path).is(200, "{}"), schema);
    }

    /** Asks until the answer is as new as the question, which the first may not be on a busy host. */
    private JsonNode get(WebClient gateway, String path, String schema) {
        long askedMicros =
                web.get("/v1/depth?pair=" + pair.name()).body().path("time_us").asLong();
        while (true) {
            WebClient.Answer answer = gateway.get("/v1/" + path);
            if (answer.status() != 503 && answer.is(200, "{}").path("as_of").asLong() >= askedMicros) {
                return schemas.check(answer.body(), schema);
            }
        }
    }

    private void trade(String price, String quantity) {
        String terms = "'quantity':'" + quantity + "','price':'" + price + "'";
        web.post("/v1/orders", body(seller, "'side':'sell'," + terms)).is(200, "{}");
        order(buyer, "'side':'buy'," + terms);
    }

    /** Returns once it has been matched. */
    private void order(long account, String terms) {
        web.post("/v1/orders", body(account, terms)).is(200, "{}");
        web.get("/v1/orders?account=" + account).is(200, "{}");
    }

    private String body(long account, String terms) {
        return "{'account':%s,'client_order_id':%s,'pair':'%s',%s}".formatted(account, ++lastId, pair.name(), terms);
    }

    private String command(String line) {
        return Invocation.ofLine(line + " --dir " + venue.folder().path()).output();
    }

    private JsonNode awaitClosedOrder(long account) throws InterruptedException {
        String closed = "/v1/orders/closed?account=" + account;
        TestVenue.await(() -> !web.get(closed).body().path("orders").isEmpty());
        return schemas.check(web.get(closed).body(), "ClosedOrders")
                .path("orders")
                .get(0);
    }
}
