package kestrel.history;

import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.BiConsumer;
import kestrel.log.Archive;
import kestrel.log.Log;
import kestrel.pipeline.Host;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.pipeline.stream.Source;
import kestrel.platform.Agent;
import kestrel.platform.Worker;
import kestrel.protocol.MalformedException;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the {@link LedgerIndex} and the {@link MarketIndex} up to date, one file at a time. Merging has a worker of its own, since one merge
 * takes many seconds, and an old ledger that has yet to be merged takes hours.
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
    private final FailedReads failedReads;
    private final Work extending = new Work("ledger-index", CHECK_NANOS);
    private final Work merging = new Work("ledger-merge", MERGE_RETRY_NANOS);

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
        this.failedReads = failedReads;
        merger = new LedgerMerger(drafts, index);
    }

    void step(long nowNanos) {
        boolean extendsNow = extending.isDue(nowNanos);
        boolean mergesNow = merging.isDue(nowNanos);
        Source source = extendsNow || mergesNow ? host.source(ServiceNames.SETTLEMENT) : null;
        Log log = source == null ? null : source.store().log();
        if (source == null || log == null) {
            return;
        }
        if (extendsNow) {
            extend(source, log);
        }
        if (mergesNow && merger.hasWork()) {
            merging.submit(source, log, merger.stuckAt(), merger::work);
        }
    }

    private void extend(Source source, Log log) {
        List<Long> gaps = index.gaps();
        if (!gaps.isEmpty() && !source.store().confirmsLack(gaps)) {
            index.retryGaps();
        }
        if (!marketIndex.gaps().isEmpty() && !source.store().confirmsLack(marketIndex.gaps())) {
            marketIndex.retryGaps();
        }
        if (index.hasWork(log.stored())) {
            extending.submit(source, log, index.stuckAt(), index::work);
        } else if (marketIndex.hasWork()) {
            extending.submit(source, log, marketIndex.stuckAt(), marketIndex::work);
        }
    }

    /** One worker, with one task at a time. */
    private final class Work {
        private final String name;
        private final long retryNanos;
        private @Nullable Worker worker;
        private long dueAt;
        private boolean failing;

        Work(String name, long retryNanos) {
            this.name = name;
            this.retryNanos = retryNanos;
        }

        boolean isDue(long nowNanos) {
            boolean isDue = nowNanos >= dueAt;
            dueAt = isDue ? nowNanos + CHECK_NANOS : dueAt;
            return isDue;
        }

        void submit(Source source, Log log, long stuckAt, BiConsumer<LogFiles, Boolean> task) {
            worker = worker != null ? worker : host.platform().newWorker(name);
            dueAt = Agent.IDLE;
            LogFiles ledger = new LogFiles()
                    .telling(failedReads.of(ServiceNames.SETTLEMENT))
                    .open(log.segments(), archive, log.stored());
            boolean isLost = stuckAt != LedgerIndex.NOWHERE && source.store().confirmsLack(List.of(stuckAt));
            worker.submit(() -> attempt(() -> task.accept(ledger, isLost)), failure -> {
                dueAt = failure.isEmpty() ? 0 : host.platform().nanos() + retryNanos;
                if (!failing && !failure.isEmpty()) {
                    host.platform()
                            .note("cannot index the ledger, so searches will be slow until that works: " + failure);
                }
                failing = !failure.isEmpty();
            });
        }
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
