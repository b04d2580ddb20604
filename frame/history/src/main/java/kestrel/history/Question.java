package kestrel.history;

import kestrel.pipeline.mesh.Mesh;
import kestrel.protocol.Encoder;

/** A call that a worker answers, in one or more of the {@link SearchTurns}. */
abstract class Question {
    final Mesh.Caller caller;
    final long askedNanos;
    boolean hasBegun;

    // The process's thread sets these, and the worker reads them between its steps.
    volatile boolean isTurnOver;
    volatile boolean isPageDue;

    Question(Mesh.Caller caller, long askedNanos) {
        this.caller = caller;
        this.askedNanos = askedNanos;
    }

    static Encoder failure(String why) {
        return new Encoder().code(Historian.Answer.FAILED).text(why);
    }

    static Encoder later(long watermark) {
        return new Encoder().code(Historian.Answer.LATER).i64(watermark);
    }

    /** The client's key that it is for, or nothing if a tool or a process asks for itself. */
    abstract String keyId();

    /** After this its caller no longer waits for the answer. */
    abstract long patienceNanos();

    /** On the worker, until the turn is over. Returns whether the answer is ready. */
    abstract boolean work();

    /** On the process's thread, into an empty encoder. */
    abstract void writeAnswer(Encoder out);
}
