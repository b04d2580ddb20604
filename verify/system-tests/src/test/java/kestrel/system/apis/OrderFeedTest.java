package kestrel.system.apis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import kestrel.cli.Invocation;
import kestrel.client.BlockingClient;
import kestrel.client.Event;
import kestrel.client.Report;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.pipeline.spec.Setting;
import kestrel.pipeline.spec.Tuning;
import kestrel.protocol.Action;
import kestrel.protocol.ClosedOrder;
import kestrel.protocol.Conditions;
import kestrel.protocol.Key;
import kestrel.protocol.Ladder;
import kestrel.protocol.Outcome;
import kestrel.protocol.Pair;
import kestrel.protocol.PairState;
import kestrel.protocol.Quotes;
import kestrel.protocol.Reason;
import kestrel.protocol.Request;
import kestrel.protocol.RequestOptions;
import kestrel.protocol.SelfTrade;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.Words;
import kestrel.protocol.funds.AccountReply;
import kestrel.protocol.funds.FillsMark;
import kestrel.protocol.operate.SetPairState;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** The record of orders is held to what a client was told at the time. The logs keep next to nothing, so it comes from the archive. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(300)
class OrderFeedTest {
    private final TestVenue venue = new TestVenue(
            false,
            Tuning.DEFAULT
                    .with(Setting.SEGMENT_BYTES, 4096)
                    .with(Setting.SNAPSHOT_INTERVAL_MS, 200)
                    .with(Setting.RESUME_GRACE_MS, 3000));
    private final WebClient all = venue.web(1, venue.folder().operator());
    private final Schemas schemas = new Schemas(all.get("/openapi.json").body());
    private final List<Report> told = new CopyOnWriteArrayList<>();
    private final Map<Long, Request> sent = new HashMap<>();
    private List<Pair> pairs = List.of();
    private long ann;
    private long bob;

    @BeforeAll
    void tradeUntilTrimmed() throws InterruptedException {
        pairs = List.of(venue.newPair(), venue.newPair());
        ann = venue.newAccount();
        bob = venue.newAccount();
        Random random = new Random(1);
        BlockingClient client = venue.operator();
        // The sender would hear of each acceptance early, from funds.
        try (BlockingClient watcher = BlockingClient.connect(
                venue.folder().clientOptions(venue.folder().operator(), 0),
                Duration.ofMinutes(1),
                report -> told.add(report.copy()))) {
            for (long id = 100; id < 3100; id++) {
                sent.put(id, request(id, random));
                client.send(new Request().copyFrom(Objects.requireNonNull(sent.get(id))), 0);
                if (id % 50 == 0) {
                    client.drain();
                }
            }
            client.send(new Request().massCancel(ann, 5000, Request.ALL_PAIRS), 0);
            client.drain();
            watcher.sync();
        }
        // A mass cancel is in the record as its removals.
        told.removeIf(report -> report.clientOrderId == 5000 || report.reason != null);
        while (venue.cluster().status().stream()
                .flatMap(process -> Stream.ofNullable(process.status()))
                .flatMap(status ->
                        status.service(ServiceNames.shard(pairs.getFirst().shard())).stream())
                .anyMatch(log -> log.start() == 0)) {
            Thread.sleep(100);
        }
    }

    @AfterAll
    void stop() {
        all.close();
        venue.close();
    }

    @Test
    void theFeedHasEveryEventOnceAndInOrderAndAKeySeesOnlyItsOwn() throws InterruptedException {
        List<JsonNode> whole = feed(all, "");
        try (WebClient own = venue.web(0, venue.issue(Key.Access.READ, ann))) {
            assertThat(feed(own, ""))
                    .containsExactlyInAnyOrderElementsOf(whole.stream()
                            .filter(event -> event.path("account").asLong() == ann)
                            .toList());
            own.get("/v1/orders/closed?account=" + bob).is(403, "{'error':'forbidden'}");
        }
        for (Pair pair : pairs) {
            for (long account : List.of(ann, bob)) {
                assertThat(whole.stream()
                                .filter(event ->
                                        event.required("pair").asString().equals(pair.name())
                                                && event.required("account").asLong() == account
                                                && !event.has("removal"))
                                .filter(event ->
                                        event.required("client_order_id").asLong() != 5000)
                                .map(event ->
                                        event.required("event").asString() + " " + event.required("client_order_id")
                                                + " " + event.path("reason").asString("") + " "
                                                + event.path("trade_seq").asLong(0)))
                        .hasSizeGreaterThan(1000)
                        .isEqualTo(told.stream()
                                .filter(report -> report.pair == pair.id() && report.account == account)
                                .map(report -> Words.of(report.event) + " " + report.clientOrderId + " "
                                        + report.reasonText() + " " + report.tradeSeq)
                                .toList());
            }
        }
        long since = whole.get(whole.size() / 2).required("time_us").asLong();
        assertThat(feed(all, "?since=" + since)).hasSize((int) whole.stream()
                .filter(event -> event.required("time_us").asLong() >= since)
                .count());
    }

    @Test
    void aRequestIsRecordedWithWhatWasSentAndNothingElse() throws InterruptedException {
        int pair = venue.newPair().id();
        long account = venue.newAccount();
        long expiry = 4_000_000_000_000_000L;
        RequestOptions options = RequestOptions.NONE.withExpiry(expiry).withSelfTrade(SelfTrade.CANCEL_MAKER);
        Ladder offTheGrid = Ladder.builder().bid(0, 2).ask(105, 1).build();
        for (Request request : List.of(
                new Request()
                        .limit(account, 1, pair, Side.SELL, TimeInForce.GTC, 200, 1)
                        .with(options),
                Quotes.fail(new Request().quote(account, 2, pair, offTheGrid), Reason.OFF_TICK),
                new Request().protect(account, 3, pair, 4, 500),
                new Request().replace(account, 4, pair, 99, 200, 1))) {
            venue.operator().send(request, 0);
            venue.operator().drain();
        }

        List<JsonNode> accepted = feed(all, "").stream()
                .filter(event -> event.has("action") && event.path("account").asLong(0) == account)
                .toList();
        Jsons.assertAll(
                accepted,
                "{'expires_at':" + expiry + ",'self_trade':'cancel_maker'}",
                "{'asks':[['1.05','0.001']]}",
                "{'quantity':'0.004','window_ms':500}",
                "{'target_client_order_id':99}");
        assertThat(accepted.get(1).has("bids")).isFalse();
        assertThat(accepted.get(3).has("side")).isFalse();
    }

    @Test
    void eachLevelOfAQuoteIsAnOrderOfItsOwn() throws InterruptedException {
        int pair = venue.newPair().id();
        long maker = venue.newAccount();
        long taker = venue.newAccount();
        for (Request request : List.of(
                new Request()
                        .quote(
                                maker,
                                1,
                                pair,
                                Ladder.builder().bid(99, 2).bid(98, 3).build()),
                new Request().limit(taker, 1, pair, Side.SELL, TimeInForce.IOC, 98, 3),
                new Request().quote(maker, 2, pair, Ladder.builder().ask(105, 1).build()))) {
            venue.operator().send(request, 0);
            venue.operator().drain();
        }

        assertThat(venue.operator()
                        .closedOrders(maker, pair, 10, FillsMark.NEWEST)
                        .rows())
                .map(order -> order.price() + " " + order.total() + " " + order.filled())
                .containsExactly("98 3 1", "99 2 2");
        assertThat(feed(all, "").stream()
                        .filter(event -> event.path("account").asLong() == maker)
                        .map(event -> event.required("event").asString() + " "
                                + event.path("level_price")
                                        .asString("" + event.path("bids").size())))
                .containsExactly(
                        "accepted 2",
                        "resting 0.99",
                        "resting 0.98",
                        "done 0",
                        "fill 0.99",
                        "done 0.99",
                        "fill 0.98",
                        "accepted 0",
                        "done 0.98",
                        "resting 1.05",
                        "done 0");
    }

    @Test
    void sinceTakesAllOfALongUncrossOrNone() throws InterruptedException {
        int pair = venue.newPair().id();
        long buyer = venue.newAccount();
        long seller = venue.newAccount();
        int trades = 2000;
        BlockingClient client = venue.operator();
        client.operate(new SetPairState(pair, PairState.AUCTION));
        for (long id = 1; id <= trades; id++) {
            client.send(new Request().limit(buyer, id, pair, Side.BUY, TimeInForce.GTC, 100, 1), 0);
            if (id % 50 == 0) {
                client.drain();
            }
        }
        client.send(new Request().limit(seller, 1, pair, Side.SELL, TimeInForce.GTC, 100, trades), 0);
        client.drain();
        client.operate(new SetPairState(pair, PairState.OPEN));
        // Its answer comes after the whole uncross.
        client.send(new Request().cancel(seller, 2, pair, 1), 0);
        client.drain();

        try (WebClient own = venue.web(0, venue.issue(Key.Access.READ, seller))) {
            List<Long> times = fillTimes(own, "");
            assertThat(times).hasSize(trades).containsOnly(times.getFirst());
            assertThat(fillTimes(own, "?since=" + times.getFirst())).hasSize(trades);
            assertThat(feed(own, "?since=" + (times.getFirst() + 1)))
                    .allMatch(event -> event.path("client_order_id").asLong(0) == 2);
        }
    }

    private List<Long> fillTimes(WebClient web, String start) {
        return feed(web, start).stream()
                .filter(event -> event.has("trade_seq"))
                .map(event -> event.required("time_us").asLong())
                .toList();
    }

    @Test
    void theHistoryOfAMassCancelIsThatOfItsRemovals() {
        assertThat(Invocation.in(venue.folder().path(), "history", "--account=" + ann, "--order=5000")
                        .output()
                        .lines())
                .filteredOn(row -> row.contains(",done,cancelled,"))
                .isNotEmpty()
                .hasSize((int)
                        told.stream().filter(report -> report.removal != null).count());
    }

    @Test
    void aCursorOfAnotherFeedOrADamagedOneIsRefused() {
        String ofLedger = all.get("/v1/ledger").body().required("cursor").asString();
        String own = all.get("/v1/orders/feed").body().required("cursor").asString();
        all.get("/v1/orders/feed?cursor=" + ofLedger).is(400, "{'error':'malformed'}");
        all.get("/v1/orders/feed?cursor=" + own.replaceFirst("-", "-1")).is(400, "{'error':'malformed'}");
        all.get("/v1/ledger?cursor=" + own).is(400, "{'error':'malformed'}");
    }

    @ParameterizedTest
    @ValueSource(ints = {17, 1000})
    void closedOrdersAreListedNewestFirstWithTheirLastTerms(int limit) {
        List<ClosedOrder> listed = new ArrayList<>();
        for (FillsMark from = FillsMark.NEWEST; from != null; ) {
            AccountReply.ClosedOrders page = venue.operator().closedOrders(ann, Request.ALL_PAIRS, limit, from);
            assertThat(page.rows()).hasSizeLessThanOrEqualTo(limit);
            listed.addAll(page.rows());
            from = page.next();
        }
        assertThat(listed).hasSizeGreaterThan(500).containsExactlyInAnyOrderElementsOf(closedAsTold());
        assertThat(listed.reversed()).map(ClosedOrder::timeMicros).isSorted();
    }

    @Test
    void httpAWebSocketAndTheCommandLineListThemToo() throws InterruptedException {
        Pair pair = pairs.getFirst();
        List<ClosedOrder> closed = closedAsTold().stream()
                .filter(order -> order.pair() == pair.id())
                .toList();
        JsonNode page = schemas.check(
                all.get("/v1/orders/closed?limit=5&account=" + ann + "&pair=" + pair.name())
                        .is(200, "{}"),
                "ClosedOrders");
        Jsons.assertHas(
                page.required("orders").get(0),
                "{'client_order_id':" + closed.getLast().clientOrderId() + ",'reason':'cancelled'}");
        assertThat(page.has("next_page")).isTrue();

        WebClient.Socket stream = all.stream("");
        stream.send("{'op':'closed_orders','limit':5,'account':" + ann + ",'pair':'" + pair.name() + "'}");
        JsonNode message = stream.next();
        while (!message.has("op")) {
            message = stream.next();
        }
        assertThat(message.findValue("orders")).isEqualTo(page.required("orders"));

        assertThat(Invocation.in(
                                venue.folder().path(),
                                "orders",
                                "--closed",
                                "--account=" + ann,
                                "--pair=" + pair.name())
                        .output()
                        .lines())
                .hasSize(1 + closed.size());
        assertThatThrownBy(() -> venue.operator().closedOrders(ann, 9999, 1, FillsMark.NEWEST))
                .hasMessageContaining("unknown_pair");
    }

    private Request request(long id, Random random) {
        // An id says whose order it is and on which pair, so that most targets exist.
        long account = id % 2 == 0 ? ann : bob;
        int pair = pairs.get((int) (id / 2 % 2)).id();
        long target = id - 4L * random.nextInt(1, 20);
        long price = random.nextInt(95, 105);
        long lots = random.nextInt(1, 9);
        Side side = Side.values()[random.nextInt(2)];
        return switch (random.nextInt(8)) {
            case 0 -> new Request().cancel(account, id, pair, target);
            case 1 -> new Request().replace(account, id, pair, target, price, lots);
            case 2 -> new Request().limit(account, id, pair, side, TimeInForce.IOC, price, lots);
            default -> new Request().limit(account, id, pair, side, TimeInForce.GTC, price, lots);
        };
    }

    private List<ClosedOrder> closedAsTold() {
        Map<Long, Request> terms = new HashMap<>();
        Map<Long, Long> filled = new HashMap<>();
        Map<Long, Report> ends = new LinkedHashMap<>();
        for (Report report : told.stream().filter(any -> any.account == ann).toList()) {
            long id = report.clientOrderId;
            Request request = Objects.requireNonNull(sent.get(id));
            if (report.event == Event.FILL) {
                filled.merge(id, report.quantity, Long::sum);
            } else if (report.event == Event.DONE && request.action == Action.NEW) {
                ends.put(id, report);
            } else if (report.outcome == Outcome.APPLIED && request.action == Action.REPLACE) {
                // One that leaves nothing open only cancels.
                Report end = ends.get(request.target);
                if (end == null || end.outcome != Outcome.CANCELLED) {
                    terms.put(request.target, request);
                }
            }
        }
        return ends.values().stream()
                .map(end -> {
                    Request last =
                            Objects.requireNonNull(terms.getOrDefault(end.clientOrderId, sent.get(end.clientOrderId)));
                    return new ClosedOrder(
                            end.timeMicros,
                            end.clientOrderId,
                            end.pair,
                            Objects.requireNonNull(end.side),
                            last.price,
                            last.quantity,
                            filled.getOrDefault(end.clientOrderId, 0L),
                            Objects.requireNonNull(end.outcome),
                            "",
                            Conditions.NONE,
                            0);
                })
                .toList();
    }

    private List<JsonNode> feed(WebClient web, String start) {
        List<JsonNode> events = new ArrayList<>();
        for (String query = start; ; ) {
            JsonNode page = schemas.check(web.get("/v1/orders/feed" + query).is(200, "{}"), "OrderEvents");
            page.required("events").forEach(events::add);
            query = "?cursor=" + page.required("cursor").asString();
            if (!page.required("more").asBoolean()) {
                assertThat(all.get("/v1/orders/feed" + query).is(200, "{}").required("events"))
                        .isEmpty();
                return events;
            }
        }
    }
}
