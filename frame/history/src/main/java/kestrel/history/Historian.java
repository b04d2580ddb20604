package kestrel.history;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import kestrel.log.Archive;
import kestrel.log.Folder;
import kestrel.log.Log;
import kestrel.log.Segments;
import kestrel.pipeline.ArchiveWatch;
import kestrel.pipeline.Host;
import kestrel.pipeline.mesh.MessageType;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.pipeline.spec.Setting;
import kestrel.pipeline.stream.Source;
import kestrel.platform.Agent;
import kestrel.platform.Worker;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.MalformedException;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the indexes of the ledger and of the shards' logs up to date, takes shards' checkpoints, and answers searches of any log.
 * The process's own thread only hands work to workers, which read the files.
 */
public final class Historian implements Agent {
    /** The first byte of an answer. A page follows {@code FOUND}, the log's watermark or zero {@code LATER}, and the cause follows {@code FAILED}. */
    public enum Answer {
        FOUND,
        /** The log is not here, has not got that far yet, or has too many searches waiting. */
        LATER,
        FAILED
    }

    private static final String LACKING = "it lacks entries that another copy may have";
    private static final int MAX_SEARCHES = 256;
    private static final long WAIT_NANOS = 200_000_000;
    private static final long POLL_NANOS = 1_000_000;
    private static final long INDEX_CHECK_NANOS = 500_000_000;

    private static final class Asked {
        final String service;
        final long throughStamp;
        final Search search;
        final Consumer<Encoder> answer;
        final long deadlineNanos;
        /** Where the log ended once it had passed the stamp. */
        long end = -1;

        final SkippedRanges lacks = new SkippedRanges();

        Asked(Decoder question, Consumer<Encoder> answer, long deadlineNanos) {
            service = question.text();
            throughStamp = question.i64();
            search = Search.read(question);
            this.answer = answer;
            this.deadlineNanos = deadlineNanos;
        }

        /** An order's history is not left short by a gap, since that is made again from the funds log. */
        boolean passesOver() {
            return !lacks.isEmpty() && search.topic() != Search.Topic.ORDER;
        }
    }

    private final Host host;
    private final Archive archive;
    private final LedgerIndex index;
    private final MarketIndex marketIndex;
    private final MarketHistorian market;
    private final Checkpoints checkpoints;
    private final Folder indexFolder;
    private final OrderIndexer orderIndexer;
    private final Map<String, ShardRecord> records = new ConcurrentHashMap<>();
    private final List<Asked> waiting = new ArrayList<>();
    private final List<Asked> running = new ArrayList<>();
    private final FailedReads failedReads = new FailedReads();
    // Each belongs to one worker.
    private final LogFiles indexed = new LogFiles().telling(failedReads.of(ServiceNames.SETTLEMENT));
    private final LogFiles searched = new LogFiles();
    private final ReversedTrades reversed = new ReversedTrades();
    private final StretchReader lookUp;
    private @Nullable Worker indexer;
    private ArchiveWatch.@Nullable Watched searcher;
    private long indexAt;
    private boolean failing;

    /** For a process that cannot have the ledger. */
    public Historian(Host host, Archive archive, Folder indexFolder) {
        this(host, archive, indexFolder, _ -> {});
    }

    /** @param demand has funds commit a later stamp than the one given, even if it is idle */
    public Historian(Host host, Archive archive, Folder indexFolder, LongConsumer demand) {
        this.host = host;
        this.archive = archive;
        index = new LedgerIndex(indexFolder, host.mesh().self(), host.tuning().get(Setting.SEGMENT_BYTES));
        marketIndex = new MarketIndex(indexFolder, host.mesh().self(), index);
        market = new MarketHistorian(
                host, archive, marketIndex, new LogFiles().telling(failedReads.of(ServiceNames.SETTLEMENT)), demand);
        checkpoints =
                new Checkpoints(host, new Folder(indexFolder.disk(), Checkpoints.FOLDER, indexFolder.clusterId()));
        lookUp = new StretchReader(indexFolder);
        this.indexFolder = indexFolder;
        orderIndexer = new OrderIndexer(host, this::recordOf, failedReads);
        host.mesh().onCall(MessageType.SEARCH, (question, answer) -> {
            if (waiting.size() + running.size() < MAX_SEARCHES) {
                waiting.add(new Asked(question, answer, host.platform().nanos() + WAIT_NANOS));
            } else {
                answer.accept(new Encoder().code(Answer.LATER).i64(0));
            }
        });
    }

    /** Asks for a page that reflects at least everything up to a stamp. */
    public static Encoder question(String service, long throughStamp, Search search) {
        Encoder out = new Encoder().text(service).i64(throughStamp);
        search.write(out);
        return out;
    }

    /** Null unless there is an answer, and it is {@code FOUND}. */
    public static @Nullable Page pageIn(@Nullable Decoder answer) {
        return answer != null && answer.code(Answer.values()) == Answer.FOUND ? Page.read(answer) : null;
    }

    /** The index asks for no turns of its own, since a process never rests for long. */
    @Override
    public long step(long nowNanos) {
        failedReads.tell(host);
        if (nowNanos >= indexAt) {
            extendIndex(nowNanos);
        }
        checkpoints.step(nowNanos);
        orderIndexer.step(nowNanos);
        if (searcher != null && searcher.isHung()) {
            Stream.concat(running.stream(), waiting.stream())
                    .forEach(asked -> asked.answer.accept(
                            new Encoder().code(Answer.FAILED).text("its archive does not answer")));
            running.clear();
            waiting.clear();
        }
        long marketNanos = market.step(nowNanos);
        if (waiting.isEmpty()) {
            return marketNanos;
        }
        waiting.removeIf(asked -> start(asked, nowNanos));
        return nowNanos + POLL_NANOS;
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
        indexAt = IDLE;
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

    /** Returns false while the search waits for the log to reach its files. */
    private boolean start(Asked asked, long nowNanos) {
        Source source = host.source(asked.service);
        Log log = source == null ? null : source.store().log();
        if (source == null || log == null || nowNanos >= asked.deadlineNanos) {
            asked.answer.accept(new Encoder().code(Answer.LATER).i64(source == null ? 0 : source.watermark()));
            return true;
        }
        if (asked.end < 0 && source.watermark() >= asked.throughStamp) {
            asked.end = source.visible();
        }
        if (asked.end < 0 || log.stored() < asked.end) {
            log.spill();
            return false;
        }
        if (searcher == null) {
            searcher = host.archiveWatch.newWorker("search");
        }

        // The files may be filled in while the worker reads them, so a verdict at the end alone could be about other
        // files.
        boolean wasSure = source.store().confirmsLack(List.of());
        running.add(asked);
        searcher.submit(() -> search(asked, log.segments()), out -> {
            if (running.remove(asked)) {
                boolean isUnsure = asked.passesOver()
                        && !(source.store().confirmsLack(asked.lacks.holes())
                                && wasSure
                                && log.equals(source.store().log()));
                asked.answer.accept(isUnsure ? new Encoder().code(Answer.FAILED).text(LACKING) : out);
            }
        });
        return true;
    }

    private Encoder search(Asked asked, Segments segments) {
        Encoder out = new Encoder();
        try {
            Page page = find(asked, segments);
            if (asked.passesOver() && !host.isArchiveThere()) {
                return out.code(Answer.FAILED).text(LACKING);
            }
            page.write(out.code(Answer.FOUND));
        } catch (LogFiles.Unreadable | UncheckedIOException | MalformedException e) {
            out.code(Answer.FAILED).text(String.valueOf(e.getMessage()));
        }
        return out;
    }

    private Page find(Asked asked, Segments segments) {
        searched.telling(failedReads.of(asked.service));
        if (asked.service.equals(ServiceNames.SETTLEMENT)) {
            return searchLedger(asked.search, searched.open(segments, archive::segments, asked.end));
        }
        if (ServiceNames.isFunds(asked.service)) {
            return new RequestSearch(asked.search, searched.open(segments, archive::segments, asked.end)).run();
        }
        ShardRecord record = recordOf(asked.service);
        LogFiles log = searched.open(segments, record.archive()::segments, asked.end);
        return switch (asked.search.topic()) {
            case CHECKPOINT -> checkpoints.read(asked.service, asked.search);
            case CLOSED -> new ClosedOrderSearch(asked.search, log, record.index(), asked.lacks).run();
            default -> new ResultSearch(asked.search, log, record.index(), asked.lacks).run();
        };
    }

    private ShardRecord recordOf(String shard) {
        return records.computeIfAbsent(
                shard,
                _ -> new ShardRecord(
                        archive.beside(shard),
                        new OrderIndex(
                                new Folder(indexFolder.disk(), shard + "-index", indexFolder.clusterId()),
                                host.tuning().get(Setting.SEGMENT_BYTES))));
    }

    private Page searchLedger(Search search, LogFiles ledger) {
        Page page = search.topic() == Search.Topic.LATEST
                ? new LatestTrades(search, ledger, index, lookUp).run()
                : new LedgerSearch(search, ledger, index, lookUp).run();
        if (page.entries().isEmpty()
                || search.topic() == Search.Topic.GAP
                || search.topic() == Search.Topic.RETIRED_BATCH) {
            return page;
        }
        long oldest = page.entries().stream().mapToLong(Page.Found::stamp).min().orElseThrow();
        return page.marking(reversed.since(oldest, ledger, index, lookUp));
    }
}
