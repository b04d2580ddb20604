package kestrel.system.apis;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static kestrel.system.apis.Jsons.assertHas;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import kestrel.platform.Address;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** After each test, nothing has changed, the API has noted no bug, and a bystander's connection still works. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(300)
class BadInputTest {
    private static final String ORDER =
            "{'account':2,'client_order_id':1,'pair':'BTC-USD','side':'buy','price':'10','quantity':'1'}";
    private static final Pattern STATUS = Pattern.compile("HTTP/1\\.1 (\\d+)");

    private final TestVenue venue = new TestVenue(false);
    private final long account = venue.newAccount();
    private final String key =
            "Authorization: Bearer trader:" + venue.folder().trader().secret() + "\r\n";
    private final WebClient web = venue.web(0, venue.folder().trader());
    private final WebClient.Socket bystander = web.open("/v1/stream");

    BadInputTest() throws InterruptedException {
        bystander.next("ready");
    }

    @AfterEach
    void nobodyNoticed() throws InterruptedException, IOException {
        bystander.send("{'op':'orders','account':" + account + "}");
        assertHas(bystander.next("reply"), "{'orders':[]}");
        assertThat(Files.readString(venue.folder().outputFile("gateway-0")))
                .doesNotContain("Exception", venue.folder().trader().secret());
    }

    @AfterAll
    void stop() {
        try (venue) {
            web.close();
        }
    }

    static Stream<Arguments> bodies() {
        return Stream.of(
                arguments("", "malformed"),
                arguments("7", "malformed"),
                arguments(ORDER.substring(0, 40), "malformed"),
                arguments(ORDER + "{}", "malformed"),
                arguments("[".repeat(60_000), "malformed"),
                arguments("{'pair':".repeat(8000), "malformed"),
                arguments(ORDER.replace("'price'", "'prize'"), "malformed"),
                arguments(ORDER.replace("'price':'10'", "'price':'10','price':'11'"), "malformed"),
                arguments(ORDER.replace("'price':'10',", ""), "malformed"),
                arguments(ORDER.replace("'10'", "10"), "malformed"),
                arguments(ORDER.replace("'10'", "'1e3'"), "malformed"),
                arguments(ORDER.replace("'10'", "'" + "1".repeat(50_000) + "'"), "malformed"),
                arguments(ORDER.replace(":2", ":-2"), "malformed"),
                arguments(ORDER.replace(":2", ":2.5"), "malformed"),
                arguments(ORDER.replace(":2", ":9223372036854775808"), "malformed"),
                arguments(ORDER.replace(":2", ":" + "9".repeat(50_000)), "malformed"),
                arguments(ORDER.replace("buy", "BUY"), "malformed"),
                arguments(ORDER.replace("}", ",'type':'market'}"), "bad_price"),
                arguments(ORDER.replace("}", ",'label':'\\n'}"), "malformed"),
                arguments(ORDER.replace("}", ",'expires_at':'+999999999-01-01T00:00:00Z'}"), "malformed"),
                arguments(ORDER.replace("}", ",'limit':1}"), "malformed"),
                arguments(ORDER.replace("'10'", "'10.001'"), "off_tick"),
                arguments(ORDER.replace("'10'", "'-10'"), "bad_price"),
                arguments(ORDER.replace("'10'", "'" + "9".repeat(30) + "'"), "overflow"),
                arguments(ORDER.replace("'1'", "'0.0001'"), "off_lot"),
                arguments(ORDER.replace("BTC-USD", "<script>\\ud800").replace("id':1", "id':7001"), "unknown_pair"),
                arguments(ORDER.replace("id':1", "id':0"), "bad_id"));
    }

    @ParameterizedTest(name = "{index}: {1}")
    @MethodSource("bodies")
    void aBadOrderIsTurnedDownAlikeOnBothApis(String body, String error) throws InterruptedException {
        web.post("/v1/orders", body).is(error.equals("malformed") ? 400 : 422, "{'error':'" + error + "'}");
        WebClient.Socket stream = web.stream("accounts=none");
        stream.send(body.replaceFirst("\\{", "{'op':'new',"));
        if (error.equals("malformed")) {
            assertHas(stream.next("error"), "{'status':400}");
        } else {
            stream.awaitReport("{'event':'rejected','reason':'" + error + "'}");
        }
        assertThat(stream.sync()).hasSizeLessThan(2);
        stream.abort();
    }

    Stream<Arguments> requests() {
        String post = "POST /v1/orders HTTP/1.1\r\nHost: h\r\n" + key;
        String last = " HTTP/1.1\r\nHost: h\r\nConnection: close\r\n" + key + "\r\n";
        return Stream.of(
                arguments("not http\r\n\r\n", 400),
                arguments("GET /" + "a".repeat(40_000) + last, 414),
                arguments(post + "X: " + "a".repeat(20_000) + "\r\n\r\n", 431),
                arguments(post + "Content-Length: 1000000000\r\n\r\n", 413),
                arguments(
                        post + "Transfer-Encoding: chunked\r\n\r\n"
                                + ("1000\r\n" + " ".repeat(4096) + "\r\n").repeat(20),
                        413),
                arguments(post + "Content-Length: -1\r\n\r\n", 400),
                arguments(post + "Content-Length: 1\r\nContent-Length: 2\r\n\r\n{}", 400),
                arguments("GET /v1/depth?pair=%zz" + last, 400),
                arguments("GET /v1/balances?account=2&account=3" + last, 400),
                arguments("GET /v1/fills?account=2&limit=1001" + last, 400),
                arguments("GET /v1/history?account=2&page=17-0" + last, 400),
                arguments("GET /v1/depth?pair=NO" + last, 422),
                arguments("GET /v1/stream" + last, 426),
                arguments("GET /v1/stream?accounts=9-3" + last, 400),
                arguments("DELETE /v1/orders" + last, 405),
                arguments("GET /v2" + last, 404),
                arguments("GET http://h:80/v1/balances?account=2" + last, 200),
                arguments("GET /v1/key" + last.replace("Host: h", "X: h"), 400),
                arguments("GET /v1/key" + last.replace("Host: h", "Host: h\r\nHost: i"), 400),
                arguments("GET /v1/key HTTP/1.0\r\nAuthorization: Basic !\r\n\r\n", 401));
    }

    @ParameterizedTest(name = "{index}: {1}")
    @MethodSource("requests")
    void aBadRequestGetsItsStatus(String request, int status) throws IOException {
        try (Socket socket = send(request)) {
            assertThat(statuses(socket)).containsExactly(status);
        }
    }

    @Test
    void pipelinedRequestsAreAnsweredInOrder() throws IOException {
        String two = "GET /v1/balances?account=2 HTTP/1.1\r\nHost: h\r\n" + key
                + "\r\nGET /v1/key HTTP/1.1\r\nHost: h\r\n\r\n";
        try (Socket socket = send(two.repeat(15) + "GET /nothing HTTP/1.0\r\n\r\n")) {
            List<Integer> expected = new ArrayList<>();
            Stream.generate(() -> List.of(200, 401)).limit(15).forEach(expected::addAll);
            expected.add(404);
            assertThat(statuses(socket)).isEqualTo(expected);
        }
    }

    @Test
    void requestsThatAreFollowedByAHalfCloseAreAnswered() throws IOException {
        try (Socket socket = send(("GET /v1/balances?account=2 HTTP/1.1\r\nHost: h\r\n" + key + "\r\n").repeat(3))) {
            socket.shutdownOutput();
            assertThat(statuses(socket)).containsExactly(200, 200, 200);
        }
    }

    @Test
    void aPageOfAnotherHistoryIsNotContinued() throws IOException {
        for (String list : List.of("fills", "orders/closed")) {
            try (Socket socket = send("GET /v1/" + list + "?account=2&page=1-0-77 HTTP/1.0\r\n" + key + "\r\n")) {
                // That history is later than the venue's, so it has not ended.
                assertThat(readAll(socket)).startsWith("HTTP/1.1 503").contains("superseded");
            }
        }
    }

    @Test
    void aTextFrameThatIsNotUtf8EndsItsStream() throws IOException {
        try (Socket socket = upgrade()) {
            String text = Jsons.quote("{'op':'key','id':'\u00ff'}");
            socket.getOutputStream()
                    .write(("\u0081" + (char) (128 | text.length()) + "\0\0\0\0" + text).getBytes(ISO_8859_1));
            assertThat(readAll(socket)).contains("breaks the WebSocket protocol");
        }
    }

    @Test
    void aFloodOfRequestsOrOfMistakesEndsItsConnection() throws IOException, InterruptedException {
        try (Socket socket = send("GET /nothing HTTP/1.1\r\nHost: h\r\n\r\n".repeat(2000))) {
            assertThat(statuses(socket)).hasSizeLessThan(2000).startsWith(404).endsWith(429);
        }
        WebClient.Socket stream = web.stream("accounts=none");
        stream.send("[" + "{},".repeat(20_000) + "{}]");
        assertThat(stream.closeCode.join()).isEqualTo(4400);
    }

    @Test
    void slowRequestsAreRefusedWhileOthersAreServed() throws IOException {
        List<Socket> slow = new ArrayList<>();
        for (int i = 0; i < 100; i++) {
            slow.add(send(""));
            slow.add(send("GET /v1/key HTTP/1.1\r\nHost: h\r\nX: "));
            slow.add(send("POST /v1/orders HTTP/1.1\r\nHost: h\r\n" + key + "Content-Length: 100\r\n\r\n{"));
        }
        web.get("/v1/balances?account=2").is(200, "{}");
        for (Socket socket : slow) {
            try (socket) {
                assertThat(statuses(socket)).containsExactly(408);
            }
        }
    }

    @Test
    void anOversizedMessageEndsItsStream() throws InterruptedException {
        WebClient.Socket stream = web.stream("accounts=none");
        stream.send(" ".repeat(70_000));
        assertHas(stream.next("closing"), "{'error':'too_large'}");
        assertThat(stream.closeCode.join()).isEqualTo(4413);
    }

    @Test
    void aStreamThatIsNotReadIsClosed() throws IOException {
        try (Socket socket = upgrade()) {
            byte[] asks = Jsons.quote("[" + "{'op':'listing'},".repeat(3000) + "{'op':'key'}]")
                    .getBytes(ISO_8859_1);
            byte[] header = {(byte) 0x81, (byte) 0xfe, (byte) (asks.length >> 8), (byte) asks.length, 0, 0, 0, 0};
            // More than the kernel's buffers hold, so the writes end only once the API has taken most of them.
            for (int i = 0; i < 400; i++) {
                socket.getOutputStream().write(header);
                socket.getOutputStream().write(asks);
            }
            assertThat(readAll(socket)).hasSizeLessThan(64 << 20).endsWith("too_slow");
        }
    }

    @Test
    void randomFramesHarmOnlyTheirOwnConnection() throws IOException {
        Random random = new Random(7);
        for (int i = 0; i < 50; i++) {
            byte[] noise = new byte[4096];
            random.nextBytes(noise);
            // A reserved bit, or no mask, breaks the protocol whatever follows.
            noise[i % 2] = (byte) (i % 2 == 0 ? noise[0] | 0x40 : noise[1] & 0x7f);
            try (Socket socket = upgrade()) {
                socket.getOutputStream().write(noise);
                assertThat(readAll(socket)).endsWith("malformed");
            }
        }
    }

    /** The orders are for an account without money, so that one which survives its damage still rests nothing. */
    @Test
    void damagedRequestsAndFramesNeverFailInsideTheApi() throws IOException {
        Random random = new Random(11);
        String order = Jsons.quote(ORDER.replace("'account':2", "'account':777777"));
        String last = " HTTP/1.1\r\nHost: h\r\nConnection: close\r\n" + key;
        List<String> requests = List.of(
                "POST /v1/orders" + last + "Content-Length: " + order.length() + "\r\n\r\n" + order,
                "POST /v1/orders" + last + "Transfer-Encoding: chunked\r\n\r\n" + Integer.toHexString(order.length())
                        + "\r\n" + order + "\r\n0\r\n\r\n",
                "GET /v1/history?account=2&since=2030-01-31T12:00:00%2B01:00&page=0-0" + last + "\r\n",
                "GET /v1/depth?pair=BTC-USD&limit=10" + last + "Expect: 100-continue\r\n\r\n",
                "GET /v1/stream?accounts=1-2,5&cursor=AwIBAAAAAA&session=a" + last + "\r\n",
                "GET /console/index.html" + last + "\r\n");
        String operation = order.replace("{", "{\"op\":\"new\",");
        String frames = "\u0001\u00fe\0" + (char) operation.length() + "\0\0\0\0" + operation
                + "\u0089\u0080\0\0\0\0\u0080\u0080\0\0\0\0";
        for (int i = 0; i < 2000; i++) {
            boolean framed = i % 5 == 0;
            byte[] bytes = (framed ? frames : requests.get(random.nextInt(requests.size()))).getBytes(ISO_8859_1);
            for (int changes = 1 + random.nextInt(2); changes > 0; changes--) {
                bytes[random.nextInt(bytes.length)] = random.nextBoolean()
                        ? (byte) random.nextInt()
                        : (byte) "%-9:,;. \r\n\0".charAt(random.nextInt(11));
            }
            try (Socket socket = framed ? upgrade() : send("")) {
                socket.getOutputStream().write(bytes);
                socket.shutdownOutput();
                assertThat(readAll(socket)).doesNotContain("HTTP/1.1 500", "\"internal\"");
            }
        }
    }

    private Socket upgrade() throws IOException {
        Socket socket = send(
                "GET /v1/stream?accounts=none HTTP/1.1\r\nHost: h\r\n" + key
                        + "Connection: Upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n");
        assertThat(new String(socket.getInputStream().readNBytes(12), ISO_8859_1))
                .isEqualTo("HTTP/1.1 101");
        return socket;
    }

    private Socket send(String text) throws IOException {
        Address address = venue.httpAddress(0);
        Socket socket = new Socket(address.host(), address.port());
        socket.setSoTimeout((int) TestVenue.PATIENCE.toMillis());
        socket.getOutputStream().write(text.getBytes(ISO_8859_1));
        return socket;
    }

    private static String readAll(Socket socket) throws IOException {
        return new String(socket.getInputStream().readAllBytes(), ISO_8859_1);
    }

    /** Of all the answers until the API closes the connection. */
    private static List<Integer> statuses(Socket socket) throws IOException {
        return STATUS.matcher(readAll(socket))
                .results()
                .map(status -> Integer.valueOf(status.group(1)))
                .toList();
    }
}
