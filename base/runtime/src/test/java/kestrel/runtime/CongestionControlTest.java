package kestrel.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.channel.Channel;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;

class CongestionControlTest {
    @Test
    void aSocketKeepsRenoUnlessItsPeerTurnsOutToBeFar() {
        assumeTrue(Transport.best() == Transport.EPOLL);
        Channel socket = Transport.EPOLL.newSocket();
        try {
            CongestionControl.assumeNear(socket);
            CongestionControl.adjust(socket, CongestionControl.NEAR_NANOS - 1);
            assertThat(chosen(socket)).isEqualTo("reno");

            CongestionControl.adjust(socket, CongestionControl.NEAR_NANOS);
            assertThat(chosen(socket)).isEqualTo(CongestionControl.HOSTS_DEFAULT);
        } finally {
            socket.unsafe().closeForcibly();
        }
    }

    private static String chosen(Channel socket) {
        return StandardCharsets.US_ASCII
                .decode(socket.config().getOption(CongestionControl.OPTION))
                .toString()
                .trim();
    }
}
