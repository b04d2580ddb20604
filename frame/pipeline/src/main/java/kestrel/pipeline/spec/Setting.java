package kestrel.pipeline.spec;

/** A size or a time that an operator may change. None of them affects a promise. */
public enum Setting {
    /** Silence after which a funds leader is replaced. A closed connection counts at once. */
    FAILURE_TIMEOUT_MS(120, 10),
    /** Silence after which a connection between processes is closed. */
    LINK_TIMEOUT_MS(3000, 100),
    /** Absence after which a funds member is marked out, so that the other two can restart without it. */
    MARK_OUT_MS(3000, 10),
    /** The same, for a member that was given leave to stop. */
    MAINTENANCE_MS(300_000, 10),
    /** A process is degraded if others wait for it twice as long as for its peers, and this much more. */
    SLOW_MARGIN_MS(15, 1),
    /** Absence or degradation after which a twin is started on another process. */
    REPLACE_TWIN_MS(60_000, 10),
    /** How long a funds member may be out and silent, before a spare's machine takes its place. */
    REPLACE_MEMBER_MS(60_000, 10),
    /** While a batch is being synced, a small one after it waits at most this long. */
    BATCH_GAP_US(400, 0),
    /** The least time between two sends of results to funds. */
    FEEDBACK_PACE_US(500, 0),
    /** The least time between two sends to a twin that no gateway follows. */
    STANDBY_PACE_US(2000, 0),
    /** The least time between two sends to settlement, or of the ledger to funds. */
    SETTLEMENT_PACE_US(10_000, 0),
    /**
     * How many of the spares carry the matching processes' links to the rest. See {@link Relays}. With about 100
     * matching machines they cut result p50 / p99 from 18.7 / 83.5 ms to 12.3 / 38.5, but with 40 they added 3.8 ms at
     * the median. So they are off up to 48 matching processes, and {@code init} turns them on above that
     * (journal/scaling-out.md).
     */
    RELAYS(0, 0),
    /** Unless it is 0, a busy process on a host with 16 cores or more takes one for itself. */
    OWN_CORES(1, 0),
    /**
     * The most memory that funds counts on in any process. With 0, the processes of a host divide its memory. It is off
     * since those shares are right wherever processes can see that they share a host. Set it where they cannot, as in
     * containers with no memory limit, so that orders are refused before the kernel kills a process. Its gain was not
     * measured; journal/hosts.md has the shares.
     */
    MEMORY_BYTES(0, 0),
    /**
     * 1 lets chaos runs make a test cluster's machines slow, full or cut off. Other clusters ignore it. It is off since
     * it only does harm: turn it on to test that a degraded machine is passed over. It has no gain to measure, and no
     * journal entry; the nearest is journal/sick-machines.md.
     */
    AILMENTS(0, 0),
    /** The most batches of transfers that funds holds in memory. Older ones are looked up in the ledger. */
    HELD_BATCHES(1 << 18, 2),
    /** From this much in a funds leader's queue on, cancels may go first. The default is more than a burst. */
    CANCEL_BACKLOG_BYTES(128 << 10, 0),
    /** What a funds leader may hold for undoing batches that have not committed. It bounds an undo's time too (journal/undo.md). */
    UNDO_BYTES(32 << 20, 1024),

    FUNDS_SEGMENT_BYTES(64 << 20, 512),
    FUNDS_CACHE_BYTES(256 << 20, 512),
    /** For the logs of shards and settlement. */
    SEGMENT_BYTES(16 << 20, 512),
    CACHE_BYTES(2 << 20, 512),
    /** Input that a restart may have to replay. For a large state it is an eighth of the state's size. */
    SNAPSHOT_REPLAY_BYTES(64 << 20, 1),
    /** The same for a shard, whose input is denser. For a large state it is a thirty-second of the state's size. */
    SHARD_REPLAY_BYTES(8 << 20, 1),
    /** Upstream log that may pass between snapshots. For a large state it is the state's size. */
    SNAPSHOT_PINNED_BYTES(192 << 20, 1),
    /** The longest time for which a change goes without a snapshot. */
    SNAPSHOT_INTERVAL_MS(120_000, 1),
    /** How long shard logs are kept for clients that resume, while the disk has room. */
    RESUME_GRACE_MS(30_000, 0),
    /**
     * How long a gateway that is asked to stop serves as usual after {@code /ready} has failed, at most 10 s. It is 0 since clients
     * that know several gateways need none. Behind a load balancer, set it to the time which that takes to notice
     * (journal/crowds.md).
     */
    DRAIN_DELAY_MS(0, 0),
    /** How long the archive keeps the funds log, which has every request. With 0 it keeps only what follows the last backups. */
    ARCHIVE_FUNDS_DAYS(30, 0),
    /**
     * Unless it is 0, the archived funds log of a partition also expires beyond this size, or when its device is nearly full. That
     * keeps a venue trading on small storage, but gives up requests early, so it is off but for test clusters. Turn it on where
     * the record does not matter (journal/one-archiver.md).
     */
    ARCHIVE_FUNDS_BYTES(0, 0),
    /**
     * 1 keeps the funds log for good, as the ledger is. It is off since that takes 25 bytes a request, or 650 GB a day at the peak
     * rate. Turn it on where no request may ever expire (journal/histories.md).
     */
    ARCHIVE_FUNDS_LOG(0, 0),
    /** The time between backups into the archive, which bounds what a restore replays. With 0 none is taken. */
    BACKUP_INTERVAL_MS(600_000, 0),
    /** What a restore copies of the old archive. The restored venue copies the rest while it runs. */
    RESTORE_COPY_BYTES(256 << 20, 0),
    /** The time between background checks of each log and its snapshots. */
    SCRUB_INTERVAL_MS(600_000, 1),
    /** The most that a process writes of snapshots each second, unless requests change pages faster than that. */
    SNAPSHOT_BYTES_PER_SECOND(32 << 20, 1 << 20),
    /** What a process reads each second for routine checks. One that something waits for goes up to 16 times as fast. */
    SCRUB_BYTES_PER_SECOND(8 << 20, 1 << 20),
    /** What one process may hold. New orders are refused at three quarters of it, which is 360 million requests' results and some slack. */
    DISK_BUDGET_BYTES(16L << 30, 4096),
    /** With less than this free a process is degraded or, if its own logs have filled the device, new orders are refused. */
    DISK_RESERVE_BYTES(512 << 20, 0);

    final long standard;
    final long least;

    Setting(long standard, long least) {
        this.standard = standard;
        this.least = least;
    }
}
