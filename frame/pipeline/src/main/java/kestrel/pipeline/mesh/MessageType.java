package kestrel.pipeline.mesh;

/** The first byte of a message between processes. */
public enum MessageType {
    PING,
    /** The answer to a {@link Link#call}. */
    REPLY,
    /** A call that is answered at once, to show that the link works both ways. */
    ECHO,

    SUBSCRIBE,
    UNSUBSCRIBE,
    CREDIT,
    CHECK_CHAIN,
    STREAM_DATA,
    STREAM_END,
    PIN,

    /** Asks another replica of a log for the pins that it has from its consumers. */
    ASK_PINS,
    /** Asks another replica of a log how far back from a position its files reach. */
    ASK_START,

    READ_BLOCK,
    READ_SNAPSHOT,
    VERIFY,
    STATUS,
    VITALS,

    WATCH,
    LEADER,
    VENUE,
    /** Asks a funds member whether it is in touch with its group, and has sent the caller every committed venue. */
    VOUCH,
    HEALTH,
    /** Asks a funds member to probe the sender on this link. */
    ASK_PROBES,
    /** A call that times a round trip and fetches {@link Condition.Signs}. A leader's brings its verdict. */
    PROBE,
    /** Between the members of a partition: how well the sender would serve as leader. */
    FITNESS,
    /** Asks another partition's leader to commit a stamp later than this one. */
    DEMAND,
    /** Between a gateway and a funds leader, in either direction. */
    CLIENT_TRAFFIC,

    ASK_STANDING,
    STANDING,
    PULL,
    ASK_VOTE,
    VOTE,
    APPEND,
    APPENDED,

    /** From a retired twin: it still has its files. The answer says whether they are no longer needed. */
    OFFER_COPY,
    /** Asks a settlement twin for entries of the ledger, from its archive or its log. */
    READ_ARCHIVED,
    /** Asks a funds leader to pass the lead on. The answer says why it cannot, and is empty if it has begun. */
    HAND_OVER,
    /** From a leader that has stepped down, to a member that holds its whole log: stand for election now. */
    TAKE_OVER,
    /** Between the members of a partition: whether the sender is about to be stopped. */
    MAY_STOP,
    /** Asks a funds member for its {@link QuorumView}. */
    QUORUM_VIEW,
    /** Asks a process which of its runs this is, and how long that has lasted. */
    ASK_UPTIME,
    /** Gives the leader of partition 0 a {@link StopRequest}. */
    ASK_STOP_LEASE,
    /** Has a process keep a lease to stop, for an asker and a time if those are given. The answer says whether it has any. */
    KEEP_STOP_LEASE,
    /** Gives the leader of partition 0 the ends of a backup that a process has taken. */
    NOTE_BACKUP,
    /** Asks a process to trim nothing while the caller's link stays open, unless a disk runs short. */
    HOLD,
    /** Asks a funds member to serve these lanes from its archive too, while the caller's link stays open. */
    SERVE_ARCHIVE,
    /** Tells a twin at a dead end to fetch a snapshot from the caller. */
    OFFER_SNAPSHOT,
    /** Opens, carries or closes one of {@link Tunnels}. */
    TUNNEL,
    /** Asks a shard's twin for a page of its resting orders. */
    READ_BOOK,
    /** Asks a twin for a page of what its log says about an account, an order or a trade. */
    SEARCH,
    /** Asks a shard's twin for the stamp of the batch that it fails on, which is zero if there is none. */
    ASK_HALT,
    /** Asks a shard's twin for its watermark, and for the time at which the uncross began that it is amid, or zero. */
    ASK_UNCROSS,

    /** Asks a funds member for its wall clock, and for the venue's time if it is sure of that. */
    ASK_TIME,
    /** Asks a funds member which history the venue is in. */
    ASK_HISTORY,
    /** Between all funds members: the venue has opened elsewhere, as this later history. */
    HISTORY_ENDED,
    /** Gives a funds member a {@link Relocation}. The answer says whether it has that on its disk. */
    RELOCATE,
    /** From a funds member, as a link opens, and after each change: the {@link MemberAddresses} on its disk. */
    WHEREABOUTS,
    /** Asks a funds member on the same host for its process id. */
    ASK_PROCESS_ID,
    /** From a funds member: the named process has been killed, though its connections are still open. */
    ENDING,
    /** Asks a process for its clock, or when batches passed through it, and has it go on noting that or stop. */
    STAGE_MARKS,
    /** Between all funds members, while a partition is being added: how far the sender has got. */
    SPLIT_REPORT,
    /** Asks a funds member for the stamp of its last entry, committed or not. Zero unless it has recovered. */
    ASK_LAST_STAMP,
    /** Asks a gateway which logs it reaches, and how many clients it has. One that lacks funds names no log. */
    ASK_REACH,
    /** No longer sent. It keeps the later codes in place. */
    ASK_RESULTS_END,
    /** From a partition's leader to the first one's: its partition, and the version of the venue that it has committed. */
    VENUE_TAKEN,
    /** From a partition's leader to the order log's: its partition, and where in its log the lanes were handed over. */
    ORDER_SOURCE,
    /** Asks a funds member whether its partition has handed over to the order log. It says nothing unless it is sure. */
    ASK_HANDOVER,
    /** Back on that link, from then on: how far the order log has committed each partition's batches. */
    ORDERED,
    /** From a standby's funds member to the live site's: how much the standby has. */
    STANDBY_PROGRESS,
    /** Between the funds members of a standby: what the sender has synced, and whether it still follows. */
    STANDBY_WORD,
    /** Asks a standby's funds member to renew the caller's lease. */
    ASK_SITE_LEASE,
    /** Asks a funds leader how far its log has committed. The answer waits for a fresh commit. */
    ASK_COMMIT,
    /** Asks a funds member how the two sites stand. */
    ASK_SITES,
    /** Asks a funds member of the live site what it knows the standby to have. */
    ASK_STANDBY_HAS,
    /** Asks a funds member to take on, detach or promote a standby. */
    CHANGE_SITES,
    /** From a funds member to those that watch it: the venue has moved to its other site. */
    SITE_ENDED,
    /** Asks a funds member where it takes a process to be. */
    ASK_ADDRESS,
    /** Asks a spare whether its machine could run a funds member, or to start that. */
    HOST_MEMBER,
    /** The sender's secrets have changed, and it signs the link's handshake with those that it has now. */
    PROVE_AGAIN,
    /** Only release 0.6.0 sent this and the next. */
    POST_END_NOTICE,

    OLD_CLUSTER_ENDED,
    /** Tells a funds member of backups in its site's archives. The answer says whether it has them on its disk. */
    PIN_BACKUPS,
    /** Asks a process to read the backups and checkpoints in its archive. */
    VERIFY_STORED_STATES,
    /** Has a process leave a sign in the archive that it uses. The answer is an {@code ArchiveSign}. */
    SIGN_ARCHIVE,
    /** Asks a replica of a log for its {@code Inventory} of the archived record. */
    ASK_INVENTORY,
    /** Asks a process whether its archive has all of the ledger that a restore left it to copy. */
    ASK_LEDGER_COPIED,
    /** Between the groups of a standby with several partitions: how far the sender's log is consistent with the others. */
    STANDBY_CUT,
    /** Between the members of a group, as a link opens and after each change: the sender's incarnation, and the highest on its disk. */
    INCARNATIONS,
    /** Asks a funds member up to which count of transfers the witness has its partition's withdrawals. */
    ASK_RECORDED_COUNT,
    /** Asks a funds member whether it can read the payout log at a cursor. */
    TRY_WITNESS,
    /** Asks a twin of settlement for trades, candles or tickers. Only under the rules of 0.7.0. */
    ASK_MARKET
}
