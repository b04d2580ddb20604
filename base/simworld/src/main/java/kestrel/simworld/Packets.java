package kestrel.simworld;

import java.util.HashSet;
import java.util.Set;

/** One machine's packets, and the machines that it has ever written to. A flush of a connection is one packet. */
public final class Packets {
    private final Set<Packets> peers = new HashSet<>();
    public static final long[] FRAMES = new long[256];
    public static final java.util.Map<String, double[]> HOLDS = new java.util.TreeMap<>();
    private long sent;
    private long received;

    public long sent() {
        return sent;
    }

    public long received() {
        return received;
    }

    public long peers() {
        return peers.size();
    }

    void sendTo(Packets peer) {
        sent++;
        peer.received++;
        peers.add(peer);
    }
}
