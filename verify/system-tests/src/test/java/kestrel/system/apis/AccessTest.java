package kestrel.system.apis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import kestrel.client.BlockingClient;
import kestrel.client.ClientException;
import kestrel.client.Event;
import kestrel.client.Report;
import kestrel.client.ReportListener;
import kestrel.client.TransferBatch;
import kestrel.cluster.Credential;
import kestrel.protocol.Key.Access;
import kestrel.protocol.Ladder;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.client.Accounts;
import kestrel.protocol.funds.Call.Transfers.Row;
import kestrel.protocol.funds.FillsMark;
import kestrel.protocol.operate.Remark;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import tools.jackson.databind.JsonNode;

/** Every operation, through every API, with every kind of key. The cluster has TLS, as one off loopback has. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(600)
class AccessTest {
    /** What an operation needs of a key. */
    enum Need {
        ANY_KEY,
        READ,
        TRADE,
        TRANSFER,
        OPERATE
    }

    /** {@code fields} are as a query, with @ for the account and # for a new id. */
    enum Op {
        NEW(Need.TRADE, "POST /v1/orders", "account=@&client_order_id=#&pair=BTC-USD&side=buy&price=1&quantity=1"),
        CANCEL(Need.TRADE, "POST /v1/cancels", "account=@&client_order_id=#&pair=BTC-USD&target_client_order_id=1"),
        REPLACE(
                Need.TRADE,
                "POST /v1/replaces",
                "account=@&client_order_id=#&pair=BTC-USD&target_client_order_id=1&price=2&quantity=1"),
        QUOTE(Need.TRADE, "POST /v1/quotes", "account=@&client_order_id=#&pair=BTC-USD"),
        MASS_QUOTE(Need.TRADE, "POST /v1/mass-quotes", "account=@&client_order_id=#&pair=BTC-USD"),
        PROTECT(Need.TRADE, "POST /v1/protects", "account=@&client_order_id=#&pair=BTC-USD&quantity=0"),
        MASS_CANCEL(Need.TRADE, "POST /v1/mass-cancels", "account=@&client_order_id=#"),
        CANCEL_AFTER(Need.TRADE, "POST /v1/cancel-after", "account=@&timeout_ms=3600000&generation=0&timer=t#"),
        RENEW_TIMER(Need.TRADE, "POST /v1/renew-timer", "account=@&generation=1&timer=t#"),
        STOP_TIMER(Need.TRADE, "POST /v1/stop-timer", "account=@&generation=0&timer=t#"),
        CANCEL_ON_DISCONNECT(Need.TRADE, "", "account=@&timeout_ms=3600000"),
        DEPOSIT(Need.TRANSFER, "POST /v1/deposits", "reference=r#&account=@&asset=USD&amount=1"),
        WITHDRAW(Need.TRANSFER, "POST /v1/withdrawals", "reference=r#&account=@&asset=USD&amount=1"),
        STATUS(Need.READ, "GET /v1/status", "account=@&client_order_id=1"),
        ORDERS(Need.READ, "GET /v1/orders", "account=@"),
        BALANCES(Need.READ, "GET /v1/balances", "account=@"),
        FILLS(Need.READ, "GET /v1/fills", "account=@"),
        CLOSED_ORDERS(Need.READ, "GET /v1/orders/closed", "account=@"),
        ORDER_FEED(Need.ANY_KEY, "GET /v1/orders/feed", ""),
        HISTORY(Need.READ, "GET /v1/history", "account=@"),
        LEDGER(Need.ANY_KEY, "GET /v1/ledger", ""),
        POST_TRADE(Need.ANY_KEY, "GET /v1/post-trade", ""),
        STREAM(Need.READ, "GET /v1/stream", "accounts=@"),
        LISTING(Need.ANY_KEY, "GET /v1/listing", ""),
        KEY(Need.ANY_KEY, "GET /v1/key", ""),
        SYNC(Need.ANY_KEY, "", ""),
        DEPTH(Need.ANY_KEY, "GET /v1/depth", "pair=BTC-USD"),
        TRADES(Need.ANY_KEY, "GET /v1/trades", "pair=BTC-USD"),
        CANDLES(Need.ANY_KEY, "GET /v1/candles", "pair=BTC-USD&interval=1m"),
        TICKERS(Need.ANY_KEY, "GET /v1/tickers", ""),
        TICKER_STREAM(Need.ANY_KEY, "GET /v1/tickers/stream", ""),
        CANDLE_STREAM(Need.ANY_KEY, "GET /v1/candles/stream", "pairs=BTC-USD&interval=1m"),
        MARKET(Need.ANY_KEY, "GET /v1/market", "pairs=BTC-USD"),
        TRANSFER(Need.TRANSFER, "", ""),
        OPERATE(Need.OPERATE, "", "");

        final Need need;
        final String route;
        final String fields;

        Op(Need need, String route, String fields) {
            this.need = need;
            this.route = route;
            this.fields = fields;
        }

        boolean opensSocket() {
            return this == STREAM
                    || this == MARKET
                    || this == TICKER_STREAM
                    || this == CANDLE_STREAM
                    || this == POST_TRADE;
        }
    }

    enum Holder {
        NO_KEY,
        WRONG_SECRET,
        REVOKED,
        READ_ONLY,
        OTHER_ACCOUNT,
        OWNER,
        CUSTODIAN
    }

    enum Verdict {
        NO_ENTRY,
        FORBIDDEN,
        ALLOWED
    }

    /** An API. An attempt's key has an empty id if there is none. */
    interface Way {
        boolean has(Op op);

        Verdict attempt(Op op, Credential key) throws Exception;
    }

    private final TestVenue venue = new TestVenue(true);
    private final long account = venue.newAccount();
    private final List<Way> ways = List.of(new Binary(), new Http(), new Socket(), new Fix());
    private long lastId = 1;

    @AfterAll
    void stop() {
        venue.close();
    }

    @TestFactory
    Stream<DynamicTest> eachKeyCanDoExactlyWhatItMay() throws InterruptedException {
        Credential owner = venue.issue(Access.TRADE, account);
        Map<Holder, Credential> keys = Map.of(
                Holder.NO_KEY,
                new Credential("", ""),
                Holder.WRONG_SECRET,
                new Credential(owner.id(), "a guess"),
                Holder.REVOKED,
                venue.revoke(venue.issue(Access.TRADE, account)),
                Holder.READ_ONLY,
                venue.issue(Access.READ, account),
                Holder.OTHER_ACCOUNT,
                venue.issue(Access.TRADE, venue.newAccount()),
                Holder.CUSTODIAN,
                venue.issue(Access.TRANSFER, account),
                Holder.OWNER,
                owner);
        try (WebClient web = venue.web(0, owner)) {
            web.post("/v1/orders", json(Op.NEW, "").replaceFirst("id':'\\d+", "id':'1"))
                    .is(200, "{}");
        }
        List<Object> before = standing();
        List<DynamicTest> tests = new ArrayList<>();
        for (Holder holder : Holder.values()) {
            if (holder == Holder.OWNER) {
                tests.add(dynamicTest(
                        "the others changed nothing",
                        () -> assertThat(standing()).isEqualTo(before)));
            }
            for (Way way : ways) {
                Stream.of(Op.values()).filter(way::has).forEach(op -> {
                    String name = holder + " " + way.getClass().getSimpleName() + " " + op;
                    tests.add(dynamicTest(
                            name,
                            () -> assertThat(way.attempt(op, keys.getOrDefault(holder, owner)))
                                    .as(name)
                                    .isEqualTo(expected(holder, op.need))));
                });
            }
        }
        return tests.stream();
    }

    @Test
    void theConsoleReachesEveryProcessOverTls() {
        WebClient web = venue.web(0, venue.folder().operator());
        JsonNode processes;
        // A busy host can make a process miss one round.
        do {
            processes = web.get("/console/state").is(200, "{}").path("processes");
        } while (!processes.valueStream().allMatch(process -> process.has("uptime_ms")));
        assertThat(processes).hasSameSizeAs(venue.folder().names());
        assertThat(processes.findValuesAsString("console")).isNotEmpty().allMatch(url -> url.startsWith("https://"));
    }

    @Test
    void theTableHasEveryOperationThatIsDescribed() {
        try (WebClient web = venue.web(0, "")) {
            JsonNode api = web.get("/openapi.json").body();
            List<String> described = new ArrayList<>();
            api.required("paths")
                    .forEach(path -> path.forEach(operation ->
                            described.add(operation.required("operationId").asString())));
            api.requiredAt("/components/schemas/StreamCommand/properties/op/enum")
                    .forEach(op -> described.add(op.asString()));
            assertThat(Stream.of(Op.values()).map(AccessTest::word)).containsAll(described);
        }
    }

    @Test
    void revokingAKeyEndsItsConnections() throws InterruptedException {
        Credential key = venue.issue(Access.TRADE, account);
        try (WebClient web = venue.web(0, key)) {
            WebClient.Socket stream = web.stream("");
            WebClient.Socket market = web.open("/v1/market?pairs=BTC-USD");
            WebClient.Socket feed = web.open("/v1/post-trade");
            web.get("/v1/balances?account=" + account).is(200, "{}");
            venue.revoke(key);
            assertThat(feed.closeCode.join()).isEqualTo(4401);
            assertThat(stream.closeCode.join()).isEqualTo(4401);
            assertThat(market.closeCode.join()).isEqualTo(4401);
        }
    }

    private static Verdict expected(Holder holder, Need need) {
        Need most = switch (holder) {
            case NO_KEY, WRONG_SECRET, REVOKED -> null;
            case OTHER_ACCOUNT -> Need.ANY_KEY;
            case READ_ONLY -> Need.READ;
            case CUSTODIAN -> need == Need.TRANSFER ? Need.TRANSFER : Need.READ;
            case OWNER -> Need.TRADE;
        };
        return most == null ? Verdict.NO_ENTRY : need.compareTo(most) <= 0 ? Verdict.ALLOWED : Verdict.FORBIDDEN;
    }

    private List<Object> standing() {
        BlockingClient operator = venue.operator();
        return List.of(operator.openOrders(account, Request.ALL_PAIRS).rows(), operator.balances(account));
    }

    private static String word(Op op) {
        return op.name().toLowerCase(Locale.ROOT);
    }

    private String query(Op op) {
        return op.fields.replace("@", "" + account).replace("#", "" + ++lastId);
    }

    private String json(Op op, String more) {
        String fields =
                op.fields.isEmpty() ? "" : "'" + query(op).replace("=", "':'").replace("&", "','") + "'";
        return "{" + more + (more.isEmpty() || fields.isEmpty() ? "" : ",") + fields + "}";
    }

    private WebClient web(Credential key) {
        return key.id().isEmpty() ? venue.web(0, "") : venue.web(0, key);
    }

    private static Verdict verdict(int status) {
        assertThat(status).isIn(101, 200, 401, 403);
        return status == 401 ? Verdict.NO_ENTRY : status == 403 ? Verdict.FORBIDDEN : Verdict.ALLOWED;
    }

    private static Verdict verdict(String error) {
        assertThat(error).isIn("", "bad_key", "forbidden");
        return error.isEmpty() ? Verdict.ALLOWED : error.equals("bad_key") ? Verdict.NO_ENTRY : Verdict.FORBIDDEN;
    }

    /** Each attempt names a new timer, so a renewal that is allowed finds none. */
    private static boolean foundNoTimer(Op op, JsonNode answer) {
        return op == Op.RENEW_TIMER && answer.path("error").asString("").equals("no_timer");
    }

    private final class Http implements Way {
        @Override
        public boolean has(Op op) {
            return !op.route.isEmpty() && !op.opensSocket();
        }

        @Override
        public Verdict attempt(Op op, Credential key) {
            String path = op.route.substring(op.route.indexOf('/'));
            try (WebClient web = web(key)) {
                if (op == Op.MASS_QUOTE) {
                    WebClient.Answer all = web.post(path, "[" + json(op, "") + "]");
                    return all.status() == 200
                            ? verdict(all.body().at("/reports/0/reason").asString(""))
                            : verdict(all.status());
                }
                WebClient.Answer answer =
                        op.route.startsWith("POST") ? web.post(path, json(op, "")) : web.get(path + "?" + query(op));
                return foundNoTimer(op, answer.body()) ? Verdict.ALLOWED : verdict(answer.status());
            }
        }
    }

    private final class Socket implements Way {
        @Override
        public boolean has(Op op) {
            return op != Op.TRANSFER && op != Op.OPERATE && op != Op.MASS_QUOTE;
        }

        @Override
        public Verdict attempt(Op op, Credential key) throws InterruptedException {
            try (WebClient web = web(key)) {
                int status = web.handshake(
                        op.opensSocket() ? op.route.substring("GET ".length()) + "?" + query(op) : "/v1/stream");
                if (status != 101 || op.opensSocket()) {
                    return verdict(status);
                }
                WebClient.Socket socket = web.stream("accounts=none");
                socket.send(json(op, "'op':'" + word(op) + "'"));
                JsonNode answer = socket.next();
                while (answer.has("reports") && socket.reports.isEmpty()) {
                    answer = socket.next();
                }
                socket.abort();
                if (foundNoTimer(op, answer)) {
                    return Verdict.ALLOWED;
                }
                return verdict(answer.at(answer.has("reports") ? "/reports/0/reason" : "/error")
                        .asString(""));
            }
        }
    }

    private final class Fix implements Way {
        private static final Map<Op, String> MESSAGES = Map.of(
                Op.NEW,
                "35=D|1=@|11=#|55=BTC-USD|54=1|40=2|44=1|38=1",
                Op.CANCEL,
                "35=F|1=@|11=#|55=BTC-USD|41=1",
                Op.REPLACE,
                "35=G|1=@|11=#|55=BTC-USD|41=1|40=2|44=2|38=1",
                Op.MASS_CANCEL,
                "35=q|1=@|11=#|530=7",
                Op.CANCEL_ON_DISCONNECT,
                "35=D|1=@|11=#|55=BTC-USD|54=1|40=2|44=1|38=1",
                Op.QUOTE,
                "35=Z|117=#|298=4|1=@",
                Op.STATUS,
                "35=H|1=@|11=1",
                Op.ORDERS,
                "35=AF|1=@|584=q|585=7",
                Op.STREAM,
                "35=1|112=sync");

        @Override
        public boolean has(Op op) {
            return MESSAGES.containsKey(op);
        }

        @Override
        public Verdict attempt(Op op, Credential key) throws IOException {
            String more = op == Op.STREAM ? "|9002=" + account : op == Op.CANCEL_ON_DISCONNECT ? "|9001=3600000" : "";
            try (FixPeer peer =
                    new FixPeer(venue.folder(), key, "S" + ++lastId, op == Op.STREAM ? "KESTREL-COPY" : "KESTREL")) {
                Map<Integer, String> answer = peer.tryLogOn(0, more);
                if ("A".equals(answer.get(35))) {
                    peer.send(MESSAGES.getOrDefault(op, "")
                            .replace("@", "" + account)
                            .replace("#", "" + lastId));
                    answer = peer.next();
                }
                String word = answer.getOrDefault(58, "").split("[: =]", -1)[0];
                assertThat(answer.get(35))
                        .isIn(word.equals("bad_key") ? List.of("5") : List.of("5", "0", "8", "9", "b", "r", "j"));
                return verdict(
                        List.of("locked", "cancelled", "too_late", "unknown", "none")
                                        .contains(word)
                                ? ""
                                : word);
            }
        }
    }

    private final class Binary implements Way {
        @Override
        public boolean has(Op op) {
            return !List.of(
                            Op.MASS_QUOTE,
                            Op.DEPOSIT,
                            Op.WITHDRAW,
                            Op.KEY,
                            Op.HISTORY,
                            Op.LEDGER,
                            Op.ORDER_FEED,
                            Op.POST_TRADE,
                            Op.DEPTH,
                            Op.CANDLES,
                            Op.TICKERS,
                            Op.TICKER_STREAM,
                            Op.CANDLE_STREAM,
                            Op.TRADES,
                            Op.MARKET)
                    .contains(op);
        }

        @Override
        public Verdict attempt(Op op, Credential key) {
            CompletableFuture<Report> first = new CompletableFuture<>();
            var options = venue.folder()
                    .clientOptions(key, 0)
                    .accounts(op == Op.STREAM ? Accounts.range(account, account) : Accounts.none());
            try (BlockingClient client = BlockingClient.connect(options, TestVenue.PATIENCE, new Listener(first))) {
                Request request = new Request();
                switch (op) {
                    case NEW -> request.limit(account, ++lastId, 0, Side.BUY, TimeInForce.GTC, 100, 1);
                    case CANCEL -> request.cancel(account, ++lastId, 0, 1);
                    case REPLACE -> request.replace(account, ++lastId, 0, 1, 200, 1);
                    case QUOTE ->
                        request.quote(
                                account,
                                ++lastId,
                                0,
                                Ladder.builder().bid(100, 1).build());
                    case PROTECT -> request.protect(account, ++lastId, 0, 0, 0);
                    case MASS_CANCEL -> request.massCancel(account, ++lastId, Request.ALL_PAIRS);
                    case STREAM -> {
                        venue.operator().send(request.cancel(account, ++lastId, 0, Long.MAX_VALUE), 0);
                        venue.operator().drain();
                        client.sync();
                        return first.isDone() ? Verdict.ALLOWED : Verdict.FORBIDDEN;
                    }
                    default -> {
                        call(op, client);
                        return Verdict.ALLOWED;
                    }
                }
                client.send(request, 0);
                return verdict(
                        first.join().event == Event.ACCEPTED ? "" : first.join().reasonText());
            } catch (ClientException e) {
                return verdict(e.code());
            }
        }

        private void call(Op op, BlockingClient client) {
            switch (op) {
                case CANCEL_AFTER, RENEW_TIMER -> client.cancelAfter(account, 1, Duration.ofHours(1));
                case STOP_TIMER -> client.cancelAfter(account, 1, Duration.ZERO);
                case CANCEL_ON_DISCONNECT -> client.cancelOnDisconnect(account, 1, Duration.ofHours(1));
                case STATUS -> client.fate(account, 1);
                case ORDERS -> client.openOrders(account, Request.ALL_PAIRS);
                case BALANCES -> client.balances(account);
                case FILLS -> client.fills(account, 1);
                case CLOSED_ORDERS -> client.closedOrders(account, Request.ALL_PAIRS, 1, FillsMark.NEWEST);
                case LISTING -> client.markets();
                case SYNC -> client.sync();
                case TRANSFER -> client.transfer(new TransferBatch("gift", List.of(new Row(account, 0, 1))), _ -> {});
                case OPERATE -> client.operate(new Remark("not an operator"));
                default -> throw new IllegalArgumentException(op + " is not a call");
            }
        }
    }

    private record Listener(CompletableFuture<Report> first) implements ReportListener {
        @Override
        public void onReport(Report report) {
            first.complete(report.copy());
        }

        @Override
        public void onFailure(ClientException failure) {
            // The call that waits throws it.
        }
    }
}
