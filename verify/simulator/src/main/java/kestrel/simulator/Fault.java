package kestrel.simulator;

import java.util.EnumSet;
import java.util.Set;

/** What the simulator does to a cluster. Each run draws from its own subset, so that no fault hides another. */
public enum Fault {
    KILL,
    POWER_LOSS,
    /** A kill or power loss between two disk calls. */
    HALT_MID_TASK,
    PAUSE,
    CUT_OFF,
    CUT_ONE_WAY,
    CUT_LINK,
    FLAPPING_CUT,
    /** Cuts a leader from the other members, but not from gateways. */
    CUT_AROUND_LEADER,
    RESET_CONNECTIONS,
    /** Holds up old connections, so that what they carry arrives after newer ones have taken over. */
    STALL_CONNECTIONS,
    SLOW_DISK,
    FULL_DISK,
    FAILED_SYNC,
    CLOCK_JUMP,
    CLOCK_DRIFT,
    CLIENT_RESTART,
    /** Long enough for a member to be marked out, or a twin to be replaced. */
    LONG_OUTAGE,
    DAMAGED_TAIL,
    DAMAGED_LOG,
    DAMAGED_SNAPSHOT,
    OLD_DISK,
    EMPTY_DISK,
    FOREIGN_DISK,
    /** For a while, some reads give zeros, as those of a data disk do once they have failed twice. */
    FAILED_READS,
    DELETED_FILE,
    /** The system's cache keeps what the sync has lost. */
    KILL_AT_FAILED_SYNC;

    /** Those that a {@link Plot} draws, and not the scenario. */
    static final Set<Fault> OF_PLOTS = EnumSet.range(FAILED_READS, KILL_AT_FAILED_SYNC);
}
