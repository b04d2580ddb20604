package kestrel.funds.balances;

import java.util.List;
import kestrel.funds.FundsState;
import kestrel.funds.payouts.EarlierAnswers;
import kestrel.funds.results.Lanes;
import kestrel.protocol.Listing;
import kestrel.protocol.Pair;
import kestrel.protocol.Reason;
import kestrel.protocol.Side;
import kestrel.protocol.Transfer;
import kestrel.protocol.TransferId;
import kestrel.protocol.payout.FailedRow;
import kestrel.protocol.payout.Payout;
import kestrel.protocol.payout.PayoutRecord;
import kestrel.state.Rules;

/**
 * Applies trades, fees and transfers to funds' balances, where the money counts as unsettled until the ledger has
 * posted it, and then applies that settlement. The leader and its followers make the same calls, and nothing here
 * decides anything.
 */
public final class Movements {
    private final FundsState state;
    private final Balances balances;
    private final Lanes lanes;
    private final Rules rules;

    /** The state must have made its tables. */
    public Movements(FundsState state) {
        this.state = state;
        balances = state.balances;
        lanes = state.lanes;
        rules = state.rules;
    }

    /** The money of a fill, which the balance pays out of its lock. */
    public void trade(long account, int balance, Pair pair, Side side, long price, long lots, long fee) {
        long paid = pair.paid(side, price, lots);
        balances.pay(balance, paid);
        lanes.addUnsettled(pair.shard(), balance, -paid);
        move(pair.shard(), balances.open(account, pair.receivedAsset(side)), pair.received(side, price, lots) - fee);
        if (fee != 0 && state.owns(Listing.FEE_ACCOUNT)) {
            collectFee(pair.shard(), pair.receivedAsset(side), fee);
        }
    }

    public void collectFee(int shard, int asset, long units) {
        move(shard, balances.openForFees(asset), units);
    }

    /** One side of a rebate: the units are negative for the fee account. */
    public void moveRebate(int shard, long account, int asset, long units) {
        move(shard, balances.open(account, asset), units);
    }

    /** The units are a sum of postings of one sign, and of movements that were all made under the same rules. */
    public void settle(int lane, int balance, long units) {
        boolean isEarlier = lanes.earlierLeft(lane) > 0;
        if (isEarlier && lane == state.listing().transferLane()) {
            return;
        }
        if (!isEarlier && units > 0) {
            balances.addCredits(balance, -units);
        } else if (isEarlier && rules.countAllUnsettled()) {
            balances.settleEarlier(balance, units);
        }
        balances.settle(balance, units);
        lanes.addUnsettled(lane, balance, -units);
    }

    public void transfer(int batch, long account, int asset, long units) {
        depositOrWithdraw(account, asset, units);
        state.batches.countRow(batch);
    }

    /** Goes before {@link #transfer}. */
    public void noteTransfer(int batch, Transfer transfer) {
        TransferId id = transfer.id;
        if (transfer.isOnlyBooked()) {
            // The ledger shows no id, but the witness needs one, so that a later restore books it again.
            id = state.payouts.nextId(state.listing().partitionOf(transfer.account));
            state.payouts.earlier.mark(state.batches.id(batch), EarlierAnswers.Mark.ONLY_BOOKED);
        }
        if (id == null) {
            return;
        }
        state.payouts.countTransfer();
        if (transfer.awaitsWitness) {
            Payout.Source source = new Payout.Source(
                    state.listing().assets().get(transfer.asset),
                    transfer.reference,
                    state.batches.contents(batch),
                    transfer.keyId,
                    transfer.isOnlyBooked());
            state.payouts.enqueue(
                    new Payout(id, transfer.account, -transfer.units, state.batches.nextRow(batch), source));
        }
    }

    public void failOnRecord(int batch, Reason reason, long account) {
        state.payouts.enqueue(new FailedRow(
                state.batches.id(batch),
                state.batches.contents(batch).high(),
                state.batches.nextRow(batch),
                account,
                reason));
        state.batches.failRow(batch, reason);
    }

    public void readPayouts(PayoutRecord record) {
        state.payouts.read(record, state::owns, this::clearOwing);
    }

    /** It is then owed as if the witness had told of it: the account is frozen until {@link #rebook}. */
    public void oweBooking(int batch, Payout payout) {
        state.payouts.countTransfer();
        state.payouts.enqueue(payout);
        state.payouts.owed.add(payout);
        state.payouts.earlier.mark(state.batches.id(batch), EarlierAnswers.Mark.ONLY_BOOKED);
        state.batches.countRow(batch);
        clearOwing(payout.account());
    }

    private void clearOwing(long account) {
        // A restore has cancelled every order already.
        if (!state.reopening.isAwaited()) {
            state.clearings.follow(List.of(), List.of(account));
        }
    }

    public void rebook(long serial, int asset) {
        Payout payout = state.payouts.owed.book(serial);
        if (rules.markBookings()) {
            state.payouts.earlier.add(payout, asset);
        }
        depositOrWithdraw(payout.account(), asset, -payout.units());
    }

    public void passRow(int batch) {
        state.batches.passRow(batch, state.listing().splits().size());
    }

    /** For a movement of the transfer lane. */
    public void moveDirectly(long account, int asset, long units) {
        int balance = balances.open(account, asset);
        if (rules.countAllUnsettled()) {
            move(state.listing().transferLane(), balance, units);
        } else {
            balances.receive(balance, units);
        }
    }

    private void depositOrWithdraw(long account, int asset, long units) {
        moveDirectly(account, asset, units);
        balances.addNetDeposit(asset, units);
        lanes.move(state.listing().transferLane(), 1);
    }

    private void move(int lane, int balance, long units) {
        balances.move(balance, units);
        lanes.addUnsettled(lane, balance, units);
        if (units > 0 && rules.countAllUnsettled()) {
            balances.addCredits(balance, units);
        }
    }
}
