package kestrel.checker;

/** What the venue told of a {@link Phase}. Unused fields are zero. */
record PhaseStep(Phase phase, long price, long volume, long endsAtMicros, long venueMicros) {}
