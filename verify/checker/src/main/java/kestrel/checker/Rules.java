package kestrel.checker;

import kestrel.checker.accounts.Effect;

/** The trading rules for one listing of a pair: runs an accepted request, and says what must be reported and moved. */
final class Rules {
    private static final long NO_FILL = -1;

    final Book book = new Book();

    final Ladders ladders;
    final Stops stops;
    final QuoteRules quotes;
    final Pair pair;
    /** When an operator asked for this listing's end, or zero. The sweep waits there, since its orders may go at any moment. */
    long endAskedTick;

    private boolean hasEnded;
    private final Lineage lineage;
    private final TradeDigest trades;
    private final Rates pairRates;
    private final Workspace workspace;
    private final Reports reports;
    private final Pulls pulls;
    private final Phases phases;
    private final RecentTrades recent;
    private final MakerProtection protection;

    /** Of the order being matched. */
    private final Book.Origin origin = new Book.Origin();
    // What the running request does to its own account. Makers' effects wait for their reports.
    private final Effect effect = new Effect();

    private long lastPrice;

    /** What better prices have given back to the stop that is entering. */
    private long savedByEntry;

    private boolean followsUncross;

    Rules(Pair pair, Workspace workspace, Reports reports, Pulls pulls, Phases phases, Lineage lineage) {
        this.lineage = lineage;
        trades = lineage.trades;
        this.phases = phases;
        recent = phases.recent;
        this.pulls = pulls;
        this.pair = pair;
        pairRates = Rates.of(pair);
        this.workspace = workspace;
        this.reports = reports;
        stops = new Stops(pair, workspace);
        ladders = new Ladders(pair, book, workspace, reports, lineage);
        protection = new MakerProtection(pair, workspace, ladders, reports, lineage);
        quotes = new QuoteRules(pair, book, workspace, ladders, protection, pulls, phases, lineage);
    }

    void change(Request change, PhaseStep step) {
        if (step.phase() != Phase.BREAKER) {
            requireStopsEntered();
            protection.requireAllTold();
        }
        if (step.phase() == Phase.UNCROSS) {
            uncross(change, step);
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
            violation(Promise.TRADING_RULES, change, "is not what an operator asked for");
            return;
        }
        if (book.bestFor(Side.BUY) != Table.NONE
                || book.bestFor(Side.SELL) != Table.NONE
                || !stops.all().isEmpty()) {
            violation(Promise.TRADING_RULES, change, "leaves orders of the old listing open");
        }
        hasEnded = true;
        workspace.release(endAskedTick);
        recent.startAfresh();
        if (!keepsPrices) {
            lastPrice = 0;
            recent.refer(0);
        }
    }

    void takePricesOver(Rules earlier, Request change, PhaseStep step) {
        lastPrice = pair.ticksOf(earlier.pair, earlier.lastPrice);
        recent.refer(pair.ticksOf(earlier.pair, recent.reference()));
        if (step.price() != recent.reference()) {
            violation(Promise.TRADING_RULES, change, "where the reference is " + recent.reference());
        }
    }

    void run(Request request) {
        if (request.action == Action.REMOVAL && request.cause == Removal.PROTECTION) {
            protection.told(request);
        } else if (request.action == Action.REMOVAL && request.cause == Removal.VALUE_LIMIT) {
            protection.toldByValue(request);
        } else {
            protection.requireAllTold();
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
                case QUOTE -> quotes.run(request, lastPrice, hasEnded);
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
            violation(Promise.TRADING_RULES, request, "was accepted with a size that its pair forbids");
        }
        if (request.action.amends()) {
            Outcome outcome = amend(request);
            if (outcome != request.outcome) {
                violation(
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
        return order.action == Action.MARKET && order.side == Side.BUY
                ? order.maxSpend
                : Money.lock(pair, order.side, order.price, order.quantity);
    }

    void finish() {
        protection.finish();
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
        Stop stop = stops.find(removal.account, removal.target);
        if (stop != null) {
            origin.set(stop.origin);
        } else if (order != Table.NONE) {
            book.readOrigin(order, origin);
        } else {
            violation(Promise.ONE_OUTCOME, removal, "ended an order that was not open");
            return;
        }
        boolean expiry = removal.cause == Removal.EXPIRY;
        if (expiry ? origin.expiresAt == 0 : origin.firstSend > removal.lastSend) {
            violation(Promise.REMOVAL_HAS_CAUSE, removal, "has no expiry time, timer or later mass cancel behind it");
        } else if (expiry) {
            checkNotEarly(removal, removal.resultMicros, origin.expiresAt);
        } else {
            pulls.checkStillOpen(removal.account, removal.target, origin.lastSend, removal.sentTick);
        }
        long possibleTick = expiry ? origin.sentTick : Math.max(origin.sentTick, removal.sentTick);
        effect.reset(removal.account, possibleTick, removal.resultTick, removal.resultTick);
        Outcome outcome = expiry ? Outcome.EXPIRED : Outcome.CANCELLED;
        if (stop == null) {
            takeOff(removal, order, effect, outcome);
        } else {
            effect.on(pair, removal.pairSeq, stop.side);
            endStop(removal, stop, outcome);
            workspace.emit(effect);
        }
    }

    /** Ends a resting order with an effect of its own. */
    private void takeOff(Request cause, int order, Effect release, Outcome outcome) {
        release.on(pair, cause.pairSeq, book.side(order));
        release.released = Money.lock(pair, book.side(order), book.price(order), book.open(order));
        release.closedId = book.isLevel(order) ? 0 : book.id(order);
        workspace.emit(release);
        endResting(cause, order, outcome);
    }

    private void endResting(Request cause, int order, Outcome outcome) {
        Event done = eventOfResting(Event.Kind.DONE, cause, order);
        done.outcome = outcome;
        reports.expected(done);
        leave(order);
    }

    /** An order that may expire can free its lock at any moment, so the sweep waits while it rests. */
    private void leave(int order) {
        if (book.expiresAt(order) != 0) {
            workspace.release(book.sentTick(order));
        }
        if (book.isLevel(order)) {
            var _ = ladders.remove(order);
        } else {
            book.remove(order);
        }
    }

    /** The request has found this order on the book. */
    private void meet(Request request, int order) {
        pulls.checkStillOpen(book.account(order), book.id(order), book.lastSend(order), request.sentTick);
        checkNotLate(request, book.id(order), book.expiresAt(order));
    }

    private void checkNotLate(Request request, long id, long expiresAt) {
        if (expiresAt != 0 && request.sentMicros >= expiresAt) {
            violation(
                    Promise.DEADLINES,
                    request,
                    "was sent after order " + id + " should have expired, and found it live");
        }
    }

    private void checkNotEarly(Request request, long toldMicros, long expiresAt) {
        if (toldMicros != 0 && toldMicros + Options.CLOCK_SLACK_MICROS < expiresAt) {
            violation(Promise.DEADLINES, request, "ended an order as expired before its time");
        }
    }

    private boolean expiresOnArrival(Request order) {
        if (order.expiresAt == 0) {
            return false;
        }
        // A first piece that met only the account's own orders has their events, and none of this order.
        Event next = reports.nextReported(order.account);
        if (!order.expiredAtOnce || (next != null && next.pairSeq == order.pairSeq && !next.isOfOrder(order.id))) {
            checkNotLate(order, order.id, order.expiresAt);
            return false;
        }

        checkNotEarly(order, order.resultMicros, order.expiresAt);
        return true;
    }

    private void place(Request order) {
        long lock = lockOf(order);
        if (order.quantity <= 0 || lock < 0 || (order.price <= 0 && order.action != Action.MARKET)) {
            violation(Promise.TRADING_RULES, order, "was accepted with terms that are not positive or overflow");
            effect.locked = 0;
            return;
        }
        if (lock == 0 ? order.locked < 0 : order.locked != lock) {
            violation(Promise.LOCKS, order, "locked " + order.locked + " where the rules give " + lock);
        }
        effect.locked = lock == 0 ? Math.max(0, order.locked) : lock;
        effect.isOrder = true;
        origin.set(order);
        workspace.judgeTerms(pair, order);
        if (expiresOnArrival(order)) {
            endAtExpiry(order, order.id, order.action, effect.locked, Outcome.EXPIRED);
        } else if (hasEnded) {
            end(order, order.id, effect.locked, Outcome.PAIR_ENDED);
        } else if (order.staleAtOnce) {
            end(order, order.id, effect.locked, Outcome.STALE);
        } else if (order.stopPrice != 0) {
            placeStop(order, lock);
        } else {
            effect.rests = execute(order, order.id, order.action, order.quantity, effect.locked) != Table.NONE;
        }
    }

    private Outcome amend(Request request) {
        int order = book.find(request.account, request.target);
        if (request.locked < 0 || (request.action == Action.CANCEL && request.locked != 0)) {
            violation(Promise.LOCKS, request, "locked " + request.locked);
            effect.locked = 0;
        }
        Stop stop = stops.find(request.account, request.target);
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
        meet(request, order);
        effect.on(pair, request.pairSeq, book.side(order));
        long held = Money.lock(pair, effect.side, book.price(order), book.open(order));
        return request.action == Action.CANCEL ? cancel(request, order, held) : replace(request, order, held);
    }

    private Outcome cancel(Request request, int order, long held) {
        leave(order);
        effect.released = held + effect.locked;
        effect.closedId = request.target;
        done(request, request.account, request.target, Outcome.CANCELLED);
        return Outcome.APPLIED;
    }

    private Outcome replace(Request request, int order, long held) {
        Side side = effect.side;
        long whole = Money.lock(pair, side, request.price, request.quantity);
        effect.released = effect.locked;
        if (request.stopPrice != 0) {
            book.touch(order);
            return Outcome.WRONG_TYPE;
        }
        if (request.price <= 0 || whole <= 0) {
            violation(Promise.TRADING_RULES, request, "was accepted with terms that are not positive or overflow");
            return request.outcome;
        }
        judgeLock(request, book.touched(order), held, whole);
        book.touch(order);
        long open = request.quantity - (book.total(order) - book.open(order));
        if (open <= 0) {
            return cancel(request, order, held);
        }
        long needed = Money.lock(pair, side, request.price, open);
        boolean crosses = book.postOnly(order) && !phases.collects() && crosses(side, request.price);
        boolean shrinks = request.price == book.price(order) && request.quantity <= book.total(order);
        if (!shrinks && request.outcome == Outcome.STALE) {
            return Outcome.STALE;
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
            resting(request, request.target, open);
            return Outcome.APPLIED;
        }
        Action action = book.postOnly(order) ? Action.POST_ONLY : Action.GTC;
        book.readOrigin(order, origin);
        leave(order);
        int moved = execute(request, request.target, action, open, held + effect.locked);
        if (moved == Table.NONE) {
            effect.closedId = request.target;
        } else {
            book.resize(moved, request.quantity, book.open(moved));
        }
        return Outcome.APPLIED;
    }

    private void judgeLock(Request replace, boolean touched, long held, long whole) {
        if (touched ? effect.locked > whole : effect.locked != Math.max(0, whole - held)) {
            violation(
                    Promise.LOCKS, replace, "locked " + effect.locked + " to go from " + held + " to at most " + whole);
        }
    }

    private void placeStop(Request order, long lock) {
        if (order.stopPrice < 0 || lock == 0) {
            violation(
                    Promise.STOPS, order, "was accepted with a stop price that is not positive, or with no max_spend");
        }
        if (Stops.isReached(order.side, order.stopPrice, lastPrice)) {
            end(order, order.id, effect.locked, Outcome.WOULD_TRIGGER);
        } else {
            Stop stop = new Stop(order);
            stops.add(stop);
            effect.rests = true;
            waiting(order, stop);
        }
    }

    private Outcome amendStop(Request request, Stop stop) {
        meet(request, stop);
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
        if ((stop.action == Action.MARKET) != (request.price == 0)) {
            return Outcome.WRONG_TYPE;
        }
        long held = stop.lock(pair);
        long needed = stop.lock(pair, request.price, request.quantity);
        long stopPrice = request.stopPrice == 0 ? stop.stopPrice : request.stopPrice;
        if (request.price < 0 || request.quantity <= 0 || stopPrice < 0 || needed <= 0) {
            violation(Promise.TRADING_RULES, request, "was accepted with terms that are not positive or overflow");
            return request.outcome;
        }
        judgeLock(request, touched, held, needed);
        if (request.price != stop.price || stopPrice != stop.stopPrice || request.quantity > stop.quantity) {
            if (request.outcome == Outcome.STALE) {
                return Outcome.STALE;
            } else if (needed - held > effect.locked) {
                return Outcome.SHORT_LOCK;
            } else if (Stops.isReached(stop.side, stopPrice, lastPrice)) {
                return Outcome.WOULD_TRIGGER;
            }
            stops.remove(stop);
            stop.stopPrice = stopPrice;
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
        done(cause, stop.account, stop.id, outcome);
    }

    private void enter(Request entry) {
        Stop stop = stops.find(entry.account, entry.id);
        if (stop == null || !stops.isNext(stop) || phases.collects()) {
            violation(Promise.STOPS, entry, "is not the next stop that trades have triggered, or the pair collects");
            return;
        }
        stops.remove(stop);
        entry.sentTick = stop.possibleTick;
        entry.acceptedTick = entry.resultTick;
        entry.sentMicros = stop.possibleMicros;
        entry.price = stop.price;
        meet(entry, stop);
        origin.set(stop.origin);
        effect.reset(entry.account, entry.sentTick, entry.resultTick, entry.resultTick);
        effect.on(pair, entry.pairSeq, stop.side);
        savedByEntry = 0;
        // A cascade may last past the expiry time of a stop that it has triggered.
        boolean expires = entry.venueMicros >= origin.expiresAt
                && endsByExpiry(entry, stop.id, origin.expiresAt, Outcome.EXPIRED);
        // Only an uncross can trigger a stop in a pair that takes no other orders than post-only ones.
        boolean shutOut = followsUncross && entry.staleAtOnce && stop.action != Action.POST_ONLY;
        int order;
        if (expires) {
            order = endAtExpiry(entry, stop.id, stop.action, stop.lock(pair), Outcome.EXPIRED);
        } else if (shutOut) {
            order = end(entry, stop.id, stop.lock(pair), Outcome.STALE);
        } else {
            order = execute(entry, stop.id, stop.action, stop.quantity, stop.lock(pair));
        }
        if (order == Table.NONE) {
            effect.closedId = stop.id;
        } else if (stop.touched) {
            book.touch(order);
        }
        // Each fill has moved its own money, as a maker's does, since no read waits for the last.
        effect.released -= savedByEntry;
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

    private void meet(Request request, Stop stop) {
        pulls.checkStillOpen(stop.account, stop.id, stop.origin.lastSend, request.sentTick);
        checkNotLate(request, stop.id, stop.origin.expiresAt);
    }

    private void waiting(Request request, Stop stop) {
        Event waiting = event(Event.Kind.RESTING, request, stop.account, stop.id);
        waiting.stopPrice = stop.stopPrice;
        reports.expected(waiting.terms(stop.side, stop.price, stop.quantity));
    }

    /** Matches an order that holds {@code held} units, and returns its row if it comes to rest. */
    private int execute(Request request, long id, Action action, long quantity, long held) {
        Side side = effect.side;
        long limit = request.price;
        long lastBefore = lastPrice;
        Work work = new Work();
        if (phases.collects()) {
            return action.mayRest()
                    ? join(request, id, action, quantity, quantity, held, work)
                    : end(request, id, held, Outcome.AUCTION);
        }
        if (action == Action.MARKET && book.bestFor(side) != Table.NONE) {
            long best = book.price(book.bestFor(side));
            long paidFor = side == Side.BUY ? held / pair.quotePerTickLot() / best : quantity;
            if (pair.guards().isTooSmall(pair, best, Math.min(quantity, paidFor))) {
                return end(request, id, held, Outcome.BELOW_MIN_VALUE);
            }
            limit = Money.bandLimit(pair, side, best);
        }
        if (action == Action.POST_ONLY && crosses(side, limit)) {
            return end(request, id, held, Outcome.WOULD_CROSS);
        }
        if (action == Action.FOK) {
            long furthest = pair.guards().narrow(side, limit, lastBefore);
            Outcome outcome = book.foresee(
                    request.account,
                    side,
                    furthest,
                    quantity,
                    origin,
                    pieceOf(request),
                    (price, sweptFrom) -> recent.allow(price, sweptFrom, request.venueMicros));
            if (outcome != Outcome.FILLED) {
                return end(request, id, held, outcome);
            }
        }
        long open = quantity;
        while (open > 0 && crosses(side, limit)) {
            int maker = book.bestFor(side);
            long lots = Math.min(open, book.open(maker));
            if (action == Action.MARKET && side == Side.BUY) {
                lots = Math.min(lots, (held - effect.paid) / pair.quotePerTickLot() / book.price(maker));
                if (lots == 0) {
                    break;
                }
            }
            meet(request, maker);
            if (pair.guards().isOutsideCollar(side, book.price(maker), lastBefore)) {
                return end(request, id, held, Outcome.PRICE_COLLAR);
            }
            int met = work.met();
            boolean later = met >= workspace.piece && action != Action.FOK;
            if (later && met % workspace.piece == 0 && endsByExpiry(request, id, origin.expiresAt, Outcome.EXPIRED)) {
                return endAtExpiry(request, id, action, held, Outcome.EXPIRED);
            }
            boolean own = book.isOwn(maker, request.account, origin.terms.firm());
            if (!work.allows(own)) {
                return end(request, id, held, Outcome.WORK_LIMIT);
            }
            if (later && endsByExpiry(request, id, book.expiresAt(maker), Outcome.WORK_LIMIT)) {
                return endAtExpiry(request, id, action, held, Outcome.WORK_LIMIT);
            }
            if (!own) {
                long micros = timeOfNextFill(request, maker);
                if (micros == NO_FILL) {
                    phases.trip(book.price(maker));
                    return action.mayRest()
                            ? join(request, id, action, quantity, open, held, work)
                            : end(request, id, held, Outcome.BREAKER);
                }
                if (!recent.allow(book.price(maker), 0, micros)) {
                    violation(Promise.BREAKER, request, "traded at " + book.price(maker) + ", beyond the breaker");
                }
                traded(request, book.price(maker), micros);
                trade(request, id, maker, lots, micros);
                if (action != Action.FOK) {
                    if (protection.isDueByValue()) {
                        protection.spareIfTheyStop(
                                request,
                                side,
                                price -> !recent.allow(price, 0, micros),
                                price -> pair.guards().isOutsideCollar(side, price, lastBefore));
                    }
                    protection.pullDue(request);
                }
                open -= lots;
                continue;
            }
            if (!passesOwn(request, maker)) {
                return end(request, id, held, Outcome.SELF_TRADE);
            }
        }
        if (open == 0 || !action.mayRest()) {
            return end(request, id, held, open == 0 ? Outcome.FILLED : Outcome.EXPIRED);
        }
        if (pair.guards().isOutsideCollar(side, limit, lastBefore)) {
            return end(request, id, held, Outcome.PRICE_COLLAR);
        }
        return rest(request, id, action, quantity, open, held);
    }

    /** Joins an auction, where the order meets only its account's own. */
    private int join(Request request, long id, Action action, long quantity, long open, long held, Work work) {
        // An order may wait for later pieces to join, even if it meets nothing.
        if (endsByExpiry(request, id, origin.expiresAt, Outcome.EXPIRED)) {
            return end(request, id, held, Outcome.EXPIRED);
        }
        long firm = origin.terms.firm();
        for (int own = book.bestOwnFor(request.account, firm, effect.side);
                own != Table.NONE && Book.within(effect.side, request.price, book.price(own));
                own = book.bestOwnFor(request.account, firm, effect.side)) {
            meet(request, own);
            if (!work.allows(true) || endsByExpiry(request, id, book.expiresAt(own), Outcome.WORK_LIMIT)) {
                return end(request, id, held, Outcome.WORK_LIMIT);
            }
            if (!passesOwn(request, own)) {
                return end(request, id, held, Outcome.SELF_TRADE);
            }
        }
        return rest(request, id, action, quantity, open, held);
    }

    /** Applies the self-trade rule to a resting order, and returns whether the taker goes on. */
    private boolean passesOwn(Request request, int own) {
        if (origin.selfTrade != SelfTrade.CANCEL_TAKER) {
            // A read of another of the firm's accounts does not wait for a request in pieces.
            Effect release = book.account(own) == request.account
                    ? workspace.effect.reset(
                            request.account, request.sentTick, request.acceptedTick, request.resultTick)
                    : workspace.effect.reset(book.account(own), request.sentTick, workspace.now(), workspace.now());
            takeOff(request, own, release, Outcome.SELF_TRADE);
        }
        return origin.selfTrade == SelfTrade.CANCEL_MAKER;
    }

    private int rest(Request request, long id, Action action, long quantity, long open, long held) {
        Side side = effect.side;
        long limit = request.price;
        effect.released = held - effect.paid - Money.lock(pair, side, limit, open);
        resting(request, id, open);
        int order = book.add(request.account, id, side, action == Action.POST_ONLY, limit, open, origin);
        if (origin.expiresAt != 0) {
            workspace.hold(origin.sentTick);
        }
        if (open != quantity) {
            book.resize(order, quantity, open);
        }
        return order;
    }

    /**
     * After clocks were ahead, funds keeps an expiry time that the stamps have passed, and the shard sees none. So where the
     * time is not known, a {@code fok} need not stop at one.
     */
    private int pieceOf(Request fok) {
        Event next = reports.nextReported(fok.account);
        boolean stopped = next != null && next.kind == Event.Kind.DONE && next.outcome == Outcome.WORK_LIMIT;
        return stopped || fok.sentMicros != 0 ? workspace.piece : Integer.MAX_VALUE;
    }

    /** A client cannot know the time of a later piece, so the order's next report says whether that expiry time had come. */
    private boolean endsByExpiry(Request request, long id, long expiresAt, Outcome outcome) {
        Event next = expiresAt == 0 ? null : reports.nextReported(request.account);
        if (next == null
                || next.kind != Event.Kind.DONE
                || next.id != id
                || next.pairSeq != request.pairSeq
                || next.outcome != outcome) {
            return false;
        }
        checkNotEarly(request, next.micros, expiresAt);
        return true;
    }

    private void trade(Request request, long takerId, int maker, long lots, long venueMicros) {
        long price = book.price(maker);
        long makerFee = fee(book.side(maker), price, lots, makerRate(maker));
        long takerFee =
                fee(effect.side, price, lots, origin.terms.ratesOr(pairRates).taker());
        long rebate = Money.rebate(Money.received(pair, effect.side, price, lots), makerRate(maker), takerFee);
        collect(effect.side, -rebate);
        trades.add(
                book.account(maker),
                book.id(maker),
                request.account,
                takerId,
                price,
                lots,
                makerFee - rebate,
                takerFee);
        effect.trade(pair, price, lots, takerFee);
        Event takerFill = event(Event.Kind.TAKER_FILL, request, request.account, takerId);
        if (request.action == Action.ENTRY) {
            takerFill.passive = true;
            takerFill.terms = pair;
            takerFill.closes = false;
            takerFill.venueMicros = 0;
            takerFill.saved =
                    effect.side == Side.BUY && request.price != 0 ? Money.quote(pair, request.price - price, lots) : 0;
            savedByEntry += takerFill.saved;
        }
        reports.expected(takerFill.terms(effect.side, price, lots).trade(trades.count(), takerFee));
        fillResting(request, maker, Event.Kind.MAKER_FILL, price, lots, makerFee - rebate, venueMicros);
    }

    private void uncross(Request change, PhaseStep told) {
        Clearing clearing = Clearing.of(book, recent.reference());
        if (!clearing.equals(new Clearing(told.price(), told.volume()))) {
            violation(Promise.AUCTIONS, change, "where the rules give " + clearing);
        }
        book.endAuction();
        recent.startAfresh();
        change.sentTick = phases.earliestUncrossTick();
        // Expiry is judged by the venue's time, but only where its clocks are true.
        change.sentMicros = change.resultMicros == 0 ? 0 : change.venueMicros;
        long price = clearing.price();
        for (long left = clearing.volume(); left > 0; ) {
            int bid = book.bestFor(Side.SELL);
            int ask = book.bestFor(Side.BUY);
            int maker = book.isEarlier(bid, ask) ? bid : ask;
            int taker = maker == bid ? ask : bid;
            meet(change, maker);
            meet(change, taker);
            long lots = Math.min(book.open(bid), book.open(ask));
            long makerFee = fee(book.side(maker), price, lots, makerRate(maker));
            long takerFee = fee(book.side(taker), price, lots, makerRate(taker));
            trades.add(
                    book.account(maker),
                    book.id(maker),
                    book.account(taker),
                    book.id(taker),
                    price,
                    lots,
                    makerFee,
                    takerFee);
            traded(change, price, change.venueMicros);
            fillResting(change, taker, Event.Kind.TAKER_FILL, price, lots, takerFee, change.venueMicros);
            fillResting(change, maker, Event.Kind.MAKER_FILL, price, lots, makerFee, change.venueMicros);
            left -= lots;
        }
        protection.pullDue(change);
    }

    /** Each piece has a time of its own, so the order's next report says when the breaker or the protection was asked. */
    private long timeOfNextFill(Request request, int maker) {
        boolean hasBreaker = pair.guards().breaker().bps() != 0;
        Event next = hasBreaker || book.isLevel(maker) ? reports.nextReported(request.account) : null;
        if (next != null && next.kind == Event.Kind.TAKER_FILL && next.pairSeq == request.pairSeq) {
            return next.venueMicros;
        }
        return next != null && hasBreaker ? NO_FILL : request.venueMicros;
    }

    private void traded(Request cause, long price, long venueMicros) {
        stops.traded(price, cause);
        lastPrice = price;
        phases.traded(price, venueMicros);
    }

    private long makerRate(int order) {
        return book.terms(order).ratesOr(pairRates).maker();
    }

    /** Collects one side's fee. */
    private long fee(Side side, long price, long lots, long rate) {
        return collect(side, Money.fee(Money.received(pair, side, price, lots), rate));
    }

    private long collect(Side side, long fee) {
        lineage.baseFees += side == Side.BUY ? fee : 0;
        lineage.quoteFees += side == Side.BUY ? 0 : fee;
        return fee;
    }

    /** A negative fee is a rebate. */
    private void fillResting(
            Request cause, int order, Event.Kind kind, long price, long lots, long fee, long venueMicros) {
        if (book.isLevel(order)) {
            protection.levelFilled(cause, book.account(order), price, lots, venueMicros);
        }
        Side side = book.side(order);
        boolean closes = lots == book.open(order);
        Event fill = eventOfResting(kind, cause, order);
        fill.terms = pair;
        fill.passive = true;
        fill.closes = closes && !book.isLevel(order);
        fill.venueMicros = cause.step == null ? 0 : cause.venueMicros;
        fill.saved = Money.lock(pair, side, book.price(order), lots) - Money.lock(pair, side, price, lots);
        fill.rebate = Math.max(0, -fee);
        reports.expected(fill.terms(side, price, lots).trade(trades.count(), Math.max(0, fee)));
        if (closes) {
            endResting(cause, order, Outcome.FILLED);
        } else {
            book.resize(order, book.total(order), book.open(order) - lots);
        }
    }

    private boolean crosses(Side side, long limit) {
        int best = book.bestFor(side);
        return best != Table.NONE && Book.within(side, limit, book.price(best));
    }

    private int endAtExpiry(Request request, long id, Action action, long held, Outcome outcome) {
        if (action == Action.GTC && !phases.collects() && crosses(effect.side, request.price)) {
            phases.mayHaveTripped(book.price(book.bestFor(effect.side)));
        }
        return end(request, id, held, outcome);
    }

    private int end(Request request, long id, long held, Outcome outcome) {
        effect.released = held - effect.paid;
        done(request, request.account, id, outcome);
        return Table.NONE;
    }

    private void resting(Request request, long id, long open) {
        reports.expected(
                event(Event.Kind.RESTING, request, request.account, id).terms(effect.side, request.price, open));
    }

    private void done(Request request, long account, long id, Outcome outcome) {
        Event done = event(Event.Kind.DONE, request, account, id);
        done.outcome = outcome;
        reports.expected(done);
    }

    private Event eventOfResting(Event.Kind kind, Request cause, int order) {
        Event event = event(kind, cause, book.account(order), book.id(order));
        return book.isLevel(order) ? event.ofLevel(book.side(order), book.price(order)) : event;
    }

    private Event event(Event.Kind kind, Request cause, long account, long id) {
        return workspace.events.take().reset(kind, account, id, cause.pairSeq, cause.sentTick);
    }

    private void violation(Promise promise, Request request, String what) {
        workspace.violation(promise, pair.id(), request + " at pair_seq " + request.pairSeq + " " + what);
    }
}
