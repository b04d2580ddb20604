package kestrel.runtime;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.unix.RawUnixChannelOption;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/**
 * Some hosts default to BBR, which spreads a burst over time at the rate that it has lately seen, and shrinks its window every 10 s.
 * That suits a long way with a narrow link. Reno does neither, and every kernel allows it to every user.
 */
final class CongestionControl {
    /** A peer within this round trip is in the same region. */
    static final long NEAR_NANOS = 20_000_000;

    private static final int IPPROTO_TCP = 6;
    private static final int TCP_CONGESTION = 13;
    private static final int NAME_BYTES = 16;
    private static final String RENO = "reno";

    static final RawUnixChannelOption OPTION =
            new RawUnixChannelOption("TCP_CONGESTION", IPPROTO_TCP, TCP_CONGESTION, NAME_BYTES);
    static final String HOSTS_DEFAULT = readDefault();

    private CongestionControl() {}

    /** For a socket that has yet to connect or listen. Once BBR has begun, the kernel paces the socket whatever replaces it. */
    static void assumeNear(Channel socket) {
        choose(socket, RENO);
    }

    static void adjust(Channel socket, long roundTripNanos) {
        if (roundTripNanos >= NEAR_NANOS) {
            choose(socket, HOSTS_DEFAULT);
        }
    }

    private static void choose(Channel socket, String name) {
        byte[] padded = Arrays.copyOf(name.getBytes(StandardCharsets.US_ASCII), NAME_BYTES);
        try {
            socket.config().setOption(OPTION, ByteBuffer.wrap(padded));
        } catch (ChannelException _) {
            // The socket has closed, or the host forbids the choice, which costs only speed.
        }
    }

    private static String readDefault() {
        try {
            return Files.readString(Path.of("/proc/sys/net/ipv4/tcp_congestion_control"))
                    .strip();
        } catch (IOException _) {
            return RENO;
        }
    }
}
