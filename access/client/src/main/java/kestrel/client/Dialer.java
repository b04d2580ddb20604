package kestrel.client;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import kestrel.platform.Address;
import kestrel.platform.Agent;
import kestrel.platform.Connection;
import kestrel.platform.Network;
import kestrel.platform.Platform;
import kestrel.platform.RarePath;
import kestrel.platform.SilenceDetector;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Listing;
import kestrel.protocol.MalformedException;
import kestrel.protocol.Words;
import kestrel.protocol.client.ClientMessage;
import kestrel.protocol.client.Closure;
import kestrel.protocol.client.Frames;
import kestrel.protocol.client.GatewayMessage;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one logged-on connection to the best gateway that it can find. While its gateway is silent or impaired it logs
 * on to others, and moves only to one that has answered and is better. It does not hang up on a gateway for being slow,
 * since a crowd that does so keeps that gateway busy with connections which are already dead. It returns to the first
 * gateway of its list once that is sound again, so that clients end up spread as they began.
 *
 * <p>A busy client also keeps a <em>standby</em>: a second logged-on connection, which carries nothing. Moving is then cheap, so
 * it suspects its gateway as soon as that is silent for longer than it has lately been. See journal/crowds.md.
 */
final class Dialer {
    interface Owner {
        /** A frame or a closed connection may have made work for the next step. */
        void wake();

        /** The one that the session and its cursor belong to, if that is known yet. */
        long history();

        /** The latest that {@link #onListing} has taken. */
        Listing listing();

        /** False if the gateway seems to lag behind what the session knows. */
        boolean onListing(Listing listing);

        /** A new connection carries the session from now on. */
        void onConnected();

        void onFunds(int partition, Decoder message);

        void onReports(Decoder frame);

        void onMessage(GatewayMessage message);

        void onFailure(ClientException failure);

        /** The handling of a frame has thrown. */
        void onBug(RuntimeException bug);
    }

    private static final long MILLI = 1_000_000;
    private static final long MIN_RETRY_NANOS = 10 * MILLI;
    private static final long MAX_RETRY_NANOS = 500 * MILLI;
    private static final long MAX_PATIENCE_NANOS = 4000 * MILLI;
    private static final long HOPELESS_NANOS = 5000 * MILLI;
    private static final long STABLE_NANOS = 1000 * MILLI;
    private static final int ROUND_TRIPS_PER_LOGON = 2;
    /** A gateway with this pace holds a hundred connections. */
    private static final long CROWD_PACE_NANOS = 25 * MILLI;
    /** With a standby, the waits before a ping and after it are at least these parts of the usual ones. */
    private static final int QUICKER = 8;
    /** A crowd that finds no better gateway asks again after up to so many paces. */
    private static final int PACES_BETWEEN_SEARCHES = 8;

    private static final long NEVER = Agent.IDLE;

    private final Platform platform;
    private final Network network;
    private final Owner owner;
    private final Runnable wake;
    private final List<Address> gateways;
    /** How many of them, from the first, are of this site. */
    private final int nearGateways;

    private final Listings listings;
    private final List<SharedGateways.View> views;
    private final PartitionAffinity affinity;
    private final String keyId;
    private final String secret;
    private final long silenceNanos;
    private final long heartbeatNanos;
    private final Encoder out = new Encoder(64);
    private final Decoder in = Decoder.lenient();
    private final FailbackTimer failback;
    private final MoveBackoff backoff = new MoveBackoff();
    private final List<Line> candidates = new ArrayList<>();
    private @Nullable Line current;
    private final @Nullable StandbyNeed standbyNeed;
    private final SilenceDetector detector;
    private @Nullable Line standby;
    /** A candidate at a foreign gateway, which has answered and waits in case no other does. */
    private @Nullable Line reserve;

    private int reserveLevel;
    private long standbyDialNanos;
    private int standbyTries;
    /** After a crowd has lost its gateway, those that wait for nothing let the others go first. */
    private long yieldUntilNanos;
    /** The pace of the gateway that was lost last, which tells how large a crowd lost it too. */
    private long lostPaceNanos;

    private int lastDialled = -1;
    private int failures;
    private long dialNanos;
    private long patienceNanos;
    private long silenceSeenNanos;
    private long venueVersion = -1;
    private long connections;
    private long lostNanos = NEVER;
    private long longestOutageNanos;
    private String lastProblem = "no gateway has answered yet";
    /** The gateways that have closed a connection since one last served the session, and why the last that was full did. */
    private final BitSet failed = new BitSet();

    private @Nullable String fullness;
    private boolean closed;

    Dialer(Platform platform, ClientOptions options, Listings listings, SharedGateways shared, Owner owner) {
        this.listings = listings;
        this.platform = platform;
        network = options.network(platform);
        this.owner = owner;
        wake = owner::wake;
        gateways = options.allGateways();
        nearGateways = options.gateways.size();
        views = gateways.stream().map(shared::of).toList();
        affinity = new PartitionAffinity(views, options, platform.random());
        keyId = options.keyId;
        secret = options.secret;
        silenceNanos = options.silenceNanos;
        heartbeatNanos = options.heartbeatNanos;
        patienceNanos = silenceNanos;
        failback = new FailbackTimer(platform.random());
        standbyNeed = options.keepsStandby && nearGateways > 1 ? new StandbyNeed(platform.nanos()) : null;
        detector = new SilenceDetector(silenceNanos / QUICKER, silenceNanos - silenceNanos / 4);
    }

    boolean isConnected() {
        return current != null;
    }

    /** Whether the gateway in use says that it is slow, or lacks funds or a shard. */
    boolean isImpaired() {
        return current != null && current.impairment > 0;
    }

    boolean lacksPartition() {
        return current != null && current.impairment >= GatewayMessage.Status.PARTITION_IMPAIRMENT;
    }

    long reconnects() {
        return Math.max(0, connections - 1);
    }

    long longestOutageNanos() {
        return longestOutageNanos;
    }

    @Nullable
    String crowding() {
        return failed.cardinality() == gateways.size() ? fullness : null;
    }

    String describe() {
        if (current == null) {
            return lastProblem;
        }
        return "connected to " + current.address()
                + (current.impairment > 0 ? ", which is slow, or lacks funds or a shard" : "");
    }

    /** Does nothing between connections, since the owner starts afresh on each. */
    void send(Encoder frame) {
        if (current != null) {
            current.connection().send(frame.array(), 0, frame.size());
        }
    }

    void flush() {
        if (current != null) {
            current.connection().flush();
        }
    }

    void send(ClientMessage message) {
        message.write(out.clear());
        send(out);
    }

    /** Starts afresh with the same gateway. */
    void reconnect() {
        if (current != null) {
            lastDialled = current.index - 1;
            dialNanos = platform.nanos();
            current.hangUp();
            owner.wake();
        }
    }

    void close() {
        closed = true;
        if (standby != null) {
            standby.hangUp();
        }
        if (current != null) {
            current.hangUp();
        }
        List.copyOf(candidates).forEach(Line::hangUp);
    }

    long step(long nowNanos, boolean waiting) {
        long due = current == null ? NEVER : current.watch(nowNanos, waiting);
        while (!candidates.isEmpty() && nowNanos >= candidates.getFirst().startNanos + hopelessNanos()) {
            candidates.getFirst().onClose("no answer");
        }
        affinity.setStranded(current == null || current.trouble() >= GatewayMessage.Status.LEAVING_IMPAIRMENT);
        due = Math.min(due, tendReserve(nowNanos));
        if (current == null || current.trouble() > 0) {
            long notBeforeNanos = waiting ? 0 : yieldUntilNanos;
            if (nowNanos >= Math.max(dialNanos, notBeforeNanos)) {
                dialNext(nowNanos);
            }
            if (waiting && current == null) {
                List.copyOf(candidates).forEach(Line::hurry);
            }
            due = Math.min(due, Math.max(dialNanos, notBeforeNanos));
        } else if (current.index != affinity.home() && candidates.isEmpty()) {
            if (failback.tryNow(nowNanos)) {
                dialToReturn(current.index, nowNanos);
            }
            due = Math.min(due, failback.dueNanos());
        }
        if (standbyNeed != null) {
            due = Math.min(due, tendStandby(standbyNeed, nowNanos));
        }
        return candidates.isEmpty() ? due : Math.min(due, candidates.getFirst().startNanos + hopelessNanos());
    }

    private long tendReserve(long nowNanos) {
        long dueNanos = affinity.foreignDueNanos();
        if (reserve != null && dueNanos == NEVER) {
            reserve.hangUp();
        } else if (reserve != null && nowNanos >= dueNanos) {
            Line last = reserve;
            reserve = null;
            last.consider(reserveLevel);
        }
        return reserve == null ? NEVER : dueNanos;
    }

    private boolean isTried(int index) {
        return failed.get(index) || isConnectedTo(index);
    }

    private boolean isConnectedTo(int index) {
        return (current != null && current.index == index)
                || candidates.stream().anyMatch(line -> line.index == index);
    }

    /** From a foreign gateway any other is better, and home may be down for good. */
    private void dialToReturn(int from, long nowNanos) {
        var _ = affinity.leaveForeignHome();
        int index = affinity.isForeign(from) ? affinity.anyOtherThan(from) : affinity.home();
        if (index != from) {
            dial(index, nowNanos);
        }
    }

    private long tendStandby(StandbyNeed need, long nowNanos) {
        boolean isNeeded = current == null || need.isNeeded(nowNanos, current.paceNanos);
        if (standby != null && !isNeeded) {
            standby.hangUp();
        } else if (standby == null
                && isNeeded
                && current != null
                && current.trouble() == 0
                && candidates.isEmpty()
                && nowNanos >= standbyDialNanos) {
            int index = current.index != affinity.home() && standbyTries == 0
                    ? affinity.home()
                    : affinity.otherAfter(current.index, standbyTries);
            if (index == current.index || index >= nearGateways) {
                standbyDialNanos = nowNanos + STABLE_NANOS;
            } else {
                Line line = new Line(index, nowNanos);
                line.isForStandby = true;
                candidates.add(line);
            }
        }
        return standby == null ? NEVER : standby.keepAlive(nowNanos);
    }

    /** A standby is logged on already, so it is only asked how its gateway is. */
    private void dial(int index, long nowNanos) {
        if (standby != null && standby.index == index) {
            platform.reached(RarePath.STANDBY_CONNECTION_ASKED);
            standby.becomeCandidate(nowNanos);
        } else {
            candidates.add(new Line(index, nowNanos));
        }
    }

    /** Chooses where the search for another gateway starts. A crowd spreads over all the others, or one neighbour would get it all. */
    private void aimAwayFrom(Line left) {
        if (standby != null) {
            lastDialled = standby.index - 1;
        } else if (left.paceNanos >= CROWD_PACE_NANOS && left.index < nearGateways && nearGateways > 1) {
            lastDialled = affinity.anyOtherThan(left.index) - 1;
        } else {
            lastDialled = left.index;
        }
    }

    private long hopelessNanos() {
        return HOPELESS_NANOS + silenceNanos;
    }

    /** A logon takes two round trips. If it takes longer, the next gateway is tried beside it. */
    private void dialNext(long nowNanos) {
        dialNanos = nowNanos + 2 * silenceNanos;
        if (current == null && candidates.stream().anyMatch(line -> line.isBehindCrowd(nowNanos))) {
            return;
        }
        if (affinity.leaveForeignHome()) {
            lastDialled = affinity.home() - 1;
        }
        for (int tries = 0; tries < gateways.size(); tries++) {
            int index = (lastDialled + 1 + tries) % gateways.size();
            if (!isConnectedTo(index) && affinity.mayDial(index, this::isTried)) {
                lastDialled = index;
                dial(index, nowNanos);
                return;
            }
        }
    }

    /** Tries each gateway once without a pause, and then backs off, with jitter to spread a crowd. */
    private void scheduleRetry() {
        boolean urgent = current == null && candidates.isEmpty();
        int rounds = ++failures - (urgent ? gateways.size() : 0);
        long paceNanos = current == null || current.silent ? 0 : current.paceNanos;
        long floor = urgent ? MIN_RETRY_NANOS : Math.max(silenceNanos / 2, paceNanos);
        long ceiling = Math.max(MAX_RETRY_NANOS, PACES_BETWEEN_SEARCHES * paceNanos);
        long pause = rounds <= 0 ? 0 : Math.min(ceiling, floor << Math.min(rounds - 1, 8));
        dialNanos = platform.nanos() + pause / 2 + platform.random().nextLong(pause / 2 + 1);
    }

    private final class Line implements Connection.Listener {
        final int index;
        private final SharedGateways.View view;
        /** Null until its turn to dial has come. */
        private @Nullable Connection connection;

        private boolean isLoggingOn;
        private boolean isHungUp;
        private boolean isHurried;
        long startNanos;
        /** As a candidate, it is not meant to take the session unless the gateway in use is in trouble. */
        boolean isForStandby;

        int impairment;
        boolean silent;

        /** The gateway's wish for the time between a client's pings. */
        long paceNanos;

        /** How long a waiting client stays quiet. It doubles while pings are all that is answered. */
        private long quietNanos = silenceNanos / 4;

        private GatewayMessage.@Nullable Dedicated dedicated;
        private long logonNanos;
        private boolean isLoggedOn;
        private long roundTripNanos = silenceNanos;
        private long waitingSinceNanos = NEVER;
        private boolean heard;
        private boolean isMidFrame;
        private long heardNanos;
        private long pingNanos;
        private long impatientNanos = -HOPELESS_NANOS;
        private boolean pingUnanswered;

        Line(int index, long nowNanos) {
            this.index = index;
            startNanos = nowNanos;
            pingNanos = nowNanos;
            view = views.get(index);
            boolean isForTrouble = current != null && current.trouble() > 0;
            view.dialInTurn(() -> connect(isForTrouble));
        }

        void hurry() {
            if (connection == null && !isHurried) {
                isHurried = true;
                view.dialSooner(() -> connect(false));
            }
        }

        private boolean connect(boolean isForTrouble) {
            if (connection != null) {
                // It was hurried, and this is its other place in the queues.
                return false;
            }
            if (isForTrouble && current != null && current.trouble() == 0) {
                hangUp();
            }
            if (!isHungUp) {
                connection = network.connect(address(), this);
                isLoggingOn = true;
            }
            return isLoggingOn;
        }

        private void endLogon() {
            if (isLoggingOn) {
                isLoggingOn = false;
                view.endLogon();
            }
        }

        Connection connection() {
            return Objects.requireNonNull(connection);
        }

        Address address() {
            return gateways.get(index);
        }

        /** Whether its gateway serves a crowd of this thread's clients, so that a slow logon only waits behind theirs. */
        boolean isBehindCrowd(long nowNanos) {
            return view.paceNanos >= CROWD_PACE_NANOS && view.heardNanos(nowNanos) > nowNanos - silenceNanos;
        }

        int trouble() {
            return silent ? Integer.MAX_VALUE : impairment;
        }

        /** Silence is timed from a ping, so that a pause of this process is not blamed on the gateway. */
        long watch(long nowNanos, boolean waiting) {
            if (waiting && view.hasEnded()) {
                onClose("it has dropped this thread's other connections");
                return NEVER;
            }
            waitingSinceNanos = waiting ? Math.min(waitingSinceNanos, nowNanos) : NEVER;
            boolean isQuick = waiting && standby != null && backoff.waitNanos(nowNanos) == 0;
            if (heard) {
                heard = false;
                var _ = view.heardNanos(nowNanos);
                detector.onHeard(nowNanos);
                if (pingUnanswered) {
                    roundTripNanos = Math.clamp(nowNanos - pingNanos, 1, 2 * roundTripNanos);
                }
                heardNanos = nowNanos;
                pingUnanswered = false;
                // A frame that is given up starts again, so the patience that it needs must last until it is whole.
                if (!isMidFrame && nowNanos - Math.max(startNanos, silenceSeenNanos) > STABLE_NANOS) {
                    patienceNanos = silenceNanos;
                    failures = impairment == 0 ? 0 : failures;
                }
            }
            if (!pingUnanswered) {
                long idleNanos = Math.max(heartbeatNanos, paceNanos);
                // Without the pace, a crowd that waits on a busy gateway would keep it busy with pings.
                long impatientDue = isQuick
                        ? quickPingNanos()
                        : waiting ? Math.max(heardNanos + quietNanos, impatientNanos + paceNanos) : NEVER;
                long due = Math.min(pingNanos + idleNanos, impatientDue);
                if (nowNanos < due) {
                    return due;
                }
                ping(nowNanos);
                pingUnanswered = true;
                impatientNanos = nowNanos >= impatientDue ? nowNanos : impatientNanos;
                quietNanos = waiting ? Math.min(idleNanos, quietNanos * 2) : silenceNanos / 4;
            }
            if (!silent && nowNanos >= answerDueNanos(nowNanos)) {
                // Each silence doubles the next wait, so that an overloaded venue is not also stormed with logons.
                patienceNanos = Math.max(silenceNanos, Math.min(MAX_PATIENCE_NANOS, patienceNanos * 2));
                suspect(nowNanos);
            } else if (!silent && isQuick) {
                detector.expect(nowNanos);
                if (detector.isSuspect(nowNanos)) {
                    suspect(nowNanos);
                }
            }
            long deadline = silent ? pingNanos + hopelessNanos() : answerDueNanos(nowNanos);
            if (nowNanos < deadline) {
                return isQuick && !silent ? Math.min(deadline, detector.nextLookNanos()) : deadline;
            }
            onClose("no answer");
            return NEVER;
        }

        /** No answer can come within a round trip, so a distant client waits longer. */
        private long quickPingNanos() {
            return Math.max(heardNanos, waitingSinceNanos)
                    + Math.clamp(2 * roundTripNanos, quietNanos / QUICKER, quietNanos);
        }

        private void suspect(long nowNanos) {
            silent = true;
            silenceSeenNanos = nowNanos;
            dialNanos = nowNanos;
            aimAwayFrom(this);
        }

        /** For a standby. One that misses a heartbeat is given up. */
        long keepAlive(long nowNanos) {
            long dueNanos = pingNanos + Math.max(heartbeatNanos, paceNanos);
            if (nowNanos < dueNanos) {
                return dueNanos;
            }
            if (heard) {
                ping(nowNanos);
            } else {
                onClose("no answer");
            }
            return nowNanos;
        }

        void becomeCandidate(long nowNanos) {
            standby = null;
            isForStandby = false;
            startNanos = nowNanos;
            candidates.add(this);
            ping(nowNanos);
        }

        private void ping(long nowNanos) {
            heard = false;
            pingNanos = nowNanos;
            new ClientMessage.Ping().write(out.clear());
            connection().send(out.array(), 0, out.size());
        }

        /**
         * A crowd takes long to move and burdens the next gateway, so a crowded gateway is given longer. It is given longer still while
         * the thread's other clients hear from it, since this answer may only be waiting behind theirs.
         */
        private long answerDueNanos(long nowNanos) {
            long sinceNanos = Math.clamp(view.heardNanos(nowNanos), pingNanos, pingNanos + 2 * view.paceNanos);
            return sinceNanos + patienceNanos - silenceNanos / 4 + Math.max(paceNanos, view.paceNanos) / 2;
        }

        void hangUp() {
            isHungUp = true;
            if (connection != null) {
                connection.close();
            }
            endLogon();
            if (current == this) {
                current = null;
                view.users.remove(wake);
                detector.forget();
                lostNanos = Math.min(lostNanos, platform.nanos());
            }
            standby = standby == this ? null : standby;
            reserve = reserve == this ? null : reserve;
            candidates.remove(this);
        }

        @Override
        public void onOpen(Connection opened) {
            opened.limitFrames(Frames.MAX_GATEWAY_BYTES);
            if (current == null) {
                // The logon may queue behind a crowd's, which would only get slower if each of them dialled again.
                dialNanos = Math.max(dialNanos, platform.nanos() + lostPaceNanos / 4);
            }
            new ClientMessage.Logon(Frames.VERSION, keyId, secret, venueVersion, owner.history()).write(out.clear());
            opened.send(out.array(), 0, out.size());
        }

        @Override
        public void onClose(String cause) {
            if (standby == this || (isForStandby && current != null && current.trouble() == 0)) {
                standbyTries++;
                standbyDialNanos = platform.nanos() + STABLE_NANOS;
                hangUp();
                return;
            }
            lastProblem = "gateway " + address() + ": " + cause;
            failed.set(index);
            if (current == this) {
                view.onBreak();
                aimAwayFrom(this);
                lostPaceNanos = paceNanos;
                yieldUntilNanos = platform.nanos()
                        + (paceNanos < CROWD_PACE_NANOS ? 0 : platform.random().nextLong(paceNanos / QUICKER));
                candidates.stream().filter(line -> line.isForStandby).toList().forEach(Line::hangUp);
                failures = platform.nanos() - startNanos > STABLE_NANOS ? 0 : failures;
            }
            hangUp();
            scheduleRetry();
            owner.wake();
        }

        @Override
        public void onPartOfFrame() {
            hear(true);
        }

        private void hear(boolean partOfFrame) {
            heard = true;
            view.isHeard |= current == this;
            view.onAlive();
            silent = false;
            isMidFrame = partOfFrame;
            owner.wake();
        }

        @Override
        public void onFrame(byte[] bytes, int offset, int length) {
            hear(false);
            try {
                int type = in.wrap(bytes, offset, length).u8();
                if (type > Frames.REPORTS) {
                    onMessage(listings.read(type, in));
                } else if (current != this) {
                    throw new MalformedException("a frame came before the welcome");
                } else if (type == Frames.FUNDS) {
                    onTraffic();
                    owner.onFunds(in.count(), in);
                } else {
                    onTraffic();
                    owner.onReports(in);
                }
            } catch (MalformedException e) {
                // Some of the frame's reports may have been told, so resuming could repeat them.
                owner.onFailure(new ClientException("malformed", "from gateway " + address() + ": " + e.getMessage()));
            } catch (RuntimeException bug) {
                owner.onBug(bug);
            }
        }

        private void onTraffic() {
            quietNanos = silenceNanos / 4;
            if (standbyNeed != null) {
                standbyNeed.onFrame();
            }
        }

        private void onMessage(@Nullable GatewayMessage message) {
            switch (message) {
                case null -> {}
                case GatewayMessage.Closing(Closure closure, String detail) -> {
                    fullness = closure == Closure.TOO_MANY_CONNECTIONS && !isForStandby ? detail : fullness;
                    if (closure.retryable()) {
                        onClose(Words.of(closure) + ": " + detail);
                    } else {
                        owner.onFailure(new ClientException(Words.of(closure), detail));
                    }
                }
                case GatewayMessage.Dedicated told -> dedicated = told;
                case GatewayMessage.Welcome welcome -> onWelcome(welcome);
                case GatewayMessage.Status status
                when current == this -> {
                    if (lostNanos != NEVER) {
                        longestOutageNanos = Math.max(longestOutageNanos, platform.nanos() - lostNanos);
                        lostNanos = NEVER;
                    }
                    failed.clear();
                    fullness = null;
                    setImpairment(status.impairment());
                    paceNanos = status.paceMillis() * MILLI;
                    view.paceNanos = paceNanos;
                    if (index == affinity.home()) {
                        failback.onHomesPace(paceNanos);
                    }
                    owner.onMessage(status);
                }
                case GatewayMessage.Status status
                when standby == this -> {
                    paceNanos = status.paceMillis() * MILLI;
                    if (current != null && status.impairment() > current.impairment) {
                        onClose("worse than the one in use");
                    }
                }
                case GatewayMessage.Status status
                when isLoggedOn -> {
                    // Its own logon may have waited for a gateway that was paused.
                    logonNanos = ROUND_TRIPS_PER_LOGON * (platform.nanos() - startNanos);
                    consider(status.impairment());
                }
                default -> {
                    if (current == this) {
                        owner.onMessage(message);
                    }
                }
            }
        }

        private void onWelcome(GatewayMessage.Welcome welcome) {
            if (welcome.listing() != null && welcome.venueVersion() > venueVersion) {
                if (!owner.onListing(welcome.listing())) {
                    onClose("it has not heard of a funds partition that the session uses");
                    return;
                }
                venueVersion = welcome.venueVersion();
            }
            if (closed || isLoggedOn) {
                return;
            }
            if (venueVersion < 0) {
                throw new MalformedException("the first welcome has no listing");
            }
            isLoggedOn = true;
            endLogon();
            logonNanos = platform.nanos() - startNanos;
            if (affinity.onWelcome(index, dedicated, owner.listing())
                    && !affinity.mayDial(index, Dialer.this::isTried)) {
                // It has not failed, so the next is tried at once.
                hangUp();
                dialNanos = platform.nanos();
            } else {
                consider(welcome.impairment());
            }
        }

        /** For a candidate that has answered. */
        private void consider(int level) {
            if (affinity.isForeign(index) && platform.nanos() < affinity.foreignDueNanos()) {
                if (affinity.onForeignAnswer(platform.nanos()) && (reserve == null || reserve == this)) {
                    reserve = this;
                    reserveLevel = level;
                } else {
                    onClose("it is dedicated to another funds partition");
                }
            } else if (current == null || isBetterThan(current, level)) {
                takeOver(level);
            } else if (standby == null
                    && !affinity.isForeign(index)
                    && standbyNeed != null
                    && index < nearGateways
                    && level <= current.impairment
                    && standbyNeed.isNeeded(platform.nanos(), current.paceNanos)) {
                candidates.remove(this);
                standby = this;
                isForStandby = true;
                standbyTries = 0;
                if (current.trouble() > 0) {
                    scheduleRetry();
                }
            } else {
                onClose("no better than the one in use");
            }
        }

        private void takeOver(int level) {
            if (current != null) {
                if (current.silent) {
                    // How long that silence lasts will not be heard, and it may be this host's own noise.
                    detector.allowForNoise(platform.nanos());
                }
                if (current.trouble() > 0) {
                    backoff.onMove(platform.nanos());
                }
                current.hangUp();
            }
            // Until it hears the new gateway's pace, a member of a crowd would pass for busy enough to need a standby.
            paceNanos = Math.max(paceNanos, Math.max(view.paceNanos, lostPaceNanos));
            current = this;
            view.users.add(wake);
            isForStandby = false;
            reserve = reserve == this ? null : reserve;
            candidates.remove(this);
            List.copyOf(candidates).forEach(Line::hangUp);
            connections++;
            failback.onConnected(index == affinity.home(), platform.nanos());
            setImpairment(level);
            owner.onConnected();
        }

        private boolean isBetterThan(Line other, int level) {
            return level < other.trouble()
                    || (level == 0 && affinity.isForeign(other.index) && !affinity.isForeign(index))
                    || (index == affinity.home()
                            && !isForStandby
                            && level == 0
                            && FailbackTimer.isAsNear(logonNanos, other.logonNanos));
        }

        /** An election impairs every gateway for a moment, so the search for a better one starts a little later. A crowd
         * that left at once would impair the next gateway, and be driven back, so its members wait for different times. */
        private void setImpairment(int level) {
            if (impairment == 0 && level > 0) {
                aimAwayFrom(this);
            }
            if (level > impairment) {
                dialNanos = platform.nanos()
                        + silenceNanos / 4
                        + backoff.waitNanos(platform.nanos())
                        + (paceNanos == 0 ? 0 : platform.random().nextLong(paceNanos));
            }
            impairment = level;
        }
    }
}
