package kestrel.web;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import kestrel.client.Markets;
import kestrel.history.MarketPage;
import kestrel.history.MarketQuery;
import kestrel.history.Page;
import kestrel.history.Search;
import kestrel.pipeline.spec.Secrets;
import kestrel.protocol.Key;
import kestrel.protocol.Listing;
import kestrel.protocol.Reason;
import kestrel.protocol.client.Accounts;
import kestrel.protocol.payout.PayoutWitness;

/** Searches the ledger, however old. These do not pass through funds, so the key's rights are checked here. Safe from any thread. */
final class LedgerPages {
    /** Each has places of its own, so that searches which wait for a dead shard keep out none that needs no shard, and polling streams no call. */
    private enum Kind {
        SETTLED,
        STREAMED,
        CURRENT,
        ORDERS,
        MARKET,
        MARKET_STREAMED
    }

    /** @param partitions those that the search waits for. Each set has places of its own too, since any of them may be away */
    private record Places(Kind kind, List<Integer> partitions) {
        Places(Kind kind) {
            this(kind, List.of());
        }

        Places(Kind kind, long firstAccount, long lastAccount, Markets markets) {
            this(kind, partitionsOf(Accounts.range(firstAccount, lastAccount), markets.listing()));
        }

        private static List<Integer> partitionsOf(Accounts accounts, Listing listing) {
            return IntStream.range(0, listing.partitions())
                    .filter(partition -> accounts.mayBeIn(partition, listing))
                    .boxed()
                    .toList();
        }
    }

    private record Running(Places places, String keyId) {}

    private final Supplier<Secrets> secrets;
    private final LedgerSource ledger;
    private final List<Running> running = new ArrayList<>();

    LedgerPages(Supplier<Secrets> secrets, LedgerSource ledger) {
        this.ledger = ledger;
        this.secrets = secrets;
    }

    /** An account's fills, whichever API made them. */
    CompletableFuture<Calls.Body> fills(Key key, long account, Fields fields, Markets markets) {
        if (!key.allows(Key.Access.READ, account)) {
            throw HttpError.of(Reason.FORBIDDEN, "the key does not have account " + account);
        }
        SignedCursor from = bookmark(fields, Field.PAGE, markets);
        Search search = from.resume(Search.of(Search.Topic.ACCOUNT, account, 0).forKey(key.id()));
        return search(new Places(Kind.CURRENT, account, account, markets), key, () -> ledger.currentPage(search))
                .thenApply(page -> Calls.fills(
                        account,
                        page.fillsOf(account),
                        page.next() == Page.END
                                ? ""
                                : from.after(page).text(secrets.get().signing())));
    }

    /** A page of the post-trade feed. The last one waits for settlement, so that it has all that had happened before the call. */
    CompletableFuture<Calls.Body> records(Key key, Fields fields, Markets markets, PayoutWitness witness) {
        SignedCursor from = bookmark(fields, Field.CURSOR, markets);
        Search search = PostTrade.search(key, from);
        return search(new Places(Kind.SETTLED), key, () -> ledger.settledPage(search))
                .thenCompose(page -> page.next() == Page.END
                        ? search(
                                new Places(Kind.CURRENT, key.firstAccount(), key.lastAccount(), markets),
                                key,
                                () -> ledger.currentPage(search))
                        : CompletableFuture.completedFuture(page))
                .thenApply(page ->
                        new PostTrade(key, page, from.after(page), secrets.get().signing(), witness));
    }

    /** The same, with only what is settled already. */
    CompletableFuture<PostTrade> settledRecords(Key key, SignedCursor from, PayoutWitness witness) {
        return search(new Places(Kind.STREAMED), key, () -> ledger.settledPage(PostTrade.search(key, from)))
                .thenApply(page ->
                        new PostTrade(key, page, from.after(page), secrets.get().signing(), witness));
    }

    /** A page of the feed of orders. */
    CompletableFuture<Calls.Body> orderEvents(Key key, Fields fields, Markets markets) {
        // So that a cursor of the ledger is not taken for one of these.
        String secret = secrets.get().signing() + ":orders";
        SignedCursor from = SignedCursor.from(fields, Field.CURSOR, markets.listing(), secret);
        return search(
                new Places(Kind.ORDERS, key.firstAccount(), key.lastAccount(), markets),
                key,
                () -> OrderFeed.read(ledger, key, from, markets.listing().shards(), secret));
    }

    CompletableFuture<MarketPage> market(Key key, MarketQuery query) {
        return search(new Places(Kind.MARKET), key.id(), () -> ledger.marketPage(query.forKey(key.id())));
    }

    /** For all the gateway's streams, which share one of each kind. */
    CompletableFuture<MarketPage> streamedMarket(MarketQuery query) {
        return search(new Places(Kind.MARKET_STREAMED), "", () -> ledger.marketPage(query));
    }

    SignedCursor bookmark(Fields fields, Field field, Markets markets) {
        return SignedCursor.from(fields, field, markets.listing(), secrets.get().signing());
    }

    private <T> CompletableFuture<T> search(Places places, Key key, Supplier<Optional<T>> search) {
        return search(places, key.id(), search);
    }

    private <T> CompletableFuture<T> search(Places places, String keyId, Supplier<Optional<T>> search) {
        Running place = new Running(places, keyId);
        if (!start(place)) {
            return CompletableFuture.failedFuture(
                    HttpError.of(Reason.OVERLOADED, "too many searches of the ledger are running"));
        }
        return CompletableFuture.supplyAsync(
                () -> {
                    try {
                        return search.get()
                                .orElseThrow(() ->
                                        new HttpError(503, "ledger_unavailable", "the ledger cannot be searched now"));
                    } finally {
                        end(place);
                    }
                },
                Thread::startVirtualThread);
    }

    /** One key can take only half of the places. */
    private synchronized boolean start(Running place) {
        int most = place.places.kind.compareTo(Kind.MARKET) >= 0 ? Limits.MARKET_SEARCHES : Limits.LEDGER_SEARCHES;
        return running.stream()
                                .filter(other -> other.places.equals(place.places))
                                .count()
                        < most
                && Collections.frequency(running, place) < most / 2
                && running.add(place);
    }

    private synchronized void end(Running place) {
        running.remove(place);
    }
}
