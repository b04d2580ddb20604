package kestrel.gateway;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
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
import kestrel.protocol.operate.ListingRules;
import org.jspecify.annotations.Nullable;

/** Listens for the binary protocol, and does what concerns all its connections. */
final class BinaryApi implements Agent {
    private static final long SWEEP_NANOS = 500_000_000;
    private static final int CROWD_CONNECTIONS = 100;
    private static final int PINGS_PER_SECOND = 4000;
    /** A quiet client's cursor is about a pace old, and must stay well within the {@link Tail}. */
    private static final int MOST_PACE_MILLIS = 4000;
    /** How many more clients are told of a slight impairment in each sweep. See {@link #impairmentFor}. */
    private static final int INVITATIONS_PER_SWEEP = 128;
    /** A sweep is spread over at most so many turns, a millisecond apart. */
    private static final int TURNS_PER_SWEEP = 256;

    private static final long SWEEP_TURN_NANOS = 1_000_000;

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

    /** Only connections that the current entry concerns hold one. */
    final ArrayDeque<BinaryConnection.ReportFrame> spareFrames = new ArrayDeque<>();

    final DeferredAnswers deferredAnswers = new DeferredAnswers();

    /** Null until the gateway is live. */
    @Nullable
    Services services;

    boolean standsBy;
    /** How many connections have subscribed or sent funds anything. The others are standbys, or are logging on. */
    int inUse;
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

    /** Those that may be owed a status or a listing. */
    private final ArrayDeque<BinaryConnection> untold = new ArrayDeque<>();
    /** Every connection, and some that have closed, in the order of their next sweep. */
    private final ArrayDeque<BinaryConnection> sweepOrder = new ArrayDeque<>();
    /** Those that have been told of the present slight impairment. */
    private final Set<BinaryConnection> invited = new HashSet<>();

    private final Encoder welcome = new Encoder();
    private long welcomeVersion = -1;
    private int welcomeImpairment;
    private boolean isSlight;
    private int invitations = INVITATIONS_PER_SWEEP;
    private int unswept;
    private long sweepTurnNanos;
    private long sweepNanos;
    private long pausedStatusNanos;

    BinaryApi(Platform platform, Network network, Address address, Limits limits, MemoryBudget memory) {
        this.memory = memory;
        bugs = new BugNotes(platform);
        this.platform = platform;
        this.limits = limits;
        shares = new ConnectionShares(limits.connections(), memory::filesForKeys);
        network.listenToCrowd(address, () -> new BinaryConnection(this));
    }

    void open(Services live) {
        services = live;
        impairment = live.impairment();
        venue = live.venue();
    }

    boolean hasCrowd() {
        return connections.size() >= CROWD_CONNECTIONS;
    }

    /** Spaces clients' pings so that they cost the same however many clients there are. */
    int paceMillis() {
        return Math.min(MOST_PACE_MILLIS, connections.size() * 1000 / PINGS_PER_SECOND);
    }

    void add(BinaryConnection connection) {
        connections.add(connection);
        sweepOrder.add(connection);
    }

    void remove(BinaryConnection connection) {
        connections.remove(connection);
        holding.remove(connection);
        paused.remove(connection);
        invited.remove(connection);
    }

    /**
     * A gateway that is only slow, or lacks what the others may lack too, tells its clients a few at a time. So it sheds load until it
     * is well, and no crowd moves at once, to make the next gateway slow in its turn.
     */
    int impairmentFor(BinaryConnection connection) {
        if (!isSlight || invited.contains(connection)) {
            return impairment;
        }
        if (invitations == 0 || (hasCrowd() && connection.isApiSession() && isOnlyDegraded())) {
            return 0;
        }
        invitations--;
        invited.add(connection);
        return impairment;
    }

    /** An API's session that moved would keep its client here, and cost this slow machine a socket more. */
    private boolean isOnlyDegraded() {
        return impairment == 1 && Objects.requireNonNull(services).degraded;
    }

    /** With the listing. A crowd's arrival encodes it once. */
    Encoder fullWelcome() {
        Venue latest = Objects.requireNonNull(services).venue();
        if (latest.version() != welcomeVersion || impairment != welcomeImpairment) {
            welcomeVersion = latest.version();
            welcomeImpairment = impairment;
            new GatewayMessage.Welcome(impairment, latest.version(), ListingRules.asTraded(latest.listing()))
                    .write(welcome.clear());
        }
        return welcome;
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
        if (services != null && venue != null && services.venue().isLaterThan(venue)) {
            boolean listingChanged = !services.venue().listing().equals(venue.listing());
            venue = services.venue();
            List.copyOf(connections).forEach(connection -> connection.onVenueChanged(listingChanged));
            if (listingChanged) {
                untold.addAll(connections);
            }
        }
    }

    @Override
    public long step(long nowNanos) {
        for (BinaryConnection next; (next = evicted.poll()) != null; ) {
            next.closeForMemory();
        }
        if (services != null) {
            impairment = services.impairment() + (isLeaving ? GatewayMessage.Status.LEAVING_IMPAIRMENT : 0);
            isSlight = impairment > 0
                    && impairment < GatewayMessage.Status.LEAVING_IMPAIRMENT
                    && !services.reach.isOutdone();
            if (impairment == 0 && !invited.isEmpty()) {
                invited.clear();
            }
            if (!holding.isEmpty()) {
                List.copyOf(holding).forEach(BinaryConnection::sendNotices);
            }
        }
        return Math.min(deferredAnswers.step(nowNanos), Math.min(sweep(nowNanos), tell(nowNanos)));
    }

    private long sweep(long nowNanos) {
        if (unswept == 0 && nowNanos >= sweepNanos) {
            sweepNanos = nowNanos + SWEEP_NANOS;
            sweeps++;
            invitations = INVITATIONS_PER_SWEEP;
            unswept = sweepOrder.size();
        }
        if (unswept > 0 && nowNanos >= sweepTurnNanos) {
            sweepTurnNanos = nowNanos + SWEEP_TURN_NANOS;
            for (int left = Math.max(STATUSES_PER_TURN, sweepOrder.size() / TURNS_PER_SWEEP);
                    left > 0 && unswept > 0;
                    left--, unswept--) {
                BinaryConnection next = sweepOrder.removeFirst();
                if (next.sweep()) {
                    sweepOrder.add(next);
                }
            }
        }
        return unswept > 0 ? sweepTurnNanos : sweepNanos;
    }

    private long tell(long nowNanos) {
        if (!paused.isEmpty() && untold.isEmpty() && nowNanos >= pausedStatusNanos) {
            // A client allows a crowded gateway half a pace of silence.
            pausedStatusNanos =
                    nowNanos + Math.max(PAUSED_STATUS_NANOS, TimeUnit.MILLISECONDS.toNanos(paceMillis()) / 4);
            paused.forEach(BinaryConnection::oweStatus);
            untold.addAll(paused);
        }
        for (int left = STATUSES_PER_TURN; left > 0 && !untold.isEmpty(); left--) {
            untold.removeFirst().sendNews();
        }
        return !untold.isEmpty() ? nowNanos : paused.isEmpty() ? IDLE : pausedStatusNanos;
    }
}
