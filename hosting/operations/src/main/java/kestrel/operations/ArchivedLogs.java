package kestrel.operations;

import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import kestrel.cluster.CommandException;
import kestrel.cluster.HistoryFolders;
import kestrel.log.Cursor;
import kestrel.log.Entry;
import kestrel.log.HistoryTags;
import kestrel.log.Remainder;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.platform.Disk;
import kestrel.protocol.Decoder;
import kestrel.protocol.History;
import kestrel.protocol.LaneRecord;
import kestrel.protocol.SliceReader;
import kestrel.protocol.Split;
import kestrel.protocol.legacy.SplitPartition;
import kestrel.replication.BatchCopies;
import kestrel.replication.BatchReader;
import kestrel.replication.FeedbackCursors;
import kestrel.replication.PartitionDependencies;
import org.jspecify.annotations.Nullable;

/**
 * The funds logs in one or more archives, such as those of several hosts. Only entries whose checksums follow on from a
 * cursor are read, so an archive of another history gives nothing.
 */
final class ArchivedLogs {
    /** The entry of one partition's log from which another's goes on. */
    record Fork(int partition, int from, long stamp, Cursor end, boolean ordered) {}

    /** How far the archives carry one partition. It is given the entries in turn. */
    static final class Stretch {
        private final BatchReader batch = new BatchReader();
        private final FeedbackCursors taken = new FeedbackCursors(List.of());
        /** The histories that begin in it, by number. */
        private final Map<Long, Beginning> restores = new TreeMap<>();

        private final long firstStamp;
        private Cursor end;
        private long stamp;
        /** Of the last entry that was read, which after a forced recovery can be earlier than the backup. */
        private long endStamp;

        private long workStamp;
        private long reliesOnAll;
        private long reliesOnFirst;
        private boolean namesReliance;
        private boolean exported;
        /** Whether its batches now reach the lanes through the order log, and the stamp of any handover in it. */
        private boolean ordered;

        private long handoverStamp;
        private Remainder remainder = Remainder.NOTHING;

        /** The place in the order log from which its copies carry this stretch on, if they do. */
        private @Nullable Cursor copiedFrom;

        private Stretch(Cursor from, long wholeStamp, boolean ordered) {
            this.ordered = ordered;
            end = from;
            firstStamp = wholeStamp;
            stamp = wholeStamp;
        }

        /** It is whole up to this. */
        long stamp() {
            return stamp;
        }

        /** Of its last entry that has a request, a transfer or an operator's action. */
        long workStamp() {
            return workStamp;
        }

        /** Whether the archives hold later entries that cannot be used. */
        boolean stopsShort() {
            return remainder == Remainder.ENTRIES || exported;
        }

        boolean endsInGarbage() {
            return remainder == Remainder.GARBAGE;
        }

        /** Returns the partition that forks at the entry, or {@link SliceReader#NO_FORK}. */
        private int add(long entryStamp, Decoder payload, Cursor after, int transferLane) {
            end = after;
            endStamp = entryStamp;
            batch.read(payload, taken);
            if (IntStream.rangeClosed(0, transferLane)
                    .anyMatch(lane -> batch.slice(lane).hasRemaining())) {
                workStamp = entryStamp;
            }
            if (batch.begunHistory() != History.UNKNOWN) {
                restores.put(batch.begunHistory(), new Beginning(stamp, entryStamp));
            }
            long relied = batch.relies(PartitionDependencies.ALL);
            // Before its first word of this or its handover, the log may be of a release that said nothing of it.
            reliesOnAll = namesReliance || ordered ? Math.max(reliesOnAll, relied) : entryStamp;
            namesReliance |= relied != PartitionDependencies.NONE;
            reliesOnFirst = Math.max(reliesOnFirst, batch.relies(PartitionDependencies.FIRST));
            if (SliceReader.isHandover(batch.slice(transferLane))) {
                ordered = true;
                handoverStamp = entryStamp;
            }
            int forked = SliceReader.forkedPartition(batch.slice(transferLane));
            exported |= exportsPartition(batch.slice(transferLane));
            stamp = exported ? stamp : Math.max(stamp, entryStamp);
            return forked;
        }
    }

    /**
     * How far the archives carry a backup.
     *
     * @param stamp all that had reached the lanes by this is there
     * @param lastStamp entries up to this are replayed. It is later only if nothing shows that a shorter log ever went on
     * @param stretches by partition, with any order log under {@link ClusterSpec#ORDER}
     * @param found the forks in them, in order
     */
    record Reach(long stamp, long lastStamp, Map<Integer, Stretch> stretches, List<Fork> found) {
        Reach until(long limit) {
            return new Reach(Math.min(stamp, limit), Math.min(lastStamp, limit), stretches, found);
        }

        List<Fork> forks() {
            return found.stream().filter(fork -> fork.stamp <= stamp).toList();
        }
    }

    /** The stamps of a log's last entry before a restore, and of the restore's first. */
    private record Beginning(long before, long stamp) {}

    private record Stop(Cursor at, boolean passedStamp) {}

    private final Map<String, Disk> archives;
    private final long clusterId;
    private final Map<Integer, ArchiveCopies> copies = new TreeMap<>();

    /** @param archives by name, in any order */
    ArchivedLogs(Map<String, Disk> archives, long clusterId) {
        this.archives = archives;
        this.clusterId = clusterId;
    }

    /**
     * @param ends where a backup leaves each partition's log, having all entries up to {@code stamp}
     * @param orderEnd the same for the order log, or null if the backup has none
     * @param history the one that the backup's cluster file names
     */
    Reach reach(List<Cursor> ends, @Nullable Cursor orderEnd, long stamp, int transferLane, long history) {
        Map<Integer, Stretch> stretches = new TreeMap<>();
        NavigableMap<Integer, Fork> forks = new TreeMap<>();
        for (int partition = 0; partition < ends.size(); partition++) {
            stretches.put(partition, new Stretch(ends.get(partition), stamp, orderEnd != null));
        }
        List.copyOf(stretches.keySet()).forEach(partition -> follow(partition, transferLane, stretches, forks));
        long reached = stretches.values().stream().anyMatch(one -> one.ordered)
                ? followOrderLog(orderEnd, stamp, transferLane, stretches, forks)
                : stretches.values().stream().mapToLong(Stretch::stamp).min().orElseThrow();
        NavigableSet<Long> histories = new TreeSet<>(List.of(History.UNKNOWN, history));
        stretches.values().forEach(one -> histories.addAll(one.restores.keySet()));
        requireEveryHistoryReached(tagsOf(histories));
        Set<Integer> ended = tagsOf(histories.headSet(histories.last()));
        stretches.forEach((partition, one) ->
                one.remainder = reading(() -> copies(partition).remainderAfter(one.end, one.endStamp, ended)));
        long beforeRestore = beforeUnsharedRestore(stretches);
        if (beforeRestore != Long.MAX_VALUE) {
            long shared = Math.min(reached, beforeRestore);
            return new Reach(shared, shared, stretches, List.copyOf(forks.values()));
        }
        long first = Objects.requireNonNull(stretches.get(0)).stamp;
        boolean standAlone = forks.values().stream().allMatch(fork -> fork.stamp <= reached)
                && stretches.values().stream()
                        .allMatch(one -> !one.stopsShort() && one.reliesOnAll <= reached && one.reliesOnFirst <= first);
        return new Reach(reached, standAlone ? Long.MAX_VALUE : reached, stretches, List.copyOf(forks.values()));
    }

    /**
     * Adds the order log's stretch, and from it the batches that a partition's own archive lacks. Returns the stamp up to which it names
     * only batches that the partitions' stretches have. So a partition that was lost costs the others nothing.
     */
    private long followOrderLog(
            @Nullable Cursor from,
            long stamp,
            int transferLane,
            Map<Integer, Stretch> stretches,
            Map<Integer, Fork> forks) {
        long begun =
                stretches.values().stream().mapToLong(one -> one.handoverStamp).reduce(stamp, Math::max);
        long[] covered = {Long.MAX_VALUE};
        Stretch order = new Stretch(from == null ? Cursor.START : from, begun, false);
        read(ClusterSpec.ORDER, order.end, Long.MAX_VALUE, (entryStamp, payload, after) -> {
            for (BatchCopies.Copy copy : BatchCopies.in(payload)) {
                Stretch source = stretches.get(copy.partition());
                if (source != null && copy.start() == source.end.position()) {
                    source.copiedFrom = Objects.requireNonNullElse(source.copiedFrom, order.end);
                    taker(copy.partition(), transferLane, stretches, forks)
                            .take(copy.stamp(), new Decoder().wrap(copy.payload()), copy.end());
                }
                if (source == null
                        || source.stamp < copy.stamp()
                        || source.end.position() < copy.end().position()) {
                    covered[0] = Math.min(covered[0], entryStamp - 1);
                }
            }
            var _ = order.add(entryStamp, payload, after, transferLane);
        });
        // A partition's own archive may go on after a gap that has now been filled.
        List.copyOf(stretches.keySet()).forEach(partition -> follow(partition, transferLane, stretches, forks));
        long unordered = stretches.values().stream()
                .filter(one -> !one.ordered)
                .mapToLong(Stretch::stamp)
                .reduce(Long.MAX_VALUE, Math::min);
        // It has no work of its own, and none of it is kept beyond the stamp returned.
        order.workStamp = 0;
        order.reliesOnAll = 0;
        stretches.put(ClusterSpec.ORDER, order);
        return Math.min(Math.min(covered[0], unordered), order.stamp);
    }

    private static Set<Integer> tagsOf(Set<Long> histories) {
        return histories.stream().map(HistoryTags::ofFiled).collect(Collectors.toSet());
    }

    /** An archive that has dropped its history's first entry, or has it damaged, would be passed over for the one before. */
    private void requireEveryHistoryReached(Set<Integer> reached) {
        // One that has no funds log shows its history only by its folder's name.
        Stream<Map.Entry<String, Integer>> byName = archives.keySet().stream()
                .filter(name ->
                        copies.values().stream().noneMatch(log -> log.tags().containsKey(name)))
                .filter(name -> HistoryFolders.historyOf(Path.of(name)) > 0)
                .map(name -> Map.entry(name, HistoryTags.ofFiled(HistoryFolders.historyOf(Path.of(name)))));
        List<Map.Entry<String, Integer>> tags = Stream.concat(
                        copies.values().stream().flatMap(log -> log.tags().entrySet().stream()), byName)
                .toList();
        for (Map.Entry<String, Integer> one : tags) {
            if (!reached.contains(one.getValue())
                    && tags.stream().anyMatch(other -> !other.getValue().equals(one.getValue()))) {
                throw new CommandException(
                        one.getKey() + " is the archive of a restored venue, and the replay from this"
                                + " backup does not lead to its history; to bring that venue back use a backup of it, and"
                                + " otherwise leave that archive out");
            }
        }
    }

    /**
     * Where the logs part if a restore is in some and others end before it, and else the largest stamp. Two histories can both
     * follow on from a backup, so no checksum keeps one partition's from joining another's.
     */
    private static long beforeUnsharedRestore(Map<Integer, Stretch> stretches) {
        long[] before = {Long.MAX_VALUE};
        stretches.forEach((partition, one) ->
                one.restores.forEach((history, begun) -> stretches.forEach((at, other) -> {
                    if (other.restores.containsKey(history) || other.firstStamp > begun.stamp) {
                        return;
                    }
                    if (other.stamp > begun.stamp) {
                        throw new CommandException("the archives are of different histories: that of "
                                + ServiceNames.funds(partition) + " goes on in history " + history + ", and that of "
                                + ServiceNames.funds(at) + " does not; name the same history's archive for each host");
                    }
                    before[0] = Math.min(before[0], begun.before);
                })));
        return before[0];
    }

    /** Takes a partition's stretch as far as its own archive goes. */
    private void follow(int partition, int transferLane, Map<Integer, Stretch> stretches, Map<Integer, Fork> forks) {
        Cursor from = Objects.requireNonNull(stretches.get(partition)).end;
        read(partition, from, Long.MAX_VALUE, taker(partition, transferLane, stretches, forks));
    }

    /** Adds entries to a partition's stretch, and follows each partition that forks from it. */
    private Backup.Sink taker(
            int partition, int transferLane, Map<Integer, Stretch> stretches, Map<Integer, Fork> forks) {
        Stretch stretch = Objects.requireNonNull(stretches.get(partition));
        return (stamp, payload, after) -> {
            int forked = stretch.add(stamp, payload, after, transferLane);
            if (forked != SliceReader.NO_FORK) {
                forks.put(forked, new Fork(forked, partition, stamp, after, stretch.ordered));
                long first = Split.firstStamp(stamp, forked, !stretch.ordered);
                stretches.put(forked, new Stretch(after, first, stretch.ordered));
                follow(forked, transferLane, stretches, forks);
            }
        };
    }

    /** Hands over the entries after a cursor, up to a stamp, and returns where they end. */
    Cursor read(int partition, Cursor from, long stamp, Backup.Sink sink) {
        return readUntilStop(partition, from, stamp, sink).at;
    }

    /** The same, for entries that {@link #reach} has found. It fails if they are no longer there. */
    void readAgain(Reach reach, int partition, Cursor from, long stamp, Backup.Sink sink) {
        Stretch stretch = Objects.requireNonNull(reach.stretches.get(partition));
        Stop stop = readUntilStop(partition, from, stamp, sink);
        if (!stop.passedStamp && stretch.copiedFrom != null) {
            stop = readCopies(partition, stretch.copiedFrom, stop.at, stamp, sink);
            stop = stop.passedStamp ? stop : readUntilStop(partition, stop.at, stamp, sink);
        }
        Cursor end = stretch.end;
        if (!stop.passedStamp && stop.at.position() < end.position()) {
            throw new CommandException("the archive of " + ServiceNames.funds(partition)
                    + " can no longer be read at position " + stop.at.position() + "; run this again");
        }
    }

    /** Goes on with a partition's log from the order log's copies. */
    private Stop readCopies(int partition, Cursor inOrderLog, Cursor from, long stamp, Backup.Sink sink) {
        Stop[] stop = {new Stop(from, false)};
        read(ClusterSpec.ORDER, inOrderLog, Long.MAX_VALUE, (_, payload, _) -> {
            for (BatchCopies.Copy copy : BatchCopies.in(payload)) {
                if (copy.partition() != partition || copy.start() != stop[0].at.position()) {
                    continue;
                }
                if (copy.stamp() > stamp) {
                    stop[0] = new Stop(stop[0].at, true);
                } else {
                    sink.take(copy.stamp(), new Decoder().wrap(copy.payload()), copy.end());
                    stop[0] = new Stop(copy.end(), false);
                }
            }
        });
        return stop[0];
    }

    private Stop readUntilStop(int partition, Cursor from, long stamp, Backup.Sink sink) {
        ArchiveCopies log = copies(partition);
        log.rewind();
        for (Cursor at = from; ; ) {
            Cursor before = at;
            Entry entry = reading(() -> log.after(before));
            if (entry == null || entry.stamp() > stamp) {
                return new Stop(at, entry != null);
            }
            at = new Cursor(entry.end(), entry.chain());
            sink.take(entry.stamp(), entry.payload(), at);
        }
    }

    private ArchiveCopies copies(int partition) {
        return reading(() -> copies.computeIfAbsent(partition, _ -> new ArchiveCopies(archives, partition, clusterId)));
    }

    private static <T extends @Nullable Object> T reading(Supplier<T> read) {
        try {
            return read.get();
        } catch (UncheckedIOException e) {
            throw unreadable(e);
        }
    }

    private static CommandException unreadable(UncheckedIOException cause) {
        return new CommandException(
                "the archive cannot be read: " + cause.getMessage()
                        + "; if it has moved or has a new key, name it with --archive. --no-archive loses all that followed the backup",
                cause);
    }

    /** Releases up to 0.3.0 added a partition with no fork, so no log leads to its first state. */
    private static boolean exportsPartition(Decoder transfers) {
        for (SliceReader slice = new SliceReader().wrap(transfers); slice.hasNext(); ) {
            if (slice.next() == LaneRecord.OPERATION && slice.operated().operation() instanceof SplitPartition) {
                return true;
            }
        }
        return false;
    }
}
