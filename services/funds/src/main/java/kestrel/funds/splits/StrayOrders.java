package kestrel.funds.splits;

import kestrel.funds.FundsState;
import kestrel.funds.Waiters;
import kestrel.funds.changes.Recorder;
import kestrel.protocol.Outcome;

/**
 * Forgets the orders of accounts that the other half of a split has taken, a few in each turn. Their shards are not told. Every
 * new leader looks again, in case the last one did not finish.
 */
public final class StrayOrders implements Waiters.Waiter {
    /** As much work as one removal. */
    private static final int SLOTS_PER_STEP = 16;

    private final FundsState state;
    private final Recorder recorder;
    private final Waiters waiters;
    private int next = 1;

    private StrayOrders(FundsState state, Recorder recorder, Waiters waiters) {
        this.state = state;
        this.recorder = recorder;
        this.waiters = waiters;
    }

    public static void sweep(FundsState state, Recorder recorder, Waiters waiters) {
        if (state.mayHoldStrays()) {
            waiters.add(new StrayOrders(state, recorder, waiters));
        }
    }

    /** Its receipt here would otherwise stay pending for good. Nobody can ask for it. */
    public static void forget(FundsState state, Recorder recorder, int order) {
        if (state.orders.isOnce(order)) {
            recorder.finishOrder(order, Outcome.CANCELLED, 0, 0);
        }
        recorder.end(order, 0);
    }

    @Override
    public boolean advance() {
        for (; next < state.orders.slotLimit(); next++) {
            if (next % SLOTS_PER_STEP == 0 && !waiters.spend(1)) {
                return false;
            }
            if (state.orders.inUse(next) && !state.owns(state.orders.account(next))) {
                waiters.spend(1);
                forget(state, recorder, next);
            }
        }
        return true;
    }
}
