package kestrel.system.apis;

import static kestrel.system.apis.QuickFix.TRADING;
import static kestrel.system.apis.QuickFix.expect;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import kestrel.audit.Audit;
import kestrel.cli.Invocation;
import kestrel.cli.input.OrderFile;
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

/** Stops through each API, on a venue whose broker and other traders are in different funds partitions. */
@Timeout(120)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class StopsTest {
    @AutoClose
    private final TestVenue venue = new TestVenue(false, Tuning.DEFAULT, 2);

    @AutoClose
    private final WebClient web = venue.web(0, venue.folder().operator());

    private final Schemas schemas = new Schemas(web.get("/openapi.json").body());
    private Pair pair;
    private long broker;
    private long buyer;
    private long seller;
    private long lastId;

    @BeforeEach
    void tradeAtTen() {
        pair = venue.newPair();
        broker = venue.newAccount();
        buyer = venue.newAccount();
        seller = venue.newAccount();
        tradeAt("10");
    }

    @AfterAll
    void everyUnitIsAccountedFor() {
        assertThat(Audit.run(venue.folder().spec()).passed()).isTrue();
    }

    @Test
    void aStopIsPlacedListedMovedAndTriggeredOverHttpAndWebSocketAsTheirDescriptionSays() throws InterruptedException {
        Socket own = web.stream("accounts=" + broker);
        own.send(body(broker, "'op':'new','side':'sell','type':'stop_market','stop_price':'8','quantity':'2'"));
        long stop = lastId;
        own.awaitReport("{'event':'accepted','stop_price':'8','locked':'2'}");
        own.awaitReport("{'event':'waiting','stop_price':'8','quantity':'2','pair_seq':3}");
        order(broker, "'side':'buy','type':'stop_limit','stop_price':'12','price':'13','quantity':'1'");
        order(buyer, "'side':'buy','price':'8.9','quantity':'5'");
        web.post("/v1/replaces", body(broker, "'stop_price':'9','quantity':'3','target_client_order_id':" + stop));
        own.awaitReport("{'event':'waiting','stop_price':'9','quantity':'3'}");

        assertThat(schemas.check(web.get("/v1/orders?account=" + broker).body(), "Orders")
                        .findValuesAsString("stop_price"))
                .containsExactlyInAnyOrder("9", "12");
        web.get("/v1/status?account=" + broker + "&client_order_id=" + stop)
                .is(200, "{'state':'open','stop_price':'9'}");
        TestVenue.await(() ->
                web.get("/v1/depth?pair=" + pair.name()).body().path("seq").asLong() == 6);
        assertThat(web.get("/v1/depth?pair=" + pair.name()).body().findValuesAsString("price"))
                .containsExactly("8.9");

        tradeAt("9");

        own.awaitReport("{'event':'triggered','pair_seq':9}");
        own.awaitReport("{'event':'fill','price':'8.9','quantity':'3','liquidity':'taker','pair_seq':9}");
        own.awaitReport("{'event':'done','reason':'filled'}");
        own.reports.forEach(report -> schemas.check(report, "Report"));
        assertThat(web.get("/v1/orders?account=" + broker).body().findValuesAsString("stop_price"))
                .containsExactly("12");
    }

    @Test
    void badTermsAreRejectedAndAMassCancelClosesAStop() throws InterruptedException {
        String sell = "'side':'sell','quantity':'1',";
        web.post("/v1/orders", body(broker, sell + "'type':'stop_market'")).is(400, "{'error':'malformed'}");
        web.post("/v1/orders", body(broker, sell + "'type':'stop_market','stop_price':'0'"))
                .is(422, "{'reason':'bad_price'}");
        web.post("/v1/orders", body(broker, sell + "'type':'stop_market','stop_price':'8.0001'"))
                .is(422, "{'reason':'off_tick'}");
        web.post("/v1/orders", body(broker, sell + "'price':'8','stop_price':'8'"))
                .is(422, "{'reason':'bad_price'}");
        String buy = "'side':'buy','quantity':'1','type':'stop_market','stop_price':'11'";
        web.post("/v1/orders", body(broker, buy)).is(422, "{'reason':'bad_amount'}");

        String capped = body(broker, buy + ",'max_spend':'12'");
        web.post("/v1/orders", capped).is(200, "{'locked':'12'}");
        web.post("/v1/orders", capped.replace("'11'", "'12'")).is(409, "{'reason':'duplicate_id'}");
        web.post("/v1/mass-cancels", body(broker, "'label':'all'")).is(200, "{}");

        assertThat(web.get("/v1/balances?account=" + broker).body().findValuesAsString("locked"))
                .containsOnly("0");
        String closed = "/v1/orders/closed?account=" + broker;
        TestVenue.await(() -> !web.get(closed).body().path("orders").isEmpty());
        assertThat(schemas.check(web.get(closed).body(), "ClosedOrders").findValuesAsString("stop_price"))
                .containsExactly("11");
    }

    @Test
    void aStockFixEnginePlacesMovesAndCancelsStopsAndHearsOneEnter() throws Exception {
        BlockingQueue<Message> heard = new LinkedBlockingQueue<>();
        SocketInitiator initiator = QuickFix.connect(venue.folder(), venue.issue(Key.Access.TRADE, broker), heard);
        try {
            send("35=D|11=early|40=3|99=10|38=1");
            expect(heard, "150=4|11=early|40=3|99=10|58=would_trigger");
            send("35=D|11=market|40=3|99=5|38=1|59=1");
            expect(heard, "150=0|39=0|11=market|40=3|99=5|636=N");
            send("35=D|11=limit|40=4|99=8|44=7|38=2");
            send("35=G|11=moved|41=limit|40=4|99=9|44=8|38=2");
            expect(heard, "150=5|11=moved|41=limit|40=4|99=9|44=8|636=N");
            send("35=H|11=moved");
            expect(heard, "150=I|39=0|40=4|99=9");

            order(buyer, "'side':'buy','price':'8.9','quantity':'1'");
            tradeAt("9");

            expect(heard, "150=D|39=0|11=moved|40=2|44=8|58=triggered");
            expect(heard, "150=F|39=1|11=moved|31=8.9|636=Y");
            send("35=G|11=again|41=moved|40=4|99=7|44=6|38=2");
            expect(heard, "35=9|11=again|39=1");
            send("35=F|11=end|41=market|38=1");
            expect(heard, "150=4|11=end|41=market|40=3|99=5");
        } finally {
            initiator.stop(true);
        }
    }

    @Test
    void everyReaderKnowsBothWaysOfAnOco() throws InterruptedException {
        Socket own = web.stream("accounts=" + broker);
        String bothWays = "'price':'12','stop_price':'9','stop_limit_price':'8.5'";
        own.send(body(broker, "'op':'new','side':'sell','type':'oco','quantity':'5'," + bothWays));
        long oco = lastId;
        own.awaitReport("{'event':'accepted','locked':'5'," + bothWays + "}");
        own.awaitReport("{'event':'resting','type':'oco'," + bothWays + "}");
        order(buyer, "'side':'buy','price':'12','quantity':'2'");
        own.awaitReport("{'event':'fill','type':'oco','filled':'2'," + bothWays + "}");
        Jsons.assertHas(
                schemas.check(web.get("/v1/orders?account=" + broker).body(), "Orders")
                        .path("orders")
                        .get(0),
                "{'type':'oco','quantity':'3'," + bothWays + "}");
        String status = "/v1/status?account=" + broker + "&client_order_id=" + oco;
        schemas.check(web.get(status).is(200, "{'type':'oco'," + bothWays + "}"), "Status");
        assertThat(command("orders --stop-prices --account " + broker)).contains(",sell,12,3,9,oco,8.5");
        assertThat(depthAt(4)).containsExactly("12");

        tradeAt("9");

        own.awaitReport("{'event':'triggered','price':'8.5','quantity':'3','total':'5','filled':'2'}");
        own.awaitReport("{'event':'resting','price':'8.5','quantity':'3','pair_seq':7}");
        assertThat(web.get(status).is(200, "{'price':'8.5','filled':'2'}").has("stop_price"))
                .isFalse();
        assertThat(depthAt(7)).containsExactly("8.5");
        assertThat(command("history --account " + broker + " --order " + oco))
                .containsSubsequence(",new,", ",oco,8.5", ",triggered,", ",sell,gtc,8.5,3,");
        own.reports.forEach(report -> schemas.check(report, "Report"));
    }

    @Test
    void aFilePlacesAndMovesAnOcoAndItsRecordKeepsItsTerms(@TempDir Path files) throws Exception {
        Path orders = Files.writeString(
                files.resolve("orders.csv"),
                OrderFile.COLUMNS + ",stop_price,stop_limit_price,max_spend\n" + """
                        0,%1$s,new,901,%2$s,buy,oco,,9,2,,11,,25
                        0,%1$s,replace,902,%2$s,,,,9.5,2,901,11.5,,
                        0,%1$s,new,903,%2$s,buy,oco,,9,2,,11,,
                        0,%1$s,new,904,%2$s,buy,oco,,9,2,,8,12,
                        0,%1$s,new,905,%2$s,buy,oco,ioc,9,2,,11,12,
                        0,%1$s,new,906,%2$s,buy,limit,gtc,9,2,,,12,
                        0,%1$s,cancel,907,%2$s,,,,,,901,,,
                        """.formatted(broker, pair.name()));

        command("send --file " + orders + " --reports " + files.resolve("reports.csv"));

        assertThat(Files.readString(files.resolve("reports.csv")))
                .contains("902,done,applied", "903,rejected,bad_amount", "904,rejected,bad_price")
                .contains("905,rejected,bad_tif", "906,rejected,bad_price", "901,done,cancelled");
        String closed = "/v1/orders/closed?account=" + broker;
        TestVenue.await(() -> !web.get(closed).body().path("orders").isEmpty());
        Jsons.assertHas(
                schemas.check(web.get(closed).body(), "ClosedOrders")
                        .path("orders")
                        .get(0),
                "{'type':'oco','price':'9.5','stop_price':'11.5','max_spend':'25','filled':'0'}");
        assertThat(schemas.check(web.get("/v1/orders/feed").body(), "OrderEvents")
                        .findValuesAsString("type"))
                .contains("oco");
    }

    @Test
    void aStockFixEngineTakesTheReportsOfAnOco() throws Exception {
        BlockingQueue<Message> heard = new LinkedBlockingQueue<>();
        SocketInitiator initiator = QuickFix.connect(venue.folder(), venue.issue(Key.Access.TRADE, broker), heard);
        try {
            send("35=D|11=exit|40=2|9007=Y|44=12|99=9|9008=8|38=1");
            expect(heard, "150=0|11=exit|40=2|44=12|99=9|355=stop_limit_price=8|636=Y");
            tradeAt("9");
            expect(heard, "150=D|11=exit|40=2|44=8|58=triggered");
        } finally {
            initiator.stop(true);
        }
    }

    @Test
    void aTrailingStopIsListedWithItsTrailAndFollowsTheMarket() throws InterruptedException {
        Socket own = web.stream("accounts=" + broker);
        String sell = "'side':'sell','type':'stop_market','quantity':'1',";
        own.send(body(broker, "'op':'new'," + sell + "'trail':'0.5'"));
        own.awaitReport("{'event':'waiting','type':'stop_market','trail':'0.5'}");
        order(broker, sell + "'trail_bps':2000");
        for (String bad : List.of(
                "'trail':'1','trail_bps':5", "'trail':'1','stop_price':'5'", "'trail_bps':10000", "'trail':'0'")) {
            web.post("/v1/orders", body(broker, sell + bad)).is(422, "{'reason':'bad_price'}");
        }
        web.post("/v1/orders", body(broker, "'side':'sell','type':'market','quantity':'1','trail':'1'"))
                .is(422, "{'reason':'bad_price'}");
        assertThat(command("orders --stop-prices --account " + broker))
                .contains(",sell,,1,,stop_market,,0.5,", ",sell,,1,,stop_market,,,2000");

        tradeAt("12");
        tradeAt("11.5");

        own.awaitReport("{'event':'triggered','pair_seq':9}");
        own.reports.forEach(report -> schemas.check(report, "Report"));
        assertThat(schemas.check(web.get("/v1/orders?account=" + broker).body(), "Orders")
                        .findValuesAsString("trail_bps"))
                .containsExactly("2000");
    }

    @Test
    void anIcebergShowsOnlyItsPartToOthersAndAllOfItselfToItsOwner() throws InterruptedException {
        Socket own = web.stream("accounts=" + broker);
        String sell = "'side':'sell','price':'11','quantity':'5',";
        own.send(body(broker, "'op':'new'," + sell + "'display_quantity':'2'"));
        long iceberg = lastId;
        own.awaitReport("{'event':'resting','quantity':'5','display_quantity':'2','public_id':300}");
        web.post("/v1/orders", body(broker, sell + "'display_quantity':'0.004'"))
                .is(422, "{'reason':'bad_quantity'}");
        web.post("/v1/orders", body(broker, sell + "'display_quantity':'2','tif':'ioc'"))
                .is(422, "{'reason':'bad_tif'}");

        order(buyer, "'side':'buy','price':'11','quantity':'2.5'");

        own.awaitReport("{'event':'fill','quantity':'2','public_id':401}");
        assertThat(depthAt(4)).containsExactly("11");
        assertThat(web.get("/v1/depth?pair=" + pair.name()).body().findValuesAsString("quantity"))
                .containsExactly("1.5");
        schemas.check(
                web.get("/v1/status?account=" + broker + "&client_order_id=" + iceberg)
                        .is(200, "{'display_quantity':'2','filled':'2.5'}"),
                "Status");
        assertThat(command("orders --stop-prices --account " + broker)).contains(",sell,11,2.5,,limit,,,,2");
        own.reports.forEach(report -> schemas.check(report, "Report"));
    }

    private List<String> depthAt(long seq) throws InterruptedException {
        String depth = "/v1/depth?pair=" + pair.name();
        TestVenue.await(() -> web.get(depth).body().path("seq").asLong() == seq);
        return web.get(depth).body().findValuesAsString("price");
    }

    private String command(String line) {
        return Invocation.ofLine(line + " --dir " + venue.folder().path()).output();
    }

    private void send(String fields) {
        QuickFix.send(TRADING, fields + "|54=2|55=" + pair.name());
    }

    private void tradeAt(String price) {
        order(buyer, "'side':'buy','quantity':'1','price':'" + price + "'");
        order(seller, "'side':'sell','quantity':'1','price':'" + price + "'");
    }

    /** Returns once it has been matched. */
    private void order(long account, String terms) {
        web.post("/v1/orders", body(account, terms)).is(200, "{}");
        web.get("/v1/orders?account=" + account).is(200, "{}");
    }

    private String body(long account, String terms) {
        return "{'account':%s,'client_order_id':%s,'pair':'%s',%s}".formatted(account, ++lastId, pair.name(), terms);
    }
}
