package kestrel.web;

import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import kestrel.client.Client;
import kestrel.protocol.Reason;

/**
 * A trading stream's operations that are not requests, from their start until their replies are written. A read of funds waits
 * apart, so that no order waits behind it, while its peer leaves answers unread or its key has many open.
 */
final class StreamCalls implements ReadTurns.Reader {
    private static final int REPLY_BYTES_PER_TURN = 64 * 1024;
    /** Its futures, and its place in the client. */
    private static final int CALL_BYTES = 640;

    /** The two that send a message return its size. */
    interface Owner {
        int reply(Operation operation, Fields fields, Calls.Body body);

        int fail(Fields fields, HttpError error);

        void awaitEndOfTurn();
    }

    private record Read(Operation operation, Fields fields, long sinceNanos) {}

    /** A call that has completed. */
    private record Reply(Operation operation, Fields fields, AnswerShare share, IntSupplier write) {}

    private final WebSocket socket;
    private final Shift shift;
    private final String keyId;
    private final Client client;
    private final String session;
    private final Owner owner;
    private final ArrayDeque<Read> unstarted = new ArrayDeque<>(0);
    private final ArrayDeque<Reply> replies = new ArrayDeque<>(1);
    private int open;
    private int openReads;
    /** Those that took their answers' memory at their start. */
    private int openWithShare;

    private long fieldBytes;

    StreamCalls(WebSocket socket, Client client, String session, Owner owner) {
        this.socket = socket;
        this.client = client;
        this.session = session;
        this.owner = owner;
        shift = socket.shift;
        keyId = socket.login.key().id();
    }

    boolean isFull() {
        return open + unstarted.size() >= Limits.OPEN_CALLS;
    }

    long heldBytes() {
        return fieldBytes + (long) CALL_BYTES * open;
    }

    /** Returns false if it must wait for room for its answer. */
    boolean offer(Operation operation, Fields fields) {
        if (!shift.loop.doors().holdsLease() && !operation.isAnsweredByFunds()) {
            throw HttpError.outOfTouch();
        }
        if (operation.readsAccount()) {
            fieldBytes += fields.heldBytes();
            unstarted.add(new Read(operation, fields, shift.nanos()));
            startReads();
            return true;
        }
        long answerBytes = Calls.answerBytes(operation, fields);
        AnswerShare share = new AnswerShare(shift.memory, keyId);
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

    void startReads() {
        while (!unstarted.isEmpty() && socket.isWritable() && shift.readTurns.tryStart(keyId, this, openReads == 0)) {
            Read read = unstarted.removeFirst();
            openReads++;
            AnswerShare share = new AnswerShare(shift.memory, keyId);
            await(read.operation, read.fields, share, Calls.started(() -> make(read.operation, read.fields, share)));
        }
    }

    @Override
    public void onTurn() {
        socket.attempt(this::startReads);
    }

    void writeReplies() {
        for (int bytes = 0; bytes < REPLY_BYTES_PER_TURN && socket.isOpen() && !replies.isEmpty(); ) {
            Reply next = replies.removeFirst();
            try {
                bytes += next.write.getAsInt();
            } finally {
                end(next);
            }
        }
        startReads();
        if (socket.isOpen() && !replies.isEmpty()) {
            owner.awaitEndOfTurn();
        }
    }

    void refuseOldReads() {
        while (!unstarted.isEmpty() && shift.nanos() - unstarted.getFirst().sinceNanos > Limits.ANSWER_NANOS) {
            Fields fields = unstarted.removeFirst().fields;
            fieldBytes -= fields.heldBytes();
            var _ = owner.fail(
                    fields,
                    HttpError.of(Reason.OVERLOADED, "earlier reads of the key are open, or their answers unread"));
            owner.awaitEndOfTurn();
        }
    }

    void close() {
        unstarted.clear();
        shift.readTurns.forget(keyId, this);
        // Not now, since this may be inside another socket's turn.
        while (!replies.isEmpty()) {
            Reply unwritten = replies.removeFirst();
            shift.loop.atEndOfTurn(() -> end(unwritten));
        }
    }

    private CompletableFuture<Calls.Body> make(Operation operation, Fields fields, AnswerShare share) {
        return Calls.make(operation, fields, shift, socket.login, () -> client, share, session, 0);
    }

    private void await(Operation operation, Fields fields, AnswerShare share, CompletableFuture<Calls.Body> answer) {
        open++;
        var _ = answer.whenComplete((body, failure) -> shift.loop.post(() -> onCompleted(new Reply(
                operation,
                fields,
                share,
                () -> failure == null
                        ? owner.reply(operation, fields, body)
                        : owner.fail(fields, shift.explain(failure))))));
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
        fieldBytes -= reply.fields.heldBytes();
        boolean hadShare = reply.share.release();
        if (reply.operation.readsAccount()) {
            openReads--;
            shift.readTurns.onEnded(keyId);
        } else if (hadShare) {
            openWithShare--;
        }
    }
}
