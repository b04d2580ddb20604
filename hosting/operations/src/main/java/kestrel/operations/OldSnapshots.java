package kestrel.operations;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import kestrel.audit.Survey;
import kestrel.cluster.ArchivePlace;
import kestrel.cluster.CommandException;
import kestrel.cluster.Progress;
import kestrel.history.Checkpoints;
import kestrel.log.Folder;
import kestrel.log.SnapshotFile;
import kestrel.log.SnapshotHeader;
import kestrel.log.Snapshots;
import kestrel.pipeline.Rebuilds;
import kestrel.pipeline.mesh.MessageType;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.pipeline.spec.Wiring;
import kestrel.protocol.Encoder;
import kestrel.protocol.MalformedException;
import kestrel.protocol.Stamp;
import kestrel.runtime.FolderDisk;
import org.jspecify.annotations.Nullable;

/** Finds the snapshot from which to rebuild a lane, among the archive's backups and checkpoints, and a backup that is named. */
final class OldSnapshots {
    /** @param folder null for the lane's very start */
    record Found(@Nullable Folder folder, String path, SnapshotHeader header) {}

    private final Site site;
    private final Survey survey;
    private final Wiring wiring;
    private final Folder archive;
    private final List<Folder> backups = new ArrayList<>();

    OldSnapshots(Site site, Survey survey, @Nullable Path named) {
        this.site = site;
        this.survey = survey;
        wiring = survey.wiring();
        archive = new Folder(
                new ArchivePlace(site.folder).open(), "", wiring.spec().id());
        new BackupShelf(archive.disk()).finished().forEach(item -> backups.add(archive.in(item.path())));
        if (named != null) {
            backups.add(new Folder(FolderDisk.readOnly(named), "", archive.clusterId()));
            var _ = Manifest.read(named, backups.getLast());
        }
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
        return Stream.concat(ample, enough)
                .filter(found -> isFollowed(lane, found.header) && isIntact(found))
                .findFirst()
                .orElseThrow(() ->
                        new CommandException("nothing was changed: the archived funds log goes on from no snapshot of "
                                + wiring.service(lane)
                                + " that this host's archive has, and that is early enough for its consumers."
                                + " Name a backup with --from, or restore the venue"));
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
        return survey.holders().keySet().stream()
                .filter(service -> service.equals(ServiceNames.SETTLEMENT)
                        || (lane < wiring.shards()
                                && IntStream.range(0, wiring.partitions())
                                        .mapToObj(ServiceNames::funds)
                                        .anyMatch(service::equals)))
                .flatMap(service -> survey.copies(service).stream())
                .map(copy -> copy.status().snapshots())
                .mapToLong(kept -> kept.isEmpty()
                        ? 0
                        : Math.max(0, which.apply(kept).header().input(lane).position()))
                .min()
                .orElse(0);
    }

    /** A member gives entries only after a cursor whose chain is its own, so this also refuses a snapshot of another history. */
    private boolean isFollowed(int lane, SnapshotHeader header) {
        return survey.holders().keySet().stream().filter(ServiceNames::isFunds).allMatch(service -> {
            List<Survey.Copy> members = survey.copies(service);
            return members.stream().anyMatch(member -> {
                Encoder question = new Encoder().text(service).varint(Long.MAX_VALUE);
                wiring.inputCursor(
                                lane,
                                header,
                                wiring.spec().process(member.process()).partition())
                        .write(question);
                return site.remote
                        .call(member.process(), MessageType.READ_ARCHIVED, question, Rebuilds::hasEntries)
                        .orElse(false);
            });
        });
    }
}
