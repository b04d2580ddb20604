package kestrel.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import kestrel.platform.Address;
import org.junit.jupiter.api.Test;

class PortsTest {
    @Test
    void aProcessWaitsForItsPortButNotForEver() throws IOException {
        // An address that no other test uses, since the port is let go.
        String host = "127.0.0.99";
        try (ServerSocket dying = new ServerSocket(0, 1, InetAddress.getAllByName(host)[0])) {
            List<Address> own = List.of(new Address(host, dying.getLocalPort()));
            AtomicInteger pauses = new AtomicInteger();

            Ports.awaitFree(own, pauses::incrementAndGet);
            assertThat(pauses.getAndSet(0)).isGreaterThan(1);

            Ports.awaitFree(own, () -> {
                pauses.incrementAndGet();
                assertThatNoException().isThrownBy(dying::close);
            });
            assertThat(pauses).hasValue(1);
        }
    }
}
