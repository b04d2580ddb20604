package kestrel.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import kestrel.platform.Address;
import kestrel.platform.Agent;
import kestrel.platform.Connection;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

@Timeout(120)
@ParameterizedClass
@MethodSource("transports")
class NetworkTest {
    private final EventLoop loop;
    private final Address address;
    private final End server = new End();
    private final End client = new End();

    NetworkTest(Transport transport) throws IOException {
        loop = new EventLoop(new EventLoop.Options(false, transport, _ -> {}));
        try (ServerSocket free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            address = new Address("127.0.0.1", free.getLocalPort());
        }
    }

    static Stream<Transport> transports() {
        return Stream.of(Transport.best(), Transport.NIO).distinct();
    }

    @AfterEach
    void close() {
        loop.close();
    }

    @Test
    void framesOfEverySizeArriveWholeAndInOrder() {
        connect();
        server.connection().limitFrames(1 << 20);
        Random random = new Random(1);
        List<byte[]> sent = new ArrayList<>();
        for (int i = 0; i < 3000; i++) {
            byte[] frame = new byte[random.nextInt(i % 100 == 0 ? 1 << 20 : 1 << random.nextInt(13))];
            random.nextBytes(frame);
            sent.add(frame);
            client.connection().send(frame, 0, frame.length);
        }
        runUntil(() -> server.frames.size() == sent.size());
        for (int i = 0; i < sent.size(); i++) {
            assertThat(Arrays.equals(server.frames.get(i), sent.get(i))).isTrue();
        }
    }

    @Test
    void aFrameMayArriveOneByteAtATime() throws IOException {
        loop.network().listen(address, () -> server);
        try (Socket socket = new Socket(address.host(), address.port())) {
            socket.setTcpNoDelay(true);
            runUntil(() -> server.opened != null);
            for (byte next : new byte[] {2, 0, 0, 0, 7, 8, 0, 0, 0, 0}) {
                socket.getOutputStream().write(next);
                runUntil(() -> true);
            }
            runUntil(() -> server.frames.size() == 2);
        }
        assertThat(server.frames).containsExactly(new byte[] {7, 8}, new byte[0]);
    }

    @Test
    void aCrowdBeyondTheLoopsOwnShareIsServedAlike() {
        List<End> accepted = new ArrayList<>();
        loop.network().listenToCrowd(address, () -> {
            End end = new End();
            end.afterFrame = () -> end.connection().send(end.frames.getLast(), 0, end.frames.getLast().length);
            accepted.add(end);
            return end;
        });
        List<End> clients =
                Stream.generate(End::new).limit(SocketNetwork.FEW_SOCKETS).toList();
        clients.forEach(end -> loop.network().connect(address, end));
        runUntil(() -> clients.stream().allMatch(end -> end.opened != null));
        for (int i = 0; i < clients.size(); i++) {
            clients.get(i).connection().send(new byte[] {(byte) i}, 0, 1);
            clients.get(i).connection().send(new byte[] {1, (byte) i}, 0, 2);
        }
        runUntil(() -> clients.stream().allMatch(end -> end.frames.size() == 2));
        for (int i = 0; i < clients.size(); i++) {
            assertThat(clients.get(i).frames).containsExactly(new byte[] {(byte) i}, new byte[] {1, (byte) i});
        }

        End last = accepted.getLast();
        End peer = clients.get(last.frames.getFirst()[0]);
        assertThat(last.connection()).isNotInstanceOf(SocketConnection.class);
        peer.connection().limitFrames(1 << 20);
        peer.connection().pauseReading(true);
        for (int i = 0; i < 32; i++) {
            last.connection().send(new byte[1 << 20], 0, 1 << 20);
        }
        assertThat(last.connection().unsentBytes()).isGreaterThanOrEqualTo(32 << 20);
        peer.connection().pauseReading(false);
        loop.run(now -> {
            if (last.connection().unsentBytes() == 0 && peer.frames.size() == 34) {
                loop.stop();
            }
            return now + 1_000_000;
        });

        peer.connection().send(new byte[4097], 0, 4097);
        runUntil(() -> !last.closes.isEmpty());
        assertThat(last.closes).containsExactly("a frame is larger than the limit");
    }

    @Test
    void anOversizedFrameClosesTheConnection() {
        connect();
        client.connection().send(new byte[4096], 0, 4096);
        client.connection().send(new byte[4097], 0, 4097);
        runUntil(() -> !server.closes.isEmpty() && !client.closes.isEmpty());
        assertThat(server.frames).hasSize(1);
        assertThat(server.closes).containsExactly("a frame is larger than the limit");
    }

    @Test
    void closingSendsWhatIsQueuedAndTellsOnlyThePeer() {
        connect();
        client.connection().send(new byte[] {1}, 0, 1);
        client.connection().close();
        runUntil(() -> !server.closes.isEmpty());
        assertThat(server.frames).containsExactly(new byte[] {1});
        assertThat(client.closes).isEmpty();
    }

    @Test
    void aListenerThatClosesHearsNoMoreFrames() {
        connect();
        server.afterFrame = () -> server.connection().close();
        client.connection().send(new byte[1], 0, 1);
        client.connection().send(new byte[1], 0, 1);
        runUntil(() -> !client.closes.isEmpty());
        assertThat(server.frames).hasSize(1);
    }

    @Test
    void aPausedReaderPushesBackUntilItResumes() {
        connect();
        server.connection().pauseReading(true);
        int sent = 0;
        while (client.connection().unsentBytes() < 1 << 20) {
            client.connection().send(new byte[4000], 0, 4000);
            sent++;
            runUntil(() -> true);
        }
        assertThat(server.frames.size()).isLessThan(sent);
        server.connection().pauseReading(false);
        int expected = sent;
        runUntil(() -> server.frames.size() == expected);
        assertThat(client.connection().unsentBytes()).isZero();
    }

    @Test
    void smallWritesToAPeerThatReadsNothingShareBuffersAndAllArriveLater() {
        connect();
        server.connection().pauseReading(true);
        int sent = 0;
        for (; client.connection().unsentBytes() < 1 << 20; sent++) {
            client.connection().send(new byte[4000], 0, 4000);
            runUntil(() -> true);
        }
        long before = client.connection().unsentBytes();
        int turns = 2000;
        for (int i = 0; i < turns; i++) {
            client.connection().send(new byte[1], 0, 1);
            runUntil(() -> true);
        }

        // Netty counts some hundred bytes for each buffer in its queue.
        assertThat(client.connection().unsentBytes() - before).isLessThan(10L * turns);
        server.connection().pauseReading(false);
        int expected = sent + turns;
        runUntil(() -> server.frames.size() == expected);
    }

    @Test
    void aFailedConnectIsReportedLater() {
        loop.network().connect(address, client);
        assertThat(client.closes).isEmpty();
        runUntil(() -> !client.closes.isEmpty());
        assertThat(client.opened).isNull();
        assertThat(client.closes).singleElement().asString().contains("refused");
    }

    @Test
    void anotherThreadIsRefusedBeforeItSendsAnything() {
        connect();
        Connection connection = client.connection();

        for (Runnable stray : List.<Runnable>of(
                () -> connection.send(new byte[] {1}, 0, 1),
                connection::flush,
                connection::close,
                () -> loop.network().connect(address, new End()))) {
            assertThatThrownBy(CompletableFuture.runAsync(stray)::join).hasCauseInstanceOf(WrongThreadException.class);
        }

        connection.send(new byte[] {2}, 0, 1);
        runUntil(() -> !server.frames.isEmpty());
        assertThat(server.frames).containsExactly(new byte[] {2});
    }

    @Test
    void aTakenPortIsNamed() {
        loop.network().listen(address, () -> server);
        assertThatThrownBy(() -> loop.network().listen(address, () -> server))
                .isInstanceOf(UncheckedIOException.class)
                .hasMessage("cannot listen on " + address + ": Address already in use");
    }

    @Test
    void aThrowingListenerStopsTheLoop() {
        connect();
        server.afterFrame = () -> {
            throw new IllegalStateException("broken");
        };
        client.connection().send(new byte[1], 0, 1);
        client.connection().send(new byte[1], 0, 1);
        assertThatThrownBy(() -> runUntil(() -> false)).hasMessage("broken");
        assertThat(server.frames).hasSize(1);
    }

    private void connect() {
        loop.network().listen(address, () -> server);
        loop.network().connect(address, client);
        runUntil(() -> server.opened != null && client.opened != null);
    }

    private void runUntil(BooleanSupplier condition) {
        loop.run(_ -> {
            if (condition.getAsBoolean()) {
                loop.stop();
            }
            return Agent.IDLE;
        });
    }

    private static final class End implements Connection.Listener {
        final List<byte[]> frames = new ArrayList<>();
        final List<String> closes = new ArrayList<>();
        Runnable afterFrame = () -> {};

        @Nullable
        Connection opened;

        Connection connection() {
            return Objects.requireNonNull(opened);
        }

        @Override
        public void onOpen(Connection connection) {
            opened = connection;
        }

        @Override
        public void onFrame(byte[] bytes, int offset, int length) {
            frames.add(Arrays.copyOfRange(bytes, offset, offset + length));
            afterFrame.run();
        }

        @Override
        public void onClose(String cause) {
            closes.add(cause);
        }
    }
}
