package kestrel.fix;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import kestrel.client.AccountOrders;
import kestrel.client.Client;
import kestrel.protocol.Request;
import kestrel.protocol.client.Accounts;
import kestrel.protocol.funds.OpenOrder;

/**
 * One attempt to fetch from funds the open orders of a FIX session's accounts, from which its table of orders is built
 * or repaired. They come a page at a time, and each page is true at its own place in the logs.
 */
final class OrderListing {
    static final int FEW_ACCOUNTS = 8;

    final List<AccountOrders> pages = new ArrayList<>();
    final Map<QuotedPairs.Key, Set<QuotedPairs.Level>> ladders = new HashMap<>();
    private final Client client;
    private final QuotedPairs quoted;
    private final Predicate<OpenOrder> isFollowed;
    private int listed;
    private boolean abandoned;

    OrderListing(Client client, QuotedPairs quoted, Predicate<OpenOrder> isFollowed) {
        this.quoted = quoted;
        this.client = client;
        // A level's reports need no row.
        this.isFollowed = isFollowed.and(order -> !order.level());
    }

    /** With every event that has been told. It needs the accounts only if they are few, and else one more than a few. */
    CompletableFuture<Void> upToDate(List<Long> accounts) {
        return accounts.size() > FEW_ACCOUNTS ? client.listOrderPages(this::onPage) : listEach(accounts);
    }

    /** As far as funds has got, which needs no shard. */
    CompletableFuture<Void> atOnce(Accounts accounts) {
        return client.listOrderPagesAtOnce(accounts, this::onPage);
    }

    void abandon() {
        abandoned = true;
    }

    boolean isTooLong() {
        return listed > OrderTable.MAX_ORDERS;
    }

    /** The read of one account waits only for the shards where it has orders. It is refused if they are very many. */
    private CompletableFuture<Void> listEach(List<Long> accounts) {
        List<CompletableFuture<AccountOrders>> reads = accounts.stream()
                .map(account -> client.openOrders(account, Request.ALL_PAIRS))
                .toList();
        return CompletableFuture.allOf(reads.toArray(CompletableFuture<?>[]::new))
                .thenRun(() -> reads.forEach(read -> onPage(read.join())))
                .exceptionallyCompose(failure ->
                        abandoned ? CompletableFuture.failedFuture(failure) : client.listOrderPages(this::onPage));
    }

    private void onPage(AccountOrders page) {
        if (abandoned) {
            throw new CancellationException();
        }
        page.rows().forEach(order -> quoted.collect(order, ladders));
        List<OpenOrder> followed = isTooLong()
                ? List.of()
                : page.rows().stream().filter(isFollowed).toList();
        listed += followed.size();
        pages.add(new AccountOrders(page.cursor(), followed));
    }
}
