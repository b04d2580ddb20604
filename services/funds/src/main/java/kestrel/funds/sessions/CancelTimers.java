package kestrel.funds.sessions;

import static kestrel.state.RecordTable.NONE;

import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import kestrel.protocol.Rulebook;
import kestrel.state.LongArray;
import kestrel.state.Memory;
import kestrel.state.RecordTable;

/**
 * The replicated table of cancel-on-disconnect timers: those that run, and those that have lately ended, which
 * recognise late retries. Only the leader knows when each is due: see {@link kestrel.funds.sessions.DisconnectTimers}.
 */
public final class CancelTimers {
    // In place of a timeout, none of which is so short. Release 0.5.0 used 2 and 3, for rows that were no timers.
    /** The timer has begun to cancel, and has more to do. */
    public static final long FIRING = 1;

    public static final long FIRED = 4;
    public static final long STOPPED = 5;

    /** How many of the sessions that have started a timer it remembers. */
    public static final int MAX_SESSIONS = 7;

    private static final int KEY_TAG = 0;
    private static final int TIMEOUT_MILLIS = 1;

    private static final int GENERATION = 0;
    private static final int LATEST_SESSION = 1;

    private final RecordTable timers;
    /** By timer. The generation is zero only in rows that a release before 0.6.0 left. */
    private final LongArray details;
    /** By key, the highest generation that has been forgotten. Its new timers count on from there, so none is used twice. */
    private final RecordTable forgotten;

    public CancelTimers(Memory memory) {
        timers = memory.newTable(TIMEOUT_MILLIS + 1);
        details = memory.addedIn(Rulebook.V0_6).newArray(LATEST_SESSION + MAX_SESSIONS);
        forgotten = memory.addedIn(Rulebook.V0_6).newTable(GENERATION + 1);
    }

    public int size() {
        return timers.size();
    }

    /** Clients choose the names, so two keys' timers can have the same key words. */
    public int find(long keyTag, long name, long account) {
        return timers.findWith(account, keyTag ^ name, KEY_TAG, keyTag);
    }

    public int start(long keyTag, long name, long account, long timeoutMillis) {
        int timer = timers.insert(account, keyTag ^ name);
        timers.set(timer, KEY_TAG, keyTag);
        timers.set(timer, TIMEOUT_MILLIS, timeoutMillis);
        return timer;
    }

    /** The session, unless it is zero, becomes the timer's latest. If there is no room, the earliest goes. */
    public void advance(int timer, long generation, long timeoutMillis, long sessionId) {
        timers.set(timer, TIMEOUT_MILLIS, timeoutMillis);
        details.set(timer, GENERATION, generation);
        long moved = sessionId;
        for (int place = 0; place < MAX_SESSIONS && moved != 0; place++) {
            long next = session(timer, place);
            details.set(timer, LATEST_SESSION + place, moved);
            moved = next == sessionId ? 0 : next;
        }
    }

    /** Forgets the timer. */
    public void stop(int timer) {
        if (generation(timer) != 0) {
            int key = forgotten.findOrInsert(keyTag(timer), 0);
            forgotten.set(key, GENERATION, Math.max(forgotten.get(key, GENERATION), generation(timer)));
            for (int field = 0; field < LATEST_SESSION + MAX_SESSIONS; field++) {
                details.set(timer, field, 0);
            }
        }
        timers.remove(timer);
    }

    public long account(int timer) {
        return timers.keyA(timer);
    }

    /** Whether the row is in use, and for that account. */
    public boolean isOf(int timer, long account) {
        return timer < timers.slotLimit() && timers.inUse(timer) && account(timer) == account;
    }

    public long keyTag(int timer) {
        return timers.get(timer, KEY_TAG);
    }

    public long generation(int timer) {
        return details.get(timer, GENERATION);
    }

    /** The generation of each of the key's timers that has no row. */
    public long generationOfAbsent(long keyTag) {
        int key = forgotten.find(keyTag, 0);
        return key == NONE ? 0 : forgotten.get(key, GENERATION);
    }

    public long timeoutMillis(int timer) {
        return timers.get(timer, TIMEOUT_MILLIS);
    }

    public boolean isRunning(int timer) {
        return timeoutMillis(timer) > STOPPED;
    }

    /** The latest first. */
    public LongStream sessions(int timer) {
        return IntStream.range(0, MAX_SESSIONS)
                .mapToLong(place -> session(timer, place))
                .filter(id -> id != 0);
    }

    public boolean hasSession(int timer, long sessionId) {
        return sessions(timer).anyMatch(id -> id == sessionId);
    }

    /** The one that {@link #advance} would drop for this session, or zero. */
    public long sessionDroppedFor(int timer, long sessionId) {
        return sessionId == 0 || hasSession(timer, sessionId) ? 0 : session(timer, MAX_SESSIONS - 1);
    }

    public void forEach(IntConsumer action) {
        for (int timer = 1; timer < timers.slotLimit(); timer++) {
            if (timers.inUse(timer)) {
                action.accept(timer);
            }
        }
    }

    private long session(int timer, int place) {
        return details.get(timer, LATEST_SESSION + place);
    }
}
