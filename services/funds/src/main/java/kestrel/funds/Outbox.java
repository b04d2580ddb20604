package kestrel.funds;

import kestrel.funds.sessions.Acceptances;
import kestrel.funds.sessions.Attachment;
import kestrel.funds.sessions.Sessions;
import kestrel.protocol.Encoder;
import kestrel.protocol.Reason;
import kestrel.protocol.funds.AnswerRun;
import kestrel.protocol.funds.Reply;
import kestrel.state.LeaderContext;
import org.jspecify.annotations.Nullable;

/** Sends replies, and gathers one session's consecutive answers into one message. */
public final class Outbox {
    private static final int FULL_RUN_BYTES = 32 * 1024;

    private final LeaderContext context;
    private final Encoder message = new Encoder();
    private final AnswerRun run = new AnswerRun();
    private @Nullable Attachment runOwner;

    Outbox(LeaderContext context) {
        this.context = context;
    }

    /** The answer is in the form that {@link Sessions} keeps. */
    public void answer(Attachment to, long number, long answer) {
        if (Sessions.isAccepted(answer)) {
            run.writeAccepted(number, Sessions.lockedOf(answer), runFor(to));
        } else {
            run.writeDenied(number, Sessions.reasonOf(answer), runFor(to));
        }
    }

    public void answer(Attachment to, Acceptances accepted) {
        accepted.writeTo(run, runFor(to));
    }

    public void answerTooOld(Attachment to, long number) {
        run.writeTooOld(number, runFor(to));
    }

    public void reply(Caller to, Reply reply) {
        reply.write(start(to));
        context.reply(to.origin(), message);
    }

    /** For a reply that confirms what must outlast the site. */
    public void replyLasting(Caller to, Reply reply) {
        reply.write(start(to));
        context.replyLasting(to.origin(), message);
    }

    public void fail(Caller to, long callId, Reason reason) {
        reply(to, new Reply.Failed(callId, reason));
    }

    void flush() {
        if (runOwner != null) {
            context.reply(runOwner.caller.origin(), message);
            runOwner = null;
        }
    }

    @SuppressWarnings("ReferenceEquality") // An attachment is its identity.
    private Encoder runFor(Attachment to) {
        if (to != runOwner || message.size() >= FULL_RUN_BYTES) {
            run.start(to.sessionId, start(to.caller));
            runOwner = to;
        }
        return message;
    }

    private Encoder start(Caller to) {
        flush();
        return message.clear().varint(to.connection());
    }
}
