package kestrel.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import kestrel.platform.Address;
import kestrel.protocol.Encoder;
import kestrel.protocol.PairState;
import kestrel.protocol.market.Auction;
import kestrel.protocol.market.Depth;
import kestrel.protocol.market.Item;
import kestrel.protocol.market.ItemCodec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A stand-in for a gateway gives each connection one depth, and then falls silent. */
@Timeout(120)
class MarketFeedHistoryTest {
    private static final Duration PATIENCE = Duration.ofSeconds(60);
    private static final String KEY_HEADER = "Sec-WebSocket-Key: ";

    private volatile long history = 1;
    private volatile int pair;

    @Test
    void aFeedDoesNotGoOnInAnotherHistory() throws Exception {
        try (ServerSocket server = listen()) {
            try (MarketFeed feed = open(server)) {
                history = 2;

                assertThatThrownBy(() -> {
                            while (feed.poll(PATIENCE) instanceof Depth depth) {
                                assertThat(depth.seq()).isEqualTo(1);
                            }
                        })
                        .isInstanceOfSatisfying(
                                ClientException.class, e -> assertThat(e.code()).isEqualTo("history_ended"));
            }
        }
    }

    @Test
    void aBookEndsIfItsPairWasRelistedBetweenTwoConnections() throws Exception {
        try (ServerSocket server = listen();
                MarketFeed feed = open(server)) {
            LocalBook book = new LocalBook(0);
            pair = 1;

            while (book.state() != PairState.RELISTED) {
                Item item = requireNonNull(feed.poll(PATIENCE));
                book.apply(item);
                if (item.pair() == 1) {
                    assertThat(feed.isConnected()).isFalse();
                }
            }

            assertThat(feed.isConnected()).isTrue();
        }
    }

    private ServerSocket listen() throws IOException {
        ServerSocket server = new ServerSocket(0, 0, InetAddress.ofLiteral("127.0.0.1"));
        Thread.ofVirtual().start(() -> serve(server));
        return server;
    }

    private static MarketFeed open(ServerSocket server) throws InterruptedException {
        Address address = new Address("127.0.0.1", server.getLocalPort());
        ClientOptions options = new ClientOptions(List.of(address), "key", "secret");
        return MarketFeed.open(options, List.of(URI.create("http://" + address)), List.of("A"), PATIENCE);
    }

    /** Side by side, since on a busy host the feed dials again before its last handshake has ended. */
    private void serve(ServerSocket server) {
        try {
            while (true) {
                Socket socket = server.accept();
                Thread.ofVirtual().start(() -> serve(socket));
            }
        } catch (IOException _) {
            // The test is over.
        }
    }

    private void serve(Socket socket) {
        try (socket) {
            List<String> request = new BufferedReader(new InputStreamReader(socket.getInputStream(), ISO_8859_1))
                    .lines()
                    .takeWhile(line -> !line.isEmpty())
                    .toList();
            answer(request, history, socket.getOutputStream());
            socket.getInputStream().readAllBytes();
        } catch (IOException | NoSuchAlgorithmException | RuntimeException _) {
            // The feed has hung up.
        }
    }

    /** The depth's seq is its history. */
    private void answer(List<String> request, long current, OutputStream out)
            throws IOException, NoSuchAlgorithmException {
        if (request.getFirst().contains("&history=") && !request.getFirst().contains("&history=" + current)) {
            String body = "{\"error\":\"history_ended\"}";
            out.write(("HTTP/1.1 410 Gone\r\nConnection: close\r\nContent-Length: " + body.length() + "\r\n\r\n" + body)
                    .getBytes(ISO_8859_1));
            return;
        }
        String key = request.stream()
                .filter(line -> line.startsWith(KEY_HEADER))
                .findFirst()
                .orElseThrow()
                .substring(KEY_HEADER.length());
        byte[] proof = MessageDigest.getInstance("SHA-1")
                .digest((key + "258EAFA5-E914-47DA-95CA-C5AB0DC85B11").getBytes(ISO_8859_1));
        out.write(("HTTP/1.1 101 Switching\r\nUpgrade: websocket\r\nConnection: Upgrade\r\nSec-WebSocket-Protocol: "
                        + ItemCodec.SUBPROTOCOL + "\r\nSec-WebSocket-Accept: "
                        + Base64.getEncoder().encodeToString(proof) + "\r\n\r\n")
                .getBytes(ISO_8859_1));
        Depth depth = new Depth(pair, current, 0, List.of(), List.of(), current, PairState.OPEN, Auction.NONE);
        Encoder message = ItemCodec.write(depth, new Encoder());
        out.write(new Encoder().u8(0x82).u8(message.size()).raw(message).toArray());
    }
}
