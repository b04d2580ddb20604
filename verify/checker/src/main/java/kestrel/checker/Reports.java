package kestrel.checker;

import java.util.Objects;
import kestrel.checker.accounts.Effect;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Compares the events that the venue reported for one pair with those that the checker's own book expects, account by
 * account and in order. Either may come first, so an account's queue holds only reported events or only expected ones,
 * and is gone once the two agree.
 */
final class Reports {
    private final Pair pair;
    private final Workspace workspace;
    /** The last event of each queue, whose {@code next} is the first. */
    private final Long2ObjectHashMap<Event> queues = new Long2ObjectHashMap<>(64, 0.4f);

    Reports(Pair pair, Workspace workspace) {
        this.pair = pair;
        this.workspace = workspace;
    }

    void reported(Event event) {
        event.reported = true;
        offer(event);
    }

    void expected(Event event) {
        event.reported = false;
        if (event.passive) {
            workspace.hold(event.tick);
        }
        offer(event);
    }

    /** Nothing more is expected for this account up to this number. */
    void ranUpTo(long account, long pairSeq) {
        for (Event last = queues.get(account);
                last != null && last.reported && last.next.pairSeq <= pairSeq;
                last = queues.get(account)) {
            dismiss(takeFirst(last), pairSeq);
        }
    }

    /** Whether the next event that the account is owed has this event's id and number. */
    boolean awaits(Event event) {
        Event last = queues.get(event.account);
        return last != null && !last.reported && last.next.pairSeq == event.pairSeq && last.next.isOfOrder(event.id);
    }

    /** The account's first report that the book has not reached yet. */
    @Nullable
    Event nextReported(long account) {
        Event last = queues.get(account);
        return last != null && last.reported ? last.next : null;
    }

    /** Given that the account's next report is a level's fill: whether the same request goes on to meet another of its levels. */
    boolean meetsMoreLevels(long account) {
        Event last = queues.get(account);
        if (last == null) {
            return false;
        }
        boolean meets = false;
        for (Event event = last.next; !event.equals(last); ) {
            event = event.next;
            meets |= event.pairSeq == last.next.pairSeq
                    && event.level != 0
                    && (event.kind != Event.Kind.DONE || event.outcome != Outcome.FILLED);
        }
        return meets;
    }

    /** Whether the reports that the book has not reached yet leave this order open. */
    boolean leavesOpen(long account, long id, boolean openOnBook) {
        boolean open = openOnBook;
        Event last = queues.get(account);
        if (last != null && last.reported) {
            Event event = last;
            do {
                event = event.next;
                if (event.isOfOrder(id) && event.kind != Event.Kind.AMENDED) {
                    open = event.kind != Event.Kind.DONE;
                }
            } while (!event.equals(last));
        }
        return open;
    }

    void finish() {
        for (long account : queues.keySet().stream().mapToLong(Long::longValue).toArray()) {
            for (Event last = queues.get(account); last != null; last = queues.get(account)) {
                dismiss(takeFirst(last), -1);
            }
        }
    }

    private void offer(Event event) {
        Event last = queues.get(event.account);
        while (last != null && last.reported != event.reported) {
            Event first = last.next;
            if (first.pairSeq > event.pairSeq || (first.pairSeq == event.pairSeq && event.kind == Event.Kind.AMENDED)) {
                dismiss(event, first.pairSeq);
                return;
            }
            takeFirst(last);
            if (first.pairSeq == event.pairSeq && first.kind != Event.Kind.AMENDED) {
                compare(event.reported ? event : first, event.reported ? first : event);
                return;
            }
            dismiss(first, event.pairSeq);
            last = queues.get(event.account);
        }
        if (last == null) {
            event.next = event;
        } else {
            event.next = last.next;
            last.next = event;
        }
        queues.put(event.account, event);
    }

    private Event takeFirst(Event last) {
        Event first = last.next;
        if (first.equals(last)) {
            queues.remove(last.account);
        } else {
            last.next = first.next;
        }
        return first;
    }

    private void compare(Event reported, Event expected) {
        boolean sameTerms = reported.sameTerms(expected);
        if (!sameTerms
                || reported.tradeSeq != expected.tradeSeq
                || reported.fee != expected.fee
                || reported.rebate != expected.rebate) {
            Promise promise = reported.tradeSeq != expected.tradeSeq ? Promise.TRADE_SEQUENCE : Promise.FEES;
            workspace.violation(
                    sameTerms ? promise : unlessTurnedDown(reported, Promise.TRADING_RULES),
                    pair.id(),
                    "reported " + reported + " where the rules give " + expected);
        }
        if (expected.passive && expected.venueMicros != 0 && reported.venueMicros != expected.venueMicros) {
            workspace.violation(
                    Promise.AUCTIONS, pair.id(), reported + " has another time than its uncross's first fill");
        }
        if (expected.passive && reported.tick < expected.tick) {
            workspace.violation(Promise.NO_EFFECT, pair.id(), reported + " came before its taker's request was sent");
        }
        retire(expected, reported.tick);
        workspace.events.giveBack(reported);
    }

    /** Drops an event that has no counterpart, which is right only for an amendment's {@code done} at its own number. */
    private void dismiss(Event event, long currentPairSeq) {
        Promise promise = event.kind == Event.Kind.DONE ? Promise.ONE_OUTCOME : Promise.REPORTS_IN_ORDER;
        if (!event.reported) {
            workspace.violation(promise, pair.id(), event + " was not reported in its turn");
            retire(event, workspace.now());
            return;
        }
        if (event.kind != Event.Kind.AMENDED || event.pairSeq != currentPairSeq) {
            workspace.violation(
                    unlessTurnedDown(event, promise), pair.id(), event + " is repeated, out of turn or has no cause");
        }
        workspace.events.giveBack(event);
    }

    private Promise unlessTurnedDown(Event reported, Promise promise) {
        return workspace.wasTurnedDown(reported.account, reported.id) ? Promise.NO_EFFECT : promise;
    }

    private void retire(Event expected, long toldTick) {
        if (expected.passive) {
            Effect effect = workspace.effect.reset(expected.account, expected.tick, toldTick, toldTick);
            effect.on(pair, expected.pairSeq, expected.side);
            effect.trade(Objects.requireNonNull(expected.terms), expected.price, expected.quantity, expected.fee);
            effect.released = expected.saved;
            effect.rebate(expected.rebate);
            effect.closedId = expected.closes ? expected.id : 0;
            workspace.emit(effect);
            workspace.release(expected.tick);
        }
        workspace.events.giveBack(expected);
    }
}
