package kestrel.matching;

import java.util.ArrayDeque;
import java.util.function.Consumer;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.LadderChange;
import kestrel.protocol.LadderChange.Cause;
import kestrel.protocol.OrderField;
import kestrel.protocol.Pair;
import kestrel.protocol.Request;
import kestrel.protocol.ResultWriter;
import kestrel.protocol.Rulebook;
import kestrel.protocol.Trade;
import kestrel.protocol.ValueLimit;
import kestrel.state.FillLimits;
import kestrel.state.LongArray;
import kestrel.state.Memory;
import kestrel.state.PairRegistry;
import kestrel.state.RecordTable;
import kestrel.state.Rules;

/**
 * Pulls a ladder once too much of it has filled. The levels leave the book at once, but the pull is logged after the request
 * that caused it, so that pair sequence numbers only ever rise in the log.
 */
final class MakerProtection {
    /** A pull counts as this many makers toward the piece of a request that fits an entry. */
    private static final int MAKERS_PER_PULL = 8;

    private final PairRegistry pairs;
    private final Quoting quoting;
    private final WorkBudget budget;
    private final ResultWriter results;
    private final Rules rules;
    /** By {@link #scopeInUnits}. One that was set before release 0.7.0 is by the pair's first id, and in the lots of that. */
    private final FillLimits byPair;
    /** In units, by quote asset. */
    private final FillLimits byValue;

    /** By account and asset, the number of the limit's setting. See {@link kestrel.protocol.LaneRecord#NUMBERED_LIMIT}. */
    private final RecordTable numbers;

    private final LongArray lastNumber;

    /** The pulls that have yet to be logged. One that has ended no level has yet to be made, too. */
    private final ArrayDeque<byte[]> unreported = new ArrayDeque<>();

    private final LadderChange queued = new LadderChange();
    private final Encoder bytes = new Encoder();

    MakerProtection(
            Memory memory, Rules rules, PairRegistry pairs, Quoting quoting, WorkBudget budget, ResultWriter results) {
        this.rules = rules;
        this.pairs = pairs;
        this.quoting = quoting;
        this.budget = budget;
        this.results = results;
        byPair = new FillLimits(memory);
        byValue = new FillLimits(memory);
        numbers = memory.addedIn(Rulebook.V0_8).newTable(1);
        lastNumber = memory.addedIn(Rulebook.V0_8).newArray();
    }

    /** One by value has come ahead of its request, to every shard. */
    void set(Pair pair, Request protect) {
        if (protect.get(OrderField.BY_VALUE) == 0) {
            long windowMillis = protect.get(OrderField.WINDOW_MILLIS);
            if (rules.protectInUnits()) {
                long units = pair.baseUnits(Math.min(protect.quantity, Long.MAX_VALUE / pair.lotUnits()));
                byPair.set(protect.account, pair.origin(), 0, 0);
                byPair.set(protect.account, scopeInUnits(pair), units, windowMillis);
            } else {
                byPair.set(protect.account, pair.id(), protect.quantity, windowMillis);
            }
            results.ladder(quoting.describe(Cause.PROTECT, protect.account, pair));
        }
    }

    boolean hasValueLimits() {
        return byValue.size() > 0;
    }

    /** Answers it. Returns false if the entry is full first. The same call is then the first thing in the next. */
    boolean take(ValueLimit limit) {
        if (limit.sets()) {
            byValue.set(limit.account(), limit.asset(), limit.units(), limit.windowMillis());
        }
        boolean isDone = limit.trips() ? trip(limit) : reportPulls();
        if (isDone) {
            results.answer(limit, limit.trips() || !rules.standInForAbsentPartitions() ? 0 : number(limit));
        }
        return isDone;
    }

    /** For a trip from another partition than the account's, which may come after the limit has been set again. Returns as {@link #take} does. */
    boolean tripIfStillSet(ValueLimit trip, long number) {
        return numbers.get(numbers.find(trip.account(), trip.asset()), 0) != number || trip(trip);
    }

    private boolean trip(ValueLimit limit) {
        if (byValue.trip(limit.account(), limit.asset())) {
            pullOthers(limit.account(), limit.asset(), Request.ALL_PAIRS);
        }
        return reportPulls();
    }

    private long number(ValueLimit setting) {
        long number = lastNumber.add(0, 1);
        int row = numbers.findOrInsert(setting.account(), setting.asset());
        numbers.set(row, 0, number);
        if (setting.units() == 0) {
            numbers.remove(row);
        }
        return number;
    }

    boolean hasTripped(long account, Pair pair) {
        return byPair.hasTripped(account, scopeInUnits(pair))
                || byPair.hasTripped(account, pair.origin())
                || byValue.hasTripped(account, pair.quote());
    }

    /**
     * Follows a fill of one of the account's levels.
     *
     * @param atOnce false for a {@code fok} and an uncross, which finish first
     */
    void onFill(long account, Pair pair, Trade trade, long micros, boolean atOnce) {
        long units = pair.baseUnits(trade.quantity);
        long firstLots = pair.hasPredecessor()
                ? Math.ceilDiv(units, pairs.get(pair.origin()).lotUnits())
                : trade.quantity;
        if (byPair.count(account, scopeInUnits(pair), units, micros)
                || byPair.count(account, pair.origin(), firstLots, micros)) {
            pull(Cause.TRIP, account, pair, atOnce);
        }
        if (byValue.count(account, pair.quote(), pair.cost(trade.price, trade.quantity), micros)) {
            pull(Cause.VALUE_TRIP, account, pair, atOnce);
            pullOthers(account, pair.quote(), pair.id());
        }
    }

    /** Returns false if the entry is full before every pull has been logged. */
    boolean reportPulls() {
        for (int count = 0; !unreported.isEmpty(); count++) {
            if (budget.isEnoughForOne(count * MAKERS_PER_PULL)) {
                return false;
            }
            budget.spend(MAKERS_PER_PULL * WorkBudget.MAKER);
            LadderChange pull = queued.read(Decoder.of(unreported.remove()));
            if (pull.ended.isEmpty()) {
                pull = quoting.pull(pull.cause, pull.account, pairs.get(pull.pair));
            }
            pull.pairSeq = pairs.nextPairSeq(pull.pair);
            results.ladder(pull);
        }
        return true;
    }

    void forEachUnreported(Consumer<LadderChange> action) {
        unreported.forEach(pull -> action.accept(new LadderChange().read(Decoder.of(pull))));
    }

    void save(Encoder out) {
        out.list(unreported, (pull, to) -> to.blob(pull));
    }

    void load(Decoder in) {
        unreported.addAll(in.list(Decoder::blob));
    }

    /** No other pair can trade before the pulls are logged. */
    private void pullOthers(long account, int asset, int pulledPair) {
        for (Pair pair : pairs.all()) {
            if (pair.quote() == asset && pair.id() != pulledPair && quoting.hasLevels(account, pair.id())) {
                pull(Cause.VALUE_TRIP, account, pair, false);
            }
        }
    }

    private void pull(Cause cause, long account, Pair pair, boolean atOnce) {
        LadderChange pull = atOnce ? quoting.pull(cause, account, pair) : queued.start(cause, account, pair.id(), 0);
        pull.write(bytes.clear());
        unreported.add(bytes.toArray());
    }

    /** It is the same for all of a pair's listings, and is no pair's id. */
    private static long scopeInUnits(Pair pair) {
        return ~pair.origin();
    }
}
