package kestrel.cluster;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.channels.SocketChannel;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import kestrel.platform.Address;

/**
 * Waits at a process's start until its ports are free. The kernel drops a dying process's file lock before it closes
 * its sockets, so a quick restart can otherwise find them still taken.
 */
public final class Ports {
    private static final int TRIES = 100;
    private static final long GAP_NANOS = 30_000_000;

    private Ports() {}

    /** Gives up after about three seconds, and leaves it to the listener to report the port. */
    public static void awaitFree(List<Address> addresses) {
        awaitFree(addresses, () -> LockSupport.parkNanos(GAP_NANOS));
    }

    static void awaitFree(List<Address> addresses, Runnable pause) {
        for (int tries = 0; tries < TRIES && addresses.stream().anyMatch(Ports::isTaken); tries++) {
            pause.run();
        }
    }

    /** Whether a process of this machine accepts connections there. It does not bind, which could keep one from starting. */
    public static boolean isListening(Address address) {
        try (SocketChannel _ = SocketChannel.open(new InetSocketAddress(address.host(), address.port()))) {
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    private static boolean isTaken(Address address) {
        try (SocketChannel socket = SocketChannel.open()) {
            // It does not listen, so no peer takes it for the process.
            socket.setOption(StandardSocketOptions.SO_REUSEADDR, true)
                    .bind(new InetSocketAddress(address.host(), address.port()));
            return false;
        } catch (IOException | IllegalArgumentException e) {
            return String.valueOf(e.getMessage()).contains("in use");
        }
    }
}
