package kestrel.checker;

import kestrel.checker.accounts.Effect;

/** The rules by which one listing's orders trade: an arriving order against the book, and an uncross. */
final class TradeRules {
    private static final long NO_FILL = -1;

    /** Of the order being matched. */
    final Book.Origin origin = new Book.Origin();

    /** What the running request does to its own account. Makers' effects wait for their reports. */
    final Effect effect = new Effect();

    long lastPrice;

    /** What better prices have given back to the stop that is entering. */
    long savedByEntry;

    private final Pair pair;
    private final Book book;
    private final Workspace workspace;
    private final Reports reports;
    private final Expectations expect;
    private final Stops stops;
    private final MakerProtection protection;
    private final Phases phases;
    private final Lineage lineage;
    private final TradeDigest trades;
    private final RecentTrades recent;
    private final Rates pairRates;

    TradeRules(
            Pair pair,
            Book book,
            Workspace workspace,
            Reports reports,
            Expectations expect,
            Stops stops,
            MakerProtection protection,
            Phases phases,
            Lineage lineage) {
        this.pair = pair;
        this.book = book;
        this.workspace = workspace;
        this.reports = reports;
        this.expect = expect;
        this.stops = stops;
        this.protection = protection;
        this.phases = phases;
        this.lineage = lineage;
        trades = lineage.trades;
        recent = phases.recent;
        pairRates = Rates.of(pair);
    }

    /** Matches an order that holds {@code held} units, and returns its row if it comes to rest. */
    int execute(Request request, long id, Action action, long quantity, long held) {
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
            long lots = Math.min(open, book.shown(maker));
            if (action == Action.MARKET && side == Side.BUY) {
                lots = Math.min(lots, (held - effect.paid) / pair.quotePerTickLot() / book.price(maker));
                if (lots == 0) {
                    break;
                }
            }
            expect.meet(request, maker);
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
                lots = Math.min(
                        Math.min(lots, book.tradable(maker)), Money.lotsThatFit(origin.filledValue, book.price(maker)));
                if (lots == 0) {
                    return end(request, id, held, Outcome.OVERFLOW);
                }
                long micros = timeOfNextFill(request, maker);
                if (micros == NO_FILL) {
                    phases.trip(book.price(maker));
                    return action.mayRest()
                            ? join(request, id, action, quantity, open, held, work)
                            : end(request, id, held, Outcome.BREAKER);
                }
                if (!recent.allow(book.price(maker), 0, micros)) {
                    expect.violation(
                            Promise.BREAKER, request, "traded at " + book.price(maker) + ", beyond the breaker");
                }
                expect.checkFillInTime(request, id, origin.expiresAt, micros);
                expect.checkFillInTime(request, book.id(maker), book.expiresAt(maker), micros);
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
        if (request.isByAmount() && open < quantity && !paysForNextLot(held - effect.paid)) {
            return end(request, id, held, Outcome.FILLED);
        }
        if (open == 0 || !action.mayRest()) {
            return end(request, id, held, open == 0 ? Outcome.FILLED : Outcome.EXPIRED);
        }
        if (pair.guards().isOutsideCollar(side, limit, lastBefore)) {
            return end(request, id, held, Outcome.PRICE_COLLAR);
        }
        return rest(request, id, action, quantity, open, held);
    }

    /** With no ask left, the price of the last trade stands for the next. */
    private boolean paysForNextLot(long units) {
        int next = book.bestFor(Side.BUY);
        return units / pair.quotePerTickLot() >= (next == Table.NONE ? lastPrice : book.price(next));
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
            expect.meet(request, own);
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

            Effect release = book.account(own) == request.account
                    ? workspace.effect.reset(
                            request.account, request.sentTick, request.acceptedTick, request.resultTick)
                    : releaseOfOther(request, own);
            expect.takeOff(request, own, release, Outcome.SELF_TRADE);
        }
        return origin.selfTrade == SelfTrade.CANCEL_MAKER;
    }

    /** A read of another account than the request's does not wait for a request in pieces. */
    private Effect releaseOfOther(Request request, int order) {
        // The record that lets the request run may be another thread's, and a little older than the result.
        long told = Math.max(workspace.now(), request.resultTick);
        return workspace.effect.reset(book.account(order), request.sentTick, told, told);
    }

    private int rest(Request request, long id, Action action, long quantity, long open, long held) {
        Side side = effect.side;
        long limit = request.price;
        if (Money.lotsThatFit(origin.filledValue, limit) == 0) {
            return end(request, id, held, Outcome.OVERFLOW);
        }
        effect.released = held - effect.paid - stops.lock(request.account, id, side, limit, open, origin.filledValue);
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
    boolean endsByExpiry(Request request, long id, long expiresAt, Outcome outcome) {
        Event next = expiresAt == 0 ? null : reports.nextReported(request.account);
        if (next == null
                || next.kind != Event.Kind.DONE
                || next.id != id
                || next.pairSeq != request.pairSeq
                || next.outcome != outcome) {
            return false;
        }
        expect.checkNotEarly(request, next.micros, expiresAt);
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
        origin.filledValue += price * lots;
        Event takerFill = expect.event(Event.Kind.TAKER_FILL, request, request.account, takerId);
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
        boolean stays = lots < book.open(maker);
        fillResting(request, maker, Event.Kind.MAKER_FILL, price, lots, makerFee - rebate, venueMicros);
        if (stays && book.tradable(maker) == 0) {
            expect.takeOff(request, maker, releaseOfOther(request, maker), Outcome.OVERFLOW);
        } else if (stays) {
            book.showNextPartIfDue(maker);
        }
    }

    void uncross(Request change, PhaseStep told) {
        Clearing clearing = Clearing.of(book, recent.reference());
        if (!clearing.equals(new Clearing(told.price(), told.volume()))) {
            expect.violation(Promise.AUCTIONS, change, "where the rules give " + clearing);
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
            expect.meet(change, maker);
            expect.meet(change, taker);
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

    /** Each piece has a time of its own, so the order's next report says when the breaker, the protection or an expiry time was asked. */
    private long timeOfNextFill(Request request, int maker) {
        boolean hasBreaker = pair.guards().breaker().bps() != 0;
        Event next = hasBreaker || book.isLevel(maker) || book.eitherExpires(origin, maker)
                ? reports.nextReported(request.account)
                : null;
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
        Event fill = expect.eventOfResting(kind, cause, order);
        fill.terms = pair;
        fill.passive = true;
        fill.closes = closes && !book.isLevel(order);
        fill.venueMicros = cause.step == null ? 0 : cause.venueMicros;
        fill.saved = expect.lockOf(order) - expect.lockAfter(order, price, lots) - Money.lock(pair, side, price, lots);
        fill.rebate = Math.max(0, -fee);
        reports.expected(fill.terms(side, price, lots).trade(trades.count(), Math.max(0, fee)));
        if (closes) {
            expect.endResting(cause, order, Outcome.FILLED);
        } else {
            book.resize(order, book.total(order), book.open(order) - lots);
            book.addValue(order, price, lots);
            book.useShown(order, lots);
        }
    }

    boolean crosses(Side side, long limit) {
        int best = book.bestFor(side);
        return best != Table.NONE && Book.within(side, limit, book.price(best));
    }

    int endAtExpiry(Request request, long id, Action action, long held, Outcome outcome) {
        if (action == Action.GTC && !phases.collects() && crosses(effect.side, request.price)) {
            phases.mayHaveTripped(book.price(book.bestFor(effect.side)));
        }
        return end(request, id, held, outcome);
    }

    int end(Request request, long id, long held, Outcome outcome) {
        effect.released = held - effect.paid;
        expect.done(request, request.account, id, outcome);
        return Table.NONE;
    }

    void resting(Request request, long id, long open) {
        reports.expected(
                expect.event(Event.Kind.RESTING, request, request.account, id).terms(effect.side, request.price, open));
    }
}
