package kestrel.operations;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import kestrel.audit.ClusterSurvey;
import kestrel.cluster.CommandException;
import kestrel.log.Cursor;
import kestrel.log.SnapshotHeader;
import kestrel.log.Snapshots;
import kestrel.pipeline.mesh.MessageType;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.protocol.Encoder;

/**
 * Reads the shards' logs, the transfer lane and the ledger from a damaged cluster, each from its longest replica. They
 * are evidence of what funds had committed, where funds' own logs are lost.
 */
record DerivedLogs(Site site, ClusterSurvey survey) {
    private static final Comparator<SnapshotHeader> BY_END =
            Comparator.comparingLong(header -> header.output().position());

    /** A service's newest snapshot up to a stamp, or else that of a new machine. */
    SnapshotHeader snapshot(String service, long stamp) {
        return snapshots(service)
                .filter(header -> header.stamp() <= stamp)
                .max(BY_END)
                .orElse(SnapshotHeader.empty(0));
    }

    /** The earliest state from which a service's log can still be read. */
    SnapshotHeader earliest(String service) {
        long start = survey.copies(service).stream()
                .mapToLong(copy -> copy.status().start())
                .max()
                .orElse(0);
        return earliest(start, snapshots(service).toList());
    }

    /** A copy may still have a snapshot that its log no longer goes on from. */
    static SnapshotHeader earliest(long logStart, List<SnapshotHeader> snapshots) {
        return Stream.concat(Stream.of(SnapshotHeader.empty(0)), snapshots.stream())
                .filter(header -> header.output().position() >= logStart)
                .min(BY_END)
                .orElse(SnapshotHeader.empty(0));
    }

    private Stream<SnapshotHeader> snapshots(String service) {
        return survey.copies(service).stream()
                .flatMap(copy -> copy.status().snapshots().stream())
                .map(Snapshots.Kept::header);
    }

    long laneStart(int lane) {
        return Backup.furthest(survey, survey.wiring().service(lane)).status().start();
    }

    long laneEnd(int lane) {
        return Backup.furthest(survey, survey.wiring().service(lane)).status().end();
    }

    /** At least all that is later than a stamp. */
    void readLedger(long afterStamp, Backup.Sink sink) {
        String service = ServiceNames.SETTLEMENT;
        long end = Backup.furthest(survey, service).status().end();
        Backup.read(site, service, snapshot(service, afterStamp).output(), end, Long.MAX_VALUE, sink);
    }

    /** All that the copy still holds. */
    void readLane(int lane, Backup.Sink sink) {
        ClusterSurvey.Copy copy = Backup.furthest(survey, survey.wiring().service(lane));
        Backup.read(
                site,
                survey.wiring().service(lane),
                logStart(copy),
                copy.status().end(),
                Long.MAX_VALUE,
                sink);
    }

    private Cursor logStart(ClusterSurvey.Copy copy) {
        if (copy.status().start() == 0) {
            return Cursor.START;
        }
        // A read before the start is answered with a code, and then the start.
        return site.remote
                .call(
                        copy.process(),
                        MessageType.READ_BLOCK,
                        new Encoder().text(copy.status().service()).varint(0),
                        answer -> answer.hasRemaining() && answer.u8() > 0 ? Cursor.read(answer) : null)
                .orElseThrow(() -> new CommandException(
                        "the start of the " + copy.status().service() + " log cannot be read on " + copy.process()));
    }
}
