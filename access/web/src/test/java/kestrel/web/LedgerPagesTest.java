package kestrel.web;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import kestrel.client.Markets;
import kestrel.history.Page;
import kestrel.history.Search;
import kestrel.pipeline.spec.Secrets;
import kestrel.protocol.Key;
import kestrel.protocol.Listing;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The odd accounts' partition is away, so their searches wait. */
class LedgerPagesTest implements LedgerSource {
    private static final Page EMPTY = new Page(List.of(), Map.of(), Page.END, 0, Set.of());

    private final CompletableFuture<Page> partitionIsBack = new CompletableFuture<>();
    private final Markets markets = new Markets(new Listing(2, 1, List.of(), List.of()));
    private final LedgerPages pages = new LedgerPages(Secrets.first("secret"), this);

    @AfterEach
    void endSearches() {
        partitionIsBack.complete(EMPTY);
    }

    @Test
    void searchesThatWaitForAPartitionKeepOutNoneOfAnother() {
        for (int search = 0; search < Limits.LEDGER_SEARCHES; search++) {
            assertThat(fills("key-" + search % 2, 1)).isNotDone();
        }

        assertThat(fills("other", 3)).isCompletedExceptionally();
        assertThat(fills("other", 2).join()).isNotNull();
        assertThat(fills("key-0", 2).join()).isNotNull();
    }

    private CompletableFuture<Calls.Body> fills(String keyId, long account) {
        Key key = new Key(keyId, Key.hash("secret"), Key.Access.READ, 1, 9);
        return pages.fills(key, account, Fields.ofQuery(Map.of()), markets);
    }

    @Override
    public Optional<Page> settledPage(Search search) {
        return Optional.of(EMPTY);
    }

    @Override
    public Optional<Page> currentPage(Search search) {
        return Optional.of(search.owner() % 2 == 0 ? EMPTY : partitionIsBack.join());
    }
}
