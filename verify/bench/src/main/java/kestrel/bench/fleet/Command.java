package kestrel.bench.fleet;

/**
 * The messages from a distributed benchmark's director to its generators and checkers. {@link #CLOCK} has a connection
 * of its own, since the others can take long.
 */
enum Command {
    /** Sets the clock's offset, and asks for the other's own time. */
    CLOCK,
    // Of a checker.
    OFFER_TO_CHECK,
    CHECK,
    CHECK_STATUS,
    TALLY,
    // Of a generator.
    PREPARE,
    CONNECT,
    CANCEL,
    TELL_ORIGIN,
    RECORD,
    PLACE_DEEP_ORDERS,
    START,
    RAMP_UP,
    RECORD_JOURNEYS,
    TELL_JOURNEYS,
    STOP_AT,
    FINISH_SCHEDULE,
    DRAIN,
    RESULTS,
    REFUSALS,
    RECENT_GAP,
    IN_FLIGHT,
    SUMMARY,
    END_RECORD,
    DISCONNECT,
    TELL_TRADED,
    // Of both.
    LEAVE
}
