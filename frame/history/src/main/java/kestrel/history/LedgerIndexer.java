package kestrel.history;

import java.io.UncheckedIOException;
import java.util.List;
import kestrel.log.Archive;
import kestrel.log.Log;
import kestrel.log.Segments;
import kestrel.pipeline.Host;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.pipeline.stream.Source;
import kestrel.platform.Agent;
import kestrel.platform.Worker;
import kestrel.protocol.MalformedException;
import org.jspecify.annotations.Nullable;

/** Keeps the {@link LedgerIndex} and the {@link MarketIndex} up to date, one file at a time, on a worker. */
final class LedgerIndexer {
    private static final long INDEX_CHECK_NANOS = 500_000_000;

    private final Host host;
    private final Archive archive;
    private final LedgerIndex index;
    private final MarketIndex marketIndex;
    /** It belongs to the worker. */
    private final LogFiles indexed;

    private @Nullable Worker indexer;
    private long indexAt;
    private boolean failing;

    LedgerIndexer(Host host, Archive archive, LedgerIndex index, MarketIndex marketIndex, FailedReads failedReads) {
        this.host = host;
        this.archive = archive;
        this.index = index;
        this.marketIndex = marketIndex;
        indexed = new LogFiles().telling(failedReads.of(ServiceNames.SETTLEMENT));
    }

    void step(long nowNanos) {
        if (nowNanos >= indexAt) {
            extendIndex(nowNanos);
        }
    }

    private void extendIndex(long nowNanos) {
        indexAt = nowNanos + INDEX_CHECK_NANOS;
        Source source = host.source(ServiceNames.SETTLEMENT);
        Log log = source == null ? null : source.store().log();
        if (source == null || log == null) {
            return;
        }
        List<Long> gaps = index.gaps();
        if (!gaps.isEmpty() && !source.store().confirmsLack(gaps)) {
            index.retryGaps();
        }
        if (!marketIndex.gaps().isEmpty() && !source.store().confirmsLack(marketIndex.gaps())) {
            marketIndex.retryGaps();
        }
        if (!index.hasWork(log.stored()) && !marketIndex.hasWork()) {
            return;
        }
        if (indexer == null) {
            indexer = host.platform().newWorker("ledger-index");
        }
        long stored = log.stored();
        indexAt = Agent.IDLE;
        boolean isOfMarket = !index.hasWork(stored);
        long stuckAt = isOfMarket ? marketIndex.stuckAt() : index.stuckAt();
        boolean isLost = stuckAt != LedgerIndex.NOWHERE && source.store().confirmsLack(List.of(stuckAt));
        indexer.submit(() -> indexOnce(log.segments(), stored, isOfMarket, isLost), failure -> {
            indexAt = failure.isEmpty() ? 0 : host.platform().nanos() + INDEX_CHECK_NANOS;
            if (!failing && !failure.isEmpty()) {
                host.platform().note("cannot index the ledger, so searches will be slow until that works: " + failure);
            }
            failing = !failure.isEmpty();
        });
    }

    private String indexOnce(Segments segments, long stored, boolean isOfMarket, boolean isLost) {
        try {
            LogFiles ledger = indexed.open(segments, archive::segments, stored);
            if (isOfMarket) {
                marketIndex.work(ledger, isLost);
            } else {
                index.work(ledger, isLost);
            }
            return "";
        } catch (LogFiles.Unreadable | UncheckedIOException | MalformedException e) {
            return String.valueOf(e.getMessage());
        }
    }
}
