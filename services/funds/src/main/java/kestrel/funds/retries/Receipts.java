package kestrel.funds.retries;

import static kestrel.funds.retries.RingIndex.NOWHERE;
import static kestrel.state.RecordTable.NONE;

import java.util.function.LongPredicate;
import kestrel.funds.balances.Balances;
import kestrel.funds.legacy.EarlierResendNotes;
import kestrel.funds.legacy.ReceiptTable;
import kestrel.funds.orders.Orders;
import kestrel.funds.orders.TrackedOrders;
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
import kestrel.state.Memory;
import kestrel.state.Rules;
import org.jspecify.annotations.Nullable;

/**
 * The requests marked once, by account and client order id, and what became of each. An open order is its own receipt, in
 * {@link TrackedOrders}, and goes to the {@link ReceiptRing} as it ends. Any other request goes there as it is decided. What was decided
 * under the rules up to 0.6.0 is in the {@link ReceiptTable}, until its window has passed.
 */
public final class Receipts {
    /** The most that one takes. An open order has this much kept for it. */
    public static final int MAX_BYTES = ReceiptRow.MAX_WORDS * Long.BYTES + RingIndex.BYTES_PER_ENTRY;

    /** A row of four words, and its share of the index. */
    public static final int USUAL_BYTES = 4 * Long.BYTES + RingIndex.BYTES_PER_ENTRY;

    /** As a {@link #distanceOf}, for a receipt that is not in the ring. */
    public static final long NOT_IN_RING = 0;

    private static final long ODD = 0x9E37_79B9_7F4A_7C15L;
    private static final int CUTOFFS_SWEPT_EACH_SECOND = 1024;

    private final Rules rules;
    private final Orders orders;
    private final TrackedOrders tracked;
    private final ReceiptRing ring;
    private final Receipt draft = new Receipt();

    public final ReceiptTable earlier;
    public final ForgottenIds forgotten;
    public final ResendCutoffs cutoffs;
    public final EarlierResendNotes earlierNotes;
    public final ReceiptShares shares;
    /** The number of the latest history that a leader has served, and the time from which it has. */
    private final LongArray served;

    /** False only if {@link #earlier} is empty, and will stay so. */
    private boolean mayHaveEarlier = true;

    public Receipts(Memory memory, Balances balances, Orders orders, TrackedOrders tracked, Rules rules) {
        this.rules = rules;
        this.orders = orders;
        this.tracked = tracked;
        earlier = new ReceiptTable(memory);
        forgotten = new ForgottenIds(memory.addedIn(Rulebook.V0_3), balances, rules);
        earlierNotes = new EarlierResendNotes(memory, forgotten);
        cutoffs = new ResendCutoffs(memory, rules);
        shares = new ReceiptShares(memory);
        served = memory.addedIn(Rulebook.V0_5).newArray();
        ring = new ReceiptRing(memory.addedIn(Rulebook.V0_7));
        memory.afterUndo(() -> mayHaveEarlier = true);
    }

    /** Call it once, before all else or after a load. */
    public void buildIndexes(long salt) {
        earlier.buildIndex(salt);
        ring.buildIndex(salt);
    }

    public long bytes() {
        return (long) tracked.size() * MAX_BYTES
                + ring.bytes()
                + (mayHaveEarlier ? earlier.bytes() : 0)
                + cutoffs.bytes();
    }

    /** Of the receipts that age. */
    long agingBytes() {
        return ring.bytes() + earlier.filedBytes();
    }

    /** For the next {@link #fetch}: a receipt that will be looked for, or written. */
    public void expect(long account, long id) {
        ring.expect(account, id);
        if (mayHaveEarlier) {
            earlier.expect(account, id);
        }
    }

    /** For the next {@link #fetch}: a receipt that will be finished. */
    public void expectPending(long account, long id) {
        ring.expectPending(account, id);
    }

    /** Pulls what is expected into the processor's cache. */
    public void fetch(boolean forDecisions) {
        ring.fetch();
        if (mayHaveEarlier) {
            earlier.fetch(forDecisions);
            mayHaveEarlier = !rules.keepReceiptsInRing() || earlier.bytes() > 0;
        }
    }

    /** Pending or finished. The result is valid until the next call. */
    public @Nullable Receipt lookUp(long account, long clientOrderId) {
        int order = account > 0 && tracked.size() > 0 ? orders.find(account, clientOrderId) : NONE;
        if (order != NONE && orders.isOnce(order) && tracked.hasRow(order)) {
            draftFor(order, Fate.State.PENDING, 0).setTerms(orders.price(order), orders.total(order), 0, 0);
            return draft;
        }
        Receipt receipt = ring.lookUp(account, clientOrderId);
        return receipt == null && mayHaveEarlier ? earlier.lookUp(account, clientOrderId) : receipt;
    }

    /** As whether {@link #lookUp} finds one, for an id that no open order has. */
    boolean has(long account, long id) {
        return ring.find(account, id) != NOWHERE || (mayHaveEarlier && earlier.lookUp(account, id) != null);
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

    /** As {@link #lookUp}, for a quote that its shard has yet to answer. */
    public Receipt pendingQuote(long account, long clientOrderId, int pair) {
        Receipt receipt = lookUp(account, clientOrderId);
        receipt = isPendingQuoteOn(pair, receipt) ? receipt : lookUpApart(account, clientOrderId);
        receipt = isPendingQuoteOn(pair, receipt) ? receipt : lookUp(-account, idOnPair(clientOrderId, pair));
        receipt = isPendingQuoteOn(pair, receipt) ? receipt : lookUpPull(account, clientOrderId, pair);
        if (receipt == null || !isPendingQuoteOn(pair, receipt)) {
            throw Invariant.broken("a quote marked once has a receipt until it is answered");
        }
        return receipt;
    }

    private static boolean isPendingQuoteOn(int pair, @Nullable Receipt receipt) {
        return receipt != null && isOfQuoteOn(pair, receipt) && Receipt.isPending(receipt.kind);
    }

    /** How a record of the log names a pending receipt in the ring, or {@link #NOT_IN_RING}. */
    public long distanceOf(long account, long id) {
        long place = ring.findPending(account, id);
        return place == NOWHERE ? NOT_IN_RING : ring.distanceOf(place);
    }

    public long fingerprint(Request request) {
        return Fingerprint.of(request, rules.active());
    }

    /** For a request that has been accepted. {@link TrackedOrders} takes an order's. */
    public void open(Request request) {
        boolean isInRing = rules.keepReceiptsInRing();
        if (isInRing && request.action == Action.NEW) {
            return;
        }
        boolean shares = sharesId(request);
        long account = shares ? -request.account : request.account;
        long id = shares ? sharedId(request) : request.clientOrderId;
        long kind = Receipt.kind(request, Fate.State.PENDING, 0);
        if (isInRing) {
            add(
                    account,
                    id,
                    fingerprint(request),
                    kind,
                    request.price,
                    request.quantity,
                    request.target,
                    request.origin());
        } else {
            earlier.add(account, id, fingerprint(request), kind, request.price, request.quantity, request.target);
        }
    }

    public void add(
            long account, long id, long fingerprint, long kind, long price, long total, long target, int origin) {
        draft.set(account, id, fingerprint, kind, origin);
        draft.setTerms(price, total, target, 0);
        ring.add(draft);
    }

    public void finish(long distance, Outcome outcome) {
        ring.finish(distance, outcome);
    }

    public void finishOrder(int order, Outcome outcome, long price, long total, long filled, long filledValue) {
        if (rules.keepReceiptsInRing()) {
            if (!tracked.hasRow(order)) {
                Receipt open = earlier.remove(orders.account(order), orders.clientOrderId(order));
                draft.fingerprint = open.fingerprint;
                draft.origin = open.origin;
            }
            draftFor(order, Fate.State.DONE, outcome.ordinal()).setTerms(price, total, filled, filledValue);
            ring.add(draft);
        } else {
            int receipt = earlier.find(orders.account(order), orders.clientOrderId(order));
            earlier.finishOrder(receipt, outcome, price, total, filled, filledValue);
        }
    }

    /** The {@link Request#nameCheck} of an open order, or zero. */
    public int nameCheckOf(int order) {
        return tracked.hasRow(order) || !mayHaveEarlier
                ? tracked.nameCheck(order)
                : earlier.nameCheckOf(orders.account(order), orders.clientOrderId(order));
    }

    long lastDate() {
        return Math.max(earlier.lastDate(), ring.lastDate());
    }

    boolean awaitsDate(long seconds) {
        return ring.hasUndated() && seconds > ring.lastDate();
    }

    public void date(long seconds) {
        ring.date(seconds);
        cutoffs.forgetOld(CUTOFFS_SWEPT_EACH_SECOND, seconds);
    }

    boolean startsBefore(long date) {
        return ring.startsBefore(date);
    }

    /** Returns how many rows it had. */
    public int dropOldestPage(LongPredicate isOwnAccount) {
        forgotten.onPageDropped(ring.firstDate());
        int rows = ring.dropOldestPage(forgotten, isOwnAccount);
        forgotten.flush();
        return rows;
    }

    public void fileEarlier(int count, long date) {
        earlier.fileOldest(count, date);
        // Each of its rows came with a receipt, so this keeps up.
        cutoffs.forgetOld(2 * count, date);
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

    private Receipt draftFor(int order, Fate.State state, int ending) {
        draft.account = orders.account(order);
        draft.clientOrderId = orders.clientOrderId(order);
        draft.kind = Receipt.kind(
                orders.pair(order), Action.NEW.ordinal(), orders.side(order).ordinal(), state.ordinal(), ending);
        tracked.identify(order, draft);
        return draft;
    }
}
