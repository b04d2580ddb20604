package kestrel.protocol;

import java.util.List;

/**
 * Why a request was not accepted. A <em>rejection</em> is final, and a <em>refusal</em> may be sent again. Neither has any
 * effect, and the code says <em>denied</em> for either. Ordinals are stored codes, so new reasons go before
 * {@link #OTHER_REFUSAL}.
 */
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
    /** A resent request whose first copy funds may have forgotten. This copy had no effect, and the first's is not known. */
    TOO_OLD(false),
    /** It was on its way when its account's orders were cancelled on disconnect. */
    TIMER_FIRED(true),
    /** An order marked {@code once} that came after a cancel or replace so marked, which had not found it. */
    OVERTAKEN(false),
    /** The request has a field that the venue does not know, or that no client may set. */
    UNSUPPORTED(false),
    /** The request uses a feature of the installed release, and the upgrade to that has not been finalized. */
    NOT_ACTIVE(false),
    /** The pair is in an auction, which takes only orders that can rest. */
    PAIR_AUCTION(false),
    /** For a retry: no sending of the request has had effect, and none will. Its id is used up. */
    NOT_RECEIVED(false),
    /** The account's protection has pulled its quotes. The next protect lets it quote again. */
    PROTECTION_TRIPPED(false),
    /** A side of a quote has more than {@link Ladder#MAX_LEVELS}. Clients meet it only as that quote's outcome. */
    TOO_MANY_LEVELS(false),
    PAIR_DELISTED(false),
    /** The request was made for a tick and lot that its pair no longer has. */
    PAIR_RELISTED(false),
    /** The venue pays nothing until an operator names its witness. */
    NO_WITNESS(true),
    /** The witness does not answer, so no withdrawal can be confirmed. */
    WITNESS_AWAY(true),
    /** Another venue has taken the payouts over, or the request names a later epoch than this venue has. */
    SUPERSEDED(true),
    /** An earlier history paid under this reference, and an operator has yet to book that here. */
    AWAITS_REBOOKING(true),
    /** What a client reads for a refusal of a later release. The venue never writes it. These two stay last. */
    OTHER_REFUSAL(true),
    OTHER_REJECTION(false);

    public static final List<Reason> KNOWN = List.of(values()).subList(0, OTHER_REFUSAL.ordinal());

    private final boolean retryable;

    Reason(boolean retryable) {
        this.retryable = retryable;
    }

    /** True for a refusal, which may be sent again; false for a rejection, which is final. */
    public boolean retryable() {
        return retryable;
    }

    /** For clients: twice the code, plus one for a refusal, so that they can act on a reason that they lack. */
    public void write(Encoder out) {
        out.varint(2 * ordinal() + (retryable ? 1 : 0));
    }

    public static Reason read(Decoder in) {
        int value = in.count();
        if (value / 2 < KNOWN.size()) {
            return KNOWN.get(value / 2);
        }
        return value % 2 == 1 ? OTHER_REFUSAL : OTHER_REJECTION;
    }
}
