package kestrel.history;

import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import kestrel.log.Log;
import kestrel.log.Segments;
import kestrel.pipeline.Host;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.pipeline.spec.Setting;
import kestrel.pipeline.stream.Source;
import kestrel.platform.Worker;
import kestrel.protocol.Encoder;
import kestrel.protocol.MalformedException;
import org.jspecify.annotations.Nullable;

/** Keeps the {@link OrderIndex} of each of a process's shards up to date, one segment at a time, on a worker. */
final class OrderIndexer {
    private static final long LOOK_NANOS = 5_000_000_000L;
    private static final long RETRY_NANOS = 60_000_000_000L;

    /** Then the newest segments have their turn again, which matters while an old archive is merged for the first time. */
    private static final int MERGES_PER_TURN = 32;

    private record Outcome(String problem, boolean hasMore) {}

    private final Host host;
    private final Function<String, ShardRecord> records;
    private final FailedReads failedReads;
    /** By service, how many segments its log had sealed when it was last indexed. */
    private final Map<String, Long> sealed = new HashMap<>();
    // These belong to the worker.
    private final LogFiles files = new LogFiles();
    private final Encoder scratch = new Encoder(0);
    private final Merger merger;
    private @Nullable Worker worker;
    private long dueAt;
    private int running;
    private boolean failing;

    OrderIndexer(Host host, Function<String, ShardRecord> records, FailedReads failedReads) {
        this.failedReads = failedReads;
        this.host = host;
        this.records = records;
        merger = new Merger(host.tuning().get(Setting.SEGMENT_BYTES));
    }

    void step(long nowNanos) {
        if (nowNanos < dueAt || running > 0) {
            return;
        }
        // Twins that share an archive take turns by chance.
        dueAt = nowNanos + (failing ? RETRY_NANOS : host.platform().random().nextLong(LOOK_NANOS));
        for (Source source : host.sources()) {
            String service = source.store().service();
            Log log = source.store().log();
            if (log != null
                    && ServiceNames.isShard(service)
                    && source.isLive()
                    && source.store().hasVerifiedLog()
                    && host.tuning().recordMicros() > 0) {
                long stored = log.stored();
                long count = stored / log.options().segmentBytes();
                if (count != sealed.getOrDefault(service, 0L)
                        || (count > 0 && records.apply(service).index().merged().hasDamage())) {
                    sealed.put(service, count);
                    index(service, log.segments(), stored);
                }
            }
        }
    }

    private void index(String service, Segments own, long stored) {
        worker = worker != null ? worker : host.platform().newWorker("order-index");
        ShardRecord record = records.apply(service);
        running++;
        worker.submit(
                () -> index(
                        record,
                        files.open(own, record.archive()::segments, stored).telling(failedReads.of(service))),
                outcome -> {
                    running--;
                    String problem = outcome.problem;
                    if (outcome.hasMore) {
                        sealed.remove(service);
                    }
                    if (!problem.isEmpty()) {
                        if (!failing) {
                            host.platform()
                                    .note("cannot index " + service + ", so searches will be slow until that works: "
                                            + problem);
                        }
                    }
                    failing = !problem.isEmpty();
                });
    }

    private Outcome index(ShardRecord record, LogFiles log) {
        try {
            if (!host.isArchiveThere()
                    || !host.tuning().hasArchiveRoom(record.archive().freeBytes())) {
                return new Outcome("the archive is away or full", true);
            }
            OrderIndex index = record.index();
            for (long start : index.unindexed(log)) {
                index.write(log, start, scratch);
            }
            List<OrderSkips.Closed> unmerged = index.merged().unmerged(log);
            unmerged.stream()
                    .limit(MERGES_PER_TURN)
                    .forEach(whole -> index.merged().write(whole, log, index.drafts(), merger));
            return new Outcome("", unmerged.size() > MERGES_PER_TURN);
        } catch (MergedFile.Damaged | UncheckedIOException | MalformedException e) {
            return new Outcome(String.valueOf(e.getMessage()), true);
        }
    }
}
