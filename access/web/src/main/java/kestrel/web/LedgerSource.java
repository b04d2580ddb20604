package kestrel.web;

import java.util.Map;
import java.util.Optional;
import kestrel.history.MarketPage;
import kestrel.history.MarketQuery;
import kestrel.history.Page;
import kestrel.history.Search;

/** Searches the cluster's ledger, and its record of orders. Calls block, come from any thread, and give nothing if it cannot be searched now. */
public interface LedgerSource {
    /** Of what is settled already. */
    Optional<Page> settledPage(Search search);

    /** Waits for settlement, so that the page reflects all that any client had been told before the call. */
    Optional<Page> currentPage(Search search);

    /** A page of each of some shards' logs, by shard. They too reflect all that had been told. */
    default Optional<Map<Integer, Page>> shardPages(Map<Integer, Search> searches) {
        return Optional.empty();
    }

    /** Trades, candles or tickers. It waits only briefly for settlement. */
    default Optional<MarketPage> marketPage(MarketQuery query) {
        return Optional.empty();
    }
}
