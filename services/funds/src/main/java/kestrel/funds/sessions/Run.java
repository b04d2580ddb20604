package kestrel.funds.sessions;

import kestrel.protocol.funds.Envelope;

/**
 * The header of one client message that holds consecutive requests of a session. It stays in the
 * {@link RequestPipeline}'s queue until the last of them has been decided.
 */
final class Run {
    final Envelope sender = new Envelope();
    int origin;

    /** Whether it holds cancels that go ahead of their message. */
    boolean isEarly;

    /** Where its bytes end among those that are queued. */
    int endOffset;

    // From its header.
    long session;
    long epoch;
    long answeredUpTo;

    /** Whether its client has been told to attach again. */
    boolean isDropped;
}
