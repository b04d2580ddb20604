package kestrel.funds.operations;

import java.util.stream.LongStream;
import kestrel.funds.FundsState;
import kestrel.funds.balances.Balances;
import kestrel.protocol.Listing;
import kestrel.protocol.funds.Envelope;
import kestrel.protocol.ledger.PostingSink;
import kestrel.protocol.operate.Operated;
import kestrel.protocol.operate.Operation;
import kestrel.protocol.operate.RetireBatch;
import kestrel.protocol.operate.ReversalVote;
import kestrel.protocol.operate.ReverseTrade;
import kestrel.protocol.operate.RoomStep;
import kestrel.protocol.operate.SetFrozen;

/** What operators' actions do to a partition's state, beyond changing the venue. */
public final class OperationChanges {
    private final FundsState state;
    private final Balances balances;
    private final PendingReversal reversal;

    /** The state must have made its tables. */
    public OperationChanges(FundsState state) {
        this.state = state;
        balances = state.balances;
        reversal = state.reversal;
    }

    /** What an operation does beyond its change to the venue. Like a transfer, it counts as settled once in the ledger. */
    public void operate(Operated operated) {
        Operation operation = operated.operation();
        if (operation instanceof ReverseTrade undone) {
            endReversal(false);
            forEachOwnPosting(undone, state.movements::moveDirectly);
            state.decisions.markReversed(undone);
        } else if (operation instanceof ReversalVote vote && vote.agrees()) {
            reversal.set(vote.reversal());
            forEachReversalLock((account, asset, units) -> balances.lock(balances.find(account, asset), units));
        } else if (operation instanceof RetireBatch move && move.recalled()) {
            state.batches.recall(move);
        } else if (operation instanceof RetireBatch move) {
            state.batches.retire(move);
        } else if (operation instanceof RoomStep step && step.isAnswer()) {
            balances.addRoom(step.asset(), -step.units());
        } else if (operation instanceof SetFrozen set && !set.frozen()) {
            state.freezes.lift(set.account());
        } else if (operation instanceof SetFrozen set && state.rules.setFirmsApart()) {
            state.freezes.freeze(set.account(), Envelope.keyTagOf(operated.keyId()));
        }
        state.lanes.move(state.listing().transferLane(), 1);
    }

    /** Releases what the pending reversal, if any, has locked. */
    public void endReversal(boolean carriedOut) {
        ReverseTrade pending = reversal.get();
        if (pending != null) {
            forEachReversalLock((account, asset, units) -> balances.release(balances.find(account, asset), units));
            reversal.clear();
            if (carriedOut) {
                // This partition has heard of it from the ledger.
                forEachOwnPosting(
                        pending, (account, asset, units) -> balances.receive(balances.open(account, asset), units));
            }
        }
    }

    public void forEachReversalLock(PostingSink locks) {
        ReverseTrade pending = reversal.get();
        if (pending != null) {
            pending.postings((account, asset, units) -> {
                if (units < 0 && state.owns(account)) {
                    locks.post(account, asset, -units);
                }
            });
        }
    }

    /**
     * Whether a pending reversal leaves any of these accounts' balances in doubt: what it has locked may come back, and
     * partition 0 may have carried it out, and told clients so, without this one knowing yet.
     */
    public boolean awaitsReversal(long firstAccount, long lastAccount) {
        ReverseTrade pending = reversal.get();
        return pending != null
                && LongStream.of(pending.base().payer(), pending.base().receiver(), Listing.FEE_ACCOUNT)
                        .anyMatch(account -> account >= firstAccount && account <= lastAccount && state.owns(account));
    }

    private void forEachOwnPosting(ReverseTrade undone, PostingSink sink) {
        undone.postings((account, asset, units) -> {
            if (state.owns(account)) {
                sink.post(account, asset, units);
            }
        });
    }
}
