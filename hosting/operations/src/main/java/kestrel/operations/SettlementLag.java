package kestrel.operations;

import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import kestrel.audit.ClusterSurvey;
import kestrel.audit.ProgressTimeout;
import kestrel.cluster.CommandException;
import kestrel.cluster.Progress;
import kestrel.log.SnapshotHeader;
import kestrel.log.Snapshots;
import kestrel.pipeline.spec.ServiceNames;

/**
 * How much of the lanes' logs lies between settlement's newest snapshot and theirs.
 *
 * @param lanes their services, in order
 */
record SettlementLag(Site site, List<String> lanes) {
    /** Whether that is more than a backup into the archive copies. */
    boolean isLong() {
        ClusterSurvey survey = site.survey();
        return isLong(survey, lanes.stream().map(lane -> newest(survey, lane)).toList());
    }

    /** Waits for as long as settlement keeps moving. */
    void awaitNear(List<SnapshotHeader> ofLanes) {
        Progress progress = new Progress("waiting for settlement to catch up", 0);
        ProgressTimeout patience = new ProgressTimeout(site.timeout());
        for (ClusterSurvey survey = site.survey(); isLong(survey, ofLanes); survey = site.survey()) {
            long watermark = survey.copies(ServiceNames.SETTLEMENT).stream()
                    .mapToLong(twin -> twin.status().watermark())
                    .max()
                    .orElse(0);
            progress.update("it has reached " + Manifest.timeOf(watermark));
            if (!patience.waitMore(watermark)) {
                throw new CommandException("settlement is far behind, and is not catching up; see kestrel status."
                        + " A backup with --to does not wait for it");
            }
        }
    }

    private boolean isLong(ClusterSurvey survey, List<SnapshotHeader> ofLanes) {
        SnapshotHeader settled = newest(survey, ServiceNames.SETTLEMENT);
        long bytes = IntStream.range(0, ofLanes.size())
                .mapToLong(lane -> Math.max(
                        0,
                        ofLanes.get(lane).output().position()
                                - settled.input(lane).position()))
                .sum();
        return bytes > TargetArchive.mostShardBytes(site.folder.spec().tuning());
    }

    private static SnapshotHeader newest(ClusterSurvey survey, String service) {
        return survey.copies(service).stream()
                .flatMap(copy -> copy.status().snapshots().stream())
                .map(Snapshots.Kept::header)
                .max(Comparator.comparingLong(Backup::age))
                .orElse(SnapshotHeader.empty(0));
    }
}
