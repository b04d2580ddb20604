package kestrel.checker;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import kestrel.checker.accounts.Effect;
import org.jspecify.annotations.Nullable;

/** The rules for quotes on one pair: what each must end with, and what it does to its account's ladder and locks. */
final class QuoteRules {
    private final Pair pair;
    private final Book book;
    private final Workspace workspace;
    private final Reports reports;
    private final Ladders ladders;
    private final MakerProtection protection;
    private final Pulls pulls;
    private final Phases phases;
    private final Lineage lineage;

    QuoteRules(
            Pair pair,
            Book book,
            Workspace workspace,
            Reports reports,
            Ladders ladders,
            MakerProtection protection,
            Pulls pulls,
            Phases phases,
            Lineage lineage) {
        this.lineage = lineage;
        this.pair = pair;
        this.book = book;
        this.workspace = workspace;
        this.reports = reports;
        this.ladders = ladders;
        this.protection = protection;
        this.pulls = pulls;
        this.phases = phases;
    }

    /** {@code lastPrice} is that of the pair's last trade, or zero. */
    void run(Request request, long lastPrice, boolean pairHasEnded) {
        Quote quote = Objects.requireNonNull(request.quote);
        Ladder ladder = ladders.of(request.account);
        requireNotPulledBefore(request, ladder);
        QuoteOutcome outcome = outcomeOf(request, quote, pairHasEnded);
        if (outcome != request.quoteOutcome) {
            boolean ofProtection = outcome == QuoteOutcome.PROTECTION_TRIPPED
                    || request.quoteOutcome == QuoteOutcome.PROTECTION_TRIPPED;
            violation(
                    ofProtection ? Promise.MAKER_PROTECTION : Promise.QUOTES,
                    request,
                    "ended " + request.quoteOutcome + " where the rules give " + outcome);
        }
        long[] held = {ladders.held(request.account, Side.BUY), ladders.held(request.account, Side.SELL)};
        long[] added = {request.locked, request.lockedBase};
        if (outcome == QuoteOutcome.INSUFFICIENT_FUNDS) {
            judgeShortage(request, quote, held);
        }
        for (Side side : Side.values()) {
            judgeLock(request, outcome, side, held[side.ordinal()], added[side.ordinal()]);
        }
        if (outcome != QuoteOutcome.TOO_LATE) {
            lineage.highestQuotes.put(request.account, quote.number());
        }
        if (outcome != QuoteOutcome.TOO_LATE && outcome != QuoteOutcome.PROTECTION_TRIPPED) {
            List<Level> wanted = outcome == QuoteOutcome.APPLIED ? quote.levels() : List.of();
            replace(request, ladder, wanted, new long[] {held[0] + added[0], held[1] + added[1]}, lastPrice);
        }
        for (Side side : Side.values()) {
            Effect effect =
                    workspace.effect.reset(request.account, request.sentTick, request.acceptedTick, request.resultTick);
            effect.on(pair, request.pairSeq, side);
            effect.id = side == Side.BUY ? request.id : 0;
            effect.locked = added[side.ordinal()];
            effect.released = held[side.ordinal()] + effect.locked - ladders.held(request.account, side);
            workspace.emit(effect);
        }
        ladders.expect(Event.Kind.QUOTED, request);
    }

    /** A mass cancel, a timer or an operator takes the whole ladder in one step. */
    void remove(Request removal) {
        Ladder ladder = ladders.of(removal.account);
        if (ladder.origin.firstSend > removal.lastSend || removal.cause == Removal.EXPIRY) {
            violation(Promise.REMOVAL_HAS_CAUSE, removal, "has no timer or later mass cancel behind it");
        }
        requireNotPulledBefore(removal, ladder);
        if (removal.cause == Removal.TIMER) {
            System.arraycopy(ladder.lastNeed, 0, ladder.needAtTimer, 0, ladder.lastNeed.length);
        }
        // Funds hears of a listing's end only from matching.
        if (removal.cause != Removal.PAIR_ENDED) {
            Arrays.fill(ladder.lastNeed, 0);
        }
        ladders.cancel(removal, ladders.removeAll(removal.account), Math.max(ladder.origin.sentTick, removal.sentTick));
    }

    /** A rejection leaves the old prices live, so what is wrong with a quote itself is no reason for one. */
    void judgeRejection(Request request, Rejection reason) {
        if (Objects.requireNonNull(request.quote).isPull() && request.account > 0 && request.id > 0) {
            violation(Promise.CANCEL_NOT_REJECTED, request, "was rejected");
        } else if (reason == Rejection.PROTECTION_TRIPPED) {
            protection.rejected(request);
        } else if (List.of(Rejection.TERMS, Rejection.SIZE, Rejection.STALE, Rejection.INSUFFICIENT_FUNDS)
                .contains(reason)) {
            violation(Promise.QUOTES, request, "was rejected as " + reason + ", and so pulled nothing");
        }
    }

    private void requireNotPulledBefore(Request request, Ladder ladder) {
        for (int order : ladder.orders) {
            pulls.checkStillOpen(request.account, book.id(order), book.lastSend(order), request.sentTick);
        }
    }

    /** Of several faults it may name any, and some only the venue can see. */
    private QuoteOutcome outcomeOf(Request request, Quote quote, boolean pairHasEnded) {
        long highestNumber = lineage.highestQuotes.get(request.account);
        if (quote.number() <= highestNumber) {
            return QuoteOutcome.TOO_LATE;
        }
        boolean wellFormed = quote.isWellFormed(pair);
        boolean expired =
                quote.validUntil() != 0 && (request.resultMicros == 0 || request.resultMicros > quote.validUntil());
        boolean plausible = switch (request.quoteOutcome) {
            case APPLIED, PROTECTION_TRIPPED, PAIR_ENDED -> false;
            // The account may not exist.
            case TOO_LATE -> quote.isPull() && highestNumber == 0;
            case BAD_TERMS -> !wellFormed;
            case SIZE -> quote.hasForbiddenSize(pair);
            case STALE -> expired;
            case LATE -> !quote.isPull();
            case STALE_OR_LATE -> expired || !quote.isPull();
            case INSUFFICIENT_FUNDS -> wellFormed && !quote.isPull();
            case KEY_LIMIT -> !quote.isPull();
        };
        if (plausible) {
            return request.quoteOutcome;
        } else if (quote.isPull()) {
            return QuoteOutcome.APPLIED;
        } else if (!wellFormed) {
            return QuoteOutcome.BAD_TERMS;
        } else if (quote.hasForbiddenSize(pair)) {
            return QuoteOutcome.SIZE;
        } else if (quote.validUntil() != 0 && request.sentMicros > quote.validUntil()) {
            return QuoteOutcome.STALE;
        } else if (protection.stops(request)) {
            return QuoteOutcome.PROTECTION_TRIPPED;
        }
        return pairHasEnded ? QuoteOutcome.PAIR_ENDED : QuoteOutcome.APPLIED;
    }

    private void judgeShortage(Request request, Quote quote, long[] held) {
        workspace.askIfShortOfEither(
                request,
                pair.quoteAsset(),
                quote.need(pair, Side.BUY) - held[Side.BUY.ordinal()],
                pair.baseAsset(),
                quote.need(pair, Side.SELL) - held[Side.SELL.ordinal()]);
    }

    /** Only the increase is locked. Funds may not yet know what has left the last quote's ladder, and then locks less. */
    private void judgeLock(Request request, QuoteOutcome outcome, Side side, long held, long added) {
        long[] lastNeed = ladders.of(request.account).lastNeed;
        long[] needAtTimer = ladders.of(request.account).needAtTimer;
        boolean mayBeLate = outcome == QuoteOutcome.LATE || outcome == QuoteOutcome.STALE_OR_LATE;
        long counted = Math.max(lastNeed[side.ordinal()], mayBeLate ? needAtTimer[side.ordinal()] : 0);
        boolean places = outcome == QuoteOutcome.APPLIED
                || outcome == QuoteOutcome.LATE
                || outcome == QuoteOutcome.PAIR_ENDED
                || outcome == QuoteOutcome.PROTECTION_TRIPPED;
        long need = places ? Objects.requireNonNull(request.quote).need(pair, side) : 0;
        long least = Math.max(0, need - counted);
        long most = Math.max(0, need - held);
        if (added < least || added > most) {
            violation(
                    Promise.LOCKS,
                    request,
                    "locked " + added + " to " + side + " where the rules give " + least + " to " + most);
        }
        if (outcome == QuoteOutcome.STALE_OR_LATE) {
            // If it was late, funds counts its ladder, which needed no more than the last.
            Quote quote = Objects.requireNonNull(request.quote);
            long ownNeed = quote.isWellFormed(pair) ? quote.need(pair, side) : 0;
            lastNeed[side.ordinal()] = Math.min(ownNeed, lastNeed[side.ordinal()]);
            needAtTimer[side.ordinal()] = Math.min(ownNeed, needAtTimer[side.ordinal()]);
        } else if (outcome != QuoteOutcome.TOO_LATE) {
            lastNeed[side.ordinal()] = need;
            needAtTimer[side.ordinal()] = 0;
        }
    }

    /** {@code money} is by side. */
    private void replace(Request request, Ladder ladder, List<Level> wanted, long[] money, long lastPrice) {
        int[] orders = keepOrCancel(request, ladder, wanted);
        ladder.origin.set(request);
        if (!wanted.isEmpty()) {
            workspace.judgeTerms(pair, request);
        }
        boolean[] isShort = new boolean[money.length];
        for (int i = 0; i < orders.length; i++) {
            Level level = wanted.get(i);
            boolean kept = orders[i] != Table.NONE;
            Outcome leftOut = kept ? null : obstacleTo(request, level, lastPrice);
            if (leftOut == null) {
                int side = level.side().ordinal();
                long lockOfLot = Money.lock(pair, level.side(), level.price(), 1);
                long lots = Math.min(level.quantity(), money[side] / lockOfLot);
                isShort[side] |= lots < level.quantity();
                lots = isShort[side] && isLeftOutWhole(request, level) ? 0 : lots;
                money[side] -= lots * lockOfLot;
                leftOut = lots == 0 ? Outcome.SHORT_LOCK : null;
                level = lots == 0 ? level : new Level(level.side(), level.price(), lots);
            }
            if (leftOut != null) {
                ladders.expectDone(
                        request, kept ? ladders.remove(orders[i]) : new Ladders.Ended(request.id, level), leftOut);
                orders[i] = Table.NONE;
            } else if (kept) {
                book.resize(orders[i], book.total(orders[i]), level.quantity());
            } else {
                orders[i] = book.addLevel(request.account, request.id, level, ladder.origin);
            }
        }
        ladder.orders.clear();
        Arrays.stream(orders).filter(order -> order != Table.NONE).forEach(ladder.orders::add);
        ladder.orders.forEach(order -> ladders.expectResting(request, order));
    }

    /** As releases before 0.7.0 did, with every level further out. */
    private boolean isLeftOutWhole(Request quote, Level level) {
        Event next = workspace.mayHaveOldRules ? reports.nextReported(quote.account) : null;
        return next != null
                && next.outcome == Outcome.SHORT_LOCK
                && next.level == (level.side() == Side.BUY ? level.price() : -level.price());
    }

    /** Returns, for each wanted level, the order that keeps its place for it, if any. */
    private int[] keepOrCancel(Request request, Ladder ladder, List<Level> wanted) {
        int[] kept = new int[wanted.size()];
        for (int order : List.copyOf(ladder.orders)) {
            int at = Collections.binarySearch(wanted, ladders.levelOf(order), Quote.BEST_FIRST);
            if (at >= 0 && wanted.get(at).quantity() <= book.open(order)) {
                kept[at] = order;
            } else {
                ladders.expectDone(request, ladders.remove(order), Outcome.CANCELLED);
            }
        }
        return kept;
    }

    private @Nullable Outcome obstacleTo(Request quote, Level level, long lastPrice) {
        Side side = level.side();
        int opposite =
                phases.collects() ? book.bestOwnFor(quote.account, quote.terms.firm(), side) : book.bestFor(side);
        if (opposite != Table.NONE && Book.within(side, level.price(), book.price(opposite))) {
            return phases.collects() ? Outcome.SELF_TRADE : Outcome.WOULD_CROSS;
        }
        return !phases.collects() && pair.guards().isOutsideCollar(side, level.price(), lastPrice)
                ? Outcome.PRICE_COLLAR
                : null;
    }

    private void violation(Promise promise, Request request, String what) {
        workspace.violation(promise, pair.id(), request + " at pair_seq " + request.pairSeq + " " + what);
    }
}
