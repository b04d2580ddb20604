package kestrel.pipeline;

import java.time.Duration;
import kestrel.log.Archive;
import kestrel.pipeline.spec.ServiceNames;

/** How each kind of log goes to its archive. */
enum ArchiveKind {
    /** It can be made again, so it goes in sealed segments. It is kept for good. */
    LEDGER(Duration.ZERO, Duration.ZERO),
    /** It cannot be made again, so its archive follows each commit. */
    FUNDS(Duration.ofSeconds(1), Duration.ofSeconds(10)),
    /** The record of orders. No recovery needs it, so it follows at leisure. */
    SHARD(Duration.ofSeconds(10), Duration.ofSeconds(30));

    private final Duration folderPace;
    /** In a bucket each piece is an object of its own. */
    private final Duration bucketPace;

    ArchiveKind(Duration folderPace, Duration bucketPace) {
        this.folderPace = folderPace;
        this.bucketPace = bucketPace;
    }

    static ArchiveKind of(String service) {
        return service.equals(ServiceNames.SETTLEMENT) ? LEDGER : ServiceNames.isShard(service) ? SHARD : FUNDS;
    }

    /** The most that the archive should trail the log by. */
    long paceNanos(Archive archive) {
        return (archive.changesFiles() ? folderPace : bucketPace).toNanos();
    }
}
