package kestrel.web;

import java.util.ArrayDeque;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * The queue of operations that a trading WebSocket has read and not yet served. It also keeps the client's latest
 * answer to a ping in its place among them, since cancel on disconnect may count that answer only after what was sent
 * before it.
 */
final class Backlog {
    private final ArrayDeque<Fields> operations = new ArrayDeque<>(1);
    private final LongConsumer onAnswer;
    /** Of the messages since it was last empty. */
    private long bytes;

    private long heldBytes;
    private int mostOperations;
    private long answer;
    private int aheadOfAnswer;

    /** {@code onAnswer} hears of each answer once the operations that came before it have been served. */
    Backlog(LongConsumer onAnswer) {
        this.onAnswer = onAnswer;
    }

    void add(List<Fields> message, int messageBytes) {
        bytes = operations.isEmpty() ? messageBytes : bytes + messageBytes;
        operations.addAll(message);
        message.forEach(fields -> heldBytes += fields.heldBytes());
        mostOperations = Math.max(mostOperations, operations.size());
    }

    /** The queue keeps its largest size. */
    long heldBytes() {
        return heldBytes + (long) Long.BYTES * mostOperations;
    }

    void addAnswer(long question) {
        if (operations.isEmpty()) {
            onAnswer.accept(question);
        } else if (aheadOfAnswer == 0 || question > answer) {
            answer = question;
            aheadOfAnswer = operations.size();
        }
    }

    boolean isEmpty() {
        return operations.isEmpty();
    }

    boolean isFull() {
        return operations.size() >= Limits.WAITING_OPERATIONS || (bytes >= Limits.WAITING_BYTES && !isEmpty());
    }

    Fields first() {
        return operations.getFirst();
    }

    /** Does nothing if serving it has cleared the backlog. */
    void removeFirst() {
        Fields served = operations.poll();
        if (served == null) {
            return;
        }
        heldBytes -= served.heldBytes();
        if (aheadOfAnswer > 0 && --aheadOfAnswer == 0) {
            onAnswer.accept(answer);
        }
    }

    void clear() {
        operations.clear();
        heldBytes = 0;
    }
}
