package kestrel.history;

import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.BiConsumer;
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

/**
 * Keeps the {@link LedgerIndex} and the {@link MarketIndex} up to date, one file at a time, on a worker. The ledger's end comes first, so
 * that an old ledger which has yet to be merged keeps no search of recent entries waiting.
 */
final class LedgerIndexer {
    private static final long CHECK_NANOS = 500_000_000;

    /** A merge may read hundreds of megabytes before it fails. */
    private static final long MERGE_RETRY_NANOS = 10_000_000_000L;

    private final Host host;
    private final Archive archive;
    private final LedgerIndex index;
    private final MarketIndex marketIndex;
    private final LedgerMerger merger;

    /** It belongs to the worker. */
    private final LogFiles files;

    private @Nullable Worker worker;
    private long dueAt;
    private long mergeAt;
    private boolean failing;

    LedgerIndexer(
            Host host,
            Archive archive,
            Drafts drafts,
            LedgerIndex index,
            MarketIndex marketIndex,
            FailedReads failedReads) {
        this.host = host;
        this.archive = archive;
        this.index = index;
        this.marketIndex = marketIndex;
        merger = new LedgerMerger(drafts, index);
        files = new LogFiles().telling(failedReads.of(ServiceNames.SETTLEMENT));
    }

    void step(long nowNanos) {
        if (nowNanos < dueAt) {
            return;
        }
        dueAt = nowNanos + CHECK_NANOS;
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
        if (index.hasWork(log.stored())) {
            submit(source, log, index.stuckAt(), index::work, () -> {});
        } else if (marketIndex.hasWork()) {
            submit(source, log, marketIndex.stuckAt(), marketIndex::work, () -> {});
        } else if (merger.hasWork() && nowNanos >= mergeAt) {
            submit(
                    source,
                    log,
                    merger.stuckAt(),
                    merger::work,
                    () -> mergeAt = host.platform().nanos() + MERGE_RETRY_NANOS);
        }
    }

    private void submit(Source source, Log log, long stuckAt, BiConsumer<LogFiles, Boolean> work, Runnable onFailure) {
        worker = worker != null ? worker : host.platform().newWorker("ledger-index");
        dueAt = Agent.IDLE;
        Segments segments = log.segments();
        long stored = log.stored();
        boolean isLost = stuckAt != LedgerIndex.NOWHERE && source.store().confirmsLack(List.of(stuckAt));
        worker.submit(() -> attempt(() -> work.accept(files.open(segments, archive, stored), isLost)), failure -> {
            dueAt = failure.isEmpty() ? 0 : host.platform().nanos() + CHECK_NANOS;
            if (!failure.isEmpty()) {
                onFailure.run();
                if (!failing) {
                    host.platform()
                            .note("cannot index the ledger, so searches will be slow until that works: " + failure);
                }
            }
            failing = !failure.isEmpty();
        });
    }

    private static String attempt(Runnable work) {
        try {
            work.run();
            return "";
        } catch (LogFiles.Unreadable | MergedFile.Damaged | UncheckedIOException | MalformedException e) {
            return String.valueOf(e.getMessage());
        }
    }
}
