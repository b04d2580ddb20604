package kestrel.operations;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import kestrel.audit.ClusterSurvey;
import kestrel.audit.Entries;
import kestrel.audit.Overtaken;
import kestrel.audit.Unreadable;
import kestrel.audit.Violation;
import kestrel.client.ClientException;
import kestrel.cluster.ArchivePlace;
import kestrel.cluster.CommandException;
import kestrel.cluster.DurableFiles;
import kestrel.cluster.FolderEdits;
import kestrel.cluster.Progress;
import kestrel.log.Block;
import kestrel.log.Cursor;
import kestrel.log.Folder;
import kestrel.log.Log;
import kestrel.log.Segments;
import kestrel.log.SnapshotFile;
import kestrel.log.SnapshotHeader;
import kestrel.log.Snapshots;
import kestrel.pipeline.Rebuilds;
import kestrel.pipeline.Store;
import kestrel.pipeline.mesh.MessageType;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.pipeline.spec.Role;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.pipeline.spec.Wiring;
import kestrel.pipeline.stream.StreamSpec;
import kestrel.platform.Disk;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.replication.BatchReader;
import kestrel.replication.FeedbackCursors;
import kestrel.replication.watch.BackupPins;
import kestrel.runtime.FolderDisk;
import org.jspecify.annotations.Nullable;

/**
 * Copies a running cluster to a folder. It takes whatever snapshot each service last made, then the funds logs up to one
 * stamp, and of the other logs only what lies between those snapshots. A restart derives the rest, as after any crash.
 */
public final class Backup {
    private static final int FETCH_ATTEMPTS = 5;

    private final Site site;
    private final Path path;
    private final Folder root;
    private final Wiring wiring;
    private final int partitions;
    /** Null unless the backup is written into one. */
    private final @Nullable TargetArchive archive;

    /** Whether the funds members may have trimmed what follows the lanes' snapshots. */
    private boolean hasWaited;

    private @Nullable AbsentPartitions absent;
    /** An absent partition may have acknowledged more after this. */
    private long absentAfter = Long.MAX_VALUE;

    private final Map<String, SnapshotHeader> headers = new LinkedHashMap<>();
    private final Set<String> withSnapshot = new HashSet<>();
    private final List<Manifest.Part> parts = new ArrayList<>();

    Backup(Site site, Path path) {
        this(site, path, null);
    }

    private Backup(Site site, Path path, @Nullable Disk target) {
        this.site = site;
        this.path = path;
        wiring = site.survey().wiring();
        partitions = wiring.venue().listing().partitions();
        requireSamePartitions(wiring);
        DurableFiles.createEmpty(path, DurableFiles.PRIVATE_FOLDER);
        root = new Folder(
                BackupRoom.diskFor(path, site.folder, target != null),
                "",
                site.folder.file().id());
        archive = target == null
                ? null
                : new TargetArchive(target, site.folder.spec(), wiring.venue().rulebook());
    }

    /**
     * Takes all that was acknowledged before this call.
     *
     * @param earlier a backup of the same cluster, whose part of the ledger need not be read again
     */
    public static Manifest take(Site site, Path path, @Nullable Path earlier) {
        Manifest manifest = copy(site, path, earlier, null);
        ArchivedBackups.pinStart(site, List.of(BackupPins.ELSEWHERE), manifest);
        if (site.survey().isOfStandby()) {
            ArchivedBackups.pin(site, List.of(BackupPins.ELSEWHERE), List.of(manifest));
            return manifest;
        }
        if (site.survey().isAway(0)) {
            return manifest;
        }
        try {
            // The logs are still held, so all that follows the backup is there to be archived.
            site.operate(manifest.note());
        } catch (ClientException e) {
            throw new CommandException(
                    path + " is a whole backup, but the cluster could not be told to archive what follows it: "
                            + e.getMessage(),
                    e);
        }
        return manifest;
    }

    /** Tells the cluster nothing. With an archive, in which the path must lie, it leaves out the keys and what that has of the logs. */
    static Manifest copy(Site site, Path path, @Nullable Path earlier, @Nullable Disk archive) {
        List<Integer> present = new ArrayList<>();
        site.await("funds leaders", () -> {
            ClusterSurvey survey = site.survey();
            present.clear();
            present.addAll(survey.presentGroups());
            return Site.unless(survey.committedStamp(present) > 0, "a partition or the order log has none");
        });
        List<Integer> away = site.survey().wiring().groups().stream()
                .filter(group -> !present.contains(group))
                .toList();
        if (away.isEmpty()) {
            return copy(site, path, earlier, archive, null);
        }
        String names = away.stream().map(ServiceNames::funds).collect(Collectors.joining(" and "));
        Progress.say(
                "the members of " + names + " are away, so the backup has their accounts as the order log knows them");
        return ArchivedBackups.withLatest(
                        site.folder, base -> copy(site, path, earlier, archive, new AbsentPartitions(site, away, base)))
                .orElseGet(() -> copy(site, path, earlier, archive, new AbsentPartitions(site, away, null)));
    }

    private static Manifest copy(
            Site site, Path path, @Nullable Path earlier, @Nullable Disk archive, @Nullable AbsentPartitions absent) {
        Backup backup = new Backup(site, path, archive);
        backup.absent = absent;
        List<Integer> present = backup.wiring.groups().stream()
                .filter(group -> !backup.isAbsent(ServiceNames.funds(group)))
                .toList();
        return backup.orDelete(() -> {
            if (archive != null) {
                backup.outwaitLag();
            }
            backup.fetchSnapshots((_, _) -> true);
            if (earlier != null) {
                backup.reuseLedger(earlier);
            }
            // Every batch up to one stamp is a closed set: no result in it comes from a later batch of any partition.
            // It is asked for after the snapshots, since settlement's has passed entries that are later than its own
            // stamp.
            ClusterSurvey survey = site.remote.currentSurvey(present);
            long stamp = LongStream.concat(
                            backup.headers.values().stream().mapToLong(SnapshotHeader::stamp),
                            backup.wiring.groups().stream()
                                    .flatMap(partition -> survey.copies(ServiceNames.funds(partition)).stream())
                                    .mapToLong(copy -> copy.status().watermark()))
                    .max()
                    .orElseThrow();
            site.await("every partition to commit", () -> {
                site.demand(stamp);
                return Site.unless(site.survey().committedStamp(present) >= stamp, "one has no leader, or is behind");
            });
            ClusterSurvey after = site.survey();
            return backup.finish(
                    backup.wiring.groups().stream()
                            // An absent partition is read from the order log.
                            .map(group -> present.contains(group) ? group : ClusterSpec.ORDER)
                            .map(group -> new Prefix(
                                    furthest(after, ServiceNames.funds(group))
                                            .status()
                                            .end(),
                                    List.of()))
                            .toList(),
                    stamp,
                    stamp);
        });
    }

    private boolean isAbsent(String service) {
        return absent != null && absent.includes(service);
    }

    static ClusterSurvey.Copy furthest(ClusterSurvey survey, String service) {
        return survey.copies(service).stream()
                .max(Comparator.comparingLong(copy -> copy.status().end()))
                .orElseThrow(
                        () -> new CommandException("no process that runs " + service + " answers; see kestrel status"));
    }

    /** Leaves no half of a backup behind. */
    Manifest orDelete(Supplier<Manifest> work) {
        try {
            return work.get();
        } catch (RuntimeException e) {
            DurableFiles.discard(path);
            throw e instanceof Overtaken
                            || e instanceof Violation
                            || e instanceof Unreadable
                            || e instanceof UncheckedIOException
                    ? new CommandException("the backup could not be finished: " + e.getMessage(), e)
                    : e;
        }
    }

    /**
     * The lanes' logs between settlement's snapshot and their own would have to be copied, and they are as long as settlement's lag. So
     * after a long one this takes the lanes' snapshots first, and waits until settlement's has come near them. It holds no log meanwhile.
     */
    private void outwaitLag() {
        List<String> lanes = IntStream.range(0, wiring.venue().listing().lanes())
                .mapToObj(wiring::service)
                .toList();
        SettlementLag lag = new SettlementLag(site, lanes);
        if (lag.isLong()) {
            fetchSnapshots(lanes, (_, _) -> true);
            lag.awaitNear(lanes.stream().map(this::header).toList());
            hasWaited = true;
        }
    }

    /** Takes each service's newest snapshot that is usable, after asking every process to trim nothing. */
    void fetchSnapshots(BiPredicate<String, SnapshotHeader> usable) {
        fetchSnapshots(site.holdLogs().holders().keySet(), usable);
    }

    private void fetchSnapshots(Collection<String> services, BiPredicate<String, SnapshotHeader> usable) {
        Progress progress = new Progress("copying snapshots", services.size());
        for (String service : services) {
            for (int attempt = 1; !headers.containsKey(service); attempt++) {
                try {
                    fetchSnapshot(site.survey(), service, usable);
                } catch (Overtaken e) {
                    if (attempt == FETCH_ATTEMPTS) {
                        throw e;
                    }
                }
            }
            progress.update(headers.size());
        }
    }

    /** Copies the logs, and checks that the snapshots fit them. Nothing after {@code stamp} is taken; see {@link Manifest}. */
    Manifest finish(List<Prefix> prefixes, long stamp, long wholeStamp) {
        int lanes = wiring.venue().listing().lanes();
        List<FeedbackCursors> feedback = new ArrayList<>();
        FeedbackCursors ordered = wiring.hasOrderLog() ? copyFunds(partitions, prefixes.getLast(), stamp, null) : null;
        for (int partition = partitions - 1; partition >= 0; partition--) {
            feedback.add(copyFunds(partition, prefixes.get(partition), stamp, ordered));
        }
        for (int lane = 0; lane < lanes; lane++) {
            List<Cursor> needed = new ArrayList<>(List.of(
                    header(wiring.service(lane)).output(),
                    header(ServiceNames.SETTLEMENT).input(lane)));
            for (FeedbackCursors cursors : feedback) {
                if (lane < wiring.shards()) {
                    needed.add(cursors.cursor(lane));
                }
            }
            copyDerived(
                    wiring.service(lane),
                    lane < wiring.shards() ? unarchived(wiring.service(lane), earliest(needed)) : earliest(needed));
        }
        copyLedger();
        requireSamePartitions(site.survey().wiring());
        List<ProcessSpec> members = site.processes().stream()
                .filter(process ->
                        process.role() != Role.FUNDS || wiring.groups().contains(process.partition()))
                .toList();
        if (archive == null) {
            FolderEdits.save(site.folder, members, path);
        } else {
            FolderEdits.saveWithoutKeys(site.folder, members, path);
        }
        FolderEdits.requireRestorable(FolderEdits.saved(path), archive == null);
        new BackupSettings(path, root).seal();
        DurableFiles.syncTree(path);
        Manifest manifest = new Manifest(
                stamp,
                Math.min(wholeStamp, absentAfter),
                List.copyOf(parts),
                archive != null,
                new BackedUpLedger(path, root).earlierFiles(),
                OwedRecord.inventories(site));
        BackupCheck.requireFit(root, manifest);
        manifest.write(root);
        return manifest;
    }

    /** Goes back in a shard's log unless the archive is seen to reach the cursor, so that the record of orders gets no hole. */
    private Cursor unarchived(String shard, Cursor needed) {
        if (archive != null && archive.log(shard).fileEnd(Long.MAX_VALUE) >= needed.position()) {
            return needed;
        }
        ClusterSurvey.Copy twin = furthest(site.survey(), shard);
        Cursor start = twin.status().start() == 0
                ? Cursor.START
                : site.remote
                        .call(
                                twin.process(),
                                MessageType.READ_BLOCK,
                                new Encoder().text(shard).varint(0),
                                Rebuilds::trimmedTo)
                        .orElse(needed);
        Cursor logStart = earliest(List.of(start, needed));
        return archive == null ? logStart : archive.joining(shard, logStart, needed);
    }

    /** The start of the last segment that the archive, or what has been reused, has before the snapshot. */
    private Cursor ledgerStart() {
        Segments had = archive == null
                ? new Segments(Manifest.in(root, Store.logPath(ServiceNames.SETTLEMENT)))
                : archive.log(ArchivePlace.LEDGER);
        return had.starts().headSet(header(ServiceNames.SETTLEMENT).output().position(), true).reversed().stream()
                .flatMap(start -> Stream.ofNullable(had.startCursor(start)))
                .findFirst()
                .orElse(Cursor.START);
    }

    private void requireSamePartitions(Wiring now) {
        if (now.partitions() != partitions) {
            throw new CommandException("a funds partition is taking over its accounts; try again once it has");
        }
    }

    private void fetchSnapshot(ClusterSurvey survey, String service, BiPredicate<String, SnapshotHeader> usable) {
        boolean isThere = (absent != null && absent.includes(service))
                ? absent.copySnapshot(service, root)
                : fetchNewest(survey, service, usable);
        if (isThere) {
            headers.put(service, SnapshotFile.header(root, Manifest.snapshotPath(root, service)));
            withSnapshot.add(service);
        } else {
            int inputs = service.equals(ServiceNames.SETTLEMENT)
                    ? wiring.venue().listing().lanes()
                    : partitions;
            headers.put(service, SnapshotHeader.empty(inputs));
        }
    }

    /** Returns false if no copy has one that is usable. */
    private boolean fetchNewest(ClusterSurvey survey, String service, BiPredicate<String, SnapshotHeader> usable) {
        ClusterSurvey.Copy holder = furthest(survey, service);
        Snapshots.Kept best = null;
        for (ClusterSurvey.Copy copy : survey.copies(service)) {
            for (Snapshots.Kept kept : copy.status().snapshots()) {
                if (usable.test(service, kept.header()) && (best == null || age(kept.header()) > age(best.header()))) {
                    best = kept;
                    holder = copy;
                }
            }
        }
        if (best != null) {
            site.remote.fetch(holder, best.number(), root, Manifest.snapshotPath(root, service));
        }
        return best != null;
    }

    /** Grows with every entry that a service takes, whether or not that has anything for it. */
    static long age(SnapshotHeader header) {
        return header.output().position()
                + header.inputs().stream().mapToLong(Cursor::position).sum();
    }

    /**
     * Copies one of the {@link Wiring#groups}, ahead of the parts so far. Returns how far it has taken its sources by the end.
     *
     * @param ordered how far any order log has taken each partition
     */
    private FeedbackCursors copyFunds(int input, Prefix prefix, long stamp, @Nullable FeedbackCursors ordered) {
        String service = ServiceNames.funds(wiring.groups().get(input));
        SnapshotHeader own = header(service);
        List<Cursor> needed = new ArrayList<>(List.of(own.output()));
        IntStream.rangeClosed(0, wiring.shards())
                .forEach(lane -> needed.add(wiring.inputCursor(lane, header(wiring.service(lane)), input)));
        if (ordered != null && ordered.position(input) > 0) {
            needed.add(ordered.cursor(input));
        } else if (ordered != null) {
            // The order log will start at the handover.
            own.inputs().stream().skip(wiring.venue().listing().lanes()).forEach(needed::add);
        }

        Cursor from = earliest(needed);
        FeedbackCursors feedback = new FeedbackCursors(own.inputs());
        BatchReader batch = new BatchReader();
        Sink follow = (_, payload, after) -> {
            if (after.position() > own.output().position()) {
                batch.read(payload, feedback);
            }
        };
        Cursor filesStart =
                archive == null || isAbsent(service) ? from : archive.leave(service, from, prefix.end(), stamp, follow);
        try (LogFiles files = open(service, filesStart, true)) {
            Sink sink = (entryStamp, payload, after) -> {
                files.copy(entryStamp, payload, after);
                follow.take(entryStamp, payload, after);
            };
            if (absent != null && absent.includes(service)) {
                long last = absent.read(input, from, prefix.end(), stamp, sink);
                absentAfter = Math.min(absentAfter, Math.max(last, own.stamp()));
            } else {
                int lane = hasWaited ? StreamSpec.WHOLE_WITH_ARCHIVE : StreamSpec.WHOLE;
                read(site, service, lane, filesStart, prefix.end(), stamp, sink);
            }
            prefix.tail().stream()
                    .filter(held -> held.stamp() <= stamp)
                    .forEach(held -> sink.take(held.stamp(), new Decoder().wrap(held.payload()), held.after()));
            if (ordered != null && ordered.position(input) > files.end().position()) {
                throw new CommandException(
                        "the order log has taken more of " + service + " than was copied, so nothing was saved");
            }
            parts.addFirst(new Manifest.Part(service, withSnapshot.contains(service), from, filesStart, files.end()));
        }
        return feedback;
    }

    private void copyDerived(String service, Cursor from) {
        try (LogFiles files = open(service, from, false)) {
            read(service, files.end(), header(service).output().position(), Long.MAX_VALUE, files::copy);
            parts.add(new Manifest.Part(service, withSnapshot.contains(service), from, files.end()));
        }
    }

    /** A gap that nobody can fill must not keep the venue from ever being copied again. */
    private void copyLedger() {
        String service = ServiceNames.SETTLEMENT;
        long end = header(service).output().position();
        Cursor from = ledgerStart();
        Cursor start = archive == null ? Cursor.START : from;
        while (true) {
            LogFiles files = open(service, from, false);
            try (files) {
                read(service, files.end(), end, Long.MAX_VALUE, files::copy);
                parts.add(new Manifest.Part(service, withSnapshot.contains(service), start, files.end()));
                return;
            } catch (Unreadable e) {
                long gap = files.end().position();
                from = BackedUpLedger.afterGap(site, files.end())
                        .filter(next -> next.position() <= end)
                        .orElseThrow(() -> e);
                start = from;
                new BackedUpLedger(path, root).setAside(gap);
                Progress.say("no twin has the ledger from position " + gap + " up to " + from.position()
                        + ", so the copy has that gap too");
            }
        }
    }

    private LogFiles open(String service, Cursor from, boolean funds) {
        return new LogFiles(
                Manifest.in(root, Store.logPath(service)), from, wiring.spec().tuning(), funds);
    }

    private void read(String service, Cursor from, long end, long stamp, Sink sink) {
        read(site, service, from, end, stamp, sink);
    }

    /** Takes one entry of a log. */
    interface Sink {
        void take(long stamp, Decoder payload, Cursor after);
    }

    /** Reads a log up to a position that some copy has reached, or up to a stamp if that comes first. */
    static void read(Site site, String service, Cursor from, long end, long stamp, Sink sink) {
        read(site, service, StreamSpec.WHOLE, from, end, stamp, sink);
    }

    /** @param lane one of {@link StreamSpec}'s for whole entries */
    static void read(Site site, String service, int lane, Cursor from, long end, long stamp, Sink sink) {
        if (from.position() >= end) {
            return;
        }
        ClusterSurvey survey = site.survey();
        furthest(survey, service);
        Progress progress = new Progress("reading " + service, end - from.position());
        try (Entries entries = site.remote.read(survey.copies(service), lane, from, Long.MAX_VALUE)) {
            for (long position = from.position();
                    position < end && entries.next() && entries.stamp() <= stamp;
                    position = entries.cursor().position()) {
                sink.take(entries.stamp(), entries.payload(), entries.cursor());
                progress.update(position - from.position());
            }
        }
    }

    /**
     * Sealed segments never change, so two backups can share them, as far as this one's snapshot. The chain at their end
     * shows that they are of this history.
     */
    private void reuseLedger(Path earlier) {
        Folder other = new Folder(new FolderDisk(earlier), "", root.clusterId());
        Manifest manifest = Manifest.read(earlier, other);
        if (!manifest.isInArchive() && manifest.parts().getLast().start().position() > 0) {
            Progress.say(
                    "the ledger in " + earlier + " has a gap, which may have been filled since, so it is not reused");
            return;
        }
        Segments segments = new Segments(Manifest.in(other, Store.logPath(ServiceNames.SETTLEMENT)));
        Cursor snapshot = header(ServiceNames.SETTLEMENT).output();
        long shared = Objects.requireNonNullElse(segments.starts().floor(snapshot.position()), 0L);
        Cursor reached = segments.scan(Cursor.START, shared, new Block(1 << 20));
        if (reached.position() != shared) {
            throw new CommandException("the ledger in " + earlier + " is damaged at position " + reached.position());
        }
        String stranger = "the ledger in " + earlier + " is of another history; leave out --reuse";
        try {
            // One entry is enough, since a copy serves only a reader whose chain is its own.
            read(
                    ServiceNames.SETTLEMENT,
                    reached,
                    Math.min(shared + 1, snapshot.position()),
                    Long.MAX_VALUE,
                    (_, _, _) -> {});
        } catch (Violation e) {
            throw new CommandException(stranger + " (" + e.getMessage() + ")", e);
        }
        if (shared == snapshot.position() && !reached.equals(snapshot)) {
            throw new CommandException(stranger);
        }
        Log.beginAt(Manifest.in(root, Store.logPath(ServiceNames.SETTLEMENT)), reached);
        for (long start : segments.starts().headSet(reached.position(), false)) {
            try {
                Files.createLink(path.resolve(segments.path(start)), earlier.resolve(segments.path(start)));
            } catch (IOException _) {
                DurableFiles.copy(earlier.resolve(segments.path(start)), path.resolve(segments.path(start)));
            }
        }
    }

    private SnapshotHeader header(String service) {
        return Objects.requireNonNull(headers.get(service));
    }

    private static Cursor earliest(List<Cursor> cursors) {
        return Collections.min(cursors, Comparator.comparingLong(Cursor::position));
    }
}
