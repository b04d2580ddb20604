package kestrel.protocol;

import java.util.List;

/** What a pair takes. It takes cancels in every state. Ordinals are stored codes. */
public enum PairState {
    OPEN,
    /** Only new {@code post_only} orders, so that a book can fill up without trading. */
    POST_ONLY,
    /** Orders and replaces are rejected. */
    CANCEL_ONLY,
    /** A pause: orders and replaces are refused, and may be sent again. */
    HALTED,
    /** Orders that can rest are collected, and nothing trades until the pair is opened. */
    AUCTION,
    /** Its orders have been cancelled, and it takes no more. */
    DELISTED,
    /** The same, but the pair goes on under a later id. */
    RELISTED,
    /** What a client reads for a state of a later release. The venue never writes it. It stays last. */
    OTHER;

    /** Those between which an operator can move a pair. */
    public static final List<PairState> SETTABLE = List.of(OPEN, POST_ONLY, CANCEL_ONLY, HALTED, AUCTION);

    public boolean hasEnded() {
        return this == DELISTED || this == RELISTED;
    }

    /** Whether it lets an order, a replace or a quote through. A replace keeps its order's time in force, so it could trade. */
    public boolean takes(Request request) {
        return this == OPEN
                || this == AUCTION
                || (this == POST_ONLY
                        && (request.action == Action.QUOTE
                                || (request.action == Action.NEW && request.tif == TimeInForce.POST_ONLY)));
    }
}
