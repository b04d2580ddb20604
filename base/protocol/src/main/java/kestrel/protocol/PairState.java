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
    /** What a client reads for a state of a later release. The venue never writes it. It stays last. */
    OTHER;

    public static final List<PairState> KNOWN = List.of(values()).subList(0, OTHER.ordinal());
}
