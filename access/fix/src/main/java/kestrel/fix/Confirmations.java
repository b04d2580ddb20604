package kestrel.fix;

import com.paritytrading.philadelphia.fix44.FIX44MsgTypes;
import com.paritytrading.philadelphia.fix44.FIX44Tags;
import java.util.ArrayDeque;
import kestrel.apis.Stall;
import kestrel.client.Proxy;
import kestrel.fix.wire.Fields;

/**
 * Asks a client to confirm what it has been sent, and <em>stalls</em> the session while too much is unconfirmed. A stalled
 * session takes neither requests nor reports, so its session store stops growing. A client handles messages in order, so its answer
 * to a TestRequest shows that it has all those before the question. That also answers a {@link Proxy}'s questions, so that a fired
 * timer's fence stands until the client has heard of it.
 */
final class Confirmations {
    private static final String PREFIX = "confirm-";

    /** The limit while funds is short of room for the key's session stores. */
    private static final long TIGHT_LIMIT_BYTES = 2 << 20;

    /** A gap fill may have taken the place of the last question, so a stalled session repeats it. */
    private static final long REPEAT_NANOS = 200_000_000;

    /** The same for a fence's question, or its answer. */
    private static final long FENCE_REPEAT_NANOS = 1_000_000_000;

    /** For a stalled session whose client neither reads nor confirms. */
    private static final long PATIENCE_NANOS = 10_000_000_000L;

    /** {@code seq} is the TestRequest's MsgSeqNum. */
    private record Question(long seq, long position) {}

    private record FenceQuestion(long seq, long number) {}

    private final MessageStore store;
    private final long limitBytes;
    private final ArrayDeque<Question> unanswered = new ArrayDeque<>();

    /** Apart from the others, since an answer that is read ahead counts for these only in its turn. */
    private final ArrayDeque<FenceQuestion> ofFences = new ArrayDeque<>(0);

    private long fenceWaitsSinceNanos;
    private long askedPosition;
    private long confirmedPosition;
    private boolean stalled;
    /** The session store's end when the session stalled. */
    private long stalledPosition;

    private long progress;
    private long progressNanos;
    private long repeatedNanos;

    Confirmations(MessageStore store, long limitBytes) {
        this.store = store;
        // Funds says that it is short of room only as it takes a block, so the first must fit without that warning.
        this.limitBytes = Math.min(limitBytes, Math.max(TIGHT_LIMIT_BYTES, store.sessionStore.roomBytes()));
        restart();
    }

    /** For when both sequences have started again. */
    void restart() {
        unanswered.clear();
        askedPosition = store.sessionStore.start();
        confirmedPosition = askedPosition;
        if (!ofFences.isEmpty()) {
            long number = ofFences.getLast().number;
            ofFences.clear();
            askForFence(number);
        }
    }

    boolean isStalled() {
        return stalled;
    }

    /** Call it whenever the session store may have grown or an answer has come, between two frames of reports. */
    void review() {
        stallIfDue();
        // Reports start again on a new connection, so it is not done for a little room.
        stalled &= store.sessionStore.end() - confirmedPosition > limit() / 2;
        if (store.sessionStore.end() - askedPosition > Math.min(store.historyBytes() / 2, limit() / 4)) {
            ask();
        }
    }

    /** Call it after each of the client's messages, since the answers to one read could take many times the limit. */
    void stallIfDue() {
        if (!stalled && store.sessionStore.end() - confirmedPosition > limit()) {
            stalled = true;
            stalledPosition = store.sessionStore.end();
        }
    }

    private long limit() {
        long limit = store.sessionStore.isTight() ? Math.min(limitBytes, TIGHT_LIMIT_BYTES) : limitBytes;
        return Math.min(limit, store.sessionStore.windowBytes());
    }

    void ask() {
        long seq = store.nextSeq();
        store.send(new PlainMessage(FIX44MsgTypes.TestRequest).put(FIX44Tags.TestReqID, PREFIX + seq));
        askedPosition = store.sessionStore.end();
        unanswered.add(new Question(seq, askedPosition));
    }

    void askForFence(long number) {
        ofFences.add(new FenceQuestion(store.nextSeq(), number));
        ask();
        fenceWaitsSinceNanos = 0;
    }

    /** The number of the latest fence's question that a confirmation of this message answers, or zero. */
    long takeFenceAnswer(long confirmedSeq) {
        long number = 0;
        while (!ofFences.isEmpty() && ofFences.element().seq <= confirmedSeq) {
            number = ofFences.remove().number;
        }
        return number;
    }

    /** Returns the number of the message that it confirms, or zero. */
    long onHeartbeat(Fields message, long sentSeq) {
        String id = message.text(FIX44Tags.TestReqID, "");
        long seq = id.startsWith(PREFIX) ? Fields.parse(id.substring(PREFIX.length())) : 0;
        if (seq > 0 && seq <= sentSeq) {
            store.confirm(seq, Fields.parse(message.asSent(FIX44Tags.MsgSeqNum)));
            while (!unanswered.isEmpty() && unanswered.element().seq <= seq) {
                confirmedPosition = unanswered.remove().position;
            }
            return seq;
        }
        return 0;
    }

    void excuse(Stall stall) {
        progressNanos = stall.excuse(progressNanos);
    }

    /** Returns false if the client has kept the session stalled for too long. */
    boolean tick(long nowNanos, Outbound outbound) {
        if (ofFences.isEmpty() || fenceWaitsSinceNanos == 0) {
            fenceWaitsSinceNanos = nowNanos;
        } else if (nowNanos - fenceWaitsSinceNanos > FENCE_REPEAT_NANOS) {
            fenceWaitsSinceNanos = nowNanos;
            ask();
        }
        long reached = confirmedPosition + Math.min(outbound.position(), stalledPosition) + outbound.resentMessages();
        if (!stalled || reached != progress) {
            progress = reached;
            progressNanos = nowNanos;
        } else if (outbound.isDone() && nowNanos - repeatedNanos > REPEAT_NANOS) {
            repeatedNanos = nowNanos;
            ask();
        }
        return nowNanos - progressNanos < PATIENCE_NANOS;
    }
}
