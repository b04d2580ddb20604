package kestrel.web;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;

/**
 * Limits how many identical reads one key's WebSockets on a thread have open in funds at once. Those beyond the limit
 * take turns. Different reads never wait for them, so reads that are stuck on a dead shard hold up only reads that
 * would be stuck too. Lists of orders, which are large, are also limited for the key, in each funds partition by
 * itself, since one that is down keeps its places.
 */
final class ReadTurns {
    /** Funds sends a key one list at a time anyway. */
    static final int OPEN_LISTS = 16;

    static final int LISTS_OF_ANY_SOCKET = 2;

    /** Each is a dozen objects, which a collection copies while the whole gateway stands still. */
    static final int WAITING_READS = 2048;

    static final int WAITING_OF_ANY_SOCKET = 4;

    record Question(String keyId, Operation operation, long account, String pair, long clientOrderId) {
        static Question of(String keyId, Operation operation, Fields fields) {
            return new Question(
                    keyId,
                    operation,
                    fields.count(Field.ACCOUNT),
                    fields.text(Field.PAIR, ""),
                    fields.has(Field.CLIENT_ORDER_ID) ? fields.count(Field.CLIENT_ORDER_ID) : 0);
        }

        private int mostOpen() {
            return operation == Operation.ORDERS ? OPEN_LISTS : Limits.OPEN_CALLS;
        }
    }

    interface Reader {
        /** It should now ask again. */
        void onTurn();
    }

    private record Places(String keyId, int partition) {}

    private static final class Askers {
        final SequencedSet<Reader> waiting = new LinkedHashSet<>(0);
        int open;
    }

    private final Map<Question, Askers> questions = new HashMap<>();
    private final Map<Places, Integer> listsOfKeys = new HashMap<>();
    private final Map<String, Integer> waitingOfKeys = new HashMap<>();
    private boolean isTurn;

    /** Whether a socket may keep so many reads that have not started. The key's count includes them. */
    boolean mayWait(String keyId, int ofSocket) {
        return ofSocket <= WAITING_OF_ANY_SOCKET || waitingOfKeys.getOrDefault(keyId, 0) <= WAITING_READS;
    }

    void countWaiting(String keyId, int more) {
        count(waitingOfKeys, keyId, more);
    }

    /** Whether a socket with so many lists under way in the partition may start one more. It never depends on another socket for its first few. */
    boolean hasPlaceForList(String keyId, int partition, int ofSocket) {
        return ofSocket < LISTS_OF_ANY_SOCKET
                || listsOfKeys.getOrDefault(new Places(keyId, partition), 0) < Limits.OPEN_CALLS;
    }

    void countLists(String keyId, int partition, int more) {
        count(listsOfKeys, new Places(keyId, partition), more);
    }

    private static <K> void count(Map<K, Integer> counts, K key, int more) {
        counts.merge(key, more, (before, change) -> before + change == 0 ? null : before + change);
    }

    /** After a false, the reader is told of its turn. */
    boolean tryStart(Question question, Reader reader) {
        Askers askers = questions.computeIfAbsent(question, _ -> new Askers());
        boolean starts = askers.open < question.mostOpen() && (isTurn || askers.waiting.isEmpty());
        isTurn = false;
        if (starts) {
            askers.open++;
        } else {
            askers.waiting.add(reader);
        }
        return starts;
    }

    void onEnded(Question question) {
        Askers askers = Objects.requireNonNull(questions.get(question));
        askers.open--;
        while (askers.open < question.mostOpen() && !askers.waiting.isEmpty()) {
            isTurn = true;
            askers.waiting.removeFirst().onTurn();
            isTurn = false;
        }
        if (askers.open == 0) {
            questions.remove(question);
        }
    }

    void forget(Question question, Reader reader) {
        Askers askers = questions.get(question);
        if (askers != null) {
            askers.waiting.remove(reader);
        }
    }
}
