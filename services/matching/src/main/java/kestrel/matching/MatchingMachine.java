package kestrel.matching;

import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.LadderChange;
import kestrel.protocol.Pair;
import kestrel.protocol.Phase;
import kestrel.protocol.Request;
import kestrel.protocol.ResultWriter;
import kestrel.protocol.Rulebook;
import kestrel.protocol.Side;
import kestrel.protocol.SliceReader;
import kestrel.protocol.Stamp;
import kestrel.protocol.TradeExtract;
import kestrel.state.BookPlaces;
import kestrel.state.BookUse;
import kestrel.state.DerivedMachine;
import kestrel.state.Invariant;
import kestrel.state.Lookahead;
import kestrel.state.Memory;
import kestrel.state.PairRegistry;
import kestrel.state.RecordTable;
import kestrel.state.Rules;
import org.jspecify.annotations.Nullable;

/**
 * One matching shard: turns its slices of the funds log into results. What does not fit one entry's {@link WorkBudget} is
 * put off to the next slice, which funds sends when it has taken that entry.
 */
public final class MatchingMachine implements DerivedMachine {
    private static final int FINISHED = -1;

    private final SliceReader slice = new SliceReader();
    private final ResultWriter results = new ResultWriter();
    private final HeldInput held = new HeldInput();
    private final DeferredInput deferred = new DeferredInput();
    private final Memory memory;
    private final Rules rules;
    private final PairRegistry pairs;
    private final Books books;
    private final Extras extras;
    final PlaceNames publicIds;
    private final QuotedLevels quoted;
    private final WorkBudget budget;
    private final Matcher matcher;
    private final Taker taker;
    private final MakerProtection protection;
    private final Expiries expiries;
    private final WaitingStops waiting;
    private final CascadeShares shares;
    private final Cascade cascade;
    private final PriceLimits limits;
    private final Breakers breakers;
    private final Phases phases;
    private final Auctions auctions;
    private final StrandedOrders stranded;
    private final Relisting relisting;
    private final Prefetch prefetch;
    private final Request[] group =
            Stream.generate(Request::new).limit(Lookahead.GROUP).toArray(Request[]::new);

    /** Where in the slice each of the group starts, and where the last ends. */
    private final int[] groupOffsets = new int[Lookahead.GROUP + 1];

    public MatchingMachine(Memory memory) {
        this(memory, WorkBudget.TRADES_PER_ENTRY);
    }

    /** Every copy of a shard must be given the same number, for all of its life. */
    public MatchingMachine(Memory memory, int tradesPerEntry) {
        this.memory = memory;
        rules = new Rules(memory);
        pairs = new PairRegistry(memory);
        books = new Books(memory, rules);
        budget = new WorkBudget(rules, tradesPerEntry);
        extras = new Extras(memory, rules);
        limits = new PriceLimits(memory, pairs, rules);
        Memory added = memory.addedIn(Rulebook.V0_6);
        breakers = new Breakers(added, limits, rules);
        phases = new Phases(added, pairs, results);
        Overlap overlap = new Overlap(added, books, budget);
        quoted = new QuotedLevels(memory, rules);
        RestingOrder resting = new RestingOrder(books, extras, quoted);
        Memory latest = memory.addedIn(Rulebook.V0_7);
        publicIds = new PlaceNames(latest, rules);
        Quoting quoting = new Quoting(pairs, books, publicIds, quoted, resting, limits, phases, overlap, rules, budget);
        protection = new MakerProtection(added, rules, pairs, quoting, budget, results);
        waiting = extras.waiting;
        StopOrders stops = new StopOrders(pairs, waiting, limits, results);
        taker = new Taker(
                pairs,
                books,
                extras,
                quoting,
                protection,
                stops,
                new FailedFokBudget(latest),
                publicIds,
                limits,
                breakers,
                phases,
                overlap,
                rules,
                budget,
                results,
                resting);
        matcher = new Matcher(
                pairs, books, extras, taker, quoting, protection, stops, publicIds, phases, rules, results, resting);
        expiries = new Expiries(pairs, books, extras, resting, matcher, rules, budget);
        shares = new CascadeShares(memory.addedIn(Rulebook.V0_8), rules);
        cascade = new Cascade(
                pairs, waiting, books, resting, stops, matcher, expiries, limits, phases, shares, budget, results);
        PriceSearch search = new PriceSearch(added, books.levels());
        Uncross uncross =
                new Uncross(pairs, books, resting, protection, publicIds, budget, results, taker.forSettlement);
        UncrossOverflows overflows = new UncrossOverflows(latest, books, resting, matcher, budget);
        auctions = new Auctions(
                added, rules, pairs, phases, limits, breakers, overlap, expiries, search, overflows, uncross, cascade,
                budget);
        stranded = new StrandedOrders(latest, books, waiting, matcher, budget);
        relisting = new Relisting(pairs, books, waiting, matcher, budget, phases, limits, breakers);
        prefetch = new Prefetch(books, extras);
    }

    @Override
    public void apply(int source, long stamp, Decoder in, Encoder out) {
        results.wrap(out).referToNames(rules.referToNames());
        if (!rules.markLateResults()) {
            beginRulesEarly(in);
        }
        boolean late = !deferred.isEmpty() && rules.markLateResults();
        if (late) {
            results.late();
        }
        int headBytes = out.size();
        taker.forSettlement.clear(late);
        budget.startEntry();
        matcher.setTime(Stamp.micros(stamp));
        breakers.setTime(Stamp.micros(stamp));
        auctions.setTime(Stamp.micros(stamp));
        expiries.startEntry(Stamp.micros(stamp));
        shares.startEntry(Stamp.micros(stamp));
        if (held.holds(stamp)) {
            held.add(stamp, in, this::take);
        } else {
            if (deferred.isEmpty()) {
                results.follow(in);
            }
            take(in);
        }
        // An auction can fill an entry's budget with no event, and still needs the next stamp.
        if (out.size() == headBytes && !budget.isSpent()) {
            out.clear();
        } else if (!deferred.isEmpty()) {
            results.putOff(matcher.isAmidEvents());
        }
    }

    /** Settlement expects the marks from this stamp on, however much earlier input is still waiting here. */
    private void beginRulesEarly(Decoder in) {
        Rulebook named = slice.wrap(new Decoder().wrap(in.array(), in.offset(), in.remaining()))
                .rules();
        if (named.compareTo(Rulebook.V0_5) >= 0) {
            rules.begin(named);
        }
    }

    @Override
    public TradeExtract lastTrades() {
        return taker.forSettlement;
    }

    @Override
    public long lastCost() {
        return budget.spent();
    }

    @Override
    public void setAside(List<Long> fromStamps) {
        held.setAside(fromStamps);
    }

    private void take(Decoder in) {
        int start = in.offset();
        int end = start + in.remaining();
        boolean behind = !deferred.isEmpty();
        int stop = behind ? 0 : match(slice.wrap(in), 0);
        if (stop != FINISHED) {
            deferred.add(Arrays.copyOfRange(in.array(), start, end));
        }
        if (behind) {
            catchUp();
        } else if (stop != FINISHED) {
            deferred.stopAt(stop);
        }
    }

    private void catchUp() {
        while (!deferred.isEmpty() && !budget.isSpent()) {
            int stop = match(slice, deferred.open(slice));
            if (stop == FINISHED) {
                deferred.finishFirst();
            } else {
                deferred.stopAt(stop);
            }
        }
    }

    /** Goes through the rest of a slice, and returns the number of the record for which the entry has no room. */
    private int match(SliceReader rest, int firstRecord) {
        rules.begin(rest.rules());
        int record = firstRecord;
        while (rest.hasNext()) {
            if (rest.isAtRequest()) {
                // Only ahead of a request, so that an entry with events always has something that funds waits for.
                boolean expiredLeft = matcher.isCutShort() || auctions.isUncrossing() || expiries.endDue();
                for (int i = 0, count = readGroup(); i < count; i++, record++) {
                    if (!process(i, expiredLeft)) {
                        return record;
                    }
                }
            } else if (takeOther()) {
                record++;
            } else {
                return record;
            }
        }
        return FINISHED;
    }

    /** Returns whether the request is done. */
    private boolean process(int index, boolean expiredLeft) {
        Request request = group[index];
        matcher.setLate(slice.isLateFor(request.account, request.pair));
        if (cascade.isUnderWay()) {
            boolean hasHadEvents = cascade.followsRequest();
            if (!cascade.run() || hasHadEvents) {
                return !cascade.isUnderWay();
            }
        }
        if (matcher.isCutShort()) {
            matcher.resume(request);
        } else if (budget.isSpent()
                || !auctions.prepareFor(request)
                || (expiredLeft && expiries.endDue() && !expiries.clearWayFor(request))) {
            return false;
        } else {
            results.nextIsAt(groupOffsets[index], groupOffsets[index + 1]);
            matcher.process(request, prefetch.likelyTarget(index));
            budget.spend(WorkBudget.REQUEST);
        }
        return !matcher.isCutShort() && cascade.follow(request);
    }

    @Override
    public void save(Encoder out) {
        pairs.save(out);
        held.save(out);
        if (rules.boundWork()) {
            deferred.save(out);
            matcher.save(out);
        }
        if (rules.takeQuotes()) {
            protection.save(out);
        }
        if (rules.takeStops()) {
            cascade.save(out);
        }
    }

    @Override
    public void load(Decoder in) {
        pairs.load(in);
        held.load(in);
        if (rules.boundWork()) {
            deferred.load(in);
            matcher.load(in);
        }
        if (rules.takeQuotes()) {
            protection.load(in);
        }
        if (rules.takeStops()) {
            cascade.load(in);
        }
    }

    public List<Pair> pairs() {
        return pairs.all();
    }

    public long lastPairSeq(int pair) {
        return pairs.lastPairSeq(pair);
    }

    public long lastTradeSeq(int pair) {
        return pairs.lastTradeSeq(pair);
    }

    /** As the log has it so far: an uncross is reported before its trades. */
    public Phase phase(int pair) {
        return auctions.hasReportedUncross(pair) ? Phase.CONTINUOUS : phases.of(pair);
    }

    /** The time that the rest of an unfinished uncross's trades will bear, or zero. */
    public long uncrossMicros() {
        return auctions.uncrossMicros();
    }

    /** Zero unless the breaker has paused the pair. */
    public long pauseEndMicros(int pair) {
        return phase(pair) == Phase.BREAKER ? phases.pauseEndMicros(pair) : 0;
    }

    /** Zero if the pair has none. */
    public long referencePrice(int pair) {
        return auctions.hasReportedUncross(pair) ? auctions.price() : limits.reference(pair);
    }

    public int openOrders() {
        return books.size() + waiting.offBook();
    }

    /** Null unless the order rests or waits. */
    public @Nullable OpenOrder order(long account, long clientOrderId) {
        int order = books.find(account, clientOrderId);
        int stop = waiting.find(account, clientOrderId);
        return order != RecordTable.NONE ? describe(order) : stop != RecordTable.NONE ? describeStop(stop) : null;
    }

    /** Null unless the account's ladder on the pair has such a level. */
    public @Nullable OpenOrder level(long account, int pair, Side side, long price) {
        for (int order = quoted.first(quoted.find(account, pair), side);
                order != RecordTable.NONE;
                order = quoted.next(order)) {
            if (books.price(order) == price) {
                return describe(order);
            }
        }
        return null;
    }

    /** The pulls whose levels have left the books, but that the log does not have yet. */
    public void forEachUnreportedPull(Consumer<LadderChange> action) {
        protection.forEachUnreported(action);
    }

    /** In no particular order. */
    public void forEachOrder(Consumer<OpenOrder> action) {
        books.forEach(order -> action.accept(describe(order)));
        IntStream.rangeClosed(1, waiting.places())
                .filter(stop -> waiting.inUse(stop) && !waiting.isOco(stop))
                .mapToObj(this::describeStop)
                .forEach(action);
    }

    /** Told of a request that the shard has been given and has yet to finish. */
    @FunctionalInterface
    public interface BacklogVisitor {
        /** The lock is the request's own or, if it has begun, what its order still has. */
        void visit(Request request, boolean begun, long locked);
    }

    public void forEachUnfinished(BacklogVisitor visitor) {
        Request stop = cascade.cutShort();
        if (stop != null) {
            visitor.visit(stop, true, matcher.lockedUnits());
        }
        boolean[] begun = {matcher.isCutShort() && stop == null};
        deferred.forEachRequest(cascade.followsRequest() ? 1 : 0, request -> {
            // A quote is cut short only before it has changed anything.
            begun[0] &= request.isPriced();
            visitor.visit(request, begun[0], begun[0] ? matcher.lockedUnits() : request.locked);
            begun[0] = false;
        });
    }

    @Override
    public BookUse orderPlaces() {
        return new BookUse(
                new BookPlaces(Math.max(books.places(), (long) BookPlaces.OF_STOP * waiting.places()), extras.places()),
                new BookPlaces(books.size() + (long) BookPlaces.OF_STOP * waiting.size(), extras.size()));
    }

    /** Reads one of the {@link #books}' orders. */
    RestingOrder resting(int slot) {
        return new RestingOrder(books, extras, quoted).read(slot);
    }

    Books books() {
        return books;
    }

    /** Returns whether the record is done. */
    private boolean takeOther() {
        switch (slice.next()) {
            case TRANSFER -> throw Invariant.broken("a shard gets no transfers");
            case PAIR -> {
                list(slice.pair());
                return !slice.pair().state().hasEnded() || relisting.end(slice.pair());
            }
            case PROMPT -> {
                if (budget.isSpent() || !auctions.take(slice.prompt())) {
                    return false;
                }
                results.answerPrompt();
            }
            case VALUE_LIMIT -> {
                saltIfEmpty();
                return !budget.isSpent() && protection.take(slice.valueLimit());
            }
            case NUMBERED_LIMIT -> {
                return !budget.isSpent() && protection.tripIfStillSet(slice.valueLimit(), slice.limitNumber());
            }
            case END_EXPIRED -> {
                // Another comes in a moment, so no request waits for the rest.
                var _ = expiries.endDue();
            }
            case END_PAUSE -> {
                return !budget.isSpent() && auctions.take(slice.prompt());
            }
            case STOPGAP ->
                pairs.all().forEach(pair -> pairs.list(slice.stopgap().applyTo(pair)));
            case STRANDED -> {
                return stranded.end(slice.stranded());
            }
            default -> {}
        }
        return true;
    }

    private void saltIfEmpty() {
        if (pairs.isEmpty() && !protection.hasValueLimits()) {
            memory.salt(slice.salt());
        }
    }

    private void list(Pair pair) {
        saltIfEmpty();
        boolean isNew = !pairs.has(pair.id());
        if (!isNew) {
            breakers.onChanging(pairs.get(pair.id()), pair.protection().breaker());
        }
        pairs.list(pair);
        if (isNew) {
            relisting.begin(pair);
        }
    }

    private int readGroup() {
        groupOffsets[0] = slice.offset();
        int count = 0;
        while (count < group.length && slice.isAtRequest()) {
            Request request = group[count++];
            slice.next(request);
            groupOffsets[count] = slice.offset();
            prefetch.add(request, count - 1);
        }
        prefetch.fetch();
        return count;
    }

    private OpenOrder describeStop(int stop) {
        return OpenOrder.waiting(waiting.read(stop, new Request()));
    }

    private OpenOrder describe(int slot) {
        RestingOrder order = resting(slot);
        return new OpenOrder(
                order.account,
                order.id(),
                order.pair,
                order.side(),
                order.price,
                order.total,
                order.open,
                order.isLevel(),
                order.conditions(),
                order.lock(pairs.get(order.pair)));
    }
}
