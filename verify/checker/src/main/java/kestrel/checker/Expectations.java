package kestrel.checker;

import kestrel.checker.accounts.Effect;

/**
 * The checker's bookkeeping for the end of an order in one listing: it queues the report that the venue owes, and
 * releases the order's lock. It also checks that an order which a request meets should still be open, and that none
 * expires early.
 */
final class Expectations {
    private final Pair pair;
    private final Book book;
    private final Workspace workspace;
    private final Reports reports;
    private final Ladders ladders;
    private final Pulls pulls;
    private final Stops stops;

    Expectations(
            Pair pair, Book book, Workspace workspace, Reports reports, Ladders ladders, Pulls pulls, Stops stops) {
        this.stops = stops;
        this.pair = pair;
        this.book = book;
        this.workspace = workspace;
        this.reports = reports;
        this.ladders = ladders;
        this.pulls = pulls;
    }

    /** Ends a resting order with an effect of its own. */
    void takeOff(Request cause, int order, Effect release, Outcome outcome) {
        release.on(pair, cause.pairSeq, book.side(order));
        release.released = lockOf(order);
        release.closedId = book.isLevel(order) ? 0 : book.id(order);
        workspace.emit(release);
        endResting(cause, order, outcome);
    }

    long lockOf(int order) {
        return lockAfter(order, 0, 0);
    }

    /** What a resting order needs once it has traded so many more lots. */
    long lockAfter(int order, long price, long lots) {
        long open = book.open(order) - lots;
        if (book.isLevel(order)) {
            return Money.lock(pair, book.side(order), book.price(order), open);
        }
        long value = book.filledValue(order) + price * lots;
        return stops.lock(book.account(order), book.id(order), book.side(order), book.price(order), open, value);
    }

    void endResting(Request cause, int order, Outcome outcome) {
        if (!book.isLevel(order)) {
            stops.onEnded(book.account(order), book.id(order));
        }
        Event done = eventOfResting(Event.Kind.DONE, cause, order);
        done.outcome = outcome;
        reports.expected(done);
        leave(order);
    }

    /** An order that may expire can free its lock at any moment, so the sweep waits while it rests. */
    void leave(int order) {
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
    void meet(Request request, int order) {
        pulls.checkStillOpen(book.account(order), book.id(order), book.lastSend(order), request.sentTick);
        checkNotLate(request, book.id(order), book.expiresAt(order));
    }

    void meet(Request request, Stop stop) {
        pulls.checkStillOpen(stop.account, stop.id, stop.origin.lastSend, request.sentTick);
        checkNotLate(request, stop.id, stop.origin.expiresAt);
    }

    void checkNotLate(Request request, long id, long expiresAt) {
        if (expiresAt != 0 && request.sentMicros >= expiresAt) {
            violation(
                    Promise.DEADLINES,
                    request,
                    "was sent after order " + id + " should have expired, and found it live");
        }
    }

    /** By the time that the trade bears, which counts only where the venue's clocks are true. */
    void checkFillInTime(Request request, long id, long expiresAt, long venueMicros) {
        if (expiresAt != 0 && venueMicros >= expiresAt && request.sentMicros != 0) {
            violation(Promise.DEADLINES, request, "traded order " + id + " at or after its expiry time");
        }
    }

    /** Likewise. */
    void checkEntryInTime(Request entry, long expiresAt) {
        if (expiresAt != 0 && entry.venueMicros >= expiresAt && entry.sentMicros != 0) {
            violation(Promise.DEADLINES, entry, "entered at or after its expiry time");
        }
    }

    void checkNotEarly(Request request, long toldMicros, long expiresAt) {
        if (toldMicros != 0 && toldMicros + Options.CLOCK_SLACK_MICROS < expiresAt) {
            violation(Promise.DEADLINES, request, "ended an order as expired before its time");
        }
    }

    void done(Request request, long account, long id, Outcome outcome) {
        stops.onEnded(account, id);
        Event done = event(Event.Kind.DONE, request, account, id);
        done.outcome = outcome;
        reports.expected(done);
    }

    Event eventOfResting(Event.Kind kind, Request cause, int order) {
        Event event = event(kind, cause, book.account(order), book.id(order));
        return book.isLevel(order) ? event.ofLevel(book.side(order), book.price(order)) : event;
    }

    Event event(Event.Kind kind, Request cause, long account, long id) {
        return workspace.events.take().reset(kind, account, id, cause.pairSeq, cause.sentTick);
    }

    void violation(Promise promise, Request request, String what) {
        workspace.violation(promise, pair.id(), request + " at pair_seq " + request.pairSeq + " " + what);
    }
}
