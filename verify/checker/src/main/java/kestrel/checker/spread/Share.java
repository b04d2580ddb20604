package kestrel.checker.spread;

import kestrel.checker.Tally;

/** One machine's part of a check, as its director sees it. Both methods throw if the share has failed. */
public interface Share {
    /**
     * How far a share has come.
     *
     * @param tick it has run the pairs' records below this, or {@link Long#MAX_VALUE} once all its stages have finished
     */
    record Status(long tick, long violations) {}

    Status status();

    /** Waits for the end of the share's listings. */
    Tally tally();
}
