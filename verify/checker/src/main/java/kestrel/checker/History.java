package kestrel.checker;

import java.util.List;

/**
 * Takes down what clients do and see. One thread at a time may use an instance.
 *
 * <p>Record a request or a start <em>before</em> it leaves, and a report or an answer <em>after</em> it arrives. All
 * requests and reports of one account on one pair go through one instance, in the order in which they happened, and
 * their requests travel in one session. Every account that trades must have all its reports recorded.
 */
public interface History {
    /** A deposit that was answered before the account's first request or read was sent. Cheap enough for millions. */
    void funded(long account, int asset, long units);

    /** Starts a batch of deposits and withdrawals that may race with trading. Returns this instance's token for it. */
    long transfersStarted();

    /** One transfer of the batch was applied; a withdrawal has negative units. Leave out those that were turned down. */
    void transferApplied(long token, long account, int asset, long units);

    /** Every applied transfer of the batch has been recorded. */
    void transfersEnded(long token);

    /** Record a retry after a refusal again, but not a resend that the client library makes by itself. */
    void sentLimit(long account, long id, int pair, Side side, TimeInForce timeInForce, long price, long quantity);

    /** {@code maxSpend} is 0 when the order has none. */
    void sentMarket(long account, long id, int pair, Side side, long quantity, long maxSpend);

    /** Gives a stop price to the next order or replace, or makes the next {@link #resting} a {@code waiting}. */
    void nextHasStop(long stopPrice);

    /** Follows {@link #nextHasStop}, and makes the next limit order an {@code oco}, or gives the next replace a stop limit price. Zero is none. */
    void nextIsOco(long stopLimitPrice, long maxSpend);

    /** Gives the next market order or replace a trail, in ticks or in basis points. The other is zero. */
    void nextTrails(long ticks, long bps);

    /** Gives the next limit order or replace a display quantity, unless it is zero. */
    void nextShows(long lots);

    /** The stop's events as it enters the book follow, under this number. */
    void triggered(long account, long id, int pair, long pairSeq);

    void sentCancel(long account, long id, int pair, long target);

    void sentReplace(long account, long id, int pair, long target, long price, long quantity);

    /** Record a mass cancel of all pairs, and each of its own reports, once for every pair. Its {@code done} has no pair_seq. */
    void sentMassCancel(long account, long id, int pair);

    /** With no levels it is a pull. Of a side that has too many, the first 33 are enough. */
    void sentQuote(long account, long id, int pair, long number, List<Level> levels);

    /** A quantity of 0 turns the protection off. */
    void sentProtect(long account, long id, int pair, long quantity, long windowMicros);

    /** The same for a value in the pair's quote asset, across all the pairs of that. The checker then keeps all later requests until it finishes. */
    void sentValueLimit(long account, long id, int pair, long units, long windowMicros);

    /** Record it before it is asked for, and again once it is confirmed. Zero stands for no class, and for no firm. */
    void accountSet(long account, long feeClass, long firm, boolean confirmed);

    /** Likewise. */
    void feeClassSet(long feeClass, Rates rates, boolean confirmed);

    /** Goes before the first event of an order, or a quote's own {@code done}, if the venue has given it any terms. */
    void hasTerms(long account, int pair, long pairSeq, OrderTerms terms);

    void nextFillHasRebate(long units);

    /** Says that the next event is a level's, which has this price. Its id is that of the quote that made it. */
    void nextIsOfLevel(Side side, long price);

    /** A quote's or a {@code protect}'s own {@code done}, with what the request added to the locks of each asset. */
    void quoted(long account, long id, int pair, long pairSeq, QuoteOutcome outcome, long lockedQuote, long lockedBase);

    /** The makers' protection has tripped. Each level's end follows, as {@link #removed}. It needs {@link #venueTimeIs} for every fill. */
    void pulled(long account, int pair, long pairSeq, Removal cause);

    /** Gives the next request that is recorded its options. Times are microseconds since the Unix epoch, or 0. */
    void nextHas(boolean once, SelfTrade selfTrade, long expiresAt, long validUntil);

    /** After {@link #nextHas}, for a request marked once: it is a retry, which only asks for an earlier sending's answer. */
    void nextIsRetry();

    /**
     * After {@link #nextHas}, for a request that a text API marks once. That API's client resends it after a reconnection, which
     * is not recorded.
     */
    void nextIsMarkedByApi();

    /**
     * Gives the time of the records that follow. Deadlines are judged only where it is known, so call it only if the
     * venue's clocks are the same as this one, and then before every record.
     */
    void clockReads(long epochMicros);

    /** Gives the time that the venue put on the reports and phases that follow. A pair with a breaker needs it for each. */
    void venueTimeIs(long epochMicros);

    /**
     * The operator asks for what may cause this step once: {@code UNCROSS} for opening the pair, and {@code SUSPENDED} for
     * halting it. {@code reference} is 0 for all but {@code REFERENCE}.
     */
    void operatorAsked(int pair, Phase phase, long reference);

    /** Any number of clients may record the same step. Fields that it lacks are 0. */
    void phaseChanged(int pair, long pairSeq, Phase phase, long price, long volume, long endsAtMicros);

    /**
     * The operator asks for the pair to go on under a new id and grid, also after it was delisted, or with zeros for all three, to be delisted. Only a {@link DirectChecker}
     * can follow a pair to its new id.
     */
    void listingEnds(int pair, int nextId, long basePerLot, long quotePerTickLot);

    /** From now on a timer may cancel the account's orders in the pair. Record it before the timer is set. */
    void timerStarted(long account, int pair);

    /** One of those timers has stopped, and every event that it caused has been recorded. */
    void timerStopped(long account, int pair);

    /** The account's client has been silent for longer than its timer, and every event so far has been recorded. */
    void timerLapsed(long account, int pair);

    /** In place of {@link #done}, for an order that the venue took off its book. */
    void removed(long account, long id, int pair, long pairSeq, Outcome outcome, Removal cause);

    void refused(long account, long id, int pair);

    void rejected(long account, long id, int pair, Rejection reason);

    /** {@code pairSeq} is 0 when the report lacks it. */
    void accepted(long account, long id, int pair, long pairSeq, long locked);

    /** {@code id} is the order's, also when a replace caused the report. */
    void resting(long account, long id, int pair, long pairSeq, Side side, long price, long quantity);

    void fill(
            long account,
            long id,
            int pair,
            long pairSeq,
            Side side,
            long price,
            long quantity,
            long tradeSeq,
            Liquidity liquidity,
            long fee);

    /** An order's {@code done} has the order's id; a cancel's or replace's own has its own. */
    void done(long account, long id, int pair, long pairSeq, Outcome outcome);

    /** Starts a balance read. Returns this instance's token for it; the read must end as answered or failed. */
    long readStarted();

    /** One row of the answer. Record the rows, then {@link #readAnswered}. */
    void readBalance(long token, int asset, long total, long available, long locked);

    /** With {@code allAssets}, an asset that had no row counts as zero; otherwise it is not checked. */
    void readAnswered(long token, long account, boolean allAssets);

    /** The read was refused or given up. */
    void readFailed(long token);
}
