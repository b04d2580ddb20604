package kestrel.fix;

import java.util.ArrayDeque;
import kestrel.client.Proxy;

/**
 * Puts a {@link Proxy}'s questions to the client as TestRequests, so that a fired timer's fence stands until the client has
 * heard of it.
 */
final class FenceQuestions {
    /** A gap fill may have taken the place of a question, or of its answer. */
    private static final long REPEAT_NANOS = 1_000_000_000;

    /** {@code seq} is the TestRequest's MsgSeqNum. */
    private record Asked(long question, long seq) {}

    private final MessageStore store;
    private final Confirmations confirmations;
    private final ArrayDeque<Asked> unanswered = new ArrayDeque<>(0);
    private long waitingSinceNanos;

    FenceQuestions(MessageStore store, Confirmations confirmations) {
        this.store = store;
        this.confirmations = confirmations;
    }

    void ask(long question) {
        unanswered.add(new Asked(question, store.nextSeq()));
        confirmations.ask();
        waitingSinceNanos = 0;
    }

    /** The latest question that a confirmation of this message answers, or zero. */
    long answeredBy(long confirmedSeq) {
        long question = 0;
        while (!unanswered.isEmpty() && unanswered.element().seq <= confirmedSeq) {
            question = unanswered.remove().question;
        }
        return question;
    }

    /** For when both sequences have started again. */
    void restart() {
        if (!unanswered.isEmpty()) {
            long question = unanswered.getLast().question;
            unanswered.clear();
            ask(question);
        }
    }

    void tick(long nowNanos) {
        if (unanswered.isEmpty() || waitingSinceNanos == 0) {
            waitingSinceNanos = nowNanos;
        } else if (nowNanos - waitingSinceNanos > REPEAT_NANOS) {
            waitingSinceNanos = nowNanos;
            confirmations.ask();
        }
    }
}
