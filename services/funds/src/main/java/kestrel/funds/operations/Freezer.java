package kestrel.funds.operations;

import java.util.HashSet;
import java.util.Set;
import kestrel.funds.FundsState;
import kestrel.funds.Waiters;
import kestrel.funds.changes.Recorder;
import kestrel.funds.orders.Removals;
import kestrel.protocol.Removal;
import kestrel.protocol.Request;

/** Takes frozen accounts' orders off the books. A new leader goes on with what the last one left. */
public final class Freezer {
    private final FundsState state;
    private final Recorder recorder;
    private final Removals removals;
    private final Waiters waiters;
    private final Set<Long> clearing = new HashSet<>();

    public Freezer(FundsState state, Recorder recorder, Removals removals, Waiters waiters) {
        this.state = state;
        this.recorder = recorder;
        this.removals = removals;
        this.waiters = waiters;
        if (state.venue() != null) {
            // An earlier release left no note of what it owed.
            state.venue().frozen().forEach(this::start);
        }
        follow();
    }

    /** Call it after each change of the venue. */
    public void follow() {
        state.clearings.owed().forEach(this::start);
    }

    private void start(long account) {
        if (clearing.add(account)) {
            // Accounts may change partition in a pause.
            waiters.add(() -> !state.isPaused() && clear(account));
        }
    }

    private boolean clear(long account) {
        boolean owed = state.clearings.isOwed(account);
        if (state.owns(account) && (owed || state.restrictions.isFrozen(account)) && !removeAll(account)) {
            return false;
        }
        if (owed) {
            recorder.endClearing(account);
        }
        return clearing.remove(account);
    }

    private boolean removeAll(long account) {
        if (!removals.isReady(account, Request.ALL_PAIRS) || !waiters.spend(1)) {
            return false;
        }
        int sent = removals.removeAll(account, Request.ALL_PAIRS, Removal.OPERATOR);
        waiters.spend(sent);
        return sent < Removals.MAX_AT_ONCE;
    }
}
