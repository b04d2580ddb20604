package kestrel.replication;

/**
 * The next step for a member whose group may not have a first log entry yet, as when a partition is being added. See
 * {@link MemberRole.Forming}.
 */
enum Formation {
    WAITS,
    /** It joins as any member does that has restarted. */
    RECOVERS,
    /** It has run since before its group could vote or commit, so it joins with nothing to recover. */
    FOUNDS
}
