package kestrel.history;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import kestrel.log.Archive;
import kestrel.log.Folder;
import kestrel.log.Log;
import kestrel.log.Segments;
import kestrel.pipeline.Host;
import kestrel.pipeline.mesh.Mesh;
import kestrel.pipeline.mesh.MessageType;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.pipeline.spec.Setting;
import kestrel.pipeline.stream.Source;
import kestrel.platform.Agent;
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
    private static final long WAIT_NANOS = 200_000_000;
    private static final long POLL_NANOS = 1_000_000;

    /** So many end a page, however quick they are. */
    private static final int STEPS_PER_PAGE = 4096;

    private final Host host;
    private final Archive archive;
    private final LedgerIndex index;
    private final LedgerIndexer ledgerIndexer;
    private final MarketHistorian market;
    private final Checkpoints checkpoints;
    private final Folder indexFolder;
    private final OrderIndexer orderIndexer;
    private final Map<String, ShardRecord> records = new ConcurrentHashMap<>();
    /** For their log to reach its files. */
    private final List<Asked> waiting = new ArrayList<>();

    private final FailedReads failedReads = new FailedReads();
    private final SearchTurns feeds;
    private final SearchTurns searches;
    /** It belongs to the worker of {@link #searches}. */
    private final ReversedTrades reversed = new ReversedTrades();

    /** For a process that cannot have the ledger. */
    public Historian(Host host, Archive archive, Folder indexFolder) {
        this(host, archive, indexFolder, _ -> {});
    }

    /** @param demand has funds commit a later stamp than the one given, even if it is idle */
    public Historian(Host host, Archive archive, Folder indexFolder, LongConsumer demand) {
        this.host = host;
        this.archive = archive;
        this.indexFolder = indexFolder;
        Drafts drafts = draftsIn(indexFolder.path());
        index = new LedgerIndex(drafts, host.tuning().get(Setting.SEGMENT_BYTES));
        MarketIndex marketIndex = new MarketIndex(drafts, index);
        ledgerIndexer = new LedgerIndexer(host, archive, drafts, index, marketIndex, failedReads);
        market = new MarketHistorian(
                host, archive, marketIndex, new LogFiles().telling(failedReads.of(ServiceNames.SETTLEMENT)), demand);
        checkpoints =
                new Checkpoints(host, new Folder(indexFolder.disk(), Checkpoints.FOLDER, indexFolder.clusterId()));
        orderIndexer = new OrderIndexer(host, this::recordOf, failedReads);
        feeds = SearchTurns.of(host, "feed");
        searches = SearchTurns.of(host, "search");
        host.mesh()
                .onLongCall(
                        MessageType.SEARCH,
                        (question, caller) -> waiting.add(
                                new Asked(question, caller, host.platform().nanos())));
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
        ledgerIndexer.step(nowNanos);
        checkpoints.step(nowNanos);
        orderIndexer.step(nowNanos);
        if (!waiting.isEmpty()) {
            waiting.removeIf(asked -> start(asked, nowNanos));
        }
        long nextNanos = Math.min(market.step(nowNanos), Math.min(feeds.step(nowNanos), searches.step(nowNanos)));
        return waiting.isEmpty() ? nextNanos : nowNanos + POLL_NANOS;
    }

    /** Returns false while the search waits for the log to reach its files. */
    private boolean start(Asked asked, long nowNanos) {
        Source source = host.source(asked.service);
        Log log = source == null ? null : source.store().log();
        if (source == null || log == null || nowNanos - asked.askedNanos >= WAIT_NANOS) {
            asked.caller.answer(Question.later(source == null ? 0 : source.watermark()));
            return true;
        }
        if (asked.end < 0 && source.watermark() >= asked.throughStamp) {
            asked.end = source.visible();
        }
        if (asked.end < 0 || log.stored() < asked.end) {
            log.spill();
            return false;
        }
        // The files may be filled in while the worker reads them, so a verdict at the end alone could be about other
        // files.
        boolean wasSure = source.store().confirmsLack(List.of());
        asked.isSure = () -> source.store().confirmsLack(asked.lacks.holes())
                && wasSure
                && log.equals(source.store().log());
        asked.segments = log.segments();
        (asked.search.isFeed() ? feeds : searches).add(asked);
        return true;
    }

    /** On a worker. */
    private PageSearch begin(Asked asked) {
        Search search = asked.search;
        ShardRecord record = asked.service.equals(ServiceNames.SETTLEMENT) || ServiceNames.isFunds(asked.service)
                ? null
                : recordOf(asked.service);
        LogFiles log = new LogFiles()
                .telling(failedReads.of(asked.service))
                .open(Objects.requireNonNull(asked.segments), record == null ? archive : record.archive(), asked.end);
        if (record != null) {
            return switch (search.topic()) {
                case CHECKPOINT -> new PageSearch.Done(checkpoints.read(asked.service, search));
                case CLOSED -> new ClosedOrderSearch(search, log, record.index(), asked.lacks);
                case PLACE -> new PlaceSearch(search, log.withoutArchive());
                default -> new ResultSearch(search, log, record.index(), asked.lacks);
            };
        }
        if (ServiceNames.isFunds(asked.service)) {
            return new RequestSearch(search, log);
        }
        PageSearch ofLedger = search.topic() == Search.Topic.LATEST
                ? new LatestTrades(search, log, index)
                : new LedgerSearch(search, log, index);
        return search.marksReversed() ? reversed.marking(ofLedger, log, index) : ofLedger;
    }

    private ShardRecord recordOf(String shard) {
        return records.computeIfAbsent(
                shard,
                _ -> new ShardRecord(
                        archive.beside(shard),
                        new OrderIndex(draftsIn(shard + "-index"), host.tuning().get(Setting.SEGMENT_BYTES))));
    }

    private Drafts draftsIn(String path) {
        return new Drafts(
                new Folder(indexFolder.disk(), path, indexFolder.clusterId()),
                host.mesh().self(),
                host.tuning()::hasArchiveRoom);
    }

    private final class Asked extends Question {
        final String service;
        final long throughStamp;
        final Search search;
        final SkippedRanges lacks = new SkippedRanges();
        /** Where the log ended once it had passed the stamp. */
        long end = -1;

        @Nullable
        Segments segments;
        /** Whether no other copy has what it has passed over. */
        BooleanSupplier isSure = () -> false;

        private @Nullable PageSearch pager;
        private int steps;
        private @Nullable Page page;
        private @Nullable String problem;

        Asked(Decoder question, Mesh.Caller caller, long askedNanos) {
            super(caller, askedNanos);
            service = question.text();
            throughStamp = question.i64();
            search = Search.read(question);
        }

        @Override
        String keyId() {
            return search.keyId();
        }

        @Override
        long patienceNanos() {
            boolean isOfAccount = search.topic() == Search.Topic.LATEST || search.topic() == Search.Topic.CLOSED;
            return isOfAccount ? Search.ACCOUNT_PATIENCE_NANOS : Long.MAX_VALUE;
        }

        @Override
        boolean work() {
            try {
                pager = pager != null ? pager : begin(this);
                while (pager.advance(isPageDue || steps >= STEPS_PER_PAGE)) {
                    if (++steps % STEPS_PER_PAGE == 0 || isTurnOver) {
                        return false;
                    }
                }
                page = pager.page();
                problem = passesOver() && !host.isArchiveThere() ? LACKING : null;
            } catch (LogFiles.Unreadable | UncheckedIOException | MalformedException e) {
                problem = String.valueOf(e.getMessage());
            }
            return true;
        }

        @Override
        void writeAnswer(Encoder out) {
            if (passesOver() && !isSure.getAsBoolean()) {
                out.raw(failure(LACKING));
            } else if (problem != null) {
                out.raw(failure(problem));
            } else {
                Objects.requireNonNull(page).write(out.code(Answer.FOUND));
            }
            if (page != null) {
                LargeBuffers.giveBack(page);
            }
        }

        /** An order's history is not left short by a gap, since that is made again from the funds log. */
        private boolean passesOver() {
            return !lacks.isEmpty() && search.topic() != Search.Topic.ORDER;
        }
    }
}
