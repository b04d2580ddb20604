package kestrel.matching;

import static kestrel.state.RecordTable.NONE;

import java.util.Arrays;
import kestrel.protocol.Ladder;
import kestrel.protocol.LadderChange;
import kestrel.protocol.LadderChange.Cause;
import kestrel.protocol.LevelList;
import kestrel.protocol.OrderField;
import kestrel.protocol.Outcome;
import kestrel.protocol.Pair;
import kestrel.protocol.PublicIds;
import kestrel.protocol.Quotes;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.state.PairRegistry;
import kestrel.state.Rules;
import org.jspecify.annotations.Nullable;

/**
 * Changes accounts' ladders on the books. Each method returns the record of what it did, which lasts until the next call.
 *
 * <p>A quote first gathers all of a side's money in that record's release, and each level that stands takes its lock back out.
 */
final class Quoting {
    private static final Side[] SIDES = Side.values();
    private static final int TRAITS = Traits.LEVEL | Traits.POST_ONLY;

    private final PairRegistry pairs;
    private final Books books;
    private final PlaceNames publicIds;
    private final QuotedLevels levels;
    private final RestingOrder resting;
    private final PriceLimits limits;
    private final Phases phases;
    private final Overlap overlap;
    private final Rules rules;
    private final WorkBudget budget;
    private final LadderChange change = new LadderChange();

    // By side, for the quote at hand: the order that each of its levels keeps, if any, and a bit for each of their
    // seats.
    private final int[][] kept = new int[SIDES.length][Ladder.MAX_LEVELS];
    private final int[] seats = new int[SIDES.length];
    /** By side, the orders of levels that it has ended. New levels take them over, which spares both a visit to the hash table. */
    private final int[][] spare = new int[SIDES.length][Ladder.MAX_LEVELS];

    private final int[] spareCount = new int[SIDES.length];

    // What its new levels get. Those that it keeps keep their own.
    private int traits;
    private long rates;
    private long firm;
    /** How many of its levels stand so far. */
    private int placed;

    Quoting(
            PairRegistry pairs,
            Books books,
            PlaceNames publicIds,
            QuotedLevels levels,
            RestingOrder resting,
            PriceLimits limits,
            Phases phases,
            Overlap overlap,
            Rules rules,
            WorkBudget budget) {
        this.rules = rules;
        this.pairs = pairs;
        this.books = books;
        this.publicIds = publicIds;
        this.resting = resting.another();
        this.limits = limits;
        this.phases = phases;
        this.overlap = overlap;
        this.budget = budget;
        this.levels = levels;
    }

    boolean hasLevels(long account, int pair) {
        return levels.find(account, pair) != NONE;
    }

    /** Goes before {@link #place}. Returns false if the entry is full first. See {@link Overlap#extend}. */
    boolean prepareFor(int pair, Ladder asked, boolean goesOn) {
        for (Side side : SIDES) {
            if (asked.count(side) > 0
                    && phases.collects(pair)
                    && !overlap.extend(pair, side.opposite(), asked.price(side, 0), goesOn)) {
                return false;
            }
        }
        return true;
    }

    LadderChange place(Pair pair, Request quote, Ladder asked) {
        start(Cause.QUOTE, quote.account, pair);
        traits = TRAITS | Traits.ofTerms(quote);
        rates = quote.get(OrderField.FEE_RATES);
        firm = quote.get(OrderField.FIRM);
        placed = 0;
        int owner = levels.open(quote.account, pair.id());
        levels.noteQuote(owner, Quotes.number(quote));
        for (Side side : SIDES) {
            change.release(side, Quotes.locked(quote, side));
            removeUnwanted(pair, owner, side, asked, Outcome.CANCELLED);
        }
        for (Side side : SIDES) {
            placeSide(pair, owner, side, quote, asked);
        }
        levels.closeIfEmpty(owner);
        return change;
    }

    LadderChange pull(Cause cause, long account, Pair pair) {
        return pull(cause, account, pair, Outcome.CANCELLED);
    }

    LadderChange pull(Cause cause, long account, Pair pair, Outcome outcome) {
        start(cause, account, pair);
        int owner = levels.find(account, pair.id());
        if (owner != NONE) {
            for (Side side : SIDES) {
                removeUnwanted(pair, owner, side, Ladder.EMPTY, outcome);
                levels.link(owner, side, NONE, NONE);
            }
            levels.closeIfEmpty(owner);
        }
        return change;
    }

    /** Ends one level, and leaves the others. */
    LadderChange end(Cause cause, Pair pair, int order, Outcome outcome) {
        RestingOrder level = resting.read(order);
        start(cause, level.account, pair).release(level.side(), level.lock(pair));
        list(change.ended, level, outcome);
        level.discard();
        return listStanding();
    }

    /** Changes nothing. */
    LadderChange describe(Cause cause, long account, Pair pair) {
        start(cause, account, pair);
        return listStanding();
    }

    private LadderChange start(Cause cause, long account, Pair pair) {
        return change.start(cause, account, pair.id(), pairs.lastPairSeq(pair.id()));
    }

    /** Leaves the side's list to be linked anew. */
    private void removeUnwanted(Pair pair, int owner, Side side, Ladder asked, Outcome outcome) {
        int count = asked.count(side);
        int[] keeps = kept[side.ordinal()];
        Arrays.fill(keeps, 0, count, NONE);
        seats[side.ordinal()] = 0;
        int index = 0;
        for (int order = levels.first(owner, side); order != NONE; order = levels.next(order)) {
            long price = books.price(order);
            long open = books.open(order);
            change.release(side, pair.paid(side, price, open));
            while (index < count && Ladder.isBetter(side, asked.price(side, index), price)) {
                index++;
            }
            if (index < count && asked.price(side, index) == price && asked.lots(side, index) <= open) {
                keeps[index] = order;
            } else if (spareCount[side.ordinal()] < count && open == books.total(order)) {
                budget.spend(WorkBudget.LEVEL);
                change.ended.add(levels.quoteId(order), side, price, open, 0, 0, outcome);
                books.dequeue(order);
                spare[side.ordinal()][spareCount[side.ordinal()]++] = order;
            } else {
                drop(order, outcome);
                continue;
            }
            seats[side.ordinal()] |= 1 << QuotedLevels.seatOf(books.clientOrderId(order));
        }
    }

    private void placeSide(Pair pair, int owner, Side side, Request quote, Ladder asked) {
        int last = NONE;
        // Only under the rules before 0.7.0.
        boolean isShort = false;
        // What does not keep a level out keeps none out that is further from the other side.
        boolean isClear = false;
        for (int index = 0; index < asked.count(side); index++) {
            long price = asked.price(side, index);
            long lots = asked.lots(side, index);
            int order = kept[side.ordinal()][index];
            Outcome obstacle = null;
            if (order == NONE && !isClear) {
                obstacle = obstacle(pair, quote.account, side, price);
                isClear = obstacle == null;
            }
            long funded = lots;
            if (obstacle == null && (isShort || pair.paid(side, price, lots) > change.released(side))) {
                isShort = !rules.cutShortLevels();
                funded = isShort ? 0 : change.released(side) / pair.paid(side, price, 1);
                obstacle = funded == 0 ? Outcome.SHORT_LOCK : null;
            }
            if (obstacle == null) {
                change.release(side, -pair.paid(side, price, funded));
                order = order == NONE ? add(quote, side, price, funded) : keep(order, funded);
                if (funded < lots) {
                    change.standing.markCut();
                }
                levels.link(owner, side, last, order);
                last = order;
                placed++;
            } else if (order == NONE) {
                change.ended.add(quote.clientOrderId, side, price, lots, 0, 0, obstacle);
            } else {
                drop(order, obstacle);
            }
        }
        levels.link(owner, side, last, NONE);
        while (spareCount[side.ordinal()] > 0) {
            books.forget(takeSpare(side));
        }
        budget.spend(asked.count(side) * WorkBudget.LEVEL);
    }

    private @Nullable Outcome obstacle(Pair pair, long account, Side side, long price) {
        if (phases.collects(pair.id())) {
            return books.ownFront(account, firm, pair.id(), side.opposite(), price) != NONE ? Outcome.SELF_TRADE : null;
        } else if (books.front(pair.id(), side.opposite(), price) != NONE) {
            return Outcome.WOULD_CROSS;
        }
        return PriceLimits.isBeyond(side, price, limits.collar(pair, side)) ? Outcome.PRICE_COLLAR : null;
    }

    private int add(Request quote, Side side, long price, long lots) {
        int order;
        if (spareCount[side.ordinal()] > 0) {
            order = takeSpare(side);
            books.enqueue(order, quote.pair, side, price, lots, lots, traits);
        } else {
            int seat = Integer.numberOfTrailingZeros(~seats[side.ordinal()]);
            seats[side.ordinal()] |= 1 << seat;
            order = books.add(
                    quote.account,
                    QuotedLevels.key(quote.pair, side, seat),
                    quote.pair,
                    side,
                    price,
                    lots,
                    lots,
                    traits);
        }
        books.setTerms(order, traits, rates, firm);
        levels.name(order, quote.clientOrderId);
        long usualId = PublicIds.ofLevel(change.pairSeq, placed);
        long publicId = publicIds.ofNewPlace(pairs.get(quote.pair), change.pairSeq, usualId);
        publicIds.set(order, publicId);
        if (phases.collects(quote.pair)) {
            overlap.onJoined(order);
        }
        change.standing.add(quote.clientOrderId, side, price, lots, 0, 0, null, publicId == usualId ? 0 : publicId);
        return order;
    }

    private int takeSpare(Side side) {
        return spare[side.ordinal()][--spareCount[side.ordinal()]];
    }

    private int keep(int order, long lots) {
        if (lots < books.open(order)) {
            books.shrink(order, books.open(order) - lots);
        }
        list(change.standing, resting.read(order), null);
        return order;
    }

    private void drop(int order, Outcome outcome) {
        budget.spend(WorkBudget.LEVEL);
        RestingOrder level = resting.read(order);
        list(change.ended, level, outcome);
        level.remove();
    }

    private LadderChange listStanding() {
        int owner = levels.find(change.account, change.pair);
        for (Side side : SIDES) {
            for (int order = levels.first(owner, side); order != NONE; order = levels.next(order)) {
                budget.spend(WorkBudget.LEVEL);
                list(change.standing, resting.read(order), null);
            }
        }
        return change;
    }

    private void list(LevelList into, RestingOrder level, @Nullable Outcome outcome) {
        long filled = level.total - level.open;
        long value = filled == 0 ? 0 : level.describe().filledValue();
        into.add(
                level.id(),
                level.side(),
                level.price,
                level.total,
                filled,
                value,
                outcome,
                outcome == null ? publicIds.of(level.slot) : 0);
    }
}
