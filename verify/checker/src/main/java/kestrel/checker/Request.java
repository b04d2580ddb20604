package kestrel.checker;

import org.jspecify.annotations.Nullable;

/** One attempt at a request, from when it is sent until it is turned down or the checker's book has run it. */
final class Request {
    enum State {
        SENT,
        ACCEPTED,
        SEQUENCED
    }

    /** The id of its pair as it was sent, and then as its first event has it. */
    int listing;

    long account;
    long id;
    Action action = Action.GTC;
    Side side = Side.BUY;
    long price;
    long quantity;
    long target;
    long maxSpend;
    long stopPrice;
    boolean isOco;
    long stopLimitPrice;
    long ocoMaxSpend;
    long trail;
    long trailBps;
    long displayLots;
    boolean once;
    boolean isRetry;
    boolean isMarkedByApi;
    SelfTrade selfTrade = SelfTrade.CANCEL_TAKER;
    long expiresAt;
    long validUntil;
    OrderTerms terms = OrderTerms.NONE;

    /** Of a {@link Action#QUOTE}. */
    @Nullable
    Quote quote;

    /** Of a {@link Action#PROTECT}. */
    long windowMicros;

    boolean byValue;

    /** How either of those ended, and what a quote locked for its asks. */
    QuoteOutcome quoteOutcome = QuoteOutcome.APPLIED;

    long lockedBase;

    /** Whether a {@link Action#REMOVAL} takes a whole ladder. */
    boolean removesLadder;

    /** Why a {@link Action#REMOVAL} was made. */
    Removal cause = Removal.EXPIRY;

    /** When it was sent, and when its first event came, in microseconds. Zero if the time is not known. */
    long sentMicros;

    long resultMicros;

    /** The time that the venue gave its first event, or zero. */
    long venueMicros;

    /** Of a {@link Action#PHASE}. */
    @Nullable
    PhaseStep step;

    /** Whether an order's first event ended it as expired. */
    boolean expiredAtOnce;

    boolean staleAtOnce;
    /** Whether its last event, after fills, says so. */
    boolean endsAtCollar;

    State state = State.SENT;
    long locked;
    long pairSeq;
    /** What a cancel's or replace's own {@code done} said, or that of a removal's order. */
    Outcome outcome = Outcome.APPLIED;

    /**
     * Its place among the pair's sends lies between these two. They differ only if several copies were unanswered
     * together, since an answer does not say which copy it is for.
     */
    long firstSend;

    long lastSend;

    long sentTick;
    long acceptedTick;
    long resultTick;
    /** The id of a cancel or replace that was sent after this order, yet ran before it. */
    long overtakenBy;
    /** The next request with the same hash, in the order of sending. */
    @Nullable
    Request next;

    boolean isByAmount() {
        return action == Action.MARKET && side == Side.BUY && quantity == 0 && maxSpend > 0 && !hasTrigger();
    }

    boolean trails() {
        return trail != 0 || trailBps != 0;
    }

    boolean hasTrigger() {
        return stopPrice != 0 || trails();
    }

    @Override
    public String toString() {
        String terms = switch (action) {
            case CANCEL -> "cancel of " + target;
            case REPLACE -> "replace of " + target + " by " + quantity + " at " + price;
            case MASS_CANCEL, TIMER, ENTRY -> action.toString();
            case REMOVAL -> "removal of " + target + " for " + cause;
            case QUOTE -> String.valueOf(quote);
            case PROTECT -> "protection of " + quantity + " in " + windowMicros + " us";
            case PHASE -> String.valueOf(step);
            case MARKET -> "MARKET " + side + (isByAmount() ? " for " + maxSpend : " " + quantity);
            default -> action + " " + side + " " + quantity + " at " + price;
        };
        return "account " + account + " request " + id + " (" + terms + (stopPrice == 0 ? "" : ", from " + stopPrice)
                + (isOco ? ", oco" : "") + (displayLots == 0 ? "" : ", showing " + displayLots)
                + (trails() ? ", trailing by " + trail + " or " + trailBps + " bps" : "")
                + (stopLimitPrice == 0 ? "" : ", then at " + stopLimitPrice) + ")";
    }
}
