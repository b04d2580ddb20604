package kestrel.system.apis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import kestrel.cli.Invocation;
import kestrel.client.BlockingClient;
import kestrel.client.Checkpoint;
import kestrel.client.ClientException;
import kestrel.client.Event;
import kestrel.client.Report;
import kestrel.client.ReportListener;
import kestrel.client.TransferBatch;
import kestrel.cluster.Credential;
import kestrel.pipeline.health.ServiceStatus;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.pipeline.spec.Setting;
import kestrel.pipeline.spec.Tuning;
import kestrel.protocol.Key;
import kestrel.protocol.Pair;
import kestrel.protocol.PairState;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.client.ReportCursor;
import kestrel.protocol.funds.Call;
import kestrel.protocol.funds.Fill;
import kestrel.protocol.operate.ListPair;
import kestrel.protocol.operate.SetFees;
import kestrel.protocol.operate.SetPairState;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** What clients learn after a trade, and of what no order caused. The venue keeps next to nothing of its logs. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(300)
class PostTradeTest {
    private final TestVenue venue = new TestVenue(
            false,
            Tuning.DEFAULT
                    .with(Setting.SEGMENT_BYTES, 8192)
                    .with(Setting.CACHE_BYTES, 8192)
                    .with(Setting.SNAPSHOT_INTERVAL_MS, 200)
                    .with(Setting.RESUME_GRACE_MS, 0));
    private final WebClient all = venue.web(1, venue.folder().operator());
    private final Schemas schemas = new Schemas(all.get("/openapi.json").body());

    private Pair pair;
    private long ann;
    private long bob;
    private Credential annKey;
    private WebClient web;
    private long lastId;

    @BeforeEach
    void open() throws InterruptedException {
        pair = venue.newPair();
        ann = venue.newAccount();
        bob = venue.newAccount();
        annKey = venue.issue(Key.Access.TRADE, ann);
        web = venue.web(0, annKey);
    }

    @AfterEach
    void hangUp() {
        web.close();
    }

    @AfterAll
    void stop() {
        all.close();
        venue.close();
    }

    @Test
    void everyFillIsListedPageByPageThoughOneSweepSpansSeveral() {
        trade(1);
        trade(2500);
        trade(1);
        List<Long> listed = new ArrayList<>();
        String page = "";
        do {
            JsonNode answer = schemas.check(
                    web.get("/v1/fills?limit=700&account=" + ann + page).is(200, "{}"), "Fills");
            answer.required("fills")
                    .forEach(fill -> listed.add(fill.required("trade_seq").asLong()));
            page = answer.has("next_page") ? "&page=" + answer.get("next_page").asString() : "";
        } while (!page.isEmpty());

        assertThat(listed)
                .isEqualTo(LongStream.rangeClosed(1, 2502).boxed().toList().reversed());
        assertThat(venue.operator().fills(bob, 5000)).map(Fill::tradeSeq).isEqualTo(listed);
        assertThat(web.get("/v1/fills?account=" + ann).body().has("next_page")).isTrue();
        web.get("/v1/fills?page=x&account=" + ann).is(400, "{'error':'malformed'}");
        web.get("/v1/fills?account=" + bob).is(403, "{'error':'forbidden'}");
    }

    @Test
    void aReversalReachesTheStreamsAndMarksItsTradeInEveryList() throws InterruptedException {
        WebClient.Socket stream = web.stream("");
        WebClient.Socket market = web.open("/v1/market?pairs=" + pair.name());
        market.next("depth");
        trade(2);
        long time = stream.awaitReport("{'event':'fill','trade_seq':1}")
                .required("time_us")
                .asLong();
        command("reverse --trade 1 --pair " + pair.name());

        Jsons.assertHas(
                schemas.check(stream.awaitReport("{'event':'reversal'}"), "Report"),
                "{'account':" + ann
                        + ",'trade_seq':1,'side':'buy','price':'1','quantity':'0.001','liquidity':'maker','trade_time_us':"
                        + time + "}");
        JsonNode message;
        do {
            message = schemas.check(market.next(), "MarketMessage");
        } while (!message.has("trade"));
        Jsons.assertHas(message, "{'type':'reversal','trade':{'trade_seq':1,'time_us':" + time + "}}");

        assertThat(reversedIn(web.get("/v1/fills?account=" + ann), "fills", "Fills"))
                .containsExactly(1L);
        assertThat(reversedIn(web.get("/v1/history?account=" + ann), "fills", "Fills"))
                .containsExactly(1L);
        // The other gateway begins to follow the market only after the reversal.
        for (WebClient gateway : List.of(web, all)) {
            assertThat(reversedIn(gateway.get("/v1/trades?pair=" + pair.name()), "trades", "Trades"))
                    .containsExactly(1L);
        }
        assertThat(command("trades").lines().filter(row -> row.startsWith(pair.name() + ",")))
                .satisfiesExactly(
                        first -> assertThat(first).contains("," + time + ",").endsWith(",true,false"),
                        second -> assertThat(second).endsWith(",false,false"));
        assertThat(command("history --account " + ann + " --order " + (lastId - 2)))
                .contains(",fill,reversed,");
    }

    @Test
    void statusMessagesComeOnceEvenIfTheLogsHaveGoneMeanwhile() throws InterruptedException {
        WebClient.Socket live = web.stream("");
        String cursor = live.cursor;
        WebClient.Socket market = web.open("/v1/market?pairs=" + pair.name());
        market.next("depth");
        venue.operator().operate(new SetPairState(pair.id(), PairState.HALTED));
        venue.operator().operate(new SetFees(pair.id(), 3, 4));
        venue.operator().operate(new ListPair(new Pair(0, "NEW-USD", 0, 1, 100_000, 1000, 0, 0, 1000, 0)));
        move("out", ann, -100_000_000);
        move("of-another", bob, 1);
        String[] wanted = {
            "{'type':'pair','change':'state','pair':'" + pair.name() + "','state':'halted'}",
            "{'type':'pair','change':'fees','maker_fee_bps':3,'taker_fee_bps':4}",
            "{'type':'pair','change':'listed','pair':'NEW-USD','tick_size':'0.01'}",
            "{'type':'withdrawal','account':" + ann + ",'asset':'USD','amount':'1','reference':'out'}"
        };
        Jsons.assertAll(notices(live), wanted);
        Jsons.assertHas(schemas.check(market.next(), "MarketMessage"), wanted[0]);

        long end = transferLogs().mapToLong(ServiceStatus::end).max().orElseThrow();
        while (transferLogs().anyMatch(log -> log.start() <= end)) {
            venue.operator()
                    .transfer(
                            new TransferBatch(
                                    "filler-" + ++lastId, Collections.nCopies(2000, new Call.Transfers.Row(bob, 1, 1))),
                            _ -> {});
            Thread.sleep(100);
        }
        WebClient.Socket late = web.open("/v1/stream?cursor=" + cursor);
        Jsons.assertAll(notices(late), wanted);
        assertThat(notices(web.open("/v1/stream?cursor=" + late.cursor))).isEmpty();
    }

    @Test
    void aLongPageOfTheFeedHasPingsInside() throws InterruptedException {
        trade(1000);
        web.get("/v1/ledger").is(200, "{}");
        WebClient.Socket feed = web.open("/v1/post-trade");
        for (int records = 0; records < 1000; ) {
            records += feed.next("records").required("records").size();
        }
        assertThat(feed.mostUnpinged.get()).isLessThanOrEqualTo(32 * 1024);
    }

    @Test
    void theFeedResumesAnywhereAndShowsAKeyOnlyItsOwnSide() throws InterruptedException {
        trade(1);
        JsonNode first = schemas.check(web.get("/v1/ledger").is(200, "{'more':false}"), "Records");
        Jsons.assertAll(
                first.required("records"),
                "{'type':'deposit','asset':'BTC'}",
                "{'type':'deposit','reference':'for-" + ann + "'}",
                "{'type':'trade','maker':{'account':" + ann + "}}");
        assertThat(first.at("/records/2").has("taker")).isFalse();
        String cursor = first.required("cursor").asString();

        WebClient.Socket feed = all.open("/v1/post-trade?cursor=" + cursor);
        trade(1);
        command("reverse --trade 1 --pair " + pair.name());
        List<JsonNode> records = new ArrayList<>();
        while (records.size() < 2) {
            schemas.check(feed.next("records"), "RecordsMessage")
                    .required("records")
                    .forEach(records::add);
        }
        String[] wanted = {
            "{'type':'trade','trade_seq':2,'taker':{'account':" + bob + ",'fee':'0.00001','fee_asset':'USD'}}",
            "{'type':'reversal','trade_seq':1,'trade_time_us':" + first.at("/records/2/time_us") + "}"
        };
        Jsons.assertAll(records, wanted);

        long second = records.getFirst().required("time_us").asLong();
        Jsons.assertAll(all.get("/v1/ledger?since=" + second).body().required("records"), wanted);
        all.get("/v1/ledger?cursor=" + feed.cursor).is(200, "{'records':[]}");
        assertThat(command("trades --from " + second).lines().skip(1))
                .singleElement()
                .asString()
                .startsWith(pair.name() + ",2,");
        web.get("/v1/ledger?cursor=" + cursor.replaceFirst("-", "-1")).is(400, "{'error':'malformed'}");
        assertThat(web.handshake("/v1/post-trade?cursor=nonsense")).isEqualTo(400);
    }

    @Test
    void aBlockingClientGivesItsListenerCheckpointsAndDoesNotDeadlockUnderItsLock() throws InterruptedException {
        CompletableFuture<BlockingClient> own = new CompletableFuture<>();
        CompletableFuture<Checkpoint> inOnCursor = new CompletableFuture<>();
        Object lock = new Object();
        CountDownLatch reporting = new CountDownLatch(1);
        List<Event> heard = new ArrayList<>();
        ReportListener listener = new ReportListener() {
            @Override
            public void onReport(Report report) {
                reporting.countDown();
                synchronized (lock) {
                    heard.add(report.event);
                }
            }

            @Override
            public void onCursor(ReportCursor cursor) {
                if (own.isDone()) {
                    inOnCursor.complete(own.join().checkpoint());
                }
            }
        };
        try (BlockingClient client =
                BlockingClient.connect(venue.folder().clientOptions(annKey, 0), TestVenue.PATIENCE, listener)) {
            own.complete(client);
            synchronized (lock) {
                client.send(order(ann, Side.BUY, 1), 0);
                reporting.await();
                assertThatThrownBy(client::checkpoint).hasMessageContaining("onCheckpoint");
                assertThatThrownBy(() -> client.send(order(ann, Side.BUY, 1), 0))
                        .hasMessageContaining("lock");
            }
            client.drain();
            assertThat(inOnCursor.join().cursor().shards()).isEqualTo(2);
            assertThat(heard).containsExactly(Event.ACCEPTED, Event.RESTING);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aTransferThatTheProgramsOwnCodeCutsShortIsInDoubt(boolean byLock) {
        Object lock = new Object();
        TransferBatch batch = new TransferBatch("cut-short-" + ann, List.of(new Call.Transfers.Row(ann, 1, 1)));
        LongConsumer progress = _ -> {
            if (!byLock) {
                throw new IllegalArgumentException("the program's own bug");
            }
            synchronized (lock) {
                lastId++;
            }
        };
        synchronized (lock) {
            assertThatThrownBy(() -> venue.operator().transfer(batch, progress))
                    .isInstanceOfSatisfying(
                            ClientException.class, e -> assertThat(e.inDoubt()).isTrue());
        }

        assertThat(venue.operator().transfer(batch, _ -> {}).repeated()).isEqualTo(1);
    }

    /** Bob sweeps so many of Ann's bids. None of the orders is tracked. */
    private void trade(int count) {
        for (int i = 0; i < count; i++) {
            venue.operator().send(order(ann, Side.BUY, 1), 0);
        }
        venue.operator().send(order(bob, Side.SELL, count), 0);
        venue.operator().drain();
    }

    private Request order(long account, Side side, int lots) {
        return new Request().limit(account, ++lastId, pair.id(), side, TimeInForce.GTC, 100, lots);
    }

    private void move(String reference, long account, long units) {
        venue.operator()
                .transfer(new TransferBatch(reference, List.of(new Call.Transfers.Row(account, 1, units))), _ -> {});
    }

    private String command(String line) {
        return Invocation.ofLine(line + " --dir " + venue.folder().path()).output();
    }

    private List<Long> reversedIn(WebClient.Answer answer, String list, String schema) {
        return schemas.check(answer.is(200, "{}"), schema)
                .required(list)
                .valueStream()
                .filter(row -> row.path("reversed").asBoolean(false))
                .map(row -> row.required("trade_seq").asLong())
                .toList();
    }

    /** All that the stream has so far. */
    private List<JsonNode> notices(WebClient.Socket stream) throws InterruptedException {
        List<JsonNode> notices = new ArrayList<>();
        stream.send("{'op':'sync'}");
        for (JsonNode message = stream.next(); !message.has("op"); message = stream.next()) {
            schemas.check(message, "StreamMessage").path("notices").forEach(notices::add);
        }
        return notices;
    }

    private Stream<ServiceStatus> transferLogs() {
        return venue.cluster().status().stream()
                .flatMap(process -> Stream.ofNullable(process.status()))
                .flatMap(status -> status.service(ServiceNames.TRANSFERS).stream());
    }
}
