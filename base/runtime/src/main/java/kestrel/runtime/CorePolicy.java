package kestrel.runtime;

/**
 * Whether a thread should have a core of its own. A claimed core is lost to all other threads however little it is used,
 * so on a full host too many claims starve the rest of the cluster.
 *
 * @param idleCores how many of the unclaimed cores' worth was idle lately
 * @param claimedShare of all cores
 */
record CorePolicy(double idleCores, double claimedShare) {
    private static final double IDLE_CORES_TO_CLAIM = 3;
    private static final double IDLE_CORES_TO_KEEP = 1;

    /** With these to spare, a loop that has little work for each batch may poll too. Waking it would take longer than that work. */
    private static final double AMPLE_IDLE_CORES = 8;

    /** Loops that requests wait for may have this many of the cores even on a full host. */
    private static final double FIRM_SHARE = 0.5;

    /** A loop this busy wastes little of its core. */
    private static final double FULL_USE = 0.75;

    CorePolicy withMoreIdle(double cores) {
        return new CorePolicy(idleCores + cores, claimedShare);
    }

    boolean allowsClaim(PinnableThread.Kind kind, double busyShare) {
        double leastShare =
                idleCores > AMPLE_IDLE_CORES ? Math.min(kind.busyShare, 3 * kind.quietShare) : kind.busyShare;
        return busyShare > leastShare
                && (idleCores > IDLE_CORES_TO_CLAIM || (kind.isFirm() && claimedShare < FIRM_SHARE));
    }

    boolean needsCoreBack(PinnableThread.Kind kind, double busyShare) {
        return idleCores < IDLE_CORES_TO_KEEP
                && (!kind.isFirm() || (claimedShare > FIRM_SHARE && busyShare < FULL_USE));
    }
}
