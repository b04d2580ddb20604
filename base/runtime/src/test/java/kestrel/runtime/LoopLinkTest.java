package kestrel.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import kestrel.platform.Address;
import kestrel.platform.Agent;
import kestrel.platform.Connection;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Both loops belong to the test's thread, which turns them by hand. */
@Timeout(60)
class LoopLinkTest {
    private final EventLoop host = new EventLoop();
    private final EventLoop guest = new EventLoop();
    private final End server = new End();
    private final End client = new End();
    private final Address address;

    LoopLinkTest() throws IOException {
        try (ServerSocket free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            address = new Address("127.0.0.1", free.getLocalPort());
        }
        host.network().listenToCrowd(address, () -> server);
        guest.linkTo(host);
        guest.network().connect(address, client);
        settle();
    }

    @AfterEach
    void close() {
        guest.close();
        host.close();
    }

    /** Nothing here waits for the kernel, so a few turns deliver everything. */
    private void settle() {
        for (int round = 0; round < 4; round++) {
            turn(guest);
            turn(host);
        }
    }

    private static void turn(EventLoop loop) {
        loop.run(_ -> {
            loop.stop();
            return Agent.IDLE;
        });
    }

    @Test
    void framesArriveInOrderAndAheadOfTheClose() {
        client.send("a");
        server.send("b");
        server.send("c");
        server.connection().close();
        settle();

        assertThat(client.heard).containsExactly("b", "c", "closed");
        assertThat(server.heard).isEmpty();
    }

    @Test
    void whereTheHostPacesItsLinksSmallHandOversWaitForEachOtherBothWays() {
        host.sockets().onDialledGap(TimeUnit.HOURS.toNanos(1));
        for (String frame : List.of("a", "b", "c")) {
            client.send(frame);
            server.send(frame);
            settle();
        }
        assertThat(client.heard).containsExactly("a");
        assertThat(server.heard).containsExactly("a");

        String large = "d".repeat(LoopLink.FULL_PARCEL_BYTES);
        server.send(large);
        settle();
        assertThat(client.heard).containsExactly("a", "b", "c", large);

        host.sockets().onDialledGap(0);
        settle();
        assertThat(server.heard).containsExactly("a", "b", "c");
    }

    @Test
    void whatAPausedEndHasNotReadCountsAgainstItsPeer() {
        server.connection().pauseReading(true);
        settle();
        client.send("one");
        client.send("two");
        settle();
        assertThat(server.heard).isEmpty();
        assertThat(client.connection().unsentBytes()).isEqualTo(6);

        server.connection().pauseReading(false);
        settle();
        assertThat(server.heard).containsExactly("one", "two");
        assertThat(client.connection().unsentBytes()).isZero();
    }

    @Test
    void whatTheOtherLoopHasYetToTakeCountsAsUnsent() {
        for (int turns = 1; turns <= 5; turns++) {
            client.send("ten bytes.");
            turn(guest);
            assertThat(client.connection().unsentBytes()).isEqualTo(10L * turns);
        }
        turn(host);
        client.send("one");
        turn(guest);
        assertThat(client.connection().unsentBytes()).isBetween(3L, 43L);

        settle();
        assertThat(client.connection().unsentBytes()).isZero();
    }

    @Test
    void theEndOfTheLoopThatDialledClosesItsConnections() {
        guest.close();
        turn(host);

        assertThat(server.heard).containsExactly("closed");
    }

    private static final class End implements Connection.Listener {
        final List<String> heard = new ArrayList<>();
        private @Nullable Connection connection;

        Connection connection() {
            return Objects.requireNonNull(connection);
        }

        void send(String text) {
            connection().send(text.getBytes(UTF_8), 0, text.length());
        }

        @Override
        public void onOpen(Connection opened) {
            connection = opened;
        }

        @Override
        public void onFrame(byte[] bytes, int offset, int length) {
            heard.add(new String(bytes, offset, length, UTF_8));
        }

        @Override
        public void onClose(String cause) {
            heard.add("closed");
        }
    }
}
