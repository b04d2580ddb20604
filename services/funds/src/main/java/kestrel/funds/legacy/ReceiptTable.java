package kestrel.funds.legacy;

import static kestrel.state.RecordTable.NONE;

import kestrel.funds.retries.ForgottenIds;
import kestrel.funds.retries.Receipt;
import kestrel.protocol.Outcome;
import kestrel.protocol.Rulebook;
import kestrel.state.Invariant;
import kestrel.state.LongArray;
import kestrel.state.Lookahead;
import kestrel.state.Memory;
import kestrel.state.RecordTable;
import org.jspecify.annotations.Nullable;

/**
 * The receipts of requests that were decided under the rules up to 0.6.0. A table holds those that are still pending. Finished ones
 * wait there in a queue for a moment, and are then moved to the {@link ReceiptFile}. Under later rules both only empty.
 */
public final class ReceiptTable {
    // As in a {@link Receipt}.
    private static final int FINGERPRINT = 0;

    private static final int KIND = 1;

    private static final int PRICE = 2;
    private static final int TOTAL = 3;

    private static final int DETAIL = 4;

    /** While an order is pending, its {@link kestrel.protocol.Request#nameCheck}. */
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

    private static final int BYTES = RecordTable.bytesPerRecord(QUEUE + 1);

    private final RecordTable receipts;
    private final LongArray ends;
    private final ReceiptFile file;
    private final Lookahead oldest;
    private final Receipt view = new Receipt();

    // What the next {@link #fetch} is for.
    private final Lookahead expected;
    private final long[] accounts = new long[2 * Lookahead.GROUP];
    private final long[] ids = new long[2 * Lookahead.GROUP];
    private int expectedCount;

    public ReceiptTable(Memory memory) {
        receipts = memory.newTable(QUEUE + 1);
        ends = memory.newArray();
        file = new ReceiptFile(memory.addedIn(Rulebook.V0_3));
        oldest = new Lookahead(receipts);
        expected = new Lookahead(receipts);
    }

    public void buildIndex(long salt) {
        file.buildIndex(salt);
    }

    public long bytes() {
        return (long) receipts.size() * BYTES + file.bytes();
    }

    public long filedBytes() {
        return file.bytes();
    }

    public void expect(long account, long id) {
        if (expectedCount < ids.length) {
            expected.addKey(account, id);
            accounts[expectedCount] = account;
            ids[expectedCount++] = id;
        }
    }

    public void expect(int receipt) {
        expected.addSlot(receipt);
    }

    /** Only a leader searches the file. */
    public void fetch(boolean withFile) {
        expected.fetchBuckets();
        file.prefetch(accounts, ids, withFile ? expectedCount : 0);
        expected.fetchRecords();
        expected.clear();
        expectedCount = 0;
    }

    /** Pending or finished. The result is valid until the next call. */
    public @Nullable Receipt lookUp(long account, long clientOrderId) {
        int receipt = find(account, clientOrderId);
        return receipt == NONE ? file.find(account, clientOrderId) : view(receipt);
    }

    /** The slot of a receipt that has not been filed. */
    public int find(long account, long clientOrderId) {
        return receipts.find(account, clientOrderId);
    }

    public void addFinished(long account, long id, long fingerprint, long kind, long price, long total, long target) {
        enqueue(add(account, id, fingerprint, kind, price, total, target));
    }

    public void noteName(int receipt, int check) {
        receipts.set(receipt, FILLED_VALUE, check);
    }

    /** The {@link kestrel.protocol.Request#nameCheck} of an open order, or zero. */
    public int nameCheckOf(long account, long clientOrderId) {
        int receipt = find(account, clientOrderId);
        return receipt != NONE && Receipt.isPending(receipts.get(receipt, KIND))
                ? (int) receipts.get(receipt, FILLED_VALUE)
                : 0;
    }

    public void noteOrigin(int receipt, int origin) {
        receipts.set(receipt, QUEUE, (long) origin << Integer.SIZE | next(receipt));
    }

    public void finish(int receipt, Outcome outcome) {
        Invariant.check(receipt != NONE && Receipt.isPending(receipts.get(receipt, KIND)), "a request finishes once");
        receipts.set(receipt, KIND, Receipt.finished(receipts.get(receipt, KIND), outcome));
        enqueue(receipt);
    }

    public void finishOrder(int receipt, Outcome outcome, long price, long total, long filled, long filledValue) {
        finish(receipt, outcome);
        receipts.set(receipt, PRICE, price);
        receipts.set(receipt, TOTAL, total);
        receipts.set(receipt, DETAIL, filled);
        receipts.set(receipt, FILLED_VALUE, filledValue);
    }

    /** Takes out an open order's receipt. The result is valid until the next call. */
    public Receipt remove(long account, long clientOrderId) {
        int receipt = find(account, clientOrderId);
        Invariant.check(receipt != NONE && Receipt.isPending(receipts.get(receipt, KIND)), "an order finishes once");
        Receipt removed = view(receipt);
        receipts.remove(receipt);
        return removed;
    }

    public long lastDate() {
        return Math.max(ends.get(LAST_DATE), file.lastDate());
    }

    /** Up to when a release that kept no {@link ForgottenIds} may have dropped receipts, or zero. */
    public long untracedDate() {
        return ends.get(LAST_DATE);
    }

    /** How many wait to be filed, up to a limit. */
    public int countFinished(int limit) {
        int count = 0;
        for (int receipt = (int) ends.get(OLDEST); count < limit && receipt != NONE; receipt = next(receipt)) {
            count++;
        }
        return count;
    }

    public void fileOldest(int count, long date) {
        for (int left = count; left > 0; left -= Lookahead.GROUP) {
            int group = Math.min(left, Lookahead.GROUP);
            for (int i = 0, receipt = (int) ends.get(OLDEST); i < group; i++, receipt = next(receipt)) {
                oldest.addSlot(receipt);
                file.add(view(receipt), date);
            }
            oldest.fetchForRemoval(group);
            oldest.clear();
            dropOldest(group);
        }
        file.finishAdding();
        // Nothing is dated in the table any more.
        ends.set(FIRST_UNDATED, NONE);
    }

    public boolean startsBefore(long date) {
        return file.startsBefore(date);
    }

    public void dropOldestPage(ForgottenIds forgotten) {
        forgotten.onPageDropped(file.firstDate());
        file.dropOldestPage(forgotten);
        forgotten.flush();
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

    public int add(long account, long id, long fingerprint, long kind, long price, long total, long target) {
        int receipt = receipts.insert(account, id);
        receipts.set(receipt, FINGERPRINT, fingerprint);
        receipts.set(receipt, KIND, kind);
        receipts.set(receipt, PRICE, price);
        receipts.set(receipt, TOTAL, total);
        receipts.set(receipt, DETAIL, target);
        return receipt;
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

    private int originOf(int receipt) {
        return Math.min(0, (int) (receipts.get(receipt, QUEUE) >> Integer.SIZE));
    }

    private Receipt view(int receipt) {
        view.account = receipts.keyA(receipt);
        view.clientOrderId = receipts.keyB(receipt);
        view.fingerprint = (int) receipts.get(receipt, FINGERPRINT);
        view.origin = originOf(receipt);
        view.kind = receipts.get(receipt, KIND);
        view.price = receipts.get(receipt, PRICE);
        view.total = receipts.get(receipt, TOTAL);
        view.detail = receipts.get(receipt, DETAIL);
        view.filledValue = Receipt.isPending(view.kind) ? 0 : receipts.get(receipt, FILLED_VALUE);
        return view;
    }
}
