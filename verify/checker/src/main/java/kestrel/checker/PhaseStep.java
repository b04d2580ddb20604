package kestrel.checker;

/**
 * One change of a pair's trading {@link Phase} as the venue reported it, for the checker to judge. Unused fields are
 * zero.
 */
record PhaseStep(Phase phase, long price, long volume, long endsAtMicros, long venueMicros) {}
