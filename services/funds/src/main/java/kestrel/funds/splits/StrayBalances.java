package kestrel.funds.splits;

import kestrel.funds.FundsState;
import kestrel.funds.Waiters;
import kestrel.funds.balances.Balances;
import kestrel.funds.shares.Capacity;

/**
 * Both halves of a split keep every balance. Settlement holds each once, so those of the other half must not count against this one's
 * part of its heap. They are counted only once that matters, a few in each turn.
 */
public final class StrayBalances implements Waiters.Waiter {
    private static final int SLOTS_PER_STEP = 64;

    private final FundsState state;
    private final Capacity capacity;
    private final Waiters waiters;
    private boolean isStarted;
    private int next = 1;
    private int count;

    public StrayBalances(FundsState state, Capacity capacity, Waiters waiters) {
        this.state = state;
        this.capacity = capacity;
        this.waiters = waiters;
    }

    public void countIfNeeded() {
        if (!isStarted && state.balances.size() >= capacity.limits().balances() / 8 * 7 && state.mayHoldStrays()) {
            isStarted = true;
            waiters.add(this);
        }
    }

    @Override
    public boolean advance() {
        Balances balances = state.balances;
        // Balances are never closed, so their slots have no holes.
        for (; next <= balances.size(); next++) {
            if (next % SLOTS_PER_STEP == 0 && !waiters.spend(1)) {
                return false;
            }
            count += state.owns(balances.account(next)) ? 0 : 1;
        }
        capacity.discountBalances(count);
        return true;
    }
}
