package kestrel.system.apis;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static kestrel.system.apis.Jsons.assertAll;
import static kestrel.system.apis.Jsons.assertHas;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import kestrel.protocol.Allowance;
import kestrel.protocol.Key;
import kestrel.protocol.PairState;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.market.ItemCodec;
import kestrel.protocol.operate.SetPairState;
import kestrel.system.apis.WebClient.Socket;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import tools.jackson.databind.JsonNode;

@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(300)
class WebTradingTest {
    private final TestVenue venue = new TestVenue(false);
    private final WebClient web = venue.web(0, venue.folder().trader());
    private final WebClient other = venue.web(1, venue.folder().trader());
    private final WebClient treasurer = venue.web(0, venue.folder().operator());
    private final Schemas schemas = new Schemas(web.get("/openapi.json").body());
    private long maker;
    private long taker;
    private String pair = "";

    @BeforeEach
    void takeAccountsAndAPair() {
        maker = venue.newAccount();
        taker = venue.newAccount();
        pair = venue.newPair().name();
    }

    @AfterAll
    void stop() {
        try (venue;
                treasurer;
                web) {
            other.close();
        }
    }

    @Test
    void theDescriptionAloneIsEnoughToTradeAndItsSchemasHold() {
        venue.fund(1);
        Map<String, String> values = Map.of("account", "1", "client_order_id", "1", "pair", "BTC-USD");
        post(maker, 1, "sell", "100", "0.5", "BTC-USD", "").is(200, "{}");
        schemas.api()
                .required("paths")
                .forEachEntry((path, methods) -> methods.forEachEntry((method, operation) -> {
                    JsonNode schema = operation.at("/responses/200/content/application~1json/schema");
                    StringBuilder query = new StringBuilder("?");
                    for (JsonNode parameter : operation.path("parameters")) {
                        String name = parameter.required("name").asString();
                        query.append(
                                parameter.required("required").asBoolean() ? name + "=" + values.get(name) + "&" : "");
                    }
                    if (!schema.isMissingNode()) {
                        JsonNode example = operation.at("/requestBody/content/application~1json/example");
                        WebClient poster = example.has("reference") ? treasurer : web;
                        schemas.check(
                                (method.equals("post") ? poster.post(path, example.toString()) : web.get(path + query))
                                        .is(200, "{}"),
                                schema);
                    }
                }));
        web.get("/v1/fills?account=1")
                .is(200, "{'fills':[{'price':'100','quantity':'0.5','fee':'0.005','fee_asset':'BTC'}]}");
    }

    @Test
    void aRepeatThroughAnyGatewayOrApiGetsTheFirstAnswerAndMakesNothing() throws InterruptedException {
        post(maker, 1, "sell", "10", "5", pair, "").is(200, "{'event':'accepted','locked':'5'}");
        String buy = order(taker, 1, "buy", "10", "1", pair, "");
        assertThat(web.post("/v1/orders", buy).is(200, "{}").has("repeated")).isFalse();
        status(taker, 1).is(200, "{'state':'done','reason':'filled'}");

        schemas.check(
                other.post("/v1/orders", buy).is(200, "{'event':'accepted','repeated':true,'status':{'filled':'1'}}"),
                "Report");
        Socket stream = other.stream("accounts=none");
        stream.send(op("new", buy));
        stream.awaitReport("{'event':'accepted','repeated':true}");
        post(taker, 1, "buy", "10", "2", pair, "").is(409, "{'error':'duplicate_id'}");
        web.get("/v1/orders?account=" + maker).is(200, "{'orders':[{'quantity':'4'}]}");

        post(taker, 2, "buy", "10", "500", pair, "").is(422, "{'error':'insufficient_funds'}");
        post(taker, 2, "buy", "10", "500", pair, "").is(422, "{'error':'insufficient_funds','repeated':true}");
        status(taker, 3).is(200, "{'state':'unknown'}");
    }

    @Test
    void noOrderComesAfterItsCancelAndNoRetryActs() {
        web.post("/v1/cancels", amend(2, 1, "")).is(200, "{'event':'accepted'}");
        web.post("/v1/cancels", amend(6, 5, "")).is(200, "{'event':'accepted'}");

        post(maker, 5, "sell", "10", "5", pair, "").is(422, "{'error':'overtaken'}");
        post(maker, 3, "sell", "10", "5", pair, ",'resent':true").is(422, "{'error':'not_received'}");
        post(maker, 1, "sell", "10", "5", pair, ",'resent':true").is(422, "{'error':'not_received'}");
        post(maker, 1, "sell", "10", "5", pair, "").is(422, "{'error':'not_received','repeated':true}");
        post(maker, 4, "sell", "10", "5", pair, ",'resent':1").is(400, "{}");
    }

    @Test
    void whatComesBeforeACloseIsActedOnBeforeTheCloseIsConfirmed() throws InterruptedException {
        Socket stream = web.stream("accounts=" + maker);
        stream.send(manyCancels());
        stream.sendClose();

        assertThat(stream.closeCode.join()).isEqualTo(1000);
        assertThat(status(maker, 1400).is(200, "{}").required("state").asString())
                .isNotEqualTo("unknown");
    }

    @Test
    void soItIsIfTheClientHangsUpBehindItsCloseFrame() throws IOException, InterruptedException {
        post(maker, 400, "sell", "10", "1", pair, "").is(200, "{}");
        Socket watcher = other.stream("accounts=" + maker);
        try (UnansweringSocket hasty =
                new UnansweringSocket(venue, venue.folder().trader())) {
            hasty.send(manyCancels());
            hasty.hangUp();
            watcher.awaitReport("{'event':'done','client_order_id':400,'reason':'cancelled'}");
        }
    }

    /** The gateway stops reading before the close frame. Whether a write then fails first is a race, so there are many clients. */
    @Test
    void andIfTheGatewaysAnswersMeetAClosedSocketBeforeItHasReadThatFrame() throws IOException, InterruptedException {
        for (long id = 10_000; id <= 400_000; id += 10_000) {
            post(maker, id, "sell", "10", "1", pair, "").is(200, "{}");
            UnansweringSocket hasty =
                    new UnansweringSocket(venue, venue.folder().trader());
            for (long other = id + 1; other < id + 2000; other++) {
                hasty.send(op("cancel", amend(other, 1, "")));
            }
            hasty.send(op("cancel", amend(id + 2000, id, "")));
            hasty.leave();
            TestVenue.await(() -> web.get("/v1/orders?account=" + maker)
                    .is(200, "{}")
                    .required("orders")
                    .isEmpty());
        }
    }

    private String manyCancels() {
        return LongStream.rangeClosed(1, 400)
                .mapToObj(id -> op("cancel", amend(1000 + id, id, "")))
                .collect(Collectors.joining(",", "[", "]"));
    }

    @Test
    void theMarketFeedHasPingsAmongItsData() throws InterruptedException {
        Socket feed = web.open("/v1/market?pairs=" + pair);
        feed.next("depth");
        for (int id = 1, bytes = 0; bytes < 100_000; id += 2) {
            post(maker, id, "sell", "10", "1", pair, "").is(200, "{}");
            bytes += feed.next().toString().length();
            web.post("/v1/cancels", amend(id + 1, id, "")).is(200, "{}");
            bytes += feed.next().toString().length();
        }
        assertThat(feed.mostUnpinged.get()).isLessThanOrEqualTo(32 * 1024);
    }

    @Test
    void aHandshakeMaySpreadItsChoicesOverListsAndLines() throws IOException {
        var address = venue.httpAddress(0);
        var key = venue.folder().trader();
        try (var link = new java.net.Socket(address.host(), address.port())) {
            String upgrade = """
                    GET /v1/market?pairs=%s HTTP/1.1
                    Host: h
                    Upgrade: websocket, h2c
                    Connection: keep-alive
                    Connection: upgrade
                    Sec-WebSocket-Key: a
                    Sec-WebSocket-Version: 13
                    Sec-WebSocket-Protocol: json
                    Sec-WebSocket-Protocol: %s
                    Authorization: Bearer %s:%s

                    """.formatted(pair, ItemCodec.SUBPROTOCOL, key.id(), key.secret());
            link.getOutputStream().write(upgrade.replace("\n", "\r\n").getBytes(ISO_8859_1));
            var answer = new BufferedReader(new InputStreamReader(link.getInputStream(), ISO_8859_1));
            assertThat(answer.lines().takeWhile(line -> !line.isEmpty()))
                    .contains("HTTP/1.1 101 Switching Protocols", "sec-websocket-protocol: " + ItemCodec.SUBPROTOCOL);
        }
    }

    @Test
    void aStreamTakesRequestsInOrderAndTellsEveryEvent() throws InterruptedException {
        Socket stream = web.stream("accounts=" + maker);
        stream.send("[" + op("new", order(maker, 1, "sell", "10", "2", pair, ",'label':'<b>a\\\\b'")) + ","
                + op("replace", amend(2, 1, ",'price':'11','quantity':'3'")) + "]");
        stream.awaitReport("{'event':'resting','price':'11'}");
        post(taker, 1, "buy", "11", "1", pair, "").is(200, "{}");
        stream.send(op("cancel", amend(3, 1, "")));
        stream.awaitReport("{'event':'done','client_order_id':3}");
        stream.sync().forEach(report -> schemas.check(report, "Report"));

        assertAll(
                stream.reports.stream().filter(report -> report.has("pair_seq")).toList(),
                "{'event':'resting','client_order_id':1,'pair_seq':1,'quantity':'2','label':'<b>a\\\\b'}",
                "{'event':'resting','client_order_id':1,'pair_seq':2,'quantity':'3'}",
                "{'event':'done','client_order_id':2,'pair_seq':2,'reason':'applied'}",
                "{'event':'fill','pair_seq':3,'trade_seq':1,'liquidity':'maker','price':'11','filled':'1','total':'3'}",
                "{'event':'done','client_order_id':1,'pair_seq':4,'reason':'cancelled'}",
                "{'event':'done','client_order_id':3,'pair_seq':4,'reason':'applied'}");
        stream.send("{'op':'balances','id':'mine','account':" + maker + "}");
        assertThat(stream.next("reply").toString())
                .contains("\"id\":\"mine\"", "\"total\":\"1011\"", "\"total\":\"999\"");
    }

    @Test
    void aStreamFromTheOpenOrdersCursorHasExactlyWhatFollowsAndResumesElsewhere() throws InterruptedException {
        post(maker, 1, "sell", "10", "9", pair, "").is(200, "{}");
        post(taker, 1, "buy", "10", "1", pair, "").is(200, "{}");
        String cursor = web.get("/v1/orders?account=" + maker)
                .is(200, "{'orders':[{'quantity':'8'}]}")
                .required("cursor")
                .asString();
        post(taker, 2, "buy", "10", "2", pair, "").is(200, "{}");

        Socket first = web.stream("accounts=" + maker + "&cursor=" + cursor);
        assertAll(first.sync(), "{'event':'fill','trade_seq':2,'quantity':'2'}");
        first.abort();
        post(taker, 3, "buy", "10", "3", pair, "").is(200, "{}");
        assertAll(
                other.stream("accounts=" + maker + "&cursor=" + first.cursor).sync(), "{'event':'fill','trade_seq':3}");
        assertThat(web.handshake("/v1/stream?cursor=" + cursor.substring(0, cursor.length() - 2)))
                .isEqualTo(400);
    }

    @Test
    void aResumedStreamIsReadyBeforeItBringsWhatWasMissed() throws InterruptedException {
        post(maker, 1, "sell", "10", "20", pair, "").is(200, "{}");
        String query = "session=desk&accounts=" + maker;
        Socket socket = web.stream(query);
        socket.sync();
        for (int trade = 1; trade <= 10; trade++) {
            socket.abort();
            post(taker, trade, "buy", "10", "1", pair, "").is(200, "{}");
            socket = (trade % 2 == 0 ? web : other).stream(query + "&cursor=" + socket.cursor);
            assertAll(socket.sync(), "{'event':'fill','trade_seq':" + trade + "}");
        }
    }

    @Test
    void aMarketFeedThatIsJoinedDuringAHaltOpensWithIt() throws InterruptedException {
        int pairId = venue.operator().markets().pair(pair).id();
        Socket early = web.open("/v1/market?pairs=" + pair);
        Jsons.assertHas(early.next("depth"), "{'state':'open'}");

        venue.operator().operate(new SetPairState(pairId, PairState.HALTED));

        Jsons.assertHas(early.next("pair"), "{'state':'halted'}");
        Jsons.assertHas(web.open("/v1/market?pairs=" + pair).next("depth"), "{'state':'halted'}");
        web.get("/v1/depth?pair=" + pair).is(200, "{'state':'halted'}");
    }

    @Test
    void historyPagesThroughEveryFillOnceWhateverItsApi() {
        int fills = 20_000;
        post(maker, 1, "sell", "1", "100", pair, "").is(200, "{}");
        int pairId = venue.operator().markets().pair(pair).id();
        for (int id = 1; id <= fills; id++) {
            venue.operator().send(new Request().limit(taker, id, pairId, Side.BUY, TimeInForce.IOC, 100, 1), 0);
        }
        venue.operator().drain();

        List<Long> seen = new ArrayList<>();
        int pages = 0;
        for (String page = ""; page != null; pages++) {
            JsonNode answer = web.get("/v1/history?account=" + taker + page).is(200, "{}");
            answer.required("fills")
                    .forEach(fill -> seen.add(fill.required("trade_seq").asLong()));
            page = answer.has("next_page")
                    ? "&page=" + answer.required("next_page").asString()
                    : null;
        }
        assertThat(pages).isGreaterThan(1);
        assertThat(seen).isEqualTo(LongStream.rangeClosed(1, fills).boxed().toList());
        assertHas(
                web.get("/v1/history?account=" + maker).body().at("/fills/0"),
                "{'client_order_id':1,'side':'sell','liquidity':'maker','price':'1','quantity':'0.001','fee':'0'}");
        web.get("/v1/history?since=2999-01-01T00:00:00Z&account=" + maker).is(200, "{'fills':[]}");
    }

    @Test
    void aNewConnectionOfASessionEndsTheOldOne() throws InterruptedException {
        Socket old = web.stream("session=desk&accounts=none");
        Socket fresh = other.stream("session=desk&accounts=none");
        old.sendIfOpen(op("new", order(maker, 1, "sell", "10", "1", pair, "")));
        assertHas(old.next("closing"), "{'error':'session_taken'}");
        status(maker, 1).is(200, "{'state':'unknown'}");
        fresh.send(op("new", order(maker, 1, "sell", "10", "1", pair, "")));
        fresh.awaitReport("{'event':'accepted'}");
    }

    @Test
    void aLogonThatArrivesAfterItWasGivenUpEndsNobody() throws InterruptedException, IOException {
        Socket live = other.stream("session=mover&accounts=none");
        try (var abandoned = new UnansweringSocket(venue, venue.folder().trader(), "session=mover&accounts=none")) {
            abandoned.readThrough("101 Switching Protocols");
            live.send(op("new", order(maker, 1, "sell", "10", "1", pair, "")));
            live.awaitReport("{'event':'accepted'}");
        }
    }

    @Test
    void anOldConnectionThatSendsNothingIsEndedToo() throws InterruptedException {
        Socket old = web.stream("session=idle&accounts=none");
        other.stream("session=idle&accounts=none");
        assertHas(old.next("closing"), "{'error':'session_taken'}");
    }

    @Test
    void anOrderFromAClientThatHasNotHeardOfItsTimersFiringIsRefusedAndSoIsItsResend() throws InterruptedException {
        Socket deaf = web.stream("session=deaf&accounts=none");
        post(maker, 1, "sell", "10", "1", pair, "").is(200, "{}");
        deaf.sendAndTurnDeaf("{'op':'cancel_after','account':" + maker + ",'timeout_ms':2000,'generation':0}");
        TestVenue.await(() -> Jsons.has(status(maker, 1).body(), Jsons.parse(Jsons.quote("{'state':'done'}"))));
        deaf.send(op("new", order(maker, 2, "sell", "10", "1", pair, "")));
        deaf.listenAgain();
        assertHas(deaf.awaitReport("{'client_order_id':2}"), "{'event':'refused','reason':'timer_fired'}");

        Socket back = other.stream("session=deaf&accounts=none");
        back.send(op("new", order(maker, 2, "sell", "10", "1", pair, ",'resent':true")));
        assertHas(back.awaitReport("{'client_order_id':2}"), "{'event':'rejected','reason':'not_received'}");
        long id = 2;
        do {
            back.send(op("new", order(maker, ++id, "sell", "10", "1", pair, "")));
        } while (back.awaitReport("{'client_order_id':" + id + "}").has("reason"));
        status(maker, 2).is(200, "{'state':'rejected'}");
    }

    @Test
    void aRenewalPassesTheOperationsThatWait() throws InterruptedException {
        Socket stream = web.stream("accounts=none&session=renewer");
        stream.send("{'op':'cancel_after','account':" + maker + ",'timeout_ms':3600000,'generation':0}");
        assertHas(stream.next("reply"), "{'generation':1}");
        post(maker, 1, "sell", "10", "1", pair, "").is(200, "{}");
        List<String> settlement = List.of("settlement-0", "settlement-1");
        venue.cluster().processes().pause(settlement);
        try {
            stream.send(Collections.nCopies(300, "{'op':'fills','account':" + maker + "}")
                    .toString());
            stream.send("{'op':'renew_timer','account':" + maker + ",'generation':1}");
            assertHas(stream.next(), "{'op':'renew_timer','generation':1}");
        } finally {
            venue.cluster().processes().resume(settlement);
            stream.abort();
        }
    }

    @Test
    void aGuardedStreamIsStillReadHoweverManyOfItsReadsWait() throws InterruptedException {
        Socket stream = guardedStream();
        post(maker, 1, "sell", "10", "1", pair, "").is(200, "{}");
        List<String> settlement = List.of("settlement-0", "settlement-1");
        venue.cluster().processes().pause(settlement);
        try {
            for (int i = 0; i < 5; i++) {
                stream.send(Collections.nCopies(500, "{'op':'fills','account':" + maker + "}")
                        .toString());
            }
            stream.send(op("new", order(maker, 2, "sell", "10", "1", pair, "")));
            while (stream.reports.isEmpty()) {
                JsonNode message = stream.next();
                assertHas(message, message.has("reports") ? "{}" : "{'status':503,'error':'overloaded'}");
            }
            assertHas(stream.reports.getFirst(), "{'event':'accepted','client_order_id':2}");
        } finally {
            venue.cluster().processes().resume(settlement);
            stream.abort();
        }
    }

    @Test
    void aGuardedStreamHasPingsToAnswerAllThroughALongAnswer() throws InterruptedException {
        Socket stream = guardedStream();
        long id = 0;
        JsonNode list;
        do {
            for (int i = 0; i < 1000; i++) {
                stream.send(op("new", order(maker, ++id, "sell", "10", "0.001", pair, "")));
            }
            stream.awaitReport("{'client_order_id':" + id + "}");
            stream.send("{'op':'orders','account':" + maker + "}");
            list = stream.next("reply");
        } while (list.required("orders").size() < 1000);

        assertThat(stream.mostUnpinged).hasValueLessThanOrEqualTo(32 * 1024);
    }

    @Test
    void aStreamIsNotTakenForSilentWhileItReadsALongAnswerFromBeforeItsTimer() throws InterruptedException {
        Socket stream = deafBeforeLongAnswers(20);

        stream.send("{'op':'cancel_on_disconnect','account':" + maker + ",'timeout_ms':1000}");
        Thread.sleep(3000);
        stream.send(op("new", order(maker, 2, "sell", "10", "1", pair, ",'resent':true")));
        TestVenue.await(() -> status(maker, 2).body().has("reason"));

        status(maker, 2).is(200, "{'reason':'not_received'}");
        stream.abort();
    }

    @Test
    void aTimerIsConfirmedOnlyOnceTheLongAnswersBeforeItHaveBeenRead() throws IOException {
        try (UnansweringSocket stream =
                new UnansweringSocket(venue, venue.folder().trader())) {
            stream.send("{'op':'key','id':'" + "x".repeat(40_000) + "'}");
            stream.readThrough("\"op\":\"key\"");

            stream.send("{'op':'cancel_on_disconnect','account':" + maker + ",'timeout_ms':1000}");

            assertThat(stream.readThrough("too_slow")).doesNotContain("cancel_on_disconnect");
        }
    }

    @Test
    void aStreamThatReadsOnGetsThatConfirmation() throws InterruptedException {
        Socket stream = deafBeforeLongAnswers(1);
        stream.send("{'op':'cancel_on_disconnect','account':" + maker + ",'timeout_ms':60000}");
        // It waits for the timer's start.
        stream.send(op("new", order(maker, 2, "sell", "10", "1", pair, ",'valid_until':1")));
        TestVenue.await(() -> status(maker, 2).body().has("reason"));

        stream.listenAgain();

        assertHas(stream.next("reply"), "{'op':'key'}");
        assertHas(stream.next("reply"), "{'op':'cancel_on_disconnect'}");
        stream.abort();
    }

    private Socket deafBeforeLongAnswers(int count) throws InterruptedException {
        Socket stream = web.stream("accounts=none");
        stream.sendAndTurnDeaf("{'op':'key'}");
        for (int i = 0; i < count; i++) {
            stream.send("{'op':'key','id':'" + "x".repeat(40_000) + "'}");
        }
        // Once funds has decided a later request, those answers are on their way.
        stream.send(op("new", order(maker, 1, "sell", "10", "1", pair, ",'valid_until':1")));
        TestVenue.await(() -> status(maker, 1).body().has("reason"));
        return stream;
    }

    @Test
    void theControlsReachTheVenue() throws InterruptedException {
        Socket stream = web.stream("accounts=" + maker);
        post(maker, 1, "sell", "10", "1", pair, ",'valid_until':'2001-01-01T00:00:00Z'")
                .is(422, "{'error':'stale'}");
        post(maker, 2, "sell", "10", "1", pair, "").is(200, "{}");
        post(maker, 3, "buy", "10", "1", pair, ",'self_trade':'cancel_maker'").is(200, "{}");
        stream.awaitReport("{'event':'done','client_order_id':2,'reason':'self_trade'}");
        stream.awaitReport("{'event':'resting','client_order_id':3}");

        stream.send("{'op':'mass_cancel','account':" + maker + ",'client_order_id':4}");
        stream.awaitReport("{'event':'done','client_order_id':3,'reason':'cancelled','removal':'mass_cancel'}");
        stream.awaitReport("{'event':'done','client_order_id':4,'reason':'applied','cancelled':1}");

        post(maker, 5, "sell", "10", "1", pair, "").is(200, "{}");
        String timer = "{'account':" + maker + ",'timer':'mine','generation':";
        web.post("/v1/renew-timer", timer + "0}").is(409, "{'error':'no_timer','generation':0}");
        web.post("/v1/cancel-after", timer + "0,'timeout_ms':3600000}").is(200, "{'generation':1}");
        other.post("/v1/cancel-after", timer + "0,'timeout_ms':3600000}").is(200, "{'generation':1}");
        web.post("/v1/renew-timer", timer + "1}").is(200, "{'generation':1}");
        web.post("/v1/stop-timer", timer + "0}").is(409, "{'error':'superseded','generation':1}");
        web.post("/v1/cancel-after", timer + "1,'timeout_ms':100}").is(200, "{'generation':2}");
        stream.awaitReport("{'event':'done','client_order_id':5,'removal':'disconnect'}");
        web.post("/v1/renew-timer", timer + "2}").is(409, "{'error':'fired','generation':3}");
        web.post("/v1/stop-timer", timer + "3}").is(200, "{'generation':4}");

        long soon = (System.currentTimeMillis() + 3000) * 1000;
        post(maker, 6, "sell", "10", "1", pair, ",'expires_at':" + soon).is(200, "{}");
        stream.awaitReport("{'event':'done','client_order_id':6,'reason':'expired'}");
        stream.reports.forEach(report -> schemas.check(report, "Report"));
    }

    @Test
    void aKeysLimitsAreAnsweredWithTheirStatuses() throws InterruptedException {
        try (WebClient few = venue.web(0, venue.issue(Key.Access.TRADE, maker, new Allowance(0, 1)));
                WebClient slow = venue.web(0, venue.issue(Key.Access.TRADE, taker, new Allowance(1, 100_000)))) {
            few.post("/v1/orders", order(maker, 1, "sell", "10", "1", pair, "")).is(200, "{}");
            few.post("/v1/orders", order(maker, 2, "sell", "10", "1", pair, "")).is(422, "{'error':'too_many_orders'}");
            IntStream.iterate(1, id -> id + 1)
                    .mapToObj(id -> slow.post("/v1/orders", order(taker, id, "buy", "0.01", "0.001", pair, "")))
                    .filter(answer -> answer.status() != 200)
                    .findFirst()
                    .orElseThrow()
                    .is(429, "{'event':'refused','error':'rate_limited'}");
            IntStream.range(0, 20)
                    .mapToObj(_ -> slow.get("/v1/balances?account=" + taker))
                    .filter(answer -> answer.status() != 200)
                    .findFirst()
                    .orElseThrow()
                    .is(429, "{'error':'rate_limited'}");
        }
    }

    @Test
    void ordersAreCancelledWhenTheirClientsGatewayDies() throws InterruptedException {
        Socket doomed = other.stream("accounts=none&session=quotes");
        post(maker, 1, "sell", "10", "1", pair, "").is(200, "{}");
        doomed.send("{'op':'cancel_on_disconnect','account':" + maker + ",'timeout_ms':2000}");
        assertHas(doomed.next("reply"), "{'op':'cancel_on_disconnect'}");
        Socket watcher = web.stream("accounts=" + maker);
        venue.cluster().processes().kill(List.of("gateway-1"));
        try {
            watcher.awaitReport("{'event':'done','client_order_id':1,'removal':'disconnect'}");
        } finally {
            venue.cluster().up(TestVenue.PATIENCE);
        }
        other.get("/v1/orders?account=" + maker).is(200, "{'orders':[]}");
    }

    @Test
    void aBookRebuiltFromTheMarketStreamEqualsTheDepth() throws InterruptedException {
        post(maker, 1, "sell", "12", "1", pair, "").is(200, "{}");
        Socket market = web.open("/v1/market?pairs=" + pair);
        JsonNode message = market.next("depth");
        post(maker, 2, "sell", "11", "2", pair, "").is(200, "{}");
        post(maker, 3, "sell", "12", "3", pair, "").is(200, "{}");
        post(taker, 1, "buy", "11", "2", pair, "").is(200, "{}");

        Map<String, String> asks = new HashMap<>();
        while (true) {
            schemas.check(message, "MarketMessage")
                    .required("asks")
                    .forEach(level -> asks.put(
                            level.required("price").asString(),
                            level.required("quantity").asString()));
            if (message.required("seq").asLong() == 4) {
                break;
            }
            message = assertHas(market.next("update"), "{'previous_seq':" + message.required("seq") + "}");
        }
        asks.values().remove("0");
        assertThat(asks).isEqualTo(Map.of("12", "4"));
        assertHas(
                message,
                "{'trades':[{'price':'11','quantity':'2','taker_side':'buy'}],'best_bid':null,'best_ask':{'price':'12'}}");
        web.get("/v1/depth?pair=" + pair)
                .is(200, "{'seq':4,'bids':[],'asks':[{'price':'12','quantity':'4','orders':2}]}");
    }

    private Socket guardedStream() throws InterruptedException {
        Socket stream = web.stream("accounts=none");
        stream.send("{'op':'cancel_on_disconnect','account':" + maker + ",'timeout_ms':3600000}");
        stream.next("reply");
        return stream;
    }

    private WebClient.Answer post(
            long account, long id, String side, String price, String quantity, String in, String more) {
        return web.post("/v1/orders", order(account, id, side, price, quantity, in, more));
    }

    private WebClient.Answer status(long account, long id) {
        return web.get("/v1/status?account=" + account + "&client_order_id=" + id);
    }

    private String amend(long id, long target, String more) {
        return "{'account':%d,'client_order_id':%d,'pair':'%s','target_client_order_id':%d%s}"
                .formatted(maker, id, pair, target, more);
    }

    private static String order(
            long account, long id, String side, String price, String quantity, String in, String more) {
        return "{'account':%d,'client_order_id':%d,'pair':'%s','side':'%s','price':'%s','quantity':'%s'%s}"
                .formatted(account, id, in, side, price, quantity, more);
    }

    private static String op(String name, String json) {
        return "{'op':'" + name + "'," + json.substring(1);
    }
}
