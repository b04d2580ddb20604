package kestrel.checker;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.TreeMap;
import kestrel.checker.recording.Header;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Follows one pair's requests from sending to their first result, and runs them in {@code pair_seq} order. */
final class PairRequests {
    /** With this many requests behind a missing number, the number is declared lost, to bound memory. */
    private static final int MAX_WAITING = 1 << 23;

    /** As it was first listed. */
    final Pair pair;

    final Lineage lineage = new Lineage();
    /** By the id of each listing, oldest first. */
    final SequencedMap<Integer, Rules> listings = new LinkedHashMap<>();
    /** Of the listing that the pair has come to, as far as it has run. */
    Rules rules;

    final Pulls pulls;
    final Phases phases;
    long requestsRun;

    private final boolean listed;
    private final Workspace workspace;
    private final Reports reports;
    private final Options options;
    private final Requests inFlight = new Requests();
    private final Long2ObjectHashMap<Request> waiting = lineage.upcoming;

    /**
     * By {@code pair_seq}, the takers whose last event has yet to come: only that tells where one in pieces stopped. An
     * uncross waits here for a first fill, which tells its time.
     */
    private final Long2ObjectHashMap<Request> taking = new Long2ObjectHashMap<>();

    /** By account, those of its latest request that had any. */
    private final Long2ObjectHashMap<Given> termsGiven = new Long2ObjectHashMap<>();

    private record Given(long pairSeq, OrderTerms terms) {}

    private long nextPairSeq = 1;
    private long sends;
    /** See {@link #under}. */
    Rules named;

    PairRequests(Pair pair, boolean listed, Workspace workspace) {
        this.pair = pair;
        this.listed = listed;
        this.workspace = workspace;
        reports = new Reports(pair, workspace);
        options = new Options(pair, workspace);
        pulls = new Pulls(pair, workspace);
        phases = new Phases(pair, workspace);
        rules = new Rules(pair, workspace, reports, pulls, phases, lineage);
        listings.put(pair.id(), rules);
        named = rules;
    }

    /** Says which of its listings the next record names. */
    PairRequests under(int id) {
        named = id == named.pair.id() ? named : listings.getOrDefault(id, named);
        return this;
    }

    /** An operator asks for the listing's end, and perhaps for a next one. */
    void ending(@Nullable Pair next) {
        if (named.endAskedTick == 0) {
            named.endAskedTick = Math.max(1, workspace.now());
            workspace.hold(named.endAskedTick);
        }
        if (next != null) {
            listings.put(next.id(), new Rules(next, workspace, reports, pulls, phases, lineage));
        }
    }

    void sent(Request request) {
        request.state = Request.State.SENT;
        request.listing = named.pair.id();
        request.firstSend = ++sends;
        request.lastSend = sends;
        request.sentTick = workspace.now();
        request.overtakenBy = 0;
        workspace.hold(request.sentTick);
        workspace.sentAgain(request.account, request.id);
        options.sent(request);
        if (request.once) {
            for (Request copy : unansweredCopies(request.account, request.id)) {
                request.firstSend = Math.min(request.firstSend, copy.firstSend);
                copy.lastSend = request.lastSend;
                copy.overtakenBy = 0;
            }
        }
        if (request.action == Action.MASS_CANCEL || request.action == Action.TIMER) {
            pulls.add(request);
        } else {
            inFlight.add(request);
        }
    }

    void gaveTerms(long account, long pairSeq, OrderTerms terms) {
        termsGiven.put(account, new Given(pairSeq, terms));
    }

    void timerLapsed(long account) {
        pulls.timerLapsed(account, ++sends);
    }

    /** The reason is null for a refusal. */
    void turnedDown(long account, long id, @Nullable Rejection reason, long micros) {
        Request request = unanswered(account, id);
        if (request != null && request.once && (reason == null || reason == Rejection.REPEATED)) {
            // Turning down the last copy leaves the one whose effects could have come soonest.
            request = unansweredCopies(account, id).getLast();
        } else if (request != null && request.listing != named.pair.id()) {
            // A gateway turns down a copy for the pair's next listing at once, while the first may still be on its way.
            request = unansweredCopies(account, id).stream()
                    .filter(copy -> copy.listing == named.pair.id())
                    .findFirst()
                    .orElse(request);
        }
        if (request == null) {
            violation(Promise.ANSWERED_ONCE, name(account, id) + " was turned down, but awaited no answer");
            return;
        }
        options.turnedDown(request, reason, micros);
        if (reason != Rejection.DUPLICATE_ID && reason != Rejection.REPEATED) {
            workspace.turnDown(account, id);
        }
        if (reason != null && reason != Rejection.REPEATED && request.action != Action.MASS_CANCEL) {
            judgeRejection(request, reason);
        }
        forget(request);
    }

    void accepted(long account, long id, long pairSeq, long locked) {
        Request request = unanswered(account, id);
        if (request == null) {
            Promise promise = workspace.wasTurnedDown(account, id) ? Promise.NO_EFFECT : Promise.ANSWERED_ONCE;
            violation(promise, name(account, id) + " was accepted, but awaited no answer");
            return;
        }
        if (!listed) {
            violation(Promise.TRADING_RULES, request + " was accepted on a pair that is not listed");
        }
        accept(request, pairSeq, locked);
    }

    /** The removal takes the event's pair_seq, and runs in its turn like a request. */
    void removed(Event event, Removal cause) {
        boolean ofLadder = event.level != 0 || event.kind == Event.Kind.PULLED;
        if (ofLadder) {
            Ladder ladder = rules.ladders.of(event.account);
            if (ladder.lastRemovalHeard == event.pairSeq) {
                reports.reported(event);
                return;
            }
            ladder.lastRemovalHeard = event.pairSeq;
        }
        Request removal = new Request();
        removal.removesLadder = ofLadder;
        removal.action = Action.REMOVAL;
        removal.cause = cause;
        removal.listing = named.pair.id();
        removal.account = event.account;
        removal.target = event.id;
        removal.pairSeq = event.pairSeq;
        removal.outcome = event.outcome;
        removal.resultMicros = event.micros;
        removal.sentTick = workspace.now();
        removal.resultTick = workspace.now();
        if (cause == Removal.PAIR_ENDED) {
            removal.sentTick = named.endAskedTick;
        } else if (cause != Removal.EXPIRY && cause != Removal.OVERFLOW) {
            pulls.explain(removal);
        }
        workspace.hold(removal.sentTick);
        reports.reported(event);
        sequence(removal);
    }

    /** The step runs in its turn like a request. {@code micros} is when it was heard, or zero. */
    void phaseChanged(long pairSeq, PhaseStep step, long micros) {
        if (phases.isNew(pairSeq, step)) {
            Request change = new Request();
            change.action = Action.PHASE;
            change.step = step;
            change.pairSeq = pairSeq;
            change.resultMicros = micros;
            change.venueMicros = step.venueMicros();
            if (step.volume() == 0 || taking.putIfAbsent(pairSeq, change) != null) {
                sequence(change);
            }
        }
    }

    /** The entry runs in its turn like a request, once its last event has come. */
    void triggered(long account, long id, long pairSeq, long venueMicros) {
        Request entry = new Request();
        entry.action = Action.ENTRY;
        entry.listing = named.pair.id();
        entry.account = account;
        entry.id = id;
        entry.pairSeq = pairSeq;
        entry.venueMicros = venueMicros;
        if (taking.putIfAbsent(pairSeq, entry) != null) {
            sequence(entry);
        }
    }

    /** A quote or a {@code protect} runs at its own {@code done}, which follows its levels' events. */
    void quoted(Event event, QuoteOutcome outcome, long lockedQuote, long lockedBase) {
        Request request = inFlight.oldest(event.account, event.id);
        while (request != null && !(request.action.isOfLadder() && request.state == Request.State.ACCEPTED)) {
            request = Requests.after(request);
        }
        if (request == null) {
            boolean turnedDown = workspace.wasTurnedDown(event.account, event.id);
            violation(turnedDown ? Promise.NO_EFFECT : Promise.ONE_OUTCOME, event + " ends no accepted quote");
            return;
        }
        if (request.locked != lockedQuote) {
            violation(
                    Promise.LOCKS,
                    request + " was accepted with " + request.locked + " locked, and ended with " + lockedQuote);
        }
        request.quoteOutcome = outcome;
        request.lockedBase = lockedBase;
        giveResult(request, event);
        reports.reported(event);
        sequence(request);
    }

    void reported(Event event) {
        if (event.kind == Event.Kind.DONE && event.pairSeq == 0) {
            pulls.done(event);
            return;
        }
        Request request = event.kind == Event.Kind.MAKER_FILL || event.level != 0 ? null : requestStartedBy(event);
        if (request == null) {
            Request ended = takerEndedBy(event);
            reports.reported(event);
            if (ended != null) {
                ended.endsAtCollar = event.outcome == Outcome.PRICE_COLLAR;
                ended.staleAtOnce = ended.action == Action.ENTRY && event.outcome == Outcome.STALE;
                ended.resultTick = ended.action == Action.ENTRY ? workspace.now() : ended.resultTick;
                sequence(ended);
            }
            return;
        }
        if (request.state == Request.State.SENT) {
            violation(Promise.ACCEPTED_FIRST, event + " came before its request was accepted");
            accept(request, 0, request.action.amends() ? 0 : named.lockOf(request));
        }
        giveResult(request, event);
        request.expiredAtOnce = event.kind == Event.Kind.DONE && event.outcome == Outcome.EXPIRED;
        request.endsAtCollar = false;
        request.staleAtOnce = event.kind == Event.Kind.DONE && event.outcome == Outcome.STALE;
        if (request.action.amends()) {
            request.outcome = event.outcome;
            event.kind = Event.Kind.AMENDED;
        }
        boolean goesOn = event.kind == Event.Kind.TAKER_FILL;
        reports.reported(event);
        if (!goesOn || taking.putIfAbsent(request.pairSeq, request) != null) {
            sequence(request);
        }
    }

    private void giveResult(Request request, Event event) {
        if (request.pairSeq != 0 && request.pairSeq != event.pairSeq) {
            violation(
                    Promise.PAIR_SEQUENCE,
                    request + " was accepted as pair_seq " + request.pairSeq + ", then " + event);
        }
        // Only what takes orders away may be passed on to a later listing.
        boolean hasTerms = request.action != Action.CANCEL
                && (request.action != Action.QUOTE
                        || !Objects.requireNonNull(request.quote).isPull());
        if (request.listing != named.pair.id()
                && hasTerms
                && !(request.action == Action.QUOTE && request.quoteOutcome != QuoteOutcome.APPLIED)) {
            violation(Promise.TRADING_RULES, request + " was made for one listing, and read by another");
        }
        request.listing = named.pair.id();
        request.state = Request.State.SEQUENCED;
        request.pairSeq = event.pairSeq;
        Given given = termsGiven.isEmpty() ? null : termsGiven.get(request.account);
        request.terms = given != null && given.pairSeq == event.pairSeq ? given.terms : OrderTerms.NONE;
        request.resultTick = workspace.now();
        request.resultMicros = event.micros;
        request.venueMicros = event.venueMicros;
    }

    private @Nullable Request takerEndedBy(Event event) {
        Request uncross = phases.everChanged() ? taking.get(event.pairSeq) : null;
        if (uncross != null && uncross.step != null) {
            uncross.venueMicros = event.venueMicros;
            return taking.remove(event.pairSeq);
        }
        boolean last = event.kind == Event.Kind.DONE || event.kind == Event.Kind.RESTING;
        Request taker = last ? taking.get(event.pairSeq) : null;
        return taker != null && taker.account == event.account && event.isOfOrder(taker.id)
                ? taking.remove(event.pairSeq)
                : null;
    }

    void finish() {
        new TreeMap<>(taking).values().forEach(this::sequence);
        runFrom(waiting.remove(nextPairSeq));
        for (long pairSeq :
                waiting.keySet().stream().mapToLong(Long::longValue).sorted().toArray()) {
            skipTo(pairSeq);
        }
        inFlight.all().forEach(this::abandon);
        pulls.all().forEach(this::abandon);
        listings.values().forEach(Rules::finish);
        phases.finish();
        reports.finish();
    }

    private void abandon(Request request) {
        if (request.state != Request.State.SENT) {
            violation(Promise.ONE_OUTCOME, request + " was accepted, but had no result");
        } else if (request.action != Action.TIMER) {
            violation(Promise.ANSWERED_ONCE, request + " was never answered");
        }
        forget(request);
    }

    private void accept(Request request, long pairSeq, long locked) {
        options.accepted(request);
        request.state = Request.State.ACCEPTED;
        request.pairSeq = pairSeq;
        request.locked = locked;
        request.acceptedTick = workspace.now();
    }

    private void judgeRejection(Request request, Rejection reason) {
        if (reason == Rejection.DUPLICATE_ID) {
            if (!options.hasCopy(request)) {
                workspace.ask(Header.ID_IN_USE, request, 0, 0);
            }
        } else if (reason == Rejection.AUCTION) {
            phases.rejectedForAuction(request);
        } else if (request.action.isOfLadder()) {
            if (listed && request.action == Action.QUOTE && !(reason == Rejection.NOT_RECEIVED && request.once)) {
                named.quotes.judgeRejection(request, reason);
            }
        } else if (request.action == Action.CANCEL) {
            if (listed && request.account > 0 && request.id > 0 && request.target > 0) {
                violation(Promise.CANCEL_NOT_REJECTED, request + " was rejected");
            }
        } else if (reason == Rejection.SIZE) {
            if (listed && !named.pair.guards().forbid(named.pair, request)) {
                violation(Promise.JUSTIFIED_REJECTION, request + " was rejected for a size that its pair allows");
            }
        } else if (reason == Rejection.INSUFFICIENT_FUNDS && listed && named.equals(rules)) {
            Side side = request.side;
            long needed = rules.lockOf(request);
            if (request.action == Action.REPLACE) {
                // How much the order held at that moment is unknown, so take the most that it could have needed.
                int order = rules.book.find(request.account, request.target);
                if (order == Table.NONE || inFlight.oldest(request.account, request.target) != null) {
                    return;
                }
                if (rules.book.sentTick(order) > request.sentTick) {
                    // The answer may have been held up, and be about an earlier order with that id.
                    return;
                }
                Oco oco = rules.stops.findOco(request.account, request.target);
                if (oco != null && oco.stopLimitPrice != 0 && request.stopLimitPrice == 0) {
                    // It needs what any replace in flight has asked for.
                    return;
                }
                side = rules.book.side(order);
                needed = oco == null
                        ? Money.lock(rules.pair, side, request.price, request.quantity)
                        : oco.lockFor(request.stopLimitPrice, rules.pair, side, request.price, request.quantity, 0);
            }
            if (needed > 0) {
                workspace.ask(
                        Header.SHORT_OF_FUNDS,
                        request,
                        side == Side.BUY ? pair.quoteAsset() : pair.baseAsset(),
                        needed);
            }
        }
    }

    private @Nullable Request unanswered(long account, long id) {
        Request request = inFlight.oldest(account, id);
        while (request != null && request.state != Request.State.SENT) {
            request = Requests.after(request);
        }
        return request == null
                ? pulls.massCancels(account, id, Request.State.SENT).peekFirst()
                : request;
    }

    private ArrayDeque<Request> unansweredCopies(long account, long id) {
        ArrayDeque<Request> copies = pulls.massCancels(account, id, Request.State.SENT);
        for (Request copy = inFlight.oldest(account, id); copy != null; copy = Requests.after(copy)) {
            if (copy.state == Request.State.SENT) {
                copies.add(copy);
            }
        }
        return copies;
    }

    /** The request whose first own event this is. An id may be reused, so the event may be an earlier order's instead. */
    private @Nullable Request requestStartedBy(Event event) {
        boolean earlierOrder = false;
        Request found = null;
        for (Request request = inFlight.oldest(event.account, event.id);
                request != null;
                request = Requests.after(request)) {
            if (request.action.isOfLadder()) {
                continue;
            }
            if (request.state == Request.State.SEQUENCED) {
                earlierOrder |= !request.action.amends();
            } else if (canStart(event, request)
                    && (found == null
                            || (found.state == Request.State.SENT && request.state == Request.State.ACCEPTED))) {
                found = request;
            }
        }
        if (found == null
                || endsOnlyAmendments(event)
                || (found.state == Request.State.ACCEPTED && found.pairSeq == event.pairSeq)) {
            return found;
        }
        boolean onBook = rules.book.find(event.account, event.id) != Table.NONE
                || rules.stops.find(event.account, event.id) != null;
        boolean stillOpen = (onBook || earlierOrder) && reports.leavesOpen(event.account, event.id, onBook);
        return stillOpen || reports.awaits(event) ? null : found;
    }

    private static boolean canStart(Event event, Request request) {
        if (event.kind == Event.Kind.DONE
                && (event.outcome == Outcome.WOULD_CROSS
                        || event.outcome == Outcome.WOULD_TRIGGER
                        || event.outcome == Outcome.STALE)) {
            return request.action != Action.CANCEL;
        }
        return request.action.amends() == endsOnlyAmendments(event);
    }

    private static boolean endsOnlyAmendments(Event event) {
        return event.outcome == Outcome.APPLIED
                || event.outcome == Outcome.TOO_LATE
                || event.outcome == Outcome.WRONG_TYPE
                || event.outcome == Outcome.BAD_PRICE
                || event.outcome == Outcome.BAD_QUANTITY
                || event.outcome == Outcome.SHORT_LOCK;
    }

    /** Only a maker's later reports tell where a limit by value stopped a sweep, so once there is one, nothing runs before the end. */
    private void sequence(Request request) {
        if (request.pairSeq == nextPairSeq && !workspace.valueLimits.isInUse()) {
            runFrom(request);
        } else if (request.pairSeq < nextPairSeq || waiting.putIfAbsent(request.pairSeq, request) != null) {
            violation(Promise.PAIR_SEQUENCE, request + " has pair_seq " + request.pairSeq + ", which was not free");
            run(request);
        } else if (waiting.size() > MAX_WAITING) {
            skipTo(waiting.keySet().stream().mapToLong(Long::longValue).min().orElseThrow());
        }
    }

    private void skipTo(long pairSeq) {
        Request request = waiting.remove(pairSeq);
        if (request != null) {
            violation(Promise.PAIR_SEQUENCE, "no request has pair_seq " + nextPairSeq + "; the next is " + pairSeq);
            runFrom(request);
        }
    }

    private void runFrom(@Nullable Request first) {
        for (Request request = first; request != null; request = waiting.remove(nextPairSeq)) {
            nextPairSeq = request.pairSeq + 1;
            run(request);
        }
    }

    private void run(Request request) {
        if (request.step != null) {
            rules.change(request, request.step);
            if (request.step.phase() == Phase.DELISTED) {
                rules.endListing(request, false);
            } else if (request.step.phase() == Phase.RELISTED) {
                relist(request, request.step);
            }
            return;
        }
        if (request.action == Action.ENTRY) {
            rules.run(request);
            return;
        }
        options.ran(request);
        if (request.overtakenBy != 0) {
            violation(Promise.CANCEL_ORDER, request + " was overtaken by request " + request.overtakenBy);
        }
        if (request.action.amends() && request.outcome == Outcome.TOO_LATE) {
            for (Request target = inFlight.oldest(request.account, request.target);
                    target != null;
                    target = Requests.after(target)) {
                if (target.lastSend < request.firstSend && !target.action.amends() && !target.action.isOfLadder()) {
                    target.overtakenBy = request.id;
                }
            }
        }
        (request.listing == rules.pair.id() ? rules : listings.getOrDefault(request.listing, rules)).run(request);
        requestsRun += request.action == Action.REMOVAL ? 0 : 1;
        forget(request);
    }

    private void relist(Request change, PhaseStep step) {
        Rules earlier = rules;
        earlier.endListing(change, true);
        rules = listings.values().stream()
                .filter(later -> later.pair.id() > earlier.pair.id())
                .findFirst()
                .orElse(earlier);
        if (rules.equals(earlier)) {
            violation(Promise.TRADING_RULES, change + " begins a listing that no operator asked for");
        }
        rules.takePricesOver(earlier, change, step);
    }

    private void forget(Request request) {
        if (request.action == Action.MASS_CANCEL || request.action == Action.TIMER) {
            pulls.remove(request);
            return;
        }
        inFlight.remove(request);
        workspace.release(request.sentTick);
        if (request.action != Action.REMOVAL) {
            workspace.requests.giveBack(request);
        }
    }

    private static String name(long account, long id) {
        return "account " + account + " request " + id;
    }

    private void violation(Promise promise, String message) {
        workspace.violation(promise, pair.id(), message);
    }
}
