package kestrel.simulator;

import java.util.Map;
import java.util.TreeMap;
import kestrel.history.Historian;
import kestrel.history.Page;
import kestrel.history.Search;
import kestrel.pipeline.mesh.MessageType;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.protocol.Decoder;
import org.jspecify.annotations.Nullable;

/**
 * Fetches an account's statement from a simulated settlement twin, page by page, and adds it up. The closing balances
 * that result are checked against the ledger's.
 */
final class Statement {
    private final Cluster cluster;
    private final String twin;
    private final long throughStamp;
    private final Map<Integer, Long> closing = new TreeMap<>();
    private Search search;
    private boolean asking;

    Statement(Cluster cluster, String twin, long account, long fromStamp, long throughStamp) {
        this.cluster = cluster;
        this.twin = twin;
        this.throughStamp = throughStamp;
        search = Search.of(Search.Topic.STATEMENT, account, 0).between(fromStamp, Long.MAX_VALUE);
    }

    /** Asks for the next page if it is not. */
    boolean isComplete() {
        if (search.position() != Page.END && !asking) {
            asking = true;
            cluster.inspector.call(
                    twin,
                    MessageType.SEARCH,
                    Historian.question(ServiceNames.SETTLEMENT, throughStamp, search),
                    this::take);
            cluster.watcher.post(() -> {});
        }
        return search.position() == Page.END;
    }

    Map<Integer, Long> closing() {
        return closing;
    }

    private void take(@Nullable Decoder answer) {
        asking = false;
        if (answer != null && answer.code(Historian.Answer.values()) == Historian.Answer.FOUND) {
            Page page = Page.read(answer);
            page.opening().forEach((asset, units) -> post(search.owner(), asset, units));
            page.forEachRecord((_, _, record) -> record.postings(this::post));
            search = search.from(page.next());
        }
    }

    private void post(long account, int asset, long units) {
        if (account == search.owner()) {
            closing.merge(asset, units, Math::addExact);
        }
    }
}
