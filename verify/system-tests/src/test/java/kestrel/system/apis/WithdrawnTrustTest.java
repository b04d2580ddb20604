package kestrel.system.apis;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import kestrel.client.BlockingClient;
import kestrel.client.ClientException;
import kestrel.client.ClientOptions;
import kestrel.client.Event;
import kestrel.client.ReportListener;
import kestrel.cluster.Credential;
import kestrel.log.Segments;
import kestrel.pipeline.Store;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.pipeline.spec.Setting;
import kestrel.pipeline.spec.Tuning;
import kestrel.platform.Address;
import kestrel.protocol.Bytes;
import kestrel.protocol.Encoder;
import kestrel.protocol.Key;
import kestrel.protocol.Pair;
import kestrel.protocol.Request;
import kestrel.protocol.RequestOptions;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.Words;
import kestrel.protocol.client.ReportCursor;
import kestrel.protocol.funds.OpenOrder;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;

/** A forged cursor, a client that has fallen silent and a revoked key, on real processes. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(300)
class WithdrawnTrustTest {
    private final TestVenue venue = new TestVenue(false, Tuning.DEFAULT.with(Setting.CACHE_BYTES, 512));

    @AfterAll
    void stop() {
        venue.close();
    }

    @Test
    void aCursorIntoALabelThatReadsAsALogEntryStopsOnlyItsClient() throws Exception {
        long account = venue.newAccount();
        Pair pair = venue.newPair();
        String label = forgedEntry();
        ReportCursor cursor;
        try (BlockingClient client = connect(options(venue.folder().trader()), _ -> {})) {
            client.send(new Request().cancel(account, 1, pair.id(), 9).with(RequestOptions.NONE.withLabel(label)), 0);
            // Enough to push the label out of the shard's memory.
            for (long id = 2; id < 200 || positionOf(label, pair.shard()) < 0; id++) {
                client.send(new Request().cancel(account, id, pair.id(), 9), 0);
                client.sync();
            }
            cursor = new ReportCursor(client.markets().listing().shards());
        }
        int chain = Bytes.getInt(label.getBytes(ISO_8859_1), 0);
        cursor.advance(pair.shard(), positionOf(label, pair.shard()) + Integer.BYTES, chain);
        Encoder text = new Encoder().u8(1);
        cursor.write(text);
        text.i32(Bytes.crc32c(text.array(), 0, text.size()));

        for (int gateway = 0; gateway < 2; gateway++) {
            try (WebClient web = venue.web(gateway, venue.folder().trader())) {
                String forged = Base64.getUrlEncoder().withoutPadding().encodeToString(text.toArray());
                assertThat(web.open("/v1/stream?cursor=" + forged).closeCode.join())
                        .isEqualTo(4410);
                web.get("/v1/balances?account=" + account).is(200, "{}");
            }
        }
    }

    @Test
    void anOrderInTheNetworkDoesNotOutliveCancelOnDisconnect() throws Exception {
        long account = venue.newAccount();
        int pair = venue.newPair().id();
        Credential key = venue.issue(Key.Access.TRADE, account);
        BlockingQueue<String> answers = new LinkedBlockingQueue<>();
        try (Delay network = new Delay(venue.folder().gateways().getFirst());
                BlockingClient client = connect(
                        new ClientOptions(List.of(network.address()), key.id(), key.secret())
                                .silence(TestVenue.PATIENCE),
                        report -> {
                            if (report.event == Event.ACCEPTED || report.event == Event.REFUSED) {
                                answers.add(report.clientOrderId + " " + Words.of(report.event) + " "
                                        + report.reasonText());
                            }
                        })) {
            client.cancelOnDisconnect(account, 1, Duration.ofSeconds(2));
            client.send(buy(account, 1, pair), 0);
            assertThat(answers.take()).startsWith("1 accepted");
            network.flow.acquire();
            client.send(buy(account, 2, pair), 0);
            TestVenue.await(() -> openIds(account).isEmpty());
            network.flow.release();

            assertThat(answers.take()).isEqualTo("2 refused timer_fired");
            client.send(buy(account, 3, pair), 0);
            assertThat(answers.take()).as("a client that is back goes on").startsWith("3 accepted");
        }
    }

    @Test
    void aCallThatWaitsWhenItsClientIsClosedFailsAsTheClientsOwn() throws Exception {
        long account = venue.newAccount();
        Credential key = venue.issue(Key.Access.TRADE, account);
        try (Delay network = new Delay(venue.folder().gateways().getFirst())) {
            BlockingClient client = connect(
                    new ClientOptions(List.of(network.address()), key.id(), key.secret()).silence(TestVenue.PATIENCE),
                    _ -> {});
            network.flow.acquire();
            FutureTask<?> call = new FutureTask<>(() -> client.balances(account));
            Thread caller = Thread.ofPlatform().start(call);
            TestVenue.await(() -> caller.getState() == Thread.State.WAITING);

            client.close();

            assertThatThrownBy(call::get).hasCauseInstanceOf(ClientException.class);
            assertThatThrownBy(() -> client.balances(account)).isInstanceOf(ClientException.class);
            network.flow.release();
        }
    }

    @Test
    void aRevokedKeysOrdersCanBeCancelledAndNoOthers() throws Exception {
        long account = venue.newAccount();
        int pair = venue.newPair().id();
        List<Credential> keys = List.of(venue.issue(Key.Access.TRADE, account), venue.issue(Key.Access.TRADE, account));
        for (int i = 0; i < keys.size(); i++) {
            try (BlockingClient client = connect(options(keys.get(i)), _ -> {})) {
                client.send(buy(account, i + 1, pair), 0);
                long id = i + 1L;
                TestVenue.await(() -> openIds(account).contains(id));
            }
        }
        String revoked = venue.revoke(keys.getFirst()).id();

        assertThat(venue.operator().cancelOrdersOfKey(revoked)).isEqualTo(1);
        assertThat(openIds(account)).containsExactly(2L);
    }

    private ClientOptions options(Credential key) {
        return venue.folder().clientOptions(key, 0);
    }

    private static BlockingClient connect(ClientOptions options, ReportListener listener) {
        return BlockingClient.connect(options, TestVenue.PATIENCE, listener);
    }

    private static Request buy(long account, long id, int pair) {
        return new Request().limit(account, id, pair, Side.BUY, TimeInForce.GTC, 1000, 1000);
    }

    private List<Long> openIds(long account) {
        return venue.operator().openOrders(account, Request.ALL_PAIRS).rows().stream()
                .map(OpenOrder::clientOrderId)
                .toList();
    }

    /** A chain, a length of 32, that many bytes, and their true checksum, all printable. */
    private static String forgedEntry() {
        for (int attempt = 10_000; ; attempt++) {
            byte[] start = ("LINK " + "~".repeat(27) + attempt).getBytes(ISO_8859_1);
            Encoder entry = new Encoder().raw(start, 0, start.length).i32(Bytes.crc32c(start, 0, start.length));
            String label = new String(entry.toArray(), ISO_8859_1);
            if (RequestOptions.isLabel(label)) {
                return label;
            }
        }
    }

    /** Negative until the first segment's file has it. */
    private long positionOf(String label, int shard) throws IOException {
        Path log = venue.folder().dataDir("matching-0").resolve(Store.logPath(ServiceNames.shard(shard)));
        try (Stream<Path> files = Files.list(log)) {
            Path first = files.filter(file -> file.toString().endsWith(".segment"))
                    .sorted()
                    .findFirst()
                    .orElseThrow();
            return (long) Files.readString(first, ISO_8859_1).indexOf(label) - Segments.HEADER_BYTES;
        }
    }

    /** Carries one connection, and neither way while its permit is taken. */
    private static final class Delay implements AutoCloseable {
        final Semaphore flow = new Semaphore(1);
        private final ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());

        Delay(Address gateway) throws IOException {
            Thread.startVirtualThread(() -> {
                try (Socket client = server.accept();
                        Socket upstream = new Socket(gateway.host(), gateway.port())) {
                    Thread.startVirtualThread(() -> carry(upstream, client));
                    carry(client, upstream);
                } catch (IOException _) {
                    // The test is over.
                }
            });
        }

        Address address() {
            return new Address("127.0.0.1", server.getLocalPort());
        }

        @Override
        public void close() throws IOException {
            server.close();
        }

        private void carry(Socket from, Socket to) {
            byte[] bytes = new byte[4096];
            try {
                for (int count; (count = from.getInputStream().read(bytes)) > 0; ) {
                    flow.acquireUninterruptibly();
                    flow.release();
                    to.getOutputStream().write(bytes, 0, count);
                }
            } catch (IOException _) {
                // The other way has closed.
            }
        }
    }
}
