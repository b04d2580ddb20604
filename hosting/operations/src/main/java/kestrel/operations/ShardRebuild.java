package kestrel.operations;

import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import kestrel.audit.ClusterSurvey;
import kestrel.audit.ProgressTimeout;
import kestrel.audit.RemoteCluster;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.CommandException;
import kestrel.cluster.Progress;
import kestrel.log.DiskCopy;
import kestrel.log.Folder;
import kestrel.log.SnapshotHeader;
import kestrel.log.Snapshots;
import kestrel.pipeline.mesh.MessageType;
import kestrel.pipeline.spec.Role;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.pipeline.spec.Wiring;
import kestrel.pipeline.stream.LaneCursors;
import kestrel.protocol.Encoder;
import kestrel.runtime.FolderDisk;
import org.jspecify.annotations.Nullable;

/** Brings back lanes whose twins have both lost their data, while the others trade. {@link kestrel.pipeline.Rebuilds} is the processes' part. */
public final class ShardRebuild {
    private final Site site;
    private final Wiring wiring;

    private ShardRebuild(Site site) {
        this.site = site;
        wiring = site.survey().wiring();
    }

    /**
     * Returns the services that it has rebuilt, once they trade.
     *
     * @param names of shards or the transfer lane. With none, all that need it
     * @param backup one more to choose a snapshot from
     */
    public static List<String> run(Site site, List<String> names, @Nullable Path backup) {
        ShardRebuild rebuild = new ShardRebuild(site);
        List<Integer> lanes = rebuild.awaitLost(rebuild.lanesNamed(names));
        List<String> services = lanes.stream().map(rebuild.wiring::service).toList();
        while (!lanes.isEmpty() && !rebuild.attempt(lanes, backup)) {
            Progress.say("the replay has found a gap in the archived funds log, and starts again after it");
            // A twin takes another snapshot only once it has no way left to catch up.
            rebuild.serveArchiveTo(List.of());
            lanes = rebuild.awaitLost(lanes);
        }
        return services;
    }

    /** Returns false if a gap has come to light that rules out a snapshot which it chose. The next attempt then passes over that. */
    private boolean attempt(List<Integer> lanes, @Nullable Path backup) {
        Path scratch = RemoteCluster.newScratchFolder();
        try {
            return replay(seed(
                    lanes,
                    backup,
                    new Folder(
                            FolderDisk.unsynced(scratch), "", site.folder.file().id())));
        } finally {
            ClusterFolder.deleteTree(scratch);
        }
    }

    private List<Integer> lanesNamed(List<String> names) {
        List<Integer> asked = names.isEmpty()
                ? IntStream.rangeClosed(0, wiring.shards()).boxed().toList()
                : names.stream()
                        .map(name -> Growth.indexOf(wiring, name))
                        .distinct()
                        .toList();
        if (asked.stream().anyMatch(wiring::isSettlement)) {
            throw new CommandException(
                    "settlement cannot be rebuilt, since its inputs are not archived; restore the venue");
        }
        return asked;
    }

    /** Waits until each lane either trades, or has only twins that say that they cannot catch up. */
    private List<Integer> awaitLost(List<Integer> asked) {
        List<Integer> lost = new ArrayList<>();
        site.await("the twins to say whether they can catch up", () -> {
            ClusterSurvey survey = site.survey();
            lost.clear();
            asked.stream().filter(lane -> !trades(survey, lane)).forEach(lost::add);
            return lost.stream()
                    .filter(lane -> !isAtDeadEnd(survey, lane))
                    .findFirst()
                    .map(lane -> wiring.service(lane)
                            + (twins(survey, lane).isEmpty()
                                    ? " runs nowhere; start " + String.join(" and ", wiring.twins(lane))
                                            + ", on new machines if need be"
                                    : " is still trying"));
        });
        return lost;
    }

    /** Returns the snapshot that it chose for each lane. */
    private Map<Integer, SnapshotHeader> seed(List<Integer> lanes, @Nullable Path backup, Folder scratch) {
        // Each funds log then has an entry after any snapshot, by which that is known to fit.
        long stamp = Backup.furthest(
                                site.survey(),
                                ServiceNames.funds(wiring.groups().getLast()))
                        .status()
                        .watermark()
                + 1;
        site.await("every partition that runs to commit", () -> {
            site.demand(stamp);
            ClusterSurvey survey = site.survey();
            return Site.unless(
                    survey.committedStamp(survey.presentGroups()) >= stamp, "one has no leader, or is behind");
        });
        OldSnapshots old = new OldSnapshots(site, site.survey(), backup);
        Map<Integer, Snapshots> seeds = new TreeMap<>();
        Map<Integer, SnapshotHeader> chosen = new TreeMap<>();
        for (int lane : lanes) {
            OldSnapshots.Found found = old.choose(lane);
            chosen.put(lane, found.header());
            Folder from = found.folder();
            Progress.say("rebuilding " + wiring.service(lane) + " from "
                    + (from == null ? "the venue's start" : found.path()));
            if (from != null) {
                Folder copy = scratch.in(wiring.service(lane));
                DiskCopy.copy(from.disk(), found.path(), copy.disk(), copy.numbered(1, ".snapshot"));
                seeds.put(lane, new Snapshots(copy, Progress::say));
            }
        }
        site.await("the twins to take their snapshots", () -> {
            ClusterSurvey survey = site.survey();
            List<String> lacking = new ArrayList<>();
            seeds.forEach((lane, seed) -> twins(survey, lane).stream()
                    .filter(twin -> !twin.status().live() && !has(twin, seed))
                    .forEach(twin -> lacking.add(site.remote.inspect(inspector -> {
                        inspector.offer(twin.process(), wiring.service(lane), seed, old.inventory(lane));
                        return twin.process() + " has yet to";
                    }))));
            return lacking.stream().findFirst();
        });
        return chosen;
    }

    /** Goes on for as long as some twin moves. Returns false if a gap cuts one off. */
    private boolean replay(Map<Integer, SnapshotHeader> chosen) {
        List<Integer> lanes = List.copyOf(chosen.keySet());
        Progress progress = new Progress("replaying the archive", 0);
        ProgressTimeout patience = new ProgressTimeout(site.timeout());
        while (true) {
            // Each time, since a member may have restarted.
            serveArchiveTo(lanes);
            ClusterSurvey survey = site.survey();
            List<Integer> behind =
                    lanes.stream().filter(lane -> !trades(survey, lane)).toList();
            if (behind.isEmpty()) {
                return true;
            }
            if (chosen.entrySet().stream()
                    .anyMatch(seed -> behind.contains(seed.getKey())
                            && OldSnapshots.isCutOff(survey, seed.getKey(), seed.getValue()))) {
                return false;
            }
            List<Long> reached = behind.stream()
                    .flatMap(lane -> twins(survey, lane).stream())
                    .map(twin -> twin.status().watermark())
                    .toList();
            Instant time = Manifest.timeOf(reached.stream().min(Long::compare).orElse(0L));
            progress.update("at " + time);
            if (!patience.waitMore(reached)) {
                throw new CommandException(wiring.service(behind.getFirst()) + " gets no further than " + time
                        + "; see kestrel status for a twin that is down or an archive that is damaged. If its twins have lost only"
                        + " their snapshots, move its log out of their data folders. Then run this again");
            }
        }
    }

    private void serveArchiveTo(List<Integer> lanes) {
        Encoder wanted = new Encoder().list(lanes, (lane, out) -> out.varint(lane));
        site.remote.inspect(inspector -> {
            inspector.spec().processes().stream()
                    .filter(process -> process.role() == Role.FUNDS)
                    .forEach(member -> inspector.tell(member.name(), MessageType.SERVE_ARCHIVE, wanted));
            return true;
        });
    }

    /** A later snapshot, as from a rebuild that was interrupted, counts only with a log that reaches as far back. */
    private static boolean has(ClusterSurvey.Copy twin, Snapshots seed) {
        SnapshotHeader wanted = seed.kept().getLast().header();
        boolean reachesBack = twin.status().integrity().hasLog()
                && twin.status().start() <= wanted.output().position();
        return twin.status().snapshots().stream()
                .map(Snapshots.Kept::header)
                .anyMatch(kept -> kept.equals(wanted) || (reachesBack && Backup.age(kept) > Backup.age(wanted)));
    }

    private boolean isAtDeadEnd(ClusterSurvey survey, int lane) {
        List<ClusterSurvey.Copy> twins = twins(survey, lane);
        // A replay from before the order log began needs every partition.
        boolean lacksPartition = wiring.groups().stream().anyMatch(survey::isAway);
        return !twins.isEmpty()
                && twins.stream()
                        .map(ClusterSurvey.Copy::status)
                        .allMatch(twin -> !twin.deadEnd().isEmpty()
                                || (lacksPartition
                                        && twin.snapshots().stream()
                                                .noneMatch(kept -> LaneCursors.isOrdered(kept.header()))));
    }

    private boolean trades(ClusterSurvey survey, int lane) {
        return twins(survey, lane).stream().anyMatch(twin -> twin.status().live());
    }

    private List<ClusterSurvey.Copy> twins(ClusterSurvey survey, int lane) {
        return survey.copies(wiring.service(lane));
    }
}
