package kestrel.cli.gateway;

import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import kestrel.audit.History;
import kestrel.cluster.CommandException;
import kestrel.history.MarketPage;
import kestrel.history.MarketQuery;
import kestrel.history.Page;
import kestrel.history.Search;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.protocol.client.Accounts;
import kestrel.web.LedgerSource;
import org.jspecify.annotations.Nullable;

/** The ledger for the HTTP API. Its thread and links are made for the first search. */
final class GatewayLedger implements LedgerSource {
    private final Supplier<ClusterSpec> cluster;
    private @Nullable History history;

    GatewayLedger(Supplier<ClusterSpec> cluster) {
        this.cluster = cluster;
    }

    @Override
    public Optional<Page> settledPage(Search search) {
        return attempt(() -> history().settledPage(search));
    }

    @Override
    public Optional<Page> currentPage(Search search) {
        return attempt(() -> history().now(accountsOf(search)).ledgerPage(search));
    }

    @Override
    public Optional<Map<Integer, Page>> shardPages(Map<Integer, Search> searches) {
        return attempt(() -> history()
                .now(searches.values().stream()
                        .findAny()
                        .map(GatewayLedger::accountsOf)
                        .orElse(Accounts.none()))
                .shardPages(searches));
    }

    @Override
    public Optional<MarketPage> marketPage(MarketQuery query) {
        return attempt(() -> history().marketPage(query));
    }

    private static Accounts accountsOf(Search search) {
        return switch (search.topic()) {
            // The order log has all that a feed's reader can have been confirmed, and what an absent partition adds
            // comes after the cursor.
            case FEED, EVENTS -> Accounts.none();
            case GAP -> search.accounts();
            case ACCOUNT, STATEMENT, ORDER, LATEST, CLOSED -> Accounts.range(search.owner(), search.owner());
            default -> Accounts.all();
        };
    }

    private static <T> Optional<T> attempt(Supplier<T> search) {
        try {
            return Optional.of(search.get());
        } catch (CommandException _) {
            return Optional.empty();
        }
    }

    private synchronized History history() {
        if (history == null) {
            history = new History(cluster.get());
        }
        return history;
    }
}
