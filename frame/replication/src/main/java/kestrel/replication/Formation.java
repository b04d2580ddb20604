package kestrel.replication;

/** What a {@link MemberRole.Forming} member does after a turn. */
enum Formation {
    WAITS,
    /** It joins as any member does that has restarted. */
    RECOVERS,
    /** It has run since before its group could vote or commit, so it joins with nothing to recover. */
    FOUNDS
}
