package kestrel.protocol;

/** What a request asks for. */
public enum Action {
    NEW,
    CANCEL,
    REPLACE,
    /** Cancels an account's orders, in one pair or in all. Funds turns it into a {@link #REMOVE} for each. */
    MASS_CANCEL,
    /** Made by the venue, never by a client: takes one order off its book, for a {@link Removal}. */
    REMOVE,
    /** Replaces an account's {@link Ladder} on a pair. */
    QUOTE,
    /** Sets how much of an account's quotes on a pair may fill before they are pulled. */
    PROTECT
}
