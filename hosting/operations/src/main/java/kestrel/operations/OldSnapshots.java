package kestrel.operations;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import kestrel.audit.ClusterSurvey;
import kestrel.cluster.ArchivePlace;
import kestrel.cluster.ClusterFile;
import kestrel.cluster.CommandException;
import kestrel.cluster.FolderEdits;
import kestrel.cluster.Progress;
import kestrel.history.Checkpoints;
import kestrel.log.Cursor;
import kestrel.log.Folder;
import kestrel.log.Segments;
import kestrel.log.SnapshotFile;
import kestrel.log.SnapshotHeader;
import kestrel.log.Snapshots;
import kestrel.pipeline.Inventory;
import kestrel.pipeline.Rebuilds;
import kestrel.pipeline.health.ServiceStatus;
import kestrel.pipeline.mesh.MessageType;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.pipeline.spec.Wiring;
import kestrel.pipeline.stream.LaneCursors;
import kestrel.protocol.Encoder;
import kestrel.protocol.MalformedException;
import kestrel.protocol.Stamp;
import kestrel.replication.FeedbackCursors;
import kestrel.runtime.FolderDisk;
import org.jspecify.annotations.Nullable;

/** Finds the snapshot from which to rebuild a lane, among the archive's backups and checkpoints, and a backup that is named. */
final class OldSnapshots {
    /** The most log that a rebuild replays only so that the record of orders gets no gap. */
    private static final long DETOUR_BYTES = 1L << 30;

    /** @param folder null for the lane's very start */
    record Found(@Nullable Folder folder, String path, SnapshotHeader header) {}

    private final Site site;
    private final ClusterSurvey survey;
    private final Wiring wiring;
    private final Folder archive;
    private final List<Folder> backups = new ArrayList<>();
    /** Of the backups that this site has taken in this history. Another's record may never have come here. */
    private final List<Manifest> own = new ArrayList<>();

    /** By the service of each partition that is away, and so cannot say what it needs of the lanes. */
    private final Map<String, FeedbackCursors> absent = new HashMap<>();

    OldSnapshots(Site site, ClusterSurvey survey, @Nullable Path named) {
        this.site = site;
        this.survey = survey;
        wiring = survey.wiring();
        archive = new Folder(
                new ArchivePlace(site.folder).open(), "", wiring.spec().id());
        for (BackupShelf.Item item : new BackupShelf(archive.disk()).finished()) {
            backups.add(archive.in(item.path()));
            own.add(item.manifest());
        }
        if (named != null) {
            backups.add(new Folder(FolderDisk.readOnly(named), "", archive.clusterId()));
            Manifest manifest = Manifest.read(named, backups.getLast());
            if (isOwn(named)) {
                own.add(manifest);
            }
        }
        wiring.groups().stream()
                .filter(survey::isAway)
                .forEach(partition -> absent.put(ServiceNames.funds(partition), feedbackOf(partition, named)));
    }

    private FeedbackCursors feedbackOf(int partition, @Nullable Path named) {
        long orderEnd = Backup.furthest(survey, ServiceNames.ORDER).status().end();
        return named != null && isOwn(named)
                ? feedbackFrom(named, partition, orderEnd)
                : ArchivedBackups.withLatest(site.folder, backup -> feedbackFrom(backup, partition, orderEnd))
                        .orElseGet(() -> feedbackFrom(null, partition, orderEnd));
    }

    private FeedbackCursors feedbackFrom(@Nullable Path backup, int partition, long orderEnd) {
        return new AbsentPartitions(site, List.of(partition), backup).feedback(partition, orderEnd);
    }

    private boolean isOwn(Path backup) {
        try {
            ClusterFile saved = FolderEdits.saved(backup).file();
            return saved.history() == site.folder.file().history()
                    && saved.site() == site.folder.file().site();
        } catch (CommandException _) {
            // Its snapshots are of use without its settings.
            return false;
        }
    }

    /** What the lane's twins answered for in their archives, at the last backup that they had a part in. */
    @Nullable
    Inventory inventory(int lane) {
        String service = wiring.service(lane);
        return own.stream()
                .filter(backup ->
                        backup.parts().stream().anyMatch(part -> part.service().equals(service) && part.hasSnapshot()))
                .max(Comparator.comparingLong(Manifest::stamp))
                .map(backup -> backup.inventories().get(service))
                .orElse(null);
    }

    /**
     * The latest from which the lane makes again all of its log that a consumer could still ask for. Failing that, clients that were
     * behind lose their cursors, and the others' older snapshots are not served.
     */
    Found choose(int lane) {
        List<Found> all = all(lane);
        long lostMicros = survey.copies(ServiceNames.SETTLEMENT).stream()
                .mapToLong(copy -> Stamp.micros(copy.status().watermark()))
                .max()
                .orElse(0);
        long resumedMicros = lostMicros - wiring.spec().tuning().shardLogNanos() / 1000;
        Stream<Found> ample = all.stream()
                .filter(found -> found.folder != null
                        && Stamp.micros(found.header.stamp()) <= resumedMicros
                        && found.header.output().position() <= neededFrom(lane, List::getFirst));
        Stream<Found> enough =
                all.stream().filter(found -> found.header.output().position() <= neededFrom(lane, List::getLast));
        Found latest = Stream.concat(ample, enough)
                .filter(found -> isUsable(lane, found))
                .findFirst()
                .orElseThrow(() ->
                        new CommandException("nothing was changed: the archived funds log goes on from no snapshot of "
                                + wiring.service(lane)
                                + " that this host's archive has, and that is early enough for its consumers."
                                + " Name a backup with --from, or restore the venue"));
        return joiningRecord(lane, latest, all);
    }

    /** A shard's archive trails its log, so a recent snapshot may lie past its end. What is between would never be archived. */
    private Found joiningRecord(int lane, Found latest, List<Found> all) {
        long recordEnd = wiring.spec().tuning().recordMicros() == 0
                ? 0
                : new Segments(archive.in(wiring.service(lane))).fileEnd(Long.MAX_VALUE);
        if (recordEnd == 0 || latest.header.output().position() <= recordEnd) {
            return latest;
        }
        return all.stream()
                .filter(found -> found.folder != null
                        && found.header.output().position() <= recordEnd
                        && Backup.age(latest.header) - Backup.age(found.header) <= DETOUR_BYTES
                        && isUsable(lane, found))
                .findFirst()
                .orElse(latest);
    }

    private boolean isUsable(int lane, Found found) {
        return isFollowed(lane, found.header) && isIntact(found);
    }

    /** The latest first. */
    private List<Found> all(int lane) {
        String service = wiring.service(lane);
        List<Found> all = new ArrayList<>();
        backups.forEach(backup -> add(backup, Manifest.snapshotPath(backup, service), all));
        Folder checkpoints = archive.in(Checkpoints.FOLDER).in(service);
        checkpoints
                .numbers(".snapshot")
                .forEach(micros -> add(archive, checkpoints.numbered(micros, ".snapshot"), all));
        all.add(new Found(null, "", SnapshotHeader.empty(wiring.firstInputs(lane))));
        all.sort(Comparator.comparingLong(found -> -Backup.age(found.header)));
        return all;
    }

    private static void add(Folder top, String name, List<Found> all) {
        try {
            if (top.disk().exists(top.file(name))) {
                all.add(new Found(top, top.file(name), SnapshotFile.header(top, top.file(name))));
            }
        } catch (MalformedException _) {
            Progress.say(top.file(name) + " is damaged, and is passed over");
        }
    }

    private static boolean isIntact(Found found) {
        return found.folder == null || SnapshotFile.isIntact(found.folder, found.path);
    }

    /** Where the earliest of the consumers' snapshots leaves the lane's log. */
    private long neededFrom(int lane, Function<List<Snapshots.Kept>, Snapshots.Kept> which) {
        LongStream ofAbsent = lane < wiring.shards()
                ? absent.values().stream().mapToLong(feedback -> feedback.position(lane))
                : LongStream.empty();
        LongStream ofPresent = survey.holders().keySet().stream()
                .filter(service -> !absent.containsKey(service))
                .filter(service -> service.equals(ServiceNames.SETTLEMENT)
                        || (lane < wiring.shards()
                                && IntStream.range(0, wiring.partitions())
                                        .mapToObj(ServiceNames::funds)
                                        .anyMatch(service::equals)))
                .flatMap(service -> survey.copies(service).stream())
                .map(copy -> copy.status().snapshots())
                .mapToLong(kept -> kept.isEmpty()
                        ? 0
                        : Math.max(0, which.apply(kept).header().input(lane).position()));
        return LongStream.concat(ofAbsent, ofPresent).min().orElse(0);
    }

    /** A member gives entries only after a cursor whose chain is its own, so this also refuses a snapshot of another history. */
    private boolean isFollowed(int lane, SnapshotHeader header) {
        return fundsLogs(survey).allMatch(service -> {
            if (absent.containsKey(service)) {
                return LaneCursors.isOrdered(header);
            }
            List<ClusterSurvey.Copy> members = survey.copies(service);
            return members.stream().anyMatch(member -> {
                Cursor from = inputFrom(wiring, member, lane, header);
                Encoder question = new Encoder().text(service).varint(Long.MAX_VALUE);
                from.write(question);
                return LaneCursors.isHandedOver(from)
                        || (!hasGapAfter(member.status(), from)
                                && site.remote
                                        .call(
                                                member.process(),
                                                MessageType.READ_ARCHIVED,
                                                question,
                                                Rebuilds::hasEntries)
                                        .orElse(false));
            });
        });
    }

    /** Whether every member of some log now reports a gap that a replay from this snapshot would have to cross. */
    static boolean isCutOff(ClusterSurvey survey, int lane, SnapshotHeader header) {
        return fundsLogs(survey)
                .map(survey::copies)
                .filter(members -> !members.isEmpty())
                .anyMatch(members -> members.stream().allMatch(member -> {
                    Cursor from = inputFrom(survey.wiring(), member, lane, header);
                    return !LaneCursors.isHandedOver(from) && hasGapAfter(member.status(), from);
                }));
    }

    private static Stream<String> fundsLogs(ClusterSurvey survey) {
        return survey.holders().keySet().stream().filter(ServiceNames::isFunds);
    }

    private static Cursor inputFrom(Wiring wiring, ClusterSurvey.Copy member, int lane, SnapshotHeader header) {
        return wiring.inputCursor(
                lane, header, wiring.spec().process(member.process()).partition());
    }

    /** A replay would stop there. A member knows of a gap once it has scrubbed the place, or a read has failed. */
    private static boolean hasGapAfter(ServiceStatus member, Cursor from) {
        return member.lost().stream().anyMatch(hole -> hole.end() > from.position() && hole.start() < member.start());
    }
}
