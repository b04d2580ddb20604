package kestrel.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import kestrel.platform.Address;
import kestrel.platform.Agent;
import kestrel.platform.Connection;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** Two loops, with a relay between their sockets that counts what passes and can be cut. */
@EnabledOnOs(OS.LINUX)
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class MemoryPipeTest {
    private final ServerSocket relay = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
    private final AtomicLong relayedBytes = new AtomicLong();
    private volatile CompletableFuture<Boolean> healed = CompletableFuture.completedFuture(true);
    private final End server = new End();
    private final End client = new End();

    MemoryPipeTest() throws IOException, InterruptedException {
        int port;
        try (ServerSocket free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            port = free.getLocalPort();
        }
        server.run(() -> server.loop.join().network().listen(new Address("127.0.0.1", port), () -> server));
        client.run(() -> client.loop.join().network().connect(new Address("127.0.0.1", relay.getLocalPort()), client));
        Socket near = relay.accept();
        Socket far = new Socket(InetAddress.getLoopbackAddress(), port);
        Thread.startVirtualThread(() -> pass(near, far));
        Thread.startVirtualThread(() -> pass(far, near));
        await(() -> server.opened != null && client.opened != null);
        server.echoes = true;
        for (long before = -1000; relayedBytes.get() - before >= 100; ) {
            before = relayedBytes.get();
            exchange(100);
        }
        server.echoes = false;
    }

    @AfterEach
    void noMemoryStaysMapped() throws IOException {
        healed.complete(true);
        client.thread.close();
        server.thread.close();
        relay.close();
        assertThat(Files.readString(Path.of("/proc/self/maps"))).doesNotContain("kestrel-link");
    }

    @Test
    void framesOfEverySizeComeBackWholeAndInOrderPastTheSocket() throws InterruptedException {
        long before = relayedBytes.get();
        server.echoes = true;
        Random sizes = new Random(2);
        for (int i = 0; i < 3000; i++) {
            client.send(sizes.nextInt(i % 100 == 0 ? 4 * Ring.CAPACITY : 1 << sizes.nextInt(13)));
        }
        await(() -> client.received == client.sent);
        assertThat(relayedBytes.get() - before).isLessThan(100_000);
    }

    @Test
    void aPausedReaderPushesBackAndThenGetsEverything() throws InterruptedException {
        long received = server.received;
        server.run(() -> server.connection().pauseReading(true));
        for (int i = 0; i < 64; i++) {
            client.send(Ring.CAPACITY / 16);
        }
        assertThat(client.thread.call(() -> client.connection().unsentBytes())).isGreaterThan(3L * Ring.CAPACITY);
        assertThat(server.received).isEqualTo(received);

        server.run(() -> server.connection().pauseReading(false));
        await(() -> server.received == client.sent);
        assertThat(client.thread.call(() -> client.connection().unsentBytes())).isZero();
    }

    @Test
    void whatWasWrittenBeforeACloseArrivesBeforeIt() throws InterruptedException {
        CompletableFuture<Boolean> written = new CompletableFuture<>();
        server.thread.post(written::join);
        for (int i = 0; i < 15; i++) {
            client.send(Ring.CAPACITY / 16);
        }
        client.run(() -> client.connection().close());
        written.complete(true);
        await(() -> server.closed);
        assertThat(server.received).isEqualTo(client.sent);
    }

    @Test
    void aCutOfTheSocketStopsTheFramesUntilItHeals() throws InterruptedException {
        healed = new CompletableFuture<>();
        do {
            client.send(10);
            Thread.sleep(5 * MemoryPipe.LEASE_NANOS / 1_000_000);
        } while (client.sent - server.received < 3);

        healed.complete(true);
        await(() -> server.received == client.sent);
    }

    @Test
    void anotherFileUnderTheSameNumbersIsNotOpened() {
        try (SharedMemory made = SharedMemory.create(1).orElseThrow()) {
            assertThat(SharedMemory.open(new SharedMemory.Handle(made.handle.process(), made.handle.descriptor(), 2)))
                    .isEmpty();
        }
    }

    private void exchange(int length) {
        client.heard = new CompletableFuture<>();
        client.send(length);
        client.heard.join();
    }

    private void pass(Socket from, Socket to) {
        byte[] bytes = new byte[65_536];
        try (to) {
            to.setTcpNoDelay(true);
            for (int count; (count = from.getInputStream().read(bytes)) > 0; ) {
                healed.join();
                relayedBytes.addAndGet(count);
                to.getOutputStream().write(bytes, 0, count);
            }
        } catch (IOException _) {
            // The other direction has closed it.
        }
    }

    private static void await(BooleanSupplier condition) throws InterruptedException {
        while (!condition.getAsBoolean()) {
            Thread.sleep(1);
        }
    }

    /** It sends, and expects, the bytes of one random sequence. */
    private static final class End implements Connection.Listener {
        final CompletableFuture<EventLoop> loop = new CompletableFuture<>();
        final LoopThread thread = LoopThread.start("end", EventLoop.Options.defaults(), made -> {
            loop.complete(made);
            return _ -> Agent.IDLE;
        });
        private final Random toSend = new Random(1);
        private final Random expected = new Random(1);
        private long frames;
        long sent;
        volatile long received;
        volatile boolean echoes;
        volatile boolean closed;
        volatile CompletableFuture<Boolean> heard = new CompletableFuture<>();
        volatile @Nullable Connection opened;

        Connection connection() {
            return Objects.requireNonNull(opened);
        }

        void run(Runnable task) {
            thread.call(() -> {
                task.run();
                return true;
            });
        }

        void send(int length) {
            byte[] frame = new byte[length];
            toSend.nextBytes(frame);
            sent++;
            thread.post(() -> connection().send(frame, 0, length));
        }

        @Override
        public void onOpen(Connection connection) {
            connection.limitFrames(4 * Ring.CAPACITY);
            connection.trustPeer();
            opened = connection;
        }

        @Override
        public void onFrame(byte[] bytes, int offset, int length) {
            byte[] frame = new byte[length];
            expected.nextBytes(frame);
            assertThat(Arrays.equals(frame, 0, length, bytes, offset, offset + length))
                    .isTrue();
            if (echoes) {
                connection().send(bytes, offset, length);
            }
            received = ++frames;
            heard.complete(true);
        }

        @Override
        public void onClose(String cause) {
            closed = true;
        }
    }
}
