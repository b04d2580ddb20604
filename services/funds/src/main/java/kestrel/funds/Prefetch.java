package kestrel.funds;

import static kestrel.state.RecordTable.NONE;

import kestrel.funds.retries.RepeatCheck;
import kestrel.protocol.Action;
import kestrel.protocol.Pair;
import kestrel.protocol.Request;
import kestrel.state.Lookahead;

/**
 * Hides cache misses in funds' large tables. It gathers the keys that a group of requests or changes will touch, and
 * loads their rows together, table by table, before the work is done one by one. Orders go first, since their rows name
 * the other records. It changes no state. Any thread may gather, except for receipts.
 */
public final class Prefetch {
    private final FundsState state;
    /** Ids that are expected to be free. */
    private final Lookahead newOrders;

    /** The rows that new orders will take. */
    private final Lookahead newRows;

    private final Lookahead orders;
    private final Lookahead filledOrders;
    /** Those that pay for new orders, with the shard of each. */
    private final Lookahead payers;

    private final int[] payerShards = new int[Lookahead.GROUP];
    private int payerCount;
    private final Lookahead balances;
    private final Lookahead accounts;
    private final Lookahead stakes;
    private final Lookahead finishedOrders;

    // Whether the group has named requests or tracked orders, and whether it has new named orders, and whether it
    // decides requests.
    private boolean hasNames;
    private boolean hasNamedOrders;
    private boolean decides;

    // The two orders of the latest trade, which the next few changes often name again.
    private int lastFilled;
    private int filledBefore;

    /** Keeps the compiler from dropping the loads. */
    long fetched;

    public Prefetch(FundsState state) {
        this.state = state;
        newOrders = state.orders.lookahead();
        newRows = state.orders.lookahead();
        orders = state.orders.lookahead();
        filledOrders = state.orders.lookahead();
        payers = state.balances.lookahead();
        balances = state.balances.lookahead();
        accounts = state.balances.accountLookahead();
        stakes = state.stakes.lookahead();
        finishedOrders = state.orders.lookahead();
    }

    /** For requests that another core may have decoded. This loop is short, so its cache misses overlap. */
    public void fetchDecoded(Request[] requests, int count) {
        long loaded = 0;
        for (int i = 0; i < count; i++) {
            loaded += requests[i].account + requests[i].locked + requests[i].tif.ordinal();
        }
        fetched = loaded;
    }

    /** What deciding the request needs. It need not be valid. Returns a number for {@link #likelySubject}. */
    public int decision(Request request) {
        newOrders.addKey(request.account, request.clientOrderId);
        return request.once() && request.action == Action.CANCEL
                ? order(request.account, request.target)
                : subject(request);
    }

    /** What more it needs if it is marked once. */
    public void namedDecision(Request request) {
        decides = true;
        receipt(request.account, request.clientOrderId);
        if (request.action == Action.NEW) {
            hasNamedOrders = true;
            receipt(-request.account, RepeatCheck.idOfMiss(request.order(), state.originOf(request.pair)));
            state.tracked.expectNote(request.account, request.clientOrderId);
        }
    }

    /** What accepting the request needs. Returns a number for {@link #likelySubject}. */
    public int acceptance(Request request) {
        if (request.action == Action.NEW) {
            newOrders.addKey(request.account, request.clientOrderId);
        }
        return subject(request);
    }

    /** What more it needs if it is marked once. */
    public void namedAcceptance(Request request) {
        hasNamedOrders |= request.action == Action.NEW;
        if (request.action != Action.NEW || !state.rules.keepReceiptsInRing()) {
            receipt(request.account, request.clientOrderId);
            state.tracked.expectNote(request.account, request.clientOrderId);
        }
    }

    /** An order, with its balance and its stake. Returns a number for {@link #likelyOrder}. */
    public int order(long account, long clientOrderId) {
        return orders.addKey(account, clientOrderId);
    }

    /** Whether no open order has the id of this request, which has that index among the group's {@link #decision}s. */
    public boolean isIdFree(Request request, int index) {
        return !newOrders.mayHold(index) || state.orders.find(request.account, request.clientOrderId) == NONE;
    }

    // These guess slots, from a fetch until the next group is gathered.

    public int likelySubject(Request request, int number) {
        return (request.action == Action.NEW ? payers : orders).likelySlot(number);
    }

    public int likelyOrder(int number) {
        return orders.likelySlot(number);
    }

    public int likelyBalance(int number) {
        return balances.likelySlot(number);
    }

    public void order(int slot) {
        if (slot != lastFilled && slot != filledBefore) {
            orders.addSlot(slot);
        }
    }

    /** Also the balance that the order's fill goes to. */
    public void filledOrder(int slot) {
        order(slot);
        filledOrders.addSlot(slot);
        filledBefore = lastFilled;
        lastFilled = slot;
    }

    public void receipt(long account, long clientOrderId) {
        hasNames = true;
        state.receipts.expect(account, clientOrderId);
    }

    /** The receipt of a cancel or replace that its shard has answered. */
    public void finishedRequest(long account, long clientOrderId) {
        hasNames = true;
        state.receipts.expectPending(account, clientOrderId);
    }

    /** The receipt and the note of an order that has ended. */
    public void finishedOrder(long account, long clientOrderId) {
        receipt(account, clientOrderId);
        state.tracked.expectNote(account, clientOrderId);
    }

    /** The receipt of an order that the group also names by {@link #order}. */
    public void finishedOrder(int slot) {
        finishedOrders.addSlot(slot);
    }

    /** Returns a number for {@link #likelyBalance}. */
    public int balance(long account, int asset) {
        return balances.addKey(account, asset);
    }

    /** A deposit may open the balance, and its account. */
    public void transfer(long account, int asset) {
        balance(account, asset);
        accounts.addKey(account, 0);
    }

    public void balance(int slot) {
        balances.addSlot(slot);
    }

    public void fetch() {
        int ordersBySlot = orders.slotCount();
        orders.fetchBuckets();
        newOrders.fetchBuckets();
        newRows.addFreeSlots(payerCount);
        newRows.fetchRecords();
        if (hasNamedOrders) {
            state.tracked.fetchForNew(newRows);
        }
        payers.fetchBuckets();
        orders.fetchRecords();
        payers.fetchRecords();
        balances.addSlotsNamedBy(orders);
        for (int i = 0; i < filledOrders.slotCount(); i++) {
            proceeds(filledOrders.slot(i));
        }
        balances.fetchBuckets();
        accounts.fetchBuckets();
        orders.fetchForRemoval(ordersBySlot);
        balances.fetchRecords();
        state.balances.fetchCredits(balances);
        if (state.stakes.isWorthFetching()) {
            fetchStakes();
        }
        fetchNames();
        lastFilled = NONE;
        filledBefore = NONE;
        hasNamedOrders = false;
        newOrders.clear();
        newRows.clear();
        orders.clear();
        filledOrders.clear();
        payers.clear();
        payerCount = 0;
        balances.clear();
        accounts.clear();
    }

    private void fetchStakes() {
        for (int i = 0; i < orders.slotCount(); i++) {
            stakes.addSlot(state.orders.stake(orders.slot(i)));
        }
        int keys = 0;
        for (int i = 0; i < payerCount; i++) {
            if (state.stakes.needsTable(payers.slot(i), payerShards[i])) {
                keys++;
                stakes.addKey(state.balances.account(payers.slot(i)), payerShards[i]);
            }
        }
        int bySlot = stakes.slotCount();
        stakes.addFreeSlots(keys);
        stakes.fetchBuckets();
        stakes.fetchRecords();
        stakes.fetchForRemoval(bySlot);
        stakes.clear();
    }

    private void fetchNames() {
        for (int i = 0; i < finishedOrders.slotCount(); i++) {
            int order = finishedOrders.slot(i);
            finishedOrder(state.orders.account(order), state.orders.clientOrderId(order));
        }
        if (hasNames) {
            state.receipts.fetch(decides);
            state.tracked.fetch(orders, !decides);
        }
        finishedOrders.clear();
        hasNames = false;
        decides = false;
    }

    private int subject(Request request) {
        if (request.action == Action.NEW && state.isListed(request.pair) && payerCount < payerShards.length) {
            Pair pair = state.pair(request.pair);
            payerShards[payerCount++] = pair.shard();
            return payers.addKey(request.account, pair.paidAsset(request.side));
        }
        return request.action == Action.REPLACE || request.action == Action.REMOVE
                ? order(request.account, request.target)
                : 0;
    }

    private void proceeds(int order) {
        if (state.orders.inUse(order)) {
            balance(state.orders.account(order), state.pairOf(order).receivedAsset(state.orders.side(order)));
        }
    }
}
