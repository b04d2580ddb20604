package kestrel.matching;

import kestrel.protocol.Pair;
import kestrel.protocol.PairState;
import kestrel.protocol.Phase;
import kestrel.protocol.Prompt;
import kestrel.protocol.Request;
import kestrel.protocol.market.Indication;
import kestrel.state.LongArray;
import kestrel.state.Memory;
import kestrel.state.PairRegistry;
import kestrel.state.Rules;

/**
 * Moves a shard's pairs into and out of auctions. In an auction a book collects orders without trading them. It ends
 * with an <em>uncross</em>, which trades all the orders that cross at one price.
 *
 * <p>Nothing here happens by itself. A pair's {@link Phase} is brought up to date just before its next request, or when
 * funds sends a {@link Prompt} for it. So every uncross belongs to some input that funds knows to be unanswered, and a
 * read of balances can wait for its trades.
 *
 * <p>An uncross goes through these steps:
 *
 * <ol>
 *   <li>Orders whose expiry time has come are ended.
 *   <li>{@link PriceSearch} finds the price that trades the most.
 *   <li>{@link UncrossOverflows} ends an order whose fills would be worth more than 63 bits hold. If there is one, the
 *       price is sought again.
 *   <li>The price is announced, and {@link Uncross} makes the trades.
 *   <li>The pair reopens, and {@link Cascade} enters the stops that the trades triggered.
 * </ol>
 *
 * <p>One entry of the shard's log holds only so much work (see {@link WorkBudget}), and an uncross can need many
 * entries. So each method that does such work returns false if the entry fills up first. The caller then makes the same
 * call at the start of the next entry, and all the shard's later input waits meanwhile.
 */
final class Auctions {
    // The fields of progress, which describe the uncross that is under way.
    private static final int STAGE = 0;
    private static final int START_MICROS = 1;
    private static final int PRICE = 2;
    private static final int PAIR = 3;

    // The values of the field STAGE.
    private static final int NOT_BEGUN = 0;
    private static final int PRICING = 1;
    private static final int TRADING = 2;

    /** The check for overflows. It comes between pricing and trading, whatever the numbers suggest. */
    private static final int CHECKING = 3;

    private final Rules rules;
    private final PairRegistry pairs;
    private final Phases phases;
    private final PriceLimits limits;
    private final Breakers breakers;
    private final Overlap overlap;
    private final Expiries expiries;
    private final PriceSearch search;
    private final UncrossOverflows overflows;
    private final Uncross uncross;
    private final Cascade cascade;
    private final WorkBudget budget;

    /** Kept in the shard's paged memory, so that a snapshot between two entries has it. */
    private final LongArray progress;

    private long nowMicros;

    Auctions(
            Memory memory,
            Rules rules,
            PairRegistry pairs,
            Phases phases,
            PriceLimits limits,
            Breakers breakers,
            Overlap overlap,
            Expiries expiries,
            PriceSearch search,
            UncrossOverflows overflows,
            Uncross uncross,
            Cascade cascade,
            WorkBudget budget) {
        this.rules = rules;
        this.pairs = pairs;
        this.phases = phases;
        this.limits = limits;
        this.breakers = breakers;
        this.overlap = overlap;
        this.expiries = expiries;
        this.search = search;
        this.overflows = overflows;
        this.uncross = uncross;
        this.cascade = cascade;
        this.budget = budget;
        progress = memory.newArray();
    }

    void setTime(long micros) {
        nowMicros = micros;
    }

    /**
     * Whether an uncross has begun and not ended. No order may expire meanwhile, since its price counts on the book as
     * it was.
     */
    boolean isUncrossing() {
        return progress.get(STAGE) != NOT_BEGUN;
    }

    /** When the uncross that is under way began, or zero if there is none. */
    long uncrossMicros() {
        return isUncrossing() ? progress.get(START_MICROS) : 0;
    }

    /** Whether the pair's uncross has announced its {@link #price}, and has yet to finish its trades. */
    boolean hasReportedUncross(int pair) {
        return progress.get(STAGE) == TRADING && progress.get(PAIR) == pair;
    }

    long price() {
        return progress.get(PRICE);
    }

    /** Brings the phase of the request's pair up to date. Returns true once the request may be matched. */
    boolean prepareFor(Request request) {
        Pair pair = pairs.get(request.pair);
        if (!phases.collects(pair.id()) && pair.state() != PairState.AUCTION) {
            return true;
        }
        // In an auction, the self-trade rule holds a new order against all of its account's, however deep they lie.
        // So those that have expired must leave the book first.
        return follow(pair, false) && (request.cancels() || !phases.collects(pair.id()) || expiries.endAllDue());
    }

    /**
     * Brings the prompt's pair up to date, and sets any reference price that it has. Returns true once that is done.
     */
    boolean take(Prompt prompt) {
        // The stops that follow an uncross may trip the breaker again, and the same prompt must not end that pause too.
        if (prompt.endsPause() && rules.endPausesInHalts() && !cascade.isUnderWay()) {
            phases.endPause(prompt.pair());
        }
        if (!(cascade.isUnderWay()
                ? cascade.run()
                : follow(pairs.get(prompt.pair()), prompt.endsPause()) && cascade.enterRested(prompt.pair()))) {
            return false;
        }
        if (prompt.referenceTicks() != 0) {
            limits.setReference(prompt.pair(), prompt.referenceTicks());
            phases.reportReference(prompt.pair(), prompt.referenceTicks());
        }
        return true;
    }

    /**
     * Moves the book to the phase that the pair's state and its breaker's pause call for. The way back to continuous
     * trading is an uncross.
     */
    private boolean follow(Pair pair, boolean endsPause) {
        Phase phase = phases.of(pair.id());
        Phase next = phase.next(pair.state(), endsPause || nowMicros >= phases.pauseEndMicros(pair.id()));
        if (next != phase && next.collects()) {
            phases.collect(pair.id(), next);
        } else if (next != phase) {
            return uncross(pair);
        }
        return true;
    }

    /** Begins an uncross, or goes on with the one under way. A price of zero means that nothing crosses. */
    private boolean uncross(Pair pair) {
        if (progress.get(STAGE) == NOT_BEGUN) {
            if (!expiries.endAllDue()) {
                return false;
            }
            search.start(pair.id());
            progress.set(PAIR, pair.id());
            progress.set(START_MICROS, nowMicros);
            progress.set(STAGE, PRICING);
        }
        if (progress.get(STAGE) != TRADING && !fixTerms(pair)) {
            return false;
        }
        long price = progress.get(PRICE);
        if (price != 0 && !uncross.trade(pair, price, progress.get(START_MICROS))) {
            return false;
        }
        if (price != 0 && rules.endAtOverflow()) {
            overflows.endIfFull(pair.id());
        }
        reopen(pair, price);
        return cascade.followUncross(pair.id(), price);
    }

    /**
     * Settles on the uncross's price and volume, and announces them. Each order that would overflow changes the book as
     * it ends, so the search then starts again.
     */
    private boolean fixTerms(Pair pair) {
        while (progress.get(STAGE) == CHECKING || findPrice(pair)) {
            Indication terms = search.result(limits.reference(pair.id()));
            switch (rules.endAtOverflow() ? overflows.check(terms.price()) : UncrossOverflows.Finding.ALL_FIT) {
                case ALL_FIT -> {
                    phases.reportUncross(pair.id(), terms);
                    if (rules.uncrossQuickly()) {
                        overlap.abandon(pair.id());
                    }
                    progress.set(PRICE, terms.price());
                    progress.set(STAGE, TRADING);
                    return true;
                }
                case ENDED_ONE -> {
                    search.start(pair.id());
                    progress.set(STAGE, PRICING);
                }
                case ENTRY_FULL -> {
                    return false;
                }
            }
        }
        return false;
    }

    /** Runs the search for the price to its end, and then starts the check for overflows. */
    private boolean findPrice(Pair pair) {
        while (search.step()) {
            budget.spend(WorkBudget.REQUEST);
            if (budget.isSpent()) {
                return false;
            }
        }
        if (rules.endAtOverflow()) {
            overflows.start(pair.id(), search.result(0).volume());
        }
        progress.set(STAGE, CHECKING);
        return true;
    }

    /**
     * Returns the pair to continuous trading. The breaker's window starts afresh, with the uncross as its only trade.
     */
    private void reopen(Pair pair, long price) {
        breakers.clear(pair);
        if (price != 0) {
            limits.onTrade(pair.id(), price);
            if (pair.protection().breaker().isOn()) {
                breakers.onTrade(pair, price, progress.get(START_MICROS));
            }
        }
        overlap.clear(pair.id());
        phases.reopen(pair.id());
        progress.set(STAGE, NOT_BEGUN);
    }
}
