package kestrel.matching;

import static kestrel.state.RecordTable.NONE;

import kestrel.protocol.Outcome;
import kestrel.protocol.Pair;
import kestrel.protocol.PairState;
import kestrel.protocol.PhaseChange.Kind;
import kestrel.protocol.Quotes;
import kestrel.protocol.Removal;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.state.PairRegistry;

/**
 * Empties the book of a pair that has ended, and hands its prices on to its next listing. The shard does that by itself, so it waits
 * for no funds partition, and no order of one that has yet to hear can trade.
 */
final class Relisting {
    private final PairRegistry pairs;
    private final Books books;
    private final WaitingStops waiting;
    private final Matcher matcher;
    private final WorkBudget budget;
    private final Phases phases;
    private final PriceLimits limits;
    private final Breakers breakers;
    private final Request removal = new Request();

    Relisting(
            PairRegistry pairs,
            Books books,
            WaitingStops waiting,
            Matcher matcher,
            WorkBudget budget,
            Phases phases,
            PriceLimits limits,
            Breakers breakers) {
        this.pairs = pairs;
        this.books = books;
        this.waiting = waiting;
        this.matcher = matcher;
        this.budget = budget;
        this.phases = phases;
        this.limits = limits;
        this.breakers = breakers;
    }

    /** Of an order or a quote that comes after its pair has ended. */
    static Outcome outcomeOn(Pair ended) {
        return ended.state() == PairState.RELISTED ? Outcome.PAIR_RELISTED : Outcome.PAIR_DELISTED;
    }

    /** For a pair whose new terms have ended it. Returns false if the entry is full first. The same call then starts the next. */
    boolean end(Pair pair) {
        boolean goesOn = pair.state() == PairState.RELISTED;
        while (chooseNext(pair.id(), goesOn ? Removal.PAIR_RELISTED : Removal.PAIR_DELISTED)) {
            if (budget.isSpent()) {
                return false;
            }
            budget.spend(WorkBudget.MAKER);
            matcher.process(removal, NONE);
        }
        breakers.onEnded(pair);
        phases.reopen(pair.id());
        if (!goesOn) {
            limits.forget(pair.id());
            phases.report(pair.id(), Kind.DELISTED, 0, 0);
        }
        return true;
    }

    /** For an id that has just been listed. */
    void begin(Pair pair) {
        if (pair.hasPredecessor()) {
            Pair earlier = pairs.all().stream()
                    .filter(other -> other.origin() == pair.origin() && other.id() < pair.id())
                    .toList()
                    .getLast();
            limits.handOver(earlier, pair);
            breakers.handOver(earlier, pair);
            phases.report(pair.id(), Kind.RELISTED, limits.reference(pair.id()), 0);
        }
    }

    /** Sets {@link #removal} for the bids, the asks and then the stops. Returns false once none is left. */
    private boolean chooseNext(int pair, Removal why) {
        int bid = books.first(pair, Side.BUY);
        int order = bid != NONE ? bid : books.first(pair, Side.SELL);
        int stop = order != NONE ? NONE : waiting.anyOf(pair);
        if (order != NONE) {
            long id = books.isLevel(order) ? Quotes.ladderId(pair) : books.clientOrderId(order);
            removal.remove(books.account(order), pair, id, why);
        } else if (stop != NONE) {
            removal.remove(waiting.account(stop), pair, waiting.clientOrderId(stop), why);
        }
        return order != NONE || stop != NONE;
    }
}
