package kestrel.pipeline.health;

/** Whether a process is getting its hot code compiled. It serves in any case. */
public enum Warming {
    NO,
    /** At a planned start, where it does not count as live until that is over. */
    BEFORE_LIVE,
    /** After any other start, which nothing may delay. */
    WHILE_LIVE
}
