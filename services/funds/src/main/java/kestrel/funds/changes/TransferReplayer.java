package kestrel.funds.changes;

import kestrel.funds.FundsState;
import kestrel.funds.Prefetch;
import kestrel.protocol.LaneRecord;
import kestrel.protocol.SliceReader;
import kestrel.protocol.Transfer;
import kestrel.state.Invariant;
import kestrel.state.Lookahead;
import org.jspecify.annotations.Nullable;

/** Makes a run of deposits and withdrawals, which a batch has in its transfer lane. It reads a group, fetches for it, and then makes them. */
final class TransferReplayer {
    private final FundsState state;
    private final ChangeReader reader;
    private final Prefetch prefetch;

    // The group.
    private final long[] accounts = new long[Lookahead.GROUP];
    private final int[] assets = new int[Lookahead.GROUP];
    private final long[] units = new long[Lookahead.GROUP];
    private final boolean[] pays = new boolean[Lookahead.GROUP];
    private int count;

    TransferReplayer(FundsState state, ChangeReader reader) {
        this.state = state;
        this.reader = reader;
        prefetch = new Prefetch(state);
    }

    Transfer next() {
        SliceReader slice = reader.slice(state.listing().transferLane());
        Invariant.check(slice.next() == LaneRecord.TRANSFER, "a batch's slices follow its body");
        return slice.transfer;
    }

    /** Makes the next so many rows of a batch of transfers. */
    void make(int batch, int rows, @Nullable RevocationCheck revocations) {
        for (int row = 0; row < rows; row++) {
            Transfer transfer = next();
            // A payout has its row's number, which depends on the rows before it.
            if (count == accounts.length || transfer.awaitsWitness) {
                makeGroup(batch, revocations);
            }
            state.movements.noteTransfer(batch, transfer);
            accounts[count] = transfer.account;
            assets[count] = transfer.asset;
            pays[count] = transfer.units < 0 && !transfer.rebooked;
            units[count++] = transfer.units;
            prefetch.transfer(transfer.account, transfer.asset);
        }
        makeGroup(batch, revocations);
    }

    private void makeGroup(int batch, @Nullable RevocationCheck revocations) {
        prefetch.fetch();
        for (int i = 0; i < count; i++) {
            state.movements.transfer(batch, accounts[i], assets[i], units[i]);
            if (revocations != null) {
                revocations.onTransfer(batch, accounts[i], pays[i]);
            }
        }
        count = 0;
    }
}
