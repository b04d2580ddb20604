package kestrel.system.doors;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import kestrel.protocol.Key;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(300)
class StreamCrowdTest {
    private static final String STREAM = "/v1/stream?accounts=";

    @Test
    void aKeyFollowsAnAccountOnAtMost256StreamsOfAGateway() throws InterruptedException {
        try (TestVenue venue = new TestVenue(false);
                WebClient firm = venue.web(0, venue.issue(Key.Access.TRADE, 1));
                WebClient other = venue.web(0, venue.folder().trader())) {
            List<WebClient.Socket> crowd =
                    Stream.generate(() -> firm.open(STREAM + 1)).limit(256).toList();

            assertThat(firm.handshake(STREAM + 1)).isEqualTo(503);
            assertThat(firm.handshake(STREAM + "none")).isEqualTo(101);
            assertThat(other.handshake(STREAM + 1)).isEqualTo(101);

            crowd.forEach(WebClient.Socket::abort);
            while (firm.handshake(STREAM + 1) != 101) {
                Thread.sleep(10);
            }
        }
    }
}
