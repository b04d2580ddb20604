package kestrel.protocol;

/** Why a request was not accepted. Ordinals are stored codes, so new reasons go last. */
public enum Reason {
    SHARD_RECOVERING(true),
    OVERLOADED(true),
    DISK_FULL(true),
    /** The results that the check depends on did not arrive in time. */
    RESULTS_PENDING(true),
    INSUFFICIENT_FUNDS(false),
    DUPLICATE_ID(false),
    UNKNOWN_PAIR(false),
    UNKNOWN_ASSET(false),
    UNKNOWN_ACCOUNT(false),
    OFF_TICK(false),
    OFF_LOT(false),
    BAD_PRICE(false),
    BAD_QUANTITY(false),
    BAD_AMOUNT(false),
    BAD_ID(false),
    BAD_TIF(false),
    OVERFLOW(false),
    FORBIDDEN(false),
    BATCH_MISMATCH(false),
    /** The venue holds as many open orders, accounts or sessions as it can. */
    AT_CAPACITY(true),
    PAIR_HALTED(true),
    PAIR_CANCEL_ONLY(false),
    PAIR_POST_ONLY(false),
    ACCOUNT_FROZEN(false),
    RATE_LIMITED(true),
    TOO_MANY_ORDERS(false),
    /** The request came after its {@code validUntil}. */
    STALE(false),
    BAD_TIME(false),
    /** A request marked {@code once} has come before. This copy had no effect, and the first one's fate stands. */
    REPEATED(false),
    /** Withdrawals are off until an operator opens the venue. */
    VENUE_HALTED(true),
    BELOW_MIN_VALUE(false),
    ABOVE_MAX_QUANTITY(false),
    /** The gateway has not heard of the pair's listing yet, or funds is in doubt of the time. */
    NOT_READY(true),
    /** A resent request whose first copy funds may have forgotten, or that a later one has superseded. This copy had no effect, and the first's is not known. */
    TOO_OLD(false),
    /** It was on its way when its account's orders were cancelled on disconnect. */
    TIMER_FIRED(true),
    /** An order marked {@code once} that came after a cancel or replace so marked, which had not found it. */
    OVERTAKEN(false);

    private final boolean retryable;

    Reason(boolean retryable) {
        this.retryable = retryable;
    }

    /** True for a refusal, which may be sent again; false for a rejection, which is final. */
    public boolean retryable() {
        return retryable;
    }
}
