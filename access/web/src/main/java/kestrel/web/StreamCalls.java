package kestrel.web;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import kestrel.client.Client;
import kestrel.client.ClientException;
import kestrel.protocol.Reason;

/**
 * A trading stream's operations that are not requests, from their start until their replies are written. Reads wait apart, so
 * that no order waits behind them: first for a place among the socket's, and a read of funds then while its peer leaves answers unread or
 * its key has the same read open many times.
 */
final class StreamCalls {
    private static final int REPLY_BYTES_PER_TURN = 64 * 1024;
    private static final int STARTS_PER_TURN = 96;
    private static final int QUEUED_BYTES = 4 * Limits.WAITING_BYTES;
    /** Its futures, and its place in the client. */
    private static final int CALL_BYTES = 640;

    private static final long STUCK_NANOS = Limits.LEAST_SILENCE_NANOS / 4;

    /** The two that send a message return its size. */
    interface Owner {
        int reply(Operation operation, Fields fields, Calls.Body body);

        int fail(Fields fields, HttpError error);

        void onTimerChanged();

        void awaitEndOfTurn();
    }

    private record Read(Operation operation, Fields fields, long sinceNanos) {}

    /** A call that has completed. */
    private record Reply(Operation operation, Fields fields, AnswerShare share, IntSupplier write) {}

    private final WebSocket socket;
    private final ThreadContext thread;
    private final String keyId;
    private final Client client;
    private final String session;
    private final Owner owner;
    private final Map<ReadTurns.Question, Line> lines = new LinkedHashMap<>(0);
    private final ArrayDeque<Reply> replies = new ArrayDeque<>(1);
    /** A client that has had one of these may count on its timer, so they wait until its silence is held to the timer's limit. */
    private final ArrayDeque<Reply> confirmations = new ArrayDeque<>(0);
    /** By partition, those that are open, and not put off by funds. */
    private final Map<Integer, Integer> lists = new HashMap<>(0);

    /** The reads that wait for a place. */
    private final ArrayDeque<Read> queued = new ArrayDeque<>(1);

    private long queuedBytes;
    private boolean usesTimers;
    private boolean hasAskedForGuard;
    private int open;
    /** Transfers and timers' calls. */
    private int openWithEffect;
    /** When the last of those was started, renewals aside. */
    private long startedNanos;

    private int unstarted;
    /** Those that took their answers' memory at their start. */
    private int openWithShare;

    private long fieldBytes;

    StreamCalls(WebSocket socket, Client client, String session, Owner owner) {
        this.socket = socket;
        this.client = client;
        this.session = session;
        this.owner = owner;
        thread = socket.thread;
        keyId = socket.login.key().id();
    }

    boolean usesTimers() {
        return usesTimers;
    }

    boolean hasAskedForGuard() {
        return hasAskedForGuard;
    }

    boolean hasOpenWithEffect() {
        return openWithEffect > 0;
    }

    boolean hasRoomForRenewal() {
        return openWithEffect < 2 * Limits.OPEN_CALLS;
    }

    long heldBytes() {
        return fieldBytes + queuedBytes + (long) CALL_BYTES * (open + lines.size());
    }

    /** Returns false if it must wait, and with it all that follows. {@code stopsReading} is whether the socket is then not read. */
    boolean offer(Operation operation, Fields fields, boolean stopsReading) {
        usesTimers |= operation.isOfTimer();
        hasAskedForGuard |= operation == Operation.CANCEL_ON_DISCONNECT;
        if (!operation.onlyReads()) {
            return operation == Operation.RENEW_TIMER
                    ? hasRoomForRenewal() && start(operation, fields)
                    : offerWithEffect(operation, fields, stopsReading);
        }
        if (queued.isEmpty() && hasPlaceForRead() && start(operation, fields)) {
            return true;
        }
        if (queued.size() < Limits.WAITING_OPERATIONS && queuedBytes < QUEUED_BYTES) {
            queued.add(new Read(operation, fields, thread.nanos()));
            queuedBytes += fields.heldBytes();
            return true;
        }
        if (usesTimers) {
            // To stop reading would hide the pongs and renewals that come behind it.
            throw HttpError.of(Reason.OVERLOADED, "the socket has too many reads waiting");
        }
        return false;
    }

    private boolean offerWithEffect(Operation operation, Fields fields, boolean stopsReading) {
        if (openWithEffect < Limits.OPEN_CALLS) {
            startedNanos = thread.nanos();
            return start(operation, fields);
        }
        // Calls that keep moving let the socket be read again in time for its timers.
        if (usesTimers && stopsReading && thread.nanos() - startedNanos > STUCK_NANOS) {
            throw HttpError.of(Reason.OVERLOADED, "the socket has too many transfers and timers' calls waiting");
        }
        return false;
    }

    private boolean hasPlaceForRead() {
        return open - openWithEffect + unstarted < Limits.OPEN_CALLS;
    }

    private void startQueued() {
        for (int left = STARTS_PER_TURN; !queued.isEmpty() && hasPlaceForRead(); left--) {
            if (left == 0) {
                owner.awaitEndOfTurn();
                return;
            }
            Read next = queued.removeFirst();
            try {
                if (!start(next.operation, next.fields)) {
                    queued.addFirst(next);
                    return;
                }
            } catch (HttpError | ClientException e) {
                var _ = owner.fail(next.fields, HttpError.of(e));
            }
            queuedBytes -= next.fields.heldBytes();
        }
    }

    /** Returns false if it must wait for room for its answer. */
    private boolean start(Operation operation, Fields fields) {
        if (!thread.loop.apis().holdsLease() && !operation.isAnsweredByFunds()) {
            throw HttpError.outOfTouch();
        }
        if (operation.readsAccount()) {
            Line line = lines.computeIfAbsent(ReadTurns.Question.of(keyId, operation, fields), Line::new);
            fieldBytes += fields.heldBytes();
            countUnstarted(1);
            line.reads.add(new Read(operation, fields, thread.nanos()));
            line.start();
            if (!line.reads.isEmpty() && !thread.readTurns.mayWait(keyId, unstarted)) {
                fieldBytes -= line.take(line.reads.removeLast()).heldBytes();
                throw HttpError.of(Reason.OVERLOADED, "the key has too many reads waiting");
            }
            return true;
        }
        long answerBytes = Calls.answerBytes(operation, fields);
        AnswerShare share = new AnswerShare(thread.memory, keyId);
        if (answerBytes > 0 && !share.tryAdd(answerBytes + fields.heldBytes())) {
            if (openWithShare > 0) {
                return false;
            }
            throw HttpError.noMemory();
        }
        try {
            await(operation, fields, share, make(operation, fields, share));
        } catch (RuntimeException e) {
            share.release();
            throw e;
        }
        fieldBytes += fields.heldBytes();
        openWithShare += answerBytes > 0 ? 1 : 0;
        return true;
    }

    /** For when the peer may have read on, or a list has given up its place. */
    void startReads() {
        if (!lines.isEmpty() && socket.isWritable()) {
            List.copyOf(lines.values()).forEach(Line::start);
        }
    }

    void releaseConfirmations() {
        while (!confirmations.isEmpty()) {
            replies.addFirst(confirmations.removeLast());
            owner.awaitEndOfTurn();
        }
    }

    void writeReplies() {
        for (int bytes = 0; bytes < REPLY_BYTES_PER_TURN && socket.isOpen() && !replies.isEmpty(); ) {
            Reply next = replies.removeFirst();
            if (next.operation.changesTimer()) {
                owner.onTimerChanged();
            }
            if (next.operation == Operation.CANCEL_ON_DISCONNECT && socket.hasUnreadLongMessage()) {
                confirmations.add(next);
                continue;
            }
            try {
                bytes += next.write.getAsInt();
            } finally {
                end(next);
            }
        }
        startReads();
        startQueued();
        if (socket.isOpen() && !replies.isEmpty()) {
            owner.awaitEndOfTurn();
        }
    }

    void refuseOldReads() {
        if (!lines.isEmpty()) {
            List.copyOf(lines.values()).forEach(Line::refuseOld);
        }
    }

    void close() {
        queued.clear();
        List.copyOf(lines.values()).forEach(Line::leave);
        replies.addAll(confirmations);
        confirmations.clear();
        // Not now, since this may be inside another socket's turn.
        while (!replies.isEmpty()) {
            Reply unwritten = replies.removeFirst();
            thread.loop.atEndOfTurn(() -> end(unwritten));
        }
    }

    private void countUnstarted(int more) {
        unstarted += more;
        thread.readTurns.countWaiting(keyId, more);
    }

    private boolean hasPlaceForList(int partition) {
        return thread.readTurns.hasPlaceForList(keyId, partition, lists.getOrDefault(partition, 0));
    }

    private void countLists(int partition, int more) {
        lists.merge(partition, more, Integer::sum);
        thread.readTurns.countLists(keyId, partition, more);
        if (more < 0 && socket.isOpen()) {
            owner.awaitEndOfTurn();
        }
    }

    private CompletableFuture<Calls.Body> make(Operation operation, Fields fields, AnswerShare share) {
        return Calls.make(operation, fields, thread, socket.login, () -> client, share, session);
    }

    private void await(Operation operation, Fields fields, AnswerShare share, CompletableFuture<Calls.Body> answer) {
        open++;
        openWithEffect += operation.onlyReads() ? 0 : 1;
        var _ = answer.whenComplete((body, failure) -> thread.loop.post(() -> onCompleted(new Reply(
                operation,
                fields,
                share,
                () -> failure == null
                        ? owner.reply(operation, fields, body)
                        : owner.fail(fields, thread.explain(failure))))));
    }

    private void onCompleted(Reply reply) {
        if (socket.isOpen()) {
            replies.add(reply);
            owner.awaitEndOfTurn();
        } else {
            end(reply);
        }
    }

    private void end(Reply reply) {
        open--;
        openWithEffect -= reply.operation.onlyReads() ? 0 : 1;
        fieldBytes -= reply.fields.heldBytes();
        boolean hadShare = reply.share.release();
        if (reply.operation.readsAccount()) {
            thread.readTurns.onEnded(ReadTurns.Question.of(keyId, reply.operation, reply.fields));
        } else if (hadShare) {
            openWithShare--;
        }
    }

    /** The reads with one question that have yet to start. */
    private final class Line implements ReadTurns.Reader {
        final ArrayDeque<Read> reads = new ArrayDeque<>(1);
        private final ReadTurns.Question question;

        Line(ReadTurns.Question question) {
            this.question = question;
        }

        @Override
        public void onTurn() {
            socket.attempt(this::start);
        }

        void start() {
            boolean isList = question.operation() == Operation.ORDERS;
            int partition = client.markets().listing().partitionOf(question.account());
            while (!reads.isEmpty()
                    && socket.isWritable()
                    && (!isList || hasPlaceForList(partition))
                    && thread.readTurns.tryStart(question, this)) {
                Fields fields = take(reads.removeFirst());
                AnswerShare share = new AnswerShare(thread.memory, keyId);
                if (isList) {
                    countLists(partition, 1);
                    share.holdPlace(() -> countLists(partition, -1));
                }
                await(
                        question.operation(),
                        fields,
                        share,
                        Calls.started(() -> make(question.operation(), fields, share)));
            }
        }

        void refuseOld() {
            while (!reads.isEmpty() && thread.nanos() - reads.getFirst().sinceNanos > Limits.ANSWER_NANOS) {
                Fields fields = take(reads.removeFirst());
                fieldBytes -= fields.heldBytes();
                var _ = owner.fail(
                        fields,
                        HttpError.of(
                                Reason.OVERLOADED, "the key has the same read open many times, or answers are unread"));
                owner.awaitEndOfTurn();
            }
        }

        void leave() {
            countUnstarted(-reads.size());
            reads.clear();
            lines.remove(question);
            thread.readTurns.forget(question, this);
        }

        /** For one that has just been removed from the line. */
        Fields take(Read read) {
            countUnstarted(-1);
            if (reads.isEmpty()) {
                leave();
            }
            return read.fields;
        }
    }
}
