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
 * Begins, suspends and ends auctions. It acts only ahead of a request or a {@link Prompt} for the pair, so funds always has
 * something to wait for. An uncross that outlasts its entry keeps that waiting, and so all the shard's later input.
 *
 * <p>Each step returns false if the entry is full first. The same call is then the first thing in the next entry.
 */
final class Auctions {
    // Of the uncross that is under way.
    private static final int STAGE = 0;
    private static final int START_MICROS = 1;
    private static final int PRICE = 2;
    private static final int PAIR = 3;

    private static final int NOT_BEGUN = 0;
    private static final int PRICING = 1;
    private static final int TRADING = 2;

    /** Comes between pricing and trading. */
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

    /** If so, no order may expire, since that was judged at the start. */
    boolean isUncrossing() {
        return progress.get(STAGE) != NOT_BEGUN;
    }

    /** When the uncross began that is under way, or zero. */
    long uncrossMicros() {
        return isUncrossing() ? progress.get(START_MICROS) : 0;
    }

    /** Whether the pair is amid the trades of an uncross, at {@link #price}. */
    boolean hasReportedUncross(int pair) {
        return progress.get(STAGE) == TRADING && progress.get(PAIR) == pair;
    }

    long price() {
        return progress.get(PRICE);
    }

    boolean prepareFor(Request request) {
        Pair pair = pairs.get(request.pair);
        if (!phases.collects(pair.id()) && pair.state() != PairState.AUCTION) {
            return true;
        }
        // An order that joins may meet any of its account's, however deep in the book.
        return follow(pair, false) && (request.cancels() || !phases.collects(pair.id()) || expiries.endAllDue());
    }

    boolean take(Prompt prompt) {
        // The stops that follow an uncross may trip the breaker again, and the same prompt must not end that pause too.
        if (prompt.endsPause() && rules.endPausesInHalts() && !cascade.isUnderWay()) {
            phases.endPause(prompt.pair());
        }
        if (!(cascade.isUnderWay() ? cascade.run() : follow(pairs.get(prompt.pair()), prompt.endsPause()))) {
            return false;
        }
        if (prompt.referenceTicks() != 0) {
            limits.setReference(prompt.pair(), prompt.referenceTicks());
            phases.reportReference(prompt.pair(), prompt.referenceTicks());
        }
        return true;
    }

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

    /** Finds a price at which no order overflows, and announces it. */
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
