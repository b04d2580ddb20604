package kestrel.funds;

import java.util.ArrayDeque;

/**
 * A funds leader's cooperative scheduler, for requests and calls that must wait and for long jobs such as sweeps of a
 * table. It polls each waiter when something may have changed, within a budget of work for each turn, so that none
 * holds up new orders. It also keeps the leader's running time, by which waits expire.
 */
public final class Waiters {
    /** In requests, rows or checks of a waiter: under a millisecond. */
    private static final int BUDGET = 1024;

    private static final long TIMEOUT_CHECK_NANOS = 10_000_000;
    /** A longer gap between turns means that this process was paused, which is no reason to refuse anyone. */
    private static final long LONGEST_TURN_NANOS = 100_000_000;

    @FunctionalInterface
    public interface Waiter {
        /** Returns true once it has finished. */
        boolean advance();
    }

    private final ArrayDeque<Waiter> waiting = new ArrayDeque<>();
    private final long waitNanos;
    private boolean started;
    private long lastTurnNanos;
    private long runningNanos;
    private long nextCheckNanos;
    private boolean woken;
    private int turnsOwed;
    private int budget;
    private int addedWork;

    Waiters(long waitNanos) {
        this.waitNanos = waitNanos;
    }

    public void add(Waiter waiter) {
        waiting.add(waiter);
        wake();
    }

    /** Adds to the next turn's budget, so that what waits is worked off faster than it comes. */
    public void expect(int work) {
        addedWork += work;
    }

    public void wake() {
        woken = true;
    }

    /** Nanoseconds for which this leader has been running, as of its last turn. */
    public long now() {
        return runningNanos;
    }

    /** When a wait that starts now must end. */
    public long deadline() {
        return runningNanos + waitNanos;
    }

    public boolean hasPassed(long deadline) {
        return runningNanos >= deadline;
    }

    /** Takes from this turn's budget. After a false the waiter returns, and will be called again at once. */
    public boolean spend(int work) {
        if (budget <= 0) {
            wake();
            return false;
        }
        budget -= work;
        return true;
    }

    boolean work(long nowNanos) {
        runningNanos += started ? Math.clamp(nowNanos - lastTurnNanos, 0, LONGEST_TURN_NANOS) : 0;
        started = true;
        lastTurnNanos = nowNanos;
        if (woken || runningNanos >= nextCheckNanos) {
            woken = false;
            nextCheckNanos = runningNanos + TIMEOUT_CHECK_NANOS;
            turnsOwed = waiting.size();
        }
        budget = BUDGET + addedWork;
        addedWork = 0;
        for (; turnsOwed > 0 && budget > 0; budget--) {
            turnsOwed--;
            Waiter waiter = waiting.remove();
            if (!waiter.advance()) {
                waiting.add(waiter);
            }
        }
        return turnsOwed > 0 || (woken && !waiting.isEmpty());
    }
}
