package kestrel.funds.tables;

import static kestrel.state.RecordTable.NONE;

import kestrel.protocol.Action;
import kestrel.protocol.Outcome;
import kestrel.state.Invariant;
import kestrel.state.LongArray;
import kestrel.state.Memory;
import kestrel.state.RecordTable;

/**
 * The table in which releases before 0.6.0 kept a receipt while it was pending, and then in a queue until it was filed. Their logs name
 * its slots. It is emptied when the rules of 0.6.0 begin.
 */
public final class EarlierReceipts {
    // As in a {@link Receipt}.
    private static final int FINGERPRINT = 0;

    private static final int KIND = 1;

    private static final int PRICE = 2;
    private static final int TOTAL = 3;

    private static final int DETAIL = 4;

    /** While an order is pending, its {@link kestrel.protocol.OrderField#NAME_CHECK}. */
    private static final int FILLED_VALUE = 5;

    /**
     * The next in the queue (low half). The high half is the origin, which is negative. Releases up to 0.2.0 had a date there, and
     * kept the receipt here.
     */
    private static final int QUEUE = 6;

    // The rows of {@link #ends}.
    private static final int OLDEST = 0;
    private static final int FIRST_UNDATED = 1;
    private static final int NEWEST = 2;
    private static final int LAST_DATE = 3;

    private final RecordTable receipts;
    private final LongArray ends;

    private final Receipt view = new Receipt();

    private final ReceiptFile file;

    EarlierReceipts(Memory memory, ReceiptFile file) {
        this.file = file;
        receipts = memory.newTable(QUEUE + 1);
        ends = memory.newArray();
    }

    void add(Receipt receipt, long fingerprint) {
        int slot = receipts.insert(receipt.account, receipt.clientOrderId);
        receipts.set(slot, FINGERPRINT, fingerprint);
        receipts.set(slot, KIND, receipt.kind);
        setAmounts(slot, receipt);
        if (!receipt.isPending()) {
            enqueue(slot);
        }
    }

    public void noteName(int receipt, int check) {
        receipts.set(receipt, FILLED_VALUE, check);
    }

    public void noteOrigin(int receipt, int origin) {
        receipts.set(receipt, QUEUE, (long) origin << Integer.SIZE | next(receipt));
    }

    public void finish(int receipt, Outcome outcome) {
        Invariant.check(receipt != NONE && Receipt.isPending(receipts.get(receipt, KIND)), "a request finishes once");
        receipts.set(receipt, KIND, Receipt.finished(receipts.get(receipt, KIND), outcome));
        enqueue(receipt);
    }

    void finishOrder(Receipt ended, Outcome outcome) {
        int receipt = receipts.find(ended.account, ended.clientOrderId);
        finish(receipt, outcome);
        setAmounts(receipt, ended);
    }

    /** Up to when a release that kept no {@link ForgottenIds} may have dropped receipts, or zero. */
    public long untracedDate() {
        return ends.get(LAST_DATE);
    }

    public void fileOldest(int count, long date) {
        for (int left = count; left > 0; left--) {
            file.turnTo(date);
            file.add(view((int) ends.get(OLDEST)));
            dropOldest(1);
        }
        // Nothing is dated in the table any more.
        ends.set(FIRST_UNDATED, NONE);
    }

    /** An order's receipt may have outlived it, if a split took its account away. */
    void handOver(Orders orders, Notes notes, long date) {
        while (ends.get(OLDEST) != NONE) {
            fileOldest(1, date);
        }
        file.turnTo(date);
        for (int slot = 1; slot < receipts.slotLimit(); slot++) {
            if (receipts.inUse(slot)) {
                Receipt pending = view(slot);
                int order = orders.find(pending.account, pending.clientOrderId);
                if (pending.fate().action() != Action.NEW) {
                    file.add(pending);
                } else if (orders.isOnce(order)) {
                    notes.identify(order, pending.fingerprint, pending.origin, (int) receipts.get(slot, FILLED_VALUE));
                }
                receipts.remove(slot);
            }
        }
    }

    /** Only the logs of releases up to 0.2.0 call for it. */
    public void date(long seconds) {
        ends.set(LAST_DATE, seconds);
        for (int receipt = (int) ends.get(FIRST_UNDATED); receipt != NONE; receipt = next(receipt)) {
            receipts.set(receipt, QUEUE, seconds << Integer.SIZE | next(receipt));
        }
        ends.set(FIRST_UNDATED, NONE);
    }

    public void dropOldest(int count) {
        for (int i = 0; i < count; i++) {
            int receipt = (int) ends.get(OLDEST);
            ends.set(OLDEST, next(receipt));
            receipts.remove(receipt);
        }
    }

    private void setAmounts(int slot, Receipt receipt) {
        receipts.set(slot, PRICE, receipt.price);
        receipts.set(slot, TOTAL, receipt.total);
        receipts.set(slot, DETAIL, receipt.detail);
        receipts.set(slot, FILLED_VALUE, receipt.filledValue);
    }

    private void enqueue(int receipt) {
        if (ends.get(OLDEST) == NONE) {
            ends.set(OLDEST, receipt);
        } else {
            int newest = (int) ends.get(NEWEST);
            receipts.set(newest, QUEUE, receipts.get(newest, QUEUE) | receipt);
        }
        ends.set(NEWEST, receipt);
        if (ends.get(FIRST_UNDATED) == NONE) {
            ends.set(FIRST_UNDATED, receipt);
        }
    }

    private int next(int receipt) {
        return (int) receipts.get(receipt, QUEUE);
    }

    private Receipt view(int receipt) {
        view.account = receipts.keyA(receipt);
        view.clientOrderId = receipts.keyB(receipt);
        view.fingerprint = (int) receipts.get(receipt, FINGERPRINT);
        view.origin = Math.min(0, (int) (receipts.get(receipt, QUEUE) >> Integer.SIZE));
        view.kind = receipts.get(receipt, KIND);
        view.price = receipts.get(receipt, PRICE);
        view.total = receipts.get(receipt, TOTAL);
        view.detail = receipts.get(receipt, DETAIL);
        view.filledValue = Receipt.isPending(view.kind) ? 0 : receipts.get(receipt, FILLED_VALUE);
        return view;
    }
}
