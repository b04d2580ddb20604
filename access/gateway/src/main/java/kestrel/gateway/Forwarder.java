package kestrel.gateway;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Key;
import kestrel.protocol.MalformedException;
import kestrel.protocol.Venue;
import kestrel.protocol.funds.AccountCall;
import kestrel.protocol.funds.AccountReply;
import kestrel.protocol.funds.Call;
import kestrel.protocol.funds.Envelope;
import kestrel.protocol.funds.KeyHold;
import kestrel.protocol.funds.Reply;
import kestrel.protocol.funds.RequestRun;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.LongHashSet;

/**
 * Carries callers' messages to funds and the replies back, for every API. It checks their form; funds checks their
 * values and the key's rights, so that every numbered request gets its one answer from one place.
 */
final class Forwarder implements Backend.Listener {
    static final long PAUSE_BYTES = 4 << 20;
    static final long LIMIT_BYTES = 64 << 20;

    /** A hold pauses so many of a key's connections at once. Of a larger crowd it pauses only those that send meanwhile. */
    static final int FEW_ROUTES = 64;

    /** A caller that sent anything this long before a leader's last reply, or later, may be waiting for that leader. */
    private static final long UNANSWERED_NANOS = 100_000_000;

    /** So many of the other callers are told of a new leader in each such time. Each then attaches again. */
    static final int TOLD_AT_ONCE = 64;

    private static final long TELLING_GAP_NANOS = 2_000_000;

    /** One caller's way to funds. */
    final class Route {
        private final long id = ++lastId;
        private final Caller caller;
        private final Key key;
        private final String keyId;
        private final long keyTag;
        // These are sets of partitions, with a bit for each.
        /** Those at which it may have reads waiting. */
        private long called;

        /** Those whose holds of its key apply to it: those that it has sent requests, or anything during a hold. Until then, all. */
        private long burdened;

        /** Those whose links have no room for it. */
        private long pausedBy;

        /** Those with a new leader, of which it has yet to be told. */
        private long untoldLeaders;

        private long forwardedNanos = Long.MIN_VALUE;
        private byte[] envelope = {};
        private long envelopeVersion = -1;
        private boolean isHeld;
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
            if (requests > 0 || (burdens && holds.containsKey(holdOf(keyTag, partition)))) {
                burdened |= 1L << partition;
            }
            if (requests == 0) {
                called |= 1L << partition;
                hasTimers |= AccountCall.Timer.isNext(message);
            }
            Venue venue = backend.venue();
            long version = venue == null ? 0 : venue.version();
            if (version != envelopeVersion) {
                envelopeVersion = version;
                envelope = Envelope.write(id, key, version, out.clear()).toArray();
            }
            backend.send(
                    partition, out.clear().raw(envelope, 0, envelope.length).raw(message));
            if (unsent > pauseBytes && partitions > 1 && !backend.reachesFunds(partition)) {
                // A pause would last until the link timed out, and stop the caller's other accounts too.
                backend.hangUpOnLeader(partition);
            } else if (unsent > pauseBytes && burdens && !has(pausedBy, partition)) {
                pausedBy |= 1L << partition;
                full |= 1L << partition;
                paused.add(this);
                applyPressure();
            }
            if (burdens && !holds.isEmpty()) {
                followHolds();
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

        private void followHolds() {
            boolean held = false;
            for (int partition = 0; partition < partitions && !held; partition++) {
                held = holds.containsKey(holdOf(id, partition))
                        || ((burdened == 0 || has(burdened, partition))
                                && holds.containsKey(holdOf(keyTag, partition)));
            }
            if (isHeld != held) {
                isHeld = held;
                var _ = held ? heldRoutes.add(this) : heldRoutes.remove(this);
                applyPressure();
            }
        }

        /** One with timers is held only once it sends again, since they do not run meanwhile, and it may be dead. */
        private void onHoldsChanged() {
            if (isHeld || !hasTimers) {
                followHolds();
            }
        }

        private void applyPressure() {
            boolean waits = isHeld || pausedBy != 0;
            var _ = (hasTimers && waits) ? unread.add(this) : unread.remove(this);
            caller.onBackPressure(waits);
        }

        private void tellCalled(Call call) {
            for (long left = called; left != 0; left &= left - 1) {
                Encoder message = new Encoder(0).raw(envelope, 0, envelope.length);
                call.write(message);
                backend.send(Long.numberOfTrailingZeros(left), message);
            }
        }

        void close() {
            routes.remove(id);
            heldRoutes.remove(this);
            routesByKey.computeIfPresent(
                    keyTag, (_, others) -> others.remove(this) && others.isEmpty() ? null : others);
            tellCalled(new Call.Hangup());
            called = 0;
            untoldLeaders = 0;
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
    private final Map<Long, Set<Route>> routesByKey = new HashMap<>();
    private final Set<Route> heldRoutes = new LinkedHashSet<>();
    private final Set<Route> paused = new LinkedHashSet<>();
    /** The partitions that any of those may wait for. */
    private long full;
    /** Those with timers that are paused or held. */
    private final Set<Route> unread = new LinkedHashSet<>();
    /** Until when each key or connection that a partition has asked to hold is not read, by {@link #holdOf}. */
    private final Long2LongHashMap holds = new Long2LongHashMap(Long.MIN_VALUE);

    /** Those that wait for their turn to be told of a new leader. */
    private final ArrayDeque<Route> untold = new ArrayDeque<>();

    /** When each partition last replied. */
    private final long[] repliedNanos = new long[Long.SIZE];

    private final LongHashSet newHolds = new LongHashSet();
    private final RequestRun check = new RequestRun();
    private final Decoder view = new Decoder();
    private final Encoder out = new Encoder();
    private long lastId;
    private long turnNanos;
    private long tellLeadersNanos = Long.MIN_VALUE;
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
        routesByKey.computeIfAbsent(route.keyTag, _ -> new LinkedHashSet<>()).add(route);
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
     * Lets callers go on once their holds have run out and the links have drained, and tells some of new leaders. Returns whether any
     * must still wait.
     */
    boolean resumeCallers(long nowNanos) {
        turnNanos = nowNanos;
        if (!untold.isEmpty() && nowNanos >= tellLeadersNanos) {
            tellSomeOfNewLeaders();
        }
        if (!holds.isEmpty() || !newHolds.isEmpty()) {
            tendHolds(nowNanos);
        }
        if (!unread.isEmpty() && nowNanos >= tellUnreadNanos) {
            tellUnreadNanos = nowNanos + Call.Unread.REPEAT_NANOS;
            unread.forEach(route -> route.tellCalled(new Call.Unread()));
        }
        return resumePaused() || !holds.isEmpty() || !untold.isEmpty();
    }

    private void tendHolds(long nowNanos) {
        List<Route> affected = new ArrayList<>();
        newHolds.forEachLong(hold -> {
            if (holds.put(hold, nowNanos + KeyHold.LASTS_NANOS) == holds.missingValue()) {
                addRoutesOf(hold, affected);
            }
        });
        newHolds.clear();
        int before = holds.size();
        for (var each = holds.entrySet().iterator(); each.hasNext(); ) {
            if (each.next().getValue() <= nowNanos) {
                each.remove();
            }
        }
        if (holds.size() < before) {
            affected.addAll(heldRoutes);
        }
        affected.forEach(Route::onHoldsChanged);
    }

    private void addRoutesOf(long hold, List<Route> affected) {
        for (int partition = 0; partition < partitions; partition++) {
            long named = holdOf(hold, partition);
            Set<Route> ofKey = routesByKey.getOrDefault(named, Set.of());
            if (ofKey.size() <= FEW_ROUTES) {
                affected.addAll(ofKey);
            }
            if (routes.containsKey(named)) {
                affected.add(routes.get(named));
            }
        }
    }

    private boolean resumePaused() {
        if (paused.isEmpty()) {
            return false;
        }
        long before = full;
        for (long left = full; left != 0; left &= left - 1) {
            if (backend.unsentBytes(Long.numberOfTrailingZeros(left)) <= pauseBytes / 2) {
                full &= ~Long.lowestOneBit(left);
            }
        }
        if (full == before) {
            return true;
        }
        for (Route route :
                paused.stream().filter(each -> (each.pausedBy & full) == 0).toList()) {
            paused.remove(route);
            route.pausedBy = 0;
            route.applyPressure();
        }
        return !paused.isEmpty();
    }

    private static boolean has(long partitionSet, int partition) {
        return (partitionSet >>> partition & 1) != 0;
    }

    /** A key's tag is a hash and a connection's number is small, so the top byte is free to tell the partitions apart. */
    private static long holdOf(long keyTagOrConnection, int partition) {
        return keyTagOrConnection ^ ((long) partition << 56);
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
            if (!KeyHold.readIsClosing(message)) {
                newHolds.add(holdOf(tag, partition));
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
            route.caller.onFunds(partition, message);
        }
    }

    /** Callers that may be waiting are told first, or they would wait behind the attaches of a whole crowd that is not. */
    @Override
    public void onLeader(int partition) {
        // A partition that is being added has a leader before clients are told of it.
        if (partition >= partitions) {
            return;
        }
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
