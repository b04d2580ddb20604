package kestrel.gateway;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import kestrel.platform.Address;
import kestrel.platform.Agent;
import kestrel.platform.BugNotes;
import kestrel.platform.ConnectionShares;
import kestrel.platform.MemoryBudget;
import kestrel.platform.Network;
import kestrel.platform.Platform;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Venue;
import kestrel.protocol.client.GatewayMessage;
import org.jspecify.annotations.Nullable;

/** Listens for the binary protocol, and does what concerns all its connections. */
final class BinaryApi implements Agent {
    private static final long SWEEP_NANOS = 500_000_000;
    private static final int PINGS_PER_SECOND = 4000;

    /** A client whose pings are not being read must still hear that the gateway is alive. */
    private static final long PAUSED_STATUS_NANOS = 40_000_000;

    /** Telling thousands in one turn would stall the gateway. */
    private static final int STATUSES_PER_TURN = 64;

    final Platform platform;
    final Limits limits;
    final ConnectionShares shares;
    final SliceShares slices = new SliceShares();
    final MemoryBudget memory;
    final BugNotes bugs;
    /** Any thread adds to it. */
    final Queue<BinaryConnection> evicted = new ConcurrentLinkedQueue<>();

    final Set<BinaryConnection> connections = new LinkedHashSet<>();
    final Set<BinaryConnection> paused = new LinkedHashSet<>();
    /** Those with notices that wait. */
    final Set<BinaryConnection> holding = new LinkedHashSet<>();

    final Decoder in = new Decoder();
    final Encoder out = new Encoder();

    /** Buffers for frames of reports. Only connections that the current entry concerns hold one. */
    final ArrayDeque<Encoder> spareFrames = new ArrayDeque<>();

    /** Null until the gateway is live. */
    @Nullable
    Services services;

    boolean standsBy;
    /** It takes no more logons. */
    boolean isLeaving;
    /** It takes no more frames. */
    boolean isDeaf;

    int impairment;

    /** Counts sweeps, as a clock that is cheap to read for every frame and stands still while the process does. */
    long sweeps;

    /** The latest that every connection has been told. */
    @Nullable
    Venue venue;

    private final ArrayDeque<BinaryConnection> untold = new ArrayDeque<>();
    private long sweepNanos;
    private long pausedStatusNanos;

    BinaryApi(Platform platform, Network network, Address address, Limits limits, MemoryBudget memory) {
        this.memory = memory;
        bugs = new BugNotes(platform);
        this.platform = platform;
        this.limits = limits;
        shares = new ConnectionShares(limits.connections());
        network.listenToCrowd(address, () -> new BinaryConnection(this));
    }

    void open(Services live) {
        services = live;
        impairment = live.impairment();
        venue = live.venue();
    }

    /** Spaces clients' pings so that they cost the same however many clients there are. */
    int paceMillis() {
        return connections.size() * 1000 / PINGS_PER_SECOND;
    }

    void askClientsToLeave() {
        isLeaving = true;
        untold.addAll(connections);
    }

    void stopReading() {
        isDeaf = true;
    }

    void closeAll() {
        List.copyOf(connections).forEach(BinaryConnection::closeForStop);
    }

    boolean hasPassed(Duration timeout, long sinceSweep) {
        return (sweeps - sinceSweep - 1) * SWEEP_NANOS >= timeout.toNanos();
    }

    /** Call it before any more reports are sent, since it closes the connections of revoked keys. */
    void followVenue() {
        if (services != null && venue != null && services.venue().version() != venue.version()) {
            boolean listingChanged = !services.venue().listing().equals(venue.listing());
            venue = services.venue();
            List.copyOf(connections).forEach(connection -> connection.onVenueChanged(listingChanged));
        }
    }

    @Override
    public long step(long nowNanos) {
        for (BinaryConnection next; (next = evicted.poll()) != null; ) {
            next.closeForMemory();
        }
        if (services != null) {
            impairment = services.impairment() + (isLeaving ? GatewayMessage.Status.LEAVING_IMPAIRMENT : 0);
            if (!holding.isEmpty()) {
                List.copyOf(holding).forEach(BinaryConnection::sendNotices);
            }
        }
        if (nowNanos >= sweepNanos) {
            sweepNanos = nowNanos + SWEEP_NANOS;
            sweeps++;
            List.copyOf(connections).forEach(BinaryConnection::sweep);
        }
        for (int left = STATUSES_PER_TURN; left > 0 && !untold.isEmpty(); left--) {
            untold.removeFirst().sendNews();
        }
        if (!untold.isEmpty()) {
            return nowNanos;
        }
        if (paused.isEmpty()) {
            return sweepNanos;
        }
        if (nowNanos >= pausedStatusNanos) {
            pausedStatusNanos = nowNanos + PAUSED_STATUS_NANOS;
            List.copyOf(paused).forEach(BinaryConnection::sendStatus);
        }
        return Math.min(sweepNanos, pausedStatusNanos);
    }
}
