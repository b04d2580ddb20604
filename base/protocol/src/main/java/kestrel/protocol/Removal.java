package kestrel.protocol;

/** Why the venue takes an order off its book. Ordinals are stored codes, so new ones go before the last. */
public enum Removal {
    MASS_CANCEL,
    /** A timer of the account was not renewed. */
    DISCONNECT,
    OPERATOR,
    /** Made by the shard itself, before anything else with a stamp at or after the order's expiry time. */
    EXPIRY,
    /** Sent by funds at the order's expiry time, so that a quiet shard gets such a stamp. */
    EXPIRY_TIMER,
    /** The maker's protection has pulled a level. Only reports have it: see {@link LadderChange.Cause#TRIP}. */
    PROTECTION,
    /** The same, for its limit across pairs. */
    VALUE_LIMIT,
    // Made by the shard itself, as it learns that the pair has ended.
    PAIR_DELISTED,
    PAIR_RELISTED,
    /** Made by the shard itself, around an uncross that would take the value of the order's fills past 63 bits. */
    OVERFLOW,
    /** Only frames of reports have it: a firm's self-trade rule has ended the order, for another account's request. */
    SELF_TRADE,
    /** What a client reads for a cause of a later release. The venue never writes it. It stays last. */
    OTHER;

    public Outcome outcome() {
        return switch (this) {
            case EXPIRY, EXPIRY_TIMER -> Outcome.EXPIRED;
            case OVERFLOW -> Outcome.OVERFLOW;
            default -> Outcome.CANCELLED;
        };
    }

    /** Clients know only one kind of expiry. */
    public Removal asTold() {
        return this == EXPIRY_TIMER ? EXPIRY : this;
    }
}
