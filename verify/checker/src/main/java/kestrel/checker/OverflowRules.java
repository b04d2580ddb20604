package kestrel.checker;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import kestrel.checker.accounts.Effect;

/**
 * The checker's model of the rule that keeps an order's filled value within 63 bits in an auction's uncross. An order
 * whose share would overflow is removed beforehand: bids before asks, by priority, and each under the price that the
 * book then gives. One that is left with no room is removed straight afterwards.
 */
final class OverflowRules {
    private final Book book;
    private final Workspace workspace;
    private final Expectations expect;
    private final Ladders ladders;
    private final Phases phases;

    /** Those that the last uncross has left with no room. The sweep waits at its tick for each. */
    private final Queue<Integer> full = new ArrayDeque<>();

    private Request uncross = new Request();

    OverflowRules(Book book, Workspace workspace, Expectations expect, Ladders ladders, Phases phases) {
        this.book = book;
        this.workspace = workspace;
        this.expect = expect;
        this.ladders = ladders;
        this.phases = phases;
    }

    void beforeUncross(Request change) {
        int order = firstToOverflow();
        if (order != Table.NONE) {
            expect.violation(
                    Promise.TRADING_RULES, change, "takes the value of order " + book.id(order) + " past 63 bits");
        }
    }

    void afterUncross(Request change) {
        uncross = change;
        for (Side taker : List.of(Side.SELL, Side.BUY)) {
            int order = book.bestFor(taker);
            if (change.step != null
                    && change.step.volume() > 0
                    && order != Table.NONE
                    && book.lotsThatFit(order, book.price(order)) < (book.isLevel(order) ? book.open(order) : 1)) {
                full.add(order);
                workspace.hold(change.sentTick);
            }
        }
    }

    void remove(Request removal) {
        boolean follows = !full.isEmpty();
        int order = follows ? full.remove() : phases.collects() ? firstToOverflow() : Table.NONE;
        long possibleTick = follows ? uncross.sentTick : phases.earliestUncrossTick();
        if (order == Table.NONE
                || book.account(order) != removal.account
                || (removal.removesLadder
                        ? !book.isLevel(order)
                        : book.find(removal.account, removal.target) != order)) {
            expect.violation(Promise.REMOVAL_HAS_CAUSE, removal, "is not of the next order that overflows");
        } else if (removal.removesLadder) {
            ladders.end(removal, ladders.removeAll(removal.account), Outcome.OVERFLOW, possibleTick);
        } else {
            Effect release =
                    workspace.effect.reset(removal.account, possibleTick, removal.resultTick, removal.resultTick);
            expect.takeOff(removal, order, release, Outcome.OVERFLOW);
        }
        if (follows) {
            workspace.release(uncross.sentTick);
        }
    }

    void requireAllEnded(Request next) {
        for (; !full.isEmpty(); workspace.release(uncross.sentTick)) {
            expect.violation(
                    Promise.TRADING_RULES,
                    next,
                    "finds order " + book.id(full.remove()) + " open with no room for its value");
        }
    }

    void finish() {
        requireAllEnded(uncross);
    }

    private int firstToOverflow() {
        Clearing clearing = Clearing.of(book, phases.recent.reference());
        for (Side side : Side.values()) {
            long left = clearing.volume();
            for (var orders = book.byPriority(side).iterator(); left > 0; ) {
                int order = orders.nextInt();
                long lots = Math.min(left, book.open(order));
                if (book.lotsThatFit(order, clearing.price()) < lots) {
                    return order;
                }
                left -= lots;
            }
        }
        return Table.NONE;
    }
}
