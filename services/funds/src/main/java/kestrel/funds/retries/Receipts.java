package kestrel.funds.retries;

import static kestrel.state.RecordTable.NONE;

import kestrel.funds.balances.Balances;
import kestrel.funds.legacy.EarlierResendNotes;
import kestrel.funds.shares.ReceiptShares;
import kestrel.protocol.Action;
import kestrel.protocol.Fingerprint;
import kestrel.protocol.OrderField;
import kestrel.protocol.Outcome;
import kestrel.protocol.Quotes;
import kestrel.protocol.Request;
import kestrel.protocol.Rulebook;
import kestrel.protocol.funds.Fate;
import kestrel.state.Invariant;
import kestrel.state.LongArray;
import kestrel.state.Lookahead;
import kestrel.state.Memory;
import kestrel.state.OrderNotes;
import kestrel.state.RecordTable;
import kestrel.state.Rules;
import org.jspecify.annotations.Nullable;

/**
 * The requests marked once, by account and client order id, and what became of each. A table holds those that are still
 * pending. Finished ones wait there in a queue for a moment, and are then moved to the {@link ReceiptFile}.
 */
public final class Receipts {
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

    private static final long ODD = 0x9E37_79B9_7F4A_7C15L;

    public static final int BYTES = RecordTable.bytesPerRecord(QUEUE + 1);

    private final Rules rules;
    private final RecordTable receipts;
    private final LongArray ends;

    /** Of the finished receipts that wait to be filed. */
    private final OrderNotes labels;

    private final Lookahead oldest;
    private final Receipt view = new Receipt();

    public final ReceiptFile file;
    public final ForgottenIds forgotten;
    public final ResendCutoffs cutoffs;
    public final EarlierResendNotes earlierNotes;
    public final ReceiptShares shares;
    /** The number of the latest history that a leader has served, and the time from which it has. */
    private final LongArray served;

    public Receipts(Memory memory, Balances balances, Rules rules) {
        this.rules = rules;
        receipts = memory.newTable(QUEUE + 1);
        ends = memory.newArray();
        oldest = lookahead();
        file = new ReceiptFile(memory.addedIn(Rulebook.V0_3));
        forgotten = new ForgottenIds(memory.addedIn(Rulebook.V0_3), balances, rules);
        earlierNotes = new EarlierResendNotes(memory, forgotten);
        cutoffs = new ResendCutoffs(memory);
        shares = new ReceiptShares(memory);
        served = memory.addedIn(Rulebook.V0_5).newArray();
        labels = new OrderNotes(memory.addedIn(Rulebook.V0_7));
    }

    public Lookahead lookahead() {
        return new Lookahead(receipts);
    }

    public long bytes() {
        return (long) receipts.size() * BYTES + file.bytes() + cutoffs.bytes();
    }

    /** Pending or finished. The result is valid until the next call. */
    public @Nullable Receipt lookUp(long account, long clientOrderId) {
        int receipt = find(account, clientOrderId);
        return receipt == NONE ? file.find(account, clientOrderId) : view(receipt);
    }

    /** As {@link #lookUp}, for the first quote with that id and {@link OrderField#ID_APART}. */
    public @Nullable Receipt lookUpApart(long account, long clientOrderId) {
        return lookUp(-account, idOnPair(clientOrderId, Request.ALL_PAIRS));
    }

    /** As {@link #lookUp}, for the quote with that id on one pair. */
    public @Nullable Receipt lookUpQuote(long account, long clientOrderId, int pair) {
        Receipt found = lookUp(account, clientOrderId);
        found = isOfQuoteOn(pair, found) ? found : lookUpApart(account, clientOrderId);
        return isOfQuoteOn(pair, found) ? found : lookUp(-account, idOnPair(clientOrderId, pair));
    }

    /** As {@link #lookUp}, for a pull that is {@link Quotes#APART_FROM_REJECTED}. */
    public @Nullable Receipt lookUpPull(long account, long clientOrderId, int pair) {
        return lookUp(-account, idOfPull(clientOrderId, pair));
    }

    /** Whether the receipt that {@link #lookUp} finds is a quote's. It is then later than any that {@link #lookUpApart} finds. */
    public boolean namesQuote(long account, long clientOrderId) {
        Receipt receipt = lookUp(account, clientOrderId);
        return receipt != null && receipt.isOfQuote();
    }

    private static boolean isOfQuoteOn(int pair, @Nullable Receipt receipt) {
        return receipt != null && receipt.isOfQuote() && receipt.pair() == pair;
    }

    /**
     * Whether it is a quote whose id another request has taken, or may. A quote's id need only be new on its pair, so its receipt
     * then goes under the negated account and {@link #sharedId}.
     */
    public boolean sharesId(Request request) {
        return request.action == Action.QUOTE
                && (request.get(OrderField.ID_APART) != 0 || lookUp(request.account, request.clientOrderId) != null);
    }

    public long sharedId(Request quote) {
        if (quote.get(OrderField.ID_APART) == Quotes.APART_FROM_REJECTED) {
            return idOfPull(quote.clientOrderId, quote.pair);
        }
        boolean isFirstApart = quote.get(OrderField.ID_APART) != 0
                && lookUpApart(quote.account, quote.clientOrderId) == null
                && !namesQuote(quote.account, quote.clientOrderId);
        return idOnPair(quote.clientOrderId, isFirstApart ? Request.ALL_PAIRS : quote.pair);
    }

    private static long idOfPull(long clientOrderId, int pair) {
        return idOnPair(~clientOrderId, pair);
    }

    /** Its two high bits keep it apart from the other marks of negated accounts. */
    private static long idOnPair(long clientOrderId, int pair) {
        return ((clientOrderId + (pair + 1L) * ODD) & Long.MAX_VALUE) | 1L << (Long.SIZE - 2);
    }

    /** The slot of a pending receipt. The pair is that of a quote, and otherwise {@link Request#ALL_PAIRS}. */
    public int findPending(long account, long clientOrderId, int quotePair) {
        if (quotePair == Request.ALL_PAIRS) {
            return find(account, clientOrderId);
        }
        int receipt = pendingQuote(account, clientOrderId, quotePair);
        if (receipt == NONE) {
            receipt = pendingQuote(-account, idOnPair(clientOrderId, Request.ALL_PAIRS), quotePair);
        }
        if (receipt == NONE) {
            receipt = pendingQuote(-account, idOnPair(clientOrderId, quotePair), quotePair);
        }
        return receipt != NONE ? receipt : pendingQuote(-account, idOfPull(clientOrderId, quotePair), quotePair);
    }

    private int pendingQuote(long account, long id, int pair) {
        int receipt = find(account, id);
        return receipt != NONE && Receipt.isPending(receipts.get(receipt, KIND)) && isOfQuoteOn(pair, view(receipt))
                ? receipt
                : NONE;
    }

    /** The slot of a receipt that has not been filed. */
    public int find(long account, long clientOrderId) {
        return receipts.find(account, clientOrderId);
    }

    public long fingerprint(Request request) {
        return Fingerprint.of(request, rules.tellReplacesByTif());
    }

    public void open(Request request) {
        boolean shares = sharesId(request);
        add(
                shares ? -request.account : request.account,
                shares ? sharedId(request) : request.clientOrderId,
                fingerprint(request),
                Receipt.kind(request, Fate.State.PENDING, 0),
                request.price,
                request.quantity,
                request.target);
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

    /** For an order that has just finished. */
    public void keepLabel(int receipt, OrderNotes open, int note) {
        if (rules.keepLabelsInReceipts() && !open.label(note).isEmpty()) {
            labels.addLabel(receipts.keyA(receipt), receipts.keyB(receipt), open, note);
        }
    }

    public long lastDate() {
        return Math.max(ends.get(LAST_DATE), file.lastDate());
    }

    /** Up to when a release that kept no {@link ForgottenIds} may have dropped receipts, or zero. */
    public long untracedDate() {
        return ends.get(LAST_DATE);
    }

    public long servedHistory() {
        return served.get(0);
    }

    public long servedSinceMicros() {
        return served.get(1);
    }

    public void serveHistory(long history, long micros) {
        served.set(0, history);
        served.set(1, micros);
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
        // Each of its rows came with a receipt, so this keeps up.
        cutoffs.forgetOld(2 * count, date);
        // Nothing is dated in the table any more.
        ends.set(FIRST_UNDATED, NONE);
    }

    public void dropOldestPage() {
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
            int label = labelOf(receipt);
            if (label != NONE) {
                labels.remove(label);
            }
            receipts.remove(receipt);
        }
    }

    private int add(long account, long id, long fingerprint, long kind, long price, long total, long target) {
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

    private int labelOf(int receipt) {
        return labels.size() == 0 ? NONE : labels.find(receipts.keyA(receipt), receipts.keyB(receipt));
    }

    private Receipt view(int receipt) {
        view.account = receipts.keyA(receipt);
        view.clientOrderId = receipts.keyB(receipt);
        view.fingerprint = (int) receipts.get(receipt, FINGERPRINT);
        view.origin = originOf(receipt);
        int label = labelOf(receipt);
        view.label = label == NONE ? "" : labels.label(label);
        view.kind = receipts.get(receipt, KIND);
        view.price = receipts.get(receipt, PRICE);
        view.total = receipts.get(receipt, TOTAL);
        view.detail = receipts.get(receipt, DETAIL);
        view.filledValue = Receipt.isPending(view.kind) ? 0 : receipts.get(receipt, FILLED_VALUE);
        return view;
    }
}
