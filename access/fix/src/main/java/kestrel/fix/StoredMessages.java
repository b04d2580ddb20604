package kestrel.fix;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import kestrel.protocol.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * Compaction of a FIX session store: decides when to write a <em>restatement</em> (a checkpoint of the session's
 * state), and how much before it can be trimmed. Messages stay for resending until the client has confirmed them, and
 * enough have followed. If a store is mostly other records, its messages are copied to its end, so that the rest can
 * go.
 */
final class StoredMessages {
    private static final int HISTORY_BYTES = 1 << 20;
    private static final int TIGHT_HISTORY_BYTES = 16 << 10;
    private static final int LEAST_HISTORY_BYTES = 2 << 10;

    /** A restatement holds up the reports behind it, so while it is small it is made rare. */
    private static final int RARE_RESTATEMENT_BYTES = 4 << 20;

    /** Keeps the session store of the largest table within its limit. */
    private static final int MOST_BETWEEN_BYTES = 16 << 20;

    /** Messages are moved if the session store is at least this many times as long as they are. */
    private static final int SPARSE = 4;

    /** A message's record in the form that needs no baseline, from after its MsgSeqNum. */
    record Copy(SessionStoreRecord kind, long seq, Encoder rest) {
        /** Null for one that means nothing under other numbers. */
        @Nullable
        Copy afterReset() {
            Encoder kept = kind == SessionStoreRecord.EXECUTION
                    ? rest
                    : kind == SessionStoreRecord.NOTICE ? PlainMessage.withoutRefSeqNum(rest) : null;
            return kept == null ? null : new Copy(kind, seq, kept);
        }

        Copy asPossResend() {
            return new Copy(
                    kind,
                    seq,
                    kind == SessionStoreRecord.EXECUTION
                            ? Execution.markPossResend(rest)
                            : PlainMessage.markPossResend(rest));
        }
    }

    /** Where a restatement starts, the first message after it, and the bytes of all the messages before it. */
    private record Mark(long position, long seq, long messageBytes) {}

    private final SessionStore sessionStore;
    private final ArrayDeque<Mark> marks = new ArrayDeque<>();
    /** Of a gradual restatement that is under way. */
    private @Nullable Mark unfinished;

    private long messageBytes;
    private long restatedBytes;

    StoredMessages(SessionStore sessionStore) {
        this.sessionStore = sessionStore;
    }

    boolean isEmpty() {
        return marks.isEmpty();
    }

    /** Confirmed messages give way before a key's many sessions fill its room with them. */
    int historyBytes() {
        return sessionStore.isTight()
                ? Math.clamp(sessionStore.roomBytes() / 4, LEAST_HISTORY_BYTES, TIGHT_HISTORY_BYTES)
                : HISTORY_BYTES;
    }

    void onMessage(long bytes) {
        messageBytes += bytes;
    }

    void onRestatement(long position, long nextSeq) {
        marks.add(new Mark(position, nextSeq, messageBytes));
        unfinished = null;
    }

    void onGradualRestatement(long position, long nextSeq) {
        unfinished = new Mark(position, nextSeq, messageBytes);
    }

    void onRowsRestated(long bytes) {
        marks.add(requireNonNull(unfinished));
        unfinished = null;
        restatedBytes = bytes;
    }

    /** Whether the session store has room to be restated gradually, and so many messages that moving them would not pay. */
    boolean mayRestateGradually(long tableBytes) {
        Mark last = marks.getLast();
        return !sessionStore.isTight()
                && sessionStore.length() + 5 * tableBytes
                        < Math.min(sessionStore.roomBytes(), SessionStore.MAX_BYTES) / 2
                && (messageBytes - last.messageBytes) * SPARSE > sessionStore.end() - last.position;
    }

    /** Call it once the last restatement is whole. */
    void onRestated() {
        restatedBytes = sessionStore.end() - marks.getLast().position;
    }

    long restatedBytes() {
        return restatedBytes;
    }

    boolean isRestatementDue() {
        long spacingBytes = Math.max(
                restatedBytes + Math.min(restatedBytes, MOST_BETWEEN_BYTES),
                sessionStore.isTight() ? 0 : Math.min(16 * restatedBytes, RARE_RESTATEMENT_BYTES));
        return sessionStore.end() - marks.getLast().position > historyBytes() + spacingBytes;
    }

    /** The number of the first message that must stay, or zero if moving those would not pay. */
    long firstToMove(long confirmedSeq, long nextSeq) {
        long left = messageBytes - marks.element().messageBytes;
        for (StoreReader record = new StoreReader(sessionStore, sessionStore.start()); record.next(); ) {
            if (record.kind.isMessage()) {
                long bytes = record.position() - record.recordStart();
                if (record.seq > confirmedSeq || left - bytes < historyBytes()) {
                    return left * SPARSE <= sessionStore.length() ? record.seq : 0;
                }
                left -= bytes;
            }
        }
        return nextSeq;
    }

    List<Copy> copy(LongPredicate bySeq) {
        List<Copy> copies = new ArrayList<>();
        Encoder rest = new Encoder();
        for (StoreReader record = new StoreReader(sessionStore, sessionStore.start()); record.next(); ) {
            if (!record.kind.isMessage() || !bySeq.test(record.seq)) {
                continue;
            }
            rest.clear().varint(record.madeMillis);
            if (record.kind == SessionStoreRecord.EXECUTION) {
                record.execution().write(rest, record.madeMillis, null);
            } else {
                rest.raw(record.fields);
            }
            copies.add(new Copy(record.kind, record.seq, new Encoder(0).raw(rest)));
        }
        return copies;
    }

    /** Lets all before the last restatement go. */
    void trimAll() {
        trim(marks.getLast());
    }

    void trim(long confirmedSeq) {
        Mark from = marks.element();
        for (Mark mark : marks) {
            if (mark.seq <= confirmedSeq + 1 && messageBytes - mark.messageBytes >= historyBytes()) {
                from = mark;
            }
        }
        trim(from);
    }

    private void trim(Mark from) {
        sessionStore.trim(from.position);
        while (marks.element().position < from.position) {
            marks.remove();
        }
    }
}
