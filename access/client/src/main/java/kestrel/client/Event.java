package kestrel.client;

/** What a {@link Report} says. */
public enum Event {
    /** No effect, and may be sent again. */
    REFUSED,
    /** No effect, and final. */
    REJECTED,
    /** Saved. Comes before the request's other events. */
    ACCEPTED,
    RESTING,
    FILL,
    /** The one final outcome of an accepted request. */
    DONE,
    /** The request may or may not have been accepted: the client has stopped, or funds has forgotten its answer. */
    UNKNOWN,
    /** An operator has undone a trade. It repeats the fields of this account's {@link #FILL}, and comes after it. */
    REVERSAL,
    /** The account's protection has pulled its ladder on the pair. The {@link #DONE}s of the levels that were left follow. */
    PULLED,
    /** A stop has been placed or replaced, and waits for a trade at its stop price. */
    WAITING,
    /** A stop enters its book, under a pair sequence number of its own. The events of a new order follow. */
    TRIGGERED
}
