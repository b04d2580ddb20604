package kestrel.funds.sessions;

import static kestrel.state.RecordTable.NONE;

import kestrel.state.Lookahead;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Hides the cache misses of a crowd, in which nearly every request comes from another session. To decide one, the leader follows a chain
 * of eight links from the session's id to its answers. Here each link is loaded for a whole group before the next. It changes no state.
 */
final class SessionPrefetch {
    /** Fewer sessions than this stay in the cache by themselves. */
    private static final int LEAST_SESSIONS = 256;

    private final Sessions sessions;
    private final Fences fences;
    private final AnswerRoom answerRoom;
    private final Int2ObjectHashMap<Attachment> attachments;
    private final Lookahead rows;
    private final Lookahead blocks;
    private final int[] slots = new int[RequestGroup.CAPACITY];
    private final @Nullable Attachment[] found = new Attachment[RequestGroup.CAPACITY];

    /** Keeps the compiler from dropping the loads. */
    long fetched;

    SessionPrefetch(
            Sessions sessions, Fences fences, AnswerRoom answerRoom, Int2ObjectHashMap<Attachment> attachments) {
        this.sessions = sessions;
        this.fences = fences;
        this.answerRoom = answerRoom;
        this.attachments = attachments;
        rows = sessions.lookahead();
        blocks = sessions.blockLookahead();
    }

    void fetch(RequestGroup group) {
        if (attachments.size() < LEAST_SESSIONS) {
            return;
        }
        int parts = group.partCount;
        for (int part = 0; part < parts; part++) {
            rows.addKey(group.runs[part].sender.keyTag(), group.runs[part].session);
        }
        rows.fetchBuckets();
        rows.fetchRecords();
        int count = 0;
        for (int part = 0; part < parts; part++) {
            slots[count] = rows.slot(part);
            count += slots[count] == NONE ? 0 : 1;
        }
        for (int i = 0; i < count; i++) {
            blocks.addSlot(sessions.lastBlock(slots[i]));
        }
        blocks.fetchRecords();
        fetched = fetchBySlot(count) + fetchAttachments(count);
        rows.clear();
        blocks.clear();
    }

    // The loops are short, so that their misses overlap.

    private long fetchBySlot(int count) {
        long loaded = 0;
        for (int i = 0; i < count; i++) {
            loaded += sessions.peekAtNextAnswer(slots[i]);
        }
        for (int i = 0; i < count; i++) {
            loaded += fences.firings(slots[i]);
        }
        for (int i = 0; i < count; i++) {
            loaded += answerRoom.heardNanos(slots[i]);
        }
        return loaded;
    }

    private long fetchAttachments(int count) {
        for (int i = 0; i < count; i++) {
            found[i] = attachments.get(slots[i]);
        }
        long loaded = 0;
        for (int i = 0; i < count; i++) {
            Attachment from = found[i];
            loaded += from == null ? 0 : from.requestsTaken + from.caller.connection();
        }
        return loaded;
    }
}
