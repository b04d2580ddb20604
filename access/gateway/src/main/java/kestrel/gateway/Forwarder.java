package kestrel.gateway;

import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Key;
import kestrel.protocol.MalformedException;
import kestrel.protocol.Venue;
import kestrel.protocol.funds.AccountCall;
import kestrel.protocol.funds.AccountReply;
import kestrel.protocol.funds.AnswerRun;
import kestrel.protocol.funds.Call;
import kestrel.protocol.funds.Envelope;
import kestrel.protocol.funds.KeyHold;
import kestrel.protocol.funds.Reply;
import kestrel.protocol.funds.RequestRun;
import kestrel.protocol.funds.SessionStoreCall;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Carries callers' messages to funds and the replies back, for every API. It checks their form; funds checks their
 * values and the key's rights, so that every numbered request gets its one answer from one place.
 */
final class Forwarder implements Backend.Listener {
    static final long PAUSE_BYTES = 4 << 20;
    static final long LIMIT_BYTES = 64 << 20;

    /** A connection may send so much beyond what its hold allows. So a quiet one can still attach and cancel. */
    private static final int SPARED_BYTES = 2048;

    /** Paused callers' messages may fill this part of the links' memory. Beyond that they are sent in spite of their holds. */
    private static final int KEPT_PART = 4;

    /** Orders count once more for each so many routes, or what a crowd is spared would be a backlog of its own. */
    private static final int ROUTES_SPARED_ORDERS = 256;

    /** Two of these must be within the three seconds after which a client of 0.7.0 resends all that has no answer. */
    private static final long REASSURING_GAP_NANOS = 1_000_000_000;

    /** A caller that sent anything this long before a leader's last reply, or later, may be waiting for that leader. */
    private static final long UNANSWERED_NANOS = 100_000_000;

    /** So many of the other callers are told of a new leader in each such time. Each then attaches again. */
    static final int TOLD_AT_ONCE = 64;

    private static final long TELLING_GAP_NANOS = 2_000_000;

    /** One caller's way to funds. */
    final class Route implements PausedSenders.Sender {
        private final long id = ++lastId;
        private final Caller caller;
        private final Key key;
        private final String keyId;
        private final long keyTag;
        // These are sets of partitions, with a bit for each.
        /** Those at which it may have reads waiting. */
        private long called;

        /** Those with a new leader, of which it has yet to be told. */
        private long untoldLeaders;

        /** Those that it has sent requests or appends since their last answers, or at which it is paused. */
        private long awaited;

        private boolean hasHeardAnswers;
        private long session;
        private long sparedBytes;
        private long forwardedNanos = Long.MIN_VALUE;
        private byte[] envelope = {};
        private long envelopeVersion = -1;
        private boolean isPaused;
        private @Nullable KeptMessages kept;
        private boolean hasTimers;

        private Route(Key key, Caller caller) {
            this.caller = caller;
            keyId = key.id();
            keyTag = Envelope.keyTagOf(key);
            this.key = key;
        }

        /**
         * Returns false if the link to funds is full. The caller must then close, so that nothing overtakes the message.
         *
         * @throws MalformedException if funds could not read the message
         */
        boolean forward(int partition, Decoder message) {
            // A client may have heard of a new partition, through another gateway, before this one has.
            if (partition >= partitions && !backend.knowsPartition(partition)) {
                throw new MalformedException("there is no partition " + partition);
            }
            int requests = check.checkMessage(view.wrap(message.array(), message.offset(), message.remaining()));
            stopwatch.onForwarded(requests, check.request);
            long unsent = backend.unsentBytes(partition);
            if (unsent > limitBytes) {
                return false;
            }
            // Every client attaches to every partition, and must not wait for one that it has no other use for.
            boolean burdens = partitions == 1 || !Call.Attach.isNext(message);
            if (requests == 0) {
                called |= 1L << partition;
                hasTimers |= AccountCall.Timer.isNext(message);
                awaited |= SessionStoreCall.Append.isNext(message) ? 1L << partition : 0;
            } else {
                awaited |= 1L << partition;
                session = check.session;
            }
            int weight = KeyHold.weight(message.remaining(), requests);
            PausedSenders.Line line = lineOf(partition);
            if (line == null || line.isOpen()) {
                sparedBytes = 0;
            } else if (burdens && !isSpared(weight, requests > 0 && !check.onlyCancels)) {
                pause(partition, line);
            }
            if (isPaused) {
                keep(partition, weight, message);
            } else {
                send(partition, weight, message);
            }
            if (unsent > pauseBytes && partitions > 1 && !backend.reachesFunds(partition)) {
                // A pause would last until the link timed out, and stop the caller's other accounts too.
                backend.hangUpOnLeader(partition);
            } else if (unsent > pauseBytes && burdens) {
                pause(partition, paused.open(partition, PausedSenders.LINK));
            }
            if (isPaused && hasTimers) {
                unread.add(this);
            }
            forwardedNanos = turnNanos;
            tellNewLeaders();
            return true;
        }

        private void tellNewLeaders() {
            while (untoldLeaders != 0) {
                int partition = Long.numberOfTrailingZeros(untoldLeaders);
                untoldLeaders &= untoldLeaders - 1;
                caller.onReattach(partition);
            }
        }

        private Encoder startMessage(Encoder message) {
            Venue venue = backend.venue();
            long version = venue == null ? 0 : venue.version();
            if (version != envelopeVersion) {
                envelopeVersion = version;
                envelope = Envelope.write(id, key, version, out.clear()).toArray();
            }
            return message.clear().raw(envelope, 0, envelope.length);
        }

        private void send(int partition, int weight, Decoder message) {
            backend.send(partition, startMessage(out).raw(message));
            PausedSenders.Line line = lineOf(partition);
            if (line != null) {
                line.charge(weight);
            }
        }

        private PausedSenders.@Nullable Line lineOf(int partition) {
            PausedSenders.Line own = paused.find(partition, id);
            return own == null ? paused.find(partition, keyTag) : own;
        }

        private boolean isSpared(int weight, boolean hasOrders) {
            sparedBytes += weight * (hasOrders ? 1L + routes.size() / ROUTES_SPARED_ORDERS : 1);
            return sparedBytes <= SPARED_BYTES;
        }

        private void pause(int partition, PausedSenders.Line line) {
            awaited |= 1L << partition;
            if (!isPaused) {
                isPaused = true;
                paused.add(this, line);
                caller.onBackPressure(true);
            }
        }

        private void keep(int partition, int weight, Decoder message) {
            kept = kept == null ? new KeptMessages() : kept;
            keptBytes -= kept.size();
            kept.add(partition, weight, message);
            keptBytes += kept.size();
            if (keptBytes > linksBytes / KEPT_PART) {
                sendKept(Long.MAX_VALUE);
            }
        }

        private void sendKept(long weight) {
            if (kept != null && !kept.take(weight, this::send)) {
                keptBytes -= kept.size();
                kept = null;
            }
        }

        @Override
        public boolean takeTurn(long bytes) {
            sendKept(bytes);
            if (kept == null) {
                isPaused = false;
                sparedBytes = 0;
                unread.remove(this);
                caller.onBackPressure(false);
            }
            return isPaused;
        }

        /**
         * A run with no answers says that funds is working through a backlog. Without it a client of 0.7.0 would resend, and a FIX session
         * would give up, and either would lengthen that backlog.
         */
        private void reassure() {
            for (long left = awaited & reassuring; left != 0; left &= left - 1) {
                noAnswers.start(session, out.clear());
                caller.onFunds(Long.numberOfTrailingZeros(left), view.wrap(out));
            }
        }

        private void onReply(int partition, Decoder message) {
            if (AnswerRun.isNext(message)) {
                hasHeardAnswers = true;
                awaited &= isPaused ? -1 : ~(1L << partition);
            }
            caller.onFunds(partition, message);
        }

        private void tellCalled(Call call) {
            for (long left = called; left != 0; left &= left - 1) {
                Encoder message = startMessage(new Encoder(0));
                call.write(message);
                backend.send(Long.numberOfTrailingZeros(left), message);
            }
        }

        void close() {
            routes.remove(id);
            // A client may hang up right behind its cancels.
            sendKept(Long.MAX_VALUE);
            tellCalled(new Call.Hangup());
            called = 0;
            untoldLeaders = 0;
            awaited = 0;
            paused.remove(this);
            unread.remove(this);
        }
    }

    final FillSearches fills;

    private final Backend backend;
    private final long linksBytes;
    private int partitions;
    // For each partition's link. A small heap lowers them.
    private long limitBytes;
    private long pauseBytes;

    private final Stopwatch stopwatch;
    private final Long2ObjectHashMap<Route> routes = new Long2ObjectHashMap<>();
    private final PausedSenders paused = new PausedSenders(this::hasRoomOnLink);
    /** Those with timers that are paused. */
    private final Set<Route> unread = new LinkedHashSet<>();

    /** The partitions that have sent holds since callers were last reassured, and those that had by then. */
    private long backlogged;

    private long reassuring;
    private final ArrayDeque<Route> unassured = new ArrayDeque<>();

    /** Those that wait for their turn to be told of a new leader. */
    private final ArrayDeque<Route> untold = new ArrayDeque<>();

    /** When each partition last replied. */
    private final long[] repliedNanos = new long[Long.SIZE];

    private final AnswerRun noAnswers = new AnswerRun();
    private final RequestRun check = new RequestRun();
    private final Decoder view = new Decoder();
    private final Encoder out = new Encoder();
    private long keptBytes;
    private long lastId;
    private long turnNanos;
    private long tellLeadersNanos = Long.MIN_VALUE;
    private long reassureNanos = Long.MIN_VALUE;
    private long tellUnreadNanos = Long.MIN_VALUE;

    Forwarder(Backend backend, int partitions, Stopwatch stopwatch, long linksBytes) {
        this.linksBytes = linksBytes;
        this.stopwatch = stopwatch;
        this.backend = backend;
        fills = new FillSearches(backend);
        setPartitions(partitions);
    }

    Route open(Key key, Caller caller) {
        Route route = new Route(key, caller);
        routes.put(route.id, route);
        return route;
    }

    void setPartitions(int count) {
        partitions = count;
        limitBytes = Math.min(LIMIT_BYTES, linksBytes / count);
        pauseBytes = Math.min(PAUSE_BYTES, limitBytes / 4);
    }

    int unreachablePartitions() {
        int count = 0;
        for (int partition = 0; partition < partitions; partition++) {
            count += backend.reachesFunds(partition) ? 0 : 1;
        }
        return count;
    }

    /**
     * Lets callers go on as their holds and the links allow, and tells some of new leaders. Returns whether any
     * must still wait.
     */
    boolean resumeCallers(long nowNanos) {
        turnNanos = nowNanos;
        if (!untold.isEmpty() && nowNanos >= tellLeadersNanos) {
            tellSomeOfNewLeaders();
        }
        if (backlogged != 0 && unassured.isEmpty() && nowNanos >= reassureNanos) {
            findUnassured();
        }
        for (int left = TOLD_AT_ONCE; left > 0 && !unassured.isEmpty(); left--) {
            unassured.remove().reassure();
        }
        if (!unread.isEmpty() && nowNanos >= tellUnreadNanos) {
            tellUnreadNanos = nowNanos + Call.Unread.REPEAT_NANOS;
            unread.forEach(route -> route.tellCalled(new Call.Unread()));
        }
        return paused.step(nowNanos) || !untold.isEmpty() || !unassured.isEmpty();
    }

    private void findUnassured() {
        reassureNanos = turnNanos + REASSURING_GAP_NANOS;
        reassuring = backlogged;
        backlogged = 0;
        for (Route route : routes.values()) {
            if (!route.hasHeardAnswers && (route.awaited & reassuring) != 0) {
                unassured.add(route);
            }
            route.hasHeardAnswers = false;
        }
    }

    private boolean hasRoomOnLink(int partition) {
        return backend.unsentBytes(partition) <= pauseBytes / 2;
    }

    @Override
    public void onReply(int partition, Decoder message) {
        // A member that has been replaced belongs to no partition.
        if (partition >= 0) {
            repliedNanos[partition] = turnNanos;
        }
        long connection = message.varint();
        Route route = routes.get(connection);
        if (connection == KeyHold.NO_CONNECTION) {
            long tag = KeyHold.readKeyTag(message);
            long bytes = KeyHold.readBytes(message);
            if (bytes != KeyHold.CLOSING) {
                paused.onHold(partition, tag, bytes);
                backlogged |= 1L << partition;
            } else if (routes.containsKey(tag)) {
                routes.get(tag).caller.onCutOff();
            }
        } else if (route != null && AccountReply.FillsAllowed.isNext(message)) {
            fills.start(route.keyId, (AccountReply.FillsAllowed) Reply.read(message), reply -> {
                Encoder answer = new Encoder();
                reply.write(answer);
                if (routes.containsKey(route.id)) {
                    route.caller.onFunds(partition, new Decoder().wrap(answer));
                }
            });
        } else if (route != null) {
            route.onReply(partition, message);
        }
    }

    /** Callers that may be waiting are told first, or they would wait behind the attaches of a whole crowd that is not. */
    @Override
    public void onLeader(int partition) {
        // A partition that is being added has a leader before clients are told of it.
        if (partition >= partitions) {
            return;
        }
        paused.endHolds(partition);
        long sinceNanos = repliedNanos[partition] - UNANSWERED_NANOS;
        untold.clear();
        for (Route route : List.copyOf(routes.values())) {
            route.untoldLeaders |= 1L << partition;
            if (route.hasTimers || route.forwardedNanos >= sinceNanos) {
                route.tellNewLeaders();
            } else {
                untold.add(route);
            }
        }
        tellSomeOfNewLeaders();
    }

    private void tellSomeOfNewLeaders() {
        tellLeadersNanos = turnNanos + TELLING_GAP_NANOS;
        for (int left = TOLD_AT_ONCE; left > 0 && !untold.isEmpty(); left--) {
            untold.removeFirst().tellNewLeaders();
        }
    }
}
