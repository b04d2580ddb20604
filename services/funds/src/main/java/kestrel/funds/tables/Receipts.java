package kestrel.funds.tables;

import java.util.stream.IntStream;
import kestrel.protocol.Action;
<<<<<<< HEAD
import kestrel.protocol.OrderField;
=======
import kestrel.protocol.Fingerprint;
>>>>>>> 6e830f02 (Keep the tree of the unreleased features, order log and speed work)
import kestrel.protocol.Outcome;
import kestrel.protocol.Quotes;
import kestrel.protocol.Request;
import kestrel.protocol.Rulebook;
import kestrel.protocol.funds.Fate;
import kestrel.state.LongArray;
import kestrel.state.Lookahead;
import kestrel.state.Memory;
import kestrel.state.RecordTable;
import kestrel.state.Rules;
import org.jspecify.annotations.Nullable;

/**
 * The requests marked once, by account and client order id, and what became of each. An open order is its own receipt, and is written
 * to the {@link ReceiptFile} as it ends. Any other request is written there as it is decided.
 */
public final class Receipts {
    private static final long ODD = 0x9E37_79B9_7F4A_7C15L;

    /** At most. */
    public static final int BYTES = ReceiptFile.MAX_ROW_BYTES + ReceiptIndex.BYTES_PER_ENTRY;

<<<<<<< HEAD
    private final Rules rules;
    private final RecordTable receipts;
    private final LongArray ends;
=======
    private final Orders orders;
    private final Notes notes;
    private final Rules rules;

    /** Counts the open orders marked once, whose rows cannot be refused when they end. */
    private final LongArray unwritten;
>>>>>>> 6e830f02 (Keep the tree of the unreleased features, order log and speed work)

    private final Receipt view = new Receipt();

    // Of the request whose receipt is next. Zero between changes.
    private int origin;
    private int nameCheck;

    public final EarlierReceipts earlier;
    public final ReceiptFile file;
    public final ForgottenIds forgotten;
    public final ResendCutoffs cutoffs;
    public final EarlierResendNotes earlierNotes;
    public final ReceiptShares shares;
    /** The number of the latest history that a leader has served, and the time from which it has. */
    private final LongArray served;

<<<<<<< HEAD
    public Receipts(Memory memory, Balances balances, Rules rules) {
        this.rules = rules;
        receipts = memory.newTable(QUEUE + 1);
        ends = memory.newArray();
        oldest = lookahead();
=======
    public Receipts(Memory memory, Balances balances, Orders orders, Notes notes, Rules rules) {
        this.orders = orders;
        this.notes = notes;
        this.rules = rules;
>>>>>>> 6e830f02 (Keep the tree of the unreleased features, order log and speed work)
        file = new ReceiptFile(memory.addedIn(Rulebook.V0_3));
        earlier = new EarlierReceipts(memory, file);
        unwritten = memory.addedIn(Rulebook.V0_6).newArray();
        forgotten = new ForgottenIds(memory.addedIn(Rulebook.V0_3), balances, rules);
        earlierNotes = new EarlierResendNotes(memory, forgotten);
        cutoffs = new ResendCutoffs(memory);
        shares = new ReceiptShares(memory);
        served = memory.addedIn(Rulebook.V0_5).newArray();
    }

    public long bytes() {
        return unwritten.get(0) * BYTES + file.bytes() + cutoffs.bytes();
    }

    /** Pending or finished. The result is valid until the next call. */
    public @Nullable Receipt lookUp(long account, long clientOrderId) {
        int order = account < 0 ? RecordTable.NONE : orders.find(account, clientOrderId);
        return orders.isOnce(order)
                ? viewOf(order, orders.price(order), orders.openLots(order) + orders.filledLots(order))
                : file.find(account, clientOrderId);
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

<<<<<<< HEAD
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
=======
    /** Its place, for {@link ReceiptFile#finish}. The pair is that of a quote, and otherwise {@link Request#ALL_PAIRS}. */
    public long findPending(long account, long clientOrderId, int quotePair) {
        long shared = quotePair == Request.ALL_PAIRS ? 0 : file.placeOf(-account, idOnPair(clientOrderId, quotePair));
        return shared == 0 ? file.placeOf(account, clientOrderId) : shared;
>>>>>>> 6e830f02 (Keep the tree of the unreleased features, order log and speed work)
    }

    /** Gives the next receipt what its request carries only as far as the leader. */
    public void identify(int nextOrigin, int nextNameCheck) {
        origin = nextOrigin;
        nameCheck = nextNameCheck;
    }

<<<<<<< HEAD
    public long fingerprint(Request request) {
        return Receipt.fingerprint(request, rules.tellReplacesByTif());
    }

    public void open(Request request) {
        boolean shares = sharesId(request);
        add(
                shares ? -request.account : request.account,
                shares ? sharedId(request) : request.clientOrderId,
                fingerprint(request),
=======
    /** A new order must have its note. */
    public void open(Request request, int order) {
        if (request.action == Action.NEW && rules.writeReceiptsOnce()) {
            notes.identify(order, (int) Fingerprint.of(request), origin, nameCheck);
            identify(0, 0);
            unwritten.add(0, 1);
            return;
        }
        boolean shares = sharesId(request);
        add(
                shares ? -request.account : request.account,
                shares ? idOnPair(request.clientOrderId, request.pair) : request.clientOrderId,
                Fingerprint.of(request),
>>>>>>> 6e830f02 (Keep the tree of the unreleased features, order log and speed work)
                Receipt.kind(request, Fate.State.PENDING, 0),
                request.price,
                request.quantity,
                request.target);
    }

    public void add(long account, long id, long fingerprint, long kind, long price, long total, long target) {
        view.set(account, id, kind, price, total, target, 0);
        view.fingerprint = (int) fingerprint;
        view.origin = origin;
        identify(0, 0);
        if (rules.writeReceiptsOnce()) {
            file.add(view);
        } else {
            earlier.add(view, fingerprint);
        }
    }

    public void finishOrder(int order, Outcome outcome, long price, long total) {
        Receipt ended = viewOf(order, price, total);
        if (rules.writeReceiptsOnce()) {
            ended.kind = Receipt.finished(ended.kind, outcome);
            file.add(ended);
        } else {
            earlier.finishOrder(ended, outcome);
        }
    }

    /** For an order that has a note. One that a split has taken away ends without being finished. */
    public void onOrderEnded(int order) {
        if (orders.isOnce(order) && rules.writeReceiptsOnce()) {
            unwritten.add(0, -1);
        }
    }

    /** For when the rules of 0.6.0 have begun. */
    public void adoptEarlier() {
        notes.adoptEarlier();
        earlier.handOver(orders, notes, lastDate());
        unwritten.set(
                0, IntStream.range(1, orders.slotLimit()).filter(orders::isOnce).count());
    }

    /** The date of the receipts that follow, and of the last so many pages. */
    public void date(long date, int pages) {
        file.redate(date, pages);
        cutoffs.forgetOld(Lookahead.GROUP, date);
    }

    public long lastDate() {
        return Math.max(earlier.untracedDate(), file.lastDate());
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

    public void dropOldestPage() {
        forgotten.onPageDropped(file.firstDate());
        file.dropOldestPage(forgotten);
        forgotten.flush();
    }

    private Receipt viewOf(int order, long price, long total) {
        long kind = Receipt.kind(orders.pair(order), Action.NEW, orders.side(order), Fate.State.PENDING, 0);
        view.set(
                orders.account(order),
                orders.clientOrderId(order),
                kind,
                price,
                total,
                orders.filledLots(order),
                notes.filledValue(order));
        notes.readIdentity(order, view);
        return view;
    }
}
