package kestrel.funds.operations;

import kestrel.funds.FundsState;
import kestrel.funds.changes.Recorder;
import kestrel.funds.orders.Orders;
import kestrel.protocol.Removal;
import kestrel.protocol.Request;

/** Takes every order off the books of a restored venue, since its owner may have cancelled it in what was lost. */
public final class BookClearer {
    private static final int REMOVALS_PER_BATCH = 8192;

    private final FundsState state;
    private final Orders orders;
    private final Recorder recorder;
    private final Request removal = new Request();
    private int next = 1;

    public BookClearer(FundsState state, Recorder recorder) {
        this.state = state;
        orders = state.orders;
        this.recorder = recorder;
    }

    /** Fills one batch, and returns whether orders are left. */
    public boolean clearSome() {
        for (int left = REMOVALS_PER_BATCH; left > 0 && next < orders.slotLimit(); next++) {
            if (orders.inUse(next)
                    && orders.canRest(next)
                    && !orders.isRemoving(next)
                    && state.owns(orders.account(next))) {
                removal.remove(orders.account(next), orders.pair(next), orders.clientOrderId(next), Removal.OPERATOR);
                recorder.accept(removal, next);
                left--;
            }
        }
        return next < orders.slotLimit();
    }
}
