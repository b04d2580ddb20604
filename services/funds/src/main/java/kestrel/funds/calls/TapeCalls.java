package kestrel.funds.calls;

import static kestrel.state.RecordTable.NONE;

import java.util.Comparator;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.function.LongUnaryOperator;
import kestrel.funds.Caller;
import kestrel.funds.Capacity;
import kestrel.funds.FundsState;
import kestrel.funds.Recorder;
import kestrel.funds.tables.Tapes;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Key;
import kestrel.protocol.Reason;
import kestrel.protocol.Venue;
import kestrel.protocol.funds.Call;
import kestrel.protocol.funds.Envelope;
import kestrel.protocol.funds.Reply;
import kestrel.protocol.funds.TapeCall;
import kestrel.protocol.funds.TapeReply;
import kestrel.state.LeaderContext;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Lets the doors write tapes for each key, within its share of the room. A tape lasts as long as its key, unless it is out
 * of use and another needs its room.
 */
public final class TapeCalls {
    public static final int MAX_TAPES_OF_KEY = 4096;
    private static final int MAX_TAPES = 1 << 16;

    /** Signposts are never dropped, so they get only one part in this many of either number. */
    private static final int SIGNPOST_PART = 4;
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

    /** But for this much, which is a few hundred orders, while so many more tapes could have the same. */
    private static final long LEAST_ROOM_BYTES = 64 << 10;

    private static final int LEAST_ROOMS = 16;

    /** What a Logon needs for its reply, and to ask for the confirmation that lets its tape shrink. */
    private static final long LOGON_BYTES = 64 << 10;

    private final FundsState state;
    private final Tapes tapes;
    private final LeaderContext context;
    private final Recorder recorder;
    private final Capacity capacity;
    private final TapeBudget budget;
    private final Long2LongHashMap countsByKey = new Long2LongHashMap(0);
    private final Long2LongHashMap bytesByKey = new Long2LongHashMap(0);
    /** See {@link Tapes#keptBytes}. It counts as taken. */
    private final Long2LongHashMap keptByKey = new Long2LongHashMap(0);

    private final Long2LongHashMap reserveByKey = new Long2LongHashMap(0);
    /** Of the tapes that are out of use, as last counted. */
    private final Long2LongHashMap spareByKey = new Long2LongHashMap(0);

    /** By tape, the length at which this leader last gave it a new writer. */
    private final Long2LongHashMap takenOverAt = new Long2LongHashMap(0);

    private long keptBytes;
    private long spareBytes;
    private long countedMicros;
    private long reserveUsedBytes;
    private long venueVersion = -1;
    private long pass;

    public TapeCalls(FundsState state, LeaderContext context, Recorder recorder, Capacity capacity) {
        this.state = state;
        this.tapes = state.tapes;
        this.context = context;
        this.recorder = recorder;
        this.capacity = capacity;
        tapes.slots().forEach(this::countIn);
        budget = new TapeBudget(context.diskBudgetBytes(), takenBytes());
    }

    public Reply answer(Caller caller, TapeCall call) {
        long keyTag = caller.keyTag();
        followKeys();
        int tape = tapes.find(keyTag, call.name());
        return switch (call) {
            case TapeCall.Open open -> open(caller, tape, open);
            case TapeCall.Read read -> read(tape, read);
            case TapeCall.Append append -> append(tape, append);
        };
    }

    public boolean meets(long keyTag, Call.RequireTape need) {
        int tape = tapes.find(keyTag, need.name());
        return !isFenced(tape, need.generation()) && tapes.sealed(tape) >= need.position();
    }

    private Reply open(Caller caller, int found, TapeCall.Open call) {
        long keyTag = caller.keyTag();
        if (call.pass() != pass) {
            return new Reply.Failed(call.callId(), Reason.FORBIDDEN);
        }
        int tape = found;
        if (call.writer() == TapeCall.Open.READER) {
            return opened(call, caller, tape);
        }
        if (tape != NONE && tapes.writer(tape) != call.writer() && tapes.generation(tape) != call.seenGeneration()) {
            return new Reply.Failed(call.callId(), Reason.STALE);
        }
        if (tape == NONE && !makeRoomForTape(keyTag)) {
            return opened(call, caller, NONE);
        }
        if (tape == NONE || tapes.writer(tape) != call.writer()) {
            Reason pressure = pressure(keyTag, 0);
            if (pressure != null) {
                return new Reply.Failed(call.callId(), pressure);
            }
            if (tape != NONE) {
                countOut(tape);
            }
            tape = recorder.openTape(keyTag, call.name(), call.writer());
            countIn(tape);
            add(takenOverAt, tape, tapes.length(tape));
            recorder.noteTapeUse(tape, context.micros(), false);
        }
        return opened(call, caller, tape);
    }

    private Reply opened(TapeCall.Open call, Caller caller, int tape) {
        long keyTag = caller.keyTag();
        return new TapeReply.Opened(
                call.callId(),
                tapes.generation(tape),
                tapes.start(tape),
                tapes.sealed(tape),
                tapes.hasLostTapes(keyTag),
                roomOf(keyTag, tape),
                windowBytes(bytesByKey.get(keyTag)),
                context.micros(),
                tapes.sealed(tape) <= TapeCall.SIGNPOST_BYTES && mayHavePredecessor(caller, call.name()),
                tape == NONE && hasRoomForSignpost(keyTag));
    }

    private boolean hasRoomForSignpost(long keyTag) {
        return countsByKey.get(keyTag) < MAX_TAPES_OF_KEY / SIGNPOST_PART
                && tapes.size() < MAX_TAPES / SIGNPOST_PART
                && !isTight(bytesByKey.get(keyTag));
    }

    private boolean isTight(long keyBytes) {
        return Math.max(tapes.bytes(), keyBytes * KEY_PART) > capacity.limits().tapeBytes() / 2
                || budget.isTight(keyBytes, tapes.bytes());
    }

    private long windowBytes(long keyBytes) {
        long room = capacity.limits().tapeBytes();
        return budget.windowBytes(keyBytes, tapes.bytes(), Math.min(room / KEY_PART - keyBytes, room - tapes.bytes()));
    }

    /** Its length, and half of what the key could add, which its other tapes may need too. */
    private long roomOf(long keyTag, int tape) {
        if (context.micros() - countedMicros >= COUNT_STEP_MICROS) {
            countSpare();
        }
        long free = Math.max(0, freeBytes(keyTag, tapes.keptBytes(tape), COMMON_PART));
        return Math.min(tapes.length(tape) + free / 2, claimableBy(keyTag, tape));
    }

    private long claimableBy(long keyTag, int tape) {
        long least = Math.clamp(freeBytes(keyTag, takenBy(tape), COMMON_PART) / LEAST_ROOMS, 0, LEAST_ROOM_BYTES);
        return Math.max(least, freeBytes(keyTag, takenBy(tape), COMMON_PART - 1));
    }

    /** What the key could add within so many parts of the room, if it had given some back. */
    private long freeBytes(long keyTag, long givenBack, int parts) {
        long room = capacity.limits().tapeBytes();
        long keySpare = spareByKey.get(keyTag);
        LongUnaryOperator weigh = taken -> (taken - givenBack) * COMMON_PART / parts;
        long keyBytes = weigh.applyAsLong(takenByKey(keyTag) - keySpare);
        long free = Math.min(
                Math.min(room / KEY_PART - keyBytes, room - weigh.applyAsLong(takenBytes() - spareBytes)),
                budget.freeBytes(keyBytes, weigh.applyAsLong(takenBytes() - keySpare)));
        return free * parts / COMMON_PART;
    }

    private void claim(int tape, long neededBytes) {
        long had = tapes.claim(tape);
        long granted =
                neededBytes <= had ? neededBytes : Math.clamp(claimableBy(tapes.keyTag(tape), tape), had, neededBytes);
        if (granted != had) {
            recorder.claimForTape(tape, granted);
        }
    }

    private void countSpare() {
        countedMicros = context.micros();
        spareByKey.clear();
        spareBytes = 0;
        tapes.slots().filter(this::isOutOfUse).forEach(tape -> {
            add(spareByKey, tapes.keyTag(tape), takenBy(tape));
            spareBytes += takenBy(tape);
        });
    }

    private boolean isOutOfUse(int tape) {
        return tapes.isIdle(tape)
                || (tapes.usedMicros(tape) < context.micros() - ABANDONED_MICROS
                        && tapes.sealed(tape) != TapeCall.SIGNPOST_BYTES);
    }

    /** A revoked key's tapes have gone, so it may have had any. */
    private boolean mayHavePredecessor(Caller caller, long name) {
        Venue venue = state.venue();
        return venue != null
                && venue.keys().stream()
                        .filter(key -> key.access().includes(Key.Access.TRADE)
                                && key.firstAccount() <= caller.lastAccount()
                                && key.lastAccount() >= caller.firstAccount())
                        .anyMatch(key -> {
                            long tag = Envelope.keyTagOf(key);
                            return tag != caller.keyTag() && (key.revoked() || tapes.find(tag, name) != NONE);
                        });
    }

    private boolean makeRoomForTape(long keyTag) {
        return evictUntil(
                        () -> countsByKey.get(keyTag) < MAX_TAPES_OF_KEY,
                        countsByKey,
                        each -> tapes.keyTag(each) == keyTag)
                && evictUntil(() -> tapes.size() < MAX_TAPES, countsByKey, _ -> true)
                && evictUntil(() -> takenBytes() < capacity.limits().tapeBytes(), bytesByKey, _ -> true)
                && makeRoomInBudget(keyTag, NONE, LEAST_ROOM_BYTES);
    }

    private boolean makeRoomForBytes(int tape, long growth) {
        long keyTag = tapes.keyTag(tape);
        long room = capacity.limits().tapeBytes();
        return evictUntil(
                        () -> takenByKey(keyTag) + growth <= room / KEY_PART,
                        bytesByKey,
                        each -> each != tape && tapes.keyTag(each) == keyTag)
                && evictUntil(() -> takenBytes() + growth <= room, bytesByKey, each -> each != tape)
                && makeRoomInBudget(keyTag, tape, growth);
    }

    private boolean makeRoomInBudget(long keyTag, int tape, long growth) {
        return evictUntil(
                () -> budget.allows(takenByKey(keyTag) + growth, takenBytes() + growth),
                bytesByKey,
                each -> each != tape && tapes.keyTag(each) == keyTag);
    }

    /** Returns false if there is nothing more to drop. */
    private boolean evictUntil(BooleanSupplier enough, Long2LongHashMap weights, IntPredicate eligible) {
        while (!enough.getAsBoolean()) {
            int victim = victim(weights, eligible);
            if (victim == NONE) {
                return false;
            }
            countOut(victim);
            recorder.evictTape(victim);
        }
        return true;
    }

    /** The key that holds the most pays: with a session that has nothing open if it can, and with the longest unused. */
    private int victim(Long2LongHashMap weights, IntPredicate eligible) {
        return tapes.slots()
                .filter(eligible)
                .filter(this::isOutOfUse)
                .boxed()
                .min(Comparator.<Integer>comparingLong(tape -> -weights.get(tapes.keyTag(tape)))
                        .thenComparing(tape -> !tapes.isIdle(tape))
                        .thenComparingLong(tapes::usedMicros))
                .orElse(NONE);
    }

    private Reply read(int tape, TapeCall.Read call) {
        long from = call.position();
        if (isFenced(tape, call.generation())
                || from < tapes.start(tape)
                || from > tapes.end(tape)
                || from % TapeCall.ALIGNMENT != 0) {
            return new Reply.Failed(call.callId(), Reason.STALE);
        }
        Encoder bytes = new Encoder();
        tapes.read(tape, from, Math.min(tapes.end(tape), from + TapeCall.MAX_PIECE_BYTES), bytes);
        return new TapeReply.Piece(call.callId(), new Decoder().wrap(bytes));
    }

    private Reply append(int tape, TapeCall.Append call) {
        if (isFenced(tape, call.generation())) {
            return new Reply.Failed(call.callId(), Reason.STALE);
        }
        long keyBytes = bytesByKey.get(tapes.keyTag(tape));
        if (call.end() > tapes.end(tape)) {
            Reason obstacle = obstacle(tape, call);
            if (obstacle != null) {
                return new Reply.Failed(call.callId(), obstacle);
            }
            long before = tapes.length(tape);
            long keptBefore = tapes.keptBytes(tape);
            claim(tape, call.neededBytes());
            recorder.appendToTape(tape, call.bytes());
            if (call.seal()) {
                recorder.sealTape(tape, call.start());
                if (call.idle() != tapes.isIdle(tape) || context.micros() - tapes.usedMicros(tape) > USE_STEP_MICROS) {
                    recorder.noteTapeUse(tape, context.micros(), call.idle());
                }
            }
            addBytes(tapes.keyTag(tape), tapes.length(tape) - before, tapes.keptBytes(tape) - keptBefore);
        }
        return new TapeReply.Appended(
                call.callId(), isTight(keyBytes), windowBytes(keyBytes), roomOf(tapes.keyTag(tape), tape));
    }

    private @Nullable Reason obstacle(int tape, TapeCall.Append call) {
        if (call.position() != tapes.end(tape)) {
            return Reason.STALE;
        }
        long length = call.end() - Math.max(tapes.start(tape), call.seal() ? call.start() : 0);
        long growth = length - takenBy(tape);
        boolean full = length > Math.max(tapes.length(tape), TapeCall.MAX_TAPE_BYTES)
                || (growth > 0 && !makeRoomForBytes(tape, growth) && !mayOverdraw(tape, length));
        return full
                ? Reason.AT_CAPACITY
                : pressure(tapes.keyTag(tape), call.bytes().remaining());
    }

    /**
     * A tape must grow before it can shrink, so a room that is full for all would stay so. One with a claim keeps its part of the common
     * room whatever the others have taken, and a Logon gets a little.
     */
    private boolean mayOverdraw(int tape, long length) {
        if (length <= tapes.claim(tape) * COMMON_PART / (COMMON_PART - 1)) {
            return true;
        }
        long atLogon = takenOverAt.get(tape);
        return atLogon > 0
                && length <= atLogon + LOGON_BYTES
                && freeBytes(tapes.keyTag(tape), takenBy(tape) - length, COMMON_PART + 1) >= 0;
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

    private boolean isFenced(int tape, long generation) {
        return tape == NONE || tapes.generation(tape) != generation;
    }

    private void followKeys() {
        Venue venue = state.venue();
        if (venue == null || venue.version() == venueVersion) {
            return;
        }
        venueVersion = venue.version();
        pass = venue.digestOfKeys();
        tapes.slots().forEach(tape -> {
            if (state.restrictions.isRevoked(tapes.keyTag(tape))) {
                countOut(tape);
                recorder.removeTape(tape);
            }
        });
    }

    private long takenBy(int tape) {
        return tapes.length(tape) + tapes.keptBytes(tape);
    }

    private long takenByKey(long keyTag) {
        return bytesByKey.get(keyTag) + keptByKey.get(keyTag);
    }

    private long takenBytes() {
        return tapes.bytes() + keptBytes;
    }

    private void countIn(int tape) {
        add(countsByKey, tapes.keyTag(tape), 1);
        addBytes(tapes.keyTag(tape), tapes.length(tape), tapes.keptBytes(tape));
    }

    private void countOut(int tape) {
        takenOverAt.remove(tape);
        add(countsByKey, tapes.keyTag(tape), -1);
        addBytes(tapes.keyTag(tape), -tapes.length(tape), -tapes.keptBytes(tape));
    }

    private void addBytes(long keyTag, long stored, long kept) {
        add(bytesByKey, keyTag, stored);
        add(keptByKey, keyTag, kept);
        keptBytes += kept;
    }

    private static void add(Long2LongHashMap sums, long key, long more) {
        long sum = sums.remove(key) + more;
        if (sum != 0) {
            sums.put(key, sum);
        }
    }
}
