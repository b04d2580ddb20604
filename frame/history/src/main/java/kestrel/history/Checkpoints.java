package kestrel.history;

import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import kestrel.log.Cursor;
import kestrel.log.DiskCopy;
import kestrel.log.Folder;
import kestrel.log.SnapshotFile;
import kestrel.log.SnapshotHeader;
import kestrel.log.Snapshots;
import kestrel.pipeline.Host;
import kestrel.pipeline.Store;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.pipeline.spec.Setting;
import kestrel.pipeline.spec.Tuning;
import kestrel.pipeline.stream.Source;
import kestrel.platform.DiskFile;
import kestrel.platform.Worker;
import kestrel.protocol.Encoder;
import kestrel.protocol.MalformedException;
import kestrel.protocol.Stamp;
import org.jspecify.annotations.Nullable;

/**
 * Copies a shard's snapshot to the archive now and then. From one of these and the archived funds log, a tool can make the
 * shard's results again, so its log need not be archived. Nothing waits for a checkpoint, and one that fails is made later.
 */
public final class Checkpoints {
    public static final String FOLDER = "checkpoints";

    private static final String SUFFIX = ".snapshot";
    private static final long LOOK_NANOS = 1_000_000_000;
    private static final long RETRY_NANOS = 60_000_000_000L;
    /** The most funds log that a replay should have to read before it gets to an order. */
    private static final long STEP_BYTES = 1L << 30;

    /** A large state is copied more seldom, so that 40 shards' checkpoints stay under a tenth of the funds log. */
    private static final int STEP_PER_STATE = 400;

    private static final int PIECE_BYTES = 256 * 1024;

    /**
     * @param micros a moment at or after the state's, by the venue's clock, which names the file
     * @param inputBytes how far the state has come in the funds logs together
     */
    private record Taken(long micros, long inputBytes, int partitions) {
        Taken(long micros, SnapshotHeader header) {
            this(
                    micros,
                    header.inputs().stream().mapToLong(Cursor::position).sum(),
                    header.inputs().size());
        }
    }

    private final Host host;
    private final Folder folder;
    private final long mostBytes;
    private final Map<String, Taken> latest = new HashMap<>();
    private @Nullable Worker worker;
    private long dueAt;
    private boolean failing;

    Checkpoints(Host host, Folder folder) {
        this.host = host;
        this.folder = folder;
        boolean forGood = host.tuning().recordMicros() == Long.MAX_VALUE;
        mostBytes = forGood ? 0 : host.tuning().get(Setting.ARCHIVE_FUNDS_BYTES);
    }

    void step(long nowNanos) {
        if (nowNanos < dueAt || host.tuning().recordMicros() == 0) {
            return;
        }
        dueAt = nowNanos + LOOK_NANOS;
        for (Source source : host.sources()) {
            String service = source.store().service();
            Snapshots.Kept kept = source.isLive() && isLane(service) && !source.isRetired()
                    ? source.store().newestSnapshot()
                    : null;
            if (kept != null && host.source(service) != null) {
                long stamp = Math.max(source.watermark(), kept.header().stamp());
                Taken now = new Taken(Stamp.micros(stamp), kept.header());
                if (isDue(latest.get(service), now, kept)) {
                    take(service, kept, now);
                    return;
                }
            }
        }
    }

    /** The transfer lane's serve only to rebuild it, where there is no backup and the archive lacks the log's start. */
    private static boolean isLane(String service) {
        return ServiceNames.isShard(service) || service.equals(ServiceNames.TRANSFERS);
    }

    private boolean isDue(@Nullable Taken last, Taken now, Snapshots.Kept state) {
        long usualBytes = Math.max(STEP_BYTES, STEP_PER_STATE * state.bytes());
        long stepBytes = mostBytes == 0 ? usualBytes : Math.min(usualBytes, mostBytes / 8);
        return last == null
                || now.inputBytes - last.inputBytes >= stepBytes
                || (now.inputBytes > last.inputBytes && now.micros - last.micros >= Tuning.CHECKPOINT_MICROS);
    }

    private void take(String service, Snapshots.Kept state, Taken now) {
        worker = worker != null ? worker : host.platform().newWorker("checkpoints");
        dueAt = Long.MAX_VALUE;
        record Outcome(@Nullable Taken latest, String problem) {}
        Folder snapshots = host.folder(Store.snapshotPath(service));
        long oldestMicros = Math.min(now.micros, host.platform().wallMicros())
                - host.tuning().recordMicros();
        worker.submit(
                () -> {
                    try {
                        return new Outcome(store(snapshots, state, folder.in(service), now, oldestMicros), "");
                    } catch (UncheckedIOException | MalformedException e) {
                        // A snapshot that a newer one has replaced meanwhile is no failure.
                        boolean isThere = snapshots.numbers(SUFFIX).contains(state.number());
                        return new Outcome(null, isThere ? String.valueOf(e.getMessage()) : "");
                    }
                },
                outcome -> {
                    if (outcome.latest != null) {
                        latest.put(service, outcome.latest);
                    } else if (!failing && !outcome.problem.isEmpty()) {
                        host.platform()
                                .note("cannot keep a checkpoint of " + service + ", for history: " + outcome.problem);
                    }
                    failing = !outcome.problem.isEmpty();
                    dueAt = outcome.latest != null ? 0 : host.platform().nanos() + (failing ? RETRY_NANOS : LOOK_NANOS);
                });
    }

    /** Returns the latest in the archive, which the other twin may have stored, or null while it is away or full. */
    private @Nullable Taken store(Folder snapshots, Snapshots.Kept state, Folder shard, Taken now, long oldestMicros) {
        if (!host.isArchiveThere()) {
            return null;
        }
        List<Long> names = shard.numbers(SUFFIX);
        Taken last = names.isEmpty() ? null : read(shard, names.getLast());
        if (!isDue(last, now, state)) {
            return last;
        }
        expire(shard, now, oldestMicros);
        String partial = shard.file(host.mesh().self() + ".partial");
        shard.disk().delete(partial);
        try (DiskFile from = snapshots.disk().open(snapshots.numbered(state.number(), SUFFIX))) {
            if (!host.tuning().hasArchiveRoom(shard.disk().freeBytes() - from.size())) {
                return null;
            }
            DiskCopy.copy(from, from.size(), shard.disk(), partial);
        }
        SnapshotFile.verify(shard, partial);
        if (!shard.disk().renameIfAbsent(partial, shard.numbered(now.micros, SUFFIX))) {
            shard.disk().delete(partial);
        }
        shard.sync();
        return now;
    }

    /** A checkpoint is of no use once the funds log after it has gone. Those of twins that have left this host go by age too. */
    private void expire(Folder shard, Taken now, long oldestMicros) {
        if (!folder.disk().canChangeFiles()) {
            return;
        }
        for (String service : folder.disk().list(folder.path())) {
            Folder any = folder.in(service);
            for (long micros : isLane(service) ? any.numbers(SUFFIX) : List.<Long>of()) {
                if (micros < oldestMicros
                        || (any.equals(shard) && mostBytes > 0 && isBeyondSize(read(shard, micros), now))) {
                    any.disk().discard(any.numbered(micros, SUFFIX));
                }
            }
        }
    }

    private boolean isBeyondSize(@Nullable Taken old, Taken now) {
        return old != null && now.inputBytes - old.inputBytes > mostBytes * now.partitions;
    }

    /** Null if it is damaged. */
    private static @Nullable Taken read(Folder shard, long micros) {
        try {
            return new Taken(micros, SnapshotFile.header(shard, shard.numbered(micros, SUFFIX)));
        } catch (MalformedException _) {
            return null;
        }
    }

    /** A piece of a shard's latest checkpoint before a stamp, from the search's position. No entry means that there is none. */
    Page read(String service, Search search) {
        Folder shard = folder.in(service);
        List<Long> earlier = shard.numbers(SUFFIX).stream()
                .filter(micros -> micros < Stamp.micros(search.toStamp()))
                .toList();
        if (earlier.isEmpty()) {
            return Page.NONE;
        }
        try (DiskFile file = shard.disk().open(shard.numbered(earlier.getLast(), SUFFIX))) {
            Encoder piece = LargeBuffers.take(PIECE_BYTES);
            piece.reserve(PIECE_BYTES);
            int length = file.read(search.position(), piece.array(), 0, PIECE_BYTES);
            piece.rewind(length);
            Page.Found found = new Page.Found(Stamp.at(earlier.getLast()), piece);
            long end = search.position() + length;
            return new Page(List.of(found), Map.of(), end >= file.size(), end);
        }
    }
}
