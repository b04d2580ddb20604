package kestrel.simulator;

/** What {@link Drills} does to a sound cluster. Each needs more care in its staging than a storm's fault gets. */
enum Drill {
    /** A trader under cancel on disconnect is hindered, falls silent, trades on and dies. See {@link TimerDrill}. */
    TIMERS,
    /** A log's last entries are cut off on both twins, half of the time after a lull. */
    TORN_TAILS,
    /** Both twins have the same damage, between their snapshots. */
    SAME_DAMAGE,
    /** Each copy's disk is emptied as soon as the others say that they are whole, while a consumer is down. */
    DISKS_IN_TURN,
    /** The same, but the first copy loses only its oldest file. */
    LOST_FILE,
    /** Settlement loses a machine, and its other twin is away for long as soon as the new one has the log. */
    SETTLEMENT_IN_TURN,
    /** The archive's storage is not mounted for a while. Where hosts have their own, it goes on one after the other. */
    ARCHIVE_AWAY,
    /** The whole run has a small disk budget, which a consumer's outage fills. Trading must then resume by itself. */
    FULL_BUDGET,
    /** A consumer stays cut from one copy of its upstream, which must be trimmed all the same. */
    CUT_CONSUMER,
    /** A funds machine that has been replaced returns. See {@link MemberDrill}. */
    REPLACED_MEMBER,
    /** Two machines run as one member, at one address. See {@link SameAddressDrill}. */
    SAME_ADDRESS
}
