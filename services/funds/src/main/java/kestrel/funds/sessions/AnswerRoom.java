package kestrel.funds.sessions;

import static kestrel.state.RecordTable.NONE;

import java.util.function.IntConsumer;
import kestrel.funds.Waiters;
import kestrel.funds.changes.Recorder;
import kestrel.funds.shares.Capacity;
import org.agrona.collections.Long2LongHashMap;

/**
 * Bounds the memory for the answers that funds keeps so that retries get the same result, without ending any session.
 *
 * <p>A client's acknowledgement, which frees its answers, waits behind all its queued requests. So when room is short,
 * a session that holds many is <em>sent back</em>: it must attach again and resend, which puts the acknowledgement
 * first. Unacknowledged answers are dropped only if they are old, or their key fills the room anyway.
 */
final class AnswerRoom {
    /** A client that has been silent for this long has its answers, or is gone. */
    private static final long STALE_NANOS = 30_000_000_000L;

    private static final long SEARCH_GAP_NANOS = 1_000_000_000;

    private final Sessions sessions;
    private final Recorder recorder;
    private final Capacity capacity;
    private final Waiters waiters;
    private final IntConsumer sendBack;
    /** By session, when this leader last heard from it. */
    private final Long2LongHashMap heardNanos = new Long2LongHashMap(-1);

    private long searchAtNanos;

    AnswerRoom(Sessions sessions, Recorder recorder, Capacity capacity, Waiters waiters, IntConsumer sendBack) {
        this.sessions = sessions;
        this.recorder = recorder;
        this.capacity = capacity;
        this.waiters = waiters;
        this.sendBack = sendBack;
    }

    /** Whether the session's next requests may be decided. If not, it has been sent back. */
    boolean admits(Attachment from, int requests) {
        int slot = from.slot();
        heardNanos.put(slot, waiters.now());
        if (isShort() && waiters.now() >= searchAtNanos) {
            searchAtNanos = waiters.now() + SEARCH_GAP_NANOS;
            sessions.slots().stream()
                    .filter(each -> waiters.now() - heardNanos(each) >= STALE_NANOS)
                    .forEach(this::dropAnswers);
        }
        if (isShort() && holdsTooMany(from)) {
            sendBack.accept(slot);
            return false;
        }
        from.requestsTaken += requests;
        return true;
    }

    long heardNanos(int slot) {
        return heardNanos.get(slot);
    }

    /** Follows a key's requests. It frees more than it must, so that the search is rare. */
    void enforceLimit(long keyTag) {
        if (sessions.surplusAnswers() <= limit()) {
            return;
        }
        long target = limit() / 8 * 7;
        while (sessions.surplusAnswers() > target) {
            for (int slot = sessions.evictions.longestIdleWithMostAnswers(keyTag);
                    slot != NONE && sessions.surplusAnswers() > target;
                    slot = sessions.evictions.nextOfKey(slot)) {
                dropAnswers(slot);
            }
        }
    }

    private boolean isShort() {
        return sessions.surplusAnswers() > limit() / 4 * 3;
    }

    /** The last quarter is shared out: half among the sessions, and half among the keys. Each attach gets somewhere. */
    private boolean holdsTooMany(Attachment from) {
        long part = limit() / 8;
        long held = Math.min(from.requestsTaken, sessions.rememberedSpan(from.slot()));
        return held > part / sessions.size()
                && sessions.answersOfKey(from.slot()) > part / sessions.evictions.keyCount();
    }

    /** Its resends of those numbers will be too old. It is sent back, so that nothing of it waits with such a number. */
    private void dropAnswers(int slot) {
        if (sessions.holdsSeveralBlocks(slot)) {
            sendBack.accept(slot);
            recorder.forget(slot, sessions.highest(slot));
        }
    }

    private long limit() {
        return capacity.limits().rememberedAnswers();
    }
}
