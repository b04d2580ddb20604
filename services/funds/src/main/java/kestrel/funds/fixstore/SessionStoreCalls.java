package kestrel.funds.fixstore;

import static kestrel.state.RecordTable.NONE;

import java.util.Comparator;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import kestrel.funds.Caller;
import kestrel.funds.FundsState;
import kestrel.funds.changes.Recorder;
import kestrel.funds.shares.Capacity;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Key;
import kestrel.protocol.Reason;
import kestrel.protocol.Venue;
import kestrel.protocol.funds.Call;
import kestrel.protocol.funds.Envelope;
import kestrel.protocol.funds.Reply;
import kestrel.protocol.funds.SessionStoreCall;
import kestrel.protocol.funds.SessionStoreReply;
import kestrel.state.LeaderContext;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Lets the APIs write session stores for each key, within its share of the room. A session store lasts as long as its key, unless it is out
 * of use and another needs its room.
 */
public final class SessionStoreCalls {
    public static final int MAX_STORES_OF_KEY = 4096;
    private static final int MAX_STORES = 1 << 16;

    /** Redirects are never dropped, so they get only one part in this many of either number. */
    private static final int REDIRECT_PART = 4;
    /** One key may have one part in this many of the room. */
    static final int KEY_PART = 4;
    /** While orders are refused, enough for sessions to log on and hear of their cancels. */
    private static final long RESERVE_BYTES = 64 << 20;
    /** What a call counts for beyond its bytes, so that empty ones too use up the reserve. */
    private static final int CALL_BYTES = 64;

    /** A session that is logged on writes at least hourly. One that has been away for this long is taken as abandoned. */
    private static final long ABANDONED_MICROS = 24 * 3600 * 1_000_000L;

    private static final long USE_STEP_MICROS = 60_000_000;
    private static final long COUNT_STEP_MICROS = 1_000_000;

    /** Open orders are offered none of this part of the room, so that messages find some. */
    private static final int COMMON_PART = 4;

    /** But for this much, which is a few hundred orders, while so many more session stores could have the same. */
    private static final long LEAST_ROOM_BYTES = 64 << 10;

    private static final int LEAST_ROOMS = 16;

    /** What a Logon needs for its reply, and to ask for the confirmation that lets its session store shrink. */
    private static final long LOGON_BYTES = 64 << 10;

    private final FundsState state;
    private final SessionStores sessionStores;
    private final LeaderContext context;
    private final Recorder recorder;
    private final Capacity capacity;
    private final SessionStoreBudget budget;
    private final Long2LongHashMap countsByKey = new Long2LongHashMap(0);
    private final Long2LongHashMap bytesByKey = new Long2LongHashMap(0);
    /** See {@link SessionStores#keptBytes}. It counts as taken. */
    private final Long2LongHashMap keptByKey = new Long2LongHashMap(0);

    private final Long2LongHashMap reserveByKey = new Long2LongHashMap(0);
    /** Of the session stores that are out of use, as last counted. */
    private final Long2LongHashMap spareByKey = new Long2LongHashMap(0);

    /** By session store, the length at which this leader last gave it a new writer. */
    private final Long2LongHashMap takenOverAt = new Long2LongHashMap(0);

    private long keptBytes;
    private long spareBytes;
    private long countedMicros;
    private long reserveUsedBytes;
    private long venueVersion = -1;
    private long pass;

    public SessionStoreCalls(FundsState state, LeaderContext context, Recorder recorder, Capacity capacity) {
        this.state = state;
        this.sessionStores = state.sessionStores;
        this.context = context;
        this.recorder = recorder;
        this.capacity = capacity;
        sessionStores.slots().forEach(this::countIn);
        budget = new SessionStoreBudget(context.diskBudgetBytes(), takenBytes());
    }

    public Reply answer(Caller caller, SessionStoreCall call) {
        long keyTag = caller.keyTag();
        followKeys();
        int sessionStore = sessionStores.find(keyTag, call.name());
        return switch (call) {
            case SessionStoreCall.Open open -> open(caller, sessionStore, open);
            case SessionStoreCall.Read read -> read(sessionStore, read);
            case SessionStoreCall.Append append -> append(sessionStore, append);
        };
    }

    public boolean meets(long keyTag, Call.RequireSessionStore need) {
        int sessionStore = sessionStores.find(keyTag, need.name());
        return !isFenced(sessionStore, need.generation()) && sessionStores.sealed(sessionStore) >= need.position();
    }

    private Reply open(Caller caller, int found, SessionStoreCall.Open call) {
        long keyTag = caller.keyTag();
        if (call.pass() != pass) {
            return new Reply.Failed(call.callId(), Reason.FORBIDDEN);
        }
        int sessionStore = found;
        if (call.writer() == SessionStoreCall.Open.READER) {
            return opened(call, caller, sessionStore);
        }
        if (sessionStore != NONE
                && sessionStores.writer(sessionStore) != call.writer()
                && sessionStores.generation(sessionStore) != call.seenGeneration()) {
            return new Reply.Failed(call.callId(), Reason.STALE);
        }
        if (sessionStore == NONE && !makeRoomForSessionStore(keyTag)) {
            return opened(call, caller, NONE);
        }
        if (sessionStore == NONE || sessionStores.writer(sessionStore) != call.writer()) {
            Reason pressure = pressure(keyTag, 0);
            if (pressure != null) {
                return new Reply.Failed(call.callId(), pressure);
            }
            if (sessionStore != NONE) {
                countOut(sessionStore);
            }
            sessionStore = recorder.openSessionStore(keyTag, call.name(), call.writer());
            countIn(sessionStore);
            add(takenOverAt, sessionStore, sessionStores.length(sessionStore));
            recorder.noteSessionStoreUse(sessionStore, context.micros(), false);
        }
        return opened(call, caller, sessionStore);
    }

    private Reply opened(SessionStoreCall.Open call, Caller caller, int sessionStore) {
        long keyTag = caller.keyTag();
        return new SessionStoreReply.Opened(
                call.callId(),
                sessionStores.generation(sessionStore),
                sessionStores.start(sessionStore),
                sessionStores.sealed(sessionStore),
                sessionStores.hasLostSessionStores(keyTag),
                roomOf(keyTag, sessionStore),
                windowBytes(bytesByKey.get(keyTag)),
                context.micros(),
                sessionStores.sealed(sessionStore) <= SessionStoreCall.REDIRECT_BYTES
                        && mayHavePredecessor(caller, call.name()),
                sessionStore == NONE && hasRoomForRedirect(keyTag));
    }

    private boolean hasRoomForRedirect(long keyTag) {
        return countsByKey.get(keyTag) < MAX_STORES_OF_KEY / REDIRECT_PART
                && sessionStores.size() < MAX_STORES / REDIRECT_PART
                && !isTight(bytesByKey.get(keyTag));
    }

    private boolean isTight(long keyBytes) {
        return Math.max(sessionStores.bytes(), keyBytes * KEY_PART)
                        > capacity.limits().sessionStoreBytes() / 2
                || budget.isTight(keyBytes, sessionStores.bytes());
    }

    private long windowBytes(long keyBytes) {
        long room = capacity.limits().sessionStoreBytes();
        return budget.windowBytes(
                keyBytes, sessionStores.bytes(), Math.min(room / KEY_PART - keyBytes, room - sessionStores.bytes()));
    }

    /** Its length, and half of what the key could add, which its other session stores may need too. */
    private long roomOf(long keyTag, int sessionStore) {
        if (context.micros() - countedMicros >= COUNT_STEP_MICROS) {
            countSpare();
        }
        long free = Math.max(0, freeBytes(keyTag, sessionStores.keptBytes(sessionStore), COMMON_PART));
        return Math.min(sessionStores.length(sessionStore) + free / 2, claimableBy(keyTag, sessionStore));
    }

    private long claimableBy(long keyTag, int sessionStore) {
        long least =
                Math.clamp(freeBytes(keyTag, takenBy(sessionStore), COMMON_PART) / LEAST_ROOMS, 0, LEAST_ROOM_BYTES);
        return Math.max(least, freeBytes(keyTag, takenBy(sessionStore), COMMON_PART - 1));
    }

    /** What the key could add within so many parts of the room, if it had given some back. */
    private long freeBytes(long keyTag, long givenBack, int parts) {
        long room = capacity.limits().sessionStoreBytes();
        long keySpare = spareByKey.get(keyTag);
        long keyBytes = weigh(takenByKey(keyTag) - keySpare - givenBack, parts);
        long free = Math.min(
                Math.min(room / KEY_PART - keyBytes, room - weigh(takenBytes() - spareBytes - givenBack, parts)),
                budget.freeBytes(keyBytes, weigh(takenBytes() - keySpare - givenBack, parts)));
        return free * parts / COMMON_PART;
    }

    private static long weigh(long takenBytes, int parts) {
        return takenBytes * COMMON_PART / parts;
    }

    private void claim(int sessionStore, long neededBytes) {
        long had = sessionStores.claim(sessionStore);
        long granted = neededBytes <= had
                ? neededBytes
                : Math.clamp(claimableBy(sessionStores.keyTag(sessionStore), sessionStore), had, neededBytes);
        if (granted != had) {
            recorder.claimForSessionStore(sessionStore, granted);
        }
    }

    private void countSpare() {
        countedMicros = context.micros();
        spareByKey.clear();
        spareBytes = 0;
        sessionStores.slots().filter(this::isOutOfUse).forEach(sessionStore -> {
            add(spareByKey, sessionStores.keyTag(sessionStore), takenBy(sessionStore));
            spareBytes += takenBy(sessionStore);
        });
    }

    private boolean isOutOfUse(int sessionStore) {
        return sessionStores.isIdle(sessionStore)
                || (sessionStores.usedMicros(sessionStore) < context.micros() - ABANDONED_MICROS
                        && sessionStores.sealed(sessionStore) != SessionStoreCall.REDIRECT_BYTES);
    }

    /** A revoked key's session stores have gone, so it may have had any. */
    private boolean mayHavePredecessor(Caller caller, long name) {
        Venue venue = state.venue();
        return venue != null
                && venue.keys().stream()
                        .filter(key -> key.access().includes(Key.Access.TRADE)
                                && key.firstAccount() <= caller.lastAccount()
                                && key.lastAccount() >= caller.firstAccount())
                        .anyMatch(key -> {
                            long tag = Envelope.keyTagOf(key);
                            return tag != caller.keyTag() && (key.revoked() || sessionStores.find(tag, name) != NONE);
                        });
    }

    private boolean makeRoomForSessionStore(long keyTag) {
        return evictUntil(
                        () -> countsByKey.get(keyTag) < MAX_STORES_OF_KEY,
                        countsByKey,
                        each -> sessionStores.keyTag(each) == keyTag)
                && evictUntil(() -> sessionStores.size() < MAX_STORES, countsByKey, _ -> true)
                && evictUntil(() -> takenBytes() < capacity.limits().sessionStoreBytes(), bytesByKey, _ -> true)
                && makeRoomInBudget(keyTag, NONE, LEAST_ROOM_BYTES);
    }

    private boolean makeRoomForBytes(int sessionStore, long growth) {
        long keyTag = sessionStores.keyTag(sessionStore);
        long room = capacity.limits().sessionStoreBytes();
        long keyBytes = takenByKey(keyTag) + growth;
        long allBytes = takenBytes() + growth;
        if (keyBytes <= room / KEY_PART && allBytes <= room && budget.allows(keyBytes, allBytes)) {
            // Nearly every append comes here, and each lambda below costs a native call.
            return true;
        }
        return evictUntil(
                        () -> takenByKey(keyTag) + growth <= room / KEY_PART,
                        bytesByKey,
                        each -> each != sessionStore && sessionStores.keyTag(each) == keyTag)
                && evictUntil(() -> takenBytes() + growth <= room, bytesByKey, each -> each != sessionStore)
                && makeRoomInBudget(keyTag, sessionStore, growth);
    }

    private boolean makeRoomInBudget(long keyTag, int sessionStore, long growth) {
        return evictUntil(
                () -> budget.allows(takenByKey(keyTag) + growth, takenBytes() + growth),
                bytesByKey,
                each -> each != sessionStore && sessionStores.keyTag(each) == keyTag);
    }

    /** Returns false if there is nothing more to drop. */
    private boolean evictUntil(BooleanSupplier enough, Long2LongHashMap weights, IntPredicate eligible) {
        while (!enough.getAsBoolean()) {
            int victim = victim(weights, eligible);
            if (victim == NONE) {
                return false;
            }
            countOut(victim);
            recorder.evictSessionStore(victim);
        }
        return true;
    }

    /** The key that holds the most pays: with a session that has nothing open if it can, and with the longest unused. */
    private int victim(Long2LongHashMap weights, IntPredicate eligible) {
        return sessionStores
                .slots()
                .filter(eligible)
                .filter(this::isOutOfUse)
                .boxed()
                .min(Comparator.<Integer>comparingLong(sessionStore -> -weights.get(sessionStores.keyTag(sessionStore)))
                        .thenComparing(sessionStore -> !sessionStores.isIdle(sessionStore))
                        .thenComparingLong(sessionStores::usedMicros))
                .orElse(NONE);
    }

    private Reply read(int sessionStore, SessionStoreCall.Read call) {
        long from = call.position();
        if (isFenced(sessionStore, call.generation())
                || from < sessionStores.start(sessionStore)
                || from > sessionStores.end(sessionStore)
                || from % SessionStoreCall.ALIGNMENT != 0) {
            return new Reply.Failed(call.callId(), Reason.STALE);
        }
        Encoder bytes = new Encoder();
        sessionStores.read(
                sessionStore,
                from,
                Math.min(sessionStores.end(sessionStore), from + SessionStoreCall.MAX_PIECE_BYTES),
                bytes);
        return new SessionStoreReply.Piece(call.callId(), new Decoder().wrap(bytes));
    }

    private Reply append(int sessionStore, SessionStoreCall.Append call) {
        if (isFenced(sessionStore, call.generation())) {
            return new Reply.Failed(call.callId(), Reason.STALE);
        }
        long keyBytes = bytesByKey.get(sessionStores.keyTag(sessionStore));
        if (call.end() > sessionStores.end(sessionStore)) {
            Reason obstacle = obstacle(sessionStore, call);
            if (obstacle != null) {
                return new Reply.Failed(call.callId(), obstacle);
            }
            long before = sessionStores.length(sessionStore);
            long keptBefore = sessionStores.keptBytes(sessionStore);
            claim(sessionStore, call.neededBytes());
            recorder.appendToSessionStore(sessionStore, call.bytes());
            if (call.seal()) {
                recorder.sealSessionStore(sessionStore, call.start());
                if (call.idle() != sessionStores.isIdle(sessionStore)
                        || context.micros() - sessionStores.usedMicros(sessionStore) > USE_STEP_MICROS) {
                    recorder.noteSessionStoreUse(sessionStore, context.micros(), call.idle());
                }
            }
            addBytes(
                    sessionStores.keyTag(sessionStore),
                    sessionStores.length(sessionStore) - before,
                    sessionStores.keptBytes(sessionStore) - keptBefore);
        }
        return new SessionStoreReply.Appended(
                call.callId(),
                isTight(keyBytes),
                windowBytes(keyBytes),
                roomOf(sessionStores.keyTag(sessionStore), sessionStore));
    }

    private @Nullable Reason obstacle(int sessionStore, SessionStoreCall.Append call) {
        if (call.position() != sessionStores.end(sessionStore)) {
            return Reason.STALE;
        }
        long length = call.end() - Math.max(sessionStores.start(sessionStore), call.seal() ? call.start() : 0);
        long growth = length - takenBy(sessionStore);
        boolean full = length > Math.max(sessionStores.length(sessionStore), SessionStoreCall.MAX_STORE_BYTES)
                || (growth > 0 && !makeRoomForBytes(sessionStore, growth) && !mayOverdraw(sessionStore, length));
        return full
                ? Reason.AT_CAPACITY
                : pressure(sessionStores.keyTag(sessionStore), call.bytes().remaining());
    }

    /**
     * A session store must grow before it can shrink, so a room that is full for all would stay so. One with a claim keeps its part of the common
     * room whatever the others have taken, and a Logon gets a little.
     */
    private boolean mayOverdraw(int sessionStore, long length) {
        if (length <= sessionStores.claim(sessionStore) * COMMON_PART / (COMMON_PART - 1)) {
            return true;
        }
        long atLogon = takenOverAt.get(sessionStore);
        return atLogon > 0
                && length <= atLogon + LOGON_BYTES
                && freeBytes(sessionStores.keyTag(sessionStore), takenBy(sessionStore) - length, COMMON_PART + 1) >= 0;
    }

    /** A key may use as much of the reserve as is still free, so one that floods it leaves half to the others. */
    private @Nullable Reason pressure(long keyTag, int bytes) {
        Reason pressure = context.pressure();
        if (pressure == null) {
            reserveUsedBytes = 0;
            if (!reserveByKey.isEmpty()) {
                reserveByKey.clear();
            }
            return null;
        }
        int cost = CALL_BYTES + bytes;
        if (reserveByKey.get(keyTag) + cost > RESERVE_BYTES - reserveUsedBytes) {
            return pressure;
        }
        add(reserveByKey, keyTag, cost);
        reserveUsedBytes += cost;
        return null;
    }

    private boolean isFenced(int sessionStore, long generation) {
        return sessionStore == NONE || sessionStores.generation(sessionStore) != generation;
    }

    private void followKeys() {
        Venue venue = state.venue();
        if (venue == null || venue.version() == venueVersion) {
            return;
        }
        venueVersion = venue.version();
        pass = venue.digestOfKeys();
        sessionStores.slots().forEach(sessionStore -> {
            if (state.restrictions.isRevoked(sessionStores.keyTag(sessionStore))) {
                countOut(sessionStore);
                recorder.removeSessionStore(sessionStore);
            }
        });
    }

    private long takenBy(int sessionStore) {
        return sessionStores.length(sessionStore) + sessionStores.keptBytes(sessionStore);
    }

    private long takenByKey(long keyTag) {
        return bytesByKey.get(keyTag) + keptByKey.get(keyTag);
    }

    private long takenBytes() {
        return sessionStores.bytes() + keptBytes;
    }

    private void countIn(int sessionStore) {
        add(countsByKey, sessionStores.keyTag(sessionStore), 1);
        addBytes(
                sessionStores.keyTag(sessionStore),
                sessionStores.length(sessionStore),
                sessionStores.keptBytes(sessionStore));
    }

    private void countOut(int sessionStore) {
        takenOverAt.remove(sessionStore);
        add(countsByKey, sessionStores.keyTag(sessionStore), -1);
        addBytes(
                sessionStores.keyTag(sessionStore),
                -sessionStores.length(sessionStore),
                -sessionStores.keptBytes(sessionStore));
    }

    private void addBytes(long keyTag, long stored, long kept) {
        add(bytesByKey, keyTag, stored);
        add(keptByKey, keyTag, kept);
        keptBytes += kept;
    }

    private static void add(Long2LongHashMap sums, long key, long more) {
        long sum = sums.get(key) + more;
        if (sum == 0) {
            sums.remove(key);
        } else {
            sums.put(key, sum);
        }
    }
}
