package kestrel.checker;

import org.jspecify.annotations.Nullable;

/**
 * Checks, for one pair, the promises of two request options: a request marked {@code once} takes effect at most once,
 * however often it is sent, and one with a deadline is not accepted after it.
 */
final class Options {
    /** The venue's logical time can run a little ahead of its clock. */
    static final long CLOCK_SLACK_MICROS = 1000;

    /** Copies that were sent and not refused. */
    private static final int COPIES = 0;

    private static final int DECIDED = 1;

    // Of an order's id: whether a cancel or replace marked once has named it, and whether one has ended too late.
    private static final int NAMED = 2;
    private static final int MISSED = 3;

    // All that were sent, refused or not.
    private static final int RETRIES = 4;
    private static final int UNMARKED = 5;

    private final Pair pair;
    private final Workspace workspace;
    private final Table once = new Table(UNMARKED + 1);

    Options(Pair pair, Workspace workspace) {
        this.pair = pair;
        this.workspace = workspace;
    }

    void sent(Request request) {
        if (request.once) {
            once.add(once.findOrAdd(request.account, request.id), COPIES, 1);
            once.add(once.find(request.account, request.id), request.isRetry ? RETRIES : UNMARKED, 1);
            if (request.action.amends()) {
                once.add(once.findOrAdd(request.account, request.target), NAMED, 1);
            }
        }
    }

    /** In the order of the pair's sequence. */
    void ran(Request request) {
        if (request.once && request.action.amends() && request.outcome == Outcome.TOO_LATE) {
            once.add(once.findOrAdd(request.account, request.target), MISSED, 1);
        } else if (request.once && !request.action.amends() && has(request, MISSED)) {
            violation(Promise.CANCEL_ORDER, request + " reached the book after its cancel or replace was too late");
        }
    }

    private boolean has(Request request, int field) {
        int row = once.find(request.account, request.id);
        return row != Table.NONE && once.get(row, field) > 0;
    }

    /** Such a request is a duplicate if its terms differ from the other's. */
    boolean hasCopy(Request request) {
        int row = request.once ? once.find(request.account, request.id) : Table.NONE;
        return row != Table.NONE && once.get(row, COPIES) > 1;
    }

    void accepted(Request request) {
        decided(request);
        if (request.once && !has(request, UNMARKED)) {
            violation(Promise.TAKEN_ONCE, request + " was accepted, though only retries of it were sent");
        }
        if (request.validUntil != 0 && request.sentMicros > request.validUntil && request.action != Action.CANCEL) {
            violation(Promise.DEADLINES, request + " was accepted, though it was sent after its valid_until");
        }
    }

    /** The reason is null for a refusal. */
    void turnedDown(Request request, @Nullable Rejection reason, long micros) {
        int row = request.once ? once.find(request.account, request.id) : Table.NONE;
        if (reason == null && row != Table.NONE) {
            once.add(row, COPIES, -1);
        } else if (reason == Rejection.REPEATED && !hasCopy(request)) {
            violation(Promise.JUSTIFIED_REJECTION, request + " was rejected as repeated, but had not come before");
        } else if (reason == Rejection.OVERTAKEN && !(request.once && has(request, NAMED))) {
            violation(Promise.JUSTIFIED_REJECTION, request + " was rejected as overtaken, but nothing had named it");
        } else if (reason == Rejection.NOT_RECEIVED
                && request.once
                && !request.isMarkedByApi
                && !has(request, RETRIES)) {
            violation(Promise.JUSTIFIED_REJECTION, request + " was rejected as not received, but had no retry");
        } else if (reason == Rejection.NOT_RECEIVED
                || reason == Rejection.STALE
                || reason == Rejection.INSUFFICIENT_FUNDS) {
            decided(request);
        }
        if (reason == Rejection.STALE && (request.validUntil == 0 || (micros != 0 && micros <= request.validUntil))) {
            violation(Promise.JUSTIFIED_REJECTION, request + " was rejected as stale before its valid_until");
        }
    }

    private void decided(Request request) {
        int row = request.once ? once.find(request.account, request.id) : Table.NONE;
        if (row != Table.NONE) {
            once.add(row, DECIDED, 1);
            if (once.get(row, DECIDED) > 1) {
                violation(Promise.TAKEN_ONCE, request + " was marked once, and was decided again");
            }
        }
    }

    private void violation(Promise promise, String message) {
        workspace.violation(promise, pair.id(), message);
    }
}
