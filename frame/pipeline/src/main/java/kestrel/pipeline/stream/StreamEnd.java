package kestrel.pipeline.stream;

/** Why a replica stopped serving a stream. */
enum StreamEnd {
    /** The process does not run the service, or the service is starting again. */
    ABSENT,
    TRIMMED,
    /** The replica is damaged there, or the cursor is not one of this log's. */
    UNREADABLE,
    DIVERGED,
    /** Unreadable for now: the replica is not verified, and may yet get those entries, also from a retired twin. */
    REPAIRING
}
