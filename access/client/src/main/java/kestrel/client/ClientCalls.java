package kestrel.client;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import kestrel.protocol.Request;
import kestrel.protocol.Venue;
import kestrel.protocol.client.Accounts;
import kestrel.protocol.funds.AccountCall;
import kestrel.protocol.funds.AccountReply;
import kestrel.protocol.funds.Balance;
import kestrel.protocol.funds.Fate;
import kestrel.protocol.funds.Fill;
import kestrel.protocol.funds.FillsMark;
import kestrel.protocol.funds.OpenOrder;
import kestrel.protocol.funds.Reply;
import kestrel.protocol.operate.Operation;

/** The reads and the operators' calls of a {@link Client}: all that needs nothing of its session but a connection. */
public abstract sealed class ClientCalls permits Client {
    ClientCalls() {}

    /** By pair, when its breaker's pause ends, in microseconds since 1970, or zero if it was halted in that pause. {@link Client#markets} has only the state that an operator set. */
    public CompletableFuture<Map<Integer, Long>> pauses() {
        return query(queries -> queries.pauses(lacksPartition()));
    }

    /** One account's balances, with every fill that any client has been told about. */
    public CompletableFuture<List<Balance>> balances(long account) {
        return query(queries -> queries.balances(account));
    }

    /** What became of a request marked {@code once}, or of any order that is still open. */
    public CompletableFuture<Fate> fate(long account, long clientOrderId) {
        return query(queries -> queries.fate(account, clientOrderId, false));
    }

    /** For the venue's own APIs: as {@link #fate}, but it answers {@code ACCEPTED} where that would wait for a shard that is down. */
    public CompletableFuture<Fate> fateOfRepeat(long account, long clientOrderId) {
        return fateOfRepeat(account, clientOrderId, 0);
    }

    /** The same, for the request with this {@link kestrel.protocol.Request#origin} alone, unless that is zero. */
    public CompletableFuture<Fate> fateOfRepeat(long account, long clientOrderId, int origin) {
        return query(queries -> queries.fate(account, clientOrderId, true, origin));
    }

    /**
     * For the venue's own APIs: the fate of the open order that had this trade under this id, or an unknown one if that order is over.
     * The caller checks its pair. A shard that is down does not hold it up.
     */
    public CompletableFuture<Fate> orderThatHad(long account, long clientOrderId, long tradeSeq) {
        return query(queries ->
                queries.fate(account, id -> new AccountCall.ReadFate(id, account, clientOrderId, false, 0, tradeSeq)));
    }

    /** For the venue's own APIs: see {@link AccountReply.LastQuote}. */
    public CompletableFuture<Long> lastQuoteNumber(long account, int pair) {
        return query(queries -> queries.lastQuoteNumber(account, pair));
    }

    /** One account's resting orders, in one pair or {@link Request#ALL_PAIRS}, and the cursor at which they are true. */
    public CompletableFuture<AccountOrders> openOrders(long account, int pair) {
        return openOrders(account, pair, _ -> true, () -> {})
                .thenApply(all -> new AccountOrders(all.cursor(), List.copyOf(all.rows())));
    }

    /**
     * For the venue's own APIs: it fails as {@code overloaded} unless {@code hasRoom} admits the rows before they are kept. The caller may clear them.
     * {@code onPutOff} runs whenever funds says that the list waits for a shard.
     */
    public CompletableFuture<AccountOrders> openOrders(
            long account, int pair, IntPredicate hasRoom, Runnable onPutOff) {
        return query(queries -> queries.openOrders(account, pair, hasRoom, onPutOff));
    }

    /** The account's latest fills from the ledger, newest first. There are fewer than the limit only if it has had no more. */
    public CompletableFuture<List<Fill>> fills(long account, int limit) {
        return query(queries -> queries.fills(account, limit, FillsMark.NEWEST, new ArrayList<>()));
    }

    /** One page of them, of at most 1,000. */
    public CompletableFuture<AccountReply.Fills> fills(long account, int limit, FillsMark from) {
        return query(queries -> queries.fills(account, limit, from));
    }

    /**
     * A page of at most 1,000 of the account's closed orders, the last to end first. Begin at {@link FillsMark#NEWEST}.
     *
     * @param pair or {@link Request#ALL_PAIRS}
     */
    public CompletableFuture<AccountReply.ClosedOrders> closedOrders(
            long account, int pair, int limit, FillsMark from) {
        return query(queries -> queries.closedOrders(account, pair, limit, from));
    }

    /** All the key's balances, read a page at a time. Each partition lists its own part of the fee account. */
    public CompletableFuture<Void> listBalances(Consumer<Balance> rows) {
        return listBalances(_ -> true, rows);
    }

    /** The same from some of the funds partitions. */
    public CompletableFuture<Void> listBalances(IntPredicate partitions, Consumer<Balance> rows) {
        return query(queries -> queries.listBalances(partitions, rows));
    }

    /** The funds partitions that are away, and that a listing of all accounts would wait for. It takes half a second if there are any. */
    public CompletableFuture<List<Integer>> absentPartitions() {
        return query(Queries::absentPartitions);
    }

    /** All the key's resting orders, read a page at a time. */
    public CompletableFuture<Void> listOrders(Consumer<OpenOrder> rows) {
        return listOrders(_ -> true, rows);
    }

    /** The same from some of the funds partitions. */
    public CompletableFuture<Void> listOrders(IntPredicate partitions, Consumer<OpenOrder> rows) {
        return query(queries ->
                queries.listOrderPages(partitions, page -> page.rows().forEach(rows)));
    }

    /** For the venue's own APIs: the key's resting orders, with the cursor at which each page is true. A page's rows have no order. */
    public CompletableFuture<Void> listOrderPages(Consumer<AccountOrders> pages) {
        return query(queries -> queries.listOrderPages(_ -> true, pages));
    }

    /**
     * For the venue's own APIs: as {@link #listOrderPages}, from the partitions that may have these accounts. It waits for no
     * shard, so a page may lack events that have been told.
     */
    public CompletableFuture<Void> listOrderPagesAtOnce(Accounts wanted, Consumer<AccountOrders> pages) {
        return query(queries -> queries.listOrderPagesAtOnce(wanted, pages));
    }

    /** How far the shards have got with all that funds has answered, and whether settlement has caught up. */
    public CompletableFuture<Reply.Progress> progress() {
        return query(Queries::progress);
    }

    /**
     * Has an operator's action decided once. Completes, with the venue as it then is, when every funds partition obeys it.
     * A halt, a freeze or a revocation waits for none that is away, but for that of the frozen account.
     * Fails with the code {@code declined} if it does not fit the venue.
     */
    public CompletableFuture<Venue> operate(Operation operation) {
        return operate(newOperationId(), operation);
    }

    /** The same under an id of the caller's, so that a call that timed out can be made again without acting twice. */
    public CompletableFuture<Venue> operate(long id, Operation operation) {
        return query(queries -> queries.operate(id, operation));
    }

    /**
     * Needs an operator's key for all accounts. Cancels the open orders that another key placed, and completes once each has
     * its removal in the funds log. The result counts them, less any that a leader which then failed had dealt with.
     */
    public CompletableFuture<Long> cancelOrdersOfKey(String keyId) {
        return query(queries -> queries.cancelOrdersOfKey(keyId));
    }

    /** The configuration, without the hashes of keys. Needs an operator's key. */
    public CompletableFuture<Venue> venue() {
        return query(Queries::venue);
    }

    /** For the venue's operator. See {@link kestrel.protocol.funds.Call.Rebook}. */
    public CompletableFuture<Reply.Unbooked> rebook(int partition, boolean books, long from) {
        return query(queries -> queries.rebook(partition, books, from));
    }

    /** Runs the query once the client is ready. */
    abstract <T> CompletableFuture<T> query(Function<Queries, CompletableFuture<T>> query);

    /** Whether the gateway says that a funds partition is out of its reach. */
    abstract boolean lacksPartition();

    abstract long newOperationId();
}
