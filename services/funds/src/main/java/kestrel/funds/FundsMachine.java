package kestrel.funds;

import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import kestrel.funds.changes.Change;
import kestrel.funds.changes.Replayer;
import kestrel.funds.changes.RevocationCheck;
import kestrel.funds.results.EffectWriter;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.MalformedException;
import kestrel.protocol.Stamp;
import kestrel.protocol.Venue;
import kestrel.protocol.funds.Balance;
import kestrel.protocol.funds.OpenOrder;
import kestrel.protocol.ledger.PostingSink;
import kestrel.state.FeedbackReducer;
import kestrel.state.Invariant;
import kestrel.state.LeaderContext;
import kestrel.state.Leadership;
import kestrel.state.Memory;
import kestrel.state.ReplicatedMachine;
import kestrel.state.RetiredBatches;
import org.jspecify.annotations.Nullable;

/** One partition of the funds service. Tools may read it between batches, on the thread that runs it. */
public final class FundsMachine implements ReplicatedMachine {
    private final FundsState state;
    private final Replayer replayer;
    private final Limits limits;
    private final RetiredBatches ledger;

    public FundsMachine(Memory memory, int partition) {
        this(memory, partition, Limits.DEFAULT, RetiredBatches.UNREACHABLE);
    }

    public FundsMachine(Memory memory, int partition, Limits limits, RetiredBatches ledger) {
        this.state = new FundsState(memory, partition);
        this.replayer = new Replayer(state);
        this.limits = limits;
        this.ledger = ledger;
    }

    @Override
    public void apply(long stamp, Batch batch) {
        try {
            state.followAuthor(Stamp.partition(stamp));
            replayer.apply(batch);
        } catch (MalformedException | IllegalStateException named) {
            throw named;
        } catch (RuntimeException e) {
            IllegalStateException broken =
                    Invariant.broken("the batch with stamp " + stamp + " fits the state before it");
            broken.initCause(e);
            throw broken;
        }
    }

    @Override
    public void useSpareThread(Predicate<BooleanSupplier> thread) {
        state.sideTasks.offerTo(thread);
    }

    @Override
    public Leadership lead(LeaderContext context) {
        return new FundsLeader(state, context, limits, ledger);
    }

    @Override
    public FeedbackReducer newReducer() {
        return new EffectWriter(state);
    }

    @Override
    public @Nullable Venue venue() {
        return state.venue();
    }

    @Override
    public void save(Encoder out) {
        Venue venue = state.venue();
        out.flag(venue != null);
        if (venue != null) {
            venue.write(out.u8(Change.FORMAT_VERSION));
            state.payouts.save(out);
        }
    }

    @Override
    public void load(Decoder in) {
        state.sessions.buildIndex();
        if (in.flag()) {
            state.setVenue(Replayer.readVenue(in));
            state.payouts.load(in);
        }
    }

    FundsState state() {
        return state;
    }

    /** Has each later {@link #apply} tell of what its batch accepted from a revoked key, for a frozen account or on a closed pair. */
    public void checkRevocations(Consumer<String> violations) {
        replayer.check(new RevocationCheck(state, violations));
    }

    public void forEachBalance(Consumer<Balance> consumer) {
        for (int slot = 1; slot < state.balances.accountSlotLimit(); slot++) {
            if (state.owns(state.balances.accountAt(slot))) {
                state.balances.forEachOf(slot, consumer);
            }
        }
    }

    /** What is locked for a reversal that waits for other partitions, and not for an order. */
    public void forEachReversalLock(PostingSink locks) {
        state.operationChanges.forEachReversalLock(locks);
    }

    /** The orders on each shard's book as of its {@link #appliedStamp}. Those still in flight are left out. */
    public void forEachOpenOrder(Consumer<OpenOrder> consumer) {
        for (int slot = 1; slot < state.orders.slotLimit(); slot++) {
            if (state.isResting(slot)) {
                state.list(slot, consumer);
            }
        }
    }

    /** This partition's deposits minus its withdrawals. Trades cross partitions, so only the sum over all is held. */
    public long netDeposits(int asset) {
        return state.balances.netDeposits(asset);
    }

    /** The stamp of the last entry of the shard's log that has been fed back, or zero. */
    public long appliedStamp(int shard) {
        return state.lanes.appliedStamp(shard);
    }

    /** Accepted requests whose results have not been fed back. */
    public long requestsInFlight(int shard) {
        return state.lanes.backlog(shard);
    }

    /** How many of this partition's next transfers and operations in the ledger an earlier release made, as settled at once. */
    public long earlierTransfers() {
        return state.lanes.earlierLeft(state.listing().transferLane());
    }

    /** A shard's trades, or this partition's transfers, that funds has applied and not yet seen in the ledger. */
    public long unsettledCount(int lane) {
        return state.lanes.moved(lane) - state.lanes.settled(lane);
    }
}
