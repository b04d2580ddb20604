package kestrel.bench.fleet;

/** What the director asks of a generator. The first two have a line of their own, since the others can take long. */
enum Command {
    /** Sets the clock's offset, and asks for the generator's own time. */
    CLOCK,
    TAKE_CHUNK,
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
    LEAVE
}
