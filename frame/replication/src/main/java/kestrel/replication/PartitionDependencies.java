package kestrel.replication;

/**
 * How much of the other partitions' logs a funds entry rests on. A restore that lacks the end of one log can keep the others'
 * later entries only if they rest on none of that. Each is logged among the feedback cursors, as a stamp, under a source
 * that no lane has.
 */
public enum PartitionDependencies {
    /** On every partition's entries up to the stamp, as for results, which come from all of them. */
    ALL,
    /** On partition 0's entries up to the stamp, which decided a venue. */
    FIRST;

    /** In place of a stamp, for an entry that names none. */
    public static final long NONE = -1;

    int source() {
        return BatchReader.MAX_LANES + 1 + ordinal();
    }
}
