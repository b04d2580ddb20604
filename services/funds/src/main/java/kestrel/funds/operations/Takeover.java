package kestrel.funds.operations;

import kestrel.funds.FundsState;
import kestrel.funds.Waiters;
import kestrel.funds.orders.Removals;
import kestrel.funds.sessions.DisconnectTimers;
import kestrel.protocol.Removal;
import kestrel.state.LeaderContext;

/**
 * After a forced promotion, cancels what firms would not leave unwatched: every ladder of quotes, and the orders that timers guard.
 * Each leader looks again until the venue has opened, in case the last one did not finish.
 */
public final class Takeover implements Waiters.Waiter {
    /** As much work as one removal. */
    private static final int SLOTS_PER_STEP = 16;

    private final FundsState state;
    private final LeaderContext context;
    private final Removals removals;
    private final DisconnectTimers timers;
    private final Waiters waiters;
    private boolean pending;
    private int next = 1;

    public Takeover(
            FundsState state, LeaderContext context, Removals removals, DisconnectTimers timers, Waiters waiters) {
        this.state = state;
        this.context = context;
        this.removals = removals;
        this.timers = timers;
        this.waiters = waiters;
        pending = state.reopening.followsPromotion();
        if (pending) {
            waiters.add(this);
        }
    }

    /** No operator's action is decided meanwhile, so nothing can open. */
    public boolean isPending() {
        return pending;
    }

    @Override
    public boolean advance() {
        for (; next < state.orders.slotLimit(); next++) {
            if (next % SLOTS_PER_STEP == 0 && !waiters.spend(1)) {
                return false;
            }
            if (state.orders.inUse(next) && state.orders.isLadder(next) && removals.removeOne(next, Removal.OPERATOR)) {
                waiters.spend(1);
            }
        }
        pending = timers.isAnyDue();
        if (!pending) {
            // The first partition hears of the end once a batch with it has been ordered.
            context.requestSeal();
        }
        return !pending;
    }
}
