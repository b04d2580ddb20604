package kestrel.system.apis;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static kestrel.system.apis.Jsons.assertHas;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.stream.Stream;
import kestrel.apis.ApiServers;
import kestrel.cli.gateway.GatewaySite;
import kestrel.client.BlockingClient;
import kestrel.cluster.Credential;
import kestrel.history.Page;
import kestrel.history.Search;
import kestrel.platform.Address;
import kestrel.platform.MemoryBudget;
import kestrel.protocol.Key;
import kestrel.protocol.Pair;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.Venue;
import kestrel.protocol.operate.ListPair;
import kestrel.web.LedgerSource;
import kestrel.web.Route;
import kestrel.web.WebApi;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;

/** An HTTP API with one thread and a tiny budget, in front of a real venue. After each test another key must still trade. */
@Timeout(120)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ApiMemoryTest {
    private static final int MIB = 1 << 20;
    private static final byte[] LARGE_ANSWER = new byte[12 * MIB];

    private final TestVenue venue = new TestVenue(false);
    private final long account = venue.newAccount();
    private final Credential reader = venue.issue(Key.Access.READ, account);
    private final String key = "Authorization: Bearer " + reader.id() + ":" + reader.secret() + "\r\n";
    private final List<Throwable> failures = new CopyOnWriteArrayList<>();
    private final List<AutoCloseable> opened = new ArrayList<>();
    private final CompletableFuture<Boolean> slowWorkStarted = new CompletableFuture<>();
    private StuckLedger ledger = new StuckLedger();
    private Address address = new Address("127.0.0.1", 1);
    private int lastOrder;
    private volatile Consumer<Consumer<Boolean>> confirmVenue = answer -> answer.accept(true);

    ApiMemoryTest() throws InterruptedException {}

    @AfterEach
    void anotherKeyIsServed() throws Exception {
        try {
            String order = "'account':" + account + ",'client_order_id':" + ++lastOrder
                    + ",'pair':'BTC-USD','side':'buy','price':'1','quantity':'1'";
            web(venue.folder().trader()).post("/v1/orders", "{" + order + "}").is(200, "{'event':'accepted'}");
            assertThat(failures).isEmpty();
        } finally {
            while (!opened.isEmpty()) {
                opened.removeLast().close();
            }
            ledger = new StuckLedger();
        }
    }

    @AfterAll
    void stop() {
        venue.close();
    }

    @Test
    void answersThatAreLeftUnreadAreDropped() throws IOException {
        openApi(256 * MIB);
        List<Socket> sockets = new ArrayList<>();
        for (int i = 0; i < 10; i++) {
            sockets.add(send("GET /large HTTP/1.1\r\nHost: h\r\nConnection: close\r\n" + key + "\r\n"));
            assertThat(status(sockets.getLast())).isEqualTo(200);
        }
        web(reader).get("/v1/key").is(200, "{}");

        int whole = 0;
        for (Socket socket : sockets) {
            whole += socket.getInputStream().readAllBytes().length > LARGE_ANSWER.length ? 1 : 0;
        }
        assertThat(whole).isLessThan(4);
    }

    @Test
    void connectionsWithNoKeyMakeRoomForNewOnes() throws IOException {
        openApi(16 * MIB);
        Socket first = send("GET /v1/key HTTP/1.1\r\nHost: h\r\n\r\n");
        assertThat(status(first)).isEqualTo(401);
        for (int i = 0; i < 100; i++) {
            assertThat(status(send("GET /v1/key HTTP/1.1\r\nHost: h\r\n\r\n"))).isEqualTo(401);
        }
        assertThat(new String(first.getInputStream().readAllBytes(), ISO_8859_1))
                .contains("HTTP/1.1 503", "overloaded");
    }

    @Test
    void emptyHeadersCountForTheMemoryThatTheyTake() throws IOException {
        openApi(16 * MIB);
        assertThat(status(send("GET /openapi.json HTTP/1.1\r\nHost: h\r\n" + "a:\r\n".repeat(7000))))
                .isEqualTo(503);
    }

    @Test
    void operationsThatWaitCountForTheMemoryThatTheyTake() throws IOException, InterruptedException {
        openApi(16 * MIB);
        WebClient.Socket stream = web(reader).stream("accounts=none");
        stream.send("[" + "{},".repeat(21_000) + "{}]");
        assertHas(stream.next("closing"), "{'status':503,'error':'overloaded'}");
    }

    @Test
    void depthsWaitForRoomAndOneThatCanHaveNoneIsRefused() throws IOException, InterruptedException {
        openApi(16 * MIB);
        WebClient.Socket stream = web(reader).stream("accounts=none");
        String depth = "{'op':'depth','pair':'BTC-USD','limit':2000}";
        stream.send("[" + (depth + ",").repeat(99) + depth.replace("2000", "10000") + "]");
        for (int i = 0; i < 99; i++) {
            stream.next("reply");
        }
        assertHas(stream.next("error"), "{'status':503,'error':'overloaded'}");
        web(reader).get("/v1/depth?pair=BTC-USD&limit=10000").is(503, "{'error':'overloaded'}");
    }

    @Test
    void aListOfOrdersThatTheKeyHasNoRoomForIsRefused() throws IOException, InterruptedException {
        rest(3000);
        openApi(16 * MIB);
        web(reader).get("/v1/orders?account=" + account).is(503, "{'error':'overloaded'}");
        WebClient.Socket stream = web(reader).stream("accounts=none");
        stream.send("{'op':'orders','account':" + account + "}");
        assertHas(stream.next("error"), "{'status':503,'error':'overloaded'}");

        openApi(256 * MIB);
        assertThat(web(reader)
                        .get("/v1/orders?account=" + account)
                        .is(200, "{}")
                        .get("orders")
                        .size())
                .isGreaterThanOrEqualTo(3000);
    }

    @Test
    void readsOfManyStreamsTakeTurnsAndAreAllAnswered() throws IOException, InterruptedException {
        String quiet = venue.newPair().name();
        openApi(256 * MIB);
        readOnFiveStreams("balances", "'account':" + account, 300);
        // Each stream alone passes the bound on lists. Funds sends them one at a time, and none may wait for 10 s.
        // The rounds together need more places than the key has, so each must be given back.
        for (int round = 0; round < 3; round++) {
            readOnFiveStreams("orders", "'account':" + account + ",'pair':'" + quiet + "'", 20);
        }
    }

    @Test
    void aKeysReadsBeyondThoseThatMayWaitAreRefusedAtOnce() throws IOException, InterruptedException {
        openApi(256 * MIB);
        String read = "{'op':'orders','account':" + account + "}";
        List<WebClient.Socket> streams = new ArrayList<>();
        for (int i = 0; i < 40; i++) {
            streams.add(web(reader).stream("accounts=none"));
        }
        streams.forEach(stream -> stream.send("[" + (read + ",").repeat(255) + read + "]"));
        try {
            List<String> heard = new ArrayList<>();
            while (heard.size() < 40 * 256
                    && heard.stream().noneMatch(text -> text.contains("too many reads waiting"))) {
                streams.stream()
                        .filter(WebClient.Socket::hasNext)
                        .forEach(stream -> heard.add(stream.nextNow().toString()));
                Thread.sleep(1);
            }
            assertThat(heard).anySatisfy(text -> assertThat(text).contains("overloaded", "too many reads waiting"));
        } finally {
            streams.forEach(WebClient.Socket::abort);
        }
    }

    @Test
    void theListingWaitsForChangesThatTheGatewayHasYetToHearOf() throws IOException {
        ApiServers apis = openApi(256 * MIB);
        String added = "LATE";
        venue.operator().operate(new ListPair(new Pair(0, added, 0, 1, 100_000, 1000, 0, 0, 1000, 0)));
        confirmVenue = answer -> {
            Venue told = venue.operator().venue();
            apis.onVenue(new Venue(
                    told.version(), told.listing(), apis.directory().venue().keys(), told.placement()));
            answer.accept(true);
        };
        assertThat(web(reader).get("/v1/listing").is(200, "{}").toString()).contains(added);

        confirmVenue = answer -> answer.accept(false);
        web(reader).get("/v1/listing").is(503, "{'error':'not_ready'}");
        confirmVenue = answer -> answer.accept(true);
    }

    @Test
    void aGatewayThatCanAskNoneOfSeveralPartitionsGivesNoListing() throws IOException {
        ApiServers apis = openApi(256 * MIB);
        Venue known = apis.directory().venue();
        apis.onVenue(new Venue(known.version() + 1, known.listing().withSplit(0), known.keys(), known.placement()));
        confirmVenue = answer -> answer.accept(false);
        try {
            web(reader).get("/v1/listing").is(503, "{'error':'not_ready'}");
        } finally {
            confirmVenue = answer -> answer.accept(true);
        }
    }

    @Test
    void searchesThatWaitForAShardLeaveThePostTradeFeedItsPlaces() throws IOException, InterruptedException {
        openApi(1024 * MIB);
        WebClient.Socket stream = web(reader).stream("accounts=none");
        try {
            stream.send(Collections.nCopies(4, "{'op':'order_feed'},{'op':'history','account':" + account + "}")
                    .toString());
            ledger.started.acquire(4);

            web(reader).open("/v1/post-trade").next("records");
        } finally {
            ledger.over.complete(true);
        }
    }

    @Test
    void pollsThatWaitAtTheLedgersEndKeepNobodyFromASettledPage() throws IOException, InterruptedException {
        openApi(1024 * MIB);
        WebClient.Socket stream = web(reader).stream("accounts=none");
        try {
            stream.send(Collections.nCopies(4, "{'op':'ledger'}").toString());
            ledger.started.acquire(4);
            ledger.next = 1;

            web(reader).get("/v1/ledger").is(200, "{'more':true}");
        } finally {
            ledger.over.complete(true);
        }
    }

    @Test
    void norDoPostTradeStreams() throws IOException, InterruptedException {
        openApi(1024 * MIB);
        ledger.isSlow = true;
        try {
            for (int stream = 0; stream < 4; stream++) {
                web(reader).open("/v1/post-trade");
            }
            ledger.started.acquire(4);
            ledger.isSlow = false;
            ledger.next = 1;

            web(reader).get("/v1/ledger").is(200, "{'more':true}");
        } finally {
            ledger.over.complete(true);
        }
    }

    @Test
    void workCountsEvenAfterItsConnectionHasGone() throws IOException, InterruptedException {
        openApi(16 * MIB);
        try (Socket _ = send("GET /slow HTTP/1.1\r\nHost: h\r\n" + key + "\r\n")) {
            TestVenue.await(slowWorkStarted::isDone);
        }
        web(reader).get("/slow").is(503, "{'error':'overloaded'}");
    }

    @Test
    void aKeyHasOnlyItsShareOfTheMemoryForQuietStreams() throws IOException {
        openApi(16 * MIB);
        String upgrade = "GET /v1/stream?accounts=none HTTP/1.1\r\nHost: h\r\n" + key
                + "Connection: Upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n";
        List<Integer> statuses = new ArrayList<>();
        for (int i = 0; i < 40; i++) {
            statuses.add(status(send(upgrade)));
        }
        assertThat(statuses).startsWith(101).endsWith(503);
    }

    private void readOnFiveStreams(String op, String fields, int times) throws InterruptedException {
        String read = "{'op':'" + op + "'," + fields + "}";
        List<WebClient.Socket> streams = new ArrayList<>();
        for (int i = 0; i < 5; i++) {
            streams.add(web(reader).stream("accounts=none"));
        }
        streams.forEach(stream -> stream.send("[" + (read + ",").repeat(times - 1) + read + "]"));
        for (WebClient.Socket stream : streams) {
            for (int i = 0; i < times; i++) {
                assertHas(stream.next("reply"), "{'op':'" + op + "'}");
            }
        }
    }

    /** Orders are refused while a busy host makes the shard look dead. */
    private void rest(int orders) {
        BlockingClient operator = venue.operator();
        int pair = operator.markets().pair("BTC-USD").id();
        int open = 0;
        while (open < orders) {
            for (int i = open; i < orders; i++) {
                operator.send(new Request().limit(account, ++lastOrder, pair, Side.BUY, TimeInForce.GTC, 1, 1), 0);
            }
            operator.drain();
            open = operator.openOrders(account, pair).rows().size();
        }
    }

    private ApiServers openApi(long heapBytes) throws IOException {
        try (ServerSocket free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            address = new Address("127.0.0.1", free.getLocalPort());
        }
        ApiServers apis = new ApiServers(
                new GatewaySite(venue.folder(), "gateway-0"),
                new MemoryBudget(heapBytes, false),
                answer -> confirmVenue.accept(answer),
                answer -> confirmVenue.accept(answer),
                () -> true,
                _ -> false,
                failures::add,
                _ -> {});
        opened.add(apis);
        List<Route> routes = List.of(
                Route.get("/large", exchange -> exchange.answer(200, "text/plain", LARGE_ANSWER)),
                Route.get(
                        "/slow",
                        exchange -> exchange.ask(
                                MIB / 2,
                                () -> {
                                    slowWorkStarted.complete(true);
                                    return new CompletableFuture<Boolean>();
                                },
                                _ -> {})));
        apis.listen("http", address, 1, () -> new WebApi(apis, ledger, routes));
        // Funds tells no client the keys' hashes.
        Venue told = venue.operator().venue();
        List<Key> keys = Stream.of(reader, venue.folder().trader())
                .map(known -> new Key(known.id(), Key.hash(known.secret()), Key.Access.TRADE, account, account))
                .toList();
        apis.onVenue(new Venue(told.version(), told.listing(), keys, told.placement()));
        return apis;
    }

    private WebClient web(Credential credential) {
        WebClient web = new WebClient(
                URI.create("http://" + address), "Bearer " + credential.id() + ":" + credential.secret(), null);
        opened.add(web);
        return web;
    }

    private Socket send(String text) throws IOException {
        Socket socket = new Socket();
        opened.add(socket);
        socket.setReceiveBufferSize(64 << 10);
        socket.connect(new InetSocketAddress(address.host(), address.port()));
        socket.setSoTimeout((int) TestVenue.PATIENCE.toMillis());
        socket.getOutputStream().write(text.getBytes(ISO_8859_1));
        return socket;
    }

    private static int status(Socket socket) throws IOException {
        return Integer.parseInt(new String(socket.getInputStream().readNBytes(12), ISO_8859_1).substring(9));
    }

    /** As while a shard is down. */
    private static final class StuckLedger implements LedgerSource {
        volatile long next = Page.END;
        volatile boolean isSlow;
        final Semaphore started = new Semaphore(0);
        final CompletableFuture<Boolean> over = new CompletableFuture<>();

        @Override
        public Optional<Page> settledPage(Search search) {
            return isSlow ? waitInVain() : Optional.of(new Page(List.of(), Map.of(), next, 0, Set.of()));
        }

        @Override
        public Optional<Page> currentPage(Search search) {
            return waitInVain();
        }

        @Override
        public Optional<Map<Integer, Page>> shardPages(Map<Integer, Search> searches) {
            return waitInVain();
        }

        private <T> Optional<T> waitInVain() {
            started.release();
            over.join();
            return Optional.empty();
        }
    }
}
