package kestrel.checker;

import kestrel.checker.accounts.Effect;
import org.jspecify.annotations.Nullable;

/** The trading rules for one listing of a pair: runs an accepted request, and says what must be reported and moved. */
final class Rules {
    final Book book = new Book();
    final Ladders ladders;
    final Stops stops;
    final QuoteRules quotes;
    final Pair pair;

    /** When an operator asked for this listing's end, or zero. The sweep waits there, since its orders may go at any moment. */
    long endAskedTick;

    private final Workspace workspace;
    private final Reports reports;
    private final Pulls pulls;
    private final Phases phases;
    private final RecentTrades recent;
    private final MakerProtection protection;
    private final Expectations expect;
    private final TradeRules trading;
    private final OverflowRules overflows;

    // Shared with the trade rules.
    private final Book.Origin origin;
    private final Effect effect;

    private boolean hasEnded;
    private boolean followsUncross;

    Rules(Pair pair, Workspace workspace, Reports reports, Pulls pulls, Phases phases, Lineage lineage) {
        this.phases = phases;
        recent = phases.recent;
        this.pulls = pulls;
        this.pair = pair;
        this.workspace = workspace;
        this.reports = reports;
        stops = new Stops(pair, workspace);
        ladders = new Ladders(pair, book, workspace, reports, lineage);
        protection = new MakerProtection(pair, workspace, ladders, reports, lineage);
        quotes = new QuoteRules(pair, book, workspace, reports, ladders, protection, pulls, phases, lineage);
        expect = new Expectations(pair, book, workspace, reports, ladders, pulls, stops);
        trading = new TradeRules(pair, book, workspace, reports, expect, stops, protection, phases, lineage);
        overflows = new OverflowRules(book, workspace, expect, ladders, phases);
        origin = trading.origin;
        effect = trading.effect;
    }

    void change(Request change, PhaseStep step) {
        if (step.phase() != Phase.BREAKER) {
            requireStopsEntered();
            protection.requireAllTold();
            overflows.requireAllEnded(change);
        }
        if (step.phase() == Phase.UNCROSS) {
            overflows.beforeUncross(change);
            trading.uncross(change, step);
            overflows.afterUncross(change);
            for (Side taker : Side.values()) {
                if (book.bestFor(taker) != Table.NONE) {
                    book.showNextPartIfDue(book.bestFor(taker));
                }
            }
            followsUncross = true;
        } else if (step.phase() == Phase.REFERENCE) {
            recent.refer(step.price());
        }
        phases.take(change.pairSeq, step);
    }

    /** Follows the step that ends the listing. One that is delisted forgets its prices. */
    void endListing(Request change, boolean keepsPrices) {
        if (hasEnded && keepsPrices) {
            return;
        }
        if (endAskedTick == 0 || hasEnded) {
            expect.violation(Promise.TRADING_RULES, change, "is not what an operator asked for");
            return;
        }
        if (book.bestFor(Side.BUY) != Table.NONE
                || book.bestFor(Side.SELL) != Table.NONE
                || !stops.all().isEmpty()) {
            expect.violation(Promise.TRADING_RULES, change, "leaves orders of the old listing open");
        }
        hasEnded = true;
        workspace.release(endAskedTick);
        if (!keepsPrices) {
            recent.startAfresh();
            trading.lastPrice = 0;
            recent.refer(0);
        }
    }

    void takePricesOver(Rules earlier, Request change, PhaseStep step) {
        trading.lastPrice = pair.ticksOf(earlier.pair, earlier.trading.lastPrice);
        recent.regrid(price -> pair.ticksOf(earlier.pair, price));
        if (step.price() != recent.reference()) {
            expect.violation(Promise.TRADING_RULES, change, "where the reference is " + recent.reference());
        }
    }

    void run(Request request) {
        if (request.action == Action.REMOVAL && request.cause == Removal.PROTECTION) {
            protection.told(request);
        } else if (request.action == Action.REMOVAL && request.cause == Removal.VALUE_LIMIT) {
            protection.toldByValue(request);
        } else if (request.action == Action.REMOVAL && request.cause == Removal.OVERFLOW) {
            protection.requireAllTold();
            overflows.remove(request);
        } else {
            protection.requireAllTold();
            overflows.requireAllEnded(request);
            if (!hasEnded) {
                phases.before(request);
            }
            if (request.action != Action.ENTRY
                    && !(request.action == Action.REMOVAL && request.cause == Removal.EXPIRY)) {
                requireStopsEntered();
                followsUncross = false;
            }
            switch (request.action) {
                case REMOVAL -> remove(request);
                case ENTRY -> enter(request);
                case QUOTE -> quotes.run(request, trading.lastPrice, hasEnded);
                case PROTECT -> protection.protect(request);
                default -> runOrder(request);
            }
        }
        if (request.action != Action.REMOVAL && !hasEnded) {
            phases.after(request);
        }
        reports.ranUpTo(request.account, request.pairSeq);
    }

    private void runOrder(Request request) {
        effect.reset(request.account, request.sentTick, request.acceptedTick, request.resultTick);
        effect.on(pair, request.pairSeq, request.side);
        effect.id = request.id;
        effect.locked = request.locked;
        if (request.action != Action.CANCEL && pair.guards().forbid(pair, request)) {
            expect.violation(Promise.TRADING_RULES, request, "was accepted with a size that its pair forbids");
        }
        if (request.action.amends()) {
            Outcome outcome = amend(request);
            if (outcome != request.outcome) {
                expect.violation(
                        Promise.TRADING_RULES,
                        request,
                        "ended " + request.outcome + " where the rules give " + outcome);
            }
        } else {
            place(request);
        }
        workspace.emit(effect);
        protection.pullDue(request);
    }

    /** What a new order must lock, or 0 for a market buy that takes all that is available. */
    long lockOf(Request order) {
        if (order.isOco) {
            return new Oco(order).lockFor(order.stopLimitPrice, pair, order.side, order.price, order.quantity, 0);
        }
        return order.action == Action.MARKET && order.side == Side.BUY
                ? order.maxSpend
                : Money.lock(pair, order.side, order.price, order.quantity);
    }

    void finish() {
        protection.finish();
        overflows.finish();
        requireStopsEntered();
        stops.all().forEach(stop -> pulls.checkStillOpen(stop.account, stop.id, stop.origin.lastSend, Long.MAX_VALUE));
        book.forEach(order -> {
            pulls.checkStillOpen(book.account(order), book.id(order), book.lastSend(order), Long.MAX_VALUE);
            if (book.expiresAt(order) != 0) {
                workspace.release(book.sentTick(order));
            }
        });
    }

    private void remove(Request removal) {
        if (removal.cause == Removal.PAIR_ENDED) {
            removal.lastSend = endAskedTick == 0 ? -1 : Long.MAX_VALUE;
        }
        if (removal.removesLadder) {
            quotes.remove(removal);
            return;
        }
        int order = book.find(removal.account, removal.target);
        Stop stop = order != Table.NONE ? null : stops.find(removal.account, removal.target);
        if (stop != null) {
            origin.set(stop.origin);
        } else if (order != Table.NONE) {
            book.readOrigin(order, origin);
        } else {
            expect.violation(Promise.ONE_OUTCOME, removal, "ended an order that was not open");
            return;
        }
        boolean expiry = removal.cause == Removal.EXPIRY;
        if (expiry ? origin.expiresAt == 0 : origin.firstSend > removal.lastSend) {
            expect.violation(
                    Promise.REMOVAL_HAS_CAUSE, removal, "has no expiry time, timer or later mass cancel behind it");
        } else if (expiry) {
            expect.checkNotEarly(removal, removal.resultMicros, origin.expiresAt);
        } else {
            pulls.checkStillOpen(removal.account, removal.target, origin.lastSend, removal.sentTick);
        }
        long possibleTick = expiry ? origin.sentTick : Math.max(origin.sentTick, removal.sentTick);
        effect.reset(removal.account, possibleTick, removal.resultTick, removal.resultTick);
        Outcome outcome = expiry ? Outcome.EXPIRED : Outcome.CANCELLED;
        if (stop == null) {
            expect.takeOff(removal, order, effect, outcome);
        } else {
            effect.on(pair, removal.pairSeq, stop.side);
            endStop(removal, stop, outcome);
            workspace.emit(effect);
        }
    }

    private boolean expiresOnArrival(Request order) {
        if (order.expiresAt == 0) {
            return false;
        }
        // A first piece that met only the account's own orders has their events, and none of this order.
        Event next = reports.nextReported(order.account);
        if (!order.expiredAtOnce || (next != null && next.pairSeq == order.pairSeq && !next.isOfOrder(order.id))) {
            expect.checkNotLate(order, order.id, order.expiresAt);
            return false;
        }

        expect.checkNotEarly(order, order.resultMicros, order.expiresAt);
        return true;
    }

    private void place(Request order) {
        long lock = lockOf(order);
        if ((order.quantity <= 0 && !order.isByAmount())
                || lock < 0
                || (order.price <= 0 && order.action != Action.MARKET)) {
            expect.violation(Promise.TRADING_RULES, order, "was accepted with terms that are not positive or overflow");
            effect.locked = 0;
            return;
        }
        if (lock == 0 ? order.locked < 0 : order.locked != lock) {
            expect.violation(Promise.LOCKS, order, "locked " + order.locked + " where the rules give " + lock);
        }
        effect.locked = lock == 0 ? Math.max(0, order.locked) : lock;
        if (order.displayLots != 0
                && (!order.action.mayRest() || order.hasTrigger() || !showsEnough(order.displayLots, order.quantity))) {
            expect.violation(Promise.TRADING_RULES, order, "was accepted with terms that no iceberg may have");
        }
        effect.isOrder = true;
        origin.set(order);
        workspace.judgeTerms(pair, order);
        if (expiresOnArrival(order)) {
            trading.endAtExpiry(order, order.id, order.action, effect.locked, Outcome.EXPIRED);
        } else if (hasEnded) {
            trading.end(order, order.id, effect.locked, Outcome.PAIR_ENDED);
        } else if (order.staleAtOnce) {
            trading.end(order, order.id, effect.locked, Outcome.STALE);
        } else if (order.isOco) {
            placeOco(order);
        } else if (order.hasTrigger()) {
            placeStop(order, lock);
        } else {
            long lots = order.isByAmount() ? pair.guards().mostLots() : order.quantity;
            effect.rests = trading.execute(order, order.id, order.action, lots, effect.locked) != Table.NONE;
        }
    }

    private Outcome amend(Request request) {
        int order = book.find(request.account, request.target);
        if (request.locked < 0 || (request.action == Action.CANCEL && request.locked != 0)) {
            expect.violation(Promise.LOCKS, request, "locked " + request.locked);
            effect.locked = 0;
        }
        Stop stop = order != Table.NONE ? null : stops.find(request.account, request.target);
        if (stop != null) {
            return amendStop(request, stop);
        }
        if (order == Table.NONE) {
            // The target is gone, and with it the knowledge of which asset the replace locked for a moment.
            effect.strayLock = effect.locked;
            effect.locked = 0;
            effect.certainTick = request.resultTick;
            return Outcome.TOO_LATE;
        }
        expect.meet(request, order);
        effect.on(pair, request.pairSeq, book.side(order));
        long held = expect.lockOf(order);
        return request.action == Action.CANCEL ? cancel(request, order, held) : replace(request, order, held);
    }

    private Outcome cancel(Request request, int order, long held) {
        expect.leave(order);
        effect.released = held + effect.locked;
        effect.closedId = request.target;
        expect.done(request, request.account, request.target, Outcome.CANCELLED);
        return Outcome.APPLIED;
    }

    private Outcome replace(Request request, int order, long held) {
        Side side = effect.side;
        long whole = Money.lock(pair, side, request.price, request.quantity);
        effect.released = effect.locked;
        Oco oco = stops.findOco(request.account, request.target);
        Stop stop = oco == null ? null : oco.stop;
        if (oco != null) {
            oco.dearestLimit = Math.max(oco.dearestLimit, request.stopLimitPrice);
        }
        boolean isOtherType = (oco == null || stop == null)
                ? request.hasTrigger() || request.stopLimitPrice != 0
                : request.price == 0 || (oco.stopLimitPrice == 0 && request.stopLimitPrice != 0);
        // A price that would fit an oco must not undo its trigger.
        boolean undoesTrigger = oco != null
                && request.price != book.price(order)
                && Oco.arePricesInOrder(side, request.price, oco.passedStopPrice);
        if (isOtherType
                || undoesTrigger
                || (request.displayLots != 0 && request.displayLots != book.displayLots(order))) {
            book.touch(order);
            return Outcome.WRONG_TYPE;
        }
        if (request.price <= 0 || whole <= 0) {
            expect.violation(
                    Promise.TRADING_RULES, request, "was accepted with terms that are not positive or overflow");
            return request.outcome;
        }
        if (oco != null) {
            long limit = book.touched(order) || request.stopLimitPrice == 0 ? oco.dearestLimit : request.stopLimitPrice;
            whole = oco.lockFor(limit, pair, side, request.price, request.quantity, 0);
        }
        judgeLock(request, book.touched(order), held, whole);
        book.touch(order);
        long open = request.quantity - (book.total(order) - book.open(order));
        if (open <= 0) {
            return cancel(request, order, held);
        }
        if (oco != null && stop != null) {
            Outcome failure = changeOco(request, order, oco, stop, open, held);
            if (failure != null) {
                return failure;
            }
        }
        long needed = stops.lock(request.account, request.target, side, request.price, open, book.filledValue(order));
        boolean crosses = book.postOnly(order) && !phases.collects() && trading.crosses(side, request.price);
        boolean shrinks = request.price == book.price(order) && request.quantity <= book.total(order);
        if (!shrinks && request.outcome == Outcome.STALE) {
            return Outcome.STALE;
        }
        if (!showsEnough(book.displayLots(order), request.quantity)) {
            return Outcome.BAD_QUANTITY;
        }
        // Either reason is accepted when both hold.
        if (needed - held > effect.locked && !(crosses && request.outcome == Outcome.WOULD_CROSS)) {
            return Outcome.SHORT_LOCK;
        }
        if (crosses) {
            return Outcome.WOULD_CROSS;
        }
        if (shrinks) {
            book.resize(order, request.quantity, open);
            effect.released = held + effect.locked - needed;
            trading.resting(request, request.target, open);
            return Outcome.APPLIED;
        }
        Action action = book.postOnly(order) ? Action.POST_ONLY : Action.GTC;
        book.readOrigin(order, origin);
        expect.leave(order);
        int moved = trading.execute(request, request.target, action, open, held + effect.locked);
        if (moved == Table.NONE) {
            effect.closedId = request.target;
        } else {
            book.resize(moved, request.quantity, book.open(moved));
        }
        return Outcome.APPLIED;
    }

    /** By the rules of a stop. Those of an order follow, and can then no longer fail. Returns null unless the replace fails. */
    private @Nullable Outcome changeOco(Request replace, int order, Oco oco, Stop stop, long open, long held) {
        long stopPrice = replace.stopPrice == 0 ? stop.stopPrice : replace.stopPrice;
        long limit = replace.stopLimitPrice == 0 ? oco.stopLimitPrice : replace.stopLimitPrice;
        if (replace.price == book.price(order)
                && stopPrice == stop.stopPrice
                && limit == oco.stopLimitPrice
                && replace.quantity <= book.total(order)) {
            return null;
        }
        long needed = oco.lockFor(limit, pair, stop.side, replace.price, open, book.filledValue(order));
        if (replace.outcome == Outcome.STALE) {
            return Outcome.STALE;
        } else if (!Oco.arePricesInOrder(stop.side, replace.price, stopPrice)) {
            return Outcome.BAD_PRICE;
        } else if (needed == Money.OVERFLOW || needed - held > effect.locked) {
            return Outcome.SHORT_LOCK;
        } else if (Stops.isReached(stop.side, stopPrice, trading.lastPrice)) {
            return Outcome.WOULD_TRIGGER;
        }
        stops.remove(stop);
        stop.stopPrice = stopPrice;
        oco.stopLimitPrice = limit;
        stops.add(stop);
        return null;
    }

    private void placeOco(Request order) {
        boolean needsMaxSpend = order.side == Side.BUY && order.stopLimitPrice == 0;
        if (order.action != Action.GTC
                || !Oco.arePricesInOrder(order.side, order.price, order.stopPrice)
                || order.stopLimitPrice < 0
                || needsMaxSpend != (order.ocoMaxSpend > 0)) {
            expect.violation(Promise.STOPS, order, "was accepted with terms that no oco may have");
        }
        if (Stops.isReached(order.side, order.stopPrice, trading.lastPrice)) {
            trading.end(order, order.id, effect.locked, Outcome.WOULD_TRIGGER);
        } else {
            stops.addOco(order);
            effect.rests = trading.execute(order, order.id, order.action, order.quantity, effect.locked) != Table.NONE;
        }
    }

    /** An iceberg shows at least a thousandth of its quantity. */
    private static boolean showsEnough(long displayLots, long quantity) {
        return displayLots == 0 || displayLots >= Math.ceilDiv(quantity, 1000);
    }

    private void judgeLock(Request replace, boolean touched, long held, long whole) {
        if (touched ? effect.locked > whole : effect.locked != Math.max(0, whole - held)) {
            expect.violation(
                    Promise.LOCKS, replace, "locked " + effect.locked + " to go from " + held + " to at most " + whole);
        }
    }

    private void placeStop(Request order, long lock) {
        if (order.stopPrice < 0 || lock == 0) {
            expect.violation(
                    Promise.STOPS, order, "was accepted with a stop price that is not positive, or with no max_spend");
        }
        Stop stop = new Stop(order);
        if (stop.trails()) {
            stop.trailFrom(trading.lastPrice);
        }
        if (Stops.isReached(order.side, stop.stopPrice, trading.lastPrice)) {
            trading.end(order, order.id, effect.locked, Outcome.WOULD_TRIGGER);
        } else {
            stops.add(stop);
            effect.rests = true;
            waiting(order, stop);
        }
    }

    private Outcome amendStop(Request request, Stop stop) {
        expect.meet(request, stop);
        effect.on(pair, request.pairSeq, stop.side);
        if (request.action == Action.REPLACE) {
            return replaceStop(request, stop);
        }
        endStop(request, stop, Outcome.CANCELLED);
        return Outcome.APPLIED;
    }

    private Outcome replaceStop(Request request, Stop stop) {
        boolean touched = stop.touched;
        stop.touched = true;
        effect.released = effect.locked;
        if ((stop.action == Action.MARKET) != (request.price == 0)
                || stop.trails() != request.trails()
                || request.stopLimitPrice != 0
                || request.displayLots != 0) {
            return Outcome.WRONG_TYPE;
        }
        long held = stop.lock(pair);
        long needed = stop.lock(pair, request.price, request.quantity);
        long stopPrice = request.stopPrice == 0 ? stop.stopPrice : request.stopPrice;
        if (request.price < 0 || request.quantity <= 0 || stopPrice < 0 || needed <= 0) {
            expect.violation(
                    Promise.TRADING_RULES, request, "was accepted with terms that are not positive or overflow");
            return request.outcome;
        }
        judgeLock(request, touched, held, needed);
        boolean moves = stopPrice != stop.stopPrice || request.trail != stop.trail || request.trailBps != stop.trailBps;
        if (request.price != stop.price || moves || request.quantity > stop.quantity) {
            if (request.outcome == Outcome.STALE) {
                return Outcome.STALE;
            } else if (needed - held > effect.locked) {
                return Outcome.SHORT_LOCK;
            } else if (!stop.trails() && Stops.isReached(stop.side, stopPrice, trading.lastPrice)) {
                return Outcome.WOULD_TRIGGER;
            }
            stops.remove(stop);
            stop.stopPrice = stopPrice;
            stop.trail = request.trail;
            stop.trailBps = request.trailBps;
            if (stop.trails()) {
                stop.trailFrom(trading.lastPrice);
            }
            stops.add(stop);
        }
        stop.price = request.price;
        stop.quantity = request.quantity;
        effect.released = held + effect.locked - needed;
        waiting(request, stop);
        return Outcome.APPLIED;
    }

    private void endStop(Request cause, Stop stop, Outcome outcome) {
        stops.remove(stop);
        effect.released = stop.lock(pair) + effect.locked;
        effect.closedId = stop.id;
        expect.done(cause, stop.account, stop.id, outcome);
    }

    private void enter(Request entry) {
        Stop stop = stops.find(entry.account, entry.id);
        if (stop == null || !stops.isNext(stop) || phases.collects()) {
            expect.violation(
                    Promise.STOPS, entry, "is not the next stop that trades have triggered, or the pair collects");
            return;
        }
        stops.remove(stop);
        entry.sentTick = stop.possibleTick;
        entry.acceptedTick = entry.resultTick;
        entry.sentMicros = stop.possibleMicros;
        entry.price = stop.price;
        expect.meet(entry, stop);
        origin.set(stop.origin);
        Action action = stop.action;
        long total = stop.quantity;
        long open = total;
        long held = stop.lock(pair);
        long spendable = held;
        Oco oco = stops.findOco(stop.account, stop.id);
        if (oco != null) {
            int resting = book.find(stop.account, stop.id);
            book.readOrigin(resting, origin);
            entry.price = oco.stopLimitPrice;
            action = entry.price == 0 ? Action.MARKET : Action.GTC;
            total = book.total(resting);
            open = book.open(resting);
            held = expect.lockOf(resting);
            spendable = oco.maxSpend == 0 ? held : oco.unspent(pair, origin.filledValue);
            oco.stop = null;
            oco.passedStopPrice = stop.stopPrice;
            expect.leave(resting);
        }
        effect.reset(entry.account, entry.sentTick, entry.resultTick, entry.resultTick);
        effect.on(pair, entry.pairSeq, stop.side);
        trading.savedByEntry = 0;
        expect.checkEntryInTime(entry, origin.expiresAt);
        // Where the venue's clocks are wrong, or under the rules before 0.8, a stop may still end as it enters.
        boolean expires = entry.venueMicros >= origin.expiresAt
                && trading.endsByExpiry(entry, stop.id, origin.expiresAt, Outcome.EXPIRED);
        // Only an uncross can trigger a stop in a pair that takes no other orders than post-only ones.
        boolean shutOut = followsUncross && entry.staleAtOnce && action != Action.POST_ONLY;
        int order;
        if (expires) {
            order = trading.endAtExpiry(entry, stop.id, action, spendable, Outcome.EXPIRED);
        } else if (shutOut) {
            order = trading.end(entry, stop.id, spendable, Outcome.STALE);
        } else {
            order = trading.execute(entry, stop.id, action, open, spendable);
        }
        if (order == Table.NONE) {
            effect.closedId = stop.id;
        } else if (oco != null) {
            book.resize(order, total, book.open(order));
        } else if (stop.touched) {
            book.touch(order);
        }
        // Each fill has moved its own money, as a maker's does, since no read waits for the last.
        effect.released += held - spendable - trading.savedByEntry;
        effect.paid = 0;
        effect.received = 0;
        workspace.emit(effect);
        protection.pullDue(entry);
    }

    private void requireStopsEntered() {
        if (!phases.collects()) {
            stops.requireAllEntered();
        }
    }

    private void waiting(Request request, Stop stop) {
        Event waiting = expect.event(Event.Kind.RESTING, request, stop.account, stop.id);
        waiting.stopPrice = stop.toldStopPrice();
        reports.expected(waiting.terms(stop.side, stop.price, stop.quantity));
    }
}
